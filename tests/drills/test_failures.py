import pytest


@pytest.mark.parametrize("name", ["lagging-blobs", "dangling-rows", "returning-deletes"])
def test_the_drill_passes(judged, name):
    judged("drill", name, "--rate", "50")
