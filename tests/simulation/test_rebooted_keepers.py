"""A rebooted keeper may have an old disk. All the places together can still show that a put was never acknowledged."""

import asyncio
import contextlib
from dataclasses import replace
from functools import partial
from unittest import mock

import pytest
from steps import FILE, PAGE, await_erasure, refuse, until, write
from test_carried import BARE, CARRYING, WAITING, offences
from test_old_disks import put_back

from siteswitch.guard import Condition
from siteswitch.journal.depot import Depot
from siteswitch.journal.keeper import Keeper
from siteswitch.protocol import horizon
from siteswitch.protocol.findings import End
from siteswitch.protocol.levels import LEVEL
from siteswitch.protocol.messages.keepers import Gossip
from siteswitch.protocol.messages.parcels import Ship
from siteswitch.protocol.operations import Failover, Reconcile, Rejoin, Resolve
from siteswitch.protocol.salvage import as_salvaged
from siteswitch.recovery.repair.means import Means
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.sequences import Stage

ALONE = Failover("west", confirm_down=("east", "witness"), accept_missed_deletes=True)


def states(scene, site="west"):
    return {line.key: line.state for line in scene.world.storage.sites[site].findings() if line.is_loss}


@contextlib.asynccontextmanager
async def power_cut_under_a_put(scene, *places, **changes):
    """The put's intent is safe, and it never commits."""
    scene.faults.reboots = True
    with contextlib.ExitStack() as disaster:
        with scene.faults.hung(scene.world.storage.sites["east"].servers["blobs"]):
            put = scene.put(**changes)
            await asyncio.sleep(0.8)
            disaster.enter_context(scene.faults.stopped(*places))
        assert (await put).outcome == "unknown"
        scene.ending.close()
        yield
    await asyncio.sleep(10)


async def rejoin_after_a_power_cut(scene):
    down = ("east", "witness") if scene.world.layout.witness else ("east",)
    async with power_cut_under_a_put(scene, *down):
        await scene.operator.order(Failover("west", confirm_down=down, accept_missed_deletes=True))
    assert (await scene.operator.order(Rejoin("east"))).outcome == "done"
    assert states(scene) == {FILE: "removed"}


@pytest.mark.parametrize("shape", [{}, {"witness": False}, {"keepers": 3, "shards": 2}])
def test_a_rejoin_closes_a_put_that_never_committed_though_keepers_have_rebooted(shape):
    assert offences(rejoin_after_a_power_cut, Layout(**shape)) == []


async def fail_over_past_a_silent_witness(scene):
    scene.intercept(Ship, lambda *_: asyncio.Event().wait())
    with contextlib.ExitStack() as delays:
        async with power_cut_under_a_put(scene, "east", "west"):
            delays.enter_context(scene.faults.hung(scene.world.storage.sites["east"].servers["rows"]))
            delays.enter_context(mock.patch.object(Depot, "refill", refuse))
        delays.enter_context(scene.faults.isolated("witness"))
        await scene.operator.order(Failover("west"))
    await asyncio.sleep(10)
    assert (await scene.operator.order(Rejoin("east"))).outcome == "done"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/failover-asks-once-for-a-parcel.md")
def test_a_put_that_never_committed_is_closed_once_a_silent_witness_answers():
    assert offences(fail_over_past_a_silent_witness, CARRYING) == []


async def fail_back_before_the_repair(scene):
    async with power_cut_under_a_put(scene, "east"):
        await scene.operator.order(Failover("west", confirm_down=("east",)))
    with mock.patch.object(Means, "stranded", refuse):
        await scene.operator.order(Rejoin("east"), 1)
        await until(lambda: not scene.world.state().voids)
        with scene.faults.stopped("west"):
            await scene.operator.order(Failover("east", confirm_down=("west",)))
    assert states(scene, "east") == {FILE: "open"}
    await asyncio.sleep(10)
    assert (await scene.operator.order(Rejoin("west"))).outcome == "done"
    assert states(scene, "east") == {FILE: "removed"}


