"""Runs one pytest for each pool, with the arguments given, and adds up their reports."""

import json
import os
import shutil
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple
from xml.etree import ElementTree

import psutil
from pytest import ExitCode

from pools import reserving, spending
from siteswitch_lab.plan import CORES_VARIABLE

REPORTS = Path("build/tests")
RESERVATIONS = REPORTS / "reservations"
LABS_SHARE_OF_CORES = 25 / 32
CORES_PER_LAB, BYTES_PER_LAB = 1.75, 5 << 30
"""These size the workers for the lightest labs. Each also waits for the cores that its tests need."""
LEAST_CORES_TO_DIVIDE = 8
MESSAGE_CHARACTERS = 1000
MEMORY, MEMORY_FOR_DISKS = "/dev/shm", 64 << 30
"""Labs that share one disk stall on each other's syncs. No test loses by this, as `kill` spares the page cache."""


class Pool(NamedTuple):
    name: str
    markers: str
    cores: list[int]
    workers: int
    environment: tuple[str, ...] = ()

    def command(self, arguments):
        return [
            *("env", *self.environment),
            *("taskset", "--cpu-list", ",".join(map(str, self.cores)), sys.executable, "-m", "pytest"),
            *("-m", self.markers, f"-n{self.workers}", "--dist=loadgroup", "--no-loadscope-reorder"),
            f"--junit-xml={REPORTS / self.name}.xml",
            *arguments,
        ]


def divide(cores, free_bytes, labs_at_once=None):
    """A small machine gives each pool every core, in its turn."""
    ours = theirs = cores
    if len(cores) >= LEAST_CORES_TO_DIVIDE:
        border = int(len(cores) * LABS_SHARE_OF_CORES)
        ours, theirs = cores[:border], cores[border:]
    fitting = min(int(len(cores) * LABS_SHARE_OF_CORES / CORES_PER_LAB), free_bytes // BYTES_PER_LAB)
    labs = Pool("labs", "lab and not long", ours, labs_at_once or max(1, fitting))
    return labs, Pool("others", "not lab and not long", theirs, len(theirs))


def has_memory_for_disks():
    """Some tests install programs there, and run them."""
    room = min(psutil.virtual_memory().available, shutil.disk_usage(MEMORY).free)
    return room >= MEMORY_FOR_DISKS and not os.statvfs(MEMORY).f_flag & os.ST_NOEXEC


def run(labs, others, arguments):
    """Both exit codes. The second pool's output waits for the first to end."""
    log, spent, at_once = REPORTS / f"{others.name}.log", spending.Spending(RESERVATIONS), labs.cores != others.cores
    with log.open("w") as output, subprocess.Popen(labs.command(arguments)) as first:
        start_second = partial(subprocess.Popen, others.command(arguments), stdout=output, stderr=output)
        second = at_once and start_second()
        while first.poll() is None:
            if second and second.poll() is not None:
                share_out(first, labs.cores + others.cores)
            spent.sample()
            time.sleep(spending.SAMPLE_SECONDS)
        code = (second or start_second()).wait()
    (REPORTS / "cores.json").write_text(json.dumps(spent.cores()))
    print(log.read_text(), end="")
    return [first.returncode, code]


def share_out(pool, cores):
    """The labs that start from now on have these."""
    with suppress(psutil.NoSuchProcess):
        for worker in psutil.Process(pool.pid).children():
            worker.cpu_affinity(cores)


def closing_lines():
    """The failures of both pools come last, so that the end of a long log names them."""
    counts, failures = Counter(), []
    for report in sorted(REPORTS.glob("*.xml")):
        for case in ElementTree.parse(report).iter("testcase"):
            faults = [child for child in case if child.tag in {"failure", "error"}]
            counts["failed" if faults else "passed" if case.find("skipped") is None else "skipped"] += 1
            failures += [describe(case, fault) for fault in faults[:1]]
    return "\n".join([*failures, f"{counts['passed']} passed, {counts['failed']} failed"])


def describe(case, fault):
    where = (fault.text or "").rstrip().rpartition("\n")[2]
    message = fault.get("message", "")[:MESSAGE_CHARACTERS]
    return f"FAILED {case.get('classname')}::{case.get('name')}\n{where}\n{message}"


def exit_code(codes):
    """One pool may be empty, but not both."""
    return max(
        (abs(code) for code in codes if code != ExitCode.NO_TESTS_COLLECTED), default=ExitCode.NO_TESTS_COLLECTED
    )


def main():
    os.environ.pop("PYTHONPATH", None)  # It led Python here. The labs' processes must not import from tests/.
    cores = sorted(os.sched_getaffinity(0))
    os.environ.setdefault(CORES_VARIABLE, str(len(cores)))
    labs, others = divide(cores, psutil.virtual_memory().available, int(os.environ.get("WORKERS") or 0))
    if has_memory_for_disks():
        labs = labs._replace(environment=(f"TMPDIR={MEMORY}",))
    for pool in (labs, others):
        share = f"up to {pool.workers} at once, on {len(pool.cores)} of {len(cores)} cores"
        print(f"{pool.name}: {share}", *pool.environment, sep=", with ", flush=True)
    shutil.rmtree(REPORTS, ignore_errors=True)
    RESERVATIONS.mkdir(parents=True)
    labs = labs._replace(environment=(*labs.environment, f"{reserving.FOLDER_VARIABLE}={RESERVATIONS.absolute()}"))
    codes = run(labs, others, sys.argv[1:])
    print(closing_lines())
    return exit_code(codes)


if __name__ == "__main__":
    sys.exit(main())
