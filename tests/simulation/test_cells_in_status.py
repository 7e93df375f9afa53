"""`status` tells the cells apart, and names the action that would help."""

import asyncio

import pytest
from steps import write

from siteswitch.protocol.operations import Failover, Rejoin, Switch
from siteswitch_lab.simulation.clients import FILES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


def look(world, site="west"):
    name = f"{site}-controller-0"
    return world.ask(name, world.services[name].status(), 5)


async def lose_one_database(world, clients, faults, operator):
    east = world.storage.sites["east"]
    with faults.lagging("blobs", 60):
        for key in FILES:
            await write(clients, key)
        await asyncio.sleep(2)
        expected = [sum(east.shard(key) is rows for key in FILES) for rows in east.rows]
        assert [cell.behind_keys for cell in (await look(world)).sites["west"].cells] == expected
    await asyncio.sleep(5)
    assert (await look(world)).advice is None
    with faults.hung(faults._servers("east", "rows")[1:2]):
        await asyncio.sleep(8)
        for status in [await look(world, site) for site in ("east", "west")]:
            site = status.sites["east"]
            assert [(cell.ready, cell.behind_keys) for cell in site.cells] == [(True, 0), (False, None), (True, 0)]
            assert (site.cells[1].nodes["rows 1"], status.writes, status.failing_kinds) == ("failing", "partial", [])
            assert site.fixes[site.cells[1].problems[0]]
            assert status.advice.command == "failover --to west"
        dry_run = await operator.order(Switch("west", dry_run=True))
        assert (dry_run.outcome, "could not fence" in dry_run.reason) == ("refused", True)
        assert (await operator.order(Failover("west"))).outcome == "done"
    assert (await look(world)).advice.command == "rejoin --site east"
    assert (await operator.order(Rejoin("east"))).outcome == "done"
    assert (await look(world)).advice is None


async def lose_the_body_stores(world, clients, faults, operator):
    await asyncio.sleep(2)
    with faults.hung(faults._servers("east", "content")):
        await asyncio.sleep(8)
        status = await look(world)
        assert (status.writes, status.failing_kinds, status.advice.action) == ("partial", ["page"], "switch")
        with faults.hung(faults._servers("east", "blobs")):
            await asyncio.sleep(8)
            assert (await look(world)).writes == "down"
            assert (await operator.order(Switch("west"))).outcome == "done"


@pytest.mark.parametrize("script", [lose_one_database, lose_the_body_stores])
def test_the_advice_mends_what_is_wrong(script):
    assert run_script(script, Layout(shards=3)).offences == []
