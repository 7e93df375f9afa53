"""Wipes the standby's nodes of one store in turn, with no reads, and times the auditors. An audit then checks them.

Usage: python hasty_wipes.py RUNNING_HA_LAB content|blobs
"""

import sys
import time

from siteswitch_lab.judge.watch import Watch
from siteswitch_lab.lab import Lab

lab, store = Lab(sys.argv[1]), sys.argv[2]
status, began = Watch(lab.info()).status, time.monotonic()
standby = next(name for name, site in status()["sites"].items() if site["state"] == "standby")
for node in lab.nodes(standby, store):
    lab.wipe(node.name)
    lab.start(node.name)
    time.sleep(3)
    print(f"{time.monotonic() - began:5.1f} s: {node.name} is back, empty", flush=True)
last, changed_at = None, time.monotonic()
while last or time.monotonic() - changed_at < 25:
    if (note := status()["sites"][standby]["note"].partition(";")[0]) != last:
        last, changed_at = note, time.monotonic()
        print(f"{changed_at - began:5.1f} s: {note or 'whole'}", flush=True)
    time.sleep(0.2)
print("audit:", lab.run("audit")[1]["counts"])
