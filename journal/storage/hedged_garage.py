"""The best that any hedge could do: with each Garage node frozen in turn, an upload goes to all three at once.

Usage: python hedged_garage.py FOLDER
"""

import asyncio
import itertools
import os
import shutil
import sys
import time
from pathlib import Path

import obstore

from siteswitch.stores.s3.bodies import S3Bodies
from siteswitch_lab.lab import Lab

numbers = itertools.count()


async def seconds_to_upload(client):
    began = time.monotonic()
    try:
        await asyncio.wait_for(obstore.put_async(client, f"hedged-{next(numbers)}", os.urandom(16_000)), 1.5)
    except TimeoutError:
        return "none"
    return f"{time.monotonic() - began:.2f}"


async def measure(lab):
    config = lab.config().places["east"].blobs
    clients = [S3Bodies(config)._client(endpoint) for endpoint in config.endpoints]
    print("all well:", *await asyncio.gather(*map(seconds_to_upload, clients)))
    for node in 2 * lab.nodes("east", "blobs"):
        await asyncio.to_thread(lab.pause, node.name)
        for _ in range(2):
            print(f"{node.name} frozen:", *await asyncio.gather(*map(seconds_to_upload, clients)), flush=True)
        await asyncio.to_thread(lab.resume, node.name)
        await asyncio.sleep(3)


folder = Path(sys.argv[1])
with Lab.up(folder, size="ha", content=False, cache=False, stores_only=True) as lab:
    print(f"at a load average of {os.getloadavg()[0]:.0f}")
    asyncio.run(measure(lab))
shutil.rmtree(folder)
