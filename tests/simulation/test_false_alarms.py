"""After a restore, a write that a site holds is not called lost, and a sound database is not called rolled back."""

import asyncio
import contextlib
import copy
from functools import partial

import pytest
from steps import FILE, PAGE, refuse, until, write

from siteswitch.protocol.journal import LANES
from siteswitch.protocol.messages.scribes import Lose
from siteswitch.protocol.operations import Failover, Rejoin, Switch
from siteswitch.replication.rows import settle_absent_rows
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.sequences import Stage
from siteswitch_lab.simulation.stores.rows import Tables


async def fail_back_as_a_loss_is_recorded(lands_late, world, clients, faults, operator):
    """West may not ask east for the row, since east is fenced. But replication has taken it there."""
    faults.loses_data = True
    [rows], [theirs] = world.storage.sites["west"].rows, world.storage.sites["east"].rows
    await asyncio.sleep(2)
    assert (await operator.order(Failover("west"))).outcome == "done"
    await asyncio.sleep(2)
    backup = copy.deepcopy(rows.tables)
    version = await write(clients, PAGE, "west")
    await until(lambda: version in theirs.tables.revisions)
    await asyncio.sleep(2)
    call, verdicts = world.network.call, []

    async def hold_the_verdict(node, message, timeout_s):
        if isinstance(message, Lose) and message.site == "west":
            verdicts.append(message)
            await asyncio.Event().wait()
        return await call(node, message, timeout_s)

    world.network.call = hold_the_verdict
    rows.restore(backup)
    await until(lambda: verdicts)
    assert (await operator.order(Failover("east"))).outcome == "done"
    world.network.call = call
    if lands_late:  # It is sent again, to whichever scribe is in office.
        await world.ask("west-auditor-0", call("east-scribe-0", verdicts[0], 2), 3)
    await asyncio.sleep(6)
    world.kill("west-auditor-0")
    world.start("west-auditor-0")
    assert (await clients.read(PAGE, "east")).found.version == version
    assert (await operator.order(Rejoin("west"))).outcome == "done"
    assert world.storage.sites["east"].findings() == []


@pytest.mark.parametrize("lands_late", [False, True])
def test_a_row_that_the_new_writer_holds_is_not_lost_on_the_old_writer_s_word(lands_late):
    assert run_script(partial(fail_back_as_a_loss_is_recorded, lands_late), Layout()).offences == []


async def abandon_a_put(world, clients, faults):
    """Its guard dies between its intent and its row."""
    with faults.hung(world.storage.sites["east"].servers["blobs"]):
        put = asyncio.create_task(clients.write(clients.new_put(FILE), "east"))
        await asyncio.sleep(0.3)
        world.kill("east-web-0")
    await put
    world.start("east-web-0")
    await asyncio.sleep(0.3)


async def restart_after_a_switch_that_passed_a_write_over(world, clients, faults, operator):
    """The put never committed, but a restore leaves it presumed. West's marks stand below it."""
    faults.loses_data = True
    [rows], [theirs] = world.storage.sites["east"].rows, world.storage.sites["west"].rows
    await write(clients, FILE)
    await asyncio.sleep(2)
    world.kill("west-auditor-0")
    await abandon_a_put(world, clients, faults)
    await write(clients, FILE)
    backup = copy.deepcopy(rows.tables)
    await write(clients, PAGE)
    rows.restore(backup)
    await asyncio.sleep(10)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(theirs, "advance", refuse)
        world.start("west-auditor-0")
        assert (await operator.order(Switch("west"))).outcome == "done"
        theirs.restart()
        await asyncio.sleep(3)
    assert not world.state().sites["west"].rolled_back


def test_a_database_is_not_distrusted_for_a_write_that_a_switch_passed_over():
    assert run_script(restart_after_a_switch_that_passed_a_write_over, Layout()).offences == []


def wipe(rows):
    rows.restore(Tables(marks={lane: [0] for lane in LANES}))


