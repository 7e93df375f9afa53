"""The writer's database goes back past an acknowledged write whose guard never told the scribe its fate."""

import asyncio
import contextlib
import copy
from dataclasses import replace
from functools import partial

import pytest
from steps import acknowledge_early, open_as_an_earlier_release, until, write

from siteswitch.protocol.cases import DAMAGE, LOST
from siteswitch.protocol.election import Ballot
from siteswitch.protocol.journal import LANES, Fate
from siteswitch.protocol.operations import Failover, Rejoin, Switch
from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.clients import FILES, KEYS, PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.stores.rows import Tables

FILE, PAGE = FILES[0], PAGES[0]


async def unreachable(*_, **__):
    raise StoreError("it does not answer this process")


async def stop_the_marks(world, clients, faults, site="east", key=FILE):
    """Then they will not show that a backup is older."""
    faults.loses_data = True
    await clients.write(clients.new_put(key), "east")
    await asyncio.sleep(2)
    world.kill(f"{site}-auditor-0")
    [rows] = world.storage.sites[site].rows
    return rows


async def back_up_as_the_marks_stand_still(world, clients, faults, **where):
    rows = await stop_the_marks(world, clients, faults, **where)
    await asyncio.sleep(0.1)
    return rows, copy.deepcopy(rows.tables)


async def restore_past_a_delete(resent, world, clients, faults, operator):
    rows, backup = await back_up_as_the_marks_stand_still(world, clients, faults)
    if resent:
        world.events.tripwires["rows.commit"] = lambda: world.loop.after(
            0, world.loop.outside, world.kill, "east-web-0"
        )
    delete = replace(clients.new_put(FILE), deleted=True, idempotent=True)
    with faults.lagging("rows", 30):
        attempt = await clients.write(delete, "east")
        if resent:
            assert attempt.outcome == "unknown"
            world.start("east-web-0")
            await asyncio.sleep(0.3)
            attempt = await clients.write(delete, "east", resend=True)
        assert attempt.outcome == "acknowledged"
        rows.restore(backup)
    world.start("east-auditor-0")
    await asyncio.sleep(6)
    assert (await clients.read(FILE, "east")).outcome == "absent"


@pytest.mark.parametrize("resent", [False, True])
def test_a_restored_database_cannot_refuse_a_delete_that_was_acknowledged(resent):
    assert run_script(partial(restore_past_a_delete, resent), Layout(web_processes=1)).offences == []


async def restore_past_a_put(copied, scribe_dies, world, clients, faults, operator):
    rows, backup = await back_up_as_the_marks_stand_still(world, clients, faults)
    with pytest.MonkeyPatch.context() as patch, faults.lagging("rows", 0 if copied else 30):
        acknowledge_early(patch)
        put = await clients.write(clients.new_put(FILE), "east")
        assert put.outcome == "acknowledged"
        await asyncio.sleep(0.3)
        if scribe_dies:
            world.kill("east-scribe-0")
        rows.restore(backup)
    world.start("east-auditor-0")
    world.start("east-scribe-0")
    await asyncio.sleep(10)
    reported = await world.storage.sites["east"].casebook.findings(DAMAGE, ["open"], limit=9)
    assert [(f.version, f.finding) for f in reported] == ([] if copied else [(put.version, "maybe_lost")])
    assert (put.version in rows.tables.revisions) == copied


@pytest.mark.parametrize("scribe_dies", [False, True])
@pytest.mark.parametrize("copied", [False, True])
def test_a_put_that_a_restore_takes_back_is_fetched_or_reported(copied, scribe_dies):
    assert run_script(partial(restore_past_a_put, copied, scribe_dies), Layout(web_processes=1)).offences == []


