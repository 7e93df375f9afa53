"""The links within and between places, and the harness's calls over them."""

import asyncio
import functools
import math
import random
from collections import Counter
from collections.abc import Callable
from typing import Any, TypeVar, cast

from msgspec import msgpack

from siteswitch.network.calls import Handler, NotDelivered, Unreachable, describe_failure, failure_from
from siteswitch.protocol.messages import Call, reply_type
from siteswitch_lab.simulation.events import Events
from siteswitch_lab.simulation.loop import Process, VirtualLoop

R = TypeVar("R")

_LOCAL_SECONDS = 0.0003
_DEAD_LINK_SECONDS = 3.5
_encode = msgpack.Encoder().encode
_decoder: Callable[[Any], msgpack.Decoder[Any]] = functools.cache(msgpack.Decoder)


class _OnAChannel(bytes):
    """It has a connection of its own, so it holds up only other such messages."""


class Links:
    def __init__(self, loop: VirtualLoop, dice: random.Random, round_trip_seconds: float) -> None:
        self._loop, self._random = loop, dice.random
        self._one_way_seconds = round_trip_seconds / 2
        self.cuts: list[tuple[str, str]] = []
        """From and to. Faults overlap, so one pair may be here several times."""
        self.roughness = 0.0
        """The chance that a message is lost, and likewise that it is duplicated, or held up and overtaken."""
        self.disturbed_until: dict[str, float] = {}
        """For each place, when chance last took one of its messages, or when one that was held up arrives."""
        self.bytes_per_s = 0.0
        """Unless it is 0, calls from one place to another queue at this speed, each channel's apart."""
        self.bytes_sent = Counter[tuple[str, str]]()
        self._free_at: dict[tuple[str, str, str], float] = {}
        self._held: list[Callable[[], None]] = []
        self._last_arrival: dict[tuple[Process, Process], float] = {}

    def send(self, source: Process, target: Process, deliver: Callable[..., None], *args: Any) -> None:
        """Messages between two processes keep their order, unless the link is rough or cut."""
        loop, draw = self._loop, self._random
        if (source.place, target.place) in self.cuts:
            if draw() < 0.3:  # A connection that outlives the cut delivers what it was holding.
                self._held.append(functools.partial(self.send, source, target, deliver, *args))
            return
        seconds = _LOCAL_SECONDS * (1 + 3 * draw())
        if source.place != target.place:
            seconds += self._one_way_seconds * (1 + draw() / 10)
            seconds += self.queue(source.place, target.place, sum(len(one) for one in args if type(one) is bytes))
        if self.roughness and (luck := draw() / self.roughness) < 3:
            late = seconds + 3 * draw() ** 3 if luck > 1 else 0
            if late:
                loop.after(late, target, deliver, *args)
            if luck < 2:
                self.disturb(source.place, late)
                self.disturb(target.place, late)
                return
        pair = source, target
        arrival = self._last_arrival[pair] = max(loop.now + seconds, self._last_arrival.get(pair, 0) + 1e-7)
        loop.after(arrival - loop.now, target, deliver, *args)

    def queue(self, source: str, target: str, size: int, channel: str = "") -> float:
        """The seconds until a message of that size has left."""
        self.bytes_sent[source, target] += size
        if not self.bytes_per_s:
            return 0
        now, queue = self._loop.now, (source, target, channel)
        self._free_at[queue] = max(now, self._free_at.get(queue, 0)) + size / self.bytes_per_s
        return self._free_at[queue] - now

    def is_crossing(self, one: str, other: str) -> bool:
        """Whether a thin link between these places has lately been delivering, either way."""
        free_at = max(self._free_at.get((*pair, ""), -math.inf) for pair in ((one, other), (other, one)))
        return self._loop.now < free_at + 2 * self._one_way_seconds and (one, other) not in self.cuts

    def disturb(self, place: str, seconds: float) -> None:
        self.disturbed_until[place] = max(self.disturbed_until.get(place, 0), self._loop.now + seconds)

    def heal(self, cuts: list[tuple[str, str]]) -> None:
        for cut in cuts:
            self.cuts.remove(cut)
        held, self._held = self._held, []
        for resend in held:
            resend()


def resolve(answer: asyncio.Future[Any], outcome: Any) -> None:
    if not answer.done():
        if isinstance(outcome, Exception):
            answer.set_exception(outcome)
        else:
            answer.set_result(outcome)


class Listener:
    """One life of a node, as the network sees it."""

    def __init__(self, process: Process) -> None:
        self.process = process
        self.handler: Handler | None = None
        self.open_calls: dict[asyncio.Future[Any], Process] = {}
        self.serving: set[asyncio.Future[Any]] = set()
        self.wills: dict[Listener, Call[None]] = {}
        """Those that it has left, by who holds them."""


