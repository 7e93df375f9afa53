"""A light load of puts through one web process that gets little time to run, as on a saturated machine.

Usage: busy_machine.py FOLDER RATE SHARE...
"""

import asyncio
import collections
import statistics
import sys
import time

import aiohttp

from siteswitch_lab.drills.starved import starved
from siteswitch_lab.lab import Lab


async def measure(url, rate):
    async def put(number):
        await asyncio.sleep(number / rate)
        began = time.monotonic()
        async with session.put(f"{url}/pages/{number}", json={"text": "Some words. " * 150}) as response:
            return response.status < 300 or (await response.json(content_type=None))["detail"], time.monotonic() - began

    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        answers, seconds = zip(*await asyncio.gather(*map(put, range(12 * rate))), strict=True)
    print(collections.Counter(answers), f"median {statistics.median(seconds):.2f} s, worst {max(seconds):.2f}")


with Lab.up(sys.argv[1], web=1) as lab:
    asyncio.run(measure(lab.urls("east")[0], 200))
    for share in sys.argv[3:]:
        with starved(lab, "east-web-0", float(share)):
            print(share, end=": ")
            asyncio.run(measure(lab.urls("east")[0], int(sys.argv[2])))
