"""A route declares its right, input and output once. That one declaration guards it, checks its input and documents it.

Tokens travel only in the Authorization header, never in a cookie, so another site's page cannot act through a browser.
"""

import logging
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass
from typing import Annotated, Any, Literal, get_type_hints

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from siteswitch.config import Config
from siteswitch.controller.desk import Desk
from siteswitch.network.https import Stranger, Tokens
from siteswitch.network.rotation import TOKENS
from siteswitch.protocol.keys import MAX_NAME_BYTES, Key
from siteswitch.protocol.transactions import MAX_ROW_NAME_BYTES, is_row
from siteswitch.protocol.versions import Version, parse

log = logging.getLogger(__name__)

Right = Literal["viewer", "operator"]
ID_PATTERN = r"^[A-Za-z0-9._-]{1,64}\Z"
OperationId = Annotated[str, msgspec.Meta(pattern=ID_PATTERN.replace(r"\Z", "$"))]


class Refusal(Exception):
    def __init__(self, status: int, detail: str) -> None:
        super().__init__(detail)
        self.status = status


class Input(msgspec.Struct, forbid_unknown_fields=True):
    """A GET's path and query, or a POST's body."""


class KeyQuery(Input):
    kind: str
    key: str


@dataclass(frozen=True)
class Call:
    config: Config
    desk: Desk
    request: web.Request
    who: str
    right: Right

    def key(self, kind: str, name: str) -> Key:
        if kind not in self.config.kinds and not is_row((kind, name)):
            kinds = [*self.config.kinds, "and table:NAME for each adopted table"]
            raise Refusal(400, f"There is no kind {kind!r}. The kinds are {', '.join(kinds)}.")
        most = MAX_ROW_NAME_BYTES if is_row((kind, name)) else MAX_NAME_BYTES
        if not 1 <= len(name.encode()) <= most:
            raise Refusal(400, f"A key is 1 to {most:,} bytes of UTF-8.")
        return kind, name


def version_from(text: str | None) -> Version | None:
    try:
        return None if text is None else parse(text)
    except ValueError as error:
        raise Refusal(400, str(error)) from error


Function = Callable[[Call, Any], Awaitable[Any]]


@dataclass(frozen=True)
class Route:
    method: str
    path: str
    right: Right
    summary: str
    input: type[msgspec.Struct]
    output: type | tuple[str, ...]
    """What the JSON holds, or the media types of a stream."""
    function: Function


class Routes(list[Route]):
    def get(self, path: str, right: Right = "viewer", streams: tuple[str, ...] = ()) -> Callable[[Function], Function]:
        def add(function: Function) -> Function:
            _, input_, output = get_type_hints(function).values()
            self.append(Route("GET", path, right, function.__doc__ or "", input_, streams or output, function))
            return function

        return add


class Gate:
    def __init__(self, config: Config, desk: Desk) -> None:
        self._config = config
        self._desk = desk
        self._tokens = Tokens("tokens", {who: token.secret for who, token in config.tokens.items()})
        TOKENS.takers[:] = [take for take in TOKENS.takers if not isinstance(getattr(take, "__self__", None), Gate)]
        TOKENS.takers.append(self._take_tokens)  # A controller gets a new gate whenever a seat changes hands.

    def _take_tokens(self, edited: Config) -> None:
        tokens = dict(edited.tokens)
        self._tokens.replace({who: token.secret for who, token in tokens.items()})
        self._config.tokens.clear()  # In place, so that `check` sees which are loaded.
        self._config.tokens.update(tokens)

    def handler(self, route: Route) -> Handler:
        async def handle(request: web.Request) -> web.StreamResponse:
            try:
                who = self._tokens.identify(request.headers.get("Authorization", ""))
            except Stranger as error:
                raise Refusal(401, str(error)) from error
            right = self._config.tokens[who].role
            if route.right == "operator" and right != "operator":
                raise Refusal(403, f"The token of {who} may only look. Nothing changed. Use an operator's token.")
            call = Call(self._config, self._desk, request, who, right)
            result = await route.function(call, await _read(request, route.input))
            return result if isinstance(result, web.StreamResponse) else json_response(result)

        return handle


async def _read(request: web.Request, input_: type[msgspec.Struct]) -> msgspec.Struct:
    try:
        if request.method == "POST":
            if request.query:
                # A `?dry_run=1` that was ignored would move the site.
                raise Refusal(400, "An order's options go in its JSON body, not in the query.")
            return msgspec.json.decode((await request.read()).decode("utf-8-sig") or "{}", type=input_)
        return msgspec.convert({**request.query, **request.match_info}, input_, strict=False)
    except web.RequestPayloadError as error:
        raise Refusal(400, "The body is cut short, or is not encoded as its Content-Encoding says.") from error
    except (msgspec.DecodeError, UnicodeError) as error:
        raise Refusal(400, f"The request cannot be read: {error}. /openapi.json describes it.") from error


def json_response(value: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), status=status, content_type="application/json")


async def stream(request: web.Request, content_type: str, chunks: AsyncIterator[bytes]) -> web.StreamResponse:
    """Send a download. If it fails part-way the connection is broken, so a part never passes for the whole."""
    first = await anext(chunks, b"")
    response = web.StreamResponse(headers={"Content-Type": content_type, "Content-Disposition": "attachment"})
    try:
        await response.prepare(request)
        await response.write(first)
        async for chunk in chunks:
            await response.write(chunk)
    except Exception as error:
        log.warning("%s was cut short: %r", request.path, error)
        if request.transport:
            request.transport.abort()
    return response
