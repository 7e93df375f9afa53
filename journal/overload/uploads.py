"""Uploads through one web process to three Garage nodes that each have a small share of a core.

Usage: uploads.py FOLDER SHARE. It finds their capacity with a few clients of the store itself, and then offers the web
process three times that.
"""

import asyncio
import collections
import contextlib
import itertools
import os
import statistics
import sys
import time

import aiohttp

from siteswitch.payload import Payload
from siteswitch.stores.base import StoreError
from siteswitch.stores.s3.bodies import S3Bodies
from siteswitch_lab.drills.starved import starved
from siteswitch_lab.lab import Lab

NAMES, SECONDS = itertools.count(), 30


async def upload(session, url, seen):
    began = time.monotonic()
    async with session.put(f"{url}/media/{next(NAMES)}", data=os.urandom(100_000)) as response:
        seen.append((response.status, time.monotonic(), time.monotonic() - began))


async def measure(url, store):
    async def client(seen, until):
        while time.monotonic() < until:
            with contextlib.suppress(StoreError):
                await store.put((("media", f"direct-{next(NAMES)}"), 1), Payload(os.urandom(100_000)))
                seen.append((200,))

    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        capacity = 0
        for clients in (4, 8, 16):
            seen, began = [], time.monotonic()
            await asyncio.gather(*(client(seen, began + 8) for _ in range(clients)))
            rate = sum(status < 300 for status, *_ in seen) / (time.monotonic() - began)
            print(f"{clients} clients: {rate:.1f} a second")
            capacity = max(capacity, rate)
        seen, began = [], time.monotonic()
        async with asyncio.TaskGroup() as tasks:
            for number in range(int(3 * capacity * SECONDS)):
                await asyncio.sleep(began + number / 3 / capacity - time.monotonic())
                tasks.create_task(upload(session, url, seen))
    stored = [(at - began, took) for status, at, took in seen if status < 300 and at < began + SECONDS]
    print("by 3 s:", [sum(start <= at < start + 3 for at, _ in stored) for start in range(0, SECONDS, 3)])
    print(collections.Counter(status for status, *_ in seen), f"median {statistics.median(t for _, t in stored):.2f} s")
    print(f"goodput: {len(stored) / SECONDS / capacity:.0%}")


with Lab.up(sys.argv[1], size="ha", content=False, web=1, rtt_ms=2) as lab, contextlib.ExitStack() as stack:
    for node in lab.nodes("east", "blobs"):
        stack.enter_context(starved(lab, node.name, float(sys.argv[2])))
    asyncio.run(measure(lab.urls("east")[0], S3Bodies(lab.config().places["east"].blobs)))
