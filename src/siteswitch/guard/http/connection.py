"""One client's connection. Plain reads of keys are answered here, and all else is passed on to aiohttp."""

import asyncio
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from functools import lru_cache, partial
from types import SimpleNamespace
from typing import TYPE_CHECKING, Any, cast

import httptools
from aiohttp import web

from siteswitch.guard.counting import COUNTS
from siteswitch.guard.errors import GuardError, NotFound, Unavailable
from siteswitch.guard.held import Copy, Form
from siteswitch.guard.http import plain
from siteswitch.guard.http.bodies import STALL_TIMEOUT_S
from siteswitch.guard.http.finished import Finished
from siteswitch.guard.http.loads import Loads
from siteswitch.guard.http.problems import Problem, problem_of
from siteswitch.guard.http.room import Room
from siteswitch.guard.reads import ABSENT, NO_SUCH_KEY
from siteswitch.payload import CHUNK_BYTES
from siteswitch.protocol.keys import Key

if TYPE_CHECKING:
    from siteswitch.guard.http.server import Front

PROBES = frozenset(("/readable", "/writable", "/serving", "/metrics"))
OVERLOADED = "This server is overloaded."
TICK_S = 5
_ACKNOWLEDGED_S = 0.02
_IDLE_S = 3630
"""Longer than a reverse proxy keeps a connection."""
# How long the rest of a refused upload is read and dropped. Closing sooner would reset the connection, and a client
# that sends everything before it reads would never see the answer.
_LINGER_S = 120
_SPOOLED_BYTES = 256 << 10
"""What a request still takes once it is large enough to be in a file."""

_OUTCOMES = {200: "ok", 304: "ok", 404: "declined", 503: "unavailable"}
_Read = asyncio.Future[Copy[Finished]]


@lru_cache(maxsize=64)
def _refusal(kind: type[GuardError], why: str, site_header: str, site: str) -> tuple[int, bytes]:
    """The status of the ordinary way's response, and its own headers and body."""
    response = problem_of(kind(why)).response()
    body = cast(bytes, response.body)
    headers = {**response.headers, site_header: site, "Content-Length": str(len(body))}
    return response.status, "".join(f"{name}: {value}\r\n" for name, value in headers.items()).encode() + b"\r\n" + body


def handed_over(request: web.BaseRequest) -> _Read | None:
    """The read that was made for this request, if it ended in something that only aiohttp can send."""
    if not isinstance(handler := request.protocol, _Ordinary):
        return None
    read, handler.read = handler.read, None
    return read


class Connections:
    """What all of one listener's connections share. Calling it makes the protocol for a new one."""

    def __init__(self, front: "Front") -> None:
        self.front, self.parser, self.room, self.loads = front, plain.Parser(), Room(), Loads()
        self.server = web.Server(front.answer)
        self.open: set[Connection] = set()
        self.quick = True
        """Whether plain reads are answered without aiohttp."""
        self.openings: dict[int, bytes] = {}
        self.second_ends = 0.0
        self.uncounted = dict.fromkeys(_OUTCOMES, 0)

    def begin_second(self) -> None:
        """Make the responses' first lines, which have the date. The answers are counted when it has ended."""
        second, gone_s = divmod(time.time(), 1)
        self.openings = {status: plain.opening(status, second) for status in _OUTCOMES}
        self.second_ends = time.perf_counter() + 1 - gone_s
        asyncio.get_running_loop().call_later(1.01 - gone_s, self._count)

    def _count(self) -> None:
        uncounted, self.uncounted = self.uncounted, dict.fromkeys(_OUTCOMES, 0)
        for status, count in uncounted.items():
            COUNTS["read", _OUTCOMES[status]].inc(count)

    def __call__(self) -> "Connection":
        return Connection(self)

    async def drop_the_stalled(self) -> None:
        for connection in list(self.open):
            connection.tick()

    async def close(self, timeout_s: float) -> None:
        self.quick = False
        await asyncio.sleep(0.05)  # aiohttp would take a connection whose plain read is being checked for idle.
        self.server.pre_shutdown()
        await self.server.shutdown(timeout_s)


class _Ordinary(web.RequestHandler):
    def __init__(self, shared: Connections, sending: Callable[[int], None], sent: Callable[[bool], None]) -> None:
        super().__init__(
            shared.server,
            loop=asyncio.get_running_loop(),
            auto_decompress=False,
            lingering_time=_LINGER_S,
            keepalive_timeout=1e9,  # It does not see every request, so it cannot tell when a connection is idle.
            access_log=None,  # type: ignore[arg-type]
        )
        self._front, self._sending, self._sent = shared.front, sending, sent
        self.read: _Read | None = None

    def handle_error(
        self, request: web.BaseRequest, status: int = 500, exc: BaseException | None = None, message: str | None = None
    ) -> web.StreamResponse:
        """Answer a request that is not HTTP in the same form as any other error."""
        if status >= 500:
            return super().handle_error(request, status, exc, message)
        site = {self._front.site_header: self._front.site}
        response = Problem(status, f"Malformed HTTP: {message!a}", site).response()
        response.force_close()
        return response

    async def finish_response(self, request: web.BaseRequest, resp: web.StreamResponse, *rest: Any) -> Any:
        self.read = None  # The request may have been refused before it took it.
        self._sending(len(resp.body) if isinstance(resp, web.Response) and isinstance(resp.body, bytes) else 0)
        result = await super().finish_response(request, resp, *rest)
        self._sent(bool(resp.keep_alive))
        return result


