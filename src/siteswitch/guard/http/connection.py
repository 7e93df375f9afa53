"""One client's connection. Plain reads of held keys are answered here, and all else is passed on to aiohttp."""

import asyncio
import time
from collections.abc import Callable
from types import SimpleNamespace
from typing import TYPE_CHECKING, Any, cast

import httptools
from aiohttp import web

from siteswitch.guard.counting import COUNTS
from siteswitch.guard.held import Copy
from siteswitch.guard.http import plain
from siteswitch.guard.http.bodies import STALL_TIMEOUT_S
from siteswitch.guard.http.problems import Problem
from siteswitch.guard.http.room import Room
from siteswitch.payload import CHUNK_BYTES

if TYPE_CHECKING:
    from siteswitch.guard.http.server import Front

TICK_S = 5
_IDLE_S = 3630
"""Longer than a reverse proxy keeps a connection."""
# How long the rest of a refused upload is read and dropped. Closing sooner would reset the connection, and a client
# that sends everything before it reads would never see the answer.
_LINGER_S = 120
_SPOOLED_BYTES = 256 << 10
"""What a request still takes once it is large enough to be in a file."""

_count_read = COUNTS["read", "ok"].inc


class Connections:
    """What all of one listener's connections share. Calling it makes the protocol for a new one."""

    def __init__(self, front: "Front") -> None:
        self.front, self.parser, self.room = front, plain.Parser(), Room()
        self.server = web.Server(front.answer)
        self.open: set[Connection] = set()
        self.quick = True
        """Whether plain reads are answered without aiohttp."""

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
        self._sending(len(resp.body) if isinstance(resp, web.Response) and isinstance(resp.body, bytes) else 0)
        result = await super().finish_response(request, resp, *rest)
        self._sent(bool(resp.keep_alive))
        return result


class Connection(asyncio.Protocol):
    """It parses the requests that it passes on too, to know when aiohttp has answered them all."""

    def __init__(self, shared: Connections) -> None:
        self._shared, self._front, self._parse = shared, shared.front, shared.parser.parse
        self._ordinary = _Ordinary(shared, self._sending, self._sent)
        self._follower: httptools.HttpRequestParser | None = httptools.HttpRequestParser(
            SimpleNamespace(on_message_begin=self._begin, on_headers_complete=self._head, on_message_complete=self._end)
        )
        """None once it cannot be sure where a request begins."""
        self._at_rest = True
        """Every request so far has been answered, and no other has begun."""
        self._checking: tuple[bytes, Copy[Any], bytes | None, float] | None = None
        self._on_checked = self._checked
        self._unanswered = self._received = self._unsent = self._body_size = self._still_s = 0
        self._in_request = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._shared.open.add(self)
        self._ordinary.connection_made(transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._shared.open.discard(self)
        self._shared.room.claim(self, 0)
        self._checking = self._follower = None
        self._ordinary.connection_lost(exc)

    def data_received(self, data: bytes) -> None:
        self._still_s = 0
        if self._at_rest and self._shared.quick and (request := self._parse(data)):
            path, accept, if_none_match = request
            if copy := self._front.held_for(path, accept):
                self._at_rest, self._checking = False, (data, copy, if_none_match, time.perf_counter())
                self._front.guard.reader.freshness.confirm(copy, self._on_checked)
                return
        if self._checking:
            # The client does not wait for answers, so they must queue. The check's result is ignored when it comes,
            # and could be taken for that of a later read, so no later read is plain.
            earlier, self._checking, self._follower = self._checking[0], None, None
            self._pass_on(earlier)
        self._pass_on(data)

    def eof_received(self) -> None:
        self._ordinary.eof_received()

    def _checked(self, current: bool) -> None:
        if self._checking:
            copy = self._checking[1]
            if current:
                self._answer(copy)
            else:
                self._front.guard.reader.refresh(copy.key, copy.form).add_done_callback(self._refreshed)

    def _refreshed(self, read: asyncio.Future[Copy[Any]]) -> None:
        """Errors and large responses are aiohttp's to send, so it reads the key again."""
        self._answer(None if read.exception() or not isinstance(read.result().value, bytes) else read.result())

    def _answer(self, copy: Copy[bytes] | None) -> None:
        if not self._checking or self._transport.is_closing():
            return
        (data, _, if_none_match, began), self._checking = self._checking, None
        if not copy:
            self._pass_on(data)
            return
        status, response = plain.response(copy.value, copy.version, if_none_match)
        self._at_rest = True
        self._transport.write(response)
        _count_read()
        self._front.answered("GET", status, time.perf_counter() - began)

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
