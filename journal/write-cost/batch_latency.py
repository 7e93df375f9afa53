"""How long some puts take together, as one batch or as a request each. Usage: python batch_latency.py LAB"""

import asyncio
import os
import statistics
import sys
import time
from pathlib import Path

import uvloop

from siteswitch.stores.cassandra.bodies import PLAIN, CassandraBodies
from siteswitch_lab.lab import Lab


async def main():
    store = CassandraBodies(Lab(Path(sys.argv[1])).config().places["east"].content)
    await store.install()
    ways = {"batch": store._write_small, "apart": lambda some: asyncio.gather(*(store._write(*b, PLAIN) for b in some))}
    for count in (1, 3, 8, 16) * 2:
        seconds = {name: [] for name in ways}
        for name, way in [*ways.items()] * 40:
            began = time.perf_counter()
            await way([(os.urandom(8).hex(), os.urandom(2000)) for _ in range(count)])
            seconds[name].append(time.perf_counter() - began)
        print(count, {name: f"{1000 * statistics.median(taken):.1f} ms" for name, taken in seconds.items()})
    await store.close()


uvloop.run(main())
