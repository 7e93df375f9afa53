"""CPU time by role, and latency, of variants that take turns under one unbroken load. See ../write-cost.md.

Usage: python variants.py LOAD [--edit FILE OLD NEW]... VARIANT...

It runs a lab from an edited copy of ./src. A variant is `BATCH=seconds` between the journal's entries, `REST=seconds`
between a follower's steps, `ONCE=0` to have both sites remove each body, or `SLACK=microseconds` for Cassandra's
timers. Several are joined by commas, each lasts until it is changed, and `same` changes nothing.
"""

import argparse
import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

KNOBS = """
import os, sys, threading, time
def _turn_knobs():
    while not time.sleep(1):
        with open("../../knobs") as file:
            knobs = dict(pair.split("=") for pair in file.read().split())
        for knob, module, name in (("BATCH", "scribe.term", "_BATCH_S"), ("REST", "journal.feed", "_REST_S"),
                                   ("ONCE", "auditor.sweep", "ONCE")):
            if knob in knobs and (loaded := sys.modules.get("siteswitch." + module)):
                setattr(loaded, name, float(knobs[knob]))
if os.getcwd().endswith("/run"):
    threading.Thread(target=_turn_knobs, daemon=True).start()
"""
ROLES = ("web", "content", "rows", "blobs", "auditor", "keeper", "scribe", "cache", "controller")


def threads(lab):
    """For each: its role and place, its name, its nanoseconds on a processor, and how often it has been run."""
    import psutil

    found = {}
    for node in lab.nodes():
        root = psutil.Process(lab.pid(node.name))
        for process in (root, *root.children(recursive=True)):
            for task in Path(f"/proc/{process.pid}/task").glob("*"):
                with contextlib.suppress(OSError):
                    used, _, runs = map(int, (task / "schedstat").read_text().split())
                    found[task.name] = (node.role, node.place), (task / "comm").read_text(), used, runs
    return found


def measure(options, scratch):
    from siteswitch_lab.bench.base import is_error, latency_by_kind_ms
    from siteswitch_lab.bench.steady import _stage_counts, _stage_figures
    from siteswitch_lab.judge.trial import Trial
    from siteswitch_lab.judge.workload import named_load
    from siteswitch_lab.lab import Lab

    knobs, spans = {}, []
    with Lab.up(scratch / "lab", pages=20_000, media=2_000) as lab:
        trial = Trial(lab, scratch, named_load(options.load, 20_000, 2_000, options.rate), lambda _: None)
        trial.expect(True, "a record needs a step")
        trial.settle()
        with trial._link_of_the_workload(), trial.load(stray_share=0):
            time.sleep(options.warm)
            for variant in options.variants:
                knobs |= dict(pair.split("=") for pair in variant.split(",") if "=" in pair)
                (scratch / "knobs").write_text(" ".join(map("=".join, knobs.items())))
                for task, ((role, _), *_) in threads(lab).items() if "SLACK" in variant else ():
                    with contextlib.suppress(OSError):
                        if role == "content":
                            Path(f"/proc/{task}/timerslack_ns").write_text(knobs["SLACK"] + "000")
                time.sleep(2)
                stages, before, start = _stage_counts(trial), threads(lab), trial.now()
                time.sleep(options.seconds)
                after, end, cores, runs = threads(lab), trial.now(), Counter(), 0
                for task, (role, name, used, count) in after.items():
                    *_, used_before, count_before = before.get(task, (0, 0))
                    cores[("compiler", "") if "Compiler" in name else role] += (
                        (used - used_before) / 1e9 / (end - start)
                    )
                    runs += (count - count_before) / (end - start) * (role[0] == "content")
                spans.append((variant, start, end, cores, runs, _stage_figures(_stage_counts(trial) - stages)))
    writes = [call for call in trial.calls() if call.method != "GET"]
    print("cores", *ROLES, "| Cassandra's wake-ups | page p50 p99, errors | intent content rows: mean/p99")
    for variant, start, end, cores, runs, stages in spans:
        own = [call for call in writes if start <= call.start <= end]
        by_role = ("+".join(f"{n:.2f}" for role_, n in sorted(cores.items()) if role_[0] == role) for role in ROLES[:5])
        rest = (f"{sum(n for role_, n in cores.items() if role_[0] == role):.2f}" for role in ROLES[5:])
        page = latency_by_kind_ms(own)["page"]
        print(variant, f"{cores.total():.2f}", *by_role, *rest, f"| {runs:.0f} |", page["p50"], page["p99"], end=" ")
        print(
            sum(map(is_error, own)),
            "|",
            *("/".join(map(str, stages[s].values())) for s in ("intent", "content", "rows")),
        )


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("load")
    parser.add_argument("variants", nargs="+")
    parser.add_argument("--edit", nargs=3, action="append", default=[])
    for name, default in (("rate", 2000), ("warm", 45), ("seconds", 10)):
        parser.add_argument(f"--{name}", type=float, default=default)
    options = parser.parse_args()
    if scratch := os.environ.get("SCRATCH"):
        return measure(options, Path(scratch))
    with tempfile.TemporaryDirectory() as scratch:
        source = shutil.copytree("src", Path(scratch) / "src")
        (Path(scratch) / "knobs").touch()
        with (source / "siteswitch/__init__.py").open("a") as file:
            file.write(KNOBS)
        once = (
            "siteswitch/auditor/sweep.py",
            "if self._trails_writer()",
            "if globals().get('ONCE', 1) and self._trails_writer()",
        )
        for name, old, new in (once, *options.edit):
            (source / name).write_text((source / name).read_text().replace(old, new))
        return subprocess.call(
            [sys.executable, *sys.argv], env=os.environ | {"PYTHONPATH": str(source), "SCRATCH": scratch}
        )


if __name__ == "__main__":
    sys.exit(main())
