"""Switches in the simulator at 2,000 writes a second: the pause, and the calls of the central processes.

    python journal/the-drain/many_shards.py SHARDS [SWITCHES]

Each shard has an auditor and three web processes at each site. Every message costs the harness's process at either
end 0.1 ms of its one core, so a call costs each 0.2 ms. The stores cost nothing.
"""

import asyncio
import contextlib
import itertools
import os
import sys
from collections import Counter, defaultdict

from siteswitch.guard import Payload, WrongSite
from siteswitch.protocol.operations import Switch
from siteswitch_lab.simulation import servers
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

SHARDS, SWITCHES = int(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 1
RATE, MESSAGE_S, BODY = 2000, 0.0001, Payload(b"<p>1</p>")


def charge_for_messages(world):
    loop, send, busy_until = world.loop, world.links.send, defaultdict(float)

    def in_turn(process, then, *args):
        if process.name not in world.nodes:
            return then(*args)
        busy_until[process] = max(busy_until[process], loop.now) + MESSAGE_S
        return loop.after(busy_until[process] - loop.now, process, then, *args)

    world.links.send = lambda source, target, *args: in_turn(source, send, source, target, in_turn, target, *args)


def count_calls(world):
    calls, call, store_call = Counter(), world.network.call, servers.Remote._call

    def counted(node, message, timeout_s):
        calls[world.loop.current.name, type(message).__name__] += 1
        calls[node, f"takes {type(message).__name__}"] += 1
        return call(node, message, timeout_s)

    def counted_at_store(remote, label, *args):
        calls[world.loop.current.name, label] += 1
        return store_call(remote, label, *args)

    world.network.call, servers.Remote._call = counted, counted_at_store
    return calls


def show(title, calls, seconds):
    print(f"{title}, calls a second:")
    for node in (
        f"{site}-{role}-0" for role in ("scribe", "controller", "keeper", "auditor") for site in ("east", "west")
    ):
        own = Counter({label: count for (name, label), count in calls.items() if name == node})
        to_stores = sum(count for label, count in own.items() if "." in label)
        most = ", ".join(f"{label} {count / seconds:.0f}" for label, count in own.most_common(6))
        print(f"  {node:18} {own.total() / seconds:6.0f}, to stores {to_stores / seconds:5.0f}: {most}")
    calls.clear()


async def script(world, clients, faults, operator):
    loop, dice, acknowledged, writer = world.loop, world.dice("load"), [], "east"
    webs = {site: world.named(site, "web") for site in ("east", "west")}

    async def write(number):
        nonlocal writer
        name = dice.choice(webs[writer])
        guard = world.services[name]
        put = guard.put(*(("page", f"p{number}") if number % 20 else ("media", f"f{number}")), data=b"1", body=BODY)
        try:
            await world.ask(name, put, 30)
            acknowledged.append(loop.now)
        except WrongSite:
            writer = "west" if name.startswith("east") else "east"
            await write(number)

    async def load():
        for number in itertools.count():
            tasks.append(asyncio.create_task(write(number)))
            await asyncio.sleep(1 / RATE)

    await asyncio.sleep(2)
    charge_for_messages(world)
    calls, tasks = count_calls(world), [asyncio.create_task(load())]
    await asyncio.sleep(1)
    calls.clear()
    await asyncio.sleep(1)
    show("Steady", calls, 1)
    for turn in range(SWITCHES):
        began = loop.now
        switch = await operator.order(Switch(("west", "east")[turn % 2]))
        if not turn:
            show("During a switch", calls, loop.now - began)
        await asyncio.sleep(0.3 + dice.random() / 3)
        gap = max(later - earlier for earlier, later in itertools.pairwise(acknowledged) if later > began)
        steps = ", ".join(f"{step.name} {step.seconds:.3f}" for step in switch.steps)
        print(f"{switch.outcome}: the longest gap was {gap:.3f} s; {steps}", flush=True)
    os._exit(0)


layout = Layout(
    keepers=3, scribes=2, shards=SHARDS, auditors=SHARDS, caches=SHARDS, web_processes=3 * SHARDS, relays=SHARDS // 4
)
with contextlib.suppress(RuntimeError):  # The script ends its process, or the simulator would check every key.
    run_script(script, layout, 0)
