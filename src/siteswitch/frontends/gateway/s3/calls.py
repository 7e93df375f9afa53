"""A request, decoded once. Its signature is checked against this form, and nothing else is acted on."""

import re
from dataclasses import dataclass
from urllib.parse import parse_qsl, unquote

from aiohttp import web

from siteswitch.frontends.gateway.s3.documents import Error
from siteswitch.frontends.http.headers import unread_since
from siteswitch.protocol.keys import Key

_CONTROL = re.compile(r"[\x00-\x08\x0a-\x1f\x7f\ud800-\udfff]")
_TOKEN = re.compile(r"[\w!#$%&'*+.^`|~-]+", re.ASCII)


@dataclass(frozen=True)
class Call:
    request: web.BaseRequest
    path: str
    query: dict[str, str]
    sent: dict[str, str]
    """Its headers, by their names in lower case."""
    headers: dict[str, str]
    """With those that a presigned URL carries in its query."""
    unread_since: float | None = None

    @classmethod
    def of(cls, request: web.BaseRequest) -> "Call":
        raw_path, _, raw_query = request.raw_path.partition("?")
        try:
            request.raw_path.encode()
            path, pairs = unquote(raw_path, errors="strict"), parse_qsl(raw_query, True, errors="strict")
        except UnicodeError:
            raise Error(400, "InvalidURI", "The path and the query must be UTF-8.") from None
        sent = {name.lower(): ",".join(request.headers.getall(name)) for name in request.headers}
        moved = [(name.lower(), value) for name, value in pairs if name.lower().startswith("x-amz-")]
        query, headers = dict(pairs), dict(moved) | sent
        if not path.startswith("/") or len(query) < len(pairs) or any(headers[name] != value for name, value in moved):
            raise Error(400, "InvalidURI", "The path must begin with a slash, and no parameter may be given twice.")
        overrides = [(name, value) for name, value in pairs if name.startswith("response-")]
        if any(_CONTROL.search(value) or not _TOKEN.fullmatch(name) for name, value in [*headers.items(), *overrides]):
            raise Error(400, "InvalidArgument", "A header must be UTF-8, with no control character.")
        return cls(
            request, path, query, sent, headers, None if request.method in ("GET", "HEAD") else unread_since(request)
        )

    @property
    def key(self) -> Key:
        return key_in(self.path)


def key_in(path: str) -> Key:
    bucket, _, name = path.removeprefix("/").partition("/")
    return bucket, name
