"""The in-memory stores behind links, so that calls take time, fail, hang, or take effect after their caller gave up."""

import asyncio
import copy
import random
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from siteswitch.stores.base import NotSent, ObjectId, StoreError
from siteswitch_lab.simulation.events import Events
from siteswitch_lab.simulation.links import Links, resolve
from siteswitch_lab.simulation.loop import Process, VirtualLoop
from siteswitch_lab.simulation.transaction import Transaction

_IDLE_SECONDS = 15.0
_TIMEOUT_SECONDS = {"rows": 5.0, "casebook": 5.0, "content": 10.0, "blobs": 10.0, "cache": 0.45}
_NAME_AN_EPOCH = {"copy_in", "apply", "strand", "release", "lift_undone", "rewind"}


@dataclass
class Server:
    role: str
    store: Any
    process: Process
    """Pausing it makes the store hang."""
    down: int = 0
    """How many faults are keeping it from taking connections."""
    bodies_per_second: float = 0
    """If set, it serves calls in turn at this rate, even those whose callers have given up."""
    busy_until: float = 0


@dataclass
class Weather:
    """How the stores' calls fare, beyond what the links do."""

    lag_seconds: dict[str, float] = field(default_factory=dict)
    """By role, for everything that crosses between the sites."""
    slowness: float = 0.0
    """The chance that a call waits up to a few seconds before it takes effect."""
    hold: Callable[[str], Awaitable[None]] | None = None
    """Awaited before each call is sent and before its answer is taken, where no timeout applies."""


class Remote:
    """Stands for any store. Each method call is carried to the server and run there in one step."""

    tables = None
    """No simulated store adopts an application's tables."""
    get_nearest = skim_part = None
    """Nor has any more than one replica."""
    sightings = list_tokens = listed = pages_by_node = None
    nodes = 1
    """Nor does a listing give more than names."""
    favour = None
    """Nor has any connections to spare."""
    problems_without_replication = problems_beside = stop_replicating_to = None
    """Nor any settings."""
    get_and_tickets = None
    """Faults can come between the two calls."""

    def __init__(
        self, server: Server, loop: VirtualLoop, links: Links, events: Events, weather: Weather, dice: random.Random
    ) -> None:
        self._server, self._loop, self._links, self._events = server, loop, links, events
        self._weather, self._random = weather, dice.random
        self._callers_epoch: Callable[[], int] | None = None

    find_primary = None
    """A simulated database has one address."""

    def __getattr__(self, name: str) -> Any:
        label, store = f"{self._server.role}.{name}", self._server.store
        self.__dict__[name] = method = lambda *args, **options: self._call(label, getattr(store, name), args, options)
        return method

    def act_for(self, epoch: Callable[[], int]) -> None:
        self._callers_epoch = epoch

    async def _unless_later(self, epoch: int, method: Callable[..., Any], items: Any, *args: Any, **more: Any) -> Any:
        if items and self._server.store.tables.epoch > epoch:
            self._events.reach("a change from the other site was refused for its epoch")
            raise NotSent(f"{self._server.process.name} is past epoch {epoch}")
        return await method(items, *args, **more)

    @property
    def has_dropped_its_replica(self) -> Any:
        """A simulated database has no replica, unless a test says so."""
        ask = getattr(self._server.store, "has_dropped_its_replica", None)
        return ask and (lambda: self._call("rows.has_dropped_its_replica", ask, (), {}))

    @property
    def put_all(self) -> Any:
        async def put_all(bodies: Any) -> None:
            await asyncio.gather(*(self.put(*body) for body in bodies))

        return put_all if self._server.role == "content" else None

    async def transaction(self, rows: list[Any], over: dict[Any, int]) -> Transaction:
        """A repair's own, whose connection does not outlive its process for long."""
        placement, server = await self.begin_over(over), self._server
        self._loop.after(_IDLE_SECONDS, self._loop.outside, server.store.backends.end, placement.backend)
        return Transaction(self, rows, over, placement)

    def scan(self, *args: Any) -> Any:
        if self._server.role == "rows":
            return self._call("rows.scan", self._server.store.scan, args, {})
        return self.scan_part(0, 1, *args)

    async def follow(self, peer: "Remote", **options: bool) -> None:
        await peer.marks()
        await self._call("rows.follow", self._server.store.follow, (peer._server.store,), options)

    async def scan_part(
        self, part: int, parts: int, after: str = ""
    ) -> AsyncIterator[tuple[str, list[ObjectId | str]]]:
        async def first_page(after: str) -> Any:
            return [page async for page in self._server.store.scan_part(part, parts, after)][:1]

        while pages := await self._call("bodies.scan", first_page, (after,), {}):
            yield pages[0]
            after = pages[0][0]

    async def _call(self, label: str, method: Callable[..., Any], args: Any, options: Any) -> Any:
        loop, server = self._loop, self._server
        if self._callers_epoch and label.removeprefix("rows.") in _NAME_AN_EPOCH:
            method = partial(self._unless_later, self._callers_epoch(), method)
        if self._weather.hold:
            await self._weather.hold(label)
        caller, answer = loop.current, loop.create_future()
        if server.down:
            self._links.send(server.process, caller, resolve, answer, NotSent(f"{server.process.name} is down"))
        else:
            work = method(*map(_snapshot, args), **options)
            wait = self._weather.lag_seconds.get(server.role, 0) if caller.place != server.process.place else 0
            if self._weather.slowness and self._random() < self._weather.slowness:
                wait += 6 * self._random() ** 4
                if server.role == "rows":
                    self._links.disturb(server.process.place, wait)
            if server.bodies_per_second:
                bodies = len(args[0]) if args and isinstance(args[0], list) else 1
                server.busy_until = max(server.busy_until, loop.now) + bodies / server.bodies_per_second
                wait += server.busy_until - loop.now
            request = caller, server.process, self._arrive, work, caller, answer
            if wait:
                loop.after(wait, loop.outside, self._links.send, *request)
            else:
                self._links.send(*request)
        timer = loop.call_later(_TIMEOUT_SECONDS[server.role], self._expire, answer)
        self._events.trip(label)
        try:
            result = await answer
        finally:
            timer.cancel()
        if self._events.verbosity > 1:
            self._events.say(f"{server.process.name} {label}{args} {options or ''} -> {result}")
        if self._weather.hold:
            await self._weather.hold(label)
        return result

    def _expire(self, answer: asyncio.Future[Any]) -> None:
        resolve(answer, StoreError(f"{self._server.process.name} did not answer"))

    def _arrive(self, work: Any, caller: Process, answer: asyncio.Future[Any]) -> None:
        if work.cr_frame is None:
            return  # A duplicate. The stores' connections drop those.
        if self._server.down:
            work.close()
            outcome = StoreError("the connection was lost")
        else:
            outcome = at_once(work)
        self._links.send(self._server.process, caller, resolve, answer, outcome)


def at_once(work: Any) -> Any:
    """The result, or the error, of an in-memory store's method, which never waits."""
    try:
        work.send(None)
    except StopIteration as finished:
        return finished.value
    except StoreError as error:
        return error
    raise RuntimeError("an in-memory store tried to wait")


def _snapshot(argument: Any) -> Any:
    """A real call sends its arguments as they are when it is made."""
    if isinstance(argument, list):
        return list(argument)
    return copy.deepcopy(argument) if hasattr(argument, "steps") else argument
