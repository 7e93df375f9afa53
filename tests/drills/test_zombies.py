import pytest


@pytest.mark.parametrize("name", ["late-blob", "careless-copy", "expired-tombstones"])
def test_the_drill_passes(judged, name):
    judged("drill", name, "--rate", "50")
