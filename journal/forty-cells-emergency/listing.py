"""Lists two million names through the real ranges and pace, on virtual time, against two models of a store."""

import asyncio
import random
from bisect import bisect_right

from siteswitch.runtime import clock
from siteswitch.scrub.pace import AFTER_FAILOVER, AT_ONCE, Pace
from siteswitch.stores.s3 import listing as s3_listing
from siteswitch_lab.simulation.loop import VirtualLoop

PAGE_SECONDS = {"as in run A": lambda n: 0.15 + 0.0125 * n, "two busy cores": lambda n: 0.03 * max(1, n / 2)}
"""By the number of requests under way."""
NAMES = sorted(f"v1/media/File-{random.randrange(400_000_000)}.1-{n}" for n in range(2_000_000))


async def main(store):
    running, pages, waited_s, began, pace = 0, 0, 0, clock.now(), Pace(AFTER_FAILOVER, 40, AT_ONCE)

    async def page_after(after):
        nonlocal running, pages, waited_s
        running, pages = running + 1, pages + 1
        waited_s += (took_s := PAGE_SECONDS[store](running) * random.uniform(0.7, 1.3))
        await asyncio.sleep(took_s)
        running -= 1
        return dict.fromkeys(NAMES[(start := bisect_right(NAMES, after)) : start + 1000])

    await s3_listing.in_ranges(page_after, lambda page: pace.rest(len(page)))
    seconds = clock.now() - began
    print(f"{store}: {pages} pages, {len(NAMES) / seconds:,.0f} names/s, {waited_s / seconds:.1f} at once")


for store in [*PAGE_SECONDS] * 3:
    clock.now = (loop := VirtualLoop()).time
    loop.run(main(store))
