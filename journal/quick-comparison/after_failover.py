"""Plants losses, cuts east's power, fails over, and says when the stores were verified and what the walks logged.

Usage: python after_failover.py FOLDER [rejoin], on a running lab of `--size ha` with preloaded files and pages. One of
west's Garage nodes and one of its Cassandra nodes are starved throughout. With `rejoin`, east comes back at once.
Clients read 400 random pages and files a second at west, from 15 s before the failover.
"""

import asyncio
import contextlib
import json
import random
import re
import sys
import threading
import time
from pathlib import Path

import aiohttp
import obstore

from siteswitch.protocol.keys import key_hash
from siteswitch.stores.object_names import name_of
from siteswitch_lab import seed
from siteswitch_lab.drills.backdoor import Backdoor
from siteswitch_lab.drills.starved import starved
from siteswitch_lab.lab import Lab

READS_PER_S, reads = 400, []


async def keep_reading():
    async def read(session):
        kind, count = random.choice([("media/File", options.media), ("pages/Page", options.pages)])
        asked_at, status = time.monotonic(), 0
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with session.get(f"{random.choice(urls)}/{kind}-{random.randrange(count)}") as response:
                await response.read()
                status = response.status
        reads.append((asked_at, status, time.monotonic() - asked_at))

    urls, due_at = lab.urls("west"), time.monotonic()
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session, asyncio.TaskGroup() as group:
        while True:
            group.create_task(read(session))
            await asyncio.sleep((due_at := due_at + 1 / READS_PER_S) - time.monotonic())


def show_reads(title, start, end):
    ours = [read for read in reads if start <= read[0] < end]
    seconds, failed = sorted(read[2] for read in ours), sum(read[1] != 200 for read in ours)
    median_ms, p99_ms = (1000 * seconds[int(share * len(seconds))] for share in (0.5, 0.99))
    print(f"reads {title}: {failed} of {len(ours)} failed; median {median_ms:.0f} ms, p99 {p99_ms:.0f} ms")


lab = Lab(sys.argv[1])
options, began_at = lab.folder.plan.options, time.time()
planted = [*map(seed.file_name, [1, options.pages - 1, options.media // 2, options.media - 2, options.media - 1])]
with contextlib.ExitStack() as stack:
    for node in (*lab.nodes("west", "blobs")[1:2], *lab.nodes("west", "content")[1:2]):
        stack.enter_context(starved(lab, node.name, 0.4))
    threading.Thread(target=asyncio.run, args=[keep_reading()], daemon=True).start()
    time.sleep(15)
    lab.kill("east")  # First, or a read would have a planted loss mended from there.
    for object_ in planted:
        obstore.delete(Backdoor(lab.info(), "west").bucket(key_hash(object_[0]) % options.shards), name_of(object_))
    began = time.monotonic()
    operation = lab.run("failover", "--to", "west")[1]["operation"]
    moved = time.monotonic()

    def rejoin():
        lab.start("east")
        print(f"rejoin from {time.monotonic() - began:.1f} s")
        print(f"rejoin: {lab.run('rejoin', '--site', 'east')[1]['outcome']} after {time.monotonic() - began:.1f} s")

    rejoining = threading.Thread(target=rejoin if "rejoin" in sys.argv else None)
    rejoining.start()
    while not (report := lab.run("report", "--operation", operation)[1])["stores_verified"]:
        time.sleep(0.5)
    print(f"verified after {time.monotonic() - began:.1f} s, of {len(planted)} planted: {report['counts']}")
    print(report["reason"])
    show_reads("before", began - 10, began - 1)
    show_reads("beside the comparison", moved, time.monotonic())
    rejoining.join()
for log in sorted(Path(lab.folder.logs).glob("west-[ac][uo]*")):
    for line in map(json.loads, filter(lambda line: line.startswith("{"), log.read_text().splitlines())):
        if line["time"] > began_at and re.search("a second|its walk", line["message"]):
            print(line["message"][:400])
