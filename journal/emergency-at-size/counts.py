"""An emergency of many cells in the simulator: its simulated seconds, and the calls and bytes of each phase.

    python counts.py CELLS CARRY_BYTES [EDITS_A_CELL [DELAY_MS [STARVED_MS [TRACED]]]]

Edits and reads go on. A store's call takes DELAY_MS more on average, or STARVED_MS at every fifth database.
With TRACED, a process's name, it prints that process's calls during the failover.
"""

import asyncio
import contextlib
import itertools
import random
import sys
from collections import Counter
from functools import partial

from msgspec import msgpack

from siteswitch.guard import Payload
from siteswitch.protocol.keys import key_hash
from siteswitch.protocol.operations import Failover, Rejoin
from siteswitch_lab.simulation import loop as loops
from siteswitch_lab.simulation import servers
from siteswitch_lab.simulation.layout import Layout, render
from siteswitch_lab.simulation.run import run_script


class Measured(Exception):
    """The simulator would go on to check writes that its clients did not make."""


async def script(cells, edits, delay_ms, starved_ms, traced, world, clients, faults, operator):
    loop, call, ask_store, dice = world.loop, world.network.call, servers.Remote._call, random.Random(1)
    calls, sizes, trace, numbers, writer, served = Counter(), Counter(), [], itertools.count(), ["east"], Counter()
    starved = {
        site.servers[role][cell].process
        for site in world.storage.sites.values()
        for role in ("rows", "casebook")
        for cell in range(2, cells, 5)
    }

    @contextlib.contextmanager
    def counted(label):
        name, began = loop.current.name, loop.now
        calls[role := name.split("-")[1], label] += 1
        yield role, label
        if name in traced.split(","):
            trace.append((began, loop.now, name, label))

    async def counted_call(node, message, timeout_s):
        with counted(type(message).__name__) as what:
            reply = await call(node, message, timeout_s)
            sizes[what] += len(msgpack.encode(message)) + len(msgpack.encode(reply))
            return reply

    async def counted_at_store(remote, label, *rest):
        with counted(label):
            if delay_ms and not label.startswith("cache"):
                mean_ms = starved_ms if remote._server.process in starved else delay_ms
                await asyncio.sleep(dice.expovariate(1000 / mean_ms))
            return await ask_store(remote, label, *rest)

    @contextlib.contextmanager
    def phase(name):
        for counts in (calls, sizes, trace, served):
            counts.clear()
        began = loop.now
        yield
        print(f"\n## {name}: {loop.now - began:.2f} s, {sizes.total() / 1e6:.1f} MB, requests {dict(served)}")
        for role in sorted({role for role, _ in calls}):
            own = Counter({label: n for (by, label), n in calls.items() if by == role})
            print(f"{role} {own.total()}:", ", ".join(f"{label} {n}" for label, n in own.most_common(16)), flush=True)
        print("kB:", ", ".join(f"{role} {label} {n // 1000}" for (role, label), n in sizes.most_common(6)))
        for start, end, who, label in sorted(trace) if name == "failover" else ():
            print(f"@ {start - began:6.3f} {end - start:6.3f} {who} {label}")

    def new_key(kind, cell):
        return next(key for number in numbers if key_hash(key := (kind, str(number))) % cells == cell)

    async def request(kind, key, work):
        try:
            web = f"{writer[0]}-web-{key_hash(key) % cells}"
            await world.ask(web, work(world.services[web]), 30)
            served[kind] += 1
        except Exception as error:
            served[f"{kind} {type(error).__name__}"] += 1

    def put(key, links=()):
        return request("put", key, lambda guard: guard.put(*key, data=b"x", body=Payload(render(b"x")), links=links))

    def edit():
        """Four pages in five list a file, and a few pages are far busier than the rest."""
        if dice.random() < 0.05:
            return put(dice.choice(files))
        page = pages[int(len(pages) * dice.random() ** 3)] if dice.random() < 0.4 else ("page", f"n{next(numbers)}")
        return put(page, [dice.choice(files)] if dice.random() < 0.8 else [])

    async def load():
        while True:
            await asyncio.sleep(dice.expovariate(2 * cells))
            loop.create_task(edit())
            page = dice.choice(pages)
            loop.create_task(request("get", page, lambda guard, page=page: guard.get(*page)))

    async def order(name, what):
        with phase(name):
            done = await operator.order(what, 400)
        print("=>", done.outcome, done.counts, ", ".join(f"{s.name} {s.seconds:.2f}" for s in done.steps), flush=True)

    operator._take_inventory = lambda _: None
    await asyncio.sleep(2)
    files, pages = (
        [new_key("media", n % cells) for n in range(10 * cells)],
        [("page", f"p{n}") for n in range(50 * cells)],
    )
    await asyncio.gather(*map(put, files))
    await asyncio.gather(*(put(page, [dice.choice(files)]) for page in pages[: 10 * cells]))
    await asyncio.sleep(2)
    world.network.call, servers.Remote._call = counted_call, counted_at_store
    loop.create_task(load())
    with phase("steady"):
        await asyncio.sleep(2)
    with contextlib.ExitStack() as stall:
        for role in ("rows", "content", "blobs"):
            stall.enter_context(faults.lagging(role, 600))
        for _ in range(0, edits, 20):
            await asyncio.gather(*(edit() for _ in range(20 * cells)))
        with faults.stopped("east"):
            writer[0] = "west"
            await order("failover", Failover("west"))
            with phase("survivor"):
                await asyncio.sleep(3)
            stall.close()
    await order("rejoin", Rejoin("east"))
    raise Measured


def main(cells, carry_bytes, edits=100, delay_ms=0, starved_ms=0, traced=""):
    loops._MAX_STEPS, loops._STEP_SECONDS = 10**12, 1e-8  # The processes of a large site have a core each.
    layout = Layout(shards=cells, auditors=cells, caches=cells, web_processes=cells, carry_bytes=carry_bytes)
    with contextlib.suppress(Measured):
        run_script(partial(script, cells, edits, delay_ms, starved_ms, traced), layout, 0)


if __name__ == "__main__":
    main(*(int(word) if word.isdigit() else word for word in sys.argv[1:]))
