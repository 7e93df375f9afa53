"""After a restore, a write that a site holds is not called lost, and a sound database is not called rolled back."""

import asyncio
import contextlib
import copy
from functools import partial

import pytest
from steps import FILE, PAGE, refuse, until, write

from siteswitch.protocol.cases import Failover, Rejoin, Switch
from siteswitch.protocol.messages.scribes import Lose
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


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


async def restart_after_a_switch_that_passed_a_write_over(world, clients, faults, operator):
    """The put never committed, but a restore leaves it presumed. West's marks stand below it."""
    faults.loses_data = True
    [rows], [theirs] = world.storage.sites["east"].rows, world.storage.sites["west"].rows
    await write(clients, FILE)
    await asyncio.sleep(2)
    world.kill("west-auditor-0")
    with contextlib.ExitStack() as stalled:
        stalled.enter_context(faults.hung(world.storage.sites["east"].servers["blobs"]))
        put = asyncio.create_task(clients.write(clients.new_put(FILE), "east"))
        await asyncio.sleep(0.3)
        world.kill("east-web-0")
    world.start("east-web-0")
    await asyncio.sleep(0.3)
    await write(clients, FILE)
    backup = copy.deepcopy(rows.tables)
    await write(clients, PAGE)
    rows.restore(backup)
    await put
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
