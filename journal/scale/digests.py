"""What 16 lanes' checks do to a reader, with Cassandra on one core: python digests.py LAB"""

import asyncio
import subprocess
import sys
import time

from siteswitch.stores.cassandra.bodies import CassandraBodies
from siteswitch_lab import seed
from siteswitch_lab.lab import Lab

AUDITORS, LANES, KEYS = 4, 16, 1300


async def trial(lab: Lab, *, shared: bool) -> None:
    reader, *auditors = (CassandraBodies(lab.config().places["east"].content) for _ in range(1 + AUDITORS))
    for store in (reader, *auditors):
        await store.get(seed.page_name(0))
        if not shared:
            store._checking = asyncio.Semaphore(1_000_000)
    names = [[seed.page_name(lane * KEYS + n) for n in range(KEYS)] for lane in range(LANES)]
    began, waits = time.monotonic(), []
    checks = asyncio.gather(*(auditors[n % AUDITORS].digests(names[n]) for n in range(LANES)), return_exceptions=True)
    while not checks.done():
        asked = time.monotonic()
        await asyncio.gather(reader.get(seed.page_name(len(waits))), return_exceptions=True)
        waits.append(time.monotonic() - asked)
        await asyncio.sleep(0.01)
    failed = sum(isinstance(answer, Exception) for answer in await checks)
    print(f"{shared=}: {time.monotonic() - began:.1f} s, {failed} lanes failed, slowest read {max(waits):.2f} s")
    await asyncio.gather(*(store.close() for store in (reader, *auditors)))


if __name__ == "__main__":
    with Lab.up(sys.argv[1], pages=LANES * KEYS, stores_only=True) as lab:
        subprocess.run(["taskset", "-apc", "0", str(lab.pid("east-content-0"))], stdout=subprocess.DEVNULL)
        for shared in (True, False) * 4:
            asyncio.run(trial(lab, shared=shared))
