"""The batcher, the window and the circuit breaker, on virtual time."""

import asyncio
import gc

from siteswitch.runtime import clock
from siteswitch.runtime.batcher import Batcher
from siteswitch.runtime.breaker import Breaker
from siteswitch.runtime.faults import StoreError
from siteswitch.runtime.retry import repeat
from siteswitch.runtime.tasks import Tasks
from siteswitch.runtime.window import Window
from siteswitch_lab.simulation.loop import VirtualLoop


async def outcomes(futures):
    found = await asyncio.wait_for(asyncio.gather(*futures, return_exceptions=True), 60)
    return [type(outcome) if isinstance(outcome, BaseException) else outcome for outcome in found]


def test_a_cancelled_call_fails_its_batch_and_the_next_is_sent():
    async def send(items):
        if 0 in items:
            raise asyncio.CancelledError
        return items

    async def main():
        return await outcomes(map(Batcher(Tasks(), send, at_once=1, size=2).submit, range(4)))

    assert VirtualLoop().run(main()) == [StoreError, StoreError, 2, 3]


def test_a_loop_outlives_a_stray_cancellation_and_ends_on_its_own():
    runs = []

    async def work():
        runs.append(len(runs))
        if len(runs) == 1:
            raise asyncio.CancelledError
        await asyncio.sleep(3600)

    async def main():
        looping = asyncio.create_task(repeat("a loop", work, 0))
        await asyncio.sleep(1)
        looping.cancel()
        await asyncio.wait([looping], timeout=10)
        return looping.cancelled()

    assert VirtualLoop().run(main())
    assert runs == [0, 1]


def test_nobody_waits_for_a_batcher_whose_owner_has_stopped():
    async def main():
        tasks = Tasks()
        batcher = Batcher(tasks, lambda items: asyncio.sleep(3600), at_once=2, size=2, linger_s=1)
        futures = list(map(batcher.submit, range(3)))
        await asyncio.sleep(0.5)
        tasks.cancel()
        return await outcomes(futures)

    assert VirtualLoop().run(main()) == [StoreError] * 3


def test_a_batch_ends_with_the_item_that_fills_it():
    async def send(items):
        return [len(items)] * len(items)

    async def main():
        batcher = Batcher(Tasks(), send, at_once=1, weigh=lambda size: size, max_bytes=100)
        return await outcomes(map(batcher.submit, [500, 60, 60, 1, 1, 1]))

    assert VirtualLoop().run(main()) == [1, 2, 2, 3, 3, 3]


def test_a_window_serves_the_lowest_rank_first_and_forgets_those_who_leave():
    async def main():
        window, served = Window(10), []

        async def work(name, rank):
            await window.acquire(6, rank)
            served.append(name)
            await asyncio.sleep(1)
            window.release(6)

        tasks = [asyncio.create_task(work(*pair)) for pair in zip("abcde", (2, 2, 1, 0, 1), strict=True)]
        await asyncio.sleep(0.5)
        tasks[3].cancel()
        await asyncio.wait(tasks)
        return "".join(served), window.running

    assert VirtualLoop().run(main()) == ("aceb", 0)


def test_an_open_breaker_allows_ever_rarer_trials_until_one_succeeds(monkeypatch):
    async def main():
        monkeypatch.setattr(clock, "now", asyncio.get_running_loop().time)
        breaker, trials = Breaker(0.95, 3.95), []
        breaker.failed()
        for second in range(13):
            trials += [second for _ in range(3) if breaker.allows()]
            await asyncio.sleep(1)
        breaker.succeeded()
        return trials, [breaker.allows() for _ in range(3)]

    assert VirtualLoop().run(main()) == ([1, 3, 7, 11], [True] * 3)


async def test_the_pause_between_batches_does_not_hold_back_what_did_not_fit():
    async def send(items):
        return [len(items)] * len(items)

    batcher = Batcher(Tasks(), send, at_once=5, apart_s=3600, weigh=len, max_bytes=2)
    async with asyncio.timeout(20):
        assert await asyncio.gather(*map(batcher.submit, "abcde")) == [2, 2, 2, 2, 1]


async def test_a_batch_that_nobody_waits_for_is_given_up_in_silence():
    """As the outcomes of its last puts are, when a program ends."""
    complaints, tasks = [], Tasks()
    asyncio.get_running_loop().set_exception_handler(lambda _, context: complaints.append(context["message"]))
    Batcher(tasks, lambda _: asyncio.sleep(60), at_once=1).submit("outcome")
    await asyncio.sleep(0)
    tasks.cancel()
    for _ in range(3):
        await asyncio.sleep(0)
    gc.collect()
    assert complaints == []
