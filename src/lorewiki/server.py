"""Lorewiki on aiohttp's low-level server."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from aiohttp import web

from lorewiki.app import Lorewiki
from lorewiki.problems import Problem

# How long the rest of a refused upload is read and dropped. Closing sooner would reset the connection, and a client
# that sends everything before it reads would never see the answer.
LINGER_S = 120
SHUTDOWN_S = 5


@asynccontextmanager
async def listen(wiki: Lorewiki, host: str, port: int) -> AsyncIterator[None]:
    """Serve until the block ends, then give the requests in progress a moment to finish."""

    class Connection(web.RequestHandler):
        def handle_error(
            self,
            request: web.BaseRequest,
            status: int = 500,
            exc: BaseException | None = None,
            message: str | None = None,
        ) -> web.StreamResponse:
            """Answer a request that is not HTTP in the same form as any other error."""
            if status >= 500:
                return super().handle_error(request, status, exc, message)
            response = Problem(status, f"Malformed HTTP: {message!a}", {"Lorewiki-Site": wiki.site}).response()
            response.force_close()
            return response

    loop = asyncio.get_running_loop()
    connections = web.Server(wiki.answer)
    listener = await loop.create_server(
        lambda: Connection(
            connections,
            loop=loop,
            auto_decompress=False,
            lingering_time=LINGER_S,
            access_log=None,  # type: ignore[arg-type]
        ),
        host,
        port,
        backlog=4096,
    )
    try:
        yield
    finally:
        listener.close()
        connections.pre_shutdown()
        await connections.shutdown(SHUTDOWN_S)
