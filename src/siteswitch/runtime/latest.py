"""The newest answer to a question that may be slow to answer."""

import asyncio
import math
from collections.abc import Callable, Coroutine
from typing import Any, Generic, TypeVar

from siteswitch.runtime import clock
from siteswitch.runtime.tasks import Tasks

T = TypeVar("T")
_EXPIRES_S = 15.0


class Latest(Generic[T]):
    """Any number of callers share one asking. `ask` must end by itself, and answer rather than raise."""

    def __init__(self, tasks: Tasks, ask: Callable[[], Coroutine[Any, Any, T]]) -> None:
        self._tasks, self._ask = tasks, ask
        self._asking: asyncio.Task[T] | None = None
        self._value: T | None = None
        self._asked_at = self._answered_at = -math.inf
        self._expires_s = _EXPIRES_S

    @property
    def value(self) -> T | None:
        """None until there is an answer, and again once that is too old to mean anything."""
        return self._value if clock.now() - self._answered_at < self._expires_s else None

    async def get(self, max_age_s: float, wait_s: float = 0, first_wait_s: float = 0) -> T | None:
        """Asks again if the answer is older than that, and waits for `wait_s`, or `first_wait_s` if it has none.
        If the asking takes longer, this gives the earlier answer."""
        self._expires_s = max(self._expires_s, 2 * max_age_s)
        if clock.now() - self._answered_at >= max_age_s:
            if not self._asking or self._asking.done():
                self._asking = self._tasks.spawn(self.fresh())
            if patience_s := max(wait_s, first_wait_s if self.value is None else 0):
                await asyncio.wait([self._asking], timeout=patience_s)
        return self.value

    async def fresh(self) -> T:
        """The answer to an asking of its own, however long that takes. It may run beside another."""
        asked_at, value = clock.now(), await self._ask()
        if asked_at >= self._asked_at:
            self._value, self._asked_at, self._answered_at = value, asked_at, clock.now()
        return value