async def restore_under_open_writes(fail_over, world, clients, faults, operator):
    rows, backup = await back_up_as_the_marks_stand_still(world, clients, faults)
    with pytest.MonkeyPatch.context() as patch, faults.lagging("rows", 30):
        told = await clients.write(clients.new_put(PAGES[1]), "east")
        acknowledge_early(patch)
        untold = await clients.write(clients.new_put(PAGE), "east")
        patch.setattr(rows, "commit", unreachable)
        assert (await clients.write(clients.new_put(FILE), "east")).outcome == "unknown"
        rows.restore(backup)
        if fail_over:
            world.kill("west-auditor-0")
        await asyncio.sleep(5)
    if fail_over:
        await operator.order(Failover("west"))
        world.start("west-auditor-0")
    world.start("east-auditor-0")
    await asyncio.sleep(10)
    await operator.order(Rejoin(operator.standby))
    findings = world.storage.sites[operator.writer].findings()
    assert told.outcome == untold.outcome == "acknowledged"
    assert {f.key: (f.finding, f.state) for f in findings} == {
        PAGES[1]: ("lost", "open"),
        PAGE: ("maybe_lost", "open"),
        FILE: ("maybe_lost", "open"),
    }


@pytest.mark.parametrize("fail_over", [False, True])
def test_a_write_that_was_open_at_a_restore_is_called_neither_lost_nor_uncommitted(fail_over):
    assert run_script(partial(restore_under_open_writes, fail_over), Layout()).offences == []


async def restore_while_the_journal_stands_still(world, clients, faults, operator):
    faults.loses_data = True
    east = world.storage.sites["east"]
    [rows] = east.rows
    with pytest.MonkeyPatch.context() as patch, contextlib.ExitStack() as later:
        acknowledge_early(patch)
        with faults.hung(east.servers["blobs"]):
            writing = asyncio.create_task(clients.write(clients.new_put(FILE), "east"))
            await asyncio.sleep(0.2)
            later.enter_context(faults.isolated("east"))
            await asyncio.sleep(2.3)  # The scribe makes no more entries, and has not yet given up on the write.
            backup = copy.deepcopy(rows.tables)
        put = await writing
        assert put.outcome == "acknowledged"
        await asyncio.sleep(0.3)
        rows.restore(backup)
    await asyncio.sleep(10)
    assert [finding.version for finding in await east.casebook.findings(DAMAGE, ["open"], limit=9)] == [put.version]


def test_a_put_that_commits_while_the_scribe_is_cut_off_is_reported(monkeypatch):
    monkeypatch.setattr(Ballot, "opening_state", open_as_an_earlier_release)
    assert run_script(restore_while_the_journal_stands_still, Layout()).offences == []


async def restore_a_second_shard(world, clients, faults, operator):
    faults.loses_data = True
    east = world.storage.sites["east"]
    rows = east.shard(FILE)
    [other] = [shard for shard in east.rows if shard is not rows]
    backup = copy.deepcopy(rows.tables)
    for key in KEYS:
        await clients.write(clients.new_put(key), "east")
    await asyncio.sleep(20)
    with faults.stopped("west"):  # So the other shard stays empty, and holds the site's mark at zero.
        other.restore(Tables(marks={lane: [0] for lane in LANES}))
        await asyncio.sleep(8)
        with pytest.MonkeyPatch.context() as patch:
            acknowledge_early(patch)
            put = await clients.write(clients.new_put(FILE), "east")
        assert put.outcome == "acknowledged"
        rows.restore(backup)
        await asyncio.sleep(6)
        entries = world.disks["east-keeper-0"].entries(put.version)
        assert dict(fate for entry in entries for fate in entry.records().fates)[put.version] == Fate.PRESUMED


def test_a_shard_that_is_already_behind_does_not_hide_that_another_went_back():
    assert run_script(restore_a_second_shard, Layout(shards=2, journal_records=150)).offences == []


