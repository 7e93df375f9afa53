"""Moves in the simulator among cells whose stores are slow, and unevenly so.

    python journal/the-drain/uneven_cells.py switch|failover SHARDS [CALLS]

Each cell takes 50 writes a second, all carried. A call to a database takes 15 ms on average, and one to a body store
30. The last cell's take five times as long. One body in thirty of the content comes up to 2 s late by its store's own
replication. These are guesses at the machines of the full size. CALLS names an auditor whose calls a failover lists.
"""

import asyncio
import contextlib
import itertools
import os
import statistics
import sys
from collections import Counter

from siteswitch.guard import GuardError, Payload, WrongSite
from siteswitch.protocol.keys import key_hash
from siteswitch.protocol.operations import Failover, Switch
from siteswitch_lab.simulation import servers
from siteswitch_lab.simulation.layout import ALL, Layout
from siteswitch_lab.simulation.run import run_script

MOVE, SHARDS, CALLS = sys.argv[1], int(sys.argv[2]), sys.argv[3:]
RATE, BODY = 50 * SHARDS, Payload(b"<p>1</p>")
MEAN_S = {"rows": 0.015, "casebook": 0.015, "content": 0.03, "blobs": 0.03, "cache": 0.002}


def slow_down(world, calls):
    dice, usual, call, last = world.dice("stores"), servers.Remote._call, world.network.call, f"-{SHARDS - 1}"

    async def timed(label, work):
        began, caller = world.loop.now, world.loop.current.name
        try:
            return await work
        finally:
            calls.append((began, world.loop.now, caller, label))

    async def slowly(remote, label, *args):
        role, caller = remote._server.role, world.loop.current.name
        starved = (caller if role == "blobs" else remote._server.process.name).endswith(last)
        await asyncio.sleep(MEAN_S[role] * (0.5 + dice.expovariate(2)) * (5 if starved else 1))
        return await usual(remote, label, *args)

    servers.Remote._call = lambda remote, label, *args: timed(label, slowly(remote, label, *args))
    world.network.call = lambda node, message, *rest: timed(type(message).__name__, call(node, message, *rest))
    for site in world.storage.sites.values():

        def pass_on(*args, at_once=site.content.on_write):
            world.loop.after(2 * dice.random() if dice.random() < 1 / 30 else 0, world.loop.outside, at_once, *args)

        site.content.on_write = pass_on


async def script(world, clients, faults, operator):
    loop, dice, acknowledged, calls, writer = world.loop, world.dice("load"), [], [], ["east"]
    webs = {site: world.named(site, "web") for site in ("east", "west")}

    async def write(number):
        key = ("page", f"p{number}") if number % 20 else ("media", f"f{number}")
        name = webs[writer[0]][cell := key_hash(key) % SHARDS]
        try:
            await world.ask(name, world.services[name].put(*key, data=b"1", body=BODY), 30)
            acknowledged.append((loop.now, cell, name))
        except WrongSite:
            writer[0] = "west" if name.startswith("east") or MOVE == "failover" else "east"
            await asyncio.sleep(0.02)
            await write(number)
        except (GuardError, OSError):
            pass

    async def load():
        for number in itertools.count():
            tasks.append(asyncio.create_task(write(number)))
            await asyncio.sleep(dice.expovariate(RATE))

    def steps(operation):
        return ", ".join(f"{step.name} {step.seconds:.2f}" for step in operation.steps)

    await asyncio.sleep(2)
    slow_down(world, calls)
    tasks = [asyncio.create_task(load())]
    await asyncio.sleep(3)
    for turn in range(6 * (MOVE == "switch")):
        began = loop.now
        switch = await operator.order(Switch(("west", "east")[turn % 2]))
        await asyncio.sleep(1 + dice.random())
        gap = max(b[0] - a[0] for a, b in itertools.pairwise(acknowledged) if b[0] > began)
        copies = Counter(label for at, _, caller, label in calls if at > began and "auditor" in caller)
        print(
            f"{switch.outcome}: gap {gap:.2f}; {steps(switch)}; copies of content {copies['content.put']}", flush=True
        )
    if MOVE == "failover":
        with faults.lagging("content", 60), faults.lagging("blobs", 60):
            await asyncio.sleep(3)
            with faults.stopped("east"):
                writer[0] = "west"
                await asyncio.sleep(0.5)
                began = loop.now
                failover = await operator.order(Failover("west", no_repair=True))
                await asyncio.sleep(1)
        firsts = {cell: at - began for at, cell, name in reversed(acknowledged) if name.startswith("west")}
        print(
            f"puts: median {statistics.median(firsts.values()):.2f}, last {max(firsts.values()):.2f};", steps(failover)
        )
        for start, end, caller, label in sorted(calls):
            if caller in CALLS and began < start < began + statistics.median(firsts.values()):
                print(f"{start - began:.3f} {end - began:.3f} {label}")
    sys.stdout.flush()
    os._exit(0)


layout = Layout(shards=SHARDS, auditors=SHARDS, caches=SHARDS, web_processes=SHARDS, carry_bytes=ALL)
with contextlib.suppress(RuntimeError):  # The script ends its process, or the simulator would check every key.
    run_script(script, layout, 0)
