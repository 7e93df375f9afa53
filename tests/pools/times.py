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

from pools.membership import group_of

RECORD = Path(__file__).with_name("times.json")
"""Seconds for each file's median test, and for each test that takes at least `SLOW_SECONDS`."""
SLOW_SECONDS = 10
NEW_LAB_TEST_SECONDS, NEW_OTHER_TEST_SECONDS = 60, 10
"""These are high, since a quick test that starts early costs nothing, and a slow one that starts late does."""


def expected_seconds(item, recorded):
    in_a_new_file = NEW_LAB_TEST_SECONDS if item.get_closest_marker("lab") else NEW_OTHER_TEST_SECONDS
    return recorded.get(item.nodeid, recorded.get(_file_of(item.nodeid), in_a_new_file))


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    recorded, seconds = json.loads(RECORD.read_text()), Counter()
    for item in items:
        item.user_properties.append(("id", item.nodeid))
        seconds[group_of(item)] += expected_seconds(item, recorded)
    places = {group: place for place, (group, _) in enumerate(seconds.most_common())}
    items.sort(key=lambda item: places[group_of(item)])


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
