"""What a reader's death costs a delete."""

import asyncio
from functools import partial

import pytest
from steps import PAGE, write

from siteswitch.protocol.leases import HELD_S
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
    assert took_s < 0.25 if fault == "kill" else took_s > HELD_S - 1
    world.loop.resume(world.process("west-web-0")) if fault == "freeze" else world.start("west-web-0")


@pytest.mark.parametrize("relays", [0, 2])
@pytest.mark.parametrize("fault", ["kill", "power cut", "freeze"])
def test_a_delete_waits_for_a_silent_reader_but_not_for_one_that_was_killed(fault, relays):
    assert run_script(partial(lose_a_reader, fault), Layout(relays=relays)).offences == []
