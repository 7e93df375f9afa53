"""Open bugs, in each of which a write is judged without the evidence that would show what became of it."""

import asyncio
import contextlib
from dataclasses import replace

import pytest
from steps import holds, until

from siteswitch.protocol.cases import Rejoin
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.sequences import FILE, PAGE, Stage


async def take_a_keeper_and_its_database_back(world, clients, faults, operator):
    stage, keeper = Stage(world, clients, faults, operator), "east-keeper-0"
    await asyncio.sleep(2)
    with contextlib.ExitStack() as disaster:
        with faults.hung(world.storage.sites["east"].servers["blobs"]):
            put = asyncio.create_task(stage.put(FILE, "east"))
            await asyncio.sleep(0.8)
            disaster.enter_context(faults.isolated("east"))
            await until(world.disks[keeper].backup)
            restore, disk = stage.back_up("east"), world.disks[keeper].backup()
        assert (await put).outcome == "acknowledged"
        disaster.enter_context(faults.stopped("east"))
        await restore()
        world.disks[keeper] = world.new_disk()
        world.disks[keeper].restore(disk)
        await stage.fail_over("west")
    assert await stage.order(Rejoin("east"))
    [line] = [line for line in world.storage.sites["west"].findings() if line.key == FILE]
    return line.state == "open"


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="A keeper vouches from a disk that went back unnoticed.")
def test_an_acknowledged_put_stays_open_when_its_keeper_and_its_database_both_go_back():
    assert holds(take_a_keeper_and_its_database_back, Layout())


async def resend_after_an_incomplete_report(world, clients, faults, operator):
    stage, change = Stage(world, clients, faults, operator), replace(clients.new_put(PAGE), idempotent=True)
    await asyncio.sleep(2)
    with contextlib.ExitStack() as later:
        with faults.stopped("west"):
            await asyncio.sleep(2)
            await stage.fail_over("east")
            assert (await clients.write(change, "east")).outcome == "acknowledged"
            later.enter_context(faults.stopped("east"))
        await asyncio.sleep(2)
        await stage.fail_over("west")
        edit = await stage.put(PAGE, "west")
        assert edit.outcome == "acknowledged"
        await clients.write(change, "west", resend=True)
        return (await clients.read(PAGE, "west")).found.version == edit.version


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="The new site has never heard of the first try.")
def test_a_resend_after_an_incomplete_report_overwrites_no_later_edit():
    assert holds(resend_after_an_incomplete_report, Layout(witness=False))
