"""Runs `siteswitch bench ARGS`, and prints the steps of each failover and rejoin, and each node's CPU seconds in them.

Usage: python journal/repairing/nodes.py ARGS...
"""

import contextlib

import psutil

from siteswitch_lab.bench.cli import bench
from siteswitch_lab.bench.usage import cpu_seconds
from siteswitch_lab.judge.trial import Trial

command = Trial.command


def used(lab):
    seconds = {}
    for node in lab.nodes():
        with contextlib.suppress(psutil.Error):
            if pid := lab.pid(node.name):
                seconds[node.name] = cpu_seconds(pid)
    return seconds


def measured(trial, name, *args, **options):
    if name not in ("failover", "rejoin"):
        return command(trial, name, *args, **options)
    before, step, after = used(trial.lab), command(trial, name, *args, **options), used(trial.lab)
    print("@@", name, *(f"{part['name']}={part['seconds']:.2f};" for part in step.result.get("steps", [])))
    spent = {node: after[node] - before[node] for node in after.keys() & before.keys() if "web" not in node}
    print("@@", *(f"{node}={seconds:.1f}" for node, seconds in sorted(spent.items()) if seconds > 1), flush=True)
    return step


Trial.command = measured
if __name__ == "__main__":
    bench()
