"""The demo and the benchmarks run to the end and give their figures. How fast is not tested."""

from pathlib import Path

import pytest

pytestmark = pytest.mark.bare


def test_the_demo_passes_and_its_record_can_be_judged_again(judged, siteswitch):
    result = judged("demo", "--rate", "50")
    assert {promise["verdict"] for promise in result["promises"]} == {"pass"}
    assert "<svg" in Path(result["page"]).read_text()
    assert siteswitch("drill", "check", result["record"])[1] == result


def test_bench_pause_gives_one_figure_for_each_switch(judged):
    result = judged("bench", "pause", "--rate", "50", "--switches", "2", "--pages", "200")
    assert len(result["pause_seconds"]) == len(result["group_pause_seconds"]) == 2


def test_bench_emergency_finds_and_repairs_dangling_rows(judged):
    result = judged("bench", "emergency", "--rate", "50", "--stall-s", "5")
    assert result["findings"]["dangling"] > 0
    assert "open" not in result["findings_at_the_end"]
    assert sum(result["findings_at_the_end"].values()) >= sum(result["findings"].values())


def test_a_failover_restores_pages_by_itself_while_the_old_site_is_gone(judged):
    result = judged("bench", "emergency", "--rate", "50", "--stall-s", "5", "--stall", "content", "--repair")
    assert result["restored_at_once"] > 0.8 * result["findings"]["dangling"]
