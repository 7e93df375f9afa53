import pytest

pytestmark = pytest.mark.bare


@pytest.mark.parametrize("name", ["interrupted-rejoin", "hung-database"])
def test_the_drill_passes(judged, name):
    judged("drill", name, "--rate", "50")