def test_it_is_closed_though_the_site_that_heard_every_place_was_lost_before_its_repair():
    assert offences(fail_back_before_the_repair, Layout(witness=False)) == []


async def rejoin_after_a_long_outage(changes, scene):
    async with power_cut_under_a_put(scene, "east", "witness", **changes):
        await scene.operator.order(ALONE)
        await asyncio.gather(*(scene.put(("media", f"file-{number}"), "west") for number in range(100)))
    [line] = scene.world.storage.sites["west"].findings()

    async def once_collected(means, keys, real=Means.stranded):
        await await_erasure(lambda: scene.world.journal_start() > line.version)
        return await real(means, keys)

    scene.ending.enter_context(mock.patch.object(Means, "stranded", once_collected))
    assert (await scene.operator.order(Rejoin("east"))).outcome == "done"
    assert states(scene) == {FILE: "conflict" if scene.world.layout.acknowledge_early and not changes else "removed"}


@pytest.mark.parametrize(
    ("changes", "layout"), [(BARE, CARRYING), ({}, WAITING), ({}, CARRYING)], ids=["bare", "carried", "early"]
)
def test_it_tells_which_puts_were_early_whether_or_not_the_journal_has_been_collected(monkeypatch, changes, layout):
    assert offences(partial(rejoin_after_a_long_outage, changes), replace(layout, journal_records=50)) == []
    monkeypatch.setattr(horizon, "_RECORDED_FROM_LEVEL", LEVEL + 1)  # Only while an upgrade rolls can it have been.
    assert offences(partial(rejoin_after_a_long_outage, changes), replace(layout, journal_records=50)) == []


async def cut_all_power_before_a_parcel_leaves(emptied, scene):
    scene.intercept(Ship, lambda *_: asyncio.Event().wait())
    async with power_cut_under_a_put(scene, "east", "west", "witness"):
        scene.world.disks |= {keeper: scene.world.new_disk() for keeper in emptied}
    assert (await scene.operator.order(Reconcile())).outcome == "done"
    assert states(scene, "east") == {FILE: "removed"}


@pytest.mark.parametrize("emptied", [(), ("witness-keeper-0",)])
def test_rebooted_keepers_can_together_deny_that_a_parcel_was_safe(emptied):
    assert offences(partial(cut_all_power_before_a_parcel_leaves, emptied)) == []


async def lose_the_witness_again_before_the_database_is_back(scene):
    scene.intercept(Ship, lambda *_: asyncio.Event().wait())
    with contextlib.ExitStack() as slow_start:
        async with power_cut_under_a_put(scene, "east", "west", "witness"):
            slow_start.enter_context(scene.faults.hung(scene.world.storage.sites["east"].servers["rows"]))
        scene.ending.enter_context(scene.faults.stopped("witness"))
    await until(lambda: scene.world.storage.sites["east"].rows[0].tables.losses)
    assert (await scene.operator.order(Reconcile())).outcome == "done"


def test_they_finish_their_refill_so_that_any_two_can_deny_it_later():
    assert offences(lose_the_witness_again_before_the_database_is_back) == []


async def settle_before_an_emptied_keeper_votes(scene):
    async def check_late(keeper, real=Keeper._check_against_peers):
        if keeper._name == "west-keeper-0":
            await until(lambda: scene.world.storage.sites["east"].rows[0].tables.losses)
        await real(keeper)

    scene.intercept(Ship, lambda *_: asyncio.Event().wait())
    with contextlib.ExitStack() as delays, contextlib.ExitStack() as slow_start:
        async with power_cut_under_a_put(scene, "east"):
            slow_start.enter_context(scene.faults.hung(scene.world.storage.sites["east"].servers["rows"]))
            delays.enter_context(mock.patch.object(Depot, "refill", refuse))
        delays.enter_context(mock.patch.object(Keeper, "_check_against_peers", check_late))
        await scene.faults.replace_disk("west-keeper-0")
        await asyncio.sleep(2)
        slow_start.close()
        await until(lambda: scene.world.storage.sites["east"].rows[0].tables.losses)
    await asyncio.sleep(10)
    assert (await scene.operator.order(Reconcile())).outcome == "done"
    assert states(scene, "east") == {FILE: "removed"}


