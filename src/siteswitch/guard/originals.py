"""An adopted bucket's objects, under their own names, and their way into the harness's blob store."""

import contextlib
import mimetypes
import re
import ssl
import zlib
from collections.abc import AsyncIterator, Sequence
from datetime import timedelta
from typing import Any
from urllib.parse import quote

import aiohttp
import obstore
from msgspec.structs import replace
from obstore.exceptions import BaseError
from obstore.store import S3Store
from yarl import URL

from siteswitch.config import Config, authority
from siteswitch.guard.errors import (
    ConditionFailed,
    Missing,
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
from siteswitch.stores.s3 import S3Bodies

_PAGE = 1000
_NEVER_WRITTEN = Condition(below=1)
_IRREGULAR = re.compile(r"(^|/)\.{0,2}(/|\Z)|[\x00-\x1f\x7f]")
_ODD_HEADER = "contained non UTF-8 characters"
_HEADERS = ("Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Content-Type")
_ASCII = bytes(range(128))
_METADATA = "x-amz-meta-"
_PATIENCE = aiohttp.ClientTimeout(sock_connect=3, sock_read=60)


class Archived(Missing):
    pass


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
        """Raises `Archived` if the object is there, and must be restored before it can be read."""
        if not is_reachable(name):
            return None
        try:
            found = await self._read_with_metadata(self._prefix + name)
        except StoreError as error:
            if "<Code>InvalidObjectState</Code>" in str(error.__cause__):
                raise Archived("The file is archived in its old bucket, and must be restored there.") from error
            if _ODD_HEADER in str(error.__cause__):
                return await self._read_plainly(self._prefix + name)
            raise
        return found and (Original(self.source, found[0], found[1]), found[2])

    async def _read_plainly(self, path: str) -> tuple[Original, Payload]:
        """The S3 client refuses an object with a header that is not ASCII, such as a file name's."""
        url = await self._nodes.call(lambda store: obstore.sign_async(store, "GET", path, timedelta(minutes=5)))
        tls = ssl.create_default_context()
        if self._config.ca_file:
            tls.load_verify_locations(cadata=authority(self._config.ca_file))
        try:
            async with (
                aiohttp.ClientSession(auto_decompress=False, timeout=_PATIENCE) as session,
                session.get(URL(url, encoded=True), ssl=tls, skip_auto_headers=["Accept-Encoding"]) as response,
            ):
                if response.status != 200:
                    raise StoreError(f"{self._name}: HTTP {response.status} for {path!r}")
                sent = {name.decode().lower(): value.decode(errors="replace") for name, value in response.raw_headers}
                headers = {name: sent[name.lower()] for name in _HEADERS if name.lower() in sent}
                headers |= {name.removeprefix(_METADATA): sent[name] for name in sent if name.startswith(_METADATA)}
                payload = await Payload.gather(response.content.iter_chunked(CHUNK_BYTES))
        except (aiohttp.ClientError, OSError) as error:
            raise failed(self._name, error) from error
        return Original(self.source, sent.get("etag", ""), headers), payload

    async def _holds(self, name: str, payload: Payload, original: Original | None) -> bool:
        try:
            return bool((found := await self.read(name)) and found[1].digest == payload.digest)
        except Archived:
            return original is not None

    async def write(self, name: str, payload: Payload | None, original: Original | None) -> None:
        """An object that is right already is left alone, since an upload would drop its access rights."""
        assert is_reachable(name)
        path = self._prefix + name
        if payload is None:
            await self._nodes.call(lambda store: obstore.delete_async(store, path))
        elif not await self._holds(name, payload, original):
            type_ = mimetypes.guess_type(name)[0] or "application/octet-stream"
            headers = original.headers if original else {"Content-Type": type_}
            # A store may refuse a signed header that is not ASCII.
            await self._write(path, payload, {name: quote(value, _ASCII) for name, value in headers.items()})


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
