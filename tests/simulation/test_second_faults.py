"""The harness's own writes destroy no user's write, though a second fault leaves them unanswered or lost."""

import asyncio
import contextlib
from dataclasses import replace
from functools import partial

import pytest
from msgspec import structs
from steps import beneath_the_loss

from siteswitch.protocol.operations import Audit, Reconcile, Rejoin, Resolve
from siteswitch_lab.simulation.layout import SITES, Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.second_faults import in_flight, lose_every_body, strand
from siteswitch_lab.simulation.sequences import FILE, PAGE, Stage

BOTH_WAYS = [("east", "west"), ("west", "east")]


async def on_stage(script, arguments, *cast):
    await script(Stage(*cast), *arguments)


def play(script, *arguments, **layout):
    assert run_script(partial(on_stage, script, arguments), Layout(**layout)).offences == []


async def send(stage, key, **changes):
    attempt = await stage.clients.write(replace(stage.clients.new_put(key), **changes), stage.operator.writer)
    assert attempt.outcome == "acknowledged"
    return attempt


async def resend(stage, attempt):
    return (await stage.clients.write(attempt.change, stage.operator.writer, resend=True)).outcome


async def expect_served(stage, attempt, sites=SITES):
    await asyncio.sleep(2)
    for site in sites:
        read = await stage.clients.read(attempt.change.key, site)
        served = read.found.data if read.found else read.outcome
        assert served == ("absent" if attempt.change.deleted else attempt.change.data), site


def conflicts(stage):
    return [f for f in stage.world.storage.sites[stage.operator.writer].findings(each=True) if f.state == "conflict"]


def forget_bases(stage):
    """Leaves the losses and the stranded rows as releases up to 0.5.0 stored them."""
    for tables in (rows.tables for site in stage.world.storage.sites.values() for rows in site.rows):
        tables.losses = {
            v: structs.replace(one, intent=structs.replace(one.intent, basis=0)) for v, one in tables.losses.items()
        }
        tables.stranded = {
            v: structs.replace(one, request=None, origin=0, basis=0) for v, one in tables.stranded.items()
        }


async def lose_a_doomed_replay(stage, later, give_up, upgraded):
    await stage.strand(PAGE)
    last = [await send(stage, PAGE, deleted=kind == "delete") for kind in later][-1]
    async with in_flight(stage, Rejoin("east"), partial(asyncio.sleep, 2)) as caught:
        assert caught
        with stage.faults.stopped("west"):
            await stage.fail_over("east")
            if upgraded:
                forget_bases(stage)
            await stage.order(Reconcile(give_up_on="west" if give_up else None))
            await expect_served(stage, last, ["east"])
            assert len(conflicts(stage)) == 1
            if "delete" in later:
                assert (await stage.order(Resolve(PAGE, "stranded"))).outcome == "refused"
    assert (await stage.order(Rejoin("west"))).outcome == "done"
    await expect_served(stage, last)
    assert len(conflicts(stage)) == 1


@pytest.mark.parametrize("later", [["delete"], ["edit"], ["delete", "edit"]], ids="-".join)
@pytest.mark.parametrize(("give_up", "upgraded"), [(False, False), (True, False), (False, True)])
def test_a_lost_replay_crosses_no_later_write_and_leaves_one_conflict(later, give_up, upgraded):
    play(lose_a_doomed_replay, later, give_up, upgraded)


async def lose_the_replay_of_a_second_draft(stage):
    await strand(stage, [PAGE, PAGE])
    await send(stage, PAGE)
    async with in_flight(stage, Rejoin("east"), partial(asyncio.sleep, 2)) as caught:
        assert caught
        with stage.faults.stopped("west"):
            await stage.fail_over("east")
            await stage.order(Reconcile())
            assert len(conflicts(stage)) == 1


def test_a_write_that_a_lost_replay_stands_for_still_replaces_its_own_earlier_draft():
    play(lose_the_replay_of_a_second_draft)


async def lose_an_edit_beneath_a_doomed_write(stage, chosen):
    await (stage.conflict if chosen else stage.strand)(PAGE)
    order, edits = Resolve(PAGE, "stranded") if chosen else Rejoin("east"), []
    await asyncio.sleep(3)
    with contextlib.ExitStack() as lag:

        async def edit():
            lag.enter_context(stage.faults.lagging("rows", 30))
            edits.append(await send(stage, PAGE))

        async with in_flight(stage, order, edit) as caught:
            assert caught
            with stage.faults.stopped("west"):
                await stage.fail_over("east")
                lag.close()
                if chosen:
                    assert (await stage.order(order)).outcome == "done"
                await stage.order(Reconcile())
    assert (await stage.order(Rejoin("west"))).outcome == "done"
    if chosen:
        assert [conflict.stranded for conflict in conflicts(stage)] == [edits[0].version]
    else:
        await expect_served(stage, edits[0])