def test_an_emptied_keeper_need_not_vote_before_its_place_counts_as_heard():
    assert offences(settle_before_an_emptied_keeper_votes) == []


async def put_the_old_site_back_to_before_an_answer(witness, scene):
    """East's keeper and database both go back unnoticed, so only the witness has held the put's outcome."""
    world, faults, keeper = scene.world, scene.faults, "east-keeper-0"
    faults.reboots = True
    with faults.hung(world.storage.sites["east"].servers["blobs"]):
        put = scene.put()
        await asyncio.sleep(0.8)
        scene.ending.enter_context(faults.isolated("west"))
        scene.intercept(Gossip, lambda *_: asyncio.Event().wait())
        await until(world.disks[keeper].backup)
        restore, disk = Stage(*scene.cast).back_up("east"), world.disks[keeper].backup()
    assert (await put).outcome == "acknowledged"
    with faults.stopped("east", "witness"):
        await asyncio.sleep(1)
        world.links._held.clear()
        await restore()
        put_back(world, keeper, disk, "with a reboot")
        scene.ending.close()
        await scene.operator.order(ALONE)
    await asyncio.sleep(10)
    if witness == "emptied":
        await empty_the_witness(scene)
    with faults.isolated("witness") if witness == "silent" else contextlib.nullcontext():
        await scene.operator.order(Rejoin("east"), 90)
    await asyncio.sleep(5)
    await scene.operator.order(Rejoin("east"))
    assert world.state().sites["east"].standing == "member"
    assert not any("is an old copy" in path for path in world.events.reached)
    assert states(scene) == {FILE: "open"}


async def restore_past_a_put_that_awaited_its_outcome(scene):
    """It has committed, nobody was told so, and only its parcel is left."""
    scene.stall()
    scene.lose_outcomes()
    restore = Stage(*scene.cast).back_up("east")
    put = scene.put(condition=Condition(exists=False))
    await until(lambda: scene.world.storage.committed)
    with scene.faults.stopped("east", "witness"):
        await restore()
        scene.ending.close()
        await scene.operator.order(ALONE)
    assert (await put).outcome == "unknown"
    await asyncio.sleep(10)
    assert (await scene.operator.order(Rejoin("east"))).outcome == "done"
    assert states(scene) == {FILE: "removed"}


def test_the_parcel_of_a_put_that_cannot_have_been_acknowledged_is_let_go():
    assert offences(restore_past_a_put_that_awaited_its_outcome, WAITING) == []


async def drop_the_parcel_of_a_put_whose_answer_was_lost(scene):
    storage = scene.world.storage
    scene.stall()
    restore = Stage(*scene.cast).back_up("east")
    put = await scene.put(condition=Condition(exists=False))
    row, [rows] = storage.committed[put.version].revision, storage.sites["west"].rows
    put.outcome, put.version, put.carried = "unknown", 0, False
    with scene.faults.stopped("east", "witness"):
        await restore()
        scene.ending.close()
        rows.tables.stranded[row.version] = as_salvaged(row)
        await rows.release([End(row.version, "removed", "")])
        await scene.operator.order(ALONE)


def test_the_checker_does_not_let_that_of_a_put_with_a_safe_outcome_go():
    assert [rule for rule, _ in offences(drop_the_parcel_of_a_put_whose_answer_was_lost, WAITING)] == ["custody"]


async def empty_the_witness(scene):
    await scene.faults.replace_disk("witness-keeper-0")
    await asyncio.sleep(10)


@pytest.mark.parametrize("witness", ["answers", "silent", "emptied"])
def test_a_put_stays_listed_if_its_outcome_was_or_may_have_been_with_the_witness(witness):
    assert offences(partial(put_the_old_site_back_to_before_an_answer, witness), Layout()) == []


