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
from contextlib import asynccontextmanager, nullcontext, suppress
from typing import Any

import prometheus_client
import uvloop
from aiohttp import web

from siteswitch.config import split_address
from siteswitch.frontends.http.connection import PROBES, TICK_S, Connections
from siteswitch.frontends.http.finished import Finished, Show, Wanted, finishing, respond
from siteswitch.frontends.http.ordinary import ALWAYS_SENT_BYTES, OVERLOADED, ordinary_of
from siteswitch.frontends.http.places import Places
from siteswitch.frontends.http.problems import Problem, problem_of
from siteswitch.guard import Config, ConfigError, Guard, GuardError, Unavailable, WrongSite, connect, marks
from siteswitch.guard.counting import counted
from siteswitch.guard.guard import HELD_BYTES
from siteswitch.guard.read.held import Form
from siteswitch.network.rotation import TOKENS
from siteswitch.runtime import clock
from siteswitch.runtime.retry import repeat
from siteswitch.runtime.tasks import Tasks
from siteswitch.runtime.turns import Turns

READS = ("GET", "HEAD")
WRITES = ("PUT", "DELETE")

_SHUTDOWN_S = 5
_BURST_S, _BURST = 1.0, 1_000
"""A burst is soon worked off, so nothing is refused until turns have been long for so long, or so much is in hand."""
_WRITES_ADMITTED = 64
_ACCEPTS_PER_TURN = 256
_COLLECT_S = 1.0
"""Every request waits for a collection, which takes as long as there are young objects."""

log = logging.getLogger(__name__)


def allow(request: web.BaseRequest, methods: tuple[str, ...]) -> None:
    if request.method not in methods:
        raise Problem(405, f"Use one of {', '.join(methods)}.", {"Allow": ", ".join(methods)})


