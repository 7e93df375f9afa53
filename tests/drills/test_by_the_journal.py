"""With no subscription, and a Cassandra for each site."""

import pytest

pytestmark = pytest.mark.bare


@pytest.mark.parametrize("name", ["lagging-defaults", "dangling-rows"])
def test_the_drill_passes(judged, name):
    judged("drill", name, "--rate", "50", "--replication", "journal")
