"""Which writes a switch holds back, against a link that carries 10 MB a second."""

from siteswitch.protocol.holds import LARGE_BYTES, Holds
from siteswitch.protocol.messages.transfers import Left

TICK_S, RATE = 0.5, 10e6


def drain(writes_per_s, backlog, *, store="blobs", rate=lambda now: RATE, budget_s=57):
    """`writes_per_s` is by size. Returns the holds in force at each tick, until the backlog is gone or 100 s are up."""
    holds, seen = Holds(300), []
    mean = sum(size * count for size, count in writes_per_s.items()) / sum(writes_per_s.values())
    for now in (tick * TICK_S for tick in range(200)):
        holds.observe({store: Left(int(backlog / mean) + 1, int(backlog), rate(now) / mean, rate(now))}, now, budget_s)
        seen.append(hold := holds.at(now))
        arriving = sum(size * count for size, count in writes_per_s.items() if size <= min(hold.values(), default=size))
        if (backlog := backlog + (arriving - rate(now)) * TICK_S) <= 0:
            break
    return seen


def held_s(seen):
    return TICK_S * sum(map(bool, seen))


def test_nothing_is_held_while_the_backlog_will_be_gone_in_time():
    assert not any(drain({100_000: 80}, 150e6))


def test_only_the_largest_writes_are_held_if_that_is_enough():
    seen = drain({10_000: 100, 1_000_000: 11}, 30e6)
    assert len(seen) * TICK_S < 12
    assert all(10_000 <= hold["blobs"] < 1_000_000 for hold in seen if hold)


def test_smaller_ones_are_held_too_if_it_is_not():
    seen = drain({50_000: 220, 500_000: 10}, 10e6)
    assert len(seen) * TICK_S < 15
    assert seen[-1]["blobs"] < 50_000 < next(filter(None, seen))["blobs"]


def test_rows_are_helped_by_holding_pages_but_never_small_ones():
    assert set(drain({40_000: 300}, 20e6, store="rows")[-1]) == {"content"}
    assert not any(drain({2_000: 6_000}, 20e6, store="rows"))


def test_nothing_is_held_for_a_stalled_store_or_a_backlog_that_would_outlast_the_allowed_pause():
    assert not any(drain({100_000: 120}, 20e6, rate=lambda now: 0))
    assert not any(drain({100_000: 120}, 100e6, budget_s=10))


def test_a_hold_ends_once_it_cannot_succeed():
    assert 0 < held_s(drain({100_000: 120}, 30e6, rate=lambda now: RATE if now < 6 else RATE / 20)) < 4


def test_a_hold_ends_if_its_store_has_caught_up_and_no_fence_follows():
    holds = Holds(300)
    for now in range(14):
        holds.observe({"blobs": Left(100, 10**8, 10, RATE, done=now) if now < 7 else Left()}, now, 57)
        assert bool(holds.at(now)) == (5 <= now <= 12)


def test_files_that_have_stalled_once_are_all_held_for_the_last_rounds():
    for done, above in (((5, 9, 9, 14), LARGE_BYTES), ((5, 5, 5, 14), 0)):
        holds = Holds(300)
        for tick, so_far in enumerate(done):
            holds.observe({"blobs": Left(10, 1000, 10, 1000, done=so_far)}, 0.6 * tick, 57)
        holds.hold_large_writes(3)
        assert holds.at(3)["blobs"] == above
        assert (holds.cover(3, 3.1), holds.cover(3.3, 3.4), holds.cover(4.5, 5.5)) == (bool(above), True, False)


def test_the_last_rounds_hold_large_bodies_for_a_moment_and_that_counts_as_waiting():
    holds = Holds(300)
    holds.hold_large_writes(10)
    assert (holds.at(11), holds.held_s(11)) == ({"content": LARGE_BYTES, "blobs": LARGE_BYTES}, 1)
    holds.observe({}, 13, 57)
    assert holds.at(13) == {}
    holds.observe({}, 22.5, 57)
    assert holds.held_s(22.5) == 0


def test_a_short_break_between_two_holds_does_not_renew_the_allowed_pause():
    holds = Holds(300)
    for began in range(10, 60, 5):
        holds.hold_large_writes(began)
        holds.observe({}, began + 4, 57)
    assert holds.held_s(60) == 50
