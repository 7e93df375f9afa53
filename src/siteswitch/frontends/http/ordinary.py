"""aiohttp's side of a connection, which answers every request that is not a plain read."""

import asyncio
from typing import TYPE_CHECKING, Any

from aiohttp import StreamReader, web
from aiohttp.http import RawRequestMessage

from siteswitch.frontends.http.problems import Problem

if TYPE_CHECKING:
    from siteswitch.frontends.http.connection import Connection, Connections
    from siteswitch.frontends.http.finished import Finished
    from siteswitch.guard.read.held import Copy

OVERLOADED = "This server is overloaded."
ALWAYS_SENT_BYTES = 64 << 10
"""A response up to this size needs no room."""
# How long the rest of a refused upload is read and dropped. Closing sooner would reset the connection, and a client
# that sends everything before it reads would never see the answer.
_LINGER_S = 120
_KEPT_HEAD_BYTES = 16 << 10
"""aiohttp keeps a connection's last request until the next, so a connection ends after a larger head than this."""


class Ordinary(web.RequestHandler):
    def __init__(self, shared: "Connections", connection: "Connection") -> None:
        super().__init__(
            shared.server,
            loop=asyncio.get_running_loop(),
            auto_decompress=False,
            lingering_time=_LINGER_S,
            keepalive_timeout=1e9,  # It does not see every request, so it cannot tell when a connection is idle.
            access_log=None,  # type: ignore[arg-type]
        )
        self._shared, self._connection = shared, connection
        self.read: asyncio.Future[Copy[Finished]] | None = None
        """The read that was made for the request in hand, if it ended in something that only aiohttp can send."""
        self.head_bytes = 0
        self._content: StreamReader | None = None
        self._newest: StreamReader | None = None
        self._refused: StreamReader | None = None
        """The rest of an upload that has had its answer, which aiohttp reads and drops."""
        self._taken = 0

    @property
    def untaken_bytes(self) -> int:
        """Of the body of the request in hand."""
        return self._content.total_bytes - self._taken if self._content is not None else 0

    @property
    def awaits_body(self) -> bool:
        return self._content is not None and not self._content.is_eof()

    def begin(self, request: web.BaseRequest) -> None:
        self.head_bytes = sum(len(name) + len(value) for name, value in request.raw_headers)
        self._content, self._taken = request.content, 0
        self._connection.take_stock()

    def took(self, size: int) -> None:
        self._taken += size
        self._connection.take_stock()

    def admit(self, sending_bytes: int = 0) -> None:
        """Raises unless there is room for a transfer that may be slow."""
        if self._shared.room.is_full:
            raise Problem(503, OVERLOADED, {"Retry-After": "1"})
        self._connection.reserve(sending_bytes)

    def announce_end(self, request: web.BaseRequest, response: web.StreamResponse) -> None:
        """If the response is the connection's last. Call it before the headers are sent."""
        # aiohttp drops what follows an offer to upgrade, and the next answer would be taken for that request's.
        last = "Upgrade" in request.headers or self.head_bytes > _KEPT_HEAD_BYTES or self._connection.is_ending
        if last or not request.content.is_eof():
            response.force_close()

    def data_received(self, data: bytes) -> None:
        """aiohttp queues an answer to bytes that it cannot parse, and would leave a body that they cut off waiting."""
        super().data_received(data)
        if self._messages and isinstance(self._messages[-1][0], RawRequestMessage):
            self._newest = self._messages[-1][1]
        elif self._messages and self._newest is not None and not self._newest.is_eof():
            self._newest.set_exception(web.RequestPayloadError("The body is malformed."))

    def connection_lost(self, exc: BaseException | None) -> None:
        """It is in a cycle with its connection, so what it holds would wait for the collector."""
        super().connection_lost(exc)
        self._messages.clear()
        if self._refused is not None:
            self._refused.feed_eof()  # Or aiohttp would keep the connection until it had lingered to the end.
        self.read = self._content = self._newest = self._refused = None

    def handle_error(
        self, request: web.BaseRequest, status: int = 500, exc: BaseException | None = None, message: str | None = None
    ) -> web.StreamResponse:
        """Answer a request that is not HTTP in the same form as any other error."""
        if status >= 500:
            return super().handle_error(request, status, exc, message)
        site = {self._shared.front.site_header: self._shared.front.site}
        response = Problem(status, f"Malformed HTTP: {message!a}", site).response()
        response.force_close()
        return response

    async def finish_response(self, request: web.BaseRequest, resp: web.StreamResponse, *rest: Any) -> Any:
        self.read = None  # The request may have been refused before it took it.
        self.announce_end(request, resp)
        result = await super().finish_response(request, resp, *rest)
        if isinstance(resp, web.Response):
            resp.body = None  # It too is kept until the next request.
        if request.content.exception():
            self.force_close()
        else:
            request.content.read_nowait()
            self._refused = None if request.content.is_eof() else request.content
        self.head_bytes, self._content = 0, None
        self._connection.sent(keeps_alive=bool(resp.keep_alive))
        return result


def ordinary_of(request: web.BaseRequest) -> Ordinary | None:
    """None under another server, where an application uses only `receive` and `send`."""
    return request.protocol if isinstance(request.protocol, Ordinary) else None
