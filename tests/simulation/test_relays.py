"""Leases and deletes through relays."""

import asyncio
from collections import Counter
from dataclasses import replace
from functools import partial

import pytest

from siteswitch.protocol.leases import HELD_S, Holder, Sublessor
from siteswitch.protocol.operations import Switch
from siteswitch_lab.simulation.clients import PAGES
from siteswitch_lab.simulation.layout import SITES, Layout
from siteswitch_lab.simulation.run import run_script

PAGE = PAGES[0]
RELAYED = Layout(relays=2, web_processes=6)


async def put(clients, key=PAGE):
    assert (await clients.write(clients.new_put(key), "east")).outcome == "acknowledged"
    await asyncio.sleep(1)


async def seconds_to_delete(clients, key=PAGE):
    attempt = await clients.write(replace(clients.new_put(key), deleted=True), "east")
    assert attempt.outcome == "acknowledged"
    return attempt.end - attempt.start


def calls_between(world):
    """Counts calls from now on, by the roles at both ends."""
    counts, send = Counter(), world.links.send

    def counting(source, target, *rest):
        counts[source.name.split("-")[1], target.name.split("-")[1]] += 1
        send(source, target, *rest)

    world.links.send = counting
    return counts


def deafen(world, site):
    """Nothing reaches the site's guards from its relays or the keepers, though their stores still answer."""
    send = world.links.send

    def lossy(source, target, *rest):
        if not (target.name.startswith(f"{site}-web") and ("relay" in source.name or "keeper" in source.name)):
            send(source, target, *rest)

    world.links.send = lossy
    return lambda: setattr(world.links, "send", send)


async def delete_while_guards_cannot_hear(world, clients, faults, operator):
    await put(clients)
    await clients.read(PAGE, "west")
    with faults.lagging("rows", 30):
        world.kill("west-auditor-0")
        heal = deafen(world, "west")
        await seconds_to_delete(clients)
        await clients.read(PAGE, "west")
        heal()
        world.start("west-auditor-0")


async def delete_while_the_relays_are_cut_off(world, clients, faults, operator):
    await put(clients)
    with faults.isolated("west"):
        await seconds_to_delete(clients)
        await clients.read(PAGE, "west")


def confirm_without_the_guards(patch):
    patch(Sublessor, "seen", lambda self, now: self._holder.seen)


def pass_on_whole_leases(patch):
    patch(Holder, "left", lambda self, now: dict.fromkeys(self._leases, HELD_S))


@pytest.mark.parametrize(
    ("remove", "script"),
    [
        (confirm_without_the_guards, delete_while_guards_cannot_hear),
        (pass_on_whole_leases, delete_while_the_relays_are_cut_off),
    ],
)
def test_a_delete_lasts_with_its_safeguard_and_not_without(monkeypatch, remove, script):
    layout = Layout(relays=1)
    assert run_script(script, layout).offences == []
    remove(monkeypatch.setattr)
    assert "deletes_last" in dict(run_script(script, layout).offences)


async def delete_each_page_then_switch(world, clients, faults, operator):
    await asyncio.sleep(4)
    calls = calls_between(world)
    for key in PAGES:
        await put(clients, key)
        assert await seconds_to_delete(clients, key) < 3 * RELAYED.round_trip_seconds
        assert [(await clients.read(key, site)).outcome for site in SITES] == ["absent"] * 2
    await operator.order(Switch("west"))
    assert {target for source, target in calls if source == "web"} == {
        "relay",
        "scribe",
        "cache",
        "content",
        "blobs",
        "rows",
        "controller",
    }


def test_guards_reach_no_keeper_and_a_delete_takes_under_three_round_trips():
    assert run_script(delete_each_page_then_switch, RELAYED).offences == []


async def lose_holders(fault, victims, world, clients, faults, operator):
    await asyncio.sleep(4)
    await put(clients)
    await put(clients, PAGES[1])
    for name in victims:
        world.kill(name, silently=True) if fault == "kill" else world.loop.pause(world.process(name))
    deleting = asyncio.create_task(seconds_to_delete(clients))
    others = [name for name in world.named("west", "web") if name not in victims]

    async def readable(name):
        return world.services[name].readable()

    reads = []
    for _ in range(120):
        assert all([await world.ask(name, readable(name), 1) for name in others])
        guard = world.services[others[0]]
        reads.append(asyncio.create_task(world.ask(others[0], guard.get(*PAGES[1]), 5)))
        await asyncio.sleep(0.05)
    await asyncio.gather(*reads)
    assert await deleting < 4
    for name in victims:
        world.start(name) if fault == "kill" else world.loop.resume(world.process(name))


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("victims", [["west-web-0"], ["west-relay-0"], ["west-relay-0", "west-relay-1"]])
def test_a_lost_holder_costs_a_delete_under_four_seconds_and_the_others_no_lease(fault, victims):
    assert run_script(partial(lose_holders, fault, victims), RELAYED).offences == []