async def fail_over_to_a_restored_standby(noticed, world, clients, faults, operator):
    faults.loses_data = True
    [rows] = world.storage.sites["west"].rows
    await clients.write(clients.new_put(PAGE), "east")
    await asyncio.sleep(2)
    backup = copy.deepcopy(rows.tables)
    await clients.write(clients.new_put(PAGE), "east")
    await asyncio.sleep(4)  # Both sites have the second revision, and collect the first.
    with faults.stopped("east"):
        world.kill("west-auditor-0")
        rows.restore(backup)
        if noticed:
            world.start("west-auditor-0")
            await asyncio.sleep(3)
        assert (await operator.order(Failover("west"))).outcome == "done"
        if not noticed:
            world.start("west-auditor-0")
    rejoin, answers = asyncio.create_task(operator.order(Rejoin("east"))), set()
    while not rejoin.done():
        answers |= {(site, (await clients.read(PAGE, site)).outcome) for site in ("east", "west")}
        await asyncio.sleep(0.01)
    assert not {("east", "absent"), ("west", "absent")} & answers, answers


@pytest.mark.parametrize("noticed", [False, True])
def test_a_rejoining_site_does_not_deny_a_page_whose_lost_write_it_had_taken_for_safe(noticed):
    assert run_script(partial(fail_over_to_a_restored_standby, noticed), Layout(revisions=1)).offences == []


async def restore_the_standby_under_a_switch(world, clients, faults, operator):
    [rows] = world.storage.sites["west"].rows
    await clients.write(clients.new_put(PAGE), "east")
    await asyncio.sleep(2)
    world.kill("west-auditor-0")  # The marks stand still, so they will not show that the backup is older.
    await asyncio.sleep(0.1)
    backup = copy.deepcopy(rows.tables)
    newest = (await clients.write(clients.new_put(PAGE), "east")).version
    world.events.tripwires["Yield"] = lambda: rows.restore(backup)
    first = await operator.order(Switch("west"))
    assert (first.outcome, rows.restores) == ("aborted", 1)
    assert (await operator.order(Switch("west"))).outcome == "done"
    assert (await clients.read(PAGE, "west")).found.version == newest
    world.start("west-auditor-0")


def test_a_switch_does_not_open_on_rows_that_went_back_after_it_had_checked_them():
    assert run_script(restore_the_standby_under_a_switch, Layout()).offences == []


async def restore_the_new_writer_under_a_failover(moment, outcome, world, clients, faults, operator):
    faults.loses_data = True
    [rows] = world.storage.sites["west"].rows
    backup = copy.deepcopy(rows.tables)
    world.kill("west-auditor-0")
    await clients.write(clients.new_put(PAGE), "east")
    await asyncio.sleep(1)
    with faults.stopped("east"):
        world.events.tripwires[moment] = lambda: rows.restore(backup)
        operation = await operator.order(Failover("west"))
        listed = [finding.key for finding in world.storage.sites["west"].findings()]
        assert (operation.outcome, listed, rows.restores) == (outcome, [PAGE] * (outcome == "done"), 1)
    world.start("west-auditor-0")


@pytest.mark.parametrize(("moment", "outcome"), [("rows.advance", "done"), ("casebook.findings", "needs_attention")])
def test_a_report_lists_what_a_restore_took_during_the_failover_or_is_incomplete(moment, outcome):
    assert run_script(partial(restore_the_new_writer_under_a_failover, moment, outcome), Layout()).offences == []


async def resend_as_the_restored_rows_return(world, clients, faults, operator):
    faults.loses_data = True
    [rows] = world.storage.sites["east"].rows
    world.kill("east-auditor-0")  # The marks stand still, so they will not show that the backup is older.
    await asyncio.sleep(0.1)
    backup = copy.deepcopy(rows.tables)
    await asyncio.sleep(0.5)
    put = replace(clients.new_put(FILE), idempotent=True)
    first = await clients.write(put, "east")
    assert (await clients.write(replace(clients.new_put(FILE), deleted=True), "east")).outcome == "acknowledged"
    await clients.write(clients.new_put(PAGE), "east")
    admit, rows.admit = rows.admit, unreachable
    rows.restore(backup)
    assert (await clients.read(PAGE, "east")).outcome == "unavailable"
    assert (await clients.write(put, "east", resend=True)).outcome == "refused"
    rows.admit = admit
    world.start("east-auditor-0")
    await asyncio.sleep(5)
    assert (await clients.write(put, "east", resend=True)).version == first.version
    assert (await clients.read(FILE, "east")).outcome == "absent"


