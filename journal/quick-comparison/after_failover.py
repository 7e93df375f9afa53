"""Plants losses, cuts east's power, fails over, and says when the stores were verified and what the walks logged.

Usage: python after_failover.py FOLDER [rejoin], on a running lab of `--size ha` with preloaded files and pages. One of
west's Garage nodes and one of its Cassandra nodes are starved throughout. With `rejoin`, east comes back at once.
"""

import contextlib
import json
import sys
import time
from pathlib import Path

import obstore

from siteswitch.protocol.keys import key_hash
from siteswitch.stores.object_names import name_of
from siteswitch_lab import seed
from siteswitch_lab.drills.backdoor import Backdoor
from siteswitch_lab.drills.starved import starved
from siteswitch_lab.lab import Lab

lab = Lab(sys.argv[1])
options, began_at = lab.folder.plan.options, time.time()
planted = [seed.file_name(number * (options.media - 1) // 4) for number in range(5)]
for object_ in planted:
    obstore.delete(Backdoor(lab.info(), "west").bucket(key_hash(object_[0]) % options.shards), name_of(object_))
lab.kill("east")
with contextlib.ExitStack() as stack:
    for node in (*lab.nodes("west", "blobs")[1:2], *lab.nodes("west", "content")[1:2]):
        stack.enter_context(starved(lab, node.name, 0.4))
    began = time.monotonic()
    operation = lab.run("failover", "--to", "west")[1]["operation"]
    if "rejoin" in sys.argv:
        lab.start("east")
        print(f"rejoin: {lab.run('rejoin')[1]['outcome']} after {time.monotonic() - began:.1f} s")
    while not (report := lab.run("report", "--operation", operation)[1])["stores_verified"]:
        time.sleep(0.5)
    print(f"verified after {time.monotonic() - began:.1f} s, of {len(planted)} planted: {report['counts']}")
    print(report["reason"])
for log in sorted(Path(lab.folder.logs).glob("west-auditor*")):
    for line in map(json.loads, filter(lambda line: line.startswith("{"), log.read_text().splitlines())):
        if line["time"] > began_at and "a second" in line["message"]:
            print(line["message"][:400])
