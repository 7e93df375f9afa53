"""Blobs in any S3 store. It uses no conditional request, and relies on a listing only to resume where it stopped."""

import asyncio
import contextlib
import copy
import hashlib
import math
import os
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from datetime import timedelta
from functools import partial
from typing import TypeVar

import obstore
import obstore.exceptions
from obstore.store import S3Store

from siteswitch.config import Authority, BlobsConfig
from siteswitch.payload import CHUNK_BYTES, Payload
from siteswitch.protocol.cases import Problem
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock
from siteswitch.runtime.faults import Undeletable
from siteswitch.runtime.retry import Headway
from siteswitch.runtime.tasks import each
from siteswitch.stores.adopted_bucket import ExactBucket
from siteswitch.stores.base import ObjectId, StoreError, Unreadable
from siteswitch.stores.endpoints import Endpoints, failed
from siteswitch.stores.object_names import PREFIX, name_of, names_of, object_of
from siteswitch.stores.ownership import Ownership
from siteswitch.stores.s3 import checks as s3_checks
from siteswitch.stores.s3 import forks as s3_forks
from siteswitch.stores.s3 import listing as s3_listing
from siteswitch.stores.s3.resolver import Ration
from siteswitch.stores.s3.size_limit import PART_BYTES, SizeLimit
from siteswitch.stores.s3.skimming import Skimmers, Tokens, Traits, skim, tokens_of
from siteswitch.stores.s3.small import SmallObjects
from siteswitch.stores.s3.throttling import patiently
from siteswitch.stores.stamps import Sightings, stamp_of

Answer = TypeVar("Answer")
_Found = tuple[bytes | AsyncIterator[bytes] | None, str | None]
"""A small object whole, or a large one as a stream from the first node that answered, and its ETag."""

_BEACON = s3_checks.RESERVED
_OWNER = f"{_BEACON}-owner"
_TRIALS = f"{_BEACON}-trial/"
_ABANDONED_S = 120.0
_TRIAL_BYTES = 4096
"""Garage keeps a smaller object with its metadata, which may be on another disk."""
_PARTS_AT_ONCE = 4
_READS_AT_ONCE = 256
_LARGE_READS_AT_ONCE = 8
_LOOKS_AT_ONCE = 8
_REMOVALS_AT_ONCE = 2  # They share one write lock with the uploads, which somebody is waiting for.
_READS = 3
_RETRIES: "obstore.store.RetryConfig" = {
    "max_retries": 2,
    "backoff": {"init_backoff": timedelta(milliseconds=10), "max_backoff": timedelta(milliseconds=50)},
    "retry_timeout": timedelta(seconds=1),
}
"""S3 answers 500 or 503 now and then, and closes idle connections, and expects the request again."""


def _errors() -> tuple[type[Exception], ...]:
    return obstore.exceptions.BaseError, OSError


async def _open(store: S3Store, name: str, span: range | None = None) -> "obstore.GetResult | None":
    try:
        return await obstore.get_async(store, name, options={"range": (span.start, span.stop)} if span else None)
    except FileNotFoundError as error:
        # A missing bucket, or a proxy with no route, answers 404 too.
        if "<Code>NoSuchKey</Code>" in str(error):
            return None
        raise


async def _again_if_broken(read: Callable[[], Awaitable[Answer]]) -> Answer:
    for _ in range(_READS - 1):
        with contextlib.suppress(Unreadable):
            return await read()
    return await read()


async def _hash(found: bytes | AsyncIterator[bytes] | None) -> bytes | None:
    if found is None or isinstance(found, bytes):
        return None if found is None else hashlib.sha256(found).digest()
    digest = hashlib.sha256()
    async for chunk in found:
        digest.update(chunk)
    return digest.digest()


