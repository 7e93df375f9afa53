"""A kind's keys as the files of a bucket: read by ranges, and listed in order. It needs one shard, in PostgreSQL.

No byte is given out before its block has matched a digest. A file that a failover lost is unavailable, never absent.
"""

import hashlib
from collections.abc import AsyncIterator, Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from siteswitch.guard.counting import counted
from siteswitch.guard.errors import NotFound, Unavailable, asking_the_database
from siteswitch.guard.guard import Guard
from siteswitch.guard.read.found import Found
from siteswitch.guard.read.listing import Listed, cursor_after
from siteswitch.guard.read.lost import ListingStops
from siteswitch.guard.read.reads import AS_FOUND
from siteswitch.payload import Payload
from siteswitch.protocol.keys import MAX_NAME_BYTES, Condition, Head, Key
from siteswitch.protocol.objects import BLOCK_BYTES, DIGEST_BYTES, Description, described
from siteswitch.protocol.versions import NEWER_THAN_ANY, Version
from siteswitch.runtime.tasks import chained
from siteswitch.site import Site
from siteswitch.stores.base import StoreError, Unreadable

Choice = Callable[["File"], range]
"""Which of a file's bytes are wanted."""

_EMPTY = Payload()
_LAST = "\U0010ffff" * (MAX_NAME_BYTES // 4 + 1)
"""It sorts after any ending that a name can have."""
_EVEN_IF_ABSENT = Condition(below=NEWER_THAN_ANY)
_LEARNED_FILES = 1024
_FEWEST_HEADS, _MOST_HEADS = 8, 1000


@dataclass
class File:
    name: str
    version: Version
    size: int
    description: Description


@dataclass
class Opened:
    file: File
    span: range
    content: AsyncIterator[bytes]


@dataclass
class Page:
    files: list[File]
    folders: list[str]
    next: str
    """The last name or folder, if any may follow it."""


class BlockDigests:
    """Makes a description's `blocks` from pieces of any size."""

    def __init__(self) -> None:
        self._finished, self._hash, self._room = bytearray(), hashlib.sha256(), BLOCK_BYTES

    def update(self, piece: bytes) -> None:
        rest = memoryview(piece)
        while len(rest) > self._room:
            self._hash.update(rest[: self._room])
            self._finished += self._hash.digest()
            rest, self._hash, self._room = rest[self._room :], hashlib.sha256(), BLOCK_BYTES
        self._hash.update(rest)
        self._room -= len(rest)

    def digest(self) -> bytes:
        return bytes(self._finished) + self._hash.digest() if self._finished else b""


class Files:
    def __init__(self, site: Site, guard: Guard) -> None:
        self._stores, self._guard = site.stores, guard
        self._learned: dict[bytes, bytes] = {}
        """By their digests, the `blocks` of large files whose rows have none, and that this process has read whole."""

    async def open(self, key: Key, choose: Choice) -> Opened:
        """It checks the first block. `content` raises `Unavailable` at a later one that is bad."""
        opened = await self._open(key, choose)
        return Opened(opened.file, opened.span, self._resuming(key, opened))

    async def was_public(self, key: Key) -> bool:
        """By the newest row that is here, for a file that cannot be read."""
        with asking_the_database():
            row = await self._stores.newest(key)
        return bool(row and row.body and described(row.data, row.body.digest).public)

    async def _open(self, key: Key, choose: Choice) -> Opened:
        with counted("read"):
            key = await self._guard.brought(*key)
            with suppress(NotFound):
                return await self._read(key, choose)
            await self._guard.absence.settle(key)
            return await self._read(key, choose)

    async def _resuming(self, key: Key, opened: Opened) -> AsyncIterator[bytes]:
        """To open the file again at a bad block has the harness fetch it from the other site."""
        left, version = opened.span, opened.file.version
        while True:
            with suppress(StoreError):
                async for piece in opened.content:
                    left = left[len(piece) :]
                    yield piece
            if not left:
                return
            opened = await self._open(key, partial(_if_unchanged, version, left))

    async def _read(self, key: Key, choose: Choice) -> Opened:
        found = await self._guard.reader.read_unless_large(key, AS_FOUND, partial(self._read_large, choose))
        if not isinstance(found, Found):
            return found
        body = found.body or _EMPTY
        file = File(key[1], found.version, body.size, described(found.original or found.data, body.digest))
        return Opened(file, span := choose(file), _pieces(body, span))

    async def _read_large(self, choose: Choice, head: Head, data: bytes) -> Opened | None:
        assert head.body
        object_, store = (head.key, head.version), self._stores.cell(head.key).bodies[head.body.store]
        file = File(head.key[1], head.version, head.body.size, described(data, head.body.digest))
        if not (span := choose(file)):
            return Opened(file, span, _pieces(_EMPTY, span)) if await store.size(object_) == file.size else None
        digests = file.description.blocks or self._learned.get(head.body.digest)
        if digests and (get_range := getattr(store, "get_range", None)):
            blocks = range(span.start - span.start % BLOCK_BYTES, min(span.stop + -span.stop % BLOCK_BYTES, file.size))
            with suppress(Unreadable):
                if stream := await get_range(object_, blocks):
                    content = _checked(stream, blocks, digests, span)
                    return Opened(file, span, chained([await anext(content)], content))
        elif (parts := await self._guard.reader.loader.load(head, data)) and parts.body:
            await self._learn(parts.body)
            return Opened(file, span, _pieces(parts.body, span))
        return None

    async def _learn(self, body: Payload) -> None:
        if body.size > BLOCK_BYTES and body.digest not in self._learned:
            self._learned[body.digest], digests = b"", BlockDigests()
            await body.feed(digests.update)
            self._learned[body.digest] = digests.digest()
            if len(self._learned) > _LEARNED_FILES:
                del self._learned[next(iter(self._learned))]

    async def description_at(self, key: Key, version: Version) -> Description | None:
        """None if that version cannot be read any more."""
        with suppress(StoreError):
            for revision in await self._stores.revisions([(key, version)]):
                return described(revision.data, (revision.body or _EMPTY).digest)
        return None

    async def page(self, kind: str, prefix: str, delimiter: str, after: str, most: int) -> Page:
        """The names that begin with `prefix`. Those that go on to a `delimiter` are given as one folder."""
        start = max(_past(after, prefix, delimiter), _before(prefix))
        with asking_the_database():
            entries = await self._entries(kind, prefix, delimiter, start, most + 1)
            names = list(entries)[:most]
            last = names[-1] if names and len(entries) > most else ""
            listed = [one for name in names if (one := entries[name])]
            revisions = await self._stores.revisions(((kind, one.name), one.version) for one in listed)
        descriptions = {one.version: described(one.data, (one.body or _EMPTY).digest) for one in revisions}
        if len(descriptions) < len(listed):
            raise Unavailable("A file was replaced while it was being listed.")
        files = [File(one.name, one.version, one.size, descriptions[one.version]) for one in listed]
        return Page(files, [name for name in names if not entries[name]], last)

    async def _entries(self, kind: str, prefix: str, delimiter: str, after: str, most: int) -> dict[str, Listed | None]:
        """In order. A folder has None, and few of its keys are read."""
        entries: dict[str, Listed | None] = {}
        cursor: str | None = cursor_after(after)
        heads = most
        while cursor and len(entries) < most:
            try:
                listing, had, folder = await self._guard.keys(kind, cursor, heads), len(entries), ""
            except ListingStops as lost:
                if not lost.name.startswith(prefix):
                    return entries
                if len(entries) < most - 1:
                    raise
                return entries | {lost.name: None}  # The last entry only shows that more follow.
            for listed in listing.keys:
                if not listed.name.startswith(prefix):
                    return entries
                folder = _folder(listed.name, prefix, delimiter)
                entries[folder or listed.name] = None if folder else listed
            cursor = max(listing.next, cursor_after(folder + _LAST)) if folder and listing.next else listing.next
            heads = min(max(2 * (len(entries) - had if folder else heads), _FEWEST_HEADS), _MOST_HEADS)
        return entries


async def erase(
    guard: Guard,
    key: Key,
    condition: Condition | None,
    idempotency_key: str | None,
    *,
    first_try: bool = False,
    has_hung_up: Callable[[], bool] | None = None,
    unread_since: float | None = None,
) -> None:
    """A delete that succeeds though the key is absent. It leaves a tombstone all the same, since `NotFound` is only a
    refusal: the other site may have a write that this one has not seen."""
    delete = partial(guard.delete, *key, idempotency_key=idempotency_key, first_try=first_try)
    delete = partial(delete, has_hung_up=has_hung_up, unread_since=unread_since)
    try:
        await delete(condition=condition)
    except NotFound:
        await delete(condition=condition or _EVEN_IF_ABSENT)


def _if_unchanged(version: Version, span: range, file: File) -> range:
    if file.version != version:
        raise Unavailable("The file was replaced while it was being read.")
    return span


async def _pieces(body: Payload, span: range) -> AsyncIterator[bytes]:
    for offset in span[::BLOCK_BYTES]:
        yield body.piece(offset, min(BLOCK_BYTES, span.stop - offset))


async def _checked(stream: AsyncIterator[bytes], blocks: range, digests: bytes, span: range) -> AsyncIterator[bytes]:
    """The `stream` has the bytes of `blocks`, which are the whole ones around `span`."""
    held = bytearray()
    for offset in blocks[::BLOCK_BYTES]:
        while len(held) < BLOCK_BYTES and (more := await anext(stream, None)) is not None:
            held += more
        block = bytes(memoryview(held)[:BLOCK_BYTES])
        del held[:BLOCK_BYTES]
        if not digests.startswith(hashlib.sha256(block).digest(), offset // BLOCK_BYTES * DIGEST_BYTES):
            raise Unreadable("a block of a file does not match its digest")
        yield block[max(span.start - offset, 0) : span.stop - offset]


def _folder(name: str, prefix: str, delimiter: str) -> str:
    end = name.find(delimiter, len(prefix)) if delimiter and name.startswith(prefix) else -1
    return name[: end + len(delimiter)] if end >= 0 else ""


def _past(name: str, prefix: str, delimiter: str) -> str:
    """What a listing resumes after, when that name was the last that it gave."""
    return name + _LAST if name and name == _folder(name, prefix, delimiter) else name


def _before(prefix: str) -> str:
    """No name sorts between this and the prefix."""
    if prefix[-1:] in ("", "\0"):
        return prefix[:-1]
    return prefix[:-1] + ("\ud7ff" if prefix[-1] == "\ue000" else chr(ord(prefix[-1]) - 1)) + _LAST
