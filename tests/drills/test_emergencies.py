import pytest

from siteswitch_lab.plan import POSTGRES_VARIABLE

pytestmark = pytest.mark.bare


@pytest.mark.parametrize("name", ["long-partition", "bodies-without-rows", "new-writer-lost"])
def test_the_drill_passes(judged, name):
    judged("drill", name, "--rate", "50")


def test_a_failover_and_a_rejoin_on_postgresql_16(judged, monkeypatch):
    monkeypatch.setenv(POSTGRES_VARIABLE, "16")
    judged("drill", "dangling-rows", "--rate", "50")
