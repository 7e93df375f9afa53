"""One client's connection. Plain reads of keys are answered here, and all else is passed on to aiohttp."""

import asyncio
import fcntl
import socket
import sys
import termios
import time
from collections.abc import Callable
from contextlib import suppress
from functools import lru_cache, partial
from types import SimpleNamespace
from typing import TYPE_CHECKING, Any, cast

import httptools
from aiohttp import web

from siteswitch.frontends.http import plain
from siteswitch.frontends.http.bodies import STALL_TIMEOUT_S
from siteswitch.frontends.http.finished import Finished
from siteswitch.frontends.http.intake import Intake, Metered
from siteswitch.frontends.http.loads import Loads
from siteswitch.frontends.http.ordinary import ALWAYS_SENT_BYTES, OVERLOADED, Ordinary
from siteswitch.frontends.http.problems import problem_of
from siteswitch.frontends.http.room import Room
from siteswitch.guard import marks
from siteswitch.guard.counting import COUNTS
from siteswitch.guard.errors import GuardError, NotFound, Unavailable
from siteswitch.guard.read.held import Copy, Form
from siteswitch.guard.read.reads import ABSENT, NO_SUCH_KEY
from siteswitch.network.request_log import request_log
from siteswitch.payload import CHUNK_BYTES
from siteswitch.protocol.keys import Key

if TYPE_CHECKING:
    from siteswitch.frontends.http.server import Front

PROBES = frozenset(("/readable", "/writable", "/serving", "/metrics"))
TICK_S = 5
_ACKNOWLEDGED_S = 0.02
_IDLE_S = 3630
"""Longer than a reverse proxy keeps a connection."""
_CROWDED_STALL_S = 15
"""How long a client may stand still while others are being refused for want of room."""
_REQUEST_BYTES = 32 << 10
"""What a connection and its request take besides the bytes that came."""
_TLS_READ_BYTES = 272 << 10
"""TLS keeps two buffers for what comes on a connection, and neither shrinks. Each grows to about this size."""

_OUTCOMES = {200: "ok", 304: "ok", 404: "declined", 503: "unavailable"}
_ON_ITS_WAY = "Its content or a file has yet to reach this site. The writer has it."
_Read = asyncio.Future[Copy[Finished]]


@lru_cache(maxsize=64)
def _refusal(kind: type[GuardError], why: str, site_header: str, site: str) -> tuple[int, bytes]:
    """The status of the ordinary way's response, and its own headers and body."""
    response = problem_of(kind(why)).response()
    body = cast(bytes, response.body)
    headers = {**response.headers, site_header: site, "Content-Length": str(len(body))}
    return response.status, "".join(f"{name}: {value}\r\n" for name, value in headers.items()).encode() + b"\r\n" + body


class _Gone(asyncio.Transport):
    def is_closing(self) -> bool:
        return True

    def is_reading(self) -> bool:
        return False

    def get_write_buffer_size(self) -> int:
        return 0

    def abort(self) -> None:
        pass


