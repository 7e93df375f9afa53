"""A process that answers HTTP from one guard, on aiohttp's low-level server."""

import asyncio
import gc
import logging
import re
import signal
import socket
import ssl
import time
from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress

import prometheus_client
import uvloop
from aiohttp import web

from siteswitch.config import split_address
from siteswitch.guard import Config, ConfigError, Guard, GuardError, WrongSite, connect
from siteswitch.guard.http.overload import Overload
from siteswitch.guard.http.problems import Problem, problem_of
from siteswitch.runtime.tasks import Tasks

READS = ("GET", "HEAD")
WRITES = ("PUT", "DELETE")

_PROBES = ("/readable", "/writable", "/metrics")
# How long the rest of a refused upload is read and dropped. Closing sooner would reset the connection, and a client
# that sends everything before it reads would never see the answer.
_LINGER_S = 120
_SHUTDOWN_S = 5

log = logging.getLogger(__name__)


def allow(request: web.BaseRequest, methods: tuple[str, ...]) -> None:
    if request.method not in methods:
        raise Problem(405, f"Use one of {', '.join(methods)}.", {"Allow": ", ".join(methods)})


class Front(ABC):
    """Serves the probes for load balancers, and turns every failure of `route` into a problem."""

    site_header: str

    def __init__(self, guard: Guard, site: str) -> None:
        self.guard, self.site = guard, site
        self.overload = Overload()

    @abstractmethod
    def route(self, request: web.BaseRequest) -> Awaitable[web.StreamResponse]: ...

    @abstractmethod
    def wrong_site(self, request: web.BaseRequest, error: WrongSite) -> Problem: ...

    def answered(self, method: str, status: int, seconds: float) -> None:  # noqa: B027
        """Called for each request, for metrics."""

    async def answer(self, request: web.BaseRequest) -> web.StreamResponse:
        started = time.perf_counter()
        try:
            if request.rel_url.raw_path in _PROBES:
                response = await self._probe(request)
            else:
                with self.overload.admit_read() if request.method in READS else self.overload.admit_write():
                    response = await self.route(request)
        except Problem as problem:
            response = problem.response()
        except WrongSite as error:
            response = self.wrong_site(request, error).response()
        except GuardError as error:
            response = problem_of(error).response()
        except Exception:
            log.exception("%s %r failed", request.method, request.raw_path)
            response = Problem(500, "Something unexpected failed. A write may or may not take effect.").response()
        response.headers[self.site_header] = self.site
        if not request.content.is_eof():
            response.force_close()  # A refused client may never send the rest, so nothing can follow it.
        self.answered(request.method, response.status, time.perf_counter() - started)
        return response

    async def _probe(self, request: web.BaseRequest) -> web.StreamResponse:
        allow(request, READS)
        asked = request.rel_url.raw_path[1:]
        if asked == "metrics":
            content_type = prometheus_client.CONTENT_TYPE_LATEST
            return web.Response(body=prometheus_client.generate_latest(), headers={"Content-Type": content_type})
        if not re.fullmatch(r"[0-9]{0,9}", cell := request.query.get("cell", "")):
            raise Problem(400, "`cell` is the number of a shard, from 0.")
        if problems := await self.guard.problems(
            "read" if asked == "readable" else "write", int(cell) if cell else None
        ):
            raise Problem(503, " ".join([f"{self.site} is not {asked} now.", *problems]))
        return web.Response(text=f"{self.site} is {asked}.\n", headers={"Cache-Control": "no-store"})


def run(
    config: Config, site: str, front: Callable[[Guard, str], Front], address: str, tls: ssl.SSLContext | None = None
) -> None:
    """Serve until SIGINT or SIGTERM, then give the requests in progress a moment to finish."""

    async def serve() -> None:
        stop = asyncio.Event()
        for number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(number, stop.set)
        async with connect(config, site) as guard, _listen(front(guard, site), address, tls):
            guard.health.watch()
            log.info("listening on %s, at %s", address, site)
            gc.freeze()  # Full collections would otherwise walk every imported module while requests wait.
            gc.set_threshold(20_000, 20, 50)
            await stop.wait()

    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(name)s: %(message)s")
    uvloop.run(serve())


@asynccontextmanager
async def _listen(front: Front, address: str, tls: ssl.SSLContext | None) -> AsyncIterator[None]:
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
            response = Problem(status, f"Malformed HTTP: {message!a}", {front.site_header: front.site}).response()
            response.force_close()
            return response

    loop = asyncio.get_running_loop()
    connections = web.Server(front.answer)
    tasks = Tasks()

    def connection() -> Connection:
        return Connection(
            connections,
            loop=loop,
            auto_decompress=False,
            lingering_time=_LINGER_S,
            access_log=None,  # type: ignore[arg-type]
        )

    async def serve(accepted: socket.socket) -> None:
        with suppress(OSError):
            await loop.connect_accepted_socket(connection, accepted, ssl=tls)

    try:
        listener = await loop.create_server(connection, *split_address(address), ssl=tls, backlog=4096)
    except OSError as error:
        raise ConfigError(f"Cannot listen on {address}: {error.strerror}.") from error
    copies = [socket.fromfd(own.fileno(), own.family, own.type) for own in listener.sockets]
    tasks.spawn(front.overload.watch(copies, lambda accepted: tasks.spawn(serve(accepted))))
    try:
        yield
    finally:
        tasks.cancel()
        for copy in copies:
            copy.close()
        listener.close()
        connections.pre_shutdown()
        await connections.shutdown(_SHUTDOWN_S)