def test_a_database_that_has_just_returned_is_not_believed_before_it_is_admitted():
    assert run_script(resend_as_the_restored_rows_return, Layout()).offences == []


async def restore_with_no_mark_fallen(scribe_dies, world, clients, faults, operator):
    rows = await stop_the_marks(world, clients, faults)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(rows, "advance", unreachable)  # Or the scribe would raise the mark in the auditor's place.
        await asyncio.sleep(0.2)
        backup = copy.deepcopy(rows.tables)
        delete = replace(clients.new_put(FILE), deleted=True, idempotent=True)
        first = await clients.write(delete, "east")
        put = await clients.write(clients.new_put(FILE), "east")
        assert (await clients.write(clients.new_put(PAGE), "east")).outcome == "acknowledged"
        await asyncio.sleep(0.3)
        if scribe_dies:
            world.kill("east-scribe-0")
        rows.restore(backup)
    world.start("east-scribe-0")
    await asyncio.sleep(3)
    assert (await clients.read(PAGE, "east")).outcome == "unavailable"
    assert (await clients.write(delete, "east", resend=True)).outcome == "refused"
    world.start("east-auditor-0")
    await asyncio.sleep(5)
    assert (await clients.write(delete, "east", resend=True)).version == first.version
    assert (await clients.read(FILE, "east")).found.version == put.version


@pytest.mark.parametrize("scribe_dies", [False, True])
def test_a_database_that_has_its_marks_must_also_have_the_commits_above_them(scribe_dies):
    assert run_script(partial(restore_with_no_mark_fallen, scribe_dies), Layout()).offences == []


async def collect_rows_under_the_search(world, clients, faults, operator):
    [rows] = world.storage.sites["east"].rows

    async def hold(label):
        if (label, world.loop.current.name) == ("rows.holds", "east-scribe-0"):
            world.storage.weather.hold = None
            world.start("east-auditor-0")
            await asyncio.sleep(3)

    world.kill("east-auditor-0")
    first, last = [await clients.write(clients.new_put(PAGE), "east") for _ in range(2)]
    world.storage.weather.hold = hold
    rows.restart()
    await asyncio.sleep(10)
    assert first.version not in rows.tables.revisions
    assert (await clients.read(PAGE, "east")).found.version == last.version


def test_a_row_that_was_collected_after_a_restart_is_not_taken_for_lost():
    assert run_script(collect_rows_under_the_search, Layout(revisions=1)).offences == []


async def resend_before_the_requests_are_back(world, clients, faults, operator):
    rows, backup = await back_up_as_the_marks_stand_still(world, clients, faults)
    await asyncio.sleep(0.5)
    put = replace(clients.new_put(FILE), idempotent=True)
    first = await clients.write(put, "east")
    later = await clients.write(clients.new_put(FILE), "east")
    await asyncio.sleep(1)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(rows, "apply", unreachable)  # Only the lane for tombstones needs it.
        rows.restore(backup)
        world.start("east-auditor-0")
        await asyncio.sleep(5)
        assert later.version in rows.tables.revisions
        assert (await clients.write(put, "east", resend=True)).outcome == "refused"
    await asyncio.sleep(5)
    assert (await clients.write(put, "east", resend=True)).version == first.version
    assert (await clients.read(FILE, "east")).found.version == later.version


def test_a_restored_database_takes_no_write_until_it_remembers_the_idempotency_keys():
    assert run_script(resend_before_the_requests_are_back, Layout()).offences == []


