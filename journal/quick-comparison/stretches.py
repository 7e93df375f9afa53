"""Compares the first cell's files in turn by a whole listing and by stretches of rows, and says what each costs.

Usage: python stretches.py FOLDER [PAGE_DELAY_S], on a running lab with preloaded files. It changes nothing. The delay
is added to each request for a page of the listing.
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
from siteswitch.scrub.pace import AFTER_FAILOVER
from siteswitch.scrub.walk import Job
from siteswitch.stores.adopted_bucket import ExactBucket
from siteswitch_lab.lab import Lab

DELAY_S, answer_after, asked = float([*sys.argv, 0][2]), ExactBucket.answer_after, []


async def delayed(*arguments):
    await asyncio.sleep(DELAY_S)
    asked.append((answer := await answer_after(*arguments)).count(b"<Contents"))
    return answer


async def ignore(job, damage):
    assert not damage, damage


async def main():
    async with open_site(Lab(sys.argv[1]).config(), "east") as site:
        site.journal.watch()
        await site.journal.survey()
        for name, cursor in [("whole listing", "0"), ("stretches", "")] * 2:
            job = Job(site, site.stores.cells[0], DAMAGE, site.journal.tip.last, acting=False, busy=AFTER_FAILOVER)
            began, spent, loop = time.monotonic(), sum(os.times()[:4]), time.thread_time()
            asked.clear()
            keys = sum([keys async for _, keys in compare_names(job, "blobs", cursor, ignore)])
            seconds, loop = time.monotonic() - began, time.thread_time() - loop
            await asyncio.sleep(0.5)  # The children's time counts once they have been reaped.
            print(
                f"{name}: {keys:,} keys in {seconds:.1f} s; {(sum(os.times()[:4]) - spent) / keys * 1e6:.1f} us each, "
                f"{loop / keys * 1e6:.1f} on the event loop; {sum(asked):,} names in {len(asked)} requests; "
                f"load {os.getloadavg()[0]:.0f}",
                flush=True,
            )


ExactBucket.answer_after = delayed
gc.freeze()
gc.set_threshold(20_000, 20, 50)
uvloop.run(main())
