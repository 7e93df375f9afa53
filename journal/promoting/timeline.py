"""Runs `siteswitch bench ARGS` with the harness's calls timed, and prints a timeline of each failover and rejoin.

Usage: python journal/promoting/timeline.py FOLDER ARGS...

Each line is one call of one process, or several: when the first began and the last ended, in seconds after the command,
how many there were, and the sum of their times. FOLDER gets every call.
"""

import contextlib
import functools
import inspect
import os
import pkgutil
import runpy
import signal
import sys
import time
import traceback
from collections import defaultdict
from pathlib import Path

TIMED = """
operations.failover:_check_failover operations.failover:_report scribe.scribe:Scribe._seal
scribe.promotion:Promotion.run scribe.promotion:Promotion._take scribe.promotion:Promotion._decide
scribe.office:Office._open_fence scribe.term:Term.make_safe scribe.term:Term.lose journal.client:Journal.read
protocol.ledger:Ledger.feed stores.sharded:Stores.holds stores.sharded:Stores.evict stores.sharded:Stores.advance
stores.sharded:Stores.proven_marks stores.postgres.rows:PostgresRows.strand stores.postgres.rows:PostgresRows.apply
stores.postgres.rows:PostgresRows.heads stores.postgres.casebook:PostgresCasebook.record
stores.postgres.casebook:PostgresCasebook.findings operations.report.write:read_window
operations.report.window:WindowReader.read operations.hand:Hand.handle
operations.report.examine:missing_bodies operations.report.write:report_vanished operations.run:Run.count
operations.rejoin:await_peer operations.rejoin:usable_peer operations.rejoin:repair_all operations.rejoin:reconcile
"""


def timed(name, function, log):
    def note(began, cpu):
        log.write(f"{name} {began:.4f} {time.monotonic():.4f} {time.process_time() - cpu:.4f}\n")

    async def waiting(*args, **options):
        began, cpu = time.monotonic(), time.process_time()
        try:
            return await function(*args, **options)
        finally:
            note(began, cpu)

    def plain(*args, **options):
        began, cpu = time.monotonic(), time.process_time()
        try:
            return function(*args, **options)
        finally:
            note(began, cpu)

    return functools.wraps(function)(waiting if inspect.iscoroutinefunction(function) else plain)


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
    log = path.open("a", buffering=1)
    if "PROFILE" in os.environ:
        sample(path.with_suffix(".stacks"))
    for name in TIMED.split():
        module, _, inside = name.partition(":")
        *owners, last = inside.split(".")
        with contextlib.suppress(AttributeError):  # It runs on older commits too.
            owner = pkgutil.resolve_name(f"siteswitch.{module}:{'.'.join(owners)}")
            setattr(owner, last, timed(inside, getattr(owner, last), log))
    runpy.run_module("siteswitch", run_name="__main__")


def show(folder, began, ended):
    calls = defaultdict(list)
    for path in folder.glob("*.calls"):
        for name, *times in map(str.split, path.read_text().splitlines()):
            if len(times) == 3 and began <= float(times[0]) <= ended:
                calls[path.stem, name].append([float(value) for value in times])
    for (node, name), spans in sorted(calls.items(), key=lambda item: (item[0][0], min(item[1]))):
        first, last = min(spans)[0] - began, max(end for _, end, _ in spans) - began
        total = sum(end - start for start, end, _ in spans)
        cpu = f" (CPU {spans[0][2]:.2f})" if len(spans) == 1 else ""
        if total > 0.02:
            print(f"@@ {node:18} {name:28} {first:6.2f} to {last:6.2f} {len(spans):5} x {total:7.2f}{cpu}", flush=True)


def measure(folder):
    from lost_rows import lost_rows

    from siteswitch_lab.bench.cli import bench
    from siteswitch_lab.judge.trial import Trial
    from siteswitch_lab.servers.product import Harness

    prepare, command = Harness.prepare, Trial.command

    def traced(server):
        words = prepare(server)
        if server.node.role == "keeper":
            return words
        return [words[0], str(Path(__file__).resolve()), str(folder / f"{server.node.name}.calls"), *words[3:]]

    def measured(trial, name, *args, **options):
        began, step = time.monotonic(), command(trial, name, *args, **options)
        if name in ("failover", "rejoin"):
            steps = (f"{part['name']}={part['seconds']:.2f};" for part in step.result.get("steps", []))
            print("@@", name, f"at {began:.4f}:", *steps)
            show(folder, began, time.monotonic())
        return step

    folder.mkdir(parents=True, exist_ok=True)
    Harness.prepare, Trial.command = traced, measured
    bench.add_command(lost_rows)
    bench()


if __name__ == "__main__":
    target = Path(sys.argv.pop(1)).resolve()
    (serve if target.suffix == ".calls" else measure)(target)
