"""Takes a failover's walks through the writer's first cell in this process, and says what each costs.

Usage: python costs.py FOLDER [PAGE_DELAY_S], on a running lab with preloaded keys. It changes nothing. The delay is
added to each page of the bucket's listing, as a cluster of machines with cold disks adds it.
"""

import asyncio
import gc
import os
import sys
import time

import uvloop

from siteswitch.node.process import open_site
from siteswitch.protocol.cases import DAMAGE
from siteswitch.scrub.bodies import compare_names
from siteswitch.scrub.links import check_links
from siteswitch.scrub.pace import AFTER_FAILOVER
from siteswitch.scrub.walk import Job
from siteswitch.stores.s3 import listing
from siteswitch_lab.lab import Lab

DELAY_S = float([*sys.argv, 0][2])
timed_page, in_ranges, listed_at = listing._Width.timed, listing.in_ranges, [0.0]


async def delayed(request):
    await asyncio.sleep(DELAY_S)
    return await request


async def noting_the_end(*arguments):
    await in_ranges(*arguments)
    listed_at[0] = time.monotonic()


async def ignore(job, damage):
    assert not damage, damage


async def timed(name, walk):
    began, process, loop = time.monotonic(), time.process_time(), time.thread_time()
    keys = sum([keys async for _, keys in walk])
    process, loop = time.process_time() - process, time.thread_time() - loop
    after = f", of which {time.monotonic() - listed_at[0]:.1f} after the listing" if listed_at[0] > began else ""
    print(f"{name}: {keys:,} keys in {time.monotonic() - began:.1f} s{after};", end=" ")
    print(f"{process / keys * 1e6:.1f} us each, {loop / keys * 1e6:.1f} on the event loop", flush=True)


async def main():
    async with open_site(Lab(sys.argv[1]).config(), "east") as site:
        site.journal.watch()
        await site.journal.survey()
        job = Job(site, site.stores.cells[0], DAMAGE, site.journal.tip.last, acting=False, busy=AFTER_FAILOVER)
        for store in ("blobs", "content"):
            await timed(store, compare_names(job, store, "", ignore))
        await timed("links", check_links(job, ""))
        print(dict(job.compared), f"load {os.getloadavg()[0]:.0f}")


listing._Width.timed = lambda width, request: timed_page(width, delayed(request))
listing.in_ranges = noting_the_end
gc.freeze()
gc.set_threshold(20_000, 20, 50)
uvloop.run(main())