class SimulatedNetwork:
    """Calls go through the wire's own encoding, so that processes share no object."""

    def __init__(self, loop: VirtualLoop, links: Links, events: Events) -> None:
        self._loop, self._links, self._events = loop, links, events
        self.listeners: dict[str, Listener] = {}
        self.lag_seconds: Callable[[str], float] = lambda store: 0
        """Calls that carry a store's data between the sites trail as the store does."""

    async def call(self, node: str, message: Call[R], timeout_s: float) -> R:
        loop, kind = self._loop, type(message)
        caller, listener, answer = loop.current, self.listeners[node], loop.create_future()
        if listener.process.alive:
            listener.open_calls[answer] = caller
            body = _OnAChannel(_encode(message)) if message.channel else _encode(message)
            self._links.send(caller, listener.process, self._arrive, listener, kind, body, caller, answer)
        else:
            self._links.send(listener.process, caller, resolve, answer, NotDelivered(f"{node}: it is not running"))
        if timeout_s > _DEAD_LINK_SECONDS:
            loop.call_later(_DEAD_LINK_SECONDS, self._probe, listener, caller, answer)
        timer = loop.call_later(timeout_s, self._expire, answer, node)
        self._events.trip(kind.__name__)
        try:
            reply = _decoder(reply_type(kind)).decode(await answer)
        finally:
            timer.cancel()
            listener.open_calls.pop(answer, None)
        if self._events.verbosity > 1:
            self._events.say(f"{node} {message} -> {reply}")
        return cast(R, reply)

    async def leave_will(self, node: str, message: Call[None]) -> None:
        own, executor = self.listeners[self._loop.current.name], self.listeners[node]
        own.wills[executor] = message
        try:
            while executor.process.alive:
                await asyncio.sleep(_DEAD_LINK_SECONDS)
        finally:
            if own.process.alive:
                del own.wills[executor]

    def hang_up(self, listener: Listener) -> None:
        """The node's machine is still up, so its callers hear at once that it died."""
        for answer, caller in listener.open_calls.items():
            self._links.send(listener.process, caller, resolve, answer, Unreachable("the connection was lost"))
        for executor, will in listener.wills.items():
            call = type(will), _encode(will), listener.process, self._loop.create_future()
            self._links.send(listener.process, executor.process, self._arrive, executor, *call)

    def _probe(self, listener: Listener, caller: Process, answer: asyncio.Future[Any]) -> None:
        """The real network gives up on a connection that has gone silent, however long the call may take."""
        heard = listener.process.running and (listener.process.place, caller.place) not in self._links.cuts
        if answer.done():
            return
        if heard and (answer in listener.serving or self._links.is_crossing(caller.place, listener.process.place)):
            self._loop.call_later(_DEAD_LINK_SECONDS, self._probe, listener, caller, answer)
        else:
            resolve(answer, Unreachable(f"{listener.process.name}: it has gone silent"))

    def _expire(self, answer: asyncio.Future[Any], node: str) -> None:
        resolve(answer, Unreachable(f"{node}: no answer in time"))

    def _arrive(self, listener: Listener, kind: Any, body: bytes, caller: Process, answer: asyncio.Future[Any]) -> None:
        self._loop.create_task(self._serve(listener, _decoder(kind).decode(body), len(body), caller, answer))

    async def _cross_channel(self, channel: str, source: Process, target: Process, size: int) -> None:
        is_far = source.place != target.place
        if is_far and (wait_s := self._links.queue(source.place, target.place, size, channel)):
            await asyncio.sleep(wait_s)

    async def _serve(
        self, listener: Listener, call: Call[Any], size: int, caller: Process, answer: asyncio.Future[Any]
    ) -> None:
        reply: bytes | Exception
        listener.serving.add(answer)
        try:
            if call.channel and caller.place != listener.process.place and (lag := self.lag_seconds(call.channel)):
                await asyncio.sleep(lag)
            if call.channel:
                await self._cross_channel(call.channel, caller, listener.process, size)
            if listener.handler is None:
                raise Unreachable("it is starting")
            reply = _encode(await listener.handler(call))
            if call.channel:
                await self._cross_channel(call.channel, listener.process, caller, len(reply))
                reply = _OnAChannel(reply)
        except Exception as error:
            self._events.crashed(error)
            reply = failure_from(listener.process.name, describe_failure(error))
        listener.serving.discard(answer)
        self._links.send(listener.process, caller, resolve, answer, reply)