async def crowd_one_key(world, clients, faults, operator):
    await put(clients)
    calls, guard = calls_between(world), world.services["east-web-0"]

    async def crowd():
        reads = []
        for _ in range(2_000):
            reads.append(asyncio.create_task(guard.get(*PAGE)))
            await asyncio.sleep(0.0002)
        return await asyncio.gather(*reads)

    assert len(await world.ask("east-web-0", crowd(), 5)) == 2_000
    assert calls["web", "cache"] < 100
    crowding = asyncio.create_task(world.ask("east-web-0", crowd(), 5))
    written = await clients.write(clients.new_put(PAGE), "east")
    assert (await world.ask("east-web-0", guard.get(*PAGE), 5)).version == written.version
    await crowding


def test_a_very_hot_key_is_read_from_the_cache_at_a_bounded_rate_and_stays_fresh():
    assert run_script(crowd_one_key, Layout(relays=1, web_processes=50)).offences == []


async def lose_a_cache_node(world, clients, faults, operator):
    async def write_and_read_all():
        for key in PAGES:
            await put(clients, key)
            for site in SITES:
                assert (await clients.read(key, site)).found.version == clients.record.attempts[-1].version

    await write_and_read_all()
    dead = [world.storage.sites[site].servers["cache"][0] for site in SITES]
    assert all(server.store.entries for server in dead)
    for server in dead:
        server.down += 1
    await write_and_read_all()
    await write_and_read_all()
    calls = calls_between(world)
    for key in PAGES:
        for site in SITES:
            assert (await clients.read(key, site)).outcome == "found"
    assert calls["web", "content"] == 0
    for server in dead:
        server.down -= 1  # With its old entries.
    for key in PAGES:
        await clients.read(key, "east")


def test_a_dead_cache_nodes_keys_are_cached_by_the_others():
    assert run_script(lose_a_cache_node, Layout(relays=1, caches=3)).offences == []


def test_a_thousand_nodes_switch_with_one_in_twenty_killed():
    layout = Layout(keepers=3, scribes=2, auditors=4, relays=4, web_processes=480, shards=4, caches=8)
    assert run_script(switch_a_thousand_nodes, layout, verbosity=0).offences == []


async def switch_a_thousand_nodes(world, clients, faults, operator):
    assert len(world.nodes) + 2 * (4 + 8) > 1000
    load = asyncio.create_task(clients.run())
    await asyncio.sleep(2)
    victims = [*world.dice("victims").sample(world.named(role="web"), 48), "east-relay-0", "west-relay-1"]
    switch = asyncio.create_task(operator.order(Switch("west")))
    for name in victims:
        world.kill(name, silently=True)
    await switch
    assert world.state().writer == "west"
    await asyncio.sleep(3)
    load.cancel()
    for name in victims:
        world.start(name)


async def write_through_relays(fault, world, clients, faults, operator):
    await asyncio.sleep(4)
    calls, writes = calls_between(world), []
    for turn in range(400):
        writes.append(asyncio.create_task(clients.write(clients.new_put(PAGES[turn % len(PAGES)]), "east")))
        await asyncio.sleep(0.0005)
        if turn == 200 and fault:
            world.kill("east-relay-0") if fault == "kill" else world.loop.pause(world.process("east-relay-0"))
    attempts = await asyncio.gather(*writes)
    assert {attempt.outcome for attempt in attempts} == {"acknowledged"}
    assert max(attempt.end - attempt.start for attempt in attempts) < (1.5 if fault == "freeze" else 0.3)
    if not fault:
        assert calls["web", "scribe"] < 10
        assert calls["relay", "scribe"] < 200
    else:
        world.start("east-relay-0") if fault == "kill" else world.loop.resume(world.process("east-relay-0"))


@pytest.mark.parametrize("fault", [None, "kill", "freeze"])
def test_relays_gather_the_calls_to_the_scribe_and_a_lost_one_fails_no_write(fault):
    assert run_script(partial(write_through_relays, fault), Layout(relays=2, web_processes=20), 0).offences == []
