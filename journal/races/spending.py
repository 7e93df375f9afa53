"""Samples where a test run's processor time goes, until that process ends.

    python spending.py PID

It counts the process's descendants, those that were orphaned included, by their role and by their lab. A child that
ends between two samples is counted with its parent, as its "children".
"""

import os
import re
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import psutil

ROLES = "keeper|scribe|auditor|controller|CassandraDaemon|garage_front|postgres|valkey|etcd|patroni|chromium|haproxy"
root, known, began = int(sys.argv[1]), {}, time.time()
by_role, by_lab, by_both, by_minute, loads = Counter(), Counter(), Counter(), Counter(), {}


def describe(pid):
    process = psutil.Process(pid)
    words = process.cmdline() or [process.name()]
    line = " ".join(Path(word).name for word in words)
    role = re.search(rf"{ROLES}", line) or re.search(r"-m \S+", line)
    lab = re.sub(r".*/pytest-\d+/|/run$", "", process.cwd())
    return role[0] if role else Path(words[0]).name, re.sub(r"/data/.*", "", lab)


while psutil.pid_exists(root) and psutil.Process(root).status() != psutil.STATUS_ZOMBIE:
    now, minute = {}, int(time.time() - began) // 60
    for pid in psutil.pids():
        with suppress(OSError):
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            now[pid] = int(fields[1]), int(fields[19]), *(sum(map(int, fields[at : at + 2])) for at in (11, 13))
    for pid in [pid for pid, old in known.items() if now.get(pid, (0, 0))[1] != old["started"]]:
        known[pid]["ended"] = True
    for pid in sorted((pid for pid in known if "ended" in known[pid]), key=lambda pid: -known[pid]["started"]):
        old = known.pop(pid)
        if old["parent"] in known:
            known[old["parent"]]["children"] += old["own"] + old["children"]
    for pid, (parent, started, own, children) in sorted(now.items(), key=lambda item: item[1][1]):
        if pid == root or pid in known or parent in known:
            with suppress(psutil.Error):
                old = known.get(pid) or {"started": started, "own": 0, "children": 0, "what": describe(pid)}
                role, lab = old["what"]
                for name, ticks in ((role, own - old["own"]), (f"children of {role}", children - old["children"])):
                    for counter, key in ((by_role, name), (by_lab, lab), (by_both, (name, lab)), (by_minute, minute)):
                        counter[key] += max(0, ticks) / 100
                known[pid] = old | {"parent": parent, "own": own, "children": max(children, old["children"])}
    loads[minute] = round(os.getloadavg()[0]), psutil.virtual_memory().available >> 30
    time.sleep(2)
for counter in (by_role, by_lab, by_both):
    print(*(f"{seconds:7.0f} s  {key}" for key, seconds in counter.most_common(30) if seconds > 2), "", sep="\n")
for minute, (load, free) in loads.items():
    print(f"minute {minute}: {by_minute[minute] / 60:.0f} cores, load {load}, {free} GiB free")
print(f"{by_role.total():.0f} s in all")
