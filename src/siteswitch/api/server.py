"""Puts the routes together, and gives every answer the same protections and every error the same form."""

import logging
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from importlib.resources import files

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from siteswitch.api import conflicts, looking, metrics, openapi, orders, report
from siteswitch.api.routing import Gate, Refusal
from siteswitch.config import Config, Node, split_address
from siteswitch.controller.desk import Desk
from siteswitch.network.https import problem_response, server_tls
from siteswitch.network.request_log import request_log
from siteswitch.runtime.faults import FAULTS, in_plain_words

log = logging.getLogger(__name__)

_MAX_BODY_BYTES = 16 << 10
_CONSOLE_TYPES = {"html": "text/html", "css": "text/css", "js": "text/javascript", "svg": "image/svg+xml"}
_PROTECTIONS = {
    "Content-Security-Policy": "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
    "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
    "require-trusted-types-for 'script'",
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-store",
    "Server": "siteswitch",
}


@asynccontextmanager
async def serve(config: Config, node: Node, desk: Desk | None, *, unseated: bool = False) -> AsyncIterator[None]:
    """Listen on `node.http`, if it has one, for as long as the context is open.

    A controller that is `unseated` has no desk, and sends its callers on to another.
    """
    if node.http is None:
        yield
        return
    tls = server_tls(config.tls)
    host, port = split_address(node.http)
    app = _application(config, desk)
    if unseated:
        app.router.add_route("*", "/", _no_desk)
        app.router.add_route("*", "/api/{rest:.*}", _no_desk)
    runner = web.AppRunner(app, access_log=None, logger=request_log, shutdown_timeout=0.5)
    await runner.setup()
    try:
        await web.TCPSite(runner, host, port, ssl_context=tls).start()
        yield
    finally:
        await runner.cleanup()


def _application(config: Config, desk: Desk | None) -> web.Application:
    app = web.Application(middlewares=[_problems], client_max_size=_MAX_BODY_BYTES)
    app.on_response_prepare.append(_protect)
    app.router.add_get("/metrics", metrics.handler(desk, len(config.places)))
    if desk is None:
        return app
    gate, routes = Gate(config, desk), [*looking.routes, *orders.routes, *report.routes, *conflicts.routes]
    for route in routes:
        app.router.add_route(route.method, route.path, gate.handler(route))
    app.router.add_get("/openapi.json", _fixed(msgspec.json.encode(openapi.describe(routes)), "application/json"))
    for file in files("siteswitch.api").joinpath("console").iterdir():
        path = "/" if file.name == "index.html" else f"/console/{file.name}"
        app.router.add_get(path, _fixed(file.read_bytes(), _CONSOLE_TYPES[file.name.rpartition(".")[2]]))
    return app


async def _no_desk(_: web.Request) -> web.Response:
    raise Refusal(503, "This controller's site has no seat: it is a guest, or is retired. Ask another.")


def _fixed(body: bytes, content_type: str) -> Handler:
    async def handle(_: web.Request) -> web.Response:
        return web.Response(body=body, content_type=content_type, charset="utf-8")

    return handle


async def _protect(_: web.Request, response: web.StreamResponse) -> None:
    response.headers.update(_PROTECTIONS)


@web.middleware
async def _problems(request: web.Request, handler: Handler) -> web.StreamResponse:
    headers = {}
    try:
        return await handler(request)
    except Refusal as refusal:
        status, detail = refusal.status, str(refusal)
    except web.HTTPError as error:
        status, detail = error.status, error.text or error.reason
        headers = {name: value for name, value in error.headers.items() if name == "Allow"}
    except FAULTS as error:
        why = in_plain_words(error)
        status, detail = 503, f"This controller cannot reach what it needs ({why}). Ask another, or ask again."
    except Exception:
        log.exception("%s %s failed", request.method, request.path)
        status, detail = 500, "The controller failed. Its log has the details."
    if status == 401:
        headers["WWW-Authenticate"] = "Bearer"
    return problem_response(status, detail, headers, type="about:blank")
