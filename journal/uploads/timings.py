"""Times uploads and conditional puts on a lab of its own: python timings.py FOLDER."""

import asyncio
import itertools
import os
import statistics
import sys
import time
from collections import Counter

import aiohttp

from siteswitch_lab.lab import Lab

names = itertools.count()


async def upload(session, url, content, mbit=None):
    """Returns the seconds from the client's last byte, and how the put travelled."""
    sent_at = time.monotonic()

    async def slowly():
        nonlocal sent_at
        for start in range(0, len(content), 100_000):
            await asyncio.sleep(0.8 / mbit)
            yield content[start : start + 100_000]
        sent_at = time.monotonic()

    headers = {"Content-Length": str(len(content))}
    async with session.put(f"{url}/media/{next(names)}", data=slowly() if mbit else content, headers=headers) as answer:
        how = next((word for word in ("Forwarded", "Bare") if f"Lorewiki-{word}" in answer.headers), answer.status)
        return time.monotonic() - sent_at, how


def show(what, results):
    took = sorted(round(1000 * seconds) for seconds, _ in results)
    print(f"{what}: median {statistics.median(took):.0f} ms, worst {took[-1]}, {dict(Counter(h for _, h in results))}")


async def edits(session, url, conditional):
    results, headers = [], {}
    for number in range(40):
        began = time.monotonic()
        async with session.put(f"{url}/pages/Edited", json={"text": str(number)}, headers=headers) as answer:
            results.append((time.monotonic() - began, answer.status))
            headers = {"Idempotency-Key": str(next(names))} | (
                {"If-Match": answer.headers["ETag"]} if conditional else {}
            )
        await asyncio.sleep(0.02)
    return results


async def sizes(session, url, label):
    for size, mbit in ((400_000, None), (3_000_000, None), (30_000_000, None), (30_000_000, 200)):
        content = os.urandom(size)
        show(f"{label}, {size} bytes at {mbit}", [await upload(session, url, content, mbit) for _ in range(7)])


async def crowd(session, urls, label, clients, size, seconds=8):
    content, results, until = os.urandom(size), [], time.monotonic() + seconds

    async def client(url):
        while time.monotonic() < until:
            results.append(await upload(session, url, content))

    await asyncio.gather(*(client(urls[number % len(urls)]) for number in range(clients)))
    show(f"{label}, {clients} clients of {size} bytes", results)


async def main(lab):
    urls = lab.urls("east")
    async with aiohttp.ClientSession() as session:
        for conditional in (False, True):
            show(f"conditional {conditional}", await edits(session, urls[0], conditional))
        await sizes(session, urls[0], "keeping up")
        await asyncio.sleep(3)
        print(lab.traffic(), "for", 7 * 63_400_000)
        await crowd(session, urls, "1,000 Mbit/s", 24, 3_000_000)
        lab.link(mbit=100)
        await crowd(session, urls, "100 Mbit/s", 8, 3_000_000)
        lab.link(mbit=1000)
        for seconds in (0.5, 1, 2):
            lab.lag("blobs", seconds)
            await crowd(session, urls[:1], f"a lag of {seconds} s", 2, 1_000_000)
        lab.stall("blobs")
        await sizes(session, urls[0], "stalled")


with Lab.up(sys.argv[1], pages=10, media=1) as started:
    asyncio.run(main(started))
