"""A Lorewiki client that sends each request exactly once and writes down what came back."""

import contextlib
import itertools
import random
import time
import zlib
from collections.abc import Mapping
from dataclasses import dataclass
from urllib.parse import quote

import aiohttp
import msgspec
from yarl import URL

from siteswitch_lab.judge import bodies
from siteswitch_lab.judge.record import NO_ANSWER, NO_VERSION, NOT_CONNECTED, Call, parse_version, show_version

TIMEOUT_SECONDS = 15.0
MAX_REDIRECTS = 10


@dataclass(frozen=True)
class Target:
    """The site under test, and the run's clock, which every process of one machine shares."""

    urls: dict[str, list[str]]
    origin: float
    cells: int = 0
    """With these, a key goes to the first that takes a connection: two members of its cell, and one of another."""
    absent: frozenset[str] = frozenset()
    """The URLs of a cell's members that never came, which a load balancer would pass over."""
    balancers: dict[str, str] | None = None
    """By site. With these, every request goes through one, and either site may answer it."""

    def now(self) -> float:
        return round(time.monotonic() - self.origin, 6)

    def other(self, site: str) -> str:
        return next(name for name in self.urls if name != site)


class _Page(msgspec.Struct):
    title: str
    version: str
    text: str
    html: str
    media: tuple[str, ...]


class _Problem(msgspec.Struct):
    detail: str


class _DroppedError(aiohttp.ClientError):
    pass


async def _never_resend(request: aiohttp.ClientRequest, handler: aiohttp.ClientHandlerType) -> aiohttp.ClientResponse:
    # aiohttp silently repeats a PUT or DELETE whose connection drops, which would hide a write of unknown outcome.
    try:
        return await handler(request)
    except aiohttp.ClientConnectorError:
        raise
    except (aiohttp.ClientOSError, aiohttp.ServerDisconnectedError) as error:
        raise _DroppedError from error


