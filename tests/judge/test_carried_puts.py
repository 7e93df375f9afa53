"""The judge's rule that carried puts outlast a failover."""

import pytest
from scripted import Run, failures


@pytest.mark.parametrize("restored", [False, True])
def test_a_carried_put_that_is_listed_as_lost_fails_unless_a_database_went_backwards(restored):
    def carry(run):
        run.lost.carried = True
        if restored:
            run.step("fault", "restore", "east-rows-0")

    assert failures(Run().play(before_failover=carry)) == ({} if restored else {"fresh_reads": ["page/lost"]})


def test_a_restore_before_the_put_is_no_excuse():
    verdicts = Run().play(
        before_switch=lambda run: run.step("fault", "restore", "east-rows-0"),
        before_failover=lambda run: setattr(run.lost, "carried", True),
    )
    assert failures(verdicts) == {"fresh_reads": ["page/lost"]}
