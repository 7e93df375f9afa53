import pytest

pytestmark = pytest.mark.bare


@pytest.mark.parametrize("name", ["long-partition", "bodies-without-rows", "new-writer-lost"])
def test_the_drill_passes(judged, name):
    judged("drill", name, "--rate", "50")


def test_an_armed_failover_declines_and_then_fires(judged):
    judged("drill", "armed-failover", "--rate", "50")
