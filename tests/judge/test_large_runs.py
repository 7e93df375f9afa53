"""A large run has two more rules: each cell's writes go on, and the stores are compared in time and under load."""

import pytest
from scripted import Run, failures

from siteswitch_lab.judge.record import Call, Step

CELLS = 2


def large(**hooks):
    run = Run()
    run.step("plan", "bench-scale", untested=[], cells=CELLS)
    return failures(run.play(**{"after_repair": compare_after(0), **hooks}))


def write_for(run, seconds, refusing=None):
    """To one key of each cell, every second."""
    keys = {Call("PUT", "page", key, "").cell(CELLS): key for key in run.filler}
    for _ in range(seconds):
        run.clock += 0.96
        for cell, key in keys.items():
            run.write(key, status=503 if cell == refusing else 200)


def compare_after(seconds, *, idle=0, ended=True):
    def plant(run):
        write_for(run, 1)
        start = run.clock
        write_for(run, seconds)
        run.clock += idle
        run.steps.append(Step("comparison", "failover", [], start, run.clock + 0.01, result={"ended": ended}))

    return plant


@pytest.mark.parametrize(("seconds", "failed"), [(55, {}), (65, {"cells_go_on": []})])
@pytest.mark.parametrize("when", ["before_switch", "after_switch", "after_failover"])
def test_one_cell_may_not_refuse_writes_for_a_minute_though_the_others_take_them(when, seconds, failed):
    assert large(**{when: lambda run: write_for(run, seconds, refusing=1)}) == failed


def test_a_comparison_under_load_within_five_minutes_passes():
    assert large(after_repair=compare_after(290)) == {}


@pytest.mark.parametrize(
    "plant",
    [compare_after(310), compare_after(100, idle=20), compare_after(100, ended=False), lambda run: None],
    ids=["late", "only after the load", "never", "unwatched"],
)
def test_any_other_comparison_does_not(plant):
    assert large(after_repair=plant) == {"stores_compared": []}
