"""An adopted bucket's objects, under their own names, and their way into the harness's blob store."""

import contextlib
import mimetypes
import re
import zlib
from collections.abc import AsyncIterator, Sequence
from typing import Any

import obstore
from msgspec.structs import replace
from obstore.exceptions import BaseError
from obstore.store import S3Store

from siteswitch.config import Config
from siteswitch.guard.errors import (
    ConditionFailed,
    NotFound,
    OutcomeUnknown,
    Overtaken,
    Unavailable,
    WrongSite,
    asking_the_database,
)
from siteswitch.guard.writes import Writer
from siteswitch.payload import CHUNK_BYTES, Payload
from siteswitch.protocol.keys import Body, Condition, Key, Revision, Write
from siteswitch.protocol.originals import Original
from siteswitch.protocol.versions import Version
from siteswitch.site import Site
from siteswitch.stores.base import StoreError
from siteswitch.stores.endpoints import failed
from siteswitch.stores.s3 import S3Bodies, _open

_PAGE = 1000
_NEVER_WRITTEN = Condition(below=1)
_IRREGULAR = re.compile(r"(^|/)\.{0,2}(/|\Z)|[\x00-\x1f\x7f]")


def is_reachable(name: str) -> bool:
    """The S3 client takes `/a` and `a/` for `a`, and refuses `a//b`, `a/../b` and control characters."""
    return not _IRREGULAR.search(name)


class Bucket(S3Bodies):
    """It is reached with the endpoints and keys of its site's blob store."""

    def __init__(self, config: Config, kind: str) -> None:
        source = config.adopt.buckets[kind]
        blobs = config.places[source.site].blobs
        assert blobs
        super().__init__(replace(blobs, bucket=source.bucket))
        self._prefix = f"{source.prefix.strip('/')}/".lstrip("/")
        self.source = zlib.crc32(f"{source.bucket}/{self._prefix}".encode())

    async def pages(self) -> AsyncIterator[list["obstore.ObjectMeta"]]:
        """Each `path` is a name, without the prefix."""

        async def begin(store: S3Store) -> tuple[Sequence["obstore.ObjectMeta"], Any]:
            listing = obstore.list(store, self._prefix or None, chunk_size=_PAGE)
            return await anext(listing, []), listing

        page, listing = await self._nodes.call(begin, sent_bytes=_PAGE * 400)
        try:
            while page:
                yield [{**item, "path": item["path"].removeprefix(self._prefix)} for item in page]
                page = await anext(listing, [])
        except (BaseError, OSError) as error:
            raise failed(self._name, error) from error

    async def read(self, name: str) -> tuple[Original, Payload] | None:
        response = (
            await self._nodes.call(lambda store: _open(store, self._prefix + name)) if is_reachable(name) else None
        )
        if response is None:
            return None
        original = Original(self.source, response.meta["e_tag"] or "", dict(response.attributes))
        try:
            return original, await Payload.gather(response.stream(CHUNK_BYTES))
        except (BaseError, OSError) as error:
            raise failed(self._name, error) from error

    async def write(self, name: str, payload: Payload | None, original: Original | None) -> None:
        """An object that is right already is left alone, since an upload would drop its access rights."""
        assert is_reachable(name)
        path = self._prefix + name
        if payload is None:
            await self._nodes.call(lambda store: obstore.delete_async(store, path))
        elif await self._digest(path) != payload.digest:
            type_ = mimetypes.guess_type(name)[0] or "application/octet-stream"
            await self._write(path, payload, original.headers if original else {"Content-Type": type_})


class Originals:
    """Until a bucket's first copy is finished, whoever touches a key copies it first. So nothing waits for `adopt`."""

    def __init__(self, site: Site, writer: Writer) -> None:
        self._site, self._writer = site, writer
        self.buckets = {kind: Bucket(site.config, kind) for kind in site.config.adopt.buckets}

    async def bring(self, key: Key) -> None:
        stores, kind = self._site.stores, key[0]
        with asking_the_database():
            if kind not in self.buckets or await stores.heads([key]):
                return
            tables = stores.tables()
            adopted = (await tables.adopted()).get(kind) if tables else None
        try:
            if adopted and adopted.whole:
                self.buckets.pop(kind, None)
            elif kind in self.buckets:
                await self.copy(key)
        except (StoreError, OutcomeUnknown, WrongSite) as error:
            raise Unavailable(f"The first copy of {kind} is not finished, and lacks this key.") from error

    async def copy(self, key: Key, over: Version = 0) -> bool:
        """Makes the key as its bucket has it, if it was never written, or is still the original of version `over`.

        Returns whether that changed it.
        """
        found = await self.buckets[key[0]].read(key[1])
        condition = Condition(one_of=(over,)) if over else _NEVER_WRITTEN
        with contextlib.suppress(ConditionFailed, NotFound, Overtaken):
            if found:
                original, payload = found
                revision = Revision(key, 0, data=original.data(), body=Body("blobs", payload.size, payload.digest))
                await self._writer.write(Write(revision, condition), payload)
            elif over:
                await self._writer.write(Write(Revision(key, 0, deleted=True), condition))
            return bool(found or over)
        return False
