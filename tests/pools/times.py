"""The longest tests start first, so that the workers end together.

`make times` brings times.json and cores.json up to date from the reports of the last `make test`.
"""

import json
import math
import statistics
import sys
from collections import Counter, defaultdict
from pathlib import Path
from xml.etree import ElementTree

import pytest

from pools import reserving
from pools.membership import group_of

RECORD = Path(__file__).with_name("times.json")
"""Seconds for each file's median test, and for each test that takes at least `SLOW_SECONDS`."""
SLOW_SECONDS = 10
OWN_LAB_SECONDS, OTHER_SECONDS = 90, 20
"""For a file with no record. These are high, since only a slow test that starts late costs time."""
PART_SECONDS = 240
"""A module that is marked `divisible` is cut into parts of at most about this, each with a lab of its own."""


def expected_seconds(item, recorded):
    has_its_own_lab = item.get_closest_marker("lab") and group_of(item) == item.nodeid
    in_a_new_file = OWN_LAB_SECONDS if has_its_own_lab else OTHER_SECONDS
    return recorded.get(item.nodeid, recorded.get(_file_of(item.nodeid), in_a_new_file))


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    recorded, groups = json.loads(RECORD.read_text()), defaultdict(list)
    for item in items:
        item.user_properties.append(("id", item.nodeid))
        groups[group_of(item)].append((item, expected_seconds(item, recorded)))
    parts = [part for group in groups.values() for part in (parts_of(group) if _is_divisible(group) else [group])]
    items.clear()
    for number, part in enumerate(sorted(parts, key=_seconds_of, reverse=True)):
        for item, _ in part:
            item.own_markers[:] = [mark for mark in item.own_markers if mark.name != "xdist_group"]
            item.add_marker(pytest.mark.xdist_group(number))
            items.append(item)


def parts_of(group):
    """Runs of about equal length, from a list of tests and their seconds."""
    whole, before, parts = _seconds_of(group), 0, defaultdict(list)
    for test, seconds in group:
        parts[(before + seconds / 2) * math.ceil(whole / PART_SECONDS) // (whole or 1)].append((test, seconds))
        before += seconds
    return list(parts.values())


def _is_divisible(group):
    return all(item.get_closest_marker("divisible") for item, _ in group)


def _seconds_of(group):
    return sum(seconds for _, seconds in group)


def refreshed(recorded, reports):
    """A file that is in none of the JUnit reports keeps its times, unless it is gone."""
    files = defaultdict(Counter)
    for report in reports:
        for case in ElementTree.parse(report).iter("testcase"):
            for id_ in case.iterfind("properties/property[@name='id']"):
                files[_file_of(id_.get("value"))][id_.get("value")] = float(case.get("time"))
    kept = {file for file in map(_file_of, recorded) if file not in files and Path(file).exists()}
    times = {name: seconds for name, seconds in recorded.items() if _file_of(name) in kept}
    for file, tests in files.items():
        times[file] = round(statistics.median_low(tests.values()), 1)
        times |= {name: round(seconds) for name, seconds in tests.items() if seconds >= SLOW_SECONDS}
    return times


def _file_of(name):
    return name.partition("::")[0]


def _write(file, record):
    file.write_text(json.dumps(record, indent=1, sort_keys=True) + "\n")


if __name__ == "__main__":
    reports = Path(sys.argv[1])
    _write(RECORD, refreshed(json.loads(RECORD.read_text()), reports.glob("*.xml")))
    cores = json.loads(reserving.RECORD.read_text()) | json.loads((reports / "cores.json").read_text())
    kept = {group: used for group, used in cores.items() if group == "stores_lab" or Path(_file_of(group)).exists()}
    _write(reserving.RECORD, kept)
