"""Lorewiki's routes. All that it knows of stores, sites and epochs comes through the guard."""

import asyncio
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from urllib.parse import quote

from aiohttp import web

from lorewiki import metrics, parsing, views
from lorewiki.render import render
from siteswitch.guard import Guard, Payload, Receipt, Share, WrongSite, epoch_of, http
from siteswitch.guard.http import READS, WRITES, Problem

RENDER_IN_PLACE_BYTES = 8 << 10

_KINDS = {"pages": "page", "media": "media"}
_FILES_SHARE = 0.1
"""Of the memory for held responses. There are ten files to a page, and few are read twice."""


def _rendered(edit: Payload) -> tuple[bytes, Payload, list[str]]:
    text, media = parsing.parse_edit(edit.read())
    return text, Payload(render(text)), media


class Lorewiki(http.Front):
    site_header = "Lorewiki-Site"
    answered = staticmethod(metrics.note_request)

    def __init__(self, guard: Guard, site: str, share: Share | None = None) -> None:
        super().__init__(guard, site)
        self._html, self._json = self.finished(views.page_as_html, uses_data=False), self.finished(views.page_as_json)
        self._file = self.finished(views.file, share=_FILES_SHARE)
        if share:
            guard.keep_filled("page", self._html, share)
        # One thread, because a hostile 2 MiB text takes up to 600 MiB to render.
        self._renderer = ThreadPoolExecutor(1, "render")

    def wrong_site(self, request: web.BaseRequest, error: WrongSite) -> Problem:
        path = quote(request.rel_url.raw_path_qs, safe="%/?:@!$&'()*+,;=", errors="surrogateescape")
        return Problem(307, str(error), {"Location": error.url.rstrip("/") + path})

    def wanted(self, path: str, accept: str) -> http.Wanted | None:
        if path.startswith("/pages/"):
            return "page", http.parse_name(path[7:]), self._json if views.wants_json(accept) else self._html
        return ("media", http.parse_name(path[7:]), self._file) if path.startswith("/media/") else None

    async def route(self, request: web.BaseRequest) -> web.StreamResponse:
        section, slash, rest = request.rel_url.raw_path[1:].partition("/")
        if not slash or section not in _KINDS:
            raise Problem(
                404, "Lorewiki serves /pages/TITLE, /media/NAME, /readable, /writable, /serving and /metrics."
            )
        kind, name = _KINDS[section], http.parse_name(rest)
        http.allow(request, READS + WRITES)
        return await self._write(request, kind, name)

    async def _write(self, request: web.BaseRequest, kind: str, name: str) -> web.Response:
        terms = http.write_terms(request, "Lorewiki-Actor")
        if request.method == "DELETE":
            receipt, status = await self.guard.delete(kind, name, **terms), 204
        else:
            receipt = await (self._put_page if kind == "page" else self._put_file)(request, name, terms)
            status = 201 if receipt.created else 200
        headers = {"ETag": http.etag(receipt.version), "Lorewiki-Epoch": str(epoch_of(receipt.version))}
        marks = {
            "Lorewiki-Bare": receipt.bare,
            "Lorewiki-Carried": receipt.carried,
            "Lorewiki-Forwarded": receipt.forwarded,
        }
        headers |= {name: "late" if receipt.late else "1" for name, holds in marks.items() if holds}
        return web.Response(status=status, headers=headers)

    async def _put_page(self, request: web.BaseRequest, name: str, terms: Mapping[str, Any]) -> Receipt:
        data, body, media = await self._receive_page(request)
        return await self.guard.put("page", name, data=data, body=body, links=[("media", m) for m in media], **terms)

    async def _receive_page(self, request: web.BaseRequest) -> tuple[bytes, Payload, list[str]]:
        edit = await http.gather(http.receive(request, parsing.MAX_EDIT_BYTES, self.guard))
        if edit.size <= RENDER_IN_PLACE_BYTES:
            return _rendered(edit)
        return await asyncio.wrap_future(self._renderer.submit(_rendered, edit))

    async def _put_file(self, request: web.BaseRequest, name: str, terms: Mapping[str, Any]) -> Receipt:
        with self.guard.arrival("media", name, request.content_length) as arrival:
            body = await http.gather(arrival.of(http.receive(request, http.MAX_BODY_BYTES, self.guard)))
            return await self.guard.put("media", name, body=body, arrival=arrival, **terms)
