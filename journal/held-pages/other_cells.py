"""What it costs to ask for a page's file in another cell, and to fill a process: python other_cells.py LAB_FOLDER.

The lab needs `--pages 2000 --media 2000 --pages-list-files`. Forty connections to its one cache node stand for forty
cells' nodes. There are no clients' sockets, so the figures are the guard's alone.
"""

import asyncio
import random
import sys
import time
from pathlib import Path

import uvloop

from lorewiki.app import Lorewiki
from siteswitch.guard import Guard, Share
from siteswitch.protocol.keys import key_hash
from siteswitch.site.wiring import open_site
from siteswitch.stores.valkey.cache import ValkeyCache
from siteswitch_lab.bench.usage import cpu_seconds
from siteswitch_lab.lab import Lab

PAGES, CELLS, PER_S = 2000, 40, 3300
lab = Lab(Path(sys.argv[1]))
valkey = lab.pid("east-cache-0")


async def measure(freshness, copies, rate):
    answers, began, server, own = [], time.monotonic(), cpu_seconds(valkey), time.process_time()
    asked = 0
    while (elapsed := time.monotonic() - began) < 3:
        while asked < elapsed * rate:
            asked += 1
            freshness.confirm(random.choice(copies), lambda yes: answers.append(yes))
        await asyncio.sleep(0.001)
    assert all(answers)
    return time.process_time() - own, cpu_seconds(valkey) - server


async def main():
    async with open_site(config := lab.config("east"), "east") as site:
        await site.stores.evict([(("page", f"Page-{n}"), 1 << 62) for n in range(PAGES)])
        await site.stores.evict([(("media", f"File-{n}"), 1 << 62) for n in range(PAGES)])
        cache, calls = config.site("east").cache, [0]

        class Counted(ValkeyCache):
            async def versions(self, keys):
                calls[0] += 1
                return await super().versions(keys)

        site.stores.caches = [Counted(cache, cache.nodes[0]) for _ in range(CELLS)]
        site.stores.cache_homes = lambda key: (0 if key[0] == "page" else key_hash(key) % CELLS,)
        guard = Guard(site, "measure")
        await guard.wait_readable(10)
        await guard.get("page", "Page-1")
        began = time.process_time()
        front = Lorewiki(guard, "east", Share(0))
        while not guard.filled():
            await asyncio.sleep(0.01)
        print(f"filling: {(time.process_time() - began) / PAGES * 1e6:.0f} us a page,", guard.reader.held.size // PAGES)
        await asyncio.sleep(0.5)
        copies = [front.held_for(f"/pages/Page-{n}", "") for n in range(PAGES)]
        freshness = guard.reader.freshness
        idle = await measure(freshness, copies, 0)
        for freshness._asks_for_links in (False, True, False, True):
            calls[0] = 0
            used = await measure(freshness, copies, PER_S)
            own, server = (round((busy - rest) / 3 / PER_S * 1e6) for busy, rest in zip(used, idle, strict=True))
            print(f"asks for files: {freshness._asks_for_links}, {calls[0] // 3} calls/s, {own} us, Valkey {server} us")
        await guard.stop_reading()


uvloop.run(main())
