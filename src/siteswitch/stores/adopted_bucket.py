"""A bucket whose objects may have any name and any header, as an application's own does.

The S3 client library takes `/a` and `a/` for `a`, fails a whole listing for `a//b`, and refuses a header that is not
ASCII. So these requests are made without it.
"""

import asyncio
import re
from collections.abc import AsyncIterator, Mapping, Sequence
from datetime import datetime
from email.utils import mktime_tz, parsedate_tz
from functools import cached_property, partial
from urllib.parse import quote, unquote_plus, urlencode
from xml.etree import ElementTree

import aiohttp
from msgspec import Struct
from yarl import URL

from siteswitch.config import BlobsConfig, Config
from siteswitch.payload import CHUNK_BYTES, Payload
from siteswitch.protocol.originals import Original, folder_of, source_of
from siteswitch.stores.base import StoreError
from siteswitch.stores.endpoints import Endpoints, failed
from siteswitch.stores.quickest import Quickest
from siteswitch.stores.s3.resolver import Resolver
from siteswitch.stores.s3.signing import NO_CONTENT, error_code, signed, tls_for
from siteswitch.stores.s3.throttling import patiently

_PAGE = 1000
_LISTED_WEIGHT_BYTES = 1500
"""A listing gets as long as a write of so much for each name, before another node is asked too."""
_IRREGULAR = re.compile(r"(^|/)\.{0,2}(/|\Z)|[\x00-\x1f\x7f]")
REDIRECT = "X-Amz-Website-Redirect-Location"
STORED_HEADERS = (
    "Cache-Control",
    "Content-Disposition",
    "Content-Encoding",
    "Content-Language",
    "Content-Type",
    "Expires",
    REDIRECT,
)
_ASCII = bytes(range(128))
METADATA = "x-amz-meta-"
_DEFAULT_TYPES = {("Content-Type", "binary/octet-stream"), ("Content-Type", "application/octet-stream")}
_PATIENCE = aiohttp.ClientTimeout(sock_connect=3, sock_read=60)
ACL, PUBLIC_READ = "x-amz-acl", "public-read"
_EVERYONE = "http://acs.amazonaws.com/groups/global/AllUsers"
_ERRORS = (aiohttp.ClientError, OSError)


class Archived(Exception):
    """The object is there, and must be restored before it can be read."""


class Rejected(StoreError):
    """The store has answered, and would not do it."""

    def __init__(self, bucket: str, status: int, code: str) -> None:
        super().__init__(f"{bucket}: HTTP {status} {code}".rstrip())
        self.status, self.code = status, code


class Listed(Struct, frozen=True):
    name: str
    """Without the prefix."""
    etag: str
    size: int
    modified: float


def is_regular(name: str) -> bool:
    """Some stores take any other name, such as `a/`, `a//b` or `a/../b`, for that of another object."""
    return not _IRREGULAR.search(name)


def are_same(ours: Mapping[str, str], theirs: Mapping[str, str]) -> bool:
    """Compares headers. A store may give its default type to an object that was put with none."""
    return ours.items() - _DEFAULT_TYPES == theirs.items() - _DEFAULT_TYPES


def are_alike(ours: Mapping[str, str], theirs: Mapping[str, str]) -> bool:
    """Whether headers differ only as a write may make them: in their spaces, and in percent-encoding."""

    def plain(headers: Mapping[str, str]) -> dict[str, str]:
        return {name: quote(" ".join(value.split()), _ASCII) for name, value in headers.items()}

    return are_same(plain(ours), plain(theirs))


