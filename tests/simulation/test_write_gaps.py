"""How long one failed node holds writes up, in simulated time."""

import asyncio
from dataclasses import replace
from functools import partial

import pytest

from siteswitch.guard import Unavailable
from siteswitch_lab.simulation.clients import PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

SPARED = Layout(keepers=3, scribes=2)


async def seconds_to_write(clients, **changes):
    attempt = await clients.write(replace(clients.new_put(PAGES[0]), **changes), "east")
    assert attempt.outcome == "acknowledged"
    return attempt.end - attempt.start


async def lose_the_scribe_as_a_keeper_returns(world, clients, faults, operator):
    await seconds_to_write(clients)
    scribe = world.state().scribe
    world.kill("east-keeper-0")
    world.kill(scribe)
    asyncio.get_running_loop().call_later(1.1, world.start, "east-keeper-0")
    assert await seconds_to_write(clients) < 2.4
    world.start(scribe)


def test_a_returning_keeper_does_not_delay_a_spare_scribe():
    assert run_script(lose_the_scribe_as_a_keeper_returns, SPARED).offences == []


async def delete_past_a_silent_keeper(world, clients, faults, operator):
    waits = []
    for round_ in range(12):
        await seconds_to_write(clients)
        await asyncio.sleep(4 + round_ / 40)
        world.kill(silent := f"east-keeper-{round_ % 3}", silently=True)
        waits.append(await seconds_to_write(clients, deleted=True))
        world.start(silent)
    assert max(waits) < 0.45


def test_a_silent_keeper_holds_a_delete_for_one_renewal_at_most():
    assert run_script(delete_past_a_silent_keeper, SPARED).offences == []


async def delete_past_a_reader(leaves_in_order, world, clients, faults, operator):
    await seconds_to_write(clients)
    await asyncio.sleep(4)
    guard = world.services[reader := "west-web-1"]
    assert await world.ask(reader, guard.get(*PAGES[0]), 1)
    if leaves_in_order:
        await world.ask(reader, guard.stop_reading(), 1)
        await asyncio.sleep(1)  # Its renewals go on, and are granted.
        with pytest.raises(Unavailable):
            await world.ask(reader, guard.get(*PAGES[0]), 1)
    world.kill(reader, silently=True)  # So that its will is not carried out.
    seconds = await seconds_to_write(clients, deleted=True)
    assert seconds < 0.45 if leaves_in_order else 1 < seconds < 1.5
    world.start(reader)


@pytest.mark.parametrize("relays", [0, 2])
@pytest.mark.parametrize("leaves_in_order", [True, False])
def test_a_delete_waits_for_a_reader_that_died_but_not_for_one_that_left(leaves_in_order, relays):
    layout = Layout(web_processes=2, relays=relays)
    assert run_script(partial(delete_past_a_reader, leaves_in_order), layout).offences == []
