"""Times the filling of a new site with files of real sizes, against the link's, the disk's and the store's limits.

python journal/new-site/rate.py DIR [MEGABYTES]
"""

import os
import random
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from siteswitch_lab.lab import Lab

folder, total = Path(sys.argv[1]), int(sys.argv[2] if sys.argv[2:] else 3000) * 10**6
dice, noise, sizes = random.Random(1), os.urandom(40 << 20), []
while sum(sizes) < total:  # The heavy load's files: a median of 300 KB, and up to 30 MB.
    sizes.append(min(int(dice.lognormvariate(12.6, 1.3)), 30 * 10**6))


def mbit(size, seconds):
    return f"{size / 125_000 / seconds:,.0f} Mbit/s"


def put(number):
    body = os.urandom(sizes[number])
    url = f"{lab.urls('east')[number % 2]}/media/Real-{number}"
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(urllib.request.Request(url, body, method="PUT"))


def sent():
    return lab.traffic()["east>north"].get("blobs", 0)


with Lab.up(folder, content=False, web=2, replication="journal", carry_bytes=0, rtt_ms=1, mbit=100_000) as lab:
    began = time.monotonic()
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(put, range(len(sizes))))
    print(f"{len(sizes):,} files, {sum(sizes) / 1e6:,.0f} MB, uploaded at {mbit(sum(sizes), time.monotonic() - began)}")
    while lab.run("status")[1]["at_risk_keys"] != 0:
        time.sleep(1)
    began = time.monotonic()
    with (folder / "disk").open("wb") as file:
        for _ in range(20):
            file.write(noise)
            os.fsync(file.fileno())
    print(f"the disk, synced every 40 MiB: {mbit(20 * len(noise), time.monotonic() - began)}")
    (folder / "disk").unlink()
    lab.link(rtt_ms=80, mbit=1000)
    lab.add("north")
    for limit, share in ((100, 0.05), (400, 0.25), (1000, 0.95)):
        lab.run("place", "add", "north", "--mbit", str(limit))
        while not sent():
            time.sleep(0.1)
        time.sleep(2)
        began, before = time.monotonic(), sent()
        while sent() < share * sum(sizes):
            time.sleep(0.2)
        print(f"--mbit {limit}: {mbit(sent() - before, time.monotonic() - began)}, load {os.getloadavg()[0]:.0f}")
        print("  ", lab.run("status")[1]["sites"]["north"]["note"])
    while not lab.run("status")[1]["sites"]["north"]["ready"]:
        time.sleep(0.5)
    print(f"ready, with {sent() / sum(sizes):.3f} times the files' bytes sent")
