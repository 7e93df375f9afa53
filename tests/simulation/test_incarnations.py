"""A database restarts or is restored, and nothing in it says which."""

import asyncio
import contextlib
import copy
from functools import partial

import pytest
from steps import acknowledge_early, open_as_an_earlier_release, until
from test_false_alarms import abandon_a_put

from siteswitch.guard.write.admission import Admission
from siteswitch.protocol.cases import DAMAGE
from siteswitch.protocol.election import Ballot
from siteswitch.protocol.journal import Intent
from siteswitch.protocol.messages.scribes import Announce
from siteswitch.protocol.operations import Failover, Reconcile, Rejoin, Switch
from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.clients import KEYS, PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.servers import at_once

FILES = [("media", f"held-{number}") for number in range(8)]


async def unreachable(*_, **__):
    raise StoreError("it does not answer")


def damage(world):
    return {f.key: (f.finding, f.state) for f in world.storage.sites["east"].findings() if f.operation == DAMAGE}


async def restore_past_held_puts(copied, world, clients, faults, operator):
    faults.loses_data = True
    east = world.storage.sites["east"]
    [rows] = east.rows
    await asyncio.sleep(2)
    with faults.lagging("rows", 0 if copied else 30), pytest.MonkeyPatch.context() as patch:
        acknowledge_early(patch)
        with faults.hung(east.servers["blobs"]):
            writing = asyncio.gather(*(clients.write(clients.new_put(key), "east") for key in FILES))
            await asyncio.sleep(0.5)
            world.kill("east-scribe-0")
            await asyncio.sleep(0.5)
            backup = copy.deepcopy(rows.tables)
        puts = await writing
        assert {put.outcome for put in puts} == {"acknowledged"}
        await asyncio.sleep(0.5)
        rows.restore(backup)
    world.start("east-scribe-0")
    for _ in range(100):
        read = await clients.read(FILES[0], "east")
        assert read.outcome != "absent" or FILES[0] in damage(world)
        await asyncio.sleep(0.1)
    assert damage(world) == ({} if copied else dict.fromkeys(FILES, ("maybe_lost", "open")))
    assert {put.version in rows.tables.revisions for put in puts} == {copied}


@pytest.mark.parametrize("copied", [False, True])
def test_puts_that_only_the_database_knew_of_are_fetched_or_listed(monkeypatch, copied):
    monkeypatch.setattr(Ballot, "opening_state", open_as_an_earlier_release)
    assert run_script(partial(restore_past_held_puts, copied), Layout()).offences == []


async def restart_under_a_commit(writer_dies, world, clients, faults, operator):
    [rows] = world.storage.sites["east"].rows
    await asyncio.sleep(2)
    with pytest.MonkeyPatch.context() as patch:
        if writer_dies:
            patch.setattr(Admission, "settle", lambda *_: None)
        patch.setattr(rows, "commit", unreachable)
        patch.setattr(rows, "settle", unreachable)
        assert (await clients.write(clients.new_put(PAGES[0]), "east")).outcome == "unknown"
        await asyncio.sleep(0.1)
        rows.restart()
    await asyncio.sleep(5)
    assert damage(world) == ({PAGES[0]: ("maybe_lost", "open")} if writer_dies else {})
    assert (await operator.order(Reconcile())).outcome == "done"
    assert damage(world) == ({PAGES[0]: ("maybe_lost", "removed")} if writer_dies else {})
    assert (await clients.write(clients.new_put(PAGES[0]), "east")).outcome == "acknowledged"


@pytest.mark.parametrize("writer_dies", [False, True])
def test_a_put_in_flight_at_a_restart_is_listed_only_if_it_may_have_been_acknowledged(writer_dies):
    assert run_script(partial(restart_under_a_commit, writer_dies), Layout()).offences == []


