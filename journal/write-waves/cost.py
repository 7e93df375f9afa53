"""usage: cost.py LAB RATE [LOAD] [PY_SPY]. Each role's processor time for a write, less its idle cost.

With the path of py-spy, it also prints where the writer's first web process spends its time.
"""

import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import msgspec

from siteswitch_lab.bench.usage import cpu_seconds
from siteswitch_lab.judge import clients
from siteswitch_lab.judge.client import Target
from siteswitch_lab.judge.record import Call
from siteswitch_lab.judge.workload import named_load
from siteswitch_lab.lab import Lab

WARM_S, SECONDS = 6, 15


def spent(lab, seconds):
    def used():
        total = Counter()
        for node in lab.nodes():
            total[f"{node.place[0]}.{node.role}"] += cpu_seconds(pid) if (pid := lab.pid(node.name)) else 0
        return total

    before = used()
    time.sleep(seconds)
    return Counter({role: value / seconds for role, value in (used() - before).items()})


def show_profile(path):
    leaves, within = Counter(), Counter()
    for stack, _, count in (line.rpartition(" ") for line in path.read_text().splitlines()):
        frames = [re.sub(r"\((?:.*/)?(\w+/\w+)\.py.*", r"\1", frame) for frame in stack.split(";")]
        leaves[frames[-1]] += int(count)
        within.update(dict.fromkeys(frames, int(count)))
    for title, counts, many in (("itself", leaves, 25), ("with its calls", within, 70)):
        print(title, "; ".join(f"{count / leaves.total():.1%} {name}" for name, count in counts.most_common(many)))


def main(folder, rate, load="standard", spy=""):
    lab, rate, scratch = Lab(folder), float(rate), Path(tempfile.mkdtemp(dir=folder))
    target = Target({site: about["urls"] for site, about in lab.info()["sites"].items()}, time.monotonic(), 0)
    workload, idle = named_load(load, 20_000, 2_000, rate, stray_share=0, seed=int(time.time())), spent(lab, 3)
    with clients.generate(target, workload, "east", scratch / "calls"):
        time.sleep(WARM_S)
        start, busy, end = target.now(), spent(lab, SECONDS), target.now()
        if spy:
            words = ["-f", "raw", "-r", "199", "--gil", "--nonblocking", "--nolineno", "-d", str(SECONDS)]
            words += ["-o", scratch / "profile", "-p", str(lab.pid("east-web-0"))]
            subprocess.run([spy, "record", *words], check=False, capture_output=True)
            show_profile(scratch / "profile")
    lines = (line for path in scratch.glob("calls*") for line in path.read_bytes().splitlines() if line[:1] == b"[")
    calls = (msgspec.json.decode(line, type=Call) for line in lines)
    writes = [call for call in calls if call.method != "GET" and start <= call.start < end]
    took = sorted(c.end - c.start for c in writes if c.acknowledged and c.method == "PUT" and c.kind == "page")
    p50, p99 = (1000 * took[int(share * len(took))] for share in (0.5, 0.99))
    each = {role: round(1000 * cores * (end - start) / len(writes), 2) for role, cores in (busy - idle).items()}
    print(f"load {os.getloadavg()[0]:.0f}: {sum(each.values()):.2f} ms, p50 {p50:.0f}, p99 {p99:.0f}", each)
    print(dict(Counter(call.status for call in writes)))


if __name__ == "__main__":
    main(*sys.argv[1:])
