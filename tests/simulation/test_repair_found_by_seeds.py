"""Repairs, watermarks and reports that seeds found wrong, each cut down to a script."""

import asyncio
import copy
from dataclasses import replace
from itertools import count

from msgspec import structs

from siteswitch.protocol.cases import Failover, Reconcile, Rejoin, Resolve
from siteswitch.protocol.journal import LANES, Fate
from siteswitch.protocol.keys import Condition
from siteswitch.protocol.messages.keepers import Read
from siteswitch.protocol.messages.scribes import Standing
from siteswitch.protocol.versions import epoch_of
from siteswitch.scribe.term import Term
from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.servers import at_once
from siteswitch_lab.simulation.stores.rows import Tables

FILE, PAGE = FILES[1], PAGES[1]
"""The recovery writes to neither."""


async def write(clients, key=FILE, site="east", **changes):
    attempt = await clients.write(replace(clients.new_put(key), **changes), site)
    assert attempt.outcome == "acknowledged"
    return attempt.version


async def until(condition):
    for turn in count():
        if condition():
            return
        assert turn < 3000
        await asyncio.sleep(0.01)


def lines(world, site, operation, key):
    findings = world.storage.sites[site].findings()
    return [(f.finding, f.version) for f in findings if f.key == key and f.operation == operation.id]


# Deleted bytes.


async def land_a_copy_after_its_sweep(world, clients, faults, operator):
    blobs = world.storage.sites["west"].bodies["blobs"]
    object_ = FILE, await write(clients)
    await until(lambda: object_ in blobs.objects)
    payload = blobs.objects[object_]
    await write(clients)
    await until(lambda: object_ not in blobs.objects)
    await asyncio.sleep(3)
    await blobs.put(object_, payload)  # Its sender has died since.
    await write(clients, deleted=True)


def test_a_superseded_file_that_a_late_copy_puts_back_does_not_outlive_a_delete():
    assert run_script(land_a_copy_after_its_sweep, Layout(revisions=1)).offences == []


async def rewind_a_lane_past_a_collected_revision(world, clients, faults, operator):
    west = world.storage.sites["west"]
    first = await write(clients)
    await write(clients)
    world.storage.sites["east"].rows[0].retire = refuse  # So that the old body can still be had.
    await until(
        lambda: first not in west.rows[0].tables.revisions and (FILE, first) not in west.bodies["blobs"].objects
    )
    copies = world.events.tripwires["blobs.put"] = lambda: None
    await west.rows[0].rewind("blobs", first - 1)
    await asyncio.sleep(3)
    assert west.rows[0].tables.marks["blobs"][0] > first
    assert world.events.tripwires.pop("blobs.put", None) is copies
    del world.storage.sites["east"].rows[0].retire
    world.kill("east-auditor-0")
    world.start("east-auditor-0")


async def refuse(*_):
    raise StoreError


def test_the_body_of_a_collected_revision_is_not_copied_again():
    assert run_script(rewind_a_lane_past_a_collected_revision, Layout(revisions=1)).offences == []


# Watermarks.


async def wake_a_replaced_promotion(world, clients, faults, operator):
    west, call, scribe = world.storage.sites["west"], world.network.call, world.process("west-scribe-0")

    async def freeze_before_reading_back(node, message, timeout_s):
        if world.loop.current is scribe and isinstance(message, Read) and epoch_of(message.after) > 1:
            world.network.call = call
            world.loop.pause(scribe)
            await asyncio.sleep(0.001)
        return await call(node, message, timeout_s)

    world.network.call = freeze_before_reading_back
    world.kill("west-auditor-0")  # So the scribe promotes by itself.
    await operator.order(Failover("west"))
    world.start("west-auditor-0")
    await asyncio.sleep(6)
    await write(clients, PAGE, "west")
    assert not scribe.running
    blobs = west.servers["blobs"][0].process
    world.loop.pause(blobs)
    unfinished = asyncio.create_task(write(clients, FILE, "west"))
    await asyncio.sleep(0.5)
    world.loop.resume(scribe)
    await asyncio.sleep(0.5)
    [mark] = west.rows[0].tables.marks["tombstones"]
    world.loop.resume(blobs)
    assert mark < await unfinished