async def restore_west_and_expect_refusals(rows, backup, clients):
    rows.restore(backup)
    await asyncio.sleep(1)
    assert (await clients.read(PAGE, "west")).outcome == "unavailable"
    assert (await clients.write(clients.new_put(PAGE), "west")).outcome == "refused"


async def restore_to_before_the_move(move, world, clients, faults, operator):
    rows, backup = await back_up_as_the_marks_stand_still(world, clients, faults, site="west", key=PAGE)
    assert (await operator.order(move)).outcome == "done"
    assert (await clients.write(clients.new_put(PAGE), "west")).outcome == "acknowledged"
    await asyncio.sleep(2)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(rows, "admit", unreachable)
        await restore_west_and_expect_refusals(rows, backup, clients)
    world.start("west-auditor-0")


@pytest.mark.parametrize("move", [Switch("west"), Failover("west")], ids=["switch", "failover"])
def test_a_backup_from_when_the_writer_was_the_standby_is_not_believed(move):
    assert run_script(partial(restore_to_before_the_move, move), Layout()).offences == []


async def restore_to_an_aborted_switch(world, clients, faults, operator):
    rows, _ = await back_up_as_the_marks_stand_still(world, clients, faults)
    fence, backups = rows.fence, []

    async def back_up_once_fenced(epoch, *, writable):
        done = await fence(epoch, writable=writable)
        if not writable and not backups:
            backups.append(copy.deepcopy(rows.tables))
            world.kill("west-scribe-0")
        return done

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(rows, "fence", back_up_once_fenced)
        await operator.order(Switch("west", max_pause_s=2))
    await asyncio.sleep(5)
    assert (await clients.write(clients.new_put(FILE), "east")).outcome == "acknowledged"
    await asyncio.sleep(2)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(rows, "admit", unreachable)
        patch.setattr(rows, "holds", unreachable)
        rows.restore(backups[0])
        await asyncio.sleep(1)
        assert (await clients.read(FILE, "east")).outcome == "unavailable"
    world.start("east-auditor-0")
    world.start("west-scribe-0")


def test_a_backup_from_the_pause_of_an_aborted_switch_is_not_believed():
    assert run_script(restore_to_an_aborted_switch, Layout(caches=0)).offences == []


async def restore_the_old_site(restored, back, world, clients, faults, operator):
    rows, backup = await back_up_as_the_marks_stand_still(world, clients, faults)
    await asyncio.sleep(0.5)
    with pytest.MonkeyPatch.context() as patch, faults.lagging("rows", 30):
        acknowledge_early(patch)
        assert (await clients.write(clients.new_put(FILE), "east")).outcome == "acknowledged"
        patch.undo()
        with faults.stopped("east"):
            assert (await operator.order(Failover("west"))).counts == {"maybe_lost": 1}
            if restored:
                rows.restore(backup)
    world.start("east-auditor-0")
    await asyncio.sleep(5)
    if back:
        assert (await operator.order(Failover("east"))).outcome == "done"
    await operator.order(Rejoin(operator.standby))
    findings = world.storage.sites[operator.writer].findings()
    assert [finding.state for finding in findings] == ["open" if restored else "restored"]


@pytest.mark.parametrize("back", [False, True], ids=["as the standby", "as the writer again"])
@pytest.mark.parametrize("restored", [False, True])
def test_an_old_site_that_was_restored_cannot_say_that_a_write_never_committed(restored, back):
    assert run_script(partial(restore_the_old_site, restored, back), Layout(web_processes=1)).offences == []


async def restore_the_old_site_to_just_before_a_commit(world, clients, faults, operator):
    faults.loses_data = True
    east = world.storage.sites["east"]
    [rows] = east.rows
    with faults.lagging("rows", 30):
        with faults.hung(east.servers["blobs"]):
            writing = asyncio.create_task(clients.write(clients.new_put(FILE), "east"))
            await asyncio.sleep(0.6)  # The marks stand just below its intent.
            backup = copy.deepcopy(rows.tables)
        assert (await writing).outcome == "acknowledged"
        with faults.stopped("east"):
            assert (await operator.order(Failover("west"))).outcome == "done"
            rows.restore(backup)
    await asyncio.sleep(5)
    await operator.order(Rejoin("east"))
    [finding] = world.storage.sites["west"].findings()
    assert (finding.finding, finding.state) == ("lost", "open")


