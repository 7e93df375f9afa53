"""Failures that seeds found, each cut down to a script, since any change to the harness changes what a seed does."""

import asyncio
import copy
from dataclasses import replace
from functools import partial

import pytest

from siteswitch.network.calls import Unreachable
from siteswitch.protocol.cases import Audit, Failover, Reconcile, Rejoin, Switch
from siteswitch.protocol.journal import LANES
from siteswitch.protocol.keys import Condition
from siteswitch.protocol.messages.keepers import Append, Peek, Read
from siteswitch.protocol.messages.moves import Seize
from siteswitch.protocol.messages.scribes import Standing
from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.stores.rows import Tables

FILE = FILES[0]


async def write(clients, site="east", **changes):
    attempt = await clients.write(replace(clients.new_put(FILE), **changes), site)
    assert attempt.outcome == "acknowledged"
    return attempt.version


async def cut_off_as_the_failover_opens(world, clients, faults, operator):
    order = asyncio.create_task(operator.order(Failover("west")))
    world.events.tripwires["Promise"] = lambda: None
    while world.events.tripwires:
        await asyncio.sleep(0.001)
    await asyncio.sleep(0.06)  # The promises are on their way back.
    with faults.isolated("west"), faults.stopped("east"):
        await order


def test_a_failover_whose_opening_has_left_is_not_called_refused_and_gets_its_report():
    outcome = run_script(cut_off_as_the_failover_opens, Layout())
    assert outcome.offences == []
    assert outcome.reached["failover: unknown"] == 1


async def delete_a_file_whose_row_is_being_fetched(world, clients, faults, operator):
    with faults.lagging("rows", 4):
        world.storage.sites["west"].rows[0].restore(world.storage.sites["west"].rows[0].tables)  # Breaks the stream.
        await write(clients)
        await asyncio.sleep(1.5)
        await write(clients, deleted=True)
        await asyncio.sleep(12)


def test_a_body_that_was_copied_ahead_of_a_row_that_never_came_is_removed():
    assert run_script(delete_a_file_whose_row_is_being_fetched, Layout()).offences == []


async def lose_a_file_and_its_conditional_delete(world, clients, faults, operator):
    world.kill("west-auditor-0")
    with faults.lagging("rows", 30):
        await write(clients, deleted=True, condition=Condition(one_of=(await write(clients),)))
        await asyncio.sleep(2)
        with faults.stopped("east"):
            await operator.order(Failover("west"))
    world.start("west-auditor-0")


def test_a_lost_write_that_its_own_site_deleted_does_not_stay_open():
    assert run_script(lose_a_file_and_its_conditional_delete, Layout()).offences == []


async def strand_a_row_whose_body_is_swept(world, clients, faults, operator):
    [blobs] = world.storage.sites["east"].servers["blobs"]
    world.kill("west-auditor-0")
    with faults.lagging("rows", 8):
        await write(clients)
        await write(clients, deleted=True)
        await asyncio.sleep(2)
        world.loop.pause(blobs.process)
        unfinished = asyncio.create_task(clients.write(clients.new_put(FILE), "east"))
        await asyncio.sleep(0.3)
        await operator.order(Failover("west"))
        await asyncio.sleep(6)
    world.loop.resume(blobs.process)
    await unfinished
    world.start("west-auditor-0")


def test_a_stranded_row_that_outlived_its_body_does_not_keep_a_finding_open():
    assert run_script(strand_a_row_whose_body_is_swept, Layout()).offences == []


async def freeze_the_drain_as_it_copies(world, clients, faults, operator):
    world.kill("west-auditor-0")
    await write(clients)
    await write(clients)
    world.events.tripwires["blobs.get"] = lambda: world.loop.after(0, world.loop.outside, world.loop.pause, scribe)
    scribe = world.process("west-scribe-0")
    order = asyncio.create_task(operator.order(Switch("west")))
    while scribe.running:
        await asyncio.sleep(0.01)
    world.start("west-auditor-0")
    await asyncio.sleep(3)
    world.loop.resume(scribe)
    await order
    await asyncio.sleep(1)
    await write(clients, operator.writer, deleted=True)


def test_a_superseded_body_that_is_copied_back_after_its_sweep_is_removed_again():
    assert run_script(freeze_the_drain_as_it_copies, Layout(revisions=1)).offences == []


