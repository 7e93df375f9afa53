import pytest

pytestmark = pytest.mark.bare


@pytest.mark.parametrize("name", ["bare-site", "rolling-restart"])
def test_the_drill_passes(judged, name):
    judged("drill", name, "--rate", "50")


def test_bench_guard_times_each_form(judged):
    result = judged("bench", "guard", "--reads", "200", "--large-mib", "3")
    assert all(result[form]["large_get_ms"] > 0 for form in ("async", "sync", "http"))
