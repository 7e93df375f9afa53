"""East and the witness acknowledge writes while west is down. They stop, west goes on alone, and east rejoins."""

import asyncio
import contextlib
from dataclasses import replace
from functools import partial

import pytest
from steps import holds

from siteswitch.protocol.keys import Condition
from siteswitch.protocol.operations import Failover, Reconcile, Rejoin, Resolve
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.sequences import PAGE, Stage


async def send(stage, site, **changes):
    attempt = await stage.clients.write(replace(stage.clients.new_put(PAGE), **changes), site)
    assert attempt.outcome == "acknowledged"
    return attempt


@contextlib.asynccontextmanager
async def alone_after(stage, lone, unseen, once_back=None, runs_on_s=5):
    """The other site makes these writes while the lone one is down, and rejoins at the end."""
    others = stage.world.config.peer_of(lone), "witness"
    await asyncio.sleep(4)
    with contextlib.ExitStack() as later:
        with stage.faults.stopped(lone):
            await asyncio.sleep(5)
            attempts = []
            for kind in unseen:
                named = Condition(one_of=(head(stage).version,)) if kind == "delete if" else None
                attempts.append(await send(stage, others[0], idempotent=True, deleted=kind != "put", condition=named))
            await asyncio.sleep(runs_on_s)
            later.enter_context(stage.faults.stopped(*others))
            stage.world.storage.sites[others[0]].shard(PAGE).outbox = []
        await asyncio.sleep(3)
        await stage.order(Failover(lone, confirm_down=others, accept_missed_deletes=True))
        await asyncio.sleep(1)
        yield attempts
    await asyncio.sleep(8)
    assert stage.operator.writer == lone
    if once_back:
        await once_back()
    assert (await stage.order(Rejoin(others[0]))).outcome == "done"


def head(stage):
    return stage.world.storage.sites[stage.operator.writer].shard(PAGE).head(PAGE)


async def resend_after_the_rejoin(unseen, *cast):
    stage = Stage(*cast)
    await send(stage, "east")
    async with alone_after(stage, "west", unseen) as attempts:
        if unseen == ["delete"]:
            await send(stage, "west")
    before = head(stage)
    resend = await stage.clients.write(attempts[0].change, "west", resend=True)
    return head(stage) == before and resend.version == attempts[0].version


@pytest.mark.parametrize("unseen", [["delete"], ["delete", "put"], ["put", "delete"]], ids="-".join)
def test_a_resend_after_the_rejoin_gets_its_first_answer_and_changes_nothing(unseen):
    assert holds(partial(resend_after_the_rejoin, unseen), Layout())


async def resend_a_deleted_put(runs_on_s, *cast):
    stage = Stage(*cast)
    async with alone_after(stage, "west", ["put", "delete"], runs_on_s=runs_on_s) as (put, _):
        assert (await stage.clients.write(put.change, "west", resend=True)).outcome == "acknowledged"
    await stage.order(Resolve(PAGE, "stranded"))
    return head(stage).deleted


@pytest.mark.parametrize("runs_on_s", [5, 0.1], ids=["the put was collected", "the put was kept"])
def test_an_unseen_delete_that_a_resend_undid_becomes_a_conflict(runs_on_s):
    assert holds(partial(resend_a_deleted_put, runs_on_s), Layout())


async def repair_beneath_an_unseen_write(unseen, give_up, *cast):
    stage = Stage(*cast)
    await stage.strand(PAGE)
    async with alone_after(stage, "east", [unseen]) as (last,):
        await stage.order(Reconcile(give_up_on="west" if give_up else None))
    if give_up:
        await stage.order(Resolve(PAGE, "stranded"))
    found = (await stage.clients.read(PAGE, "east")).found
    return head(stage).deleted if unseen == "delete" else found.data == last.change.data


@pytest.mark.parametrize("unseen", ["delete", "put"])
def test_no_replay_is_made_beneath_writes_that_only_the_other_site_knows(unseen):
    assert holds(partial(repair_beneath_an_unseen_write, unseen, False), Layout())


def test_an_unseen_delete_becomes_a_conflict_if_its_site_returns_after_such_a_replay():
    assert holds(partial(repair_beneath_an_unseen_write, "delete", True), Layout())


async def leave_the_conflict_unsettled(*cast):
    stage = Stage(*cast)
    async with alone_after(stage, "west", ["put", "delete"]) as (put, _):
        await stage.clients.write(put.change, "west", resend=True)
    return head(stage).deleted


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The page is served until an operator keeps the delete.")
def test_the_rejoin_itself_deletes_what_a_resend_brought_back():
    assert holds(leave_the_conflict_unsettled, Layout())


async def resend_a_delete_before_the_rejoin(*cast):
    stage = Stage(*cast)
    await send(stage, "east")

    async def resend():
        await stage.clients.write(delete.change, "west", resend=True)

    async with alone_after(stage, "west", ["delete if", "put"], once_back=resend) as (delete, _):
        pass
    return not head(stage).deleted


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The re-creation becomes a conflict beneath the resend.")
def test_a_conditional_delete_that_is_resent_before_the_rejoin_spares_an_unseen_re_creation():
    assert holds(resend_a_delete_before_the_rejoin, Layout())
