"""The quick way to answer a plain read of a key, without aiohttp's objects or a task.

A request is plain if it came whole and alone, and has nothing that would make aiohttp do more than pass on its path,
`Accept` and `If-None-Match`. Anything else is left to aiohttp. A property test holds the two ways to
the same answers.
"""

import functools
import re
from collections.abc import Callable
from email.utils import formatdate
from http import HTTPStatus
from types import SimpleNamespace

import httptools
from aiohttp.http import SERVER_SOFTWARE

from siteswitch.frontends.http.headers import etag

_LINE = re.compile(rb"GET (/[\w!$%&'()*+,./:;=@~-]*) HTTP/1\.1\r\n")
_MOST_BYTES, _MOST_HEADERS = 8000, 100
"""Both are below aiohttp's limits."""
_NOT_PLAIN = re.compile(
    rb"content-.*|transfer-encoding|upgrade|expect|proxy-connection|sec-websocket-.*|siteswitch-site"
)


class Parser:
    """One serves every connection, since it is only ever given whole requests."""

    def __init__(self) -> None:
        self._headers: dict[bytes, bytes] = {}
        self._feed = self._new_feed()

    def parse(self, data: bytes) -> tuple[str, str, bytes | None] | None:
        """The path, `Accept` and `If-None-Match`, if the bytes are exactly one plain request."""
        line = _LINE.match(data)
        if not line or len(data) > _MOST_BYTES or data.find(b"\r\n\r\n") != len(data) - 4:
            return None
        headers = self._headers
        headers.clear()
        try:
            self._feed(data)
            names = _spellings(tuple(headers))
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            names = None
        # A repeated header has more lines than entries.
        if names and data.count(b"\n") == len(headers) + 2:
            accept, connection, if_none_match = names
            if not connection or headers[connection].lower() == b"keep-alive":
                accepted = headers.get(accept, b"").decode(errors="surrogateescape")
                return line[1].decode(), accepted, headers.get(if_none_match)
        self._feed = self._new_feed()  # It may have failed, or be waiting for a body.
        return None

    def _new_feed(self) -> Callable[[bytes], None]:
        callbacks = SimpleNamespace(on_header=self._headers.__setitem__)
        return httptools.HttpRequestParser(callbacks).feed_data


@functools.lru_cache(maxsize=256)
def _spellings(names: tuple[bytes, ...]) -> tuple[bytes, bytes, bytes] | None:
    """How a plain request with these headers writes the three that matter, each empty if it is absent."""
    written = {name.lower(): name for name in names}
    if len(written) < len(names) or len(names) > _MOST_HEADERS or b"host" not in written:
        return None
    if any(map(_NOT_PLAIN.fullmatch, written)):
        return None
    return written.get(b"accept", b""), written.get(b"connection", b""), written.get(b"if-none-match", b"")


def opening(status: int, second: float) -> bytes:
    line = f"HTTP/1.1 {status} {HTTPStatus(status).phrase}"
    return f"{line}\r\nDate: {formatdate(second, usegmt=True)}\r\nServer: {SERVER_SOFTWARE}\r\n".encode()


def response(finished: bytes, version: int, if_none_match: bytes | None) -> tuple[int, bytes]:
    """The status, and all that follows its `opening`."""
    if if_none_match and etag(version).encode() in if_none_match:
        return 304, finished[finished.index(b"\n") + 1 : finished.index(b"\r\n\r\n") + 4]
    return 200, finished
