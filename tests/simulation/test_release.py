"""A stranded write is kept for as long as a finding needs it."""

import asyncio

from siteswitch.protocol.cases import Finding
from siteswitch.protocol.operations import Failover, Rejoin, Resolve
from siteswitch_lab.simulation.clients import PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def crowd_out_a_conflict(world, clients, faults, operator):
    crowded, other = keys = PAGES[:2]
    with faults.lagging("rows", 30):
        stranded = [await clients.write(clients.new_put(key), "east") for key in keys]
        with faults.stopped("east"):
            await operator.order(Failover("west"))
            current = [await clients.write(clients.new_put(key), "west") for key in keys]
    assert (await operator.order(Rejoin("east"))).outcome == "done"
    audits = [Finding(f"audit-{n}", crowded, current[0].version, "dangling", ("content",)) for n in range(250)]
    await world.storage.sites["west"].casebook.record(audits)
    await asyncio.sleep(35)
    assert (await operator.order(Resolve(other, "stranded"))).outcome == "done"
    assert (await clients.read(other, "west")).found.data == stranded[1].change.data


def test_a_conflict_keeps_its_write_however_many_findings_another_key_has():
    assert run_script(crowd_out_a_conflict, Layout()).offences == []
