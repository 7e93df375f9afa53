import pytest

pytestmark = pytest.mark.bare


@pytest.mark.parametrize("name", ["late-blob", "careless-copy", "expired-tombstones"])
def test_the_drill_passes(judged, name):
    judged("drill", name, "--rate", "50")