class S3Bodies:
    def __init__(self, config: BlobsConfig) -> None:
        self._config = config
        self._name = f"bucket {config.bucket}"
        address = f"{self._name} at {' '.join(sorted(config.endpoints))}"
        self.ownership = Ownership(self._name, f"remove its object {_OWNER}", address=address)
        self._exact = ExactBucket(config, config.bucket)
        self._large_digests = asyncio.Semaphore(_LARGE_READS_AT_ONCE)
        self._small = SmallObjects(config)
        self._size_limit = SizeLimit(config, f"{s3_checks.RESERVED}-absent")
        self.sightings, self._finder = Sightings(), s3_listing.Finder(len(config.endpoints))
        self._authority = Authority(config.ca_file)
        self._opened: tuple[tuple[str | None, str, str], Endpoints[S3Store]] | None = None
        self._trials: set[tuple[str, str | None]] = set()
        self._trials_listed_at = -math.inf

    @property
    def _nodes(self) -> Endpoints[S3Store]:
        """A client trusts for good what it was made with, so a new authority or key takes new clients."""
        given = self._authority.get(), self._config.access_key.reveal(), self._config.secret_key.reveal()
        if not self._opened or self._opened[0] != given:
            self._opened = given, self._open(given[0])
        return self._opened[1]

    def _open(self, authority: str | None) -> Endpoints[S3Store]:
        s3_forks.make_usable()
        nodes = [(self._client(url, authority), Ration(url)) for url in self._config.endpoints]
        rations = {id(client): ration for client, ration in nodes}
        return Endpoints(self._name, (client for client, _ in nodes), _errors(), lambda one: rations[id(one)].turn())

    def _client(self, endpoint: str, authority: str | None) -> S3Store:
        trusted: obstore.store.ClientConfig = {"root_certificate": authority} if authority else {}
        credential: obstore.store.S3Credential = {
            "access_key_id": self._config.access_key.reveal(),
            "secret_access_key": self._config.secret_key.reveal(),
            "expires_at": None,
        }
        # The library takes whatever is not said here from the AWS_* variables, which are the application's.
        return obstore.store.S3Store(
            self._config.bucket,
            endpoint=endpoint,
            aws_endpoint_url_s3=endpoint,  # It outranks `endpoint`.
            virtual_hosted_style_request=False,
            region=self._config.region,
            credential_provider=lambda: credential,  # Plain keys would be joined by the application's session token.
            skip_signature=False,
            disable_bulk_delete=True,  # Garage fails a bulk delete if any of its keys is absent.
            retry_config=_RETRIES,
            client_options={
                "allow_http": endpoint.startswith("http:"),
                "connect_timeout": "3s",
                "read_timeout": "60s",
                "timeout": "2h",
                "pool_idle_timeout": "5m",
                # No store is reached through a proxy. Only one that is named here displaces the variables' proxy.
                "proxy_url": endpoint,
                "proxy_excludes": "*,0.0.0.0/0,::/0",
                **trusted,
            },
        )

    async def install(self) -> None:
        """The bucket is the operator's to create, and needs no schema. An auditor calls this every few seconds, so it
        removes the objects of trials that were cut short: those that two listings, far apart, show unchanged."""
        if clock.now() - self._trials_listed_at < _ABANDONED_S:
            return
        with contextlib.suppress(StoreError):
            listed = await self._call(partial(s3_listing.first_page, prefix=_TRIALS))
            earlier, self._trials = self._trials, {(name, meta["e_tag"]) for name, meta in listed.items()}
            await each([name for name, _ in earlier & self._trials], self._delete, _REMOVALS_AT_ONCE)
        self._trials_listed_at = clock.now()

    async def _delete(self, stored: str) -> None:
        await self._call(lambda store: obstore.delete_async(store, stored))

    async def problems(self) -> list[Problem]:
        return await s3_checks.problems(self._config, self._size_limit)

    async def try_write(self, name: str) -> None:
        """The object is new each time, since a bucket that has reached its quota may still let one be replaced."""
        stored, payload = _TRIALS + name.encode().hex(), Payload(os.urandom(_TRIAL_BYTES))
        await self._write(stored, payload)
        found, _ = await self._read(stored)
        if found != payload.read():
            raise StoreError(f"{self._name} did not return an object that it had just stored")
        try:
            await self._delete(stored)
        except StoreError as error:
            if isinstance(error.__cause__, obstore.exceptions.PermissionDeniedError):
                raise Undeletable(str(error)) from error
            raise

    async def put(self, object_: ObjectId, payload: Payload, *, replace: bool = False) -> None:
        self.sightings.note(object_, payload.digest, await self._write(name_of(object_), payload))

    async def get(self, object_: ObjectId) -> Payload | None:
        return await _again_if_broken(partial(self._get, object_))

    async def get_range(self, object_: ObjectId, span: range) -> AsyncIterator[bytes] | None:
        async def read(store: S3Store) -> AsyncIterator[bytes] | None:
            try:
                response = await _open(store, name_of(object_), span)
            except obstore.exceptions.BaseError as error:
                if "<Code>InvalidRange</Code>" in str(error):
                    return None
                raise
            return self._chunks(response.stream(CHUNK_BYTES // 4)) if response else None

        return await self._call(read)

    async def get_nearest(self, objects: Sequence[ObjectId]) -> list[Payload | None]:
        await self.ownership.vet(self.owner)
        names = [name_of(object_) for object_ in objects]
        found = (
            [await self._small.get(names[0])] if len(names) == 1 else await each(names, self._small.get, _LOOKS_AT_ONCE)
        )
        return [None if data is None else Payload(data) for data in found]

    async def size(self, object_: ObjectId) -> int | None:
        async def head(store: S3Store) -> int | None:
            try:
                return (await obstore.head_async(store, name_of(object_)))["size"]
            except FileNotFoundError:
                # The answer to HEAD has no body to say what is missing.
                response = await _open(store, name_of(object_))
                return response.meta["size"] if response else None

        return await self._call(head)

    async def digests(self, objects: Sequence[ObjectId]) -> list[bytes | None]:
        broken: dict[ObjectId, Unreadable] = {}

        async def digest(object_: ObjectId) -> bytes | None:
            try:
                return await _again_if_broken(partial(self._digest, object_))
            except Unreadable as error:
                broken[object_] = error
                return None

        found = await each(objects, digest, _READS_AT_ONCE)
        if broken:
            raise Unreadable(str(next(iter(broken.values()))), list(broken))
        return found

    async def remove(self, objects: Sequence[ObjectId]) -> None:
        async def remove_one(object_: ObjectId) -> None:
            await self._delete(name_of(object_))

        # Most removals are repeats. Each would be a write, and in Garage would keep the object's marker another day.
        sizes = await each(objects, self.size, _LOOKS_AT_ONCE)
        present = [object_ for object_, size in zip(objects, sizes, strict=True) if size is not None]
        await each(present, remove_one, _REMOVALS_AT_ONCE)
        for object_ in present:
            self.sightings.note(object_, None)

    async def scan(self, after: str = "") -> AsyncIterator[tuple[str, list[ObjectId | str]]]:
        while after != s3_listing.END:
            next_page = partial(s3_listing.next_page, exact=self._exact, after=after)
            after, names = await self._call(next_page, s3_listing.PAGE * 400)
            if page := [object_of(name) or name for name in names if not name.startswith(_BEACON)]:
                yield after, page

    async def list_tokens(self, take: Callable[[list[bytes]], Awaitable[None]]) -> None:
        """Gives the stamped token of each of the harness's objects, in no order."""
        headway, skimmers = Headway(), Skimmers()

        async def page_after(after: str) -> Tokens:
            await self.ownership.vet(self.owner)
            asked = PREFIX, after if after != PREFIX else ""
            if not (page := await skimmers.tokens_in(answer := await self._exact.answer_after(*asked))):
                page = tokens_of(await self._parsed(answer, *asked))
            # The cursor must only move on, or the folder's own marker would be listed for ever.
            return page if next(iter(page), after) > after else {name: page[name] for name in page if name > after}

        with contextlib.closing(skimmers):
            await s3_listing.in_ranges(
                partial(headway.step, page_after), lambda page: take([*filter(None, page.values())])
            )

    async def listed(
        self, objects: Sequence[ObjectId], rest: Callable[[int], Awaitable[None]]
    ) -> list[tuple[int, bytes] | None]:
        """Each one's size and stamp by the listing, or None. It lists little else if their keys are neighbours."""
        names, headway = names_of(objects), Headway()

        async def page_after(after: str, most: int) -> Traits:
            await self.ownership.vet(self.owner)
            answer = await self._exact.answer_after(PREFIX, after, most)
            return skim(answer) or await self._parsed(answer, PREFIX, after)

        found = await self._finder.find(names, partial(headway.step, page_after), rest)
        return [(one[0], stamp_of(one[1])) if (one := found.get(name)) else None for name in names]

    def pages_by_node(self) -> str:
        return self._exact.listers.account()

    async def _parsed(self, answer: bytes, start: str, after: str) -> Traits:
        return {one.name: (one.size, one.etag) for one in await self._exact.page_in(answer, start, after)}

    async def beacon(self, name: str = "") -> Version:
        await self.ownership.vet(self.owner)
        found = await self._small.get(_BEACON + name) or (await self._read(_BEACON + name))[0]
        return int(found) if isinstance(found, bytes) and found.isdigit() else 0

    async def set_beacon(self, version: Version, name: str = "") -> None:
        await self._write(_BEACON + name, Payload(b"%d" % version))

    async def owner(self) -> str:
        async def read(store: S3Store) -> str:
            response = await _open(store, _OWNER)
            return bytes(await response.bytes_async()).decode(errors="replace") if response else ""

        # A process may need no more of the library for another cell's bucket, whose clients take 7 ms each to make.
        if record := await self._small.get(_OWNER):
            return record.decode(errors="replace")
        return await patiently(partial(self._nodes.call, read))

    async def set_owner(self, record: str) -> None:
        await self._write(_OWNER, Payload(record.encode()))

    async def close(self) -> None:
        self._small.close()
        await self._exact.close()
        opened, self._opened = self._opened, None
        if opened:
            await opened[1].close()

    async def _call(self, request: Callable[[S3Store], Awaitable[Answer]], sent_bytes: int = 0) -> Answer:
        await self.ownership.vet(self.owner)
        return await patiently(partial(self._nodes.call, request, sent_bytes))

    async def _write(self, name: str, payload: Payload) -> str | None:
        """Returns its ETag. In Garage an upload displaces an earlier one of its name just before it ends. If it then
        breaks off, or is cancelled, neither is left."""
        in_parts = payload.size > PART_BYTES

        async def write(store: S3Store) -> str | None:
            if in_parts and len(self._config.endpoints) == 1:  # One of its many requests may fail, with no other node.
                with contextlib.suppress(*_errors()):
                    return await send(store)
            return await send(store)

        async def send(store: S3Store) -> str | None:
            source = payload.chunks() if in_parts else payload.read()
            try:
                result = await obstore.put_async(
                    store, name, source, use_multipart=in_parts, chunk_size=PART_BYTES, max_concurrency=_PARTS_AT_ONCE
                )
            except _errors() as error:
                # The library may keep its error until it is next called, and the traceback would keep the body.
                raise copy.copy(error.with_traceback(None)) from None
            return result["e_tag"]

        await self.ownership.vet(self.owner)
        probe = partial(_open, name=_BEACON)
        return await patiently(partial(self._nodes.call_unbroken, write, probe, payload.size))

    async def _read(self, name: str) -> _Found:
        async def read(store: S3Store) -> _Found:
            response = await _open(store, name)
            if response is None:
                return None, None
            etag = response.meta["e_tag"]
            if response.meta["size"] > CHUNK_BYTES // 8:
                return self._chunks(response.stream(CHUNK_BYTES)), etag
            try:
                return bytes(await response.bytes_async()), etag
            except _errors() as error:
                raise Unreadable(str(failed(self._name, error))) from error

        return await self._call(read)

    async def _chunks(self, stream: AsyncIterator[bytes]) -> AsyncIterator[bytes]:
        try:
            async for chunk in stream:
                yield chunk
        except _errors() as error:
            raise Unreadable(str(failed(self._name, error))) from error

    async def _get(self, object_: ObjectId) -> Payload | None:
        found, etag = await self._read(name_of(object_))
        if found is None:
            return None
        payload = Payload(found) if isinstance(found, bytes) else await Payload.gather(found)
        self.sightings.note(object_, payload.digest, etag)
        return payload

    async def _digest(self, object_: ObjectId) -> bytes | None:
        found, etag = await self._read(name := name_of(object_))
        large = isinstance(found, AsyncIterator)
        if large and self._large_digests.locked():
            found = None  # A server gives up on an answer that nobody reads.
        async with self._large_digests if large else contextlib.nullcontext():
            if large and not found:
                found, etag = await self._read(name)
            digest = await _hash(found)
        if digest:
            self.sightings.note(object_, digest, etag)
        return digest
