"""The longest tests start first, so that the workers end together.

`make times` brings times.json up to date from the reports of the last `make test`.
"""

import json
import statistics
import sys
from collections import Counter, defaultdict
from pathlib import Path
from xml.etree import ElementTree

import pytest

from pools.membership import LOADED, group_of

RECORD = Path(__file__).with_name("times.json")
"""Seconds for each file's median test, and for each test that takes at least `SLOW_SECONDS`."""
SLOW_SECONDS = 10
OWN_LAB_SECONDS, OTHER_SECONDS = 90, 20
"""For a file with no record. These are high, since only a slow test that starts late costs time."""
LOADS_AT_ONCE = 3
"""A lab under load takes several times the cores of another, so those tests wait in this many queues."""


def expected_seconds(item, recorded):
    has_its_own_lab = item.get_closest_marker("lab") and group_of(item) == item.nodeid
    in_a_new_file = OWN_LAB_SECONDS if has_its_own_lab else OTHER_SECONDS
    return recorded.get(item.nodeid, recorded.get(_file_of(item.nodeid), in_a_new_file))


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    recorded, seconds = json.loads(RECORD.read_text()), Counter()
    for item in items:
        item.user_properties.append(("id", item.nodeid))
        seconds[group_of(item)] += expected_seconds(item, recorded)
    queues = queues_of(seconds, {group_of(item) for item in items if LOADED & {item.path.parent.name, item.path.stem}})
    places = {group: (number, turn) for number, queue in enumerate(queues) for turn, group in enumerate(queue)}
    items.sort(key=lambda item: places[group_of(item)])
    for item in items:
        item.own_markers[:] = [mark for mark in item.own_markers if mark.name != "xdist_group"]
        item.add_marker(pytest.mark.xdist_group(places[group_of(item)][0]))


def queues_of(seconds, loaded):
    """Lists of groups, the longest first. One worker runs each list."""

    def length(queue):
        return sum(seconds[group] for group in queue)

    shared = [[] for _ in range(LOADS_AT_ONCE)]
    for group, _ in seconds.most_common():
        if group in loaded:
            min(shared, key=length).append(group)
    return sorted([*shared, *([group] for group in seconds if group not in loaded)], key=length, reverse=True)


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


if __name__ == "__main__":
    times = refreshed(json.loads(RECORD.read_text()), sys.argv[1:])
    RECORD.write_text(json.dumps(times, indent=1, sort_keys=True) + "\n")
