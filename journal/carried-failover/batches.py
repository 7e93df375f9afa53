"""Background writes of 2 KB bodies to the standby's Cassandra, through the limiter, by the size of a batch.

Usage: batches.py FOLDER
"""

import asyncio
import itertools
import os
import sys
import time

import psutil

from siteswitch.payload import Payload
from siteswitch.runtime.limiter import Limiter, Priority
from siteswitch.runtime.tasks import each
from siteswitch.stores.cassandra import bodies as cassandra
from siteswitch.stores.limited import NARROWEST, Limited
from siteswitch_lab.lab import Lab

NAMES, PAGE, PAGES = itertools.count(), 200, 40


async def measure(lab, size):
    cassandra._PUTS_PER_BATCH = size
    plain, server = (
        cassandra.CassandraBodies(lab.config().places["west"].content),
        psutil.Process(lab.pid("west-content-0")),
    )
    store = Limited("content", plain, Limiter(NARROWEST["content"]), Priority.RECOVERY)

    def put(_):
        return store.put_all(
            [((("page", str(next(NAMES))), 1), Payload(os.urandom(1000).hex().encode())) for _ in range(PAGE)]
        )

    def clocks():
        return time.monotonic(), time.process_time(), sum(server.cpu_times()[:2])

    await put(0)
    before = clocks()
    await each(range(PAGES), put, 4)
    took, client, node = ((now - then) / PAGE / PAGES for now, then in zip(clocks(), before, strict=True))
    print(f"{size}: {1 / took:.0f} a second, {client * 1e6:.0f} and {node * 1e6:.0f} us, load {os.getloadavg()[0]:.0f}")
    await plain.close()


with Lab.up(sys.argv[1], web=1) as lab:
    lab.stall("content")
    for size in [24, 8, 4] * 5:
        asyncio.run(measure(lab, size))