class Front(ABC):
    """Serves the probes for load balancers, and turns every failure of `route` into a problem."""

    site_header: str

    def __init__(self, guard: Guard, site: str) -> None:
        self.guard, self.site = guard, site
        self.turns, self._refusing_until = Turns(), 0.0
        # A write takes many turns, so long ones make it too late. A read costs little more than its refusal.
        self._reads = Places(always_admitted=_BURST, is_late=self.turns.long_for_s)
        self._crowded_reads = Places(always_admitted=_BURST // 2, is_late=self._is_behind)
        self._writes = Places(always_admitted=_WRITES_ADMITTED, is_late=self._is_behind)

    def limiter(self, *, write: bool) -> Places | None:
        """What counts the request, unless it is to be refused. While writes are, reads too have only a few places,
        or they would take the whole processor."""
        self.turns.note_use()
        crowded = clock.now() < self._refusing_until
        limiter = self._writes if write else self._crowded_reads if crowded else self._reads
        if not limiter.is_jammed:
            return limiter
        if write:
            self._refusing_until = clock.now() + _BURST_S
        return None

    def _is_behind(self) -> bool:
        long_s, flooded = self.turns.long_for_s(), self._reads.in_hand + self._writes.in_hand > _BURST
        return long_s > (0 if flooded or clock.now() < self._refusing_until else _BURST_S)

    @abstractmethod
    def route(self, request: web.BaseRequest) -> Awaitable[web.StreamResponse]: ...

    @abstractmethod
    def wrong_site(self, request: web.BaseRequest, error: WrongSite) -> Problem: ...

    def wanted(self, path: str, accept: str) -> Wanted | None:
        """For a GET or HEAD whose answer depends on nothing but these two and one key: that key's kind and name, and a
        form from `finished`. Such a read never reaches `route`. `path` is as it was sent, less the query."""
        return None

    @property
    def answers_as_usual(self) -> bool:
        """Otherwise `answer` has been overridden, as to ask for a login, and must see every request."""
        return getattr(self.answer, "__func__", None) is Front.answer

    def finished(self, show: Show, *, share: float = 1.0, uses_data: bool = True) -> Form[Finished]:
        """The form that holds the response which `show` describes. It gets an `ETag`, and answers `If-None-Match`."""
        return finishing(show, {self.site_header: self.site}, share, uses_data)

    def answered(self, method: str, status: int, seconds: float) -> None:  # noqa: B027
        """Called for each request, for metrics."""

    async def metrics(self) -> bytes:
        """The page at `/metrics`."""
        return prometheus_client.generate_latest()

    async def answer(self, request: web.BaseRequest) -> web.StreamResponse:
        started = time.perf_counter()
        if ordinary := ordinary_of(request):
            ordinary.begin(request)
        try:
            if request.rel_url.raw_path in PROBES:
                response = await self._probe(request)
            elif not (limiter := self.limiter(write=request.method not in READS)):
                raise Unavailable(OVERLOADED)
            else:
                with limiter.live():
                    path, accept = request.rel_url.raw_path, request.headers.get("Accept", "")
                    if request.method in READS and marks.SITE in request.headers:
                        await self.guard.expect_writer(marks.epoch_in(request.headers))
                    if request.method in READS and (wanted := self.wanted(path, accept)):
                        response = await respond(request, await self._read(request, wanted))
                    else:
                        response = await self.route(request)
                body = response.body if isinstance(response, web.Response) and request.method == "GET" else None
                if ordinary and isinstance(body, bytes) and len(body) > ALWAYS_SENT_BYTES:
                    ordinary.admit(2 * len(body))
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
        if request.method not in READS and marks.may_acknowledge(response.status):
            response.headers[marks.EPOCH] = str(self.guard.epoch())
        if not request.content.is_eof():
            response.force_close()  # A refused client may never send the rest, so nothing can follow it.
        self.answered(request.method, response.status, time.perf_counter() - started)
        return response

    async def _read(self, request: web.BaseRequest, wanted: Wanted) -> Finished:
        if (ordinary := ordinary_of(request)) and (read := ordinary.read):
            with counted("read"):
                return read.result().value
        return await self.guard.get_as(*wanted)

    async def _probe(self, request: web.BaseRequest) -> web.StreamResponse:
        allow(request, (*READS, "OPTIONS"))  # HAProxy asks with that unless it is told otherwise.
        asked = request.rel_url.raw_path[1:]
        if "prompt" in request.query:
            self.turns.note_use()
        if asked == "metrics":
            content_type = prometheus_client.CONTENT_TYPE_LATEST
            return web.Response(body=await self.metrics(), headers={"Content-Type": content_type})
        if "prompt" in request.query and self.turns.is_starved:
            raise Problem(503, "This process is being kept from running. Its machine is overloaded, or swapping.")
        if "prompt" in request.query and self.guard.reader.giving_way.is_due():
            raise Problem(503, "Its database is slow and trails the writer's. Reads would keep it from catching up.")
        if asked == "serving":  # Held keys need no store but the cache, so this stays true when a database dies.
            if not (self.guard.readable() and self.guard.filled()):
                raise Problem(503, f"{self.site} is cut off or has not rejoined, or this process is starting.")
            if "prompt" in request.query and not self.guard.is_warm():
                raise Problem(503, "A store has kept this process from filling its memory, so its reads would be slow.")
            return web.Response(text=f"{self.site} is serving.\n", headers={"Cache-Control": "no-store"})
        if asked == "writable" and "site" in request.query and self.guard.writable():  # Whatever its stores do.
            return web.Response(text=f"{self.site} is the writer.\n", headers={"Cache-Control": "no-store"})
        if not re.fullmatch(r"[0-9]{0,9}", cell := request.query.get("cell", "")):
            raise Problem(400, "`cell` is the number of a shard, from 0.")
        if problems := await self.guard.problems(
            "read" if asked == "readable" else "write", int(cell) if cell else None
        ):
            raise Problem(503, " ".join([f"{self.site} is not {asked} now.", *problems]))
        return web.Response(text=f"{self.site} is {asked}.\n", headers={"Cache-Control": "no-store"})


class Probes(Front):
    """For an address that serves no data, and so may be open to balancers and Prometheus."""

    site_header = "Siteswitch-Site"

    async def route(self, request: web.BaseRequest) -> web.StreamResponse:
        raise Problem(404, "Only /readable, /writable and /metrics are served here.")

    def wrong_site(self, request: web.BaseRequest, error: WrongSite) -> Problem:
        return Problem(503, str(error))


def run(
    config: Config,
    site: str,
    front: Callable[[Guard, str], Front],
    address: str,
    tls: ssl.SSLContext | None = None,
    *,
    held_bytes: int = HELD_BYTES,
    probes: str | None = None,
) -> None:
    """Serve until SIGINT or SIGTERM, then give the requests in progress a moment to finish."""

    async def serve() -> None:
        stop = asyncio.Event()
        for number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(number, stop.set)
        TOKENS.follow(config)
        async with (
            connect(config, site, held_bytes=held_bytes) as guard,
            _listen(front(guard, site), address, tls),
            _listen(Probes(guard, site), probes, None) if probes else nullcontext(),
        ):
            guard.health.watch()
            log.info("listening on %s, at %s", address, site)
            gc.freeze()  # Full collections would otherwise walk every imported module while requests wait.
            gc.set_threshold(20_000, 20, 50)
            collecting = asyncio.create_task(_collect_garbage(guard))
            await stop.wait()
            collecting.cancel()

    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(name)s: %(message)s")
    uvloop.run(serve())


async def _watch(turns: Turns, listeners: list[socket.socket], serve: Callable[[socket.socket], object]) -> None:
    """Also accepts connections, of which uvloop takes only one in each turn. The rest would wait unanswered."""
    while True:
        await turns.await_use()
        await turns.tick()
        for listener in listeners:
            with suppress(OSError):
                for _ in range(_ACCEPTS_PER_TURN):
                    serve(listener.accept()[0])


async def _collect_garbage(guard: Guard) -> None:
    """The collector takes 0.2 s to walk a full process's keys. One key that replaces another does not count towards
    its threshold, so young ones would pile up for it too."""
    frozen = False
    while True:
        await asyncio.sleep(_COLLECT_S)
        gc.collect(0)
        if guard.filled() and not frozen:
            frozen = True
            gc.freeze()


@asynccontextmanager
async def _listen(front: Front, address: str, tls: ssl.SSLContext | None) -> AsyncIterator[None]:
    loop, connections, tasks = asyncio.get_running_loop(), Connections(front), Tasks()
    # A closing connection may still have a slow reader. One that stands still is dropped like any other.
    secured: dict[str, Any] = {"ssl": tls, "ssl_shutdown_timeout": 1e6} if tls else {}

    async def serve(accepted: socket.socket) -> None:
        with suppress(OSError):
            await loop.connect_accepted_socket(connections, accepted, **secured)

    try:
        listener = await loop.create_server(connections, *split_address(address), backlog=4096, **secured)
    except OSError as error:
        raise ConfigError(f"Cannot listen on {address}: {error.strerror}.") from error
    copies = [socket.fromfd(own.fileno(), own.family, own.type) for own in listener.sockets]
    tasks.spawn(_watch(front.turns, copies, lambda accepted: tasks.spawn(serve(accepted))))
    tasks.spawn(repeat("dropping stalled connections", connections.drop_the_stalled, TICK_S))
    try:
        yield
    finally:
        tasks.cancel()
        for copy in copies:
            copy.close()
        listener.close()
        await connections.close(_SHUTDOWN_S)
