"""Which pool a test is in, and which tests must run in one process."""

import re

import pytest

from siteswitch_lab.binaries import CACHE_VARIABLE
from siteswitch_lab.servers.cassandra import JAVA_VARIABLE

LAB_FOLDERS = {"deploy", "drills", "lab", "packaging", "stores"}
"""Their tests also start servers without a fixture."""
LOADED = {"drills", "packaging", "test_django_drills", "test_fleet", "test_lost_machines", "test_scale"}
"""The folders and files that put a load on Cassandra."""
SHARED_STORES = {"stores_lab", "shard", "unopened_bodies", "unopened_cache"}
"""The session's lab, and the fixtures that ask for it as they run."""
NO_SERVERS = "/dev/null/a test that starts servers needs a lab fixture or pytest.mark.lab"
SHORT_LIVED = "-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=128m -Dcassandra.approximate_time_precision_ms=10"
"""The optimising compiler doubles the work of starting Cassandra, and a test's few minutes do not repay it."""


def needs_a_lab(item):
    """A lab's fixture is named `lab` or `*_lab`. Chromium's `page` also runs several processes against the clock."""
    by_fixture = any(name in ("lab", "page") or name.endswith("_lab") for name in _fixtures(item))
    return by_fixture or item.path.parent.name in LAB_FOLDERS


def group_of(item):
    """Tests that share a fixture run in one process, in their order. Any other test is a group by itself."""
    fixtures = _fixtures(item)
    for_the_module = any(fixture.scope == "module" for fixture in fixtures.values())
    if SHARED_STORES & fixtures.keys() and "module_lab" not in fixtures:
        return "stores_lab"
    name = re.sub(r"@\d+$", "", item.nodeid)  # xdist adds the group's number.
    return name.partition("::")[0] if for_the_module else name


def _fixtures(item):
    """pytest lists a test's plain parameters among its fixtures. They are left out here."""
    nearest = {name: definitions[-1] for name, definitions in item._fixtureinfo.name2fixturedefs.items()}
    return {name: fixture for name, fixture in nearest.items() if not fixture.func.__module__.startswith("_pytest")}


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    for item in items:
        if needs_a_lab(item):
            item.add_marker("lab")
        if (group := group_of(item)) != item.nodeid:
            item.add_marker(pytest.mark.xdist_group(group))


@pytest.hookimpl(wrapper=True)
def pytest_runtest_setup(item):
    """The environment also reaches the labs that a command starts."""
    with pytest.MonkeyPatch.context() as patch:
        if not item.get_closest_marker("lab"):
            patch.setenv(CACHE_VARIABLE, NO_SERVERS)
        elif not item.get_closest_marker("long"):
            patch.setenv(JAVA_VARIABLE, SHORT_LIVED)
        return (yield)


pytest_runtest_call = pytest_runtest_setup
