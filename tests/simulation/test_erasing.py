"""Nothing is erased from a failover or a give-up until its repair has ended."""

import asyncio
import copy
from contextlib import ExitStack
from dataclasses import replace
from functools import partial

import pytest
from steps import FILE, PAGE, erase_as_an_earlier_release, until, write
from test_carried import BARE, CARRYING, offences

from siteswitch.protocol.operations import Failover, Reconcile, Rejoin
from siteswitch_lab.simulation.clients import FILES
from siteswitch_lab.simulation.layout import ALL, Layout

CARRIED = Layout(carry_bytes=ALL, replication="journal")
HELD = "Nothing is erased until"


async def bring_the_witness_back_after_a_lone_failover(scene):
    """West has the put's intent and outcome, and only east and the witness have its data."""
    world, faults = scene.world, scene.faults
    faults.loses_data = True
    with faults.stopped("west"):
        await asyncio.sleep(3)
        put = await scene.put()
        assert put.carried
        world.kill("west-auditor-0")
    await until(lambda: world.disks["west-keeper-0"].end > put.version)
    await asyncio.sleep(3)
    with faults.stopped("east"):
        with faults.stopped("witness"):
            for keeper in ("east-keeper-0", "west-keeper-0"):
                world.disks[keeper].shelf.parcels.clear()
            tables = copy.deepcopy(world.storage.sites["east"].rows[0].tables)
            del tables.revisions[put.version], tables.versions[FILE]
            world.storage.sites["east"].rows[0].restore(tables)
            world.start("west-auditor-0")
            await scene.operator.order(Failover("west", confirm_down=("east", "witness"), accept_missed_deletes=True))
        await asyncio.sleep(10)
        if not scene.held_by():
            return
        await scene.operator.order(Reconcile(give_up_on="east"))
        west = world.storage.sites["west"]
        assert [line.state for line in west.findings() if line.key == FILE] in (["restored"], ["conflict"])
        assert not world.state().retained_at


def test_a_witness_that_returns_keeps_the_only_copy_of_a_put(monkeypatch):
    assert offences(bring_the_witness_back_after_a_lone_failover, CARRIED) == []
    erase_as_an_earlier_release(monkeypatch)
    broken = offences(bring_the_witness_back_after_a_lone_failover, CARRIED)
    assert any("erased the last copy" in why for _, why in broken)


async def give_up_while_the_writers_database_is_down(scene):
    world, faults, clients = scene.world, scene.faults, scene.clients
    faults.loses_data, east = True, world.storage.sites["east"]
    await write(clients, PAGE)
    await asyncio.sleep(2)
    backup = copy.deepcopy(east.rows[0].tables)
    with faults.stopped("west"):
        await asyncio.sleep(3)
        put = await scene.put()
        await write(clients, PAGE, deleted=True)
        for _ in range(60):
            await write(clients, FILES[2])
        await asyncio.sleep(2)
        with faults._down(east.servers["rows"]):
            giving_up = asyncio.create_task(scene.operator.order(Reconcile(give_up_on="west")))
            await until(lambda: world.state().sites["west"].standing == "abandoned")
            await asyncio.sleep(5)
            east.rows[0].restore(backup)
        await giving_up
        await asyncio.sleep(10)
        assert [await scene.shown(key, "east") for key in (FILE, PAGE)] == [put.version, "absent"]
        assert (await scene.operator.order(Reconcile(give_up_on="west"))).outcome == "done"
        await until(lambda: world.journal_start() > put.version)


def test_a_give_up_keeps_what_would_refill_a_store_that_is_down(monkeypatch):
    layout = replace(CARRIED, journal_records=20)
    assert offences(give_up_while_the_writers_database_is_down, layout) == []
    erase_as_an_earlier_release(monkeypatch)
    with pytest.raises(AssertionError, match="unavailable"):
        offences(give_up_while_the_writers_database_is_down, layout)


async def rejoin_and_erase_again(scene):
    async def warnings():
        status = await scene.world.ask("west-controller-0", scene.world.services["west-controller-0"].status(), 5)
        return " ".join(status.sites["west"].warnings)

    async with scene.failed_over():
        assert (await scene.put(site="west")).carried
        await asyncio.sleep(3)
        assert HELD in await warnings()
    assert scene.held_by()
    await asyncio.sleep(3)
    assert (await scene.operator.order(Rejoin("east"))).outcome == "done"
    await asyncio.sleep(3)
    assert (scene.held_by(), HELD in await warnings()) == (set(), False)


def test_status_names_the_hold_until_the_rejoin_has_ended_it():
    assert offences(rejoin_and_erase_again, CARRIED) == []


async def fill_the_keepers_before_the_repair(ending, scene):
    world = scene.world
    scene.stall()
    assert (await scene.put(**BARE)).bare
    with ExitStack() as outage:
        await asyncio.sleep(0.5)
        outage.enter_context(scene.faults.stopped("east"))
        scene.ending.close()
        assert (await scene.operator.order(Failover("west", no_repair=True))).counts == {"lost": 1}
        for disk in world.disks.values():
            disk.bytes_left = 0
            scene.ending.callback(setattr, disk, "bytes_left", 1 << 40)
        await asyncio.sleep(3)
        assert (await scene.put(PAGE, "west")).outcome == "refused"
        if isinstance(ending, Rejoin):
            outage.close()
            await asyncio.sleep(3)
        assert (await scene.operator.order(ending)).outcome == "done"
        assert not world.state().retained_at


@pytest.mark.parametrize("ending", [Rejoin("east"), Reconcile(give_up_on="east")], ids=["rejoin", "give-up"])
def test_a_repair_ends_the_hold_though_that_has_filled_the_keepers(ending):
    assert offences(partial(fill_the_keepers_before_the_repair, ending), replace(CARRYING, relays=1)) == []
