"""Counts in the simulator. Run it from the repository's root, with `emptying`, `watermark` or numbers of lost files."""

import asyncio
import sys
from functools import partial

from msgspec import msgpack

sys.path.insert(0, "tests/simulation")
from test_held import CELLS, ask, fill, write

from siteswitch.guard import Share, counting
from siteswitch.guard.read import filling, renewing
from siteswitch.protocol.operations import Failover
from siteswitch.replication.trust import body_stores
from siteswitch.site.notices import Notice
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

# A hundred pages stand for a third of a million, which no pass or allowance gets through before the readers do.
renewing._EDITS_PER_S, filling._BETWEEN_PASSES_S = 0, 3600
EDITED, *PAGES = [key for number in range(400) if Share(0).has(key := ("page", f"n{number}"), 2)][:101]
FILE = "media", "listed"


async def prepare(world, clients, site):
    await write(clients, FILE)
    await asyncio.gather(*(write(clients, key, links=(FILE,) if n % 5 else ()) for n, key in enumerate(PAGES)))
    await asyncio.sleep(3)
    await fill(world, f"{site}-web-0", Share(0))


async def read(world, site, pages=PAGES):
    counters = {cause: counting.misses("page", cause)._value for cause in ("unconfirmed", "renewed")}
    before = {cause: counter.get() for cause, counter in counters.items()}
    assert all(await asyncio.gather(*(ask(world, f"{site}-web-0", key) for key in pages)))
    return {cause: int(counter.get() - before[cause]) for cause, counter in counters.items()}


async def emptying(steps, world, clients, faults, operator):
    await prepare(world, clients, "east")
    east = world.storage.sites["east"]
    for step in steps:
        if step in ("own", "spare"):  # It misses one eviction, and the auditor does the rest.
            node = east.servers["cache"][step == "spare"]
            resets = node.store._resets
            node.down += 1
            await write(clients, EDITED)
            node.down -= 1
            await asyncio.sleep(4)
            assert node.store._resets > resets
            await read(world, "east", PAGES[:1])
        for number in range(step if isinstance(step, int) else 0):
            for cache in east.caches:
                await cache.post(b"n%07d" % number + msgpack.encode(Notice([number])))
            if number % 100 == 99:
                await read(world, "east", PAGES[:1])
        await asyncio.sleep(2)
    print(steps, await read(world, "east"))


async def losing(files, world, clients, faults, operator):
    faults.loses_data = True
    await prepare(world, clients, "west")
    cache = world.storage.sites["west"].caches[0]
    notices, resets = len(cache._notices), cache._resets
    with faults.lagging("rows", 300), faults.lagging("blobs", 300):
        for first in range(0, files, 100):
            await asyncio.gather(*(write(clients, ("media", f"lost{n}")) for n in range(first, first + 100)))
        with faults.isolated("east"):
            await operator.order(Failover("west"))
            await asyncio.sleep(2)
            lost = sum(len(msgpack.decode(notice[8:])[0]) for notice in cache._notices if len(notice) > 8)
            posted = f"{len(cache._notices) - notices} notices of {lost} keys, {cache._resets - resets} resets"
            print(files, "files:", posted, await read(world, "west"), flush=True)


async def watermark(apart, slow, world, clients, faults, operator):
    """No store loses anything. The auditors may not hear each other, and one's writes of a watermark may be slow."""
    doubted, send = [], world.links.send
    body_stores.doubt_cell = lambda site, cell: asyncio.sleep(0, doubted.append(cell))

    def deaf(source, target, *rest):
        if not (apart and {source.name, target.name} == {"east-auditor-0", "east-auditor-1"}):
            send(source, target, *rest)

    async def wait(label):
        if slow and world.loop.current.name == "east-auditor-0" and label == "blobs.set_beacon":
            await asyncio.sleep(1.5)

    world.links.send, world.storage.weather.hold = deaf, wait
    for _ in range(40):
        await write(clients, FILE)
        await asyncio.sleep(0.5)
    world.links.send, apart, slow = send, False, False
    print("taken to have gone backwards:", len(doubted))


for word in sys.argv[1:]:
    if word == "emptying":
        cases = [], [2000], ["spare"], ["own"], [200, "own"], [2000, "own"], ["own", "spare"], ["spare", "own"]
        runs = [(partial(emptying, steps), CELLS) for steps in cases]
    elif word == "watermark":
        cases = (False, True), (True, False), (True, True)
        runs = [(partial(watermark, *case), Layout(auditors=2)) for case in cases]
    else:
        runs = [(partial(losing, int(word)), CELLS)]
    for script, layout in runs:
        print(script.args, "offences:", str(run_script(script, layout, 0).offences)[:600], flush=True)