async def list_a_file_whose_put_stays_in_doubt(early, scene):
    """The page's own lost edit becomes a conflict, beneath an edit that lists the file."""
    scene.stall()
    lost = await write(scene.clients, PAGE, **BARE)
    async with power_cut_under_a_put(scene, "east", "witness", **({} if early else BARE)):
        await scene.operator.order(ALONE)
        await write(scene.clients, PAGE, "west", links=(FILE,))
    if early:  # With its parcel, it would become a conflict.
        for disk in scene.world.disks.values():
            disk.shelf.parcels.clear()
    await empty_the_witness(scene)
    await scene.operator.order(Rejoin("east"))
    assert states(scene) == {FILE: "open", PAGE: "conflict"}
    assert (await scene.operator.order(Resolve(PAGE, "stranded", lost))).outcome == "done"
    assert (await scene.clients.read(PAGE, "west")).found


@pytest.mark.parametrize("early", [True, False], ids=["early", "bare"])
def test_a_put_that_stays_in_doubt_holds_up_no_conflict_of_a_page_that_lists_it(early):
    assert offences(partial(list_a_file_whose_put_stays_in_doubt, early)) == []


async def list_a_file_whose_replacement_stays_in_doubt(scene):
    await write(scene.clients, FILE)
    await asyncio.sleep(2)
    scene.stall()
    await write(scene.clients, PAGE, **BARE)
    async with power_cut_under_a_put(scene, "east", "witness", **BARE):
        await scene.operator.order(ALONE)
        await write(scene.clients, PAGE, "west", links=(FILE,))
    await empty_the_witness(scene)
    await scene.operator.order(Rejoin("east"))
    assert states(scene) == {FILE: "open", PAGE: "conflict"}


def test_nor_does_a_replacement_that_stays_in_doubt():
    assert offences(list_a_file_whose_replacement_stays_in_doubt) == []


async def list_a_file_whose_early_put_was_in_flight(scene):
    scene.stall()
    lost = await write(scene.clients, PAGE, **BARE)
    async with power_cut_under_a_put(scene, "east", "witness"):
        await scene.operator.order(ALONE)
        await write(scene.clients, PAGE, "west", links=(FILE,))
    assert (await scene.operator.order(Rejoin("east"))).outcome == "done"
    assert states(scene) == {FILE: "conflict", PAGE: "conflict"}
    assert (await scene.operator.order(Resolve(PAGE, "stranded", lost))).outcome == "done"
    assert (await scene.clients.read(PAGE, "west")).found


def test_an_early_put_in_flight_holds_up_no_conflict_of_a_page_that_lists_it():
    assert offences(list_a_file_whose_early_put_was_in_flight) == []


async def rejoin_past_an_early_put_in_flight(scene):
    async with power_cut_under_a_put(scene, "east", "witness"):
        await scene.operator.order(ALONE)
    assert (await scene.operator.order(Rejoin("east"))).outcome == "done"


def test_an_early_put_that_never_committed_needs_no_give_up():
    assert offences(rejoin_past_an_early_put_in_flight) == []


async def rejoin_with_too_little_evidence(scene):
    """The put never committed, but looks like that of `put_the_old_site_back_to_before_an_answer`, which did."""
    older = await write(scene.clients, FILE)
    await asyncio.sleep(2)
    async with power_cut_under_a_put(scene, "east", "witness", **BARE):
        await scene.operator.order(ALONE)
    await empty_the_witness(scene)
    rejoin = await scene.operator.order(Rejoin("east"))
    assert rejoin.outcome == "needs_attention" and "--give-up-on east" in rejoin.reason
    assert (scene.findings(), states(scene)) == ([(FILE, "maybe_lost")], {FILE: "open"})
    assert [await scene.shown(site=site) for site in ("east", "west")] == ["unavailable"] * 2
    assert (await scene.operator.order(Reconcile(give_up_on="east"))).outcome == "done"
    await asyncio.sleep(3)
    assert [await scene.shown(site=site) for site in ("east", "west")] == [older] * 2


def test_a_put_that_nobody_can_deny_is_withheld_until_it_is_given_up():
    assert offences(rejoin_with_too_little_evidence) == []