def test_a_repair_does_not_believe_a_backup_from_between_an_intent_and_its_commit():
    assert run_script(restore_the_old_site_to_just_before_a_commit, Layout()).offences == []


async def restore_to_the_opening(move, opened, world, clients, faults, operator):
    faults.loses_data = True
    [rows] = world.storage.sites["west"].rows
    await clients.write(clients.new_put(PAGE), "east")
    await asyncio.sleep(2)
    world.kill("west-auditor-0")
    fence, backups = rows.fence, []

    async def back_up_as_it_opens(epoch, *, writable):
        before, done = copy.deepcopy(rows.tables), await fence(epoch, writable=writable)
        if writable and not backups:
            backups.append(copy.deepcopy(rows.tables) if opened else before)
        return done

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(rows, "fence", back_up_as_it_opens)
        assert (await operator.order(move)).outcome == "done"
        assert backups[0].writable == opened
        assert (await clients.write(clients.new_put(PAGE), "west")).outcome == "acknowledged"
        patch.setattr(rows, "holds", unreachable)
        await restore_west_and_expect_refusals(rows, backups[0], clients)
    world.start("west-auditor-0")


@pytest.mark.parametrize("opened", [False, True], ids=["before the fence opens", "once it has"])
@pytest.mark.parametrize("move", [Switch("west"), Failover("west")], ids=["switch", "failover"])
def test_a_backup_from_the_moment_of_the_opening_is_not_believed(move, opened):
    assert run_script(partial(restore_to_the_opening, move, opened), Layout(caches=0)).offences == []


async def restore_a_shard_beside_one_that_waits(world, clients, faults, operator):
    faults.loses_data = True
    west = world.storage.sites["west"]
    rows = west.shard(PAGE)
    [dead] = [server for server in west.servers["rows"] if server.store is not rows]
    await asyncio.sleep(1)
    with faults._down([dead]), faults.stopped("east"):
        await operator.order(Failover("west"))
        backup = copy.deepcopy(rows.tables)
        put = await clients.write(clients.new_put(PAGE), "west")
        assert put.outcome == "acknowledged"
        await asyncio.sleep(1)
        rows.restore(backup)
        await asyncio.sleep(5)
        assert [(f.version, f.finding) for f in await west.casebooks[west.rows.index(rows)].findings()] == [
            (put.version, "lost")
        ]
        assert (await clients.write(clients.new_put(PAGE), "west")).outcome == "acknowledged"


def test_a_writer_that_is_restored_while_the_old_site_is_fenced_lists_its_loss_and_goes_on():
    assert run_script(restore_a_shard_beside_one_that_waits, Layout(shards=2)).offences == []


async def restore_the_new_writer_to_before_the_failover(world, clients, faults, operator):
    faults.loses_data = True
    [rows] = world.storage.sites["west"].rows
    await write(clients, PAGE)
    await asyncio.sleep(1)
    backup = copy.deepcopy(rows.tables)
    arrived = await write(clients, PAGE)
    await asyncio.sleep(4)  # Both sites collect the first revision.
    with faults.lagging("rows", 30):
        lost = await write(clients, PAGES[1])
        with faults.stopped("east"):
            failover = await operator.order(Failover("west"))
            await asyncio.sleep(1)
            rows.restore(backup)
            await asyncio.sleep(5)
            lines = {(f.operation, f.version) for f in world.storage.sites["west"].findings() if f.finding in LOST}
            assert lines == {(failover.id, lost), (DAMAGE, arrived)}
    await asyncio.sleep(3)
    assert (await operator.order(Rejoin("east"))).outcome == "done"
    assert {finding.state for finding in world.storage.sites["west"].findings()} == {"restored"}


