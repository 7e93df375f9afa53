"""`bench carried` as far as its report, with few pages loaded and no survey. So the checker does not judge it.

Usage: short.py stall|outage
"""

import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from siteswitch_lab.drills.base import stall
from siteswitch_lab.judge import runs
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import named_load
from siteswitch_lab.link.conditions import COPIED_STORES

KEYS = 110_000


def fail_over(trial):
    step = trial.failover()
    parts = {part["name"]: round(part["seconds"], 2) for part in step.result["steps"]}
    found = Counter(line.finding for line in trial.report(step).findings)
    print(sys.argv[1], f"{step.end - step.start:.2f} s", parts, dict(found))


def main(trouble):
    workload = named_load("standard", KEYS + 100, KEYS // 15, 2000)
    with runs.lab_for(workload, None, pages=1000, carry_bytes=262144) as lab, tempfile.TemporaryDirectory() as folder:
        trial = Trial(lab, Path(folder), workload, lambda _: None)
        trial.settle(drained=True)
        stores = [node.name for node in lab.nodes("west") if node.role in COPIED_STORES]
        with trial.load(zipf=None):
            time.sleep(4)
            stall(trial, *COPIED_STORES) if trouble == "stall" else trial.fault("kill", *stores)
            time.sleep(30)
            trial.fault("kill", "east")
            if trouble == "stall":
                return fail_over(trial)
        trial.fault("start", *stores)
        trial.wait_for_stores("west")
        with trial.load(pages=range(KEYS, KEYS + 100), file_share=0):
            return fail_over(trial)


if __name__ == "__main__":
    main(sys.argv[1])
