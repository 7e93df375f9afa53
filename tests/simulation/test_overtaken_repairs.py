"""A repair is held up while a failover takes the writing away from its site."""

import asyncio

from steps import FILE, PAGE, until, write

from siteswitch.protocol.cases import Finding
from siteswitch.protocol.operations import Failover, Reconcile, Rejoin
from siteswitch.recovery.repair import cell
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def fail_over_during_a_repair(world, clients, faults, operator):
    east, held, released = world.storage.sites["east"], asyncio.Event(), asyncio.Event()
    open_kinds = cell._open_kinds

    async def hold_up(casebook):
        held.set()
        await released.wait()
        return await open_kinds(casebook)

    version = await write(clients, PAGE)
    await asyncio.sleep(2)
    for site in ("west", "east"):  # This leaves west fenced, so the repair goes on without asking it.
        assert (await operator.order(Failover(site))).outcome == "done"
        await asyncio.sleep(2)
    await east.casebook.record([Finding("an audit", PAGE, version, "dangling", ("content",))])
    cell._open_kinds = hold_up  # The script has a process of its own.
    repair = asyncio.create_task(operator.order(Reconcile(give_up_on="west")))
    await held.wait()
    with faults.lagging("rows", 1), faults.lagging("blobs", 1):
        lost = await write(clients)
        ended = await operator.order(Failover("west"))  # It has been given up on, so its report is incomplete.
        assert (ended.outcome, ended.complete, ended.writer) == ("needs_attention", False, "west")
    await until(lambda: any(line.version == lost for line in east.findings()))
    released.set()
    await repair
    await write(clients, FILE, "west")
    await operator.order(Rejoin("east"))
    assert [line.state for line in world.storage.sites["west"].findings() if line.version == lost] == ["conflict"]


def test_the_old_site_ends_no_finding_of_the_failover_that_overtook_its_repair():
    assert run_script(fail_over_during_a_repair, Layout()).offences == []
