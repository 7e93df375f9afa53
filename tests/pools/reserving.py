"""A lab's tests wait until the cores that they were last seen to use are free, since the product's limits are short.

Each worker that is running tests has a file in one folder, named by its process id. Waiting workers go in turn.
"""

import json
import os
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import psutil
import pytest

from pools.membership import LOADED, group_of
from siteswitch_lab.folder import write_private
from siteswitch_lab.locks import locked

FOLDER_VARIABLE = "SITESWITCH_TEST_RESERVATIONS"
RECORD = Path(__file__).with_name("cores.json")
"""The cores that each group of tests used for three quarters of its time. `make times` brings it up to date."""
LOADED_CORES, OTHER_CORES = 4.8, 1.8
"""For a group with no record."""
SLACK_CORES = 0.3
"""For commands that end too soon to be sampled."""


class Reservation(NamedTuple):
    group: str
    cores: float
    folder: str
    """Where the worker's labs are."""


def held_in(folder):
    """By the worker's process id. One that has died holds nothing."""
    held = {}
    for file in folder.glob("*.json"):
        with suppress(FileNotFoundError):
            if psutil.pid_exists(pid := int(file.stem)):
                held[pid] = Reservation(*json.loads(file.read_text()))
    return held


def fits(cores, held, machine):
    """A group that is too large for the machine runs alone."""
    return not held or sum(each.cores for each in held) + cores <= machine


def cores_to_be_had():
    """This process's cores, less the share that a virtual machine's host has given to others since the last call."""
    return len(os.sched_getaffinity(0)) * (1 - psutil.cpu_times_percent().steal / 100)


def cores_of(item):
    guess = LOADED_CORES if LOADED & {item.path.parent.name, item.path.stem} else OTHER_CORES
    return json.loads(RECORD.read_text()).get(group_of(item), guess) + SLACK_CORES


def pytest_configure(config):
    """The variable must not reach a run that a test starts."""
    is_worker = hasattr(config, "workerinput")
    if is_worker and (folder := os.environ.pop(FOLDER_VARIABLE, None)):
        config.pluginmanager.register(Reserver(Path(folder)))


class Reserver:
    def __init__(self, folder):
        self._folder, self._file = folder, folder / f"{os.getpid()}.json"

    @pytest.hookimpl(wrapper=True, tryfirst=True)
    def pytest_runtest_protocol(self, item, nextitem):
        """The wait comes before the test's timeout begins."""
        if not self._file.exists():
            self._reserve(Reservation(group_of(item), cores_of(item), str(item.config._tmp_path_factory.getbasetemp())))
        try:
            return (yield)
        finally:
            if not nextitem or group_of(nextitem) != group_of(item):
                self._file.unlink()

    def _reserve(self, wanted):
        with locked(self._folder / "turn"):
            while not fits(wanted.cores, held_in(self._folder).values(), cores_to_be_had()):
                time.sleep(0.2)
            write_private(self._file, json.dumps(wanted))
