"""`siteswitch guard`: get, put and delete for any kind of key. docs/guard.md describes the requests.

A message's content is the row's data, then its links as JSON, then the body. Two headers give the first two lengths,
so nothing is escaped, and the body streams.
"""

import asyncio
import ipaddress
from contextlib import nullcontext
from functools import partial
from itertools import chain

import msgspec
from aiohttp import web

from siteswitch.config import split_address
from siteswitch.frontends.http import bodies
from siteswitch.frontends.http.headers import etag, parse_name, write_terms
from siteswitch.frontends.http.problems import Problem
from siteswitch.frontends.http.server import READS, WRITES, Front, allow, run
from siteswitch.guard import (
    Config,
    ConfigError,
    Found,
    Guard,
    Key,
    Payload,
    Receipt,
    Unavailable,
    WrongSite,
    show_version,
)
from siteswitch.guard.guard import MAX_CONTENT_BYTES, MAX_DATA_BYTES
from siteswitch.network.https import Stranger, Tokens, server_tls
from siteswitch.network.rotation import TOKENS

_DATA_LENGTH, _LINKS_LENGTH = "Siteswitch-Data-Length", "Siteswitch-Links-Length"
_MAX_LINKS_BYTES = 2 << 20
_LARGE_ROWS_AT_ONCE = 16
_EMPTY = Payload()
_decode_links = msgspec.json.Decoder(list[Key]).decode


class _KindQuery(msgspec.Struct, forbid_unknown_fields=True):
    after: str = ""
    limit: int = 1000
    lost: str | None = None


def serve(config: Config, site: str, address: str, *, plain: bool, probes: str | None = None) -> None:
    if not config.clients:
        raise ConfigError('Nobody could use the guard: add `[clients]`, with a line such as shop = "file:shop.token".')
    if plain and not _is_loopback(split_address(address)[0]):
        raise ConfigError("--plain would send tokens unencrypted. Listen on 127.0.0.1, or leave it out.")
    tokens = Tokens("clients", config.clients)
    TOKENS.takers.append(lambda edited: tokens.replace(edited.clients))
    front = partial(_Service, config, tokens)
    run(config, site, front, address, None if plain else server_tls(config.tls), probes=probes)


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