def test_a_promotion_that_wakes_after_its_successor_moves_no_mark_past_an_open_intent():
    assert run_script(wake_a_replaced_promotion, Layout(scribes=2)).offences == []


async def restore_the_rows_as_a_lane_advances(world, clients, faults, operator):
    faults.loses_data = True
    [rows] = world.storage.sites["west"].rows
    version = await write(clients)
    await asyncio.sleep(2)
    apply, restored = rows.apply, []

    async def apply_and_forget(committed):
        backup = copy.deepcopy(rows.tables)
        await apply(committed)
        if any(intent.deleted for intent in committed) and not restored:
            restored.append(rows.restore(backup))

    rows.apply = apply_and_forget
    world.kill("west-auditor-0")
    with faults.lagging("rows", 30):
        deleted = await write(clients, deleted=True)
        world.start("west-auditor-0")
        await until(lambda: rows.tables.marks["tombstones"][0] > deleted)
        assert restored
        assert rows.head(FILE).version > version


def test_a_lane_does_its_work_again_if_the_rows_were_restored_before_it_moved_its_mark():
    assert run_script(restore_the_rows_as_a_lane_advances, Layout()).offences == []


async def restore_the_rows_during_a_full_copy(world, clients, faults, operator):
    faults.loses_data = True
    [rows] = world.storage.sites["west"].rows
    await write(clients)
    await asyncio.sleep(20)
    copy_in = rows.copy_in

    def wipe():
        rows.restore(Tables(marks={lane: [0] for lane in LANES}))

    async def copy_in_and_forget(revisions):
        await copy_in(revisions)
        if revisions and not world.events.reached["wiped again"]:
            world.events.reach("wiped again")
            wipe()

    rows.copy_in = copy_in_and_forget
    world.kill("west-auditor-0")
    wipe()
    world.start("west-auditor-0")
    await until(lambda: rows.tables.marks["rows"][0] > 1)  # A copy that has only begun is at 1.
    assert world.events.reached["wiped again"]
    assert rows.head(FILE)


def test_a_full_copy_begins_again_if_the_rows_were_restored_meanwhile():
    assert run_script(restore_the_rows_during_a_full_copy, Layout(journal_records=150)).offences == []


async def restore_a_cache_as_its_mark_advances(world, clients, faults, operator):
    faults.loses_data = True
    [cache] = world.storage.sites["west"].caches
    await write(clients)
    await asyncio.sleep(2)
    await clients.read(FILE, "west")
    await until(lambda: FILE in cache.entries)
    entries, advance = dict(cache.entries), cache.advance

    async def restore_and_advance(since, to):
        if FILE not in cache.entries and entries and to > deleted:
            mark = cache.mark
            cache.restart()
            cache.restore(mark, {FILE: entries.pop(FILE)})
        return await advance(since, to)

    world.kill("west-auditor-0")
    deleted = await write(clients, deleted=True)
    await asyncio.sleep(2)
    await cache.evict([(FILE, deleted)])
    lane = world.storage.sites["west"].rows[0].tables.marks["cache"]
    lane[0] = deleted  # The other lane that evicts has been there already.
    cache.advance = restore_and_advance
    world.start("west-auditor-0")
    await asyncio.sleep(5)
    assert not entries
    await clients.read(FILE, "west")


def test_a_cache_that_comes_back_from_a_snapshot_is_emptied():
    assert run_script(restore_a_cache_as_its_mark_advances, Layout()).offences == []


# Missing bodies.


async def give_up_on_a_site_that_lacks_a_body(world, clients, faults, operator):
    with faults.lagging("blobs", 30):
        await write(clients)
        await asyncio.sleep(0.5)
        await operator.order(Failover("west"))
        await asyncio.sleep(2)  # East copies the findings.
        with faults.stopped("west"):
            await operator.order(Failover("east"))
            assert (await operator.order(Reconcile(give_up_on="west"))).outcome == "done"


def test_a_site_that_was_given_up_on_fetches_the_bodies_that_its_findings_stood_for():
    assert run_script(give_up_on_a_site_that_lacks_a_body, Layout()).offences == []


