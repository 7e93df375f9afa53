"""Runs the drill `saturated-link` on a link that records its queue, and prints who filled it and when.

    python journal/saturated-link/queue_trace.py run FOLDER [NODE]
    python journal/saturated-link/queue_trace.py show FOLDER [FROM_S TO_S]

The lab goes under $TMPDIR. NODE is frozen for 3 s, twice, while the witness is away, as a stalled disk would freeze it.
"""

import asyncio
import json
import os
import statistics
import sys
import threading
import time
from collections import Counter
from pathlib import Path

import uvloop

from siteswitch_lab import processes
from siteswitch_lab.drills.base import workload
from siteswitch_lab.drills.catalog import DRILLS
from siteswitch_lab.folder import Folder
from siteswitch_lab.judge import record, runs
from siteswitch_lab.link.network import Network
from siteswitch_lab.link.relay import End

SAMPLE_S = 0.02


def link(lab: str, out: str) -> None:
    network, sent, take = Network(Folder(lab)), Counter(), End.take
    pipe = network._pipes["east", "west"]

    def counted(end, limit):
        chunk = take(end, limit)
        sent[end] += len(chunk)
        return chunk

    async def sample():
        with Path(out).open("w", buffering=1) as file:
            while True:
                began = time.monotonic()
                await asyncio.sleep(SAMPLE_S)
                row = {"at": time.monotonic(), "flows": Counter(), "held": Counter(), "sent": Counter()}
                row["late"] = row["at"] - began - SAMPLE_S
                for caller in network._callers:
                    for end in (caller, caller.callee) if caller.callee else ():
                        if end.pipe is pipe:
                            name = "journal" if caller.target == "west-keeper-0" else caller.path.carries
                            row["flows"][name] += bool(end.held)
                            row["held"][name] += end._held_bytes
                            row["sent"][name] += sent[end]
                sent.clear()
                print(json.dumps(row), file=file)

    async def both():
        await asyncio.gather(network.serve(), sample())

    End.take = counted
    uvloop.run(both())


def run(out: Path, stalled: list[str]) -> None:
    out.mkdir(parents=True)
    launch, drill = processes.launch, next(drill for drill in DRILLS if drill.name == "saturated-link")

    def traced(folder, name, command, environment):
        if name == "link":
            command = [sys.executable, __file__, "link", str(folder.path), str(out / "link.jsonl")]
        launch(folder, name, command, environment)

    def script(trial):
        (out / "zero").write_text(str(time.monotonic() - trial.now()))
        for node in stalled:
            for at, fault in ((24, "pause"), (27, "resume"), (32, "pause"), (35, "resume")):
                threading.Timer(at, trial.fault, (fault, node)).start()
        drill.script(trial)

    processes.launch = traced
    with runs.lab_for(workload(100), None) as lab:
        judged = runs.run(lab, drill.name, script, workload(100), out, untested=drill.untested, tell=lambda _: None)
    print(judged.verdict, "at a load average of", round(os.getloadavg()[0]))
    show(out)


def show(out: Path, start: float = 0, end: float = 0) -> None:
    run = record.load(next(out.glob("*saturated-link*")))
    zero = float((out / "zero").read_text())
    rows = [json.loads(line) for line in (out / "link.jsonl").read_text().splitlines()[:-1]]
    pages = [call for call in run.calls if (call.method, call.kind) == ("PUT", "page")]
    print(*(step.name for step in run.steps if "p99" in step.name or "full link" in step.name), sep="\n")
    killed = next(step.start for step in run.steps if step.name == "kill")
    span = [row for row in rows if killed < row["at"] - zero < killed + 20]
    sent = sum((Counter(row["sent"]) for row in span), Counter())
    print("Without the witness, KB/s:", {name: round(size / 20_000) for name, size in sent.items()})
    for what, values in {
        "page writes, ms": [1000 * (call.end - call.start) for call in pages if killed < call.start < killed + 20],
        "connections queued": [sum(row["flows"].values()) for row in span],
        "bytes of journal queued": [row["held"].get("journal", 0) for row in span],
        "the link's own lateness, ms": [1000 * row["late"] for row in span],
    }.items():
        cuts = statistics.quantiles(values, n=100, method="inclusive")
        print(f"  {what}: median {cuts[49]:.0f}, p90 {cuts[89]:.0f}, p99 {cuts[98]:.0f}, most {max(values):.0f}")
    for tick in range(int(start * 5), int(end * 5)):
        at = killed + tick / 5
        part = [row for row in rows if at <= row["at"] - zero < at + 0.2]
        slowest = max((call.end - call.start for call in pages if at <= call.start < at + 0.2), default=0)
        line = f"{tick / 5:5.1f} page {slowest * 1000:4.0f} ms"
        for name in ("journal", "control", "rows", "content", "blobs") if part else ():
            flows, held = (max(row[what].get(name, 0) for row in part) for what in ("flows", "held"))
            rate = sum(row["sent"].get(name, 0) for row in part) / 200
            line += f" | {name} {flows:3} {held / 1000:4.0f}K {rate:4.0f}K/s"
        print(line)


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["link", lab, out]:
            link(lab, out)
        case ["run", out, *stalled]:
            run(Path(out).absolute(), stalled)
        case ["show", out, *span]:
            show(Path(out), *map(float, span))