async def wipe_the_writer_beneath_a_conflict(world, clients, faults, operator):
    """The first of the two lost writes needs no line, and its site has let it go."""
    stage, [rows] = Stage(world, clients, faults, operator), world.storage.sites["west"].rows
    faults.loses_data = True
    await asyncio.sleep(1)
    await abandon_a_put(world, clients, faults)
    await write(clients, FILE)
    await asyncio.sleep(0.3)
    with faults.stopped("east"):
        await stage.fail_over("west")
    [moot] = rows.tables.released
    await operator.order(Rejoin("east"))
    assert (await operator.order(Switch("east"))).outcome == "done"
    await stage.conflict(FILE)
    await asyncio.sleep(3)
    with stage.without("east", "controller"):
        wipe(rows)
        await until(rows.serves)
        await asyncio.sleep(10)
        assert moot not in {line.version for line in world.storage.sites["west"].findings(each=True)}


def test_a_full_copy_does_not_revive_a_loss_that_had_ended():
    assert run_script(wipe_the_writer_beneath_a_conflict, Layout()).offences == []


async def wipe_the_writer_before_a_lone_site_rejoins(world, clients, faults, operator):
    stage, [rows] = Stage(world, clients, faults, operator), world.storage.sites["west"].rows
    faults.loses_data = True
    await write(clients, FILE)
    await asyncio.sleep(2)
    with contextlib.ExitStack() as east_is_down:
        with faults.stopped("west"):
            await asyncio.sleep(2)
            await stage.fail_over("east")
            await write(clients, PAGE)
            east_is_down.enter_context(faults.stopped("east"))
        await asyncio.sleep(2)
        await stage.fail_over("west")
        wipe(rows)
    await asyncio.sleep(5)
    assert (await operator.order(Rejoin("east"))).outcome == "done"
    assert [(await clients.read(key, "west")).outcome for key in (FILE, PAGE)] == ["found", "found"]


def test_a_wiped_writer_is_refilled_from_a_site_that_had_written_alone():
    assert run_script(wipe_the_writer_before_a_lone_site_rejoins, Layout(witness=False)).offences == []


async def restore_a_site_whose_failover_was_overruled(world, clients, faults, operator):
    """East has west's report, and west no longer has the loss that it lists."""
    stage, [rows] = Stage(world, clients, faults, operator), world.storage.sites["west"].rows
    faults.loses_data = True
    await asyncio.sleep(1)
    backup = copy.deepcopy(rows.tables)
    with contextlib.ExitStack() as west_is_down:
        with faults.lagging("rows", 30):
            version = await write(clients, PAGE)
            await asyncio.sleep(0.5)
            with faults.stopped("east"):
                await stage.fail_over("west")
                west_is_down.enter_context(faults.stopped("west"))
        await asyncio.sleep(2)
        await stage.fail_over("east")
        rows.restore(backup)
    await asyncio.sleep(5)
    rejoin = await operator.order(Rejoin("west"))
    lines = world.storage.sites["east"].findings(each=True)
    assert (rejoin.outcome, [(line.version, line.state) for line in lines]) == ("done", [(version, "restored")])


def test_a_line_of_an_overruled_failover_ends_though_its_site_was_restored():
    assert run_script(restore_a_site_whose_failover_was_overruled, Layout(witness=False)).offences == []


async def come_upon_a_reported_loss_again(world, clients, faults, operator):
    """A restore has taken the record of the loss, while its finding is still there, or has come back from east."""
    stage, [rows] = Stage(world, clients, faults, operator), world.storage.sites["west"].rows
    version = (await stage.strand(PAGE)).version
    await asyncio.sleep(1)
    intent, site = rows.tables.losses.pop(version).intent, world.services["west-auditor-0"]._site
    await world.ask("west-auditor-0", settle_absent_rows(site, site.stores.cells[0], [intent], with_peer=False), 10)
    assert version in rows.tables.losses
    assert [line.operation for line in world.storage.sites["west"].findings(each=True)] == ["op1"]


def test_a_loss_that_a_failover_has_listed_is_not_listed_again_as_damage():
    assert run_script(come_upon_a_reported_loss_again, Layout()).offences == []