async def end_as_a_conflict_under_a_dangling_head(world, clients, faults, operator):
    [east], [west] = (site.rows for site in world.storage.sites.values())
    world.kill("west-auditor-0")
    with faults.lagging("rows", 30):
        await write(clients)
        world.kill("east-scribe-0")
        world.start("east-scribe-0")
        await asyncio.sleep(2)
        await west.copy_in(await east.revisions([await write(clients)]))  # The later epoch's row arrives alone.
        with faults.stopped("east"):
            await operator.order(Failover("west"))
    world.start("west-auditor-0")


def test_a_conflict_does_not_leave_its_key_without_a_body():
    assert run_script(end_as_a_conflict_under_a_dangling_head, Layout()).offences == []


async def lose_the_row_of_a_listed_file_at_both_sites(world, clients, faults, operator):
    faults.loses_data = True
    [east], [west] = (site.rows for site in world.storage.sites.values())
    world.kill("west-auditor-0")
    world.kill("east-auditor-0")
    version = await write(clients)
    await write(clients, PAGE, links=(FILE,))
    await asyncio.sleep(1)
    for rows in (east, west):
        rows.tables.versions[FILE].remove(rows.tables.revisions.pop(version).version)
    world.start("west-auditor-0")
    world.start("east-auditor-0")


def test_an_audit_finds_a_page_that_lists_a_file_which_no_site_has():
    assert run_script(lose_the_row_of_a_listed_file_at_both_sites, Layout()).offences == []


async def keep_a_stranded_page_whose_file_was_given_up(world, clients, faults, operator):
    with faults.lagging("rows", 30), faults.lagging("blobs", 30):
        file = await write(clients)
        await write(clients, PAGE, links=(FILE,))
        with faults.stopped("east"):
            await operator.order(Failover("west"))
            del world.storage.sites["east"].bodies["blobs"].objects[FILE, file]
    await write(clients, PAGE, "west")
    await operator.order(Rejoin("east"))
    await operator.order(Reconcile(give_up_on="east"))
    assert (await operator.order(Resolve(PAGE, "stranded"))).outcome == "done"


def test_a_stranded_page_that_is_kept_does_not_wait_for_a_file_that_was_given_up():
    assert run_script(keep_a_stranded_page_whose_file_was_given_up, Layout()).offences == []


# Findings that stay open, and false alarms.


async def go_on_alone_in_turn(world, clients, faults, operator):
    """East's own failover, which west's outranks, records as lost two writes that never committed."""
    await write(clients, PAGE)
    await asyncio.sleep(1)
    with faults.isolated("west"):
        unfinished = asyncio.gather(*(clients.write(clients.new_put(PAGE), "east") for _ in range(2)))
        await asyncio.sleep(0.3)
        with faults.stopped("east"):
            await operator.order(Failover("west", confirm_down=("east",)))
        await unfinished
        with faults.stopped("west"):
            await asyncio.sleep(1)
            await operator.order(Failover("east", confirm_down=("west",)))
    await asyncio.sleep(10)


def test_a_write_that_the_losing_site_never_committed_does_not_keep_a_finding_open():
    assert run_script(go_on_alone_in_turn, Layout(witness=False)).offences == []


async def begin_to_rejoin(world):
    state = world.state()
    await world.ask(
        "west-web-0", world.network.call(state.scribe, Standing("east", "rejoining", state.operation), 2), 3
    )
    await asyncio.sleep(8)


async def lose_a_write_and_its_report(world, clients, faults, operator):
    world.kill("east-controller-0")  # So east never copies west's findings.
    with faults.lagging("rows", 30):
        lost = await write(clients, PAGE)
        await asyncio.sleep(0.5)
        with faults.isolated("east"):
            await operator.order(Failover("west"))
    await begin_to_rejoin(world)
    return lost


async def report_again_a_loss_under_a_newer_write(world, clients, faults, operator):
    lost = await lose_a_write_and_its_report(world, clients, faults, operator)
    with faults.lagging("blobs", 30):
        await write(clients, FILE, "west")  # Holds a watermark, so that the report looks at the next write.
        await write(clients, PAGE, "west")
        await asyncio.sleep(2)
        with faults.stopped("west"):
            world.start("east-controller-0")
            await asyncio.sleep(2)
            assert lines(world, "east", await operator.order(Failover("east")), PAGE) == [("lost", lost)]


def test_a_report_names_the_lost_write_and_not_a_newer_one_that_arrived():
    assert run_script(report_again_a_loss_under_a_newer_write, Layout()).offences == []


