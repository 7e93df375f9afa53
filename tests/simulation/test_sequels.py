"""The old site's database goes back while a switch waits for the work that follows a commit."""

import asyncio
import copy

from steps import FILE, until, write

from siteswitch.protocol.cases import DAMAGE
from siteswitch.protocol.operations import Switch
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

WEB = "east-web-0"


async def restore_during_the_wait(world, clients, faults, operator):
    faults.loses_data = True
    journal, [rows] = world.services[WEB].transactions, world.storage.sites["east"].rows
    await world.ask(WEB, journal.begin_sequel("slow"), 1)
    switch = asyncio.create_task(operator.order(Switch("west"), 90))
    await until(lambda: world.services["east-scribe-0"]._sequels.closed)
    backup = copy.deepcopy(rows.tables)
    with faults.lagging("rows", 30):
        version = await write(clients)
        await asyncio.sleep(0.3)
        rows.restore(backup)
    await until(lambda: world.state().sites["east"].rolled_back)
    await world.ask(WEB, journal.end_sequel("slow"), 1)
    ended = await switch
    assert ended.outcome == "aborted" and "has gone backwards" in ended.reason
    assert ended.write_pause_seconds < 10
    await until(lambda: world.storage.sites["east"].findings())
    [line] = world.storage.sites["east"].findings()
    assert (line.operation, line.key, line.version) == (DAMAGE, FILE, version)


def test_a_switch_does_not_fence_a_database_that_went_back_while_it_waited():
    assert run_script(restore_during_the_wait, Layout(web_processes=1)).offences == []
