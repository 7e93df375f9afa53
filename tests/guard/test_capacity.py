"""Which writes are admitted for stores that behave in different ways, on virtual time."""

import asyncio
from collections import Counter
from typing import NamedTuple

import pytest

from siteswitch.runtime import clock
from siteswitch.runtime.capacity import Capacity
from siteswitch_lab.simulation.loop import VirtualLoop

INTENT_S, GIVEN_UP_S = 0.1, 3


class Fate(NamedTuple):
    began: float
    ended: float
    refusal: str


@pytest.fixture
def offer(monkeypatch):
    """Offers a store so many writes a second for 30 s. Each reaches it a round trip after its admission."""
    monkeypatch.setattr(clock, "now", lambda: asyncio.get_running_loop().time())

    async def run(store, rate):
        capacity, writes = Capacity(), []

        async def write():
            began = clock.now()
            if not (refusal := capacity.refusal()):
                booking = capacity.book()
                await asyncio.sleep(INTENT_S)
                capacity.sent(booking)
                await store()
                capacity.end(booking, answered=True)
            return Fate(began, clock.now(), refusal)

        for _ in range(30 * rate):
            writes.append(asyncio.create_task(write()))
            await asyncio.sleep(1 / rate)
        return await asyncio.gather(*writes)

    return lambda *terms: VirtualLoop().run(run(*terms))


def one_at_a_time(per_second):
    busy_until = 0

    async def store():
        nonlocal busy_until
        busy_until = max(busy_until, clock.now()) + 1 / per_second
        await asyncio.sleep(busy_until - clock.now())

    return store


@pytest.mark.parametrize("times", [1.2, 2, 4])
@pytest.mark.parametrize("best", [20, 300])
def test_past_its_capacity_a_store_keeps_nine_tenths_of_its_rate_and_its_queue_stays_short(offer, best, times):
    fates = offer(one_at_a_time(best), int(best * times))
    taken = Counter(int(fate.ended) for fate in fates if not fate.refusal)
    assert min(taken[second] for second in range(1, 30)) >= 0.9 * best
    steady = [fate for fate in fates if fate.began > 12]
    assert max(fate.ended - fate.began for fate in steady) < GIVEN_UP_S * 0.7
    refused = Counter(int(fate.began) for fate in steady if fate.refusal)
    assert all(0 < refused[second] < best * (times - 0.5) for second in range(13, 29)), "all, and then nothing"
    assert all(fate.refusal.startswith("is overloaded: it takes") for fate in steady if fate.refusal)


def stalling(seconds):
    return lambda: asyncio.sleep(10 + seconds - clock.now() if 10 < clock.now() < 10 + seconds else 0.01)


def test_a_short_stall_refuses_nothing(offer):
    assert not any(fate.refusal for fate in offer(stalling(1.4), 300))


def test_a_long_stall_refuses_writes_only_while_it_lasts(offer):
    refused = [fate for fate in offer(stalling(5), 300) if fate.refusal]
    assert 11.5 < refused[0].began < 11.7
    assert 14.9 < refused[-1].began < 15.1
    assert refused[-1].refusal.startswith("does not answer")


def test_a_store_that_is_slow_whatever_its_load_gets_every_write(offer):
    assert not any(fate.refusal for fate in offer(lambda: asyncio.sleep(1.4), 100))


def test_it_gets_every_write_again_after_a_stall(offer):
    def store():
        return asyncio.sleep(max(1.2, 8 - clock.now() if clock.now() > 5 else 0))

    assert not any(fate.refusal for fate in offer(store, 100) if fate.began > 15)


def test_a_store_stays_late_after_its_requests_time_out_until_one_is_answered_in_time(monkeypatch):
    capacity, now = Capacity(), [0]
    monkeypatch.setattr(clock, "now", lambda: now[0])

    def send(count):
        bookings = [capacity.book() for _ in range(count)]
        for booking in bookings:
            capacity.sent(booking)
        return bookings

    timed_out = send(20)
    assert not capacity.refusal()
    now[0] += 5
    for booking in timed_out:
        capacity.end(booking)
    assert not capacity.refusal()  # A few must get through, to find out whether it is back.
    waiting = send(20)
    assert capacity.refusal()
    for booking in waiting[:11]:
        capacity.end(booking, answered=True)
    assert not capacity.refusal()
    now[0] += 1.1
    send(100)
    assert not capacity.refusal()
