"""An event loop on virtual time that runs many processes, each with its own clock, and can freeze or kill any of them.

Every callback belongs to the process in whose context it was scheduled. A killed process never runs another, so not
even its `finally` blocks happen, as after SIGKILL.
"""

import asyncio
import contextvars
import heapq
import itertools
from collections import deque
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from typing import Any, TypeVar, cast

T = TypeVar("T")

_STEP_SECONDS = 1e-6
_MAX_STEPS = 20_000_000


class Livelock(Exception):
    """The run used up its steps, or has nothing left to wait for."""


class Callback:
    __slots__ = ("args", "context", "function")

    def __init__(self, function: Callable[..., object], args: tuple[Any, ...], context: contextvars.Context) -> None:
        self.function: Callable[..., object] | None = function
        self.args, self.context = args, context

    def cancel(self) -> None:
        self.function, self.args = None, ()


@dataclass(eq=False)
class Process:
    name: str
    place: str = ""
    clock_rate: float = 1.0
    clock_offset: float = 0.0
    alive: bool = True
    running: bool = True
    backlog: list[Callback] = field(default_factory=list)
    context: contextvars.Context = field(default_factory=contextvars.Context)

    def __post_init__(self) -> None:
        self.context.run(_PROCESS.set, self)


_PROCESS: contextvars.ContextVar[Process] = contextvars.ContextVar("process")


class VirtualLoop:
    def __init__(self) -> None:
        self.now = 0.0
        self.steps = 0
        self.outside = self.current = Process("")
        """The process of whatever is not simulated software: links, stores, faults and clients."""
        self.on_error: Callable[[dict[str, Any]], None] = lambda _: None
        self._ready: deque[Callback] = deque()
        self._timers: list[tuple[float, int, Callback]] = []
        self._order = itertools.count()
        self._loop = cast(asyncio.AbstractEventLoop, self)  # It has no sockets, signals or threads.

    def run(self, main: Coroutine[Any, Any, T]) -> T:
        asyncio._set_running_loop(self._loop)
        try:
            return self._run(self.start(self.outside, main))
        finally:
            asyncio._set_running_loop(None)

    def _run(self, task: asyncio.Task[T]) -> T:
        ready, timers = self._ready, self._timers
        while not task.done():
            if timers and (not ready or timers[0][0] <= self.now):
                due, _, callback = heapq.heappop(timers)
                if due > self.now:
                    self.now = due
            elif ready:
                callback = ready.popleft()
            else:
                raise Livelock("nothing is scheduled")
            if callback.function is None:
                continue
            process = self.current = callback.context[_PROCESS]
            if not process.running:
                process.backlog.append(callback)  # It also keeps a dead process's coroutines from being finalized.
                continue
            self.now += _STEP_SECONDS
            self.steps += 1
            if self.steps > _MAX_STEPS:
                raise Livelock(f"{process.name} is still busy after {_MAX_STEPS} steps")
            try:
                callback.context.run(callback.function, *callback.args)
            except Exception as error:
                self.on_error({"message": "a callback failed", "exception": error})
        return task.result()

    def start(self, process: Process, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        return asyncio.Task(work, loop=self._loop, context=process.context)

    def after(self, seconds: float, process: Process, function: Callable[..., object], *args: Any) -> Callback:
        """Like `call_later`, but in true time and in the given process."""
        callback = Callback(function, args, process.context)
        heapq.heappush(self._timers, (self.now + seconds, next(self._order), callback))
        return callback

    def kill(self, process: Process) -> None:
        process.alive = process.running = False

    def pause(self, process: Process) -> None:
        process.running = False

    def resume(self, process: Process) -> None:
        if process.alive:
            process.running = True
            self._ready += process.backlog
            process.backlog.clear()

    # What asyncio asks of a loop.

    def time(self) -> float:
        return self.current.clock_offset + self.now * self.current.clock_rate

    def call_soon(self, callback: Any, *args: Any, context: Any = None) -> Callback:
        handle = Callback(callback, args, self.current.context if context is None else context)
        self._ready.append(handle)
        return handle

    def call_later(self, delay: float, callback: Any, *args: Any, context: Any = None) -> Callback:
        return self.after(max(delay, 0) / self.current.clock_rate, self.current, callback, *args)

    def call_at(self, when: float, callback: Any, *args: Any, context: Any = None) -> Callback:
        return self.call_later(when - self.time(), callback, *args)

    def create_future(self) -> asyncio.Future[Any]:
        return asyncio.Future(loop=self._loop)

    def create_task(self, coro: Any, **_: Any) -> asyncio.Task[Any]:
        return self.start(self.current, coro)

    def run_in_executor(self, executor: Any, func: Any, *args: Any) -> asyncio.Future[Any]:
        async def inline() -> Any:
            return func(*args)

        return self.create_task(inline())

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        self.on_error(context)

    def get_debug(self) -> bool:
        return False

    def is_running(self) -> bool:
        return True

    def is_closed(self) -> bool:
        return False
