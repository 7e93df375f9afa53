"""Counts the connections to east's primaries in a lab of 13 cells, under load and after they have all been frozen."""

import collections
import contextlib
import re
import tempfile
import threading
import time
from pathlib import Path

import psutil
import tomli_w

from siteswitch_lab.lab import Lab
from siteswitch_lab.plan import SITES
from siteswitch_lab.scale import loopback
from siteswitch_lab.scale.course import Course, conduct
from siteswitch_lab.scale.power import Loopback

CELLS = 13


def inventory(hosts):
    machines = [["keeper", "scribe", "controller", "relay", "content", "blobs"]]
    machines += [["web", "cache", "auditor", "rows"] * CELLS + ["reader"]]
    listed = [{"names": [next(hosts)], "place": "witness", "roles": ["keeper"]}]
    listed += [{"names": [next(hosts)], "place": s, "roles": [*roles, "meter"]} for s in SITES for roles in machines]
    data = {"shards": CELLS, "pages": 13_000, "media": 13_000, "pages_list_files": True}
    return tomli_w.dumps({"format": 1, "cells": True, **data, "hosts": listed})


def watch(plan, most, over):
    shards = {(node.host, node.port()): node.index for node in plan.select("east", "rows")}
    webs = {(node.host, node.port()) for node in plan.select("east", "web")}
    loaded = 0
    while not over.wait(1):
        counts, sockets = collections.Counter(), psutil.net_connections("tcp4")
        for one in (one for one in sockets if tuple(one.raddr) in shards and one.pid):
            with contextlib.suppress(psutil.Error, TypeError):
                who = re.search(r"((?:east|west)-[a-z]+)-(\d+)", " ".join(psutil.Process(one.pid).cmdline()))
                shard = shards[tuple(one.raddr)]
                own = "own " * (int(who[2]) == shard and who[1].endswith(("web", "auditor")))
                counts.update([(shard, own + who[1]), (shard, "all")])
        for (shard, who), count in counts.items():
            seen = most["after the stall" if loaded >= 15 else "before", "shards 0-2" if shard < 3 else "the others"]
            seen[who] = max(seen[who], count)
        loaded += sum(tuple(one.raddr) in webs and one.status == "ESTABLISHED" for one in sockets) > 3 * CELLS
        if loaded == 15:
            servers = [psutil.Process(pid) for pid in {s.pid for s in sockets if tuple(s.laddr) in shards and s.pid}]
            for act in (psutil.Process.suspend, psutil.Process.resume):
                for server in servers:
                    with contextlib.suppress(psutil.Error):
                        act(server)
                time.sleep(4 * (act is psutil.Process.suspend))
            loaded += 1


if __name__ == "__main__":
    most, over = collections.defaultdict(collections.Counter), threading.Event()
    with loopback.machines(inventory) as (scratch, plan), tempfile.TemporaryDirectory() as record:
        threading.Thread(target=watch, args=(plan, most, over), daemon=True).start()
        (power := Loopback(scratch)).switch("on", sorted({node.host for node in plan.nodes}))
        course = Course(150, ("steady", "switches"), 2000, steady_s=15, switches=2)
        conduct(Lab(scratch / str(plan.here)), Path(record), course, power)
        over.set()
        print(Path(record, "run.json").read_text()[:900])
    for when, seen in sorted(most.items()):
        print(*when, dict(seen))
