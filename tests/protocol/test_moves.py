"""When a planned switch fences."""

from dataclasses import replace
from itertools import accumulate

import pytest

from siteswitch.protocol.moves import Approach, Round

TRIP_S, BUDGET_S, TIMEOUT_S = 0.08, 57, 300


def fenced_after(rounds, budget_s=BUDGET_S):
    """The seconds of draining, or None if it never fences."""
    approach, waited_s = Approach(TIMEOUT_S), 0
    for one in rounds:
        if approach.may_fence(one, waited_s := waited_s + one.seconds, budget_s, TRIP_S):
            return waited_s
    return None


def steady(seconds, bytes_left=0):
    return [Round(seconds, 100, 100_000, 100, bytes_left)] * int(TIMEOUT_S / seconds)


def test_a_quick_round_with_little_left_fences_at_once():
    assert fenced_after(steady(0.15)) == 0.15


def test_a_quick_round_does_not_hide_a_large_file_that_is_left():
    assert fenced_after([*steady(0.15, 60 << 20)[:10], *steady(0.15)]) == pytest.approx(1.65)


def test_it_waits_a_second_or_two_for_a_quicker_round_than_the_last():
    assert fenced_after([*steady(0.3)[:3], *steady(0.15)]) == pytest.approx(1.05)
    assert 1 < fenced_after(steady(0.3)) < 2
    assert fenced_after(steady(0.2)) == pytest.approx(0.8)


def test_it_waits_for_a_queue_at_the_writer_to_end():
    queued = [replace(one, queue_s=3) for one in steady(0.15)[:20]]
    assert fenced_after([*queued, *steady(0.15)]) == pytest.approx(3.15)


def test_it_waits_only_a_few_seconds_for_a_queue_that_stands():
    assert 4 < fenced_after([replace(one, queue_s=1.7) for one in steady(0.15)]) < 4.5


def test_it_goes_on_while_rounds_shrink():
    assert fenced_after([Round(seconds, 0, 0, 0, 0) for seconds in (8, 4, 2, 1, 0.5, 0.25, 0.125)]) == 15.875


def test_the_longer_the_pause_the_later_it_is_accepted_and_never_above_what_is_allowed():
    waits = [fenced_after(steady(seconds)) for seconds in (0.8, 3, 9, 30)]
    assert waits == sorted(waits)
    assert waits[0] == pytest.approx(3.2)
    assert waits[2] > 100
    assert fenced_after(steady(9), budget_s=10) is None


def test_it_does_not_wait_long_for_a_shorter_pause_than_any_round_has_promised():
    assert 6 < fenced_after(steady(2.2)) < 10
    uneven = [Round(seconds, 0, 0, 0, 0) for seconds in (2.4, 2.2, 1.5, 2.4, 2.3, 1.6) * 9]
    assert fenced_after(uneven) == pytest.approx(12.4)
    assert fenced_after(steady(3.1)) > 45


def test_a_short_round_need_not_be_followed_by_another_after_a_long_wait():
    approach, rounds = Approach(TIMEOUT_S), [0.9, 1.1, 1.1, 1.2, 1.2, 1.3, 0.9, 1.6]
    waits = accumulate(rounds)
    accepted = [approach.may_fence(Round(seconds, 0, 0, 0, 0), next(waits), BUDGET_S, TRIP_S) for seconds in rounds]
    assert accepted == [False] * 6 + [True, True]


def test_one_lucky_round_is_not_waited_for_again():
    assert fenced_after([*steady(0.5)[:1], *steady(2.2)]) < 12


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="It waits for a shorter pause: journal/when-to-fence.md")
@pytest.mark.parametrize(
    ("rounds", "most_s"),
    [
        (steady(0.2), 0.2),
        ([*steady(0.2, 60 << 20)[:10], *steady(0.2)], 2.2),
        ([Round(seconds, 0, 0, 0, 0) for seconds in (8, 4, 2, 1, 0.5, 0.25, 0.125)], 15.75),
        (steady(0.8), 2),
    ],
    ids=["quick", "after a large file", "shrinking", "steady"],
)
def test_it_fences_as_soon_as_release_0_4_0_did(rounds, most_s):
    assert round(fenced_after(rounds), 3) <= most_s
