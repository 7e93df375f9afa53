"""What happens while a restored database is still being made whole leaves no false finding."""

import asyncio
import copy
from functools import partial

import pytest
from steps import FILE, PAGE, until, write
from test_false_alarms import abandon_a_put, wipe

from siteswitch.protocol.cases import Failover, Rejoin
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.sequences import Stage


async def abandon_a_put_during_a_refill(restarts, world, clients, faults, operator):
    faults.loses_data = True
    east, west = world.storage.sites["east"], world.storage.sites["west"]
    [rows], [theirs] = east.rows, west.rows
    await asyncio.sleep(2)
    backup = copy.deepcopy(rows.tables)
    version = await write(clients, PAGE)
    await until(lambda: version in theirs.tables.revisions)
    await asyncio.sleep(2)
    with faults.hung(west.servers["rows"]):
        rows.restore(backup)
        await until(lambda: rows.tables.owed["rows"])
        await abandon_a_put(world, clients, faults)
        if restarts:
            rows.restart()
        await asyncio.sleep(15)
        assert not rows.serves()
    await until(rows.serves)
    await asyncio.sleep(5)
    assert [(line.key, line.finding) for line in east.findings()] == [(FILE, "maybe_lost")] * restarts


@pytest.mark.parametrize("restarts", [False, True])
def test_a_put_abandoned_during_a_refill_is_listed_only_if_the_database_has_restarted_since(restarts):
    assert run_script(partial(abandon_a_put_during_a_refill, restarts), Layout()).offences == []


async def wipe_between_a_promotion_and_its_report(world, clients, faults, operator):
    faults.loses_data, west = True, world.storage.sites["west"]
    [rows] = west.rows
    await asyncio.sleep(2)
    with faults.lagging("rows", 30), Stage(world, clients, faults, operator).without("west", "auditor"):
        await write(clients, FILE)
        await write(clients, FILE, deleted=True)
        second = await write(clients, FILE)
        await asyncio.sleep(0.2)
        with faults.stopped("east"):
            with faults.hung(west.servers["blobs"]):
                failover = asyncio.create_task(operator.order(Failover("west")))
                await until(lambda: second in rows.tables.losses)
                await until(lambda: world.state().failover.promoted)
                wipe(rows)
            await failover
    await asyncio.sleep(5)
    assert (await operator.order(Rejoin("east"))).outcome == "done"
    assert [(line.version, line.state) for line in west.findings(each=True) if line.is_loss] == [(second, "restored")]


def test_a_write_that_its_own_site_had_deleted_is_not_listed_though_the_new_site_is_wiped_before_its_report():
    assert run_script(wipe_between_a_promotion_and_its_report, Layout()).offences == []
