"""A keeper and its site's database both go back, to a moment after the other places last heard from them."""

import asyncio
import contextlib
from functools import partial

import pytest
from steps import holds, until

from siteswitch.protocol.messages.keepers import Peek, Promise
from siteswitch.protocol.operations import Failover, Rejoin, Switch
from siteswitch.protocol.readiness import of_journal
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.sequences import FILE, Stage

WAYS_BACK = ["on the running machine", "with a reboot"]


def put_back(world, keeper, backup, way):
    bookmark, world.disks[keeper] = world.disks[keeper].bookmark, world.new_disk()
    world.disks[keeper].restore(backup)
    if "running" in way:
        world.disks[keeper].bookmark = bookmark


async def take_a_keeper_and_its_database_back(way, world, clients, faults, operator):
    stage, keeper = Stage(world, clients, faults, operator), "east-keeper-0"
    await asyncio.sleep(2)
    with contextlib.ExitStack() as disaster:
        with faults.hung(world.storage.sites["east"].servers["blobs"]):
            put = asyncio.create_task(stage.put(FILE, "east"))
            await asyncio.sleep(0.8)
            disaster.enter_context(faults.isolated("east"))
            await until(world.disks[keeper].backup)
            restore, disk = stage.back_up("east"), world.disks[keeper].backup()
        assert (await put).outcome == "unknown"
        disaster.enter_context(faults.stopped("east"))
        await restore()
        put_back(world, keeper, disk, way)
        await stage.fail_over("west")
    assert await stage.order(Rejoin("east"))
    [line] = [line for line in world.storage.sites["west"].findings() if line.key == FILE]
    assert (line.finding, line.state) == ("maybe_lost", "removed")


@pytest.mark.parametrize("way", WAYS_BACK)
def test_a_put_that_only_one_keeper_and_its_database_knew_of_was_never_acknowledged(way):
    assert run_script(partial(take_a_keeper_and_its_database_back, way), Layout()).offences == []


@contextlib.asynccontextmanager
async def west_gone_back_and_east_stopped(way, world, clients, faults, operator):
    """Only east has an acknowledged put."""
    stage, keeper = Stage(world, clients, faults, operator), "west-keeper-0"
    await asyncio.sleep(2)
    with contextlib.ExitStack() as disaster:
        with faults.isolated("witness"):
            await asyncio.sleep(1)
            await until(world.disks[keeper].backup)
            restore, disk = stage.back_up("west"), world.disks[keeper].backup()
            assert (await stage.put(FILE, "east")).outcome == "acknowledged"
            disaster.enter_context(faults.stopped("east"))
            with faults.stopped("west"):
                await asyncio.sleep(1)
                world.links._held.clear()  # Or the healed link might bring the write to the witness after all.
                await restore()
                put_back(world, keeper, disk, way)
        await asyncio.sleep(5)
        yield


async def fail_over_to_a_site_that_went_back(way, world, clients, faults, operator):
    async with west_gone_back_and_east_stopped(way, world, clients, faults, operator):
        first = await operator.order(Failover("west"))
        if first.outcome != "refused":
            return not first.complete
        assert "--confirm-down east" in first.reason
        second = await operator.order(Failover("west", confirm_down=("east",)))
        assert (second.writer, second.complete) == ("west", False)
    assert (await operator.order(Rejoin("east"))).outcome == "done"
    return (await clients.read(FILE, "west")).outcome == "found"


@pytest.mark.parametrize("way", WAYS_BACK)
def test_no_report_is_complete_on_the_word_of_a_keeper_that_went_back_with_its_database(way):
    assert holds(partial(fail_over_to_a_site_that_went_back, way), Layout())


async def restart_the_writer_on_a_snapshot_without_the_witness(world, clients, faults, operator):
    """Only the witness still knows of an acknowledged put."""
    stage, keeper = Stage(world, clients, faults, operator), "east-keeper-0"
    await asyncio.sleep(2)
    with contextlib.ExitStack() as disaster:
        with faults.isolated("west"):
            await asyncio.sleep(1)
            await until(world.disks[keeper].backup)
            restore, disk = stage.back_up("east"), world.disks[keeper].backup()
            assert (await stage.put(FILE, "east")).outcome == "acknowledged"
            disaster.enter_context(faults.stopped("witness"))
            with faults.stopped("east"):
                await asyncio.sleep(1)
                world.links._held.clear()
                await restore()
                put_back(world, keeper, disk, WAYS_BACK[1])
        await asyncio.sleep(8)
        if (await stage.put(FILE, "east")).outcome != "refused":
            return False
        journal = world.services["east-controller-0"]._site.journal
        tips = await world.ask("east-controller-0", journal.ask(Peek(), 1), 5)
        [problem] = of_journal("east", world.state(), journal.places, tips)
        assert "failover --to east --confirm-down witness" in problem.fix
        assert "--confirm-down witness" in (await operator.order(Failover("east"))).reason
        reopened = await operator.order(Failover("east", confirm_down=("witness",)))
        return reopened.complete is False and (await stage.put(FILE, "east")).outcome == "acknowledged"


def test_both_sites_cannot_vouch_for_a_keeper_that_restarted_while_the_witness_was_silent():
    assert holds(restart_the_writer_on_a_snapshot_without_the_witness, Layout())


