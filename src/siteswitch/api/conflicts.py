"""Routes that list the conflicts and show both sides of one."""

from collections.abc import AsyncIterator
from typing import Annotated, Self

from aiohttp import web
from msgspec import Meta, Struct

from siteswitch.api import views
from siteswitch.api.paging import BATCH, cursor_after, cursor_from
from siteswitch.api.report import expect_writers_records
from siteswitch.api.routing import Call, Input, KeyQuery, Refusal, Routes, stream, version_from
from siteswitch.operations import conflicts as operation
from siteswitch.payload import Payload
from siteswitch.protocol.versions import show

_MAX_SHOWN_BYTES = 4 << 20

routes = Routes()


class ConflictsQuery(Input):
    after: str | None = None
    limit: Annotated[int, Meta(ge=1, le=BATCH)] = BATCH
    partial: bool = False
    """Leave out the shards that do not answer, instead of failing."""


class Conflicts(Struct):
    conflicts: list[views.Finding]
    next: str | None
    silent_shards: list[int] = []


@routes.get("/api/conflicts", "operator")
async def conflicts(call: Call, query: ConflictsQuery) -> Conflicts:
    """One page of the stranded writes whose key was changed or deleted since."""
    await expect_writers_records(call)
    silent = await call.desk.silent_shards() if query.partial else []
    lines = await call.desk.findings(
        None, ["conflict"], after=cursor_from(query.after), limit=query.limit + 1, without=silent
    )
    shown = lines[: query.limit]
    return Conflicts([*map(views.Finding.of, shown)], cursor_after(shown[-1]) if lines != shown else None, silent)


class ConflictQuery(KeyQuery):
    version: str | None = None

    async def read(self, call: Call) -> operation.Sides:
        try:
            return await call.desk.conflict(call.key(self.kind, self.key), version_from(self.version))
        except LookupError as error:
            raise Refusal(404, str(error.args[0])) from error


class Link(Struct):
    kind: str
    key: str


class Side(Struct, omit_defaults=True):
    """`text` is null unless the bytes are UTF-8 and at most 4 MiB. `links` are the keys that it lists. A stranded
    write that is a delete is `deleted`, and has no bytes. If the bytes are a body, `data` is the row's own data,
    with backslash escapes for what is not UTF-8."""

    size: int
    sha256: str
    text: str | None
    links: list[Link]
    deleted: bool
    data: str = ""

    @classmethod
    def of(cls, side: operation.Side) -> Self:
        payload = side.payload or Payload()
        assert isinstance(payload, Payload)
        try:
            text = payload.read().decode() if payload.size <= _MAX_SHOWN_BYTES else None
        except UnicodeDecodeError:
            text = None
        links, data = [Link(*key) for key in side.links], side.data.replace(b"\\", b"\\\\")
        deleted = side.payload is None
        return cls(payload.size, payload.digest.hex(), text, links, deleted, data.decode(errors="backslashreplace"))


class Conflict(Struct):
    """`current` is null if the key is deleted, or has never existed here: then `current_version` is `0-0`. To resolve
    just what is shown, pass `current_version` as `expect_version`. `actor` is the stranded write's."""

    kind: str
    key: str
    version: str
    stranded: Side
    current: Side | None
    current_version: str
    actor: str | None


@routes.get("/api/conflict", "operator")
async def conflict(call: Call, query: ConflictQuery) -> Conflict:
    """Both sides of one conflict."""
    stranded, current, actor = await query.read(call)
    if current.payload == "missing":
        next_step = "Run `audit` to restore it. `conflicts show` without --json still prints the stranded write."
        raise Refusal(409, f"The key exists, but {call.desk.site} lacks its current body. {next_step}")
    sides = Side.of(stranded), Side.of(current) if current.payload else None
    return Conflict(query.kind, query.key, show(stranded.version), *sides, show(current.version), actor)


@routes.get("/api/conflict/stranded", "operator", streams=("application/octet-stream",))
async def stranded(call: Call, query: ConflictQuery) -> web.StreamResponse:
    """A conflict's stranded bytes."""
    payload = (await query.read(call)).stranded.payload
    if not isinstance(payload, Payload):
        raise Refusal(409, "The stranded write is a delete, so it has no bytes. `--keep stranded` deletes the key.")

    async def chunks() -> AsyncIterator[bytes]:
        for chunk in payload.chunks():
            yield chunk

    return await stream(call.request, "application/octet-stream", chunks())