async def freeze_the_heir_until_the_switch_has_ended(world, clients, faults, operator):
    world.events.tripwires["Inherit"] = lambda: world.loop.after(0.05, world.loop.outside, world.loop.pause, heir)
    heir = world.process("west-scribe-0")
    assert (await operator.order(Switch("west"))).outcome == "aborted"
    world.loop.resume(heir)
    await asyncio.sleep(3)
    await write(clients, "east")


def test_a_switch_that_was_called_aborted_does_not_go_on_when_its_scribe_wakes():
    assert run_script(freeze_the_heir_until_the_switch_has_ended, Layout()).offences == []


async def read_the_new_epoch_before_hearing_of_it(world, clients, faults, operator):
    """The old site's auditor gets no answer to `Peek`, so its lanes run ahead of what it knows of the writer."""
    call, deaf = world.network.call, world.process("east-auditor-0")

    async def unless_deaf(node, message, timeout_s):
        if world.loop.current is deaf and isinstance(message, Peek):
            raise Unreachable(node)
        return await call(node, message, timeout_s)

    world.network.call = unless_deaf
    await operator.order(Failover("west"))
    await clients.write(clients.new_put(FILES[1]), "west")
    await asyncio.sleep(1)
    deaf = None


def test_a_lane_checks_bodies_of_an_epoch_that_it_has_not_heard_of():
    assert run_script(read_the_new_epoch_before_hearing_of_it, Layout()).offences == []


async def switch_behind_a_failover(world, clients, faults, operator):
    failover = asyncio.create_task(operator.order(Failover("west")))
    await asyncio.sleep(0.1)
    assert "none was lost" not in (await operator.order(Switch("west"))).reason
    await failover


def test_a_switch_does_not_take_the_credit_for_a_failover():
    assert run_script(switch_behind_a_failover, Layout()).offences == []


async def kill_the_scribe_once_its_losses_are_safe(world, clients, faults, operator):
    with faults.lagging("rows", 30):
        await clients.write(clients.new_put(PAGES[1]), "east")
        await asyncio.sleep(0.5)
        with faults.stopped("east"):
            await asyncio.sleep(6)  # The auditors' calls to the old site have timed out.
            world.events.tripwires["rows.strand"] = lambda: world.kill("west-scribe-0")
            order = asyncio.create_task(operator.order(Failover("west")))
            await asyncio.sleep(8)
            world.start("west-scribe-0")
            await order
            await asyncio.sleep(5)


def test_a_promotion_that_starts_again_still_reports_the_losses_of_its_first_try():
    assert run_script(kill_the_scribe_once_its_losses_are_safe, Layout()).offences == []


async def freeze_the_scribe_as_it_seals(world, clients, faults, operator):
    scribe = world.process("west-scribe-0")
    world.events.tripwires["Promise"] = lambda: world.loop.pause(scribe)
    assert (await operator.order(Failover("west"))).outcome == "unknown"
    world.loop.resume(scribe)


def test_a_failover_whose_scribe_is_frozen_is_not_called_refused():
    assert run_script(freeze_the_scribe_as_it_seals, Layout()).offences == []


async def rejoin_with_the_tombstones_lane_slow(world, clients, faults, operator):
    """The only whole copy of a file is at the old site, under a write that was lost."""
    await asyncio.sleep(3)
    with faults.lagging("blobs", 30):
        version = await write(clients)
        await asyncio.sleep(0.5)
        with faults.lagging("rows", 30):
            await write(clients)
            await asyncio.sleep(1)
            with faults.stopped("east"):
                await operator.order(Failover("west"))
                world.kill("east-controller-0")  # So the old site does not hear of the open findings.
    await asyncio.sleep(2)
    # The old site is told to rejoin, and cannot set the lost write aside just yet.
    [rows] = world.storage.sites["east"].rows
    strand, rows.strand = rows.strand, refuse
    state = world.state()
    rejoin = world.network.call(state.scribe, Standing("east", "rejoining", state.operation), 2)
    await world.ask("west-web-0", rejoin, 3)
    await asyncio.sleep(2)
    rows.strand = strand
    world.start("east-controller-0")
    assert version in rows.tables.revisions


async def refuse(_):
    raise StoreError


def test_an_old_site_collects_nothing_under_a_lost_write_that_it_has_not_set_aside():
    assert run_script(rejoin_with_the_tombstones_lane_slow, Layout(revisions=1)).offences == []