class Connections:
    """What all of one listener's connections share. Calling it makes the protocol for a new one."""

    def __init__(self, front: "Front") -> None:
        self.front, self.parser, self.room, self.loads = front, plain.Parser(), Room(), Loads()
        self.server, self.intake = web.Server(front.answer, logger=request_log), Intake()
        self.open: set[Connection] = set()
        self.quick = front.answers_as_usual
        """Whether plain reads are answered without aiohttp."""
        self.impatient = f"\r\n{marks.IMPATIENT}: {front.site}\r\n".lower().encode()
        self.closing = False
        self.openings: dict[int, bytes] = {}
        self.second_ends = 0.0
        self.uncounted = dict.fromkeys(_OUTCOMES, 0)

    def begin_second(self) -> None:
        """Make the responses' first lines, which have the date. The answers are counted when it has ended."""
        self.front.turns.note_use()
        second, gone_s = divmod(time.time(), 1)
        self.openings = {status: plain.opening(status, second) for status in _OUTCOMES}
        self.second_ends = time.perf_counter() + 1 - gone_s
        asyncio.get_running_loop().call_later(1.01 - gone_s, self._count)

    def _count(self) -> None:
        uncounted, self.uncounted = self.uncounted, dict.fromkeys(_OUTCOMES, 0)
        for status, count in uncounted.items():
            COUNTS["read", _OUTCOMES[status]].inc(count)

    def __call__(self) -> "Connection":
        self.front.turns.note_use()
        return Connection(self)

    async def drop_the_stalled(self) -> None:
        for connection in list(self.open):
            connection.tick()

    async def close(self, timeout_s: float) -> None:
        """aiohttp reads nothing more once it is told to stop, so it is told only when the uploads have arrived."""
        self.quick, self.closing, deadline = False, True, time.monotonic() + timeout_s
        while True:
            await asyncio.sleep(0.05)
            if not [one for one in list(self.open) if not one.close_if_idle()] or time.monotonic() > deadline:
                break
        for connection in list(self.open):
            connection.drop_if_receiving()
        self.server.pre_shutdown()
        await self.server.shutdown(timeout_s / 2)


