"""Runs `siteswitch bench pause ARGS`, and prints when each kind of write stopped and began again in each switch.

    python journal/the-drain/edges.py pause --switches 6 --pages 10000 --no-patroni

Times are in milliseconds after the new epoch opened. For each kind they are the last answer at the old site, and the
first and the fifth at the new. Then come the old scribe's fence, the last rounds, and the last drain's slowest batches.
"""

import json
import re
import time

from siteswitch_lab.bench import base
from siteswitch_lab.bench.cli import bench
from siteswitch_lab.judge.pauses import kind_of

measure, lines = base._measure, []


def ms(seconds):
    return round(1000 * float(seconds))


def traced(lab, name, planned, folder):
    def script(trial):
        nonlocal zero
        zero = time.time() - trial.now()
        return planned.script(trial)

    zero = 0
    judged, figures = measure(lab, name, base.Benchmark(**vars(planned) | {"script": script}), folder)
    logs = lab.folder.path / "logs"
    said = [json.loads(line) for log in logs.glob("*scribe*.log") for line in log.open() if line[0] == "{"]
    writes = [call for call in base.load_writes(judged.record) if call.acknowledged]
    story = []
    for line in sorted(said, key=lambda line: line["time"]):
        at, message = line["time"] - zero, line["message"]
        if found := re.match(r"drained a round in ([\d.]+)", message):
            story.append(str(ms(found[1])))
        elif found := re.match(r"fenced in ([\d.]+) s, and settled (\d+) writes in ([\d.]+)", message):
            fenced_at, fence = at, f"{ms(found[1])}+{ms(found[3])}"
        elif " fenced in " in message:
            story = story[-2:] + [f"{store[0]}{ms(took)}" for store, took in re.findall(r"'(\w+)': ([\d.]+)", message)]
        elif found := re.match(r"opened epoch (\d+) \(switch", message):
            edges = []
            for kind in ("page", "media", "delete"):
                ends = sorted((call.end - at, call.epoch) for call in writes if kind_of(call) == kind)
                last = max(end for end, epoch in ends if epoch == int(found[1]) - 1)
                firsts = [end for end, epoch in ends if epoch == int(found[1])]
                edges.append(f"{kind[0]} {ms(last)} {ms(firsts[0])} {ms(firsts[4])}")
            lines.append(f"{', '.join(edges)}; fence {fence} at {ms(fenced_at - at)}; {' '.join(story)}")
            story = []
    errors = [
        line for log in logs.glob("*rows*.log") for line in log.open() if "deadlock" in line or "duplicate" in line
    ]
    lines.append(f"{len(errors)} deadlocks and duplicates; unserved {figures['writes_unserved']}")
    lines.append(f"{judged.summary()['verdict']} {figures['pause_seconds']} {figures['command_seconds']}")
    lines.append(f"median {figures['pause']['median']}")
    return judged, figures


base._measure = traced
if __name__ == "__main__":
    try:
        bench()
    finally:
        print("", *lines, sep="\n")
