"""What an idle site's auditors download from its bucket: 300 files of 200 KB, and no requests.

Usage: python at_rest.py FOLDER. It runs on 0.3.0 too, and counts the bytes that `ss` shows for their connections.
"""

import os
import re
import shutil
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from siteswitch_lab.lab import Lab

SECONDS = 60
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def received(lab):
    pids = "|".join(str(lab.pid(node.name)) for node in lab.nodes("west", "auditor"))
    address = lab.config().places["west"].blobs.endpoints[0].rpartition("/")[2]
    listing = subprocess.run(["ss", "-tinpOH", "dst", address], capture_output=True, text=True, check=True).stdout
    lines = [line for line in listing.splitlines() if re.search(f"pid=({pids}),", line)]
    return {line.split()[3]: int(found[1]) for line in lines if (found := re.search(r"bytes_received:(\d+)", line))}


with Lab.up(sys.argv[1], web=1) as lab:

    def put(number):
        url = f"{lab.urls('east')[0]}/media/Photo-{number}"
        opener.open(urllib.request.Request(url, os.urandom(200_000), method="PUT")).close()

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(put, range(300)))
    time.sleep(15)
    first = received(lab)
    last = dict(first)
    for _ in range(SECONDS):
        time.sleep(1)
        last |= received(lab)
    total = sum(last.values()) - sum(first.values())
    print(f"{total / SECONDS / 1024:.0f} KiB/s over {len(last)} connections, load {os.getloadavg()[0]:.0f}")
shutil.rmtree(f"{sys.argv[1]}/data")
