"""Runs one gateway, with one guard."""

import asyncio
import gc
import ipaddress
import logging
import secrets
import signal
import socket
from contextlib import AsyncExitStack
from functools import partial

import uvloop
from aiohttp import web

from siteswitch.config import Config, ConfigError, Tls, split_address
from siteswitch.gateway.guarded import Guarded
from siteswitch.gateway.listener import Listener
from siteswitch.guard import Guard, WrongSite
from siteswitch.guard.http import Front, Problem
from siteswitch.network.https import server_tls
from siteswitch.network.rotation import reload_on_hangup
from siteswitch.site.wiring import open_site
from siteswitch.stores.postgres.tables import Tables

log = logging.getLogger(__name__)

_FIRST_LEASE_S = 5.0


def run(config: Config, site: str, sql: str, http: str | None, certificate: Tls | None) -> None:
    """Until SIGINT or SIGTERM. SQL needs TLS if there is a `certificate`, or its address is not a loopback one."""
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(name)s: %(message)s")
    uvloop.run(_serve(config, site, sql, http, certificate))


async def _serve(config: Config, name: str, sql: str, http: str | None, certificate: Tls | None) -> None:
    stop = asyncio.Event()
    for number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(number, stop.set)
    reload_on_hangup(config)
    async with AsyncExitStack() as stack:
        listening = stack.enter_context(_bind(sql))
        is_local = ipaddress.ip_address(listening.getsockname()[0]).is_loopback
        tls = None if is_local and not certificate else server_tls(certificate or config.tls)
        site = await stack.enter_async_context(open_site(config, name))
        if len(config.places[name].rows) != 1 or not isinstance(tables := site.stores.tables(), Tables):
            raise ConfigError("The gateway needs `rows` to name the application's PostgreSQL database, as one shard.")
        guard = Guard(site, secrets.token_hex(8))
        stack.push_async_callback(guard.stop_reading)
        guard.health.watch()
        await guard.wait_readable(_FIRST_LEASE_S)
        stack.push_async_callback(Listener(listening, tls, partial(Guarded, guard, tables.database)).close)
        if http:
            await (runner := web.ServerRunner(web.Server(_Probes(guard, name).answer, access_log=None))).setup()
            stack.push_async_callback(runner.cleanup)
            await web.SockSite(runner, _bind(http)).start()
        log.info("serving SQL on %s %s TLS, at %s", sql, "with" if tls else "without", name)
        gc.freeze()
        await stop.wait()


def _bind(address: str) -> socket.socket:
    try:
        family, _, _, _, found = socket.getaddrinfo(*split_address(address), type=socket.SOCK_STREAM)[0]
        return socket.create_server(found, family=family, backlog=4096)
    except (OSError, ValueError) as error:
        raise ConfigError(f"Cannot listen on {address}: {error}.") from error


class _Probes(Front):
    site_header = "Siteswitch-Site"

    async def route(self, request: web.BaseRequest) -> web.StreamResponse:
        raise Problem(404, "The gateway serves /readable, /writable and /metrics here.")

    def wrong_site(self, request: web.BaseRequest, error: WrongSite) -> Problem:
        return Problem(503, str(error))
