import pytest

from siteswitch_lab.drills.catalog import DRILLS


@pytest.mark.long
@pytest.mark.parametrize("name", [drill.name for drill in DRILLS])
def test_the_drill_passes(judged, name):
    judged("drill", name)
