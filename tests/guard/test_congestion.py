"""The window for clients' bodies, before stores that behave in different ways, on virtual time."""

import asyncio
import random

import pytest

from siteswitch.runtime import clock
from siteswitch.runtime.congestion import Congestion
from siteswitch.runtime.faults import StoreError
from siteswitch_lab.simulation.loop import VirtualLoop


@pytest.fixture
def stored(monkeypatch):
    """Offers a store so many bodies a second for 30 s, and counts those that it takes."""
    monkeypatch.setattr(clock, "now", lambda: asyncio.get_running_loop().time())

    async def offer(store, rate):
        congestion, puts = Congestion(), []

        async def put():
            async with congestion.turn(1000):
                await store()

        for _ in range(30 * rate):
            puts.append(asyncio.create_task(put()))
            await asyncio.sleep(1 / rate)
        return (await asyncio.gather(*puts, return_exceptions=True)).count(None)

    return lambda *terms: VirtualLoop().run(offer(*terms))


@pytest.mark.parametrize("capacity", [3, 20, 200])
def test_a_store_that_is_offered_three_times_its_capacity_goes_on_storing(stored, capacity):
    busy_until = 0

    async def store():
        """It also works on the requests that have timed out."""
        nonlocal busy_until
        busy_until = max(busy_until, clock.now()) + 1 / capacity
        await asyncio.sleep(min(wait_s := busy_until - clock.now(), 2))
        if wait_s > 2:
            raise StoreError

    assert stored(store, 3 * capacity) > 0.8 * 30 * capacity


def test_one_stall_fails_nothing(stored):
    def store():
        return asyncio.sleep(14 - clock.now() if 10 < clock.now() < 14 else 0.01)

    assert stored(store, 100) == 3000


def test_a_store_that_is_always_slow_is_not_held_to_one_body_at_a_time(stored):
    assert stored(lambda: asyncio.sleep(1), 20) > 0.8 * 600


def test_a_few_late_answers_among_many_timely_ones_fail_nothing(stored):
    """As from forty Cassandra nodes, some still compiling their code, just after the first switch."""
    dice = random.Random(0)
    assert stored(lambda: asyncio.sleep(dice.uniform(*(0.9, 1.5) if dice.random() < 0.05 else (0.02, 0.4))), 50) == 1500
