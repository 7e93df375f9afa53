"""A failed test's report says what its labs and the machine were doing, since CI keeps no files."""

import shutil
import subprocess
import sys
import time
from collections import deque
from pathlib import Path

import pytest

from siteswitch_lab.folder import Folder

LINES_OF_EACH_LOG, LONGEST_LINE = 6, 300
COMMAND_SECONDS = 30
_BEGAN = pytest.StashKey[float]()


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_protocol(item):
    item.stash[_BEGAN] = time.time()


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    report = yield
    # A timeout raises what `pytest.fail` does, and is no open bug's expected failure.
    if hasattr(report, "wasxfail") and call.excinfo and str(call.excinfo.value).endswith("from pytest-timeout."):
        del report.wasxfail
        report.outcome = "failed"
    if report.failed:
        base = item.config._tmp_path_factory.getbasetemp()
        report.sections.append(("The machine's pressure", _pressure(base)))
        if item.get_closest_marker("lab"):
            report.sections.extend(_labs(base, item.stash[_BEGAN]))
    return report


def _pressure(base):
    files = [Path("/proc/loadavg"), *(Path("/proc/pressure", name) for name in ("cpu", "io", "memory"))]
    lines = [f"{file.name}: {line}" for file in files if file.exists() for line in file.read_text().splitlines()]
    return "\n".join([*lines, f"disk: {shutil.disk_usage(base).free >> 30} GiB free"])


def _labs(base, began):
    """The labs that this worker has running, and the logs that a lab or a drill has left since the test began."""
    for logs in [*base.glob("*/logs"), *base.glob("*/*/logs"), *base.glob("*/runs/*/logs")]:
        if logs != logs.resolve():
            continue  # pytest's link to the newest folder of a name.
        folder, files = Folder(logs.parent), sorted(logs.glob("*.log"))
        running = folder.ready.exists() and not folder.stopped.exists()
        if running and not folder.plan.options.stores_only:
            for command in ("status", "check"):
                yield f"siteswitch {command}, in {folder.path}", _output_of(command, folder)
        if running or any(file.stat().st_mtime >= began for file in files):
            yield f"The ends of {logs}", "".join(map(_end_of, files))


def _output_of(command, folder):
    words = ["timeout", "--verbose", str(COMMAND_SECONDS), sys.executable, "-m", "siteswitch", "-c", folder.config]
    return subprocess.run([*words, command], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout


def _end_of(log):
    with log.open(errors="replace") as lines:
        return "".join(f"{log.stem}: {line.rstrip()[:LONGEST_LINE]}\n" for line in deque(lines, LINES_OF_EACH_LOG))