async def keep_the_old_primary_running(world, clients, faults, operator):
    [rows] = world.storage.sites["east"].rows
    await asyncio.sleep(2)
    await clients.write(clients.new_put(PAGES[0]), "east")
    await asyncio.sleep(1)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(rows, "advance", unreachable)  # So that the marks do not tell the two apart.
        await asyncio.sleep(0.5)
        earlier = await rows.heads([PAGES[0]])
        rows.restart()
        assert (await clients.write(clients.new_put(PAGES[0]), "east")).outcome == "acknowledged"
        patch.setattr(rows, "heads", lambda _: answer(earlier))
        assert (await clients.read(PAGES[0], "east")).outcome == "unavailable"


async def answer(value):
    return value


def test_readers_ignore_an_earlier_incarnation_once_a_later_one_takes_writes():
    assert run_script(keep_the_old_primary_running, Layout(caches=0)).offences == []


async def restore_one_shard(world, clients, faults, operator):
    faults.loses_data = True
    east = world.storage.sites["east"]
    restored, other = east.rows
    backup = copy.deepcopy(restored.tables)
    for key in KEYS:
        await clients.write(clients.new_put(key), "east")
    await asyncio.sleep(2)
    with faults.hung(world.storage.sites["west"].servers["rows"][:1]):  # So it cannot be made whole.
        restored.restore(backup)
        await asyncio.sleep(1)
        lowest = min(other.tables.marks["rows"])
        for key in KEYS:
            expected = ("found", "acknowledged") if east.shard(key) is other else ("unavailable", "refused")
            read, put = await clients.read(key, "east"), await clients.write(clients.new_put(key), "east")
            assert (read.outcome, put.outcome) == expected
        assert min(other.tables.marks["rows"]) > lowest


def test_a_restored_shard_serves_nothing_and_the_others_go_on():
    assert run_script(restore_one_shard, Layout(shards=2, caches=0)).offences == []


async def leave_an_intent_open(world, clients, faults, operator):
    east = world.storage.sites["east"]
    frozen = east.shard(PAGES[0])
    key = next(key for key in KEYS if east.shard(key) is not frozen)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(frozen, "settle", unreachable)
        admission = world.services["east-web-0"]._writer.admission
        [(stuck, *_)] = await world.ask("east-web-0", admission.intend([Intent(PAGES[0])]), 5)
        put = await clients.write(clients.new_put(key), "east")
        await asyncio.sleep(5)
        for site in world.storage.sites.values():
            assert min(map(min, site.shard(key).tables.marks.values())) >= put.version
            assert max(map(max, site.shard(PAGES[0]).tables.marks.values())) < stuck


def test_an_open_intent_holds_back_only_its_own_shards_marks():
    assert run_script(leave_an_intent_open, Layout(shards=2)).offences == []


async def restore_within_a_moment_of_the_opening(world, clients, faults, operator):
    faults.loses_data = True
    [rows] = world.storage.sites["west"].rows
    await clients.write(clients.new_put(PAGES[0]), "east")
    await asyncio.sleep(2)
    backups, fence = [], rows.fence

    async def back_up_as_it_opens(epoch, *, writable):
        if writable and not backups:
            backups.append(copy.deepcopy(rows.tables))
            patch.setattr(rows, "advance", unreachable)  # As behind a long upload.
        return await fence(epoch, writable=writable)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(rows, "fence", back_up_as_it_opens)
        assert (await operator.order(Switch("west"))).outcome == "done"
        put = await clients.write(clients.new_put(PAGES[0]), "west")
        rows.restore(backups[0])
        for _ in range(50):
            read = await clients.read(PAGES[0], "west")
            assert read.outcome == "unavailable" or read.found.version == put.version
            await asyncio.sleep(0.01)


def test_a_backup_from_just_before_a_new_writers_fence_opened_serves_no_older_row():
    assert run_script(restore_within_a_moment_of_the_opening, Layout(caches=0)).offences == []


