"""Fetches a small object for a reader, who checks it against its digest.

The library's client costs several times the processor time, most of it in waking its threads (journal/cheap-misses.md).
This one knows one request and one answer. Whatever else happens gives None, and the caller then asks the library.
"""

import asyncio
import hashlib
import hmac
import math
import random
import time
from typing import cast
from urllib.parse import quote, urlsplit

import httptools

from siteswitch.config import Authority, BlobsConfig
from siteswitch.runtime import clock
from siteswitch.runtime.breaker import Breaker
from siteswitch.runtime.keepalive import keep_alive
from siteswitch.runtime.names import dial
from siteswitch.stores.base import NEAREST_BYTES
from siteswitch.stores.endpoints import PATIENCE_SECONDS, REST_SECONDS, SILENCE_SECONDS
from siteswitch.stores.s3.signing import trusting

_MOST_CONNECTIONS = 256
_TRIAL_EVERY, _STEP = 50, 1.05
_UNUSED_S = 30.0
"""A stall leaves many connections, of which the last few to be used then do all the work."""
_NO_CONTENT = hashlib.sha256().hexdigest()
_SIGNED = "host;x-amz-content-sha256;x-amz-date"


class _Signer:
    """AWS Signature Version 4. All but the path is worked out once a second."""

    def __init__(self, config: BlobsConfig, host: str) -> None:
        self._config, self._host, self._second = config, host, 0

    def request(self, path: str) -> bytes:
        if (second := int(time.time())) != self._second:
            self._prepare(second)
        canonical = hashlib.sha256(f"GET\n{path}\n\n{self._canonical}".encode()).hexdigest()
        signature = self._mac.copy()
        signature.update(canonical.encode())
        return f"GET {path} HTTP/1.1\r\n{self._headers}{signature.hexdigest()}\r\n\r\n".encode()

    def _prepare(self, second: int) -> None:
        config, stamp = self._config, time.strftime("%Y%m%dT%H%M%SZ", time.gmtime(second))
        scope, key = (stamp[:8], config.region, "s3", "aws4_request"), f"AWS4{config.secret_key.reveal()}".encode()
        for part in scope:
            key = hmac.digest(key, part.encode(), "sha256")
        lines = [f"host:{self._host}", f"x-amz-content-sha256:{_NO_CONTENT}", f"x-amz-date:{stamp}"]
        credential = "/".join([config.access_key.reveal(), *scope])
        proof = f"authorization: AWS4-HMAC-SHA256 Credential={credential}, SignedHeaders={_SIGNED}, Signature="
        self._mac = hmac.new(key, f"AWS4-HMAC-SHA256\n{stamp}\n{'/'.join(scope)}\n".encode(), "sha256")
        self._canonical, self._headers = "\n".join([*lines, "", _SIGNED, _NO_CONTENT]), "\r\n".join([*lines, proof])
        self._second = second


class _Fetch(asyncio.Protocol):
    """A connection, with one request at a time."""

    def __init__(self, node: "_Node") -> None:
        self._parts: list[bytes] = []
        self._received, self.answered_at = 0, 0.0
        self.on_body = self._parts.append
        self._node, self._parser = node, httptools.HttpResponseParser(self)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        keep_alive(transport)

    def data_received(self, data: bytes) -> None:
        self._received += len(data)
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            self.transport.abort()
        if self._received > 2 * NEAREST_BYTES:
            self.transport.abort()

    def on_message_complete(self) -> None:
        status, body = self._parser.get_status_code(), b"".join(self._parts)
        self._parts.clear()
        self._received = 0
        self._node.answered(self, status, body, reusable=self._parser.should_keep_alive())

    def connection_lost(self, exc: Exception | None) -> None:
        self._node.forget(self)


