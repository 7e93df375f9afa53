"""Lorewiki's routes. All that it knows of stores, sites and epochs comes through the guard."""

import asyncio
import functools
import logging
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from urllib.parse import quote

import prometheus_client
from aiohttp import web

from lorewiki import parsing, uploads, views
from lorewiki.problems import Problem, problem_of
from lorewiki.render import render
from siteswitch.guard import Guard, GuardError, Payload, WrongSite, epoch_of, show_version

RENDER_IN_PLACE_BYTES = 8 << 10
ONE_WRITE_BYTES = 1 << 20

_KINDS = {"pages": "page", "media": "media"}
_READS = ("GET", "HEAD")
_WRITES = ("PUT", "DELETE")
_EMPTY = Payload()
_REQUEST_SECONDS = prometheus_client.Histogram(
    "lorewiki_request_seconds",
    "Time to answer a request.",
    ["method", "status"],
    buckets=(0.002, 0.01, 0.05, 0.1, 0.15, 0.25, 0.5, 1, 5, 30),
)

log = logging.getLogger(__name__)


@functools.cache
def _request_seconds(method: str, status: int) -> prometheus_client.Histogram:
    return _REQUEST_SECONDS.labels(method if method in _READS + _WRITES else "other", status)


def _header(request: web.BaseRequest, name: str) -> str | None:
    return ", ".join(request.headers.getall(name)).strip() if name in request.headers else None


def _allow(request: web.BaseRequest, methods: tuple[str, ...]) -> None:
    if request.method not in methods:
        raise Problem(405, f"Use one of {', '.join(methods)}.", {"Allow": ", ".join(methods)})


class Lorewiki:
    def __init__(self, guard: Guard, site: str) -> None:
        self._guard = guard
        self.site = site
        # One thread, because a hostile 2 MiB text takes up to 600 MiB to render.
        self._renderer = ThreadPoolExecutor(1, "render")

    async def answer(self, request: web.BaseRequest) -> web.StreamResponse:
        started = time.perf_counter()
        try:
            response = await self._route(request)
        except Problem as problem:
            response = problem.response()
        except WrongSite as error:
            path = quote(request.rel_url.raw_path_qs, safe="%/?:@!$&'()*+,;=", errors="surrogateescape")
            response = Problem(307, str(error), {"Location": error.url.rstrip("/") + path}).response()
        except GuardError as error:
            response = problem_of(error).response()
        except Exception:
            log.exception("%s %r failed", request.method, request.raw_path)
            response = Problem(500, "Something unexpected failed. A write may or may not take effect.").response()
        response.headers["Lorewiki-Site"] = self.site
        if not request.content.is_eof():
            response.force_close()  # A refused client may never send the rest, so nothing can follow it.
        _request_seconds(request.method, response.status).observe(time.perf_counter() - started)
        return response

    async def _route(self, request: web.BaseRequest) -> web.StreamResponse:
        path = request.rel_url.raw_path
        section, slash, rest = path[1:].partition("/")
        if slash and section in _KINDS:
            kind, name = _KINDS[section], parsing.parse_name(rest)
            if request.method in _WRITES:
                return await self._write(request, kind, name)
            _allow(request, _READS + _WRITES)
            return await self._read(request, kind, name)
        if path not in ("/readable", "/writable", "/metrics"):
            raise Problem(404, "Lorewiki serves /pages/TITLE, /media/NAME, /readable, /writable and /metrics.")
        _allow(request, _READS)
        if path == "/metrics":
            content_type = prometheus_client.CONTENT_TYPE_LATEST
            return web.Response(body=prometheus_client.generate_latest(), headers={"Content-Type": content_type})
        if not (self._guard.readable() if path == "/readable" else self._guard.writable()):
            raise Problem(503, f"{self.site} is not {section} now.")
        return web.Response(text=f"{self.site} is {section}.\n", headers={"Cache-Control": "no-store"})

    async def _read(self, request: web.BaseRequest, kind: str, name: str) -> web.StreamResponse:
        found = await self._guard.get(kind, name)
        body, etag = found.body or _EMPTY, f'"{show_version(found.version)}"'
        if kind == "media":
            headers = views.file_headers(name)
        else:
            headers = views.JSON_HEADERS if views.wants_json(request.headers.get("Accept", "")) else views.HTML_HEADERS
        # A cache in between must ask each time, or it could show a page after its delete.
        all_headers = {**headers, "ETag": etag, "Cache-Control": "no-cache"}
        if etag in request.headers.get("If-None-Match", ""):
            return web.Response(status=304, headers=all_headers)
        if kind == "page":
            show = views.page_as_json if headers is views.JSON_HEADERS else views.page_as_html
            return web.Response(body=show(name, found, body.read()), headers=all_headers)
        if body.size <= ONE_WRITE_BYTES and request.method == "GET":
            return web.Response(body=body.read(), headers=all_headers)
        stream = web.StreamResponse(headers={**all_headers, "Lorewiki-Site": self.site})
        stream.content_length = body.size
        await _send(request, stream, body)
        return stream

    async def _write(self, request: web.BaseRequest, kind: str, name: str) -> web.Response:
        condition = parsing.parse_condition(_header(request, "If-Match"), _header(request, "If-None-Match"))
        idempotency_key = parsing.parse_idempotency_key(_header(request, "Idempotency-Key"))
        if request.method == "DELETE":
            receipt = await self._guard.delete(kind, name, condition=condition, idempotency_key=idempotency_key)
            status = 204
        else:
            data, body, media = await (self._receive_page if kind == "page" else self._receive_file)(request)
            links = [("media", file) for file in media]
            receipt = await self._guard.put(
                kind, name, data=data, body=body, links=links, condition=condition, idempotency_key=idempotency_key
            )
            status = 201 if receipt.created else 200
        headers = {"ETag": f'"{show_version(receipt.version)}"', "Lorewiki-Epoch": str(epoch_of(receipt.version))}
        return web.Response(status=status, headers=headers)

    async def _receive_page(self, request: web.BaseRequest) -> tuple[bytes, Payload, list[str]]:
        edit = bytearray()
        async for chunk in uploads.receive(request, parsing.MAX_EDIT_BYTES, self._guard):
            edit += chunk
        text, media = parsing.parse_edit(bytes(edit))
        if len(text) <= RENDER_IN_PLACE_BYTES:
            return text, Payload(render(text)), media
        return text, Payload(await asyncio.wrap_future(self._renderer.submit(render, text))), media

    async def _receive_file(self, request: web.BaseRequest) -> tuple[bytes, Payload, list[str]]:
        try:
            return b"", await Payload.gather(uploads.receive(request, parsing.MAX_FILE_BYTES, self._guard)), []
        except OSError as error:
            raise Problem(503, f"This server cannot hold the upload: {error.strerror}.") from error


async def _send(request: web.BaseRequest, stream: web.StreamResponse, body: Payload) -> None:
    """Once the headers have gone, the only way to report a failure is to drop the connection."""
    with suppress(OSError):
        await stream.prepare(request)
        for chunk in () if request.method == "HEAD" else body.chunks():
            async with asyncio.timeout(uploads.STALL_TIMEOUT_S):
                await stream.write(chunk)
            await asyncio.sleep(0)  # A fast reader never makes `write` wait, and leases must keep renewing.
        return
    if request.transport:
        request.transport.abort()
