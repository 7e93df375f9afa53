"""East and the witness acknowledge writes while west is down. They stop, west goes on alone, and east rejoins."""

import asyncio
import contextlib
from dataclasses import replace
from functools import partial

import pytest
from steps import holds

from siteswitch.protocol.keys import Condition
from siteswitch.protocol.operations import Failover, Reconcile, Rejoin
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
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


async def resend_before_the_rejoin(unseen, runs_on_s, is_back, *cast):
    stage = Stage(*cast)
    await send(stage, "east")

    async def resend():
        assert (await stage.clients.write(attempts[0].change, "west", resend=True)).outcome != "refused"

    async with alone_after(stage, "west", unseen, resend if is_back else None, runs_on_s) as attempts:
        if not is_back:
            await resend()
        await stage.clients.read(PAGE, "west")  # It fills the caches.
        stage.clients.record.reads.clear()  # The operator has accepted that it may find a deleted page.
    for site in ("west", "east", "west"):
        found, last = (await stage.clients.read(PAGE, site)).found, attempts[-1].change
        assert (head(stage).deleted and not found) if last.deleted else found.data == last.data
        await stage.clients.write(attempts[0].change, "west", resend=True)
    assert {line.state for line in stage.world.storage.sites["west"].findings(each=True)} <= {"restored", "removed"}
    await asyncio.sleep(10)


@pytest.mark.parametrize("is_back", [False, True], ids=["alone", "with the others back"])
@pytest.mark.parametrize("runs_on_s", [5, 0.1], ids=["collected", "kept"])
@pytest.mark.parametrize(
    "unseen",
    [["put", "delete"], ["put", "put"], ["put", "delete", "put"], ["delete if", "put"], ["delete", "put"]],
    ids="-".join,
)
def test_a_resend_before_the_rejoin_undoes_nothing_that_followed_its_first_try(unseen, runs_on_s, is_back):
    assert run_script(partial(resend_before_the_rejoin, unseen, runs_on_s, is_back), Layout()).offences == []


async def resend_a_delete_of_an_unseen_key(kind, *cast):
    stage = Stage(*cast)

    async def resend():
        assert (await stage.clients.write(delete.change, "west", resend=True)).outcome == "unknown"

    async with alone_after(stage, "west", ["put", kind], once_back=resend) as (_, delete):
        pass
    assert (await stage.clients.write(delete.change, "west", resend=True)).version == delete.version


@pytest.mark.parametrize("kind", ["delete", "delete if"])
def test_a_resent_delete_is_not_refused_by_a_site_that_never_saw_its_key(kind):
    assert run_script(partial(resend_a_delete_of_an_unseen_key, kind), Layout()).offences == []


async def repair_beneath_an_unseen_write(unseen, give_up, *cast):
    stage = Stage(*cast)
    await stage.strand(PAGE)
    async with alone_after(stage, "east", [unseen]) as (last,):
        await stage.order(Reconcile(give_up_on="west" if give_up else None))
    found = (await stage.clients.read(PAGE, "east")).found
    return head(stage).deleted if unseen == "delete" else found.data == last.change.data


@pytest.mark.parametrize("unseen", ["delete", "put"])
def test_no_replay_is_made_beneath_writes_that_only_the_other_site_knows(unseen):
    assert holds(partial(repair_beneath_an_unseen_write, unseen, False), Layout())


def test_an_unseen_delete_stands_if_its_site_returns_after_such_a_replay():
    assert holds(partial(repair_beneath_an_unseen_write, "delete", True), Layout())