class _Node:
    def __init__(self, config: BlobsConfig, endpoint: str) -> None:
        url = urlsplit(endpoint)
        self._authority, self._secure = Authority(config.ca_file), url.scheme == "https"
        self._address = url.hostname or "", url.port or (443 if self._secure else 80)
        self._prefix, self._signer = f"{url.path.rstrip('/')}/{config.bucket}/", _Signer(config, url.netloc)
        self._idle: list[_Fetch] = []
        self._asked: dict[_Fetch, tuple[float, asyncio.Future[bytes | None]]] = {}
        self._opening, self._answered_at, self._watching = 0, -math.inf, False
        self.breaker = Breaker(REST_SECONDS, REST_SECONDS)
        self.usual_s = math.inf
        """About the median of its answers' times. It takes a step towards each."""

    async def get(self, name: str) -> bytes | None:
        if not (fetch := self._idle.pop() if self._idle else await self._open()) or fetch.transport.is_closing():
            return None
        loop = asyncio.get_running_loop()
        answer: asyncio.Future[bytes | None] = loop.create_future()
        self._asked[fetch] = clock.now(), answer
        fetch.transport.write(self._signer.request(quote(self._prefix + name)))
        if not self._watching:
            self._watching = True
            loop.call_later(SILENCE_SECONDS / 2, self._give_up_on_the_late)
        return await answer

    async def _open(self) -> _Fetch | None:
        if len(self._asked) + self._opening >= _MOST_CONNECTIONS:
            return None
        tls = trusting(self._authority.get()) if self._secure else None
        self._opening += 1
        try:
            async with asyncio.timeout(SILENCE_SECONDS):
                return (await dial(lambda: _Fetch(self), *self._address, ssl=tls))[1]
        except OSError:
            self.breaker.failed()
            return None
        finally:
            self._opening -= 1

    def answered(self, fetch: _Fetch, status: int, body: bytes, *, reusable: bool) -> None:
        self._answered_at = fetch.answered_at = clock.now()
        if status == 200 and fetch in self._asked:
            took_s = self._answered_at - self._asked[fetch][0]
            self.usual_s = self.usual_s * _STEP if took_s > self.usual_s else min(self.usual_s / _STEP, 2 * took_s)
        if status in (200, 404):
            self.breaker.succeeded()
        else:
            self.breaker.failed()
        if self._end(fetch, body if status == 200 else None) and reusable:
            self._idle.append(fetch)
            while fetch.answered_at - self._idle[0].answered_at > _UNUSED_S:
                self._idle.pop(0).transport.close()
        else:
            fetch.transport.abort()

    def forget(self, fetch: _Fetch) -> None:
        self._end(fetch, None)
        if fetch in self._idle:
            self._idle.remove(fetch)

    def close(self) -> None:
        for fetch in (*self._idle, *self._asked):
            fetch.transport.abort()

    def _end(self, fetch: _Fetch, body: bytes | None) -> bool:
        if (asked := self._asked.pop(fetch, None)) and not asked[1].done():
            asked[1].set_result(body)
        return bool(asked)

    def _give_up_on_the_late(self) -> None:
        """By the rules of `endpoints`, so that a node which is only busy is not asked twice for everything."""
        now = clock.now()
        allowed_s = SILENCE_SECONDS if now - self._answered_at >= SILENCE_SECONDS else PATIENCE_SECONDS
        for fetch in [fetch for fetch, (asked_at, _) in self._asked.items() if now - asked_at >= allowed_s]:
            self.breaker.failed()
            fetch.transport.abort()
        self._watching = bool(self._asked)
        if self._watching:
            asyncio.get_running_loop().call_later(SILENCE_SECONDS / 2, self._give_up_on_the_late)


class SmallObjects:
    def __init__(self, config: BlobsConfig) -> None:
        self._nodes = [_Node(config, endpoint) for endpoint in config.endpoints]
        random.shuffle(self._nodes)
        self._count = 0

    async def get(self, name: str) -> bytes | None:
        """From the quickest node, which is often the nearest or the least busy. Now and then it tries another."""
        self._count += 1
        if self._count % _TRIAL_EVERY:
            self._nodes.sort(key=lambda node: node.usual_s)
        else:
            random.shuffle(self._nodes)
        for node in self._nodes:
            if node.breaker.allows():
                return await node.get(name)
        return None

    def close(self) -> None:
        for node in self._nodes:
            node.close()
