"""Parcels on their way to the keepers, from the scribe or from a relay."""

import asyncio
from dataclasses import replace
from functools import partial

import pytest
from steps import FILE, PAGE
from test_carried import CARRYING, deliver_a_parcel_after_the_seal, keep_unsealed, offences, pin_an_open_file, squeeze

from siteswitch.journal.depot import Depot
from siteswitch.protocol.journal import Carriage, Intent
from siteswitch.protocol.messages.parcels import Delivered, Keep, Ship, Shipping
from siteswitch.protocol.messages.scribes import Intend
from siteswitch.protocol.operations import Switch
from siteswitch.protocol.versions import pack
from siteswitch.relay import shipping
from siteswitch.scribe.shipping import Shipper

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


RELAYED = replace(CARRYING, relays=2)


async def put_through_relays(scene):
    world, ways = scene.world, set()

    async def note(node, message, real):
        if message.parcels:
            ways.add((world.loop.current.name.split("-")[1], node.split("-")[1]))
        return await real()

    await asyncio.sleep(10)  # A guard that moves to its own relay in the middle of a put asks the scribe.
    scene.intercept(Ship | Keep, note)
    puts = [await scene.put(), await scene.put(PAGE, links=(FILE,))]
    await scene.operator.order(Switch("west"))
    puts.append(await scene.put(site="west"))
    assert [(put.carried, int((put.end - put.start) / 0.25)) for put in puts] == [(True, 1)] * 3
    assert ways == {("web", "relay"), ("relay", "keeper")}


def test_a_relays_parcels_pass_the_scribe_by_and_take_one_round_trip_even_with_pins_or_after_a_switch():
    assert offences(put_through_relays, replace(RELAYED, round_trip_seconds=0.25)) == []


async def trouble_a_call(kind, seconds, carried, scene):
    async def delay(node, message, real):
        await asyncio.sleep(seconds)
        return await real()

    scene.intercept(kind, delay)
    put = await scene.put()
    assert (put.outcome, put.carried) == ("acknowledged", carried)


@pytest.mark.parametrize(("kind", "seconds", "carried"), [(Shipping, 0.3, True), (Delivered, 5, False)])
def test_the_holders_names_may_come_first_or_too_late(kind, seconds, carried):
    assert offences(partial(trouble_a_call, kind, seconds, carried), RELAYED) == []


@pytest.mark.parametrize(
    "script", [partial(squeeze, "a thin link"), partial(squeeze, "full keepers"), pin_an_open_file]
)
def test_a_relay_carries_no_more_than_the_scribe_would(script):
    assert offences(script, replace(RELAYED, relays=1, round_trip_seconds=0.01)) == []


async def reach_one_place(scene):
    async def only_east(node, message, real):
        return await real() if node.startswith("east") else []

    scene.stall()
    scene.intercept(Keep, only_east)
    put = await scene.put()
    async with scene.failed_over():
        assert not put.carried or await scene.shown() == put.version


async def mix_epochs(scene):
    world, kept = scene.world, []

    async def note(node, message, real):
        kept.extend((message.epoch, version) for version, _ in message.parcels)
        return await real()

    scene.intercept(Keep, note)
    call = Ship([(pack(0, 7), b"sealed off"), (pack(1, 7), b"current")])
    await world.ask("east-relay-0", world.services["east-relay-0"].handle(call), 5)
    await asyncio.sleep(1)
    assert (1, pack(0, 7)) not in kept


SAFEGUARDS = {
    "the scribe counts places": (reach_one_place, Shipper, "_carriage", lambda *_: Carriage.EARLY),
    "a seal stops parcels": (deliver_a_parcel_after_the_seal, Depot, "keep", keep_unsealed),
    "a parcel keeps its epoch": (mix_epochs, shipping, "epoch_of", lambda _: 1),
}


@pytest.mark.parametrize("name", SAFEGUARDS)
def test_a_safeguard_of_relayed_parcels_holds_and_is_needed(name, monkeypatch):
    script, *removal = SAFEGUARDS[name]
    layout = replace(RELAYED, round_trip_seconds=0.01)
    assert offences(script, layout) == []
    monkeypatch.setattr(*removal)
    with pytest.raises(AssertionError):
        assert offences(script, layout) == []