class Client:
    def __init__(self, target: Target, patience_seconds: float = TIMEOUT_SECONDS) -> None:
        self._target = target
        self._next_url = {site: itertools.cycle(random.sample(urls, len(urls))) for site, urls in target.urls.items()}
        self._site_at = {URL(url).origin(): site for site, urls in target.urls.items() for url in urls}
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0),
            timeout=aiohttp.ClientTimeout(total=patience_seconds),
            # Without this, a balancer would send all reads from this address to the writer.
            headers={"Sec-Fetch-Site": "same-origin"} if target.balancers else None,
            cookie_jar=aiohttp.DummyCookieJar(),
            middlewares=[_never_resend],
        )

    async def close(self) -> None:
        await self._session.close()

    async def read(self, call: Call, *, as_html: bool = False) -> None:
        accept = {"Accept": "text/html" if as_html else "application/json"} if call.kind == "page" else {}
        _, body = await self._exchange(call, self._url(call), accept, None)
        if call.status != 200 or call.flaw:
            return
        if call.kind == "media":
            call.write, call.flaw = bodies.trace_file(call.key, body)
        elif as_html:
            call.write, call.flaw = bodies.trace_page(call.key, None, body.decode(errors="replace"))
        else:
            _trace_json(call, body)

    async def write(self, call: Call, *, idempotent: bool = False) -> None:
        headers = {"Idempotency-Key": f"{call.write:x}"} if idempotent else {}
        if call.expects == NO_VERSION:
            headers["If-None-Match"] = "*"
        elif call.expects is not None:
            headers["If-Match"] = f'"{show_version(call.expects)}"'
        body = None
        if call.method == "PUT" and call.kind == "page":
            headers["Content-Type"] = "application/json"
            text = bodies.page_text(call.key, call.write, call.size or bodies.PAGE_BYTES)
            body = msgspec.json.encode({"text": text, "media": call.media or ()})
        elif call.method == "PUT":
            body = bodies.file_bytes(call.key, call.write, call.size or bodies.FILE_BYTES)
        url = self._url(call)
        while True:
            answer, content = await self._exchange(call, url, headers, body)
            if call.status != 307 or call.redirects == MAX_REDIRECTS:
                break
            location = URL(answer.get("Location", ""))
            if not location.absolute or location.origin() not in self._site_at or location.path != url.path:
                call.flaw = f"a redirect to {location}, which is not this key at either site"
                return
            url, call.site = location, self._site_at[location.origin()]
            url = self._url(call) if self._target.balancers or str(url.origin()) in self._target.absent else url
            call.redirects += 1
        if call.acknowledged and (epoch := answer.get("Lorewiki-Epoch", "")).isdecimal():
            call.epoch, call.carried = int(epoch), "Lorewiki-Carried" in answer
            call.bare, call.forwarded = answer.get("Lorewiki-Bare") == "1", "Lorewiki-Forwarded" in answer
        elif call.acknowledged:
            call.flaw = "an acknowledgement with no Lorewiki-Epoch"
        elif call.status >= 500:
            with contextlib.suppress(msgspec.DecodeError):
                call.reason = msgspec.json.decode(content, type=_Problem).detail

    def _url(self, call: Call, web: str | None = None) -> URL:
        folder = "pages" if call.kind == "page" else "media"
        web = web or (self._target.balancers or {}).get(call.site)
        web = web or (self._homes(call)[0] if self._target.cells else next(self._next_url[call.site]))
        return URL(f"{web}/{folder}/{quote(call.key, safe='')}", encoded=True)

    def _homes(self, call: Call) -> list[str]:
        urls, cells = self._target.urls[call.site], self._target.cells
        turn, cell = divmod(zlib.crc32(f"{call.kind}/{call.key}".encode()), cells)
        members, other = len(urls) // cells, (cell + 1 + turn % max(1, cells - 1)) % cells
        webs = [urls[at * members + member % members] for at, member in ((cell, turn), (cell, turn + 1), (other, turn))]
        return [web for web in dict.fromkeys(webs) if web not in self._target.absent] or webs[:1]

    async def _exchange(
        self, call: Call, url: URL, headers: dict[str, str], body: bytes | None
    ) -> tuple[Mapping[str, str], bytes]:
        call.sent, call.status = self._target.now(), NO_ANSWER
        try:
            async with self._session.request(
                call.method, url, headers=headers, data=body, allow_redirects=False
            ) as response:
                content = await response.read()
        except aiohttp.ClientConnectorError:
            call.status = NOT_CONNECTED
            homes = [self._url(call, web) for web in self._homes(call)] if self._target.cells else []
            if spares := homes[homes.index(url) + 1 :] if url in homes else homes:
                return await self._exchange(call, spares[0], headers, body)
            return {}, b""
        except (aiohttp.ClientError, TimeoutError):
            return {}, b""
        finally:
            call.end = self._target.now()
        if self._target.balancers:
            if "Lorewiki-Site" not in response.headers:  # The balancer's own error says nothing of the outcome.
                return {}, b""
            call.site = response.headers["Lorewiki-Site"]
        call.status = response.status
        if call.acknowledged:
            call.version = parse_version(response.headers.get("ETag", ""))
            if call.version == NO_VERSION:
                call.flaw = "a success with no version in its ETag"
        if serial := response.headers.get("Serial"):
            call.serial = int(serial)
        if cached_at := response.headers.get("Cached-At"):
            call.cached_at = float(cached_at) - self._target.origin
        if (named := response.headers.get("Lorewiki-Site")) != call.site:
            call.flaw = f"{call.site} answered as {named}"
        return response.headers, content


def _trace_json(call: Call, body: bytes) -> None:
    try:
        page = msgspec.json.decode(body, type=_Page)
    except msgspec.DecodeError as error:
        call.flaw = f"the JSON is not a page: {error}"
        return
    call.media = page.media
    call.write, call.flaw = bodies.trace_page(call.key, page.text, page.html)
    if page.title != call.key or parse_version(page.version) != call.version:
        call.flaw = f"the JSON is of {page.title} at {page.version}"