@pytest.mark.parametrize("chosen", [False, True], ids=["a replay", "a choice"])
def test_a_write_of_the_harness_that_never_committed_replaces_no_lost_edit(chosen):
    play(lose_an_edit_beneath_a_doomed_write, chosen)


async def overtake_a_removal(stage, fault, deleted):
    first, later = await send(stage, FILE, idempotent=True), []
    await lose_every_body(stage, FILE)
    restore = stage.back_up("east")
    with contextlib.ExitStack() as lag:

        async def write():
            if fault == "failover":
                lag.enter_context(stage.faults.lagging("rows", 30))
            later.append(await send(stage, FILE, deleted=deleted))
            while fault == "restore past the journal" and stage.world.journal_start() <= later[0].version:
                await send(stage, PAGE)

        async with in_flight(stage, Reconcile(give_up_on="west"), write) as caught:
            assert caught
            if fault == "failover":
                with stage.faults.stopped("east"):
                    await stage.fail_over("west")
            else:
                with stage.without("east", "auditor"), stage.without("east", "controller"):
                    await restore()
    await asyncio.sleep(15)
    await stage.order(Rejoin(stage.operator.standby))
    await resend(stage, first)
    await expect_served(stage, later[0])


@pytest.mark.parametrize("fault", ["restore", "restore past the journal", "failover"])
@pytest.mark.parametrize("deleted", [False, True], ids=["an upload", "a delete"])
def test_a_removal_that_a_user_overtook_is_not_applied(fault, deleted):
    play(overtake_a_removal, fault, deleted, journal_records=5 if "journal" in fault else 1_000_000)


async def lose_a_rollback_that_passed_a_whole_file(stage):
    await send(stage, FILE)
    await asyncio.sleep(2)
    with contextlib.ExitStack() as away:
        with stage.faults.lagging("blobs", 60):
            second = await send(stage, FILE)
            await asyncio.sleep(1)
            away.enter_context(stage.faults.stopped("east"))
        await stage.fail_over("west")
        third, stage.faults.loses_data = await send(stage, FILE), True
        await asyncio.sleep(2)
        stage.world.storage.sites["west"].bodies["blobs"].lose([(FILE, third.version)])
        await stage.order(Audit())
        assert (await stage.order(Reconcile(give_up_on="east"))).outcome == "done"
        assert stage.world.storage.sites["west"].shard(FILE).head(FILE).version > third.version
        await asyncio.sleep(1)
        with stage.faults.stopped("west"):
            away.close()
            await stage.fail_over("east")
            assert (await stage.clients.read(FILE, "east")).outcome == "unavailable"
            assert beneath_the_loss(stage.world, "east", FILE) == second.version
    assert (await stage.order(Rejoin("west"))).outcome == "done"
    await expect_served(stage, second)
    assert len(conflicts(stage)) == 1


def test_a_lost_rollback_is_a_conflict_if_any_version_that_it_gave_up_is_back():
    play(lose_a_rollback_that_passed_a_whole_file)


async def overrule_a_choice_that_a_page_lists(stage):
    await stage.conflict(FILE)
    await asyncio.sleep(3)
    with contextlib.ExitStack() as disaster:
        with stage.faults.cut(BOTH_WAYS):
            assert (await stage.order(Resolve(FILE, "stranded"))).outcome == "done"
            page = await send(stage, PAGE, links=(FILE,))
            disaster.enter_context(stage.faults.stopped("west"))
            await asyncio.sleep(5)
        await stage.fail_over("east")
        assert (await stage.order(Resolve(FILE, "current"))).outcome == "done"
    assert (await stage.order(Rejoin("west"))).outcome == "done"
    await expect_served(stage, page)


def test_a_page_is_served_though_it_lists_a_choice_that_was_overruled():
    play(overrule_a_choice_that_a_page_lists)


async def resend_beneath_a_lost_write_that_never_returns(stage):
    with stage.faults.lagging("rows", 30):
        first = await send(stage, PAGE, idempotent=True)
        restore = stage.back_up("east")
        await send(stage, PAGE)
        await asyncio.sleep(0.5)
        with stage.faults.stopped("east"):
            await stage.fail_over("west")
            assert await resend(stage, first) == "unknown"
            await restore()
    await stage.order(Rejoin("east"))
    await expect_served(stage, first)


def test_a_resend_is_not_refused_for_a_later_write_that_is_lost_too():
    play(resend_beneath_a_lost_write_that_never_returns)
