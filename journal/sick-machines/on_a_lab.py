"""Reads west through the large benchmark's balancer while one of its parts is slow. Give it the folder of this lab:

siteswitch lab up --cells --shards 2 --web 4 --no-content --pages 2000 --media 200 --carry-bytes 0
"""

import asyncio
import contextlib
import itertools
import random
import sys
import time
from collections import Counter
from pathlib import Path

import aiohttp

from siteswitch_lab.lab import Lab
from siteswitch_lab.scale.balancer import Read, Site

lab, sites, ended = Lab(Path(sys.argv[1])), {}, []


def answered(site, read, status, *_):
    ended.append((time.time() - read.due, site, status, read.due))


async def read(files, patient=False):
    for number in itertools.count():
        if number % 20 == 0:
            for site in sites.values():
                site.expire(time.time())
        if patient:
            sites["west"].header = b""
        sites["west"].send(Read(time.time(), files, random.randrange(40 if files else 2000), False))
        await asyncio.sleep(0.01)


async def edit():
    async with aiohttp.ClientSession() as session:
        while True:
            url = f"{lab.urls('east')[0]}/media/File-{random.randrange(40)}"
            with contextlib.suppress(aiohttp.ClientError):
                (await session.put(url, data=random.randbytes(1000))).close()


async def throttle(name, stopped_s, running_s):
    with lab.fitful(name, stopped_s, running_s):
        await asyncio.Event().wait()


@contextlib.asynccontextmanager
async def beside(title, *work):
    tasks, began = [asyncio.create_task(each) for each in work], time.time()
    yield
    for task in tasks:
        task.cancel()
    await asyncio.sleep(3.5)
    for site in sites.values():
        site.expire(time.time())
    times = sorted(seconds for seconds, *_ in ended) or [0]
    slow = [due - began for seconds, _, _, due in ended if seconds > 1] or [0]
    abroad = [due - began for _, site, _, due in ended if site == "east"] or [0]
    print(
        f"{title}: p99 {times[len(times) * 99 // 100]:.3f} s; {sum(t > 0.5 for t in times)} over 0.5 s; those over 1 s "
        f"began in {min(slow):.1f} to {max(slow):.1f} s; east from {min(abroad):.1f} to {max(abroad):.1f} s;",
        dict(Counter((site, status) for _, site, status, _ in ended)),
        flush=True,
    )
    ended.clear()


async def main():
    sites.update({name: Site(lab.folder.plan, name, [0, 1, 2, 3], sites, answered) for name in ("east", "west")})
    for site in sites.values():
        site.in_use = True
    await asyncio.to_thread(lab.lag, "blobs", 1)
    for patient in (True, False, True, False):
        async with beside(f"files that trail, patient={patient}", read(True, patient), edit()):
            await asyncio.sleep(10)
    await asyncio.to_thread(lab.lag, "blobs", 0)
    async with beside("a frozen web process", read(False), throttle("west-web-0", 6, 0.5)):
        await asyncio.sleep(6)
    await asyncio.to_thread(lab.stall, "rows")
    async with beside("a stalled link", read(False), edit()):
        await asyncio.sleep(18)
    async with beside("and a slow database", read(False), edit(), throttle("west-rows-0", 0.38, 0.05)):
        await asyncio.sleep(15)
    await asyncio.to_thread(lab.unstall, "rows")
    async with beside("both mended", read(False), edit()):
        await asyncio.sleep(10)
    slow = [throttle(name, 0.2, 0.1) for name in ("west-rows-0", "west-blobs-0", "west-auditor-0")]
    async with beside("a switch to a cell that runs a third of the time", edit(), *slow):
        print(await asyncio.to_thread(lab.run, "switch", "--to", "west"))


asyncio.run(main())