class Connection(Metered):
    """It parses the requests that it passes on too, to know when aiohttp has answered them all."""

    def __init__(self, shared: Connections) -> None:
        self._shared, self._front, self._parse = shared, shared.front, shared.parser.parse
        self._intake = shared.intake
        self._reader = reader = shared.front.guard.reader
        self._use: Callable[[Key, Form[Any]], Copy[Any] | None] = reader.held.use
        self._confirm = reader.freshness.confirm
        self._ordinary = Ordinary(shared, self)
        self._follower: httptools.HttpRequestParser | None = httptools.HttpRequestParser(
            SimpleNamespace(on_message_begin=self._begin, on_headers_complete=self._head, on_message_complete=self._end)
        )
        """None once it cannot be sure where a request begins."""
        self._at_rest = True
        """Every request so far has been answered, and no other has begun."""
        self._checking: tuple[bytes, Form[Finished], bytes | None, float] | None = None
        """The plain request in hand, the form that it wants, its `If-None-Match`, and when it came."""
        self._on_checked = self._checked
        self._unanswered = self._queued = self._unsent = self._reserved = self._untaken = self._still_s = 0
        self._in_request = self._in_head = self._pipelines = self._ended = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._is_tls, self._received = bool(transport.get_extra_info("sslcontext")), 0
        if self._is_tls:
            self._transport.set_write_buffer_limits(ALWAYS_SENT_BYTES)
        self._shared.open.add(self)
        self._ordinary.connection_made(transport)
        self._delay_acknowledgements()

    def connection_lost(self, exc: Exception | None) -> None:
        self._shared.open.discard(self)
        self._shared.room.claim(self, 0, 0)
        self._checking = self._follower = None
        self._transport = _Gone()  # Its buffers would wait for the collector, since this object is in a cycle.
        self._ordinary.connection_lost(exc)

    def data_received(self, data: bytes) -> None:
        self._still_s = 0
        if self._at_rest and self._shared.quick and (request := self._parse(data)):
            path, accept, if_none_match = request
            try:
                wanted = None if path in PROBES else self._front.wanted(path, accept)
            except Exception:
                wanted = None  # The ordinary way answers it.
            if wanted:
                key, form = wanted[:2], wanted[2]
                self._at_rest, self._checking = False, (data, form, if_none_match, time.perf_counter())
                if copy := self._use(key, form) or self._use(key, ABSENT):
                    self._confirm(copy, self._on_checked)
                elif self._reader.may_refresh(key):
                    self._shared.loads.add(partial(self._load, key))
                else:
                    self._hand_over(None)
                return
        if self._checking:
            # The client does not wait for answers, so they must queue. The check's result is ignored when it comes,
            # and could be taken for that of a later read, so no later read is plain.
            earlier, self._checking, self._pipelines = self._checking[0], None, True
            self._pass_on(earlier)
        self._pass_on(data)

    def eof_received(self) -> None:
        self._ordinary.eof_received()

    def _checked(self, copy: Copy[Any], current: bool) -> None:
        if not current:
            self._shared.loads.add(partial(self._load, copy.key))
        elif copy.form is ABSENT:
            self._refuse(NotFound, NO_SUCH_KEY)
        elif (checking := self._checking) and not checking[2]:
            self._send(200, copy.value)
        else:
            self._answer(copy)

    def _load(self, key: Key, too_late: bool) -> bool:
        """A key that is not held, or that the cache does not vouch for. Nothing is done for a client that has gone."""
        if not self._checking or self._transport.is_closing():
            return False
        if too_late or not (limiter := self._front.limiter(write=False)):
            self._refuse(Unavailable, OVERLOADED)
            return False

        def give_up() -> None:
            if self._checking is checking:
                self._refuse(Unavailable, _ON_ITS_WAY)

        def loaded(read: _Read) -> None:
            live.end()
            if self._checking is not checking:  # The request in hand may be a later one, for another key.
                return
            if isinstance(error := read.exception(), NotFound | Unavailable):
                self._refuse(type(error), str(error))
            elif error or not isinstance(read.result().value, bytes):
                self._hand_over(read)
            else:
                self._answer(read.result())

        data, form, *_ = checking = self._checking
        live, shared = limiter.live(), self._reader.has_next_read(key, form)
        on_wait = give_up if self._shared.impatient in data.lower() else None
        self._reader.refresh(key, form, on_wait).add_done_callback(loaded)
        return not shared

    def _hand_over(self, read: _Read | None) -> None:
        """Large responses and unexpected errors are aiohttp's to send."""
        if self._checking and not self._transport.is_closing():
            data, self._checking, self._ordinary.read = self._checking[0], None, read
            self._pass_on(data)

    def _answer(self, copy: Copy[Any]) -> None:
        if self._checking:
            self._send(*plain.response(copy.value, copy.version, self._checking[2]))

    def _refuse(self, kind: type[GuardError], why: str) -> None:
        self._send(*_refusal(kind, why, self._front.site_header, self._front.site))  # type: ignore[arg-type]

    def _send(self, status: int, rest: bytes) -> None:
        if (checking := self._checking) and not self._transport.is_closing():
            self._checking, self._at_rest, shared = None, True, self._shared
            if large := len(rest) > ALWAYS_SENT_BYTES:
                if shared.room.is_full:
                    status, rest = _refusal(Unavailable, OVERLOADED, self._front.site_header, self._front.site)
                self._reserved = len(rest)
            if (now := time.perf_counter()) >= shared.second_ends:
                shared.begin_second()
            self._transport.write(shared.openings[status] + rest)
            if large:  # The transport keeps all of it until the last byte has gone.
                self.reserve(len(rest) if self._unsent else 0)
            shared.uncounted[status] += 1
            self._front.answered("GET", status, seconds := now - checking[3])
            if seconds > _ACKNOWLEDGED_S:
                self._delay_acknowledgements()

    def _delay_acknowledgements(self) -> None:
        """So that a request's rides on its answer. Linux stops that on a new connection, and after a slow answer."""
        with suppress(OSError, AttributeError):
            self._transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0)

    def _pass_on(self, data: bytes) -> None:
        try:
            if self._follower:
                self._follower.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            self._follower = None
        self._received += len(data)
        self._queued += len(data) if self._has_queue() else 0
        self._ordinary.data_received(data)
        self.take_stock()

    def _has_queue(self) -> bool:
        """Whether aiohttp may have bytes that are not of the request in hand."""
        if not self._follower:
            return not self._ordinary.awaits_body
        return self._unanswered > 1 or self._in_head

    def _begin(self) -> None:
        self._in_request = self._in_head = True

    def _head(self) -> None:
        self._unanswered += 1
        self._in_head = False

    def _end(self) -> None:
        self._in_request = False

    @property
    def is_ending(self) -> bool:
        """The response in hand must be the last, since it is not known where the next request begins."""
        return (self._shared.closing or not self._follower) and self._unanswered <= 1

    def reserve(self, size: int) -> None:
        self._reserved = size
        self.take_stock()

    def sent(self, *, keeps_alive: bool) -> None:
        self._queued -= self._queued // max(self._unanswered + self._in_head, 2)  # About the next one's share.
        self._unanswered -= 1
        self._still_s = self._reserved = 0
        if not keeps_alive:
            self._follower, self._ended = None, True
        self.take_stock()

    def pause_writing(self) -> None:
        self._unsent = self._transport.get_write_buffer_size() + _REQUEST_BYTES
        self._ordinary.pause_writing()
        if self._shared.room.is_crammed and not self._reserved:
            asyncio.get_running_loop().call_soon(self.drop)
        self.take_stock()

    def resume_writing(self) -> None:
        self._unsent = self._still_s = 0
        self._reserved *= self._unanswered > 0
        self._ordinary.resume_writing()
        self.take_stock()

    def take_stock(self) -> None:
        busy = self._checking or self._in_request or self._unanswered or self._unsent
        self._at_rest = bool(self._follower) and not (busy or self._pipelines)
        ordinary = self._ordinary
        self._queued *= self._has_queue() and not self._ended
        # aiohttp keeps each header as bytes and as text, and stops reading when it has a queue.
        waiting = 2 * min(self._queued, CHUNK_BYTES) + _REQUEST_BYTES * bool(self._queued or self._ended)
        sending, receiving = max(self._unsent, self._reserved), _REQUEST_BYTES * ordinary.awaits_body
        if self._is_tls:
            buffers = 2 * min(self._received, _TLS_READ_BYTES)
            sending, receiving, waiting = 2 * sending, receiving and receiving + buffers, waiting and waiting + buffers
        if self in self._shared.open:
            admitted = sending + receiving + 2 * ordinary.head_bytes + ordinary.untaken_bytes
            self._shared.room.claim(self, admitted, waiting)

    def tick(self) -> None:
        """A request's own handler watches over its body. This watches over its head, and over the response."""
        owed = self._transport.get_write_buffer_size() + self._transport.is_closing()  # TLS waits for a last word.
        untaken, self._untaken = self._untaken, owed and owed + self._bytes_in_kernel()
        self._still_s = 0 if untaken != self._untaken else self._still_s + TICK_S
        if self._shared.room.is_full and (owed or self._ordinary.awaits_body):
            patience_s = _CROWDED_STALL_S
        elif owed or (self._unanswered <= 0 and (self._in_request or not self._follower) and not self._ended):
            patience_s = STALL_TIMEOUT_S
        else:
            patience_s = _IDLE_S
        if self._still_s > patience_s:
            self.drop()

    def _bytes_in_kernel(self) -> int:
        """A slow reader can take minutes to make room for another write, and only this shows that it moves."""
        with suppress(OSError, AttributeError, ValueError):
            count = fcntl.ioctl(self._transport.get_extra_info("socket").fileno(), termios.TIOCOUTQ, bytes(4))
            return int.from_bytes(count, sys.byteorder)
        return 0

    def close_if_idle(self) -> bool:
        if idle := self._ended or not (self._checking or self._in_request or self._unanswered > 0):
            self._ordinary.force_close()
        return idle

    def drop_if_receiving(self) -> None:
        if self._ordinary.awaits_body:
            self.drop()

    def drop(self) -> None:
        """It lets go of the request at once. By the loop's next turn, thousands of others could have been read."""
        self._transport.abort()
        self.connection_lost(None)
