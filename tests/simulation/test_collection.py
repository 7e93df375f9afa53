"""What a past fault leaves behind does not hold up housekeeping for good."""

import asyncio

from siteswitch.protocol.cases import DAMAGE, Finding
from siteswitch_lab.simulation.clients import PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def put(clients, key, site="east"):
    attempt = await clients.write(clients.new_put(key), site)
    assert attempt.outcome == "acknowledged"
    return attempt.version


async def leave_a_finding_open(world, clients, faults, operator):
    east, (listed, other) = world.storage.sites["east"], PAGES[:2]
    first = await put(clients, listed)
    await world.storage.connect("east").casebook.record([Finding(DAMAGE, listed, first, "dangling", ("content",))])
    second, _, newest = await put(clients, listed), await put(clients, other), await put(clients, other)
    await asyncio.sleep(5)
    assert [f.state for f in east.findings()] == ["open"]
    assert (east.rows[0].tables.versions[listed], east.rows[0].tables.versions[other]) == ([first, second], [newest])


def test_an_open_finding_keeps_only_its_own_keys_revisions():
    assert run_script(leave_a_finding_open, Layout(revisions=1)).offences == []
