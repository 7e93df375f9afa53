"""Runs `siteswitch bench ARGS`, and prints last the steps of each failover and rejoin, and the benchmark's times.

python journal/repairing/steps.py emergency
"""

import contextlib
import io

import nodes

from siteswitch_lab.bench import base

measure, lines = base._measure, []


def noted(*arguments):
    with contextlib.redirect_stdout(io.StringIO()) as printed:
        judged, figures = measure(*arguments)
    lines.extend(line for line in printed.getvalue().splitlines() if line.startswith("@@"))
    lines.append(f"{judged.summary()['verdict']} {figures['findings']}")
    lines.append(" ".join(f"{name} {value}" for name, value in figures.items() if name.endswith("_seconds")))
    return judged, figures


base._measure = noted
if __name__ == "__main__":
    try:
        nodes.bench()
    finally:
        print("", *lines, sep="\n")
