"""Runs one gateway, with one guard in each of its processes."""

import asyncio
import gc
import ipaddress
import logging
import secrets
import signal
import socket
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AsyncExitStack, asynccontextmanager
from functools import partial
from typing import Any, NamedTuple

import uvloop
from aiohttp import web

from siteswitch.adoption.tables.database import Tables
from siteswitch.config import Config, ConfigError, Tls, split_address
from siteswitch.frontends.gateway.cache import CacheEmptyingGuard
from siteswitch.frontends.gateway.guarded import Guarded
from siteswitch.frontends.gateway.listener import Listener
from siteswitch.frontends.gateway.metrics import joined
from siteswitch.frontends.gateway.migrations import Drafting
from siteswitch.frontends.gateway.s3.operations import Operations
from siteswitch.frontends.gateway.s3.service import Service
from siteswitch.frontends.gateway.s3.signatures import Signatures
from siteswitch.frontends.gateway.workers import Workers
from siteswitch.frontends.http.server import Probes
from siteswitch.guard import Guard
from siteswitch.network.https import server_tls
from siteswitch.network.request_log import request_log
from siteswitch.network.rotation import TOKENS
from siteswitch.site import Site
from siteswitch.site.wiring import open_site

log = logging.getLogger(__name__)

_Answer = Callable[[web.BaseRequest], Awaitable[web.StreamResponse]]

_FIRST_LEASE_S = 5.0
_STOPPING_S = 5.0
_IDLE_S = 120.0
_BACKLOG = 4096


class Addresses(NamedTuple):
    sql: str | None = None
    s3: str | None = None
    migrations: str | None = None
    http: str | None = None


def run(config: Config, site: str, addresses: Addresses, certificate: Tls | None, count: int = 1) -> bool:
    """Until SIGINT or SIGTERM. SQL and S3 need TLS if there is a `certificate`, or on any but a loopback address.

    So many processes serve SQL, and the first of them all the rest. False if another has failed.
    """
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(name)s: %(message)s")
    if count == 1:
        uvloop.run(_serve(config, site, addresses, certificate, None))
        return True
    workers = Workers(count)
    return workers.run(lambda: uvloop.run(_serve(config, site, addresses, certificate, workers)))


async def _serve(
    config: Config, name: str, addresses: Addresses, certificate: Tls | None, workers: Workers | None
) -> None:
    def tls_for(host: str) -> ssl.SSLContext | None:
        is_plain = ipaddress.ip_address(host).is_loopback and not certificate
        return None if is_plain else server_tls(certificate or config.tls)

    def listen(what: str, address: str) -> tuple[socket.socket, ssl.SSLContext | None]:
        listening = stack.enter_context(_bind(address))
        tls = tls_for(listening.getsockname()[0])
        log.info("serving %s on %s %s TLS, at %s", what, address, "with" if tls else "without", name)
        return listening, tls

    def serve_sql(listener: Listener) -> None:
        stack.push_async_callback(listener.close)
        guard.health.logins.append(listener.ways_in)

    async def serve_http(answer: _Answer, listening: socket.socket, tls: ssl.SSLContext | None = None) -> None:
        server = web.Server(
            answer, access_log=None, logger=request_log, auto_decompress=False, keepalive_timeout=_IDLE_S
        )
        await (runner := web.ServerRunner(server, shutdown_timeout=_STOPPING_S)).setup()
        stack.push_async_callback(runner.cleanup)
        await web.SockSite(runner, listening, ssl_context=tls, backlog=_BACKLOG).start()

    stop = asyncio.Event()
    for number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(number, stop.set)
    TOKENS.follow(config)
    is_first = not (workers and workers.number)
    if workers:
        workers.watch(stop)
    if not is_first:
        addresses = Addresses(addresses.sql)
    async with _guarding(config, name) as (site, tables, guard), AsyncExitStack() as stack:
        guard.health.watch()
        if addresses.s3:
            TOKENS.takers.append((signatures := Signatures(config)).take_in)
            await serve_http(Service(Operations(site, guard), signatures).answer, *listen("S3", addresses.s3))
            guard.health.fronts.add("S3 gateway")
        if addresses.sql:
            listening, tls = listen("SQL", addresses.sql) if is_first else (None, tls_for(_found(addresses.sql)[1][0]))
            serve_sql(Listener(listening, tls, partial(Guarded, guard, tables.database), workers))
            guard.health.fronts.add("SQL gateway")
        if addresses.migrations:
            serve_sql(Listener(*listen("migrations", addresses.migrations), partial(Drafting, guard, tables.database)))
        if addresses.http:
            await serve_http(_Probes(guard, name, workers).answer, _bind(addresses.http))
        gc.freeze()
        await stop.wait()
        if workers:
            workers.dismiss()


@asynccontextmanager
async def _guarding(config: Config, name: str) -> AsyncIterator[tuple[Site, Tables, Guard]]:
    async with open_site(config, name) as site:
        if len(config.places[name].rows) != 1 or not isinstance(tables := site.stores.tables(), Tables):
            raise ConfigError("The gateway needs `rows` to name the application's PostgreSQL database, as one shard.")
        cache = config.gateway.caches.get(name)
        guard = CacheEmptyingGuard(site, cache.reveal()) if cache else Guard(site, secrets.token_hex(8))
        try:
            await guard.wait_readable(_FIRST_LEASE_S)
            yield site, tables, guard
        finally:
            await guard.stop_reading()


def _found(address: str) -> tuple[socket.AddressFamily, Any]:
    family, _, _, _, found = socket.getaddrinfo(*split_address(address), type=socket.SOCK_STREAM)[0]
    return family, found


def _bind(address: str) -> socket.socket:
    try:
        family, found = _found(address)
        return socket.create_server(found, family=family, backlog=_BACKLOG)
    except (OSError, ValueError) as error:
        raise ConfigError(f"Cannot listen on {address}: {error}.") from error


class _Probes(Probes):
    def __init__(self, guard: Guard, site: str, workers: Workers | None) -> None:
        super().__init__(guard, site)
        self._workers = workers

    async def metrics(self) -> bytes:
        return joined(await self._workers.metrics()) if self._workers else await super().metrics()

    async def _probe(self, request: web.BaseRequest) -> web.StreamResponse:
        response = await super()._probe(request)
        if isinstance(self.guard, CacheEmptyingGuard) and request.path != "/metrics":
            await self.guard.expect_no_old_entries()
        return response
