"""Runs `siteswitch bench ARGS` with the harness's calls timed, and prints a timeline of each failover and rejoin.

Usage: python journal/promoting/timeline.py FOLDER ARGS...

Each line is one call of one process, or several: when the first began and the last ended, in seconds after the command,
how many there were, and the sum of their times. FOLDER gets every call.
"""

import functools
import importlib
import inspect
import os
import runpy
import signal
import sys
import threading
import time
import traceback
from collections import Counter, defaultdict
from pathlib import Path

TIMED = """
operations recovery replication scribe.promotion scribe.scribe scribe.office scribe.election stores.sharded
site.wholeness stores.postgres.rows stores.postgres.casebook stores.casebooks controller journal.client site
"""
"""Every coroutine function of these modules and packages."""
MOST_A_SECOND = 300


def timed(name, function, log):
    counts = Counter()

    @functools.wraps(function)
    async def waiting(*args, **options):
        began = time.monotonic()
        try:
            return await function(*args, **options)
        finally:
            counts[int(began)] += 1
            if counts[int(began)] < MOST_A_SECOND:
                log.write(f"{name} {began:.4f} {time.monotonic():.4f}\n")

    return waiting


def sample(path):
    """With PROFILE set, each process also logs its stacks, weighed by the CPU time since the last."""
    log, last = path.open("a", buffering=1), time.thread_time()

    def note(_, frame):
        nonlocal last
        stack = [f"{Path(f.f_code.co_filename).stem}:{f.f_code.co_qualname}" for f, _ in traceback.walk_stack(frame)]
        os.write(log.fileno(), f"{time.monotonic():.4f} {time.thread_time() - last:.4f} {' '.join(stack)}\n".encode())
        last = time.thread_time()

    signal.signal(signal.SIGPROF, note)
    signal.setitimer(signal.ITIMER_PROF, 0.004, 0.004)


def serve(path):
    log, wrapped = path.open("a"), {}
    threading.Thread(target=lambda: [log.flush() for _ in iter(lambda: time.sleep(0.5), 0)], daemon=True).start()
    if "PROFILE" in os.environ:
        sample(path.with_suffix(".stacks"))
    importlib.import_module("siteswitch.node.process")
    for name in ("auditor.auditor", "scribe.scribe", "controller.controller", "stores.postgres.casebook"):
        importlib.import_module(f"siteswitch.{name}")
    modules = [module for name, module in sys.modules.items() if name.startswith("siteswitch.")]
    prefixes = tuple(f"siteswitch.{name}" for name in TIMED.split())
    for owner in modules + [c for m in modules for c in vars(m).values() if inspect.isclass(c)]:
        for name, function in list(vars(owner).items()):
            if inspect.iscoroutinefunction(function) and function.__module__.startswith(prefixes):
                label = f"{function.__module__.rpartition('.')[2]}:{function.__qualname__}"
                if function not in wrapped and not hasattr(function, "__wrapped__"):
                    wrapped[function] = timed(label, function, log)
                setattr(owner, name, wrapped.get(function, function))
    runpy.run_module("siteswitch", run_name="__main__")


def show(folder, began, ended):
    calls = defaultdict(list)
    for path in folder.glob("*.calls"):
        for name, *times in map(str.split, path.read_text().splitlines()):
            if len(times) == 2 and began <= float(times[0]) <= ended:
                calls[path.stem, name].append([float(value) for value in times])
    for (node, name), spans in sorted(calls.items(), key=lambda item: (item[0][0], min(item[1]))):
        first, last = min(spans)[0] - began, max(end for _, end in spans) - began
        if (total := sum(end - start for start, end in spans)) > 0.02:
            print(f"@@ {node:18} {name:44} {first:6.2f} to {last:6.2f} {len(spans):5} x {total:7.2f}", flush=True)


def measure(folder):
    from lost_rows import lost_rows, quick

    from siteswitch_lab.bench.cli import bench
    from siteswitch_lab.bench.usage import cpu_seconds
    from siteswitch_lab.judge.trial import Trial
    from siteswitch_lab.servers.product import Harness

    prepare, command, spans = Harness.prepare, Trial.command, []

    def traced(server):
        words = prepare(server)
        if server.node.role == "keeper":
            return words
        return [words[0], str(Path(__file__).resolve()), str(folder / f"{server.node.name}.calls"), *words[3:]]

    def used(lab):
        return Counter({node.name: cpu_seconds(pid) for node in lab.nodes() if (pid := lab.pid(node.name))})

    def measured(trial, name, *args, **options):
        before, began, step = used(trial.lab), time.monotonic(), command(trial, name, *args, **options)
        if name in ("failover", "rejoin", "reconcile", "switch"):
            steps = " ".join(f"{part['name']}={part['seconds']:.2f};" for part in step.result.get("steps", []))
            title = f"## {name} at {began:.4f}, {step.end - step.start:.2f} s: {steps} {step.result.get('counts')}"
            spans.append((title, began, time.monotonic()))
            print(title, f"load average {os.getloadavg()[0]:.0f}")
            print("## CPU:", *(f"{n}={s:.1f}" for n, s in (used(trial.lab) - before).most_common() if s > 0.1))
        return step

    folder.mkdir(parents=True, exist_ok=True)
    Harness.prepare, Trial.command = traced, measured
    bench.add_command(lost_rows)
    bench.add_command(quick)
    try:
        bench()
    finally:
        for title, began, ended in spans:
            print(title)
            show(folder, began, ended)


if __name__ == "__main__":
    target = Path(sys.argv.pop(1)).resolve()
    (serve if target.suffix == ".calls" else measure)(target)
