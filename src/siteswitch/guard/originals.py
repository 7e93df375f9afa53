"""An adopted bucket's objects, under their own names, and their way into the harness's blob store."""

import contextlib
import mimetypes
import re
from collections.abc import AsyncIterator, Sequence
from typing import Any

import obstore
from msgspec.structs import replace
from obstore.exceptions import BaseError
from obstore.store import S3Store

from siteswitch.config import Config
from siteswitch.guard.errors import (
    ConditionFailed,
    OutcomeUnknown,
    Overtaken,
    Unavailable,
    WrongSite,
    asking_the_database,
)
from siteswitch.guard.writes import Writer
from siteswitch.payload import Payload
from siteswitch.protocol.keys import Body, Condition, Key, Revision, Write
from siteswitch.site import Site
from siteswitch.stores.base import StoreError
from siteswitch.stores.endpoints import failed
from siteswitch.stores.s3 import S3Bodies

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

    async def read(self, name: str) -> Payload | None:
        return await self._get(self._prefix + name) if is_reachable(name) else None

    async def write(self, name: str, payload: Payload | None) -> None:
        """An object that is right already is left alone, since an upload would drop its headers and access rights."""
        assert is_reachable(name)
        path = self._prefix + name
        if payload is None:
            await self._nodes.call(lambda store: obstore.delete_async(store, path))
        elif await self._digest(path) != payload.digest:
            type_ = mimetypes.guess_type(name)[0] or "application/octet-stream"
            await self._write(path, payload, {"Content-Type": type_})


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

    async def copy(self, key: Key) -> bool:
        """False if there is no such object, or the key has been written or deleted."""
        if payload := await self.buckets[key[0]].read(key[1]):
            revision = Revision(key, 0, body=Body("blobs", payload.size, payload.digest))
            with contextlib.suppress(ConditionFailed, Overtaken):
                await self._writer.write(Write(revision, _NEVER_WRITTEN), payload)
                return True
        return False
