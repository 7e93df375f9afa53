"""Lorewiki's routes. All that it knows of stores, sites and epochs comes through the guard."""

import asyncio
import functools
from collections.abc import Awaitable
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote

import prometheus_client
from aiohttp import web

from lorewiki import parsing, views
from lorewiki.render import render
from siteswitch.guard import Guard, Payload, WrongSite, epoch_of, http
from siteswitch.guard.http import READS, WRITES, Problem

RENDER_IN_PLACE_BYTES = 8 << 10

_KINDS = {"pages": "page", "media": "media"}
_EMPTY = Payload()
_REQUEST_SECONDS = prometheus_client.Histogram(
    "lorewiki_request_seconds",
    "Time to answer a request.",
    ["method", "status"],
    buckets=(0.002, 0.01, 0.05, 0.1, 0.15, 0.25, 0.5, 1, 5, 30),
)


@functools.cache
def _request_seconds(method: str, status: int) -> prometheus_client.Histogram:
    return _REQUEST_SECONDS.labels(method if method in READS + WRITES else "other", status)


class Lorewiki(http.Front):
    site_header = "Lorewiki-Site"

    def __init__(self, guard: Guard, site: str) -> None:
        super().__init__(guard, site)
        # One thread, because a hostile 2 MiB text takes up to 600 MiB to render.
        self._renderer = ThreadPoolExecutor(1, "render")

    def answered(self, method: str, status: int, seconds: float) -> None:
        _request_seconds(method, status).observe(seconds)

    def wrong_site(self, request: web.BaseRequest, error: WrongSite) -> Problem:
        path = quote(request.rel_url.raw_path_qs, safe="%/?:@!$&'()*+,;=", errors="surrogateescape")
        return Problem(307, str(error), {"Location": error.url.rstrip("/") + path})

    def route(self, request: web.BaseRequest) -> Awaitable[web.StreamResponse]:
        """Not a coroutine: each one that a read waits in costs it a few percent."""
        section, slash, rest = request.rel_url.raw_path[1:].partition("/")
        if not slash or section not in _KINDS:
            raise Problem(404, "Lorewiki serves /pages/TITLE, /media/NAME, /readable, /writable and /metrics.")
        kind, name = _KINDS[section], http.parse_name(rest)
        if request.method in READS:
            return self._read(request, kind, name)
        http.allow(request, READS + WRITES)
        return self._write(request, kind, name)

    async def _read(self, request: web.BaseRequest, kind: str, name: str) -> web.StreamResponse:
        found = await self.guard.get(kind, name)
        body, etag = found.body or _EMPTY, http.etag(found.version)
        if kind == "media":
            headers = views.file_headers(name)
            if encoding := found.headers and found.headers.get("Content-Encoding"):
                headers = {**headers, "Content-Encoding": encoding}
        else:
            headers = views.JSON_HEADERS if views.wants_json(request.headers.get("Accept", "")) else views.HTML_HEADERS
        # A cache in between must ask each time, or it could show a page after its delete.
        all_headers = {**headers, "ETag": etag, "Cache-Control": "no-cache", self.site_header: self.site}
        if etag in request.headers.get("If-None-Match", ""):
            return web.Response(status=304, headers=all_headers)
        if kind == "page":
            show = views.page_as_json if headers is views.JSON_HEADERS else views.page_as_html
            return web.Response(body=show(name, found, body.read()), headers=all_headers)
        return await http.send(request, all_headers, body)

    async def _write(self, request: web.BaseRequest, kind: str, name: str) -> web.Response:
        terms = http.write_terms(request)
        if request.method == "DELETE":
            receipt, status = await self.guard.delete(kind, name, **terms), 204
        else:
            data, body, media = await (self._receive_page if kind == "page" else self._receive_file)(request)
            links = [("media", file) for file in media]
            receipt = await self.guard.put(kind, name, data=data, body=body, links=links, **terms)
            status = 201 if receipt.created else 200
        headers = {"ETag": http.etag(receipt.version), "Lorewiki-Epoch": str(epoch_of(receipt.version))}
        return web.Response(status=status, headers=headers)

    async def _receive_page(self, request: web.BaseRequest) -> tuple[bytes, Payload, list[str]]:
        edit = bytearray()
        async for chunk in http.receive(request, parsing.MAX_EDIT_BYTES, self.guard):
            edit += chunk
        text, media = parsing.parse_edit(bytes(edit))
        if len(text) <= RENDER_IN_PLACE_BYTES:
            return text, Payload(render(text)), media
        return text, Payload(await asyncio.wrap_future(self._renderer.submit(render, text))), media

    async def _receive_file(self, request: web.BaseRequest) -> tuple[bytes, Payload, list[str]]:
        return b"", await http.gather(http.receive(request, http.MAX_BODY_BYTES, self.guard)), []
