"""usage: calls.py. The calls that one simulated web process makes for a put, and how long a put takes, by the rate."""

import asyncio
import random
import statistics
from collections import Counter
from functools import partial

from siteswitch.guard import Condition, Payload
from siteswitch_lab.simulation.layout import MIXED, Layout
from siteswitch_lab.simulation.run import run_script

WEB, PUTS = "east-web-0", 400
COUNTED = ("Intend", "Ship", "Confirm", "rows.read", "rows.commit", "content.put", "cache.evict")


async def script(rate, conditional_share, world, *_):
    await asyncio.sleep(4)
    guard, calls, took, dice, call = world.services[WEB], Counter(), [], random.Random(1), world.network.call

    def counting(node, message, timeout_s):
        calls[type(message).__name__] += world.loop.current.name == WEB
        return call(node, message, timeout_s)

    async def around(label):
        calls[label] += (world.loop.current.name == WEB) / 2

    async def put(name):
        began, condition = world.loop.now, Condition(exists=False) if dice.random() < conditional_share else None
        await guard.put("page", name, data=b"text", body=Payload(b"text"), condition=condition, idempotency_key=name)
        took.extend([] if condition else [world.loop.now - began])

    async def offer():
        await put("first")
        await asyncio.sleep(1)
        world.network.call, world.storage.weather.hold = counting, around
        async with asyncio.TaskGroup() as puts:
            for number in range(min(PUTS, 10 * rate)):
                await asyncio.sleep(dice.expovariate(rate))
                puts.create_task(put(str(number)))
        world.network.call, world.storage.weather.hold = call, None
        return number + 1

    count = await world.ask(WEB, offer(), 600)
    shown = " ".join(f"{name} {calls[name] / count:.2f}" for name in COUNTED)
    total, median_ms = sum(calls[name] for name in COUNTED) / count, 1000 * statistics.median(took)
    print(f"{rate}/s, {conditional_share:.0%} conditional: {total:.2f} calls, {median_ms:.1f} ms. {shown}", flush=True)


for terms in ((3, 0), (50, 0), (333, 0), (667, 0), (333, 1 / 3)):
    run_script(partial(script, *terms), Layout(carry_bytes=MIXED), verbosity=0)
