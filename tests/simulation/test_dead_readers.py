"""What a reader's death costs a delete."""

import asyncio
from collections import Counter
from functools import partial

import pytest
from steps import PAGE, write
from test_replacing_scribes import stutter

from siteswitch.protocol.leases import SHORT_S
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def seconds_to_delete(clients):
    began = asyncio.get_running_loop().time()
    await write(clients, PAGE, deleted=True)
    return asyncio.get_running_loop().time() - began


async def lose_a_reader(fault, world, clients, faults, operator):
    await write(clients, PAGE)
    await asyncio.sleep(4)
    for keeper in world.named("west", "keeper"):  # The wills that they held are left again.
        world.kill(keeper)
        world.start(keeper)
        await asyncio.sleep(8)
    if fault == "freeze":
        world.loop.pause(world.process("west-web-0"))
    else:
        world.kill("west-web-0", silently=fault == "power cut")
    took_s = await seconds_to_delete(clients)
    assert took_s < 0.25 if fault == "kill" else SHORT_S - 0.4 < took_s < 1.5
    world.loop.resume(world.process("west-web-0")) if fault == "freeze" else world.start("west-web-0")


@pytest.mark.parametrize("relays", [0, 2])
@pytest.mark.parametrize("fault", ["kill", "power cut", "freeze"])
def test_a_delete_waits_for_a_silent_reader_but_not_for_one_that_was_killed(fault, relays):
    assert run_script(partial(lose_a_reader, fault), Layout(relays=relays)).offences == []


async def deletes_for(seconds, world, clients):
    took, end = [], world.loop.now + seconds
    while world.loop.now < end:
        await write(clients, PAGE)
        took.append(await seconds_to_delete(clients))
    return took


async def crawl(name, world, clients, faults, operator):
    await asyncio.sleep(4)
    crawling = asyncio.create_task(stutter(world, name, 1.8, 0.2))
    first, *others = await deletes_for(10, world, clients)
    crawling.cancel()
    assert first < 1.5 and max(others) < 0.7


@pytest.mark.parametrize(("name", "relays"), [("west-web-0", 0), ("west-web-0", 2), ("west-relay-0", 2)])
def test_a_holder_that_crawls_holds_deletes_up_for_a_whole_lease_only_once(name, relays):
    assert run_script(partial(crawl, name), Layout(relays=relays, web_processes=3)).offences == []


async def pause_a_relay(world, clients, faults, operator):
    def spread():
        return Counter(world.services[name]._lease.relay for name in world.named("west", "web"))

    await asyncio.sleep(7)
    assert len(before := spread()) == 2
    world.loop.pause(world.process("west-relay-0"))
    await asyncio.sleep(0.8)
    world.loop.resume(world.process("west-relay-0"))
    assert set(spread()) == {"west-relay-1"}
    assert max(await deletes_for(8, world, clients)) < 0.3
    assert spread() == before


def test_guards_return_to_their_own_relay_and_hold_up_no_delete_by_moving():
    assert run_script(pause_a_relay, Layout(relays=2, web_processes=8)).offences == []


async def read_through(fault, world, clients, faults, operator):
    await write(clients, PAGE)
    await asyncio.sleep(4)
    keepers, reads = [world.process(name) for name in world.named(role="keeper") if fault == "keepers"], []
    for keeper in keepers:
        world.loop.pause(keeper)
    with faults.cut([] if keepers else [("west", "east"), ("west", "witness")]):
        for _ in range(22):
            reads.append(asyncio.create_task(clients.read(PAGE, "west")))
            await asyncio.sleep(0.1)
    for keeper in keepers:
        world.loop.resume(keeper)
    reads = await asyncio.gather(*reads)
    assert {read.outcome for read in reads} == {"found"}
    assert keepers or max(read.end - read.start for read in reads) < 0.1


@pytest.mark.parametrize("relays", [0, 2])
@pytest.mark.parametrize("fault", ["links", "keepers"])
def test_two_seconds_without_the_links_or_the_keepers_fail_no_read(fault, relays):
    assert run_script(partial(read_through, fault), Layout(relays=relays)).offences == []
