"""Trying again through faults."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from typing import TypeVar

from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS

log = logging.getLogger(__name__)
T = TypeVar("T")
_LEAST_PATIENCE_S, _MOST_PATIENCE_S, _MOST_REST_S = 10.0, 600.0, 5.0


async def repeat(name: str, work: Callable[[], Awaitable[object]], pause_s: float) -> None:
    """Run `work` for ever, with a pause between runs, whatever it raises."""
    quiet_until = 0.0
    while True:
        try:
            await work()
        except (Exception, asyncio.CancelledError) as error:
            # A store's driver may let out a cancellation that was not meant for this task.
            if isinstance(error, asyncio.CancelledError) and (task := asyncio.current_task()) and task.cancelling():
                raise
            if clock.now() >= quiet_until:
                quiet_until = clock.now() + 10
                log.warning("%s failed and will be retried: %r", name, error, exc_info=not isinstance(error, FAULTS))
            await asyncio.sleep(0.1)
        await asyncio.sleep(pause_s)


async def persist(work: Callable[[], Awaitable[T]], timeout_s: float) -> T:
    """Retry `work` through faults, and raise the last one when the time is up."""
    deadline = clock.now() + timeout_s
    while True:
        try:
            return await work()
        except FAULTS:
            if clock.now() >= deadline:
                raise
            await asyncio.sleep(0.05)


class Headway:
    """Retries the steps of work that would have to start afresh. It waits out a fault for about as long as that would
    take, and rests ever longer between tries, since the store may be overloaded."""

    def __init__(self) -> None:
        self._began = clock.now()

    async def step(self, work: Callable[..., Awaitable[T]], *arguments: object) -> T:
        deadline, rest_s = None, 0.05
        while True:
            try:
                return await work(*arguments)
            except FAULTS:
                now = clock.now()
                deadline = deadline or now + min(_LEAST_PATIENCE_S + now - self._began, _MOST_PATIENCE_S)
                if now >= deadline:
                    raise
            await asyncio.sleep(rest_s)
            rest_s = min(2 * rest_s, (clock.now() - self._began) / 20 + 0.05, _MOST_REST_S)