async def wipe_the_only_keeper_of_an_epochs_base(world, clients, faults, operator):
    def wipe():
        world.kill("east-keeper-0")
        world.disks["east-keeper-0"] = world.new_disk()
        world.start("east-keeper-0")

    with faults.isolated("east"):
        await asyncio.sleep(1.5)
        world.kill("east-scribe-0")
        world.kill("east-keeper-0")
    # The keeper comes back deaf to `Read`, so that no peer can fetch its entries before the election builds on them.
    call = world.network.call

    async def unless_reading(node, message, timeout_s):
        if node == "east-keeper-0" and isinstance(message, Read):
            raise Unreachable(node)
        if isinstance(message, Append) and world.network.call is unless_reading:
            assert message.entries[0].previous > world.disks["west-keeper-0"].last().version
            world.network.call = call
            wipe()
        return await call(node, message, timeout_s)

    world.network.call = unless_reading
    world.start("east-keeper-0")
    await asyncio.sleep(2)
    world.start("east-scribe-0")
    await asyncio.sleep(10)


def test_an_epoch_whose_base_no_keeper_holds_is_opened_again():
    assert run_script(wipe_the_only_keeper_of_an_epochs_base, Layout()).offences == []


async def fail_over_once_the_nearest_keeper_has_collected_more(world, clients, faults, operator):
    await asyncio.sleep(5)

    def collect():
        chain = world.services["west-keeper-0"]._chain
        chain._log.collect(chain.state.failover.since + 3)
        chain._find_ends()

    world.kill("west-controller-0")
    await world.ask("west-web-0", world.network.call("west-scribe-0", Seize("lost", (), None), 2), 3)
    await asyncio.sleep(3)
    collect()
    world.start("west-controller-0")


def test_a_report_is_written_though_one_keeper_has_collected_its_start():
    assert run_script(fail_over_once_the_nearest_keeper_has_collected_more, Layout()).offences == []


async def delete_a_file_after_a_full_copy(world, clients, faults, operator):
    faults.loses_data = True
    await write(clients)
    await write(clients)
    await asyncio.sleep(20)
    [rows] = world.storage.sites["west"].rows
    rows.restore(Tables(marks={lane: [0] for lane in LANES}))
    await asyncio.sleep(5)
    await write(clients, deleted=True)
    operator.order = partial(unless_auditing, operator.order)


async def unless_auditing(order, what):
    return await order(Reconcile() if isinstance(what, Audit) else what)


def test_a_full_copy_names_again_the_older_bodies_that_it_left_without_rows():
    assert run_script(delete_a_file_after_a_full_copy, Layout(journal_records=150)).offences == []


async def delete_a_file_before_a_full_copy(world, clients, faults, operator):
    faults.loses_data = True
    await write(clients)
    await asyncio.sleep(3)
    with faults.stopped("west"):
        await write(clients, deleted=True)
        await operator.order(Failover("east"))
        await operator.order(Reconcile(give_up_on="west"))
        await asyncio.sleep(30)
        [rows] = world.storage.sites["west"].rows
        rows.restore(Tables(marks={lane: [0] for lane in LANES}))
    operator.order = partial(unless_auditing, operator.order)


def test_a_full_copy_removes_the_bodies_that_were_deleted_before_it():
    assert run_script(delete_a_file_before_a_full_copy, Layout(journal_records=150)).offences == []


async def freeze_the_old_scribe_at_the_fence(world, clients, faults, operator):
    scribe = world.process("east-scribe-0")
    world.events.tripwires["Yield"] = lambda: world.loop.pause(scribe)
    world.loop.after(3.5, world.loop.outside, world.loop.resume, scribe)
    switch = await operator.order(Switch("west", max_pause_s=2))
    seconds = {step.name: step.seconds for step in switch.steps}
    assert switch.outcome == "aborted"
    assert switch.write_pause_seconds < switch.seconds - seconds["drain"] - seconds["check"] / 2


def test_an_aborted_switch_does_not_count_its_check_as_a_pause():
    assert run_script(freeze_the_old_scribe_at_the_fence, Layout(round_trip_seconds=0.25)).offences == []