def test_what_such_a_writer_has_lost_is_listed_once_and_comes_back_with_the_old_site():
    assert run_script(restore_the_new_writer_to_before_the_failover, Layout(revisions=1)).offences == []


async def fail_over_to_a_restored_standby_with_a_write_in_flight(world, clients, faults, operator):
    faults.loses_data = True
    east, [rows] = world.storage.sites["east"], world.storage.sites["west"].rows
    backup = copy.deepcopy(rows.tables)
    await write(clients, PAGE)
    await asyncio.sleep(1)
    with faults.hung(east.servers["blobs"]):
        unfinished = asyncio.create_task(clients.write(clients.new_put(FILE), "east"))
        await asyncio.sleep(0.5)
        with faults.stopped("east"):
            rows.restore(backup)
            assert (await operator.order(Failover("west"))).counts == {"lost": 1, "maybe_lost": 1}
    assert (await unfinished).outcome == "unknown"
    await asyncio.sleep(3)
    assert (await operator.order(Rejoin("east"))).counts == {"restored": 1, "removed": 1}


def test_a_restore_of_the_new_site_does_not_keep_the_old_one_from_vouching_for_its_own_writes():
    assert run_script(fail_over_to_a_restored_standby_with_a_write_in_flight, Layout()).offences == []


async def repair_while_the_writer_has_forgotten_its_losses(world, clients, faults, operator):
    faults.loses_data = True
    [rows], put = world.storage.sites["west"].rows, replace(clients.new_put(FILE), idempotent=True)
    backup = copy.deepcopy(rows.tables)
    with faults.lagging("rows", 30):
        first = await clients.write(put, "east")
        await asyncio.sleep(1)
        with faults.stopped("east"):
            await operator.order(Failover("west"))
    await asyncio.sleep(3)

    async def hold(label):
        if label == "blobs.get" and world.loop.current.name == "west-auditor-0":  # After its look at the losses.
            await asyncio.sleep(4)

    world.storage.weather.hold = hold
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(rows, "strand", unreachable)
        rows.restore(backup)
        rejoin = asyncio.create_task(operator.order(Rejoin("east")))
        await asyncio.sleep(4)
    assert (await rejoin).counts == {"restored": 1}
    world.storage.weather.hold = None
    assert (await clients.write(put, "west", resend=True)).version == first.version


def test_a_repair_waits_until_a_restored_writer_knows_its_losses_again():
    """Seen in seed 10400102."""
    assert run_script(repair_while_the_writer_has_forgotten_its_losses, Layout()).offences == []


async def restore_past_a_put_whose_body_was_mended(heard_late, world, clients, faults, operator):
    """The finding of its body has the same key, version and report as that of its loss."""
    faults.loses_data = True
    east = world.storage.sites["east"]
    [rows] = east.rows
    await asyncio.sleep(1)
    backup, empty = copy.deepcopy(rows.tables), east.casebook.backup()
    with faults.lagging("rows", 60):
        version = await write(clients, PAGE)
        await asyncio.sleep(2)
        east.content.garble((PAGE, version))
        await clients.read(PAGE, "east")
        await until(lambda: [line.state for line in world.storage.sites["west"].findings()] == ["restored"])
        if heard_late:
            world.kill("west-controller-0")
            east.casebook.restore(empty)
        rows.restore(backup)
    await until(lambda: version in rows.tables.losses)
    await asyncio.sleep(2)
    if heard_late:
        world.start("west-controller-0")
    await asyncio.sleep(10)
    assert [(line.version, line.finding, line.state) for line in east.findings()] == [(version, "lost", "open")]


@pytest.mark.parametrize("heard_late", [False, True])
def test_a_lost_write_is_listed_though_its_body_had_been_listed_and_mended(heard_late):
    assert run_script(partial(restore_past_a_put_whose_body_was_mended, heard_late), Layout()).offences == []
