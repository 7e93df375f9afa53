"""Holds the content store's replication back for 20,000 writes, and prints what catching up costs each process.

Usage: python journal/catching-up/copying.py LAB, on a lab from `siteswitch lab up --pages 20000 --media 100`.
"""

import sys
import tempfile
import time
from pathlib import Path

import psutil

from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import Workload
from siteswitch_lab.lab import Lab


def main() -> None:
    lab = Lab(sys.argv[1])
    names = ("west-auditor-0", "west-auditor-1", "west-content-0", "east-content-0")

    def used() -> list[float]:
        return [sum(psutil.Process(lab.pid(name)).cpu_times()[:2]) for name in names]

    with tempfile.TemporaryDirectory() as folder:
        pages = Workload(range(20_000), range(100), 1000, 0, file_share=0, delete_share=0, listing_share=0, zipf=None)
        trial = Trial(lab, Path(folder), pages, lambda _: None)
        trial.settle(drained=True)
        lab.stall("content")
        with trial.load():
            time.sleep(20)
        before, began = used(), time.monotonic()
        lab.unstall("content")
        behind = []
        while (keys := trial.status()["sites"]["west"]["stores"]["content"]["behind_keys"]) != 0:
            behind.append(keys)
            time.sleep(0.5)
        spent = {name: round(now - then, 1) for name, then, now in zip(names, before, used(), strict=True)}
        print(f"{time.monotonic() - began:.1f} s", spent, *behind[::2])


if __name__ == "__main__":
    main()