class _Service(Front):
    site_header = "Siteswitch-Site"

    def __init__(self, config: Config, tokens: Tokens, guard: Guard, site: str) -> None:
        super().__init__(guard, site)
        guard.health.fronts.add("HTTP guard")
        self._kinds, self._tokens = config.kinds, tokens
        self._large_rows = asyncio.Semaphore(_LARGE_ROWS_AT_ONCE)

    def wrong_site(self, request: web.BaseRequest, error: WrongSite) -> Problem:
        """Not a redirect: it is the application's own client that should move."""
        return Problem(421, str(error), writer=error.site, url=error.url)

    async def route(self, request: web.BaseRequest) -> web.StreamResponse:
        try:
            self._tokens.identify(request.headers.get("Authorization", ""))
        except Stranger as error:
            raise Problem(401, str(error), {"WWW-Authenticate": "Bearer"}) from error
        parts = request.rel_url.raw_path.split("/", 3)
        if len(parts) == 3 and parts[1] == "v1" and parts[2] in self._kinds:
            return await self._about_kind(request, parts[2])
        # Not 404, which would tell the client that its key does not exist.
        if len(parts) < 4 or parts[1] != "v1":
            raise Problem(400, "This release serves version 1 of the guard's interface, at /v1/KIND/NAME.")
        # The parsed URL drops them, so `Why?` would be taken for the key `Why`.
        if "?" in request.raw_path or "#" in request.raw_path:
            raise Problem(400, "There are no options in the query. Write a ? in a name as %3F, and a # as %23.")
        kind, name = parse_name(parts[2]), parse_name(parts[3])
        if kind not in self._kinds:
            raise Problem(400, f"There is no kind {kind!r}. The kinds are {', '.join(self._kinds)}.")
        allow(request, READS + WRITES)
        if request.method in READS:
            return await self._get(request, kind, name)
        if request.method == "DELETE":
            receipt, status = await self.guard.delete(kind, name, **write_terms(request)), 204
        else:
            receipt = await self._put(request, kind, name)
            status = 201 if receipt.created else 200
        return web.Response(status=status, headers={"ETag": etag(receipt.version)})

    async def _about_kind(self, request: web.BaseRequest, kind: str) -> web.StreamResponse:
        allow(request, READS)
        try:
            query = msgspec.convert(dict(request.query), _KindQuery, strict=False)
        except msgspec.ValidationError as error:
            raise Problem(400, f"The query takes `after` and `limit`, or else `lost`: {error}.") from None
        if query.lost is not None:
            answer: object = {"lost": await self.guard.is_lost(kind, query.lost)}
        else:
            page = await self.guard.keys(kind, query.after, query.limit)
            keys = [{"name": key.name, "version": show_version(key.version), "size": key.size} for key in page.keys]
            answer = {"keys": keys, "next": page.next}
        headers = {"Content-Type": "application/json", "Cache-Control": "no-store"}
        return web.Response(body=msgspec.json.encode(answer), headers=headers)

    async def _get(self, request: web.BaseRequest, kind: str, name: str) -> web.StreamResponse:
        headers, before, body = self._shown(await self.guard.get(kind, name))
        if headers["ETag"] in request.headers.get("If-None-Match", ""):
            return web.Response(status=304, headers={name: headers[name] for name in ("ETag", "Cache-Control")})
        return await bodies.send(request, headers, body, before)

    def _shown(self, found: Found) -> tuple[dict[str, str], bytes, Payload]:
        """Whatever is large goes to a file, since the client may take its time."""
        headers = {"ETag": etag(found.version), "Cache-Control": "no-store", self.site_header: self.site}
        links = msgspec.json.encode(found.links) if found.links else b""
        headers |= {_DATA_LENGTH: str(len(found.data)), _LINKS_LENGTH: str(len(links))}
        headers |= {f"Siteswitch-{name}": value for name, value in (found.headers or {}).items()}
        headers["Content-Type"] = "application/octet-stream"
        before, body = found.data + links, found.body or _EMPTY
        if len(before) + (0 if body.in_file else body.size) > bodies.ONE_WRITE_BYTES and body.size <= MAX_CONTENT_BYTES:
            try:
                return headers, b"", Payload.collect(chain([before], body.chunks()))
            except OSError as error:
                raise Unavailable(f"This server cannot hold the response: {error.strerror}.") from error
        return headers, before, body

    async def _put(self, request: web.BaseRequest, kind: str, name: str) -> Receipt:
        """The row is gathered as a body is, since the client may take its time."""
        terms, has_body = write_terms(request), self._kinds[kind].body is not None
        data_size = _length(request, _DATA_LENGTH, MAX_DATA_BYTES)
        links_size = _length(request, _LINKS_LENGTH, _MAX_LINKS_BYTES)
        all_data = not has_body and _DATA_LENGTH not in request.headers and not links_size
        row_size = MAX_DATA_BYTES if all_data else data_size + links_size
        chunks = bodies.receive(request, row_size + has_body * bodies.MAX_BODY_BYTES, self.guard)
        with self.guard.arrival(kind, name, request.content_length and request.content_length - row_size) as arrival:
            content = await bodies.gather(arrival.of(chunks, skip=row_size))
            if all_data:
                data_size = row_size = content.size
            if content.size < row_size:
                raise Problem(400, f"The content is shorter than {_DATA_LENGTH} and {_LINKS_LENGTH} say.")
            body = await content.after(row_size) if has_body else None
            async with self._large_rows if row_size > bodies.SMALL_BYTES else nullcontext():
                data, links = content.piece(0, data_size), _links_in(content.piece(data_size, links_size))
                return await self.guard.put(kind, name, data=data, body=body, links=links, arrival=arrival, **terms)


def _links_in(text: bytes) -> list[Key]:
    try:
        return _decode_links(text) if text else []
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise Problem(400, f'The links must be JSON such as [["media", "cat.png"]]: {error}') from None


def _length(request: web.BaseRequest, header: str, limit: int) -> int:
    text = request.headers.get(header, "0")
    if not (text.isascii() and text.isdecimal() and len(text) < 20):
        raise Problem(400, f"{header} must be a number of bytes.")
    if int(text) > limit:
        raise Problem(413, f"{header} is over the limit of {limit} bytes.")
    return int(text)
