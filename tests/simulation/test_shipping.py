"""A scribe that is offered more parcels than it can send keeps no queue of them."""

import asyncio

from test_carried import offences

from siteswitch.protocol.journal import Carriage, Intent
from siteswitch.protocol.messages.parcels import Keep, Ship
from siteswitch.protocol.messages.scribes import Intend

SCRIBE = "east-scribe-0"
PARCEL = bytes(256 << 10)


async def shipments(world, count):
    """They are called in the scribe's own process, so that all can arrive in one turn of its loop."""
    scribe = world.services[SCRIBE]
    intents = [Intent(("page", f"Burst-{n}"), 0, carriage=Carriage.EARLY) for n in range(count)]
    first = (await scribe.handle(Intend(intents))).first
    return [scribe.handle(Ship([(first + n, PARCEL)])) for n in range(count)]


async def offer_too_many(scene):
    world, turns, sent_in = scene.world, 0, []

    def count_turns():
        nonlocal turns
        turns += 1
        if turns < 1000:
            asyncio.get_running_loop().call_soon(count_turns)

    async def note(node, message, real):
        if message.parcels and node.startswith("west"):
            if not sent_in:
                asyncio.get_running_loop().call_soon(count_turns)
            sent_in.append(turns)
        return await real()

    async def burst():
        return [carriage for [carriage] in await asyncio.gather(*await shipments(world, 100))]

    scene.intercept(Keep, note)
    answers = await world.ask(SCRIBE, burst(), 5)
    assert answers == [Carriage.EARLY] * 64 + [Carriage.BARE] * 36
    assert sent_in == [0] * 64


def test_a_burst_leaves_in_one_turn_of_the_loop_and_its_surplus_goes_bare():
    assert offences(offer_too_many) == []


async def give_up_on_some(scene):
    world, sent = scene.world, []

    async def note(node, message, real):
        if node.startswith("west"):
            sent.extend(message.parcels)
        return await real()

    async def burst():
        first, *later = await shipments(world, 10)
        calls = [asyncio.create_task(first)]
        await asyncio.sleep(0.001)  # The others wait for the next beat.
        calls += map(asyncio.create_task, later)
        await asyncio.sleep(0.001)
        for call in calls[3:]:
            call.cancel()
        return await asyncio.gather(*calls[:3])

    scene.intercept(Keep, note)
    assert await world.ask(SCRIBE, burst(), 5) == [[Carriage.EARLY]] * 3
    assert len(sent) == 3


def test_a_parcel_that_nobody_waits_for_is_not_sent():
    assert offences(give_up_on_some) == []
