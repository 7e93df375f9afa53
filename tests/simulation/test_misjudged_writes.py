"""Open bugs, in each of which a write is judged without the evidence that would show what became of it."""

import asyncio
import contextlib
from dataclasses import replace
from functools import partial

import pytest
from steps import holds, until

from siteswitch.protocol.cases import Rejoin, Resolve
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


async def resend_after_the_rejoin(deleted, world, clients, faults, operator):
    stage, change = Stage(world, clients, faults, operator), replace(clients.new_put(PAGE), idempotent=True)
    await stage.put(PAGE, "east")
    await asyncio.sleep(2)
    with contextlib.ExitStack() as later:
        with faults.stopped("west"):
            await asyncio.sleep(2)
            await stage.fail_over("east")
            assert (await clients.write(change, "east")).outcome == "acknowledged"
            later.enter_context(faults.stopped("east"))
        await asyncio.sleep(2)
        await stage.fail_over("west")
    await asyncio.sleep(10)
    last = await clients.write(replace(clients.new_put(PAGE), deleted=deleted), "west")
    assert last.outcome == "acknowledged"
    assert (await stage.order(Rejoin("east"))).outcome == "done"
    await clients.write(change, "west", resend=True)
    return world.storage.sites["west"].shard(PAGE).head(PAGE).version == last.version


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="Only a replay tells the writer of a voided request.")
@pytest.mark.parametrize("deleted", [False, True])
def test_a_resend_after_the_rejoin_undoes_no_later_write(deleted):
    assert holds(partial(resend_after_the_rejoin, deleted), Layout(witness=False))


async def choose_again_after_a_failover(refused, world, clients, faults, operator):
    """The first order is given at west while it cannot reach east, and west is then lost."""
    stage = Stage(world, clients, faults, operator)
    await stage.conflict(PAGE)
    await asyncio.sleep(3)
    current = (await clients.read(PAGE, "west")).found.data
    first = Resolve(PAGE, "stranded", expect_version=1) if refused else Resolve(PAGE, "stranded")
    with contextlib.ExitStack() as disaster:
        with faults.cut([("east", "west"), ("west", "east")]):
            await asyncio.sleep(1)
            assert (await stage.order(first)).outcome == ("refused" if refused else "done")
            disaster.enter_context(faults.stopped("west"))
            await asyncio.sleep(5)
        await stage.fail_over("east")
        assert (await stage.order(Resolve(PAGE, "current"))).outcome == "done"
    assert (await stage.order(Rejoin("west"))).outcome == "done"
    await asyncio.sleep(5)
    conflicts = [line for line in world.storage.sites["east"].findings() if line.state == "conflict"]
    return not (refused and conflicts) and (await clients.read(PAGE, "east")).found.data == current


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="The lost write of an earlier choice is replayed.")
def test_a_rejoin_does_not_overrule_the_last_choice():
    assert holds(partial(choose_again_after_a_failover, False), Layout())


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="A claim that was let go outranks the other site's end.")
def test_a_refused_choice_brings_no_settled_conflict_back():
    assert holds(partial(choose_again_after_a_failover, True), Layout())
