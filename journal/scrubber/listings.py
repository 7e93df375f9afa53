"""How fast each of the standby's stores lists, with one request at a time and with four.

Usage: python listings.py FOLDER, on a running lab with preloaded keys.
"""

import asyncio
import os
import sys
import time

import uvloop

from siteswitch.scrub.walk import pages
from siteswitch.stores.connect import connect
from siteswitch_lab.lab import Lab


async def timed(name, work):
    sizes, began, used = [], time.monotonic(), time.process_time()
    await work(lambda page: sizes.append(len(page)))
    keys, seconds, cpu = sum(sizes), time.monotonic() - began, time.process_time() - used
    print(
        f"{name}: {keys:,} in {len(sizes)} pages, {keys / seconds:,.0f} a second, {cpu / keys * 1e6:.1f} us each here"
    )


async def main():
    stores = connect(Lab(sys.argv[1]).config().places["west"], far=True)
    content, blobs = stores.bodies["content"], stores.bodies["blobs"]

    async def drain(scan, take):
        async for _, page in scan:
            take(page)

    async def heads(take):
        async for page in pages(stores.rows[0], None, 2_500):
            take(page)

    def in_four(take):
        return asyncio.gather(*(drain(content.scan_part(part, 4, ""), take) for part in range(4)))

    await timed("blobs, one", lambda take: drain(blobs.scan(), take))
    await timed("blobs, four", lambda take: blobs.list_quickly(lambda page: asyncio.sleep(0, take(page))))
    await timed("content, one", lambda take: drain(content.scan(), take))
    await timed("content, four", in_four)
    await timed("rows", heads)
    print(f"load {os.getloadavg()[0]:.0f}")
    await stores.close()


uvloop.run(main())
