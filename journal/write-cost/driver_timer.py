"""The CPU time of a lone put, by how long Cassandra's driver gathers requests. Usage: python driver_timer.py LAB"""

import asyncio
import os
import resource
import sys
import time
from functools import partial
from pathlib import Path

import acsylla
import uvloop

from siteswitch.payload import Payload
from siteswitch.stores.cassandra.bodies import CassandraBodies
from siteswitch_lab.lab import Lab

create_cluster, PUTS = acsylla.create_cluster, 400


async def run(delay_us):
    acsylla.create_cluster = lambda *hosts, **options: create_cluster(
        *hosts, **options | {"coalesce_delay_us": delay_us}
    )
    store = CassandraBodies(Lab(Path(sys.argv[1])).config().places["east"].content)
    await store.install()
    put = partial(store.put, payload=Payload(os.urandom(2000)))
    used, switches = time.process_time(), resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw
    for number in range(PUTS):
        await put((("timed", str(number)), 1))
        await asyncio.sleep(0.003)
    switches = resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw - switches
    print(f"{delay_us} us: {(time.process_time() - used) / PUTS * 1e6:.0f} us of CPU, {switches / PUTS:.1f} sleeps")
    await store.close()


async def main():
    for delay_us in (200, 0, 1) * 3:
        await run(delay_us)


uvloop.run(main())
