import pytest

pytestmark = pytest.mark.bare


@pytest.mark.parametrize("name", ["busy-housekeeping", "preflight", "harmless-commands"])
def test_the_drill_passes(judged, name):
    judged("drill", name, "--rate", "50", "--carry-bytes", "8192")