async def fail_over_after_a_loss_that_did_not_matter(world, clients, faults, operator):
    with faults.lagging("rows", 30):
        await write(clients, PAGE)
        with faults.stopped("east"):
            await operator.order(Failover("west"))
    await write(clients, PAGE, "west")
    await operator.order(Rejoin("east"))  # It leaves a conflict, for which the key's losses are kept.
    world.kill("east-auditor-0")
    with faults.lagging("rows", 30):
        moot = await write(clients, PAGE, "west")
        await write(clients, PAGE, "west", deleted=True)
        with faults.stopped("west"):
            await operator.order(Failover("east"))
    assert moot in world.storage.sites["east"].rows[0].tables.losses
    world.start("east-auditor-0")
    await operator.order(Rejoin("west"))
    await write(clients, PAGE, "east")
    await write(clients, PAGE, "east", deleted=True)
    await asyncio.sleep(8)
    assert lines(world, "west", await operator.order(Failover("west")), PAGE) == []


def test_a_loss_that_did_not_matter_is_not_reported_by_a_later_failover():
    assert run_script(fail_over_after_a_loss_that_did_not_matter, Layout()).offences == []


async def fail_back_before_a_moot_loss_is_released(world, clients, faults, operator):
    world.kill("west-auditor-0")
    with faults.lagging("rows", 30):
        moot = await write(clients, PAGE)
        await write(clients, PAGE, deleted=True)
        with faults.stopped("east"):
            await operator.order(Failover("west"))
    assert moot in world.storage.sites["west"].rows[0].tables.losses
    world.start("west-auditor-0")
    await write(clients, PAGE, "west")
    await write(clients, PAGE, "west", deleted=True)
    await begin_to_rejoin(world)
    with faults.stopped("west"):
        assert lines(world, "east", await operator.order(Failover("east")), PAGE) == []


def test_a_failover_back_does_not_report_a_loss_that_did_not_matter():
    assert run_script(fail_back_before_a_moot_loss_is_released, Layout()).offences == []


async def hide_an_unreported_loss_under_a_moot_one(world, clients, faults, operator):
    lost = await lose_a_write_and_its_report(world, clients, faults, operator)
    world.kill("east-auditor-0")
    with faults.lagging("rows", 30):
        await write(clients, PAGE, "west")
        await write(clients, PAGE, "west", deleted=True)
        with faults.stopped("west"):
            world.start("east-controller-0")
            await asyncio.sleep(2)
            assert lines(world, "east", await operator.order(Failover("east")), PAGE) == [("lost", lost)]
    world.start("east-auditor-0")


def test_a_loss_that_did_not_matter_hides_no_earlier_one_that_did():
    assert run_script(hide_an_unreported_loss_under_a_moot_one, Layout()).offences == []


async def lose_a_write_that_a_conditional_delete_removed(world, clients, faults, operator):
    world.kill("west-auditor-0")
    with faults.lagging("rows", 30):
        await write(clients, PAGE, deleted=True, condition=Condition(one_of=(await write(clients, PAGE),)))
        await asyncio.sleep(0.5)
        with faults.stopped("east"):
            [(finding, _)] = lines(world, "west", await operator.order(Failover("west")), PAGE)
            assert finding == "resurrected"
    world.start("west-auditor-0")


def test_a_write_that_a_conditional_delete_removed_is_not_reported_lost():
    assert run_script(lose_a_write_that_a_conditional_delete_removed, Layout()).offences == []


async def lose_a_write_under_one_that_a_later_epoch_deleted(world, clients, faults, operator):
    [east], [west] = (site.rows for site in world.storage.sites.values())
    world.kill("west-auditor-0")
    with faults.lagging("rows", 30):
        await write(clients, PAGE)
        await west.copy_in(await east.revisions([await write(clients, PAGE)]))
        world.kill("east-scribe-0")
        world.start("east-scribe-0")
        await asyncio.sleep(2)
        deleted = await write(clients, PAGE, deleted=True)
        # The auditors may collect what the delete removed before the report looks.
        world.events.tripwires["casebook.findings"] = lambda: at_once(west.retire(deleted, 0, 1, 10))
        with faults.stopped("east"):
            assert lines(world, "west", await operator.order(Failover("west")), PAGE) == [("resurrected", deleted)]
    world.start("west-auditor-0")


