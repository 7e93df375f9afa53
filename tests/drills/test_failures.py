import pytest

pytestmark = pytest.mark.bare


@pytest.mark.parametrize("name", ["lagging-blobs", "dangling-rows", "returning-deletes"])
def test_the_drill_passes(judged, name):
    judged("drill", name, "--rate", "50")


def test_carried_puts_outlast_a_failover_at_the_defaults(judged):
    result = judged("drill", "lagging-defaults", "--repair", "--rate", "50")
    [evidence] = [promise["evidence"] for promise in result["promises"] if promise["name"] == "fresh_reads"]
    assert evidence["carried puts read after a failover"] >= 50
