"""A cell loses its primary and its auditor while its replica is slow. It prints that cell's page writes in each span.

python lost_primary.py STOPPED_S RUNNING_S [READS_PER_WRITE]    The replica also has only one processor.
"""

import os
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from siteswitch.protocol.shares import homes
from siteswitch_lab import processes
from siteswitch_lab.bench.base import is_error, latency_ms
from siteswitch_lab.judge import runs
from siteswitch_lab.judge.pauses import gaps
from siteswitch_lab.judge.workload import named_load
from siteswitch_lab.servers.patroni import Patroni

stopped_s, running_s, reads = (*map(float, sys.argv[1:]), 2.5)[:3]
spans = {}


def measure(trial, name, seconds):
    began = trial.now()
    time.sleep(seconds)
    spans[name] = began, trial.now()


def script(trial):
    members = [Patroni(trial.lab.folder, node) for node in trial.lab.folder.plan.shard("east", 0)]
    primary, replica = sorted(members, key=lambda member: member.node.name != members[0].leader())
    for pid in processes.family(replica.roots()):
        with suppress(ProcessLookupError):
            os.sched_setaffinity(pid, {max(os.sched_getaffinity(0))})
    with trial.load():
        measure(trial, "healthy", 4)
        with trial.lab.fitful(replica.node.name, stopped_s, running_s):
            measure(trial, "slow replica", 8)
            trial.fault("kill", primary.node.name, "east-auditor-0")
            measure(trial, "lost primary", 25)
        trial.fault("start", primary.node.name, "east-auditor-0")
        measure(trial, "back", 8)
    trial.settle()
    for member in members:
        lines = trial.lab.log(member.node.name).read_text().splitlines()
        print(*{line[24:90] for line in lines if "WARNING: " in line and ("This " in line or "takes over" in line)})


if __name__ == "__main__":
    workload = named_load("standard", 4000, 200, 100, reads_per_write=reads)
    options = {"content": False, "shards": 2, "cells": True, "relays": 2}
    with runs.lab_for(workload, None, "ha", **options) as lab, tempfile.TemporaryDirectory() as to:
        judged = runs.run(lab, "lost-primary", script, workload, Path(to), tell=lambda _: None)
    puts = [call for call in judged.record.calls if call.method == "PUT" and call.kind == "page"]
    for name, span in spans.items():
        within = [call for call in puts if span[0] < call.end < span[1] and not homes(("page", call.key), 2, 1)[0]]
        gap = max(b - a for a, b in gaps(sorted(call.end for call in within if call.acknowledged), span))
        print(name, latency_ms(within), f"gap {gap:.2f} s, {sum(map(is_error, within))} of {len(within)} failed")
    print("failed rules:", [verdict.name for verdict in judged.verdicts if verdict.verdict == "fail"])