def test_a_report_knows_from_the_journal_which_write_replaced_a_lost_one():
    assert run_script(lose_a_write_under_one_that_a_later_epoch_deleted, Layout()).offences == []


async def give_up_on_a_file_but_not_yet_on_its_page(world, clients, faults, operator):
    [east], west = world.storage.sites["east"].rows, world.storage.sites["west"]
    with faults.lagging("rows", 30), faults.lagging("blobs", 30):
        await write(clients)
        await west.rows[0].copy_in(await east.revisions([await write(clients, PAGE, links=(FILE,))]))
        with faults.stopped("east"):
            await operator.order(Failover("west"))
    # As a `reconcile --give-up-on` leaves it, if it dies between its passes.
    [file] = (finding for finding in west.findings() if finding.key == FILE)
    await west.casebook.record([structs.replace(file, state="given_up")])


def test_any_reconcile_frees_a_page_from_a_file_that_was_given_up():
    assert run_script(give_up_on_a_file_but_not_yet_on_its_page, Layout()).offences == []


async def give_up_on_a_site_that_holds_an_older_finding(world, clients, faults, operator):
    world.kill("east-controller-0")
    with faults.lagging("rows", 30), faults.lagging("blobs", 30):
        await write(clients)
        with faults.isolated("east"):
            await operator.order(Failover("west"))
        await write(clients, site="west")
        with faults.stopped("west"):
            world.start("east-controller-0")
            await asyncio.sleep(2)
            await operator.order(Failover("east"))
            await operator.order(Reconcile(give_up_on="west"))
            await asyncio.sleep(6)


def test_a_finding_that_returns_with_a_site_that_was_given_up_on_does_not_stay_open():
    assert run_script(give_up_on_a_site_that_holds_an_older_finding, Layout()).offences == []


async def replay_a_write_before_its_first_finding_returns(world, clients, faults, operator):
    [east] = world.storage.sites["east"].rows
    world.kill("east-controller-0")
    with faults.lagging("rows", 30), faults.lagging("blobs", 30):
        lost = await write(clients)
        await asyncio.sleep(0.5)
        with faults.isolated("east"):
            await operator.order(Failover("west"))
        with faults.stopped("west"):
            world.start("east-controller-0")
            await asyncio.sleep(2)
            await operator.order(Failover("east"))
            await operator.order(Reconcile(give_up_on="west"))
            await until(lambda: lost in east.tables.released)
            await asyncio.sleep(3)  # Its body is swept.
    assert (await operator.order(Rejoin("west"))).outcome == "done"
    assert [f.state for f in world.storage.sites["east"].findings() if f.key == FILE] == ["restored", "restored"]


def test_a_second_finding_of_a_write_that_was_replayed_does_not_stay_open():
    assert run_script(replay_a_write_before_its_first_finding_returns, Layout()).offences == []


async def forget_the_fate_of_a_write_whose_request_is_remembered(world, clients, faults, operator):
    [west], [blobs] = world.storage.sites["west"].rows, world.storage.sites["east"].servers["blobs"]
    west.copy_in = refuse
    with faults.lagging("rows", 30):
        world.loop.pause(blobs.process)
        unfinished = asyncio.create_task(write(clients, idempotent=True))
        await asyncio.sleep(0.5)
        await until(lambda: world.disks["west-keeper-0"].backup())
        backup = world.disks["west-keeper-0"].backup()  # It has the intent, and no fate.
        world.loop.resume(blobs.process)
        lost = await unfinished
        await until(lambda: west.tables.requests)
        with faults.stopped("east"):
            del west.copy_in
            world.kill("west-keeper-0")
            world.disks["west-keeper-0"] = world.new_disk()
            world.disks["west-keeper-0"].restore(backup)
            world.start("west-keeper-0")
            await asyncio.sleep(1)
            failover = await operator.order(Failover("west", confirm_down=("east",)))
            assert lines(world, "west", failover, FILE) == [("maybe_lost", lost)]
    for name in world.named(role="auditor"):  # One still holds the stand-in for `copy_in`.
        world.kill(name)
        world.start(name)


def test_a_failover_does_not_take_a_write_for_a_resend_of_itself():
    assert run_script(forget_the_fate_of_a_write_whose_request_is_remembered, Layout(witness=False)).offences == []