async def empty_both_other_places_keepers(world, clients, faults, operator):
    stage, others = Stage(world, clients, faults, operator), ("west", "witness")
    await asyncio.sleep(4)
    with faults.stopped(*others):
        await asyncio.sleep(1)
        for place in others:
            world.disks[f"{place}-keeper-0"] = world.new_disk()
    await asyncio.sleep(8)
    journal = world.services["east-controller-0"]._site.journal
    tips = await world.ask("east-controller-0", journal.ask(Peek(), 1), 5)
    [problem] = of_journal("east", world.state(), journal.places, tips)
    assert "failover --to east --confirm-down west --confirm-down witness --accept-missed-deletes" in problem.fix
    with faults.stopped(*others):
        await operator.order(Failover("east", confirm_down=others, accept_missed_deletes=True))
    await asyncio.sleep(8)
    assert (await operator.order(Rejoin("west"))).outcome == "done"
    return (await stage.put(FILE, "east")).outcome == "acknowledged"


def test_check_names_the_way_out_when_both_other_places_have_lost_their_keepers_disks():
    assert holds(empty_both_other_places_keepers, Layout())


async def crash_a_switch_s_new_site_without_the_witness(world, clients, faults, operator):
    crashed = ("west-keeper-0", "west-scribe-0")
    await asyncio.sleep(4)
    with faults.stopped("witness"):
        switch = asyncio.create_task(operator.order(Switch("west")))
        await until(lambda: world.services["east-scribe-0"]._yielding)
        for name in crashed:
            world.kill(name)
        await asyncio.sleep(1)
        for name in crashed:
            world.start(name)
        await asyncio.sleep(5)
        assert (await clients.write(clients.new_put(FILE), "east")).outcome == "acknowledged"
        assert (await switch).outcome == "aborted"


def test_a_switch_goes_back_by_itself_though_the_new_site_s_keeper_restarted_while_the_witness_was_silent():
    assert run_script(crash_a_switch_s_new_site_without_the_witness, Layout()).offences == []


async def put_the_new_writer_back_to_before_its_failover(world, clients, faults, operator):
    """East was only cut off, and its scribe is still in office. Only the witness remembers the seal."""
    stage, keeper = Stage(world, clients, faults, operator), "west-keeper-0"
    await asyncio.sleep(2)
    with contextlib.ExitStack() as disaster:
        with faults.isolated("east"):
            await asyncio.sleep(1)
            await until(world.disks[keeper].backup)
            restore, disk = stage.back_up("west"), world.disks[keeper].backup()
            await stage.fail_over("west")
            assert (await stage.put(FILE, "west")).outcome == "acknowledged"
            disaster.enter_context(faults.stopped("witness"))
            with faults.stopped("west"):
                await asyncio.sleep(1)
                world.links._held.clear()
                await restore()
                put_back(world, keeper, disk, WAYS_BACK[1])
        await asyncio.sleep(8)
        return (await clients.read(FILE, "east")).outcome != "absent"


def test_a_keeper_that_has_forgotten_its_promise_does_not_revive_the_old_writer():
    assert holds(put_the_new_writer_back_to_before_its_failover, Layout())


async def fail_over_after_a_forced_election_broke_off(restarted, world, clients, faults, operator):
    async with west_gone_back_and_east_stopped(WAYS_BACK[0], world, clients, faults, operator):
        keeper = world.services["west-keeper-0"]
        # An epoch that it will not promise, so that only the operator's word has reached it.
        await world.ask("west-keeper-0", keeper.handle(Promise(1, forced=True)), 5)
        assert keeper._checked
        if restarted:
            world.kill("west-keeper-0")
            world.start("west-keeper-0")
        await asyncio.sleep(2)
        failover = await operator.order(Failover("west", confirm_down=("east",)))
        assert failover.writer == "west"
    assert (await operator.order(Rejoin("east"))).outcome == "done"
    return not failover.complete and (await clients.read(FILE, "west")).outcome == "found"


@pytest.mark.parametrize("restarted", [False, True])
def test_a_copied_keeper_that_was_forced_to_vote_is_still_doubted_in_the_next_election(restarted):
    assert holds(partial(fail_over_after_a_forced_election_broke_off, restarted), Layout())


async def bring_back_the_place_that_a_copy_did_without(world, clients, faults, operator):
    keeper = "west-keeper-0"
    await asyncio.sleep(2)
    with faults.stopped("east"):
        world.kill(keeper)
        put_back(world, keeper, world.disks[keeper].backup(), WAYS_BACK[0])
        world.start(keeper)
        await until(lambda: world.services.get(keeper))
        await world.ask(keeper, world.services[keeper].handle(Promise(1, forced=True)), 5)
    await asyncio.sleep(10)
    return (await clients.write(clients.new_put(FILE), "east")).outcome == "acknowledged"


def test_such_a_keeper_counts_again_once_the_silent_place_is_back():
    assert holds(bring_back_the_place_that_a_copy_did_without, Layout(witness=False))


async def restore_the_earlier_of_two_snapshots_and_then_the_later(world, clients, faults, operator):
    """The later has more ticks than the earlier has reached since, and lacks the entries that came meanwhile."""
    keeper, snapshots = "west-keeper-0", []
    await asyncio.sleep(2)
    with faults.isolated("west"):
        for pause_s in (1, 20):
            await asyncio.sleep(pause_s)
            await until(world.disks[keeper].backup)
            snapshots.append(world.disks[keeper].backup())
        world.kill(keeper)
        world.links._held.clear()
        put_back(world, keeper, snapshots[0], WAYS_BACK[0])
    world.start(keeper)
    await asyncio.sleep(5)
    assert world.disks[keeper].is_latest()
    with faults.stopped("west"):
        put_back(world, keeper, snapshots[1], WAYS_BACK[0])
        return not world.disks[keeper].is_latest()


def test_a_disk_that_has_ticked_further_than_its_bookmark_may_still_be_old():
    assert holds(restore_the_earlier_of_two_snapshots_and_then_the_later, Layout())