class ExactBucket:
    """It is reached with the endpoints and keys of a blob store."""

    def __init__(self, blobs: BlobsConfig, bucket: str, prefix: str = "", *, acls: bool = False) -> None:
        self._config, self._name, self._has_acls = blobs, f"bucket {bucket}", acls
        self._urls = [f"{url.rstrip('/')}/{quote(bucket)}" for url in blobs.endpoints]
        self._nodes, self.listers = (
            Endpoints(self._name, self._urls, _ERRORS),
            Quickest[str](lambda url: URL(url).authority.rpartition("@")[2]),
        )
        self._prefix, self.source = folder_of(prefix), source_of(bucket, prefix)
        self._has_signed = False

    async def page_after(self, start: str, after: str) -> list[Listed]:
        """The next objects whose names begin with `start`. Empty only at the end."""
        cursor = {"start-after": self._prefix + after} if after else {}
        while True:
            page, token = await self._list(start, _PAGE, cursor)
            if page or not token:
                return page
            cursor = {"continuation-token": token}

    async def answer_after(self, start: str, after: str, most: int = _PAGE) -> bytes:
        """The first answer that `page_after` would get, for a caller that has a quicker way to read most."""
        return await self._listing(start, most, {"start-after": self._prefix + after} if after else {})

    async def page_in(self, answer: bytes, start: str, after: str) -> list[Listed]:
        page, token = self._parse(answer)
        return page if page or not token else await self.page_after(start, after)

    async def pages(self) -> AsyncIterator[list[Listed]]:
        cursor: dict[str, str] = {}
        while True:
            page, token = await self._list("", _PAGE, cursor)
            if page:
                yield page
            if not token:
                return
            cursor = {"continuation-token": token}

    async def find(self, name: str) -> Listed | None:
        page, _ = await self._list(name, 1, {})
        return page[0] if page and page[0].name == name else None

    async def read(self, name: str) -> tuple[Original, Payload] | None:
        if not is_regular(name) and not await self.find(name):
            return None
        try:
            response = await self._open(name)
        except Rejected as error:
            if error.code == "InvalidObjectState":
                raise Archived from error
            raise
        if not response:
            return None
        body = await self._body(response)
        return await self._original(name, response), body

    async def describe(self, name: str) -> Original | None:
        """None only if it is absent. The refusal of a HEAD gives no reason, so a GET then asks for it."""
        try:
            response = await self._get(self._path(name), method="HEAD")
        except Rejected:
            if not (opened := await self._open(name)):
                return None
            response = opened
        response.release()
        return await self._original(name, response)

    async def _open(self, name: str) -> aiohttp.ClientResponse | None:
        try:
            return await self._get(self._path(name))
        except Rejected as error:
            if error.code == "NoSuchKey":  # A missing bucket, or a proxy with no route, answers 404 too.
                return None
            raise

    async def has_new_headers(self, item: Listed, agreed: Sequence[Original]) -> bool:
        """An ETag covers neither them nor the ACL. A record with no date may not have the bucket's own."""
        dated = [one for one in agreed if one.modified]
        found = await self.describe(item.name) if dated else None
        return bool(found and all((one.headers, one.public) != (found.headers, found.public) for one in dated))

    async def can_create(self, name: str, size: int) -> bool:
        """Whether no store would put it in place of another object."""
        stem = name.removesuffix("/")
        return is_regular(name) or (not size and is_regular(stem) and not await self.find(stem))

    async def _original(self, name: str, response: aiohttp.ClientResponse) -> Original:
        sent = {key.decode().lower(): value.decode(errors="replace") for key, value in response.raw_headers}
        headers = {key: sent[key.lower()] for key in STORED_HEADERS if key.lower() in sent}
        headers |= {key.removeprefix(METADATA): sent[key] for key in sent if key.startswith(METADATA)}
        modified = mktime_tz(date) if (date := parsedate_tz(sent.get("last-modified", ""))) else 0
        etag = sent.get("etag", "")
        return Original(self.source, etag, headers, modified, self._has_acls and await self._is_public(name, etag))

    async def _is_public(self, name: str, etag: str) -> bool:
        """Only if these very bytes are served with no signature, and the ACL says so. A store may ignore ACLs, and a
        policy may admit unsigned requests from this network alone."""
        try:
            unsigned = await self._get(self._path(name), method="HEAD", is_signed=False)
        except Rejected:
            return False
        unsigned.release()
        if unsigned.headers.get("ETag") != etag:
            return False
        try:
            async with await self._get(f"{self._path(name)}?acl") as response:
                grants = ElementTree.fromstring(await response.read()).iterfind(".//{*}Grant")
        except (*_ERRORS, ElementTree.ParseError) as error:
            raise failed(self._name, error) from error
        given = {(grant.findtext(".//{*}URI"), grant.findtext("{*}Permission")) for grant in grants}
        return not given.isdisjoint({(_EVERYONE, "READ"), (_EVERYONE, "FULL_CONTROL")})

    async def write(self, name: str, payload: Payload, headers: Mapping[str, str], *, public: bool = False) -> str:
        """Returns the new ETag. A header that is not ASCII is percent-encoded only for a store that refuses it."""
        sent = {name if name in STORED_HEADERS else METADATA + name: value for name, value in headers.items()}
        sent |= {ACL: PUBLIC_READ} if public and self._has_acls else {}
        try:
            return await self._change("PUT", name, payload, sent)
        except Rejected as error:
            if error.status not in (400, 403) or all(value.isascii() for value in sent.values()):
                raise
        return await self._change("PUT", name, payload, {name: quote(value, _ASCII) for name, value in sent.items()})

    async def delete(self, name: str) -> None:
        await self._change("DELETE", name, Payload(), {})

    async def close(self) -> None:
        await self._nodes.close()
        if session := self.__dict__.pop("_session", None):
            await session.close()

    def _path(self, name: str) -> str:
        return f"/{quote(self._prefix + name)}"

    async def _list(self, start: str, most: int, cursor: dict[str, str]) -> tuple[list[Listed], str | None]:
        """The objects whose names begin with `start`, and the next cursor."""
        return self._parse(await self._listing(start, most, cursor))

    async def _listing(self, start: str, most: int, cursor: dict[str, str]) -> bytes:
        query = {"list-type": 2, "encoding-type": "url", "max-keys": most, "prefix": self._prefix + start, **cursor}

        async def read(node: str) -> bytes:
            async with await self._send("GET", f"{node}?{urlencode(query, quote_via=quote)}") as response:
                return await response.read()

        with self.listers.turn(self._urls, most / _PAGE) as first:
            return await patiently(partial(self._nodes.call, read, most * _LISTED_WEIGHT_BYTES, first))

    def _parse(self, answer: bytes) -> tuple[list[Listed], str | None]:
        try:
            listing = ElementTree.fromstring(answer)
        except ElementTree.ParseError as error:
            raise failed(self._name, error) from error
        if not listing.tag.endswith("ListBucketResult"):  # Whatever else answered, the bucket is not thereby empty.
            raise StoreError(f"{self._name}: the answer is not a listing")
        page = []
        for item in listing.iterfind("{*}Contents"):
            path, etag, size, modified = (
                item.findtext(f"{{*}}{field}", "") for field in ("Key", "ETag", "Size", "LastModified")
            )
            path = unquote_plus(path) if listing.findtext("{*}EncodingType") else path
            if int(size) or path != self._prefix:  # The marker of the prefix's own folder stands for the whole kind.
                name = path.removeprefix(self._prefix)
                page.append(Listed(name, etag, int(size), datetime.fromisoformat(modified).timestamp()))
        return page, listing.findtext("{*}NextContinuationToken")

    async def _change(self, method: str, name: str, payload: Payload, headers: dict[str, str]) -> str:
        async def chunks() -> AsyncIterator[bytes]:
            for chunk in payload.chunks():
                yield chunk

        async def change(node: str) -> str:
            sent = headers | {"Content-Length": str(payload.size)}
            async with await self._send(method, node + self._path(name), sent, payload.digest, chunks()) as response:
                return response.headers.get("ETag", "")

        async def probe(node: str) -> None:
            (await self._send("GET", f"{node}?list-type=2&max-keys=1")).release()

        try:
            return await patiently(lambda: self._nodes.call_unbroken(change, probe, payload.size))
        except Rejected as error:
            raise Rejected(f"{self._prefix + name!r} in {self._name}", error.status, error.code) from error

    async def _get(self, rest: str, method: str = "GET", *, is_signed: bool = True) -> aiohttp.ClientResponse:
        send = partial(self._send, method, is_signed=is_signed)
        return await patiently(lambda: self._nodes.call(lambda node: send(node + rest)))

    async def _send(
        self,
        method: str,
        url: str,
        headers: Mapping[str, str] | None = None,
        digest: bytes = NO_CONTENT,
        body: AsyncIterator[bytes] | None = None,
        is_signed: bool = True,
    ) -> aiohttp.ClientResponse:
        response = await self._session.request(
            method,
            URL(url, encoded=True),
            headers=await self._signed(method, url, headers, digest) if is_signed else None,
            data=body,
            ssl=tls_for(self._config),
            allow_redirects=False,
        )
        if response.status < 300:
            return response
        code = error_code(await response.text(errors="replace"))
        if (method, response.status) == ("HEAD", 503):  # S3's way to ask for fewer requests, less the body.
            code = "SlowDown"
        if response.status >= 500:  # Another node may do better.
            raise OSError(f"HTTP {response.status} {code}".rstrip())
        raise Rejected(self._name, response.status, code)

    async def _signed(self, method: str, url: str, headers: Mapping[str, str] | None, digest: bytes) -> dict[str, str]:
        """Only the first is left to a thread, since it loads a library. A thread waits long for a busy event loop."""
        sign = partial(signed, self._config, method, url, headers, digest)
        sent = sign() if self._has_signed else await asyncio.to_thread(sign)
        self._has_signed = True
        return sent

    async def _body(self, response: aiohttp.ClientResponse) -> Payload:
        try:
            async with response:
                return await Payload.gather(response.content.iter_chunked(CHUNK_BYTES))
        except _ERRORS as error:
            raise failed(self._name, error) from error

    @cached_property
    def _session(self) -> aiohttp.ClientSession:
        return aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, resolver=Resolver()),
            auto_decompress=False,
            timeout=_PATIENCE,
            skip_auto_headers=["Accept-Encoding", "Content-Type"],
        )


class AdoptedBucket(ExactBucket):
    def __init__(self, config: Config, kind: str) -> None:
        source = config.adopt.buckets[kind]
        blobs = config.whole.places[source.site].blobs
        assert blobs
        super().__init__(blobs, source.bucket, source.prefix, acls=config.kinds[kind].public_acls)
