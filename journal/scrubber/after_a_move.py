"""Removes five files and five pages' content at the standby, fails over, and times their lines in the report.

Usage: python after_a_move.py FOLDER, on a running lab with preloaded keys. It rejoins the old site afterwards.
"""

import asyncio
import os
import random
import sys
import time
from collections import Counter
from pathlib import Path

import psutil

from siteswitch.stores.connect import connect
from siteswitch.stores.sharded import Stores
from siteswitch_lab import seed
from siteswitch_lab.bench.usage import cpu_seconds
from siteswitch_lab.lab import Lab

lab = Lab(sys.argv[1])
pages, files = lab.folder.plan.options.pages, lab.folder.plan.options.media
old = lab.run("status")[1]["writer"]
new = "west" if old == "east" else "east"


async def remove(lab):
    connected = connect(lab.config().places[new], far=True)
    stores = Stores(connected)
    wanted = {"content": (seed.page_name, pages), "blobs": (seed.file_name, files)}
    for store, (name, count) in wanted.items():
        await stores.bodies[store].remove([name(i) for i in random.sample(range(count), 5 if count else 0)])
    await connected.close()
    return 5 * (bool(pages) + bool(files))


def used(lab):
    return Counter({node.name: cpu_seconds(lab.pid(node.name)) for node in lab.nodes(new)})


lab.kill(old)
lost, before, began = asyncio.run(remove(lab)), used(lab), time.monotonic()
failover = lab.run("failover", "--to", new)[1]
print(f"complete after {time.monotonic() - began:.1f} s", failover["counts"], flush=True)
listed = False
while time.monotonic() - began < 150:
    report = lab.run("report")[1]
    if report["total"] == lost and not listed:
        listed = print(f"all {lost} listed after {time.monotonic() - began:.1f} s", flush=True) or True
    if report.get("stores_verified"):
        break
print(f"ended after {time.monotonic() - began:.1f} s", report["counts"], f"load {os.getloadavg()[0]:.0f}")
print("processor seconds", {name: round(value, 1) for name, value in (used(lab) - before).most_common(7)})
auditors = [psutil.Process(lab.pid(node.name)) for node in lab.nodes(new, "auditor")]
peaks = [int(Path(f"/proc/{one.pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10 for one in auditors]
print("the auditors' peak MiB", peaks)
lab.start(old)
print("rejoin", lab.run("rejoin", "--site", old)[1]["counts"])