class Connection(asyncio.Protocol):
    """It parses the requests that it passes on too, to know when aiohttp has answered them all."""

    def __init__(self, shared: Connections) -> None:
        self._shared, self._front, self._parse = shared, shared.front, shared.parser.parse
        self._reader = reader = shared.front.guard.reader
        self._use: Callable[[Key, Form[Any]], Copy[Any] | None] = reader.held.use
        self._confirm = reader.freshness.confirm
        self._ordinary = _Ordinary(shared, self._sending, self._sent)
        self._follower: httptools.HttpRequestParser | None = httptools.HttpRequestParser(
            SimpleNamespace(on_message_begin=self._begin, on_headers_complete=self._head, on_message_complete=self._end)
        )
        """None once it cannot be sure where a request begins."""
        self._at_rest = True
        """Every request so far has been answered, and no other has begun."""
        self._checking: tuple[bytes, Form[Finished], bytes | None, float] | None = None
        """The plain request in hand, the form that it wants, its `If-None-Match`, and when it came."""
        self._on_checked = self._checked
        self._unanswered = self._received = self._unsent = self._body_size = self._still_s = 0
        self._in_request = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._shared.open.add(self)
        self._ordinary.connection_made(transport)
        self._delay_acknowledgements()

    def connection_lost(self, exc: Exception | None) -> None:
        self._shared.open.discard(self)
        self._shared.room.claim(self, 0)
        self._checking = self._follower = None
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
            earlier, self._checking, self._follower = self._checking[0], None, None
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

        def loaded(read: _Read) -> None:
            live.end()
            if isinstance(error := read.exception(), NotFound | Unavailable):
                self._refuse(type(error), str(error))
            elif error or not isinstance(read.result().value, bytes):
                self._hand_over(read)
            else:
                self._answer(read.result())

        live, shared = limiter.live(), self._reader.has_next_read(key, form := self._checking[1])
        self._reader.refresh(key, form).add_done_callback(loaded)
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
            if (now := time.perf_counter()) >= shared.second_ends:
                shared.begin_second()
            self._transport.write(shared.openings[status] + rest)
            shared.uncounted[status] += 1
            self._front.answered("GET", status, seconds := now - checking[3])
            if seconds > _ACKNOWLEDGED_S:
                self._delay_acknowledgements()

    def _delay_acknowledgements(self) -> None:
        """So that a request's rides on its answer. Linux stops that on a new connection, and after a slow answer."""
        with suppress(OSError, AttributeError):
            self._transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0)

    def _pass_on(self, data: bytes) -> None:
        self._received += len(data)
        try:
            if self._follower:
                self._follower.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            self._follower = None
        if self._follower and not self._in_request and self._unanswered <= 1:
            self._received = 0
        self._take_stock()
        self._ordinary.data_received(data)

    def _begin(self) -> None:
        self._in_request = True

    def _head(self) -> None:
        self._unanswered += 1

    def _end(self) -> None:
        self._in_request = False

    def _sending(self, size: int) -> None:
        self._body_size = size

    def _sent(self, keeps_alive: bool) -> None:
        self._unanswered -= 1
        self._body_size = self._still_s = 0
        if not keeps_alive:
            self._follower = None
        if self._unanswered <= 0 and not (self._follower and self._in_request):
            self._received = 0
        self._take_stock()

    def pause_writing(self) -> None:
        self._unsent = 2 * max(self._transport.get_write_buffer_size(), self._body_size)
        self._ordinary.pause_writing()
        self._take_stock()

    def resume_writing(self) -> None:
        self._unsent = self._still_s = 0
        self._ordinary.resume_writing()
        self._take_stock()

    def _take_stock(self) -> None:
        busy = self._checking or self._in_request or self._unanswered or self._unsent
        self._at_rest = bool(self._follower) and not busy
        if self._follower and self._unanswered == 1:
            received = self._received if self._received <= CHUNK_BYTES else _SPOOLED_BYTES
        else:
            received = 2 * min(self._received, CHUNK_BYTES)  # aiohttp keeps each header as bytes and as text.
        if self in self._shared.open:
            self._shared.room.claim(self, self._unsent + received)

    def tick(self) -> None:
        """A request's own handler watches over its body. This watches over its head, and over the response."""
        self._still_s += TICK_S
        waiting_for_client = self._unsent or (self._follower and self._in_request and not self._unanswered)
        if self._still_s > (STALL_TIMEOUT_S if waiting_for_client else _IDLE_S):
            self.drop()

    def drop(self) -> None:
        """It lets go of the request at once. By the loop's next turn, thousands of others could have been read."""
        self._transport.abort()
        self.connection_lost(None)
