"""Compares the first cell's files once for each case, and says how fast and at what cost.

Usage: python rates.py FOLDER CASE..., on a running lab of `--size ha` with preloaded files. It changes nothing.
A case joins any of these with `+`: `plain`; `starved`, where one Garage node has 30% of one processor; `far`, which
adds 0.15 s to each page of the listing, as on the machines of the full size; and `repair`, which feigns one.
These undo one change each: `any` asks any node, `narrow` lets the listing fall to three requests, and `single`
reads one page of rows at a time. It uses no child process, which would escape these. It runs on earlier releases too.
"""

import asyncio
import contextlib
import gc
import math
import os
import sys
import time
from collections import Counter
from unittest.mock import patch

import uvloop

from siteswitch.node.process import open_site
from siteswitch.protocol.cases import DAMAGE
from siteswitch.runtime.limiter import Priority
from siteswitch.scrub.bodies import compare_names
from siteswitch.scrub.pace import AFTER_FAILOVER
from siteswitch.scrub.walk import Job
from siteswitch.stores.adopted_bucket import ExactBucket
from siteswitch_lab.drills.starved import starved
from siteswitch_lab.lab import Lab

LAB, MOST_S = Lab(sys.argv[1]), float(os.environ.get("MOST_S", 20))
send, asked, delay_s = ExactBucket._send, Counter(), 0.0
UNDONE = {
    "any": ("siteswitch.stores.quickest.Quickest.turn", lambda *_: contextlib.nullcontext()),
    "narrow": ("siteswitch.stores.s3.listing._NEEDED_PER_NODE", 0),
    "single": ("siteswitch.scrub.by_rows._READ_TOGETHER", 1),
}


async def counted(bucket, method, url, *rest, **options):
    asked[url.split("/")[2].split(":")[0].split(".")[-1]] += 1
    response = await send(bucket, method, url, *rest, **options)
    await asyncio.sleep(delay_s)
    return response


async def ignore(job, damage):
    assert not damage, damage


async def take(case):
    global delay_s
    async with open_site(LAB.config(), "west") as site:
        site.journal.watch()
        await site.journal.survey()
        delay_s, site.repaired_at = 0.15 * ("far" in case), math.inf if "repair" in case else -math.inf
        cell = site.stores.cells[0].at(Priority.RECOVERY)
        job = Job(site, cell, DAMAGE, site.journal.tip.last, acting=False, busy=AFTER_FAILOVER)
        site.reconnect = None
        asked.clear()
        began, spent = time.monotonic(), time.process_time()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(MOST_S), contextlib.aclosing(compare_names(job, "blobs", "", ignore)) as walk:
                async for _ in walk:
                    pass
        seconds, names = time.monotonic() - began, job.compared["name"]
        each_us = (time.process_time() - spent) / names * 1e6
        print(
            f"{case}: {names / seconds:,.0f} names a second, {each_us:.1f} us each; "
            f"{names:,} in {seconds:.1f} s; requests by node {sorted(asked.items())}; load {os.getloadavg()[0]:.0f}",
            flush=True,
        )


ExactBucket._send = counted
gc.freeze()
gc.set_threshold(20_000, 20, 50)
for one in sys.argv[2:]:
    with contextlib.ExitStack() as stack:
        if "starved" in one:
            stack.enter_context(starved(LAB, "west-blobs-1", 0.3))
        for word in UNDONE.keys() & one.split("+"):
            stack.enter_context(patch(*UNDONE[word]))
        uvloop.run(take(one))
