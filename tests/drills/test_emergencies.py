import pytest

pytestmark = pytest.mark.bare


@pytest.mark.parametrize("name", ["long-partition", "bodies-without-rows", "new-writer-lost"])
def test_the_drill_passes(judged, name):
    judged("drill", name, "--rate", "50")
