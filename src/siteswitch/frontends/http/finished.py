"""Responses that are made once for each version of a key, and then sent as they are."""

import sys
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from weakref import WeakValueDictionary

from aiohttp import web

from siteswitch.frontends.http.bodies import ONE_WRITE_BYTES, send
from siteswitch.frontends.http.headers import etag
from siteswitch.guard import Form, Found, Payload


@dataclass
class _Large:
    """Its body is in a file, so a client that reads slowly takes little memory. It is never held."""

    headers: dict[str, str]
    body: Payload


Finished = bytes | _Large
"""As bytes: the lines of `Content-Length`, `ETag` and the other headers, in that order, an empty line and the body."""
Show = Callable[[str, Found], tuple[Mapping[str, str], bytes | Payload]]
"""The headers and the body of the response for a key, from its name and what was found."""
Wanted = tuple[str, str, Form[Finished]]
"""A kind, a name and a form."""


def finishing(show: Show, always: Mapping[str, str], share: float, uses_data: bool) -> Form[Finished]:
    being_sent = WeakValueDictionary[tuple[str, int], _Large]()

    def finish(name: str, found: Found) -> Finished:
        if large := being_sent.get((name, found.version)):
            return large
        own, body = show(name, found)
        headers = {"ETag": etag(found.version), **own, **always}
        if (body.size if isinstance(body, Payload) else len(body)) > ONE_WRITE_BYTES:
            spooled = body if isinstance(body, Payload) and body.in_file else Payload.collect([_bytes(body)])
            large = being_sent[name, found.version] = _Large(headers, spooled)
            return large
        lines = "".join([f"{header}: {value}\r\n" for header, value in headers.items()])
        if not lines.count("\r") == lines.count("\n") == len(headers):
            raise ValueError(f"A header for {name!r} has a line break in it.")
        return b"Content-Length: %d\r\n%b\r\n%b" % (len(content := _bytes(body)), lines.encode(), content)

    return Form(finish, lambda made: len(made) if isinstance(made, bytes) else sys.maxsize, share, uses_data)


def _bytes(body: bytes | Payload) -> bytes:
    return body.read() if isinstance(body, Payload) else body


async def respond(request: web.BaseRequest, finished: Finished) -> web.StreamResponse:
    """The ordinary way to send one. `plain` has the quick way, which must give the same answers."""
    if isinstance(finished, bytes):
        head, _, content = finished.partition(b"\r\n\r\n")
        headers = dict(line.split(": ", 1) for line in head.decode().split("\r\n"))
    else:
        headers = finished.headers
    if headers["ETag"] in request.headers.get("If-None-Match", ""):
        return web.Response(status=304, headers=headers)
    if isinstance(finished, bytes):
        return web.Response(body=content, headers=headers)
    return await send(request, headers, finished.body)
