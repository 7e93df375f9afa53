"""A lost write that a later one replaced or deleted is in no report, and hides no loss that matters."""

import asyncio

from steps import FILE, PAGE, lines, write

from siteswitch.protocol.keys import Condition
from siteswitch.protocol.messages.scribes import Standing
from siteswitch.protocol.operations import Audit, Failover, Reconcile, Rejoin
from siteswitch_lab.simulation.layout import MIXED, Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.sequences import Stage
from siteswitch_lab.simulation.servers import at_once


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
    assert world.events.reached["log: copying %s from %s"]
    with faults.stopped("west"):
        assert lines(world, "east", await operator.order(Failover("east")), PAGE) == []
    world.start("west-controller-0")


def test_a_full_copy_does_not_revive_a_loss_that_did_not_matter():
    script = fail_over_to_a_full_copy_before_a_moot_loss_is_released
    assert run_script(script, Layout(journal_records=150)).offences == []


async def copy_a_site_that_holds_a_moot_write_beneath_an_open_finding(world, clients, faults, operator):
    faults.loses_data = True
    await asyncio.sleep(3)
    world.kill("west-auditor-0")
    with faults.lagging("rows", 30):
        moot = await write(clients, padding=MIXED)
        await write(clients)  # The journal carries this one.
        with faults.stopped("east"):
            await operator.order(Failover("west"))
            world.start("west-auditor-0")
            await operator.order(Reconcile(give_up_on="east"))
            dangling = await write(clients, FILE, "west", padding=MIXED)
            at_once(world.storage.sites["west"].bodies["blobs"].remove([(FILE, dangling)]))
            await operator.order(Audit())
            await asyncio.sleep(30)  # The journal is collected.
    await begin_to_rejoin(world)
    assert world.events.reached["log: copying %s from %s"]
    world.kill("west-controller-0")
    await write(clients, FILE, "west")
    await write(clients, FILE, "west", deleted=True)
    await asyncio.sleep(20)
    with faults.stopped("west"):
        assert ("lost", moot) not in lines(world, "east", await operator.order(Failover("east")), FILE)
    world.start("west-controller-0")


def test_a_full_copy_drops_a_replaced_write_whatever_finding_lies_above_it():
    script = copy_a_site_that_holds_a_moot_write_beneath_an_open_finding
    assert run_script(script, Layout(journal_records=150, carry_bytes=MIXED)).offences == []


async def record_a_moot_loss_again(world, clients, faults, operator):
    """The second failover finds the row missing from a restored database, before it has read that it is moot."""
    await write(clients, PAGE)
    await asyncio.sleep(3)
    restore = Stage(world, clients, faults, operator).back_up("east")
    with faults.lagging("rows", 30):
        with faults.lagging("content", 2):  # So it goes bare.
            replaced = await write(clients, PAGE, padding=MIXED)
        await write(clients, PAGE)
        with faults.stopped("east"):
            await restore()
            assert (await operator.order(Failover("west"))).outcome == "done"
            await write(clients, PAGE, "west", deleted=True)
            await asyncio.sleep(10)
    for old, new in ("west", "east"), ("east", "west"):
        with faults.stopped(old):
            assert (await operator.order(Failover(new))).outcome == "done"
    assert replaced in world.storage.ever_lost
    assert replaced not in world.storage.listed_by


def test_a_third_failover_does_not_list_what_the_first_found_moot():
    assert run_script(record_a_moot_loss_again, Layout(carry_bytes=MIXED)).offences == []