async def resend_a_delete_to_a_site_that_writes_alone(world, clients, faults, operator):
    await write(clients)
    delete = replace(clients.new_put(FILE), deleted=True, idempotent=True)
    await clients.write(delete, "east")
    with faults.stopped("west", "witness"):
        await operator.order(Failover("east", confirm_down=("west", "witness")))
        await asyncio.sleep(2)
        assert (await clients.write(delete, "east", resend=True)).outcome == "unknown"
    await asyncio.sleep(15)
    assert (await clients.write(delete, "east", resend=True)).outcome == "acknowledged"


def test_a_site_confirms_no_resent_delete_until_a_second_place_is_back():
    assert run_script(resend_a_delete_to_a_site_that_writes_alone, Layout()).offences == []


async def lose_the_files_again_during_their_full_copy(restored, world, clients, faults, operator):
    faults.loses_data = True
    await write(clients)
    await asyncio.sleep(20)
    blobs, backup = world.storage.sites["west"].bodies["blobs"], {}
    put = blobs.put

    async def put_and_go_back(*arguments, **options):
        backup.update(copy.deepcopy({name: value for name, value in vars(blobs).items() if name != "put"}))
        await put(*arguments, **options)
        del blobs.put
        vars(blobs).update(backup) if restored else blobs.wipe()

    blobs.put = put_and_go_back
    blobs.wipe()
    await asyncio.sleep(10)
    assert backup
    assert (await clients.read(FILE, "west")).outcome == "found"


@pytest.mark.parametrize("restored", [False, True])
def test_a_full_copy_notices_that_its_body_store_went_back(restored):
    script = partial(lose_the_files_again_during_their_full_copy, restored)
    assert run_script(script, Layout(journal_records=150)).offences == []


async def freeze_a_failover_to_a_site_that_was_given_up_on(world, clients, faults, operator):
    with faults.stopped("west"):
        await operator.order(Reconcile(give_up_on="west"))
    controller = world.process("west-controller-0")
    with faults.lagging("blobs", 60):
        world.kill("west-auditor-0")
        await asyncio.sleep(1)
        world.events.tripwires["Inquire"] = lambda: world.loop.pause(controller)
        world.loop.after(25, world.loop.outside, world.loop.resume, controller)
        failover = asyncio.create_task(operator.order(Failover("west")))
        await write(clients)
        assert (await failover).outcome == "refused"
    world.start("west-auditor-0")


def test_a_failover_checks_again_that_the_journal_still_reaches_back_to_its_stores():
    assert run_script(freeze_a_failover_to_a_site_that_was_given_up_on, Layout(journal_records=150)).offences == []


async def fail_over_to_a_site_that_was_given_up_on(world, clients, faults, operator):
    kept = await write(clients)
    await asyncio.sleep(2)
    with faults.stopped("west"):
        await operator.order(Reconcile(give_up_on="west"))
        await write(clients)
        await asyncio.sleep(8)  # With nobody to keep it for, the first revision is collected.
    with faults.stopped("east"):
        await asyncio.sleep(1)
        await operator.order(Failover("west"))
    repairers = [world.process(name) for name in ("west-controller-0", "west-auditor-0")]
    world.events.tripwires["rows.stranded"] = lambda: [*map(world.loop.pause, repairers)]
    rejoin = asyncio.create_task(operator.order(Rejoin("east")))
    await asyncio.sleep(8)
    assert (await clients.read(FILE, "east")).found.version == kept
    for process in repairers:
        world.loop.resume(process)
    await rejoin


def test_a_site_gets_back_the_revision_beneath_its_lost_write_before_it_serves():
    assert run_script(fail_over_to_a_site_that_was_given_up_on, Layout(revisions=1)).offences == []


async def lose_the_scribe_and_the_content_of_a_site_that_was_given_up_on(world, clients, faults, operator):
    def strike():
        world.storage.sites["west"].content.wipe()
        world.kill("west-scribe-0")
        world.loop.after(1, world.loop.outside, world.start, "west-scribe-0")

    faults.loses_data = True
    with faults.stopped("west"):
        await operator.order(Reconcile(give_up_on="west"))
    await asyncio.sleep(2)
    with faults.stopped("east"):
        await asyncio.sleep(1)
        world.events.tripwires["Append"] = strike
        operation = await operator.order(Failover("west"))
        assert operation.complete is False
        await write(clients, "west")


def test_its_next_scribe_finishes_the_failover_and_calls_the_report_incomplete():
    assert run_script(lose_the_scribe_and_the_content_of_a_site_that_was_given_up_on, Layout()).offences == []