async def lose_two_writes_that_were_only_presumed(world, clients, faults, operator):
    decide = Term.decide

    def presume(term, fates):
        decide(term, [(version, Fate.PRESUMED if fate == Fate.COMMITTED else fate) for version, fate in fates])

    Term.decide = presume  # The script has a process of its own.
    with faults.lagging("rows", 30):
        puts = [replace(clients.new_put(key), idempotent=False) for key in FILES[:2]]
        for put in puts:
            assert (await clients.write(put, "east")).outcome == "acknowledged"
        await asyncio.sleep(0.5)
        Term.decide = decide
        with faults.stopped("east"):
            await asyncio.sleep(1)
            await operator.order(Failover("west"))
    await operator.order(Rejoin("east"))
    for put in puts:
        assert (await clients.read(put.key, "west")).found.data == put.data


def test_each_presumed_write_is_replayed():
    assert run_script(lose_two_writes_that_were_only_presumed, Layout()).offences == []


async def fail_over_to_a_full_copy_before_a_moot_loss_is_released(world, clients, faults, operator):
    world.kill("west-auditor-0")
    with faults.lagging("rows", 30):
        await write(clients, PAGE)
        await write(clients, PAGE, deleted=True)
        with faults.stopped("east"):
            await operator.order(Failover("west"))
            world.start("west-auditor-0")
            await operator.order(Reconcile(give_up_on="east"))
            await write(clients, PAGE, "west")
            await write(clients, PAGE, "west", deleted=True)
            await asyncio.sleep(30)  # The journal is collected.
    await begin_to_rejoin(world)
    world.kill("west-controller-0")
    await asyncio.sleep(10)
    assert world.events.reached["log: copying shard %d from %s"]
    with faults.stopped("west"):
        assert lines(world, "east", await operator.order(Failover("east")), PAGE) == []
    world.start("west-controller-0")


def test_a_full_copy_does_not_revive_a_loss_that_did_not_matter():
    script = fail_over_to_a_full_copy_before_a_moot_loss_is_released
    assert run_script(script, Layout(journal_records=150)).offences == []


async def replace_a_write_that_a_voided_failover_took_as_lost(world, clients, faults, operator):
    with faults.lagging("rows", 30), faults.lagging("blobs", 30):
        await write(clients)
        with faults.stopped("east"):
            await operator.order(Failover("west", confirm_down=("east",)))
    with faults.stopped("west"):
        for _ in range(2):  # The second time, it counts past west.
            for name in world.named("east"):
                world.kill(name)
                world.start(name)
            await operator.order(Failover("east", confirm_down=("west",)))
        await write(clients)
        world.kill("west-controller-0")  # So east does not hear of its finding yet.
    await asyncio.sleep(3)
    state = world.state()
    assert state.writer == "east"
    await world.ask(
        "east-web-0", world.network.call(state.scribe, Standing("west", "rejoining", state.operation), 3), 5
    )
    await asyncio.sleep(10)
    world.start("west-controller-0")


def test_nothing_is_collected_before_a_rejoin_has_seen_what_the_other_site_took_as_lost():
    script = replace_a_write_that_a_voided_failover_took_as_lost
    assert run_script(script, Layout(witness=False, revisions=1)).offences == []


async def give_up_and_die_before_recording_it(world, clients, faults, operator):
    casebook = world.storage.sites["west"].casebook
    record = casebook.record

    async def die_first(findings):
        if any(finding.state == "given_up" for finding in findings):
            casebook.record = record
            raise StoreError("the run that gave up is gone")
        await record(findings)

    await clients.write(replace(clients.new_put(FILE), deleted=True), "east")
    with faults.lagging("blobs", 30):
        assert (await clients.write(clients.new_put(FILE), "east")).outcome == "acknowledged"
        await asyncio.sleep(1)
        with faults.stopped("east"):
            await operator.order(Failover("west"))
            casebook.record = die_first
            for _ in range(2):
                await operator.order(Reconcile(give_up_on="east"))
    found = [(f.state, f.note) for f in world.storage.sites["west"].findings() if f.finding == "dangling"]
    assert found == [("given_up", "removed")]


def test_a_file_that_giving_up_removed_is_not_taken_for_one_that_a_user_deleted():
    assert run_script(give_up_and_die_before_recording_it, Layout()).offences == []