async def fail_over_as_a_put_in_flight_is_settled(delivered, world, clients, faults, operator):
    east = world.storage.sites["east"]
    await asyncio.sleep(1)
    with faults.hung(east.servers["blobs"]):
        writing = asyncio.create_task(clients.write(clients.new_put(FILES[0]), "east"))
        await asyncio.sleep(0.5)
        with faults.stopped("east"):
            await asyncio.sleep(1)
    await writing
    cut_off, settle = contextlib.ExitStack(), east.rows[0].settle

    async def cut_off_and_settle(versions):
        if not delivered:
            cut_off.enter_context(faults.isolated("east"))
        return await settle(versions)

    east.rows[0].settle = cut_off_and_settle
    while not any("were in flight" in path for path in world.events.reached):
        await asyncio.sleep(0.001)
    del east.rows[0].settle
    with cut_off, faults.isolated("east"):
        assert (await operator.order(Failover("west"))).outcome == "done"
    assert (await operator.order(Rejoin("east"))).outcome == "done"
    assert [(f.finding, f.state) for f in world.storage.sites["west"].findings()] == [("maybe_lost", "removed")]


@pytest.mark.parametrize("delivered", [False, True])
def test_a_put_in_flight_at_a_restart_is_listed_once_though_a_failover_follows(delivered):
    assert run_script(partial(fail_over_as_a_put_in_flight_is_settled, delivered), Layout()).offences == []


async def restart_again_while_readers_are_told(world, clients, faults, operator):
    [rows] = world.storage.sites["east"].rows
    await asyncio.sleep(3)

    def restart_and_announce():
        """As another watcher would, which has yet to finish its own check."""
        rows.restart()
        call = Announce("east", 0, at_once(rows.record()).life, gone_back=False)
        patch.setattr(rows, "record", unreachable)
        world.loop.start(world.process("east-web-0"), world.network.call("east-scribe-0", call, 1))

    with pytest.MonkeyPatch.context() as patch:
        world.events.tripwires["AwaitCleared"] = restart_and_announce
        rows.restart()
        await asyncio.sleep(2)
    assert not (await rows.record()).admitted


def test_a_check_of_one_incarnation_does_not_admit_the_next():
    assert run_script(restart_again_while_readers_are_told, Layout()).offences == []


async def announce_a_restart_late(world, clients, faults, operator):
    """As by a second watcher, which stalls after its look until the journal has forgotten the restart."""
    east, call = world.storage.sites["east"], world.network.call
    await asyncio.sleep(3)
    late = []

    async def copy_the_first(node, message, timeout_s):
        if isinstance(message, Announce) and not late:
            late.append(message)
        return await call(node, message, timeout_s)

    world.network.call = copy_the_first
    east.rows[0].restart()
    await until(lambda: world.state().sites["east"].incarnations)
    await until(lambda: not world.state().sites["east"].incarnations)
    await abandon_a_put(world, clients, faults)
    await world.ask("east-auditor-0", call("east-scribe-0", late[0], 2), 3)
    await asyncio.sleep(15)
    assert east.findings() == []


def test_a_restart_that_is_announced_again_puts_no_later_write_in_doubt():
    assert run_script(announce_a_restart_late, Layout()).offences == []


async def restart_the_standby_while_the_writer_is_lost(restored, world, clients, faults, operator):
    faults.loses_data = restored
    [rows] = world.storage.sites["west"].rows
    backup = copy.deepcopy(rows.tables)
    put = await clients.write(clients.new_put(PAGES[0]), "east")
    await asyncio.sleep(2)
    with faults.stopped("east"):
        await asyncio.sleep(2)
        if restored:
            rows.restore(backup)
        rows.restart()
        await asyncio.sleep(7)
        read = await clients.read(PAGES[0], "west")
        assert read.outcome == "unavailable" if restored else read.found.version == put.version
        assert not (await rows.record()).admitted
        assert (await operator.order(Failover("west"))).outcome == "done"
        assert rows.tables.incarnations["rows"]


@pytest.mark.parametrize("restored", [False, True])
def test_a_standby_that_has_only_restarted_serves_reads_without_a_scribe(restored):
    assert run_script(partial(restart_the_standby_while_the_writer_is_lost, restored), Layout(caches=0)).offences == []
