"""What each of S3's calls does to a file. Every change is one put or one delete of the guard's."""

import asyncio
import hashlib
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from contextlib import asynccontextmanager, nullcontext, suppress
from functools import partial
from typing import Any, Literal, TypeVar
from urllib.parse import quote, unquote
from weakref import WeakValueDictionary

from aiohttp import web

from siteswitch.frontends.gateway.s3 import checksums, documents, headers, listings, tries
from siteswitch.frontends.gateway.s3.calls import Call, key_in
from siteswitch.frontends.gateway.s3.documents import FAILURES, Error, Fields, number, respond, unsupported
from siteswitch.frontends.gateway.s3.hashing import watched
from siteswitch.frontends.gateway.s3.intake import Intake, expect_size
from siteswitch.frontends.gateway.s3.listings import timestamp
from siteswitch.frontends.gateway.s3.uploads import PART_NUMBERS, Upload, Uploads, etag_of
from siteswitch.frontends.http import bodies
from siteswitch.frontends.http.headers import has_hung_up
from siteswitch.guard import (
    Arrival,
    Condition,
    ConditionFailed,
    Guard,
    Key,
    NotFound,
    OutcomeUnknown,
    Overtaken,
    Refused,
)
from siteswitch.guard.files import BlockDigests, File, Files, Opened, erase
from siteswitch.payload import Payload
from siteswitch.protocol.keys import MAX_NAME_BYTES, Head
from siteswitch.protocol.objects import Description
from siteswitch.protocol.versions import Version
from siteswitch.runtime.retry import repeat
from siteswitch.runtime.tasks import each
from siteswitch.site import Site

T = TypeVar("T")

_ONE_WRITE_BYTES = 64 << 10
_DELETES_AT_ONCE = 100
_TRIES = 10
_OUTRUN = "The file was replaced each time that it had been read. Try again."
_FINAL = (404, 412)
"""Refusals that rest on what the files were just then."""
_SILENT_S = 5.0
_SWEEP_S = 60.0


class Operations:
    def __init__(self, site: Site, guard: Guard) -> None:
        self._tasks, self._guard, self._files, self._uploads = site.tasks, guard, Files(site, guard), Uploads()
        self.buckets = {name: kind for name, kind in sorted(site.config.kinds.items()) if kind.body and not kind.render}
        self.most_bytes = site.config.gateway.max_file_bytes
        self._copies: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        """A copy may be past withdrawing when its client hangs up, so its resend waits for it."""
        site.tasks.spawn(repeat("dropping abandoned uploads", self._uploads.drop_the_abandoned, _SWEEP_S))

    async def expect_role(self, call: Call) -> None:
        """For a call that reads. No S3 client can say what it has written."""
        if call.request.method in ("GET", "HEAD") or "x-amz-copy-source" in call.headers:
            await self._guard.expect_role()

    def expect_valid(self, key: Key) -> Key:
        if key[0] not in self.buckets:
            raise Error(
                404, "NoSuchBucket", "A bucket is a kind that has a `body` and no `render`. Address it by path."
            )
        if len(key[1].encode()) > MAX_NAME_BYTES:
            raise Error(400, "KeyTooLongError", f"A name may have {MAX_NAME_BYTES} bytes.")
        return key

    async def list_buckets(self, call: Call, body: Intake) -> web.StreamResponse:
        buckets = [{"Name": name, "CreationDate": timestamp(0)} for name in self.buckets]
        return respond("ListAllMyBucketsResult", {"Buckets": {"Bucket": buckets}})

    async def confirm_bucket(self, call: Call, body: Intake) -> web.StreamResponse:
        return web.Response()

    async def describe_bucket(self, call: Call, body: Intake) -> web.StreamResponse:
        return respond("LocationConstraint" if "location" in call.query else "VersioningConfiguration", "")

    async def was_public(self, key: Key) -> bool:
        return await self._files.was_public(key)

    async def list_files(self, call: Call, body: Intake) -> web.StreamResponse:
        return await listings.list_files(self._files, call)

    async def get(self, call: Call, body: Intake, admit: Callable[[File], None] | None = None) -> web.StreamResponse:
        is_get = call.request.method == "GET"

        def choose(file: File) -> range:
            if admit:  # It judges the very version that is sent, and before any condition can tell of it.
                admit(file)
            headers.expect_conditions(call.headers, file)
            return headers.span_asked(call, file) or range(file.size) if is_get else range(0)

        opened = await self._files.open(call.key, choose)
        file, sent = opened.file, headers.to_send(call, opened.file)
        if part := headers.span_asked(call, file):
            sent["Content-Range"] = f"bytes {part.start}-{part.stop - 1}/{file.size}"
        sent["Content-Length"], status = str(len(part) if part else file.size), 206 if part else 200
        if is_get and len(opened.span) <= _ONE_WRITE_BYTES:
            return web.Response(status=status, headers=sent, body=b"".join([piece async for piece in opened.content]))
        return await _stream(call, web.StreamResponse(status=status, headers=sent), opened.content)

    async def put(self, call: Call, body: Intake) -> web.StreamResponse:
        if "x-amz-copy-source" in call.headers:
            return await self._at_length(call, "CopyObjectResult", self._copy(call))
        stored, condition = headers.to_store(call), await self._condition(call)
        if body.size() > bodies.SMALL_BYTES:
            await self._guard.expect_write()
        with self._guard.arrival(*call.key, body.size()) as arrival:
            pieces, public = arrival.of(body.pieces()), headers.asks_for_public(call)
            payload, description = await _gather(
                pieces, lambda: f'"{body.md5.hexdigest()}"', stored, body.checksums, public
            )
            once = tries.idempotency_key(call, payload.digest.hex())
            store = partial(self._store, call, payload, description, once, tries.is_first(call), arrival=arrival)
            async with self._refusing_for_good(call, "put", call.key, once):
                await self._while_it_matches(call, condition, store)
        return web.Response(headers={"ETag": description.etag, **body.checksums})

    async def _copy(self, call: Call) -> Fields:
        """The source may change between two tries, so the answer tells of what was stored, not of what was read."""
        if f"{headers.OF_THE_SOURCE}range" in call.headers:
            raise Error(400, "InvalidArgument", "Only a part of an upload can be copied from a range.")
        once = tries.idempotency_key(call, call.headers["x-amz-copy-source"])
        turn = self._copies.setdefault(once, asyncio.Lock()) if once else nullcontext()
        async with turn, self._refusing_for_good(call, "put", call.key, once):
            resent, read = None if tries.is_first(call) else once, None
            try:
                version, read = await self._copy_newest(call, once)
            except (Error, Refused):
                if not (resent and (version := await self._guard.earlier_put(*call.key, resent))):
                    raise
        if not (description := await self._files.description_at(call.key, version) or (None if resent else read)):
            return {}
        sums = checksums.as_fields(description.checksums)
        return {"ETag": description.etag, "LastModified": timestamp(description.modified), **sums}

    @asynccontextmanager
    async def _refusing_for_good(
        self, call: Call, action: Literal["put", "delete"], key: Key, once: str | None
    ) -> AsyncIterator[None]:
        """No SDK sends a call again after these answers, so its earlier tries must not take effect either."""
        try:
            yield
        except FAILURES as error:
            if once and not tries.is_first(call) and Error.of(error).status in _FINAL:
                await self._guard.bar(action, *key, once)
            raise

    async def _copy_newest(self, call: Call, once: str | None) -> tuple[Version, Description]:
        for _ in range(_TRIES):
            condition, source = await self._condition(call), await self._source(call, "")
            payload, description = await _copy_of(call, source)
            # A copy onto itself replaces only the version that it read, or it would undo a later put or delete.
            read = Head(call.key, source.file.version, False, 0, None, ())
            store = partial(self._store, call, payload, description, once, tries.is_first(call))
            if self._source_key(call) != call.key:
                return await self._while_it_matches(call, condition, store), description
            if condition and not condition.one_of:
                return await store(Condition(one_of=())), description
            if not condition or condition.holds(read):
                with suppress(ConditionFailed, NotFound):
                    return await store(Condition(one_of=(read.version,))), description
        raise Overtaken(_OUTRUN)

    def _source_key(self, call: Call) -> Key:
        if "?" in (source := call.headers["x-amz-copy-source"]):
            raise unsupported("versions")
        try:
            return self.expect_valid(key_in(unquote(source, errors="strict")))
        except UnicodeError:
            raise Error(400, "InvalidArgument", "The source's name must be UTF-8.") from None

    async def _source(self, call: Call, asked: str) -> Opened:
        def choose(file: File) -> range:
            headers.expect_conditions(call.headers, file, headers.OF_THE_SOURCE)
            span = headers.span_of(asked, file.size) or range(file.size)
            if asked not in ("", f"bytes={span.start}-{span.stop - 1}"):
                raise Error(400, "InvalidArgument", f"The range must be bytes=FIRST-LAST, below {file.size}.")
            expect_size(len(span), self.most_bytes)
            return span

        key = self._source_key(call)
        await self._guard.expect_write()
        return await self._files.open(key, choose)

    async def _store(
        self,
        call: Call,
        body: Payload,
        description: Description,
        once: str | None,
        first_try: bool,
        condition: Condition | None,
        arrival: Arrival | None = None,
    ) -> Version:
        """Every put goes through here, so none outlasts its client, however long its bytes took to gather."""
        receipt = await self._guard.put(
            *call.key,
            data=description.data(),
            body=body,
            condition=condition,
            idempotency_key=once,
            first_try=first_try,
            dated=True,
            has_hung_up=partial(has_hung_up, call.request),
            unread_since=call.unread_since,
            arrival=arrival,
        )
        return receipt.version

    async def _condition(self, call: Call) -> Condition | None:
        match, none_match = call.headers.get("if-match"), call.headers.get("if-none-match")
        if none_match not in (None, "*") or (match and none_match) or "if-unmodified-since" in call.headers:
            raise unsupported("any condition on a write but If-Match, or If-None-Match: *")
        if match is None:
            return Condition(exists=False) if none_match else None
        await self._guard.expect_write()
        with suppress(NotFound):
            if headers.matches(match, file := (await self._files.open(call.key, lambda _: range(0))).file):
                return Condition(one_of=(file.version,))
        return Condition(one_of=())  # The guard still answers a resend whose first try is what changed the file.

    async def _while_it_matches(
        self, call: Call, condition: Condition | None, change: Callable[[Condition | None], Awaitable[T]]
    ) -> T:
        """The guard judges by version, and a newer version may have the same ETag, as after a change of metadata."""
        for _ in range(_TRIES):
            try:
                return await change(condition)
            except ConditionFailed:
                newer = await self._condition(call) if condition and condition.one_of else None
                if not (newer and newer.one_of) or newer == condition:
                    raise
                condition = newer
        raise Overtaken(_OUTRUN)

    async def delete(self, call: Call, body: Intake) -> web.StreamResponse:
        async with self._refusing_for_good(call, "delete", call.key, tries.idempotency_key(call)):
            await self._while_it_matches(call, await self._condition(call), partial(self._delete, call, call.key))
        return web.Response(status=204)

    async def _delete(self, call: Call, key: Key, condition: Condition | None = None) -> None:
        await erase(
            self._guard,
            self.expect_valid(key),
            condition,
            tries.idempotency_key(call),
            first_try=tries.is_first(call),
            has_hung_up=partial(has_hung_up, call.request),
            unread_since=call.unread_since,
        )

    async def delete_many(self, call: Call, body: Intake) -> web.StreamResponse:
        async def delete(name: str) -> dict[str, object]:
            try:
                await self._delete(call, (call.key[0], name))
            except FAILURES as error:
                return {"Key": name, **Error.of(error).fields}
            return {"Key": name}

        order = await body.document("Delete")
        if any(len(one) != 1 or one.find("{*}Key") is None for one in order.iterfind("{*}Object")):
            raise unsupported("versions or conditions in a list of files to delete")
        if not 1 <= len(names := [one.text or "" for one in order.iterfind("{*}Object/{*}Key")]) <= listings.MOST:
            raise Error(400, "MalformedXML", f"Name 1 to {listings.MOST} files.")
        await self._guard.expect_write()
        ends = await each(dict.fromkeys(names), delete, _DELETES_AT_ONCE)
        deleted = [] if order.findtext("{*}Quiet") == "true" else [end for end in ends if "Code" not in end]
        return respond("DeleteResult", {"Deleted": deleted, "Error": [end for end in ends if "Code" in end]})

    async def begin_upload(self, call: Call, body: Intake) -> web.StreamResponse:
        await self._guard.expect_write()
        asked = call.headers.get(checksums.TYPE), checksums.asked_for(call.headers)
        public = headers.asks_for_public(call)
        name = self._uploads.begin(
            Upload(call.key, headers.to_store(call), *asked, public=public, most_bytes=self.most_bytes)
        )
        return respond("InitiateMultipartUploadResult", {"Bucket": call.key[0], "Key": call.key[1], "UploadId": name})

    async def put_part(self, call: Call, body: Intake) -> web.StreamResponse:
        upload = self._uploads.find(call.query["uploadId"], call.key)
        place = number(call.query.get("partNumber", ""), "partNumber", PART_NUMBERS)

        async def copy() -> Fields:
            source = await self._source(call, call.headers.get(f"{headers.OF_THE_SOURCE}range", ""))
            md5 = hashlib.md5(usedforsecurity=False)
            part = await upload.add(place, len(source.span), watched(source.content, md5.update), md5.digest)
            return {"ETag": part.etag, "LastModified": timestamp(time.time())}

        if "x-amz-copy-source" in call.headers:
            return await self._at_length(call, "CopyPartResult", copy())
        part = await upload.add(place, body.size(), body.pieces(), body.md5.digest)
        return web.Response(headers={"ETag": part.etag, **body.checksums})

    async def list_parts(self, call: Call, body: Intake) -> web.StreamResponse:
        upload = self._uploads.find(name := call.query["uploadId"], call.key)
        after = number(call.query.get("part-number-marker", "0"), "part-number-marker", range(PART_NUMBERS.stop))
        most = min(number(call.query.get("max-parts", "1000"), "max-parts", range(1, 1 << 31)), listings.MOST)
        later = sorted(place for place in upload.parts if place > after)
        parts = [
            {"PartNumber": n, "ETag": upload.parts[n].etag, "Size": len(upload.parts[n].span)} for n in later[:most]
        ]
        fields = {"Bucket": call.key[0], "Key": call.key[1], "UploadId": name, "IsTruncated": len(later) > most}
        fields |= {"PartNumberMarker": after, "NextPartNumberMarker": max(later[:most], default=after)}
        return respond("ListPartsResult", fields | {"MaxParts": most, "Part": parts})

    async def complete_upload(self, call: Call, body: Intake) -> web.StreamResponse:
        parts = (await body.document("CompleteMultipartUpload", checksummed=False)).findall("{*}Part")
        places = (number(one.findtext("{*}PartNumber", ""), "PartNumber", PART_NUMBERS) for one in parts)
        named = list(zip(places, (one.findtext("{*}ETag", "").strip('"') for one in parts), strict=True))
        name, etag, listed = call.query["uploadId"], etag_of(named), [checksums.listed_in(one) for one in parts]
        once = f"{name} {etag}"

        async def join(upload: Upload) -> Description:
            await self._guard.expect_write()
            chosen, condition = upload.chosen(named), await self._condition(call)
            size = str(sum(len(part.span) for part in chosen))
            if call.sent.get("x-amz-mp-object-size", size) != size:
                raise Error(400, "InvalidRequest", f"The parts have {size} bytes in all.")
            type_ = checksums.type_of(upload.checksum_type, call.headers.get(checksums.TYPE))
            sums = dict.fromkeys(upload.checksums, "")
            pieces = checksums.joined(map(upload.pieces, chosen), listed, call.headers, type_, sums)
            payload, description = await _gather(pieces, lambda: etag, upload.headers, sums, upload.public)
            try:
                store = partial(self._store, call, payload, description, once, not upload.in_doubt)
                await self._while_it_matches(call, condition, store)
            except OutcomeUnknown:
                upload.in_doubt = etag
                raise
            return description

        async def complete() -> Fields:
            description: Description | None
            try:
                async with self._uploads.to_end(name, call.key, etag) as upload:
                    description = await join(upload)
            except (Error, Refused) as error:
                if self._uploads.is_untried(name):
                    raise
                if not (version := await self._guard.earlier_put(*call.key, once)):
                    if Error.of(error).code == "NoSuchUpload":  # Another gateway may be completing it.
                        await self._guard.bar("put", *call.key, once)
                    raise
                description = await self._files.description_at(call.key, version)
            sums = checksums.as_fields(description.checksums if description else {})
            location = f"{call.request.scheme}://{call.request.host}{quote(call.path)}"
            return {"Location": location, "Bucket": call.key[0], "Key": call.key[1], "ETag": etag, **sums}

        return await self._at_length(call, "CompleteMultipartUploadResult", complete())

    async def abort_upload(self, call: Call, body: Intake) -> web.StreamResponse:
        if (once := tries.idempotency_key(call, name := call.query["uploadId"])) not in self._uploads.aborts:
            async with self._uploads.to_end(name, call.key):
                self._uploads.aborts.extend([once] if once else [])
        return web.Response(status=204)

    async def _at_length(self, call: Call, result: str, work: Coroutine[Any, Any, Fields]) -> web.StreamResponse:
        """As S3 does, it keeps a client waiting with 200 and blanks, and then sends the result or an error."""
        task = self._tasks.spawn(_outcome(work))

        async def patiently() -> AsyncIterator[bytes]:
            yield documents.DECLARATION
            while not (await asyncio.wait([task], timeout=_SILENT_S))[0]:
                yield b" "
            end = task.result()
            yield documents.render("Error", end.fields) if isinstance(end, Error) else documents.render(result, end)

        if not (await asyncio.wait([task], timeout=_SILENT_S))[0]:
            return await _stream(call, web.StreamResponse(headers={"Content-Type": "application/xml"}), patiently())
        return end.response() if isinstance(end := task.result(), Error) else respond(result, end)


async def _gather(
    pieces: AsyncIterator[bytes], etag: Callable[[], str], stored: dict[str, str], sums: dict[str, str], public: bool
) -> tuple[Payload, Description]:
    """The ETag and the checksums are known once the pieces have ended."""
    payload = await bodies.gather(watched(pieces, (blocks := BlockDigests()).update))
    return payload, Description(payload.digest, etag(), int(time.time()), stored, blocks.digest(), sums, public)


async def _copy_of(call: Call, source: Opened) -> tuple[Payload, Description]:
    md5, stored = hashlib.md5(usedforsecurity=False), headers.of_a_copy(call, source.file)
    sums = dict.fromkeys(checksums.asked_for(call.headers) or source.file.description.checksums, "")
    pieces = checksums.joined([watched(source.content, md5.update)], [{}], {}, checksums.OF_THE_BYTES, sums)
    return await _gather(pieces, lambda: f'"{md5.hexdigest()}"', stored, sums, headers.asks_for_public(call))


async def _outcome(work: Awaitable[Fields]) -> Fields | Error:
    try:
        return await work
    except FAILURES as error:
        return Error.of(error)


async def _stream(call: Call, response: web.StreamResponse, pieces: AsyncIterator[bytes]) -> web.StreamResponse:
    """Once the headers have gone, the only way to report a failure is to drop the connection."""
    try:
        await response.prepare(call.request)
        async for piece in pieces:
            for start in range(0, len(piece), bodies.SMALL_BYTES):
                async with asyncio.timeout(bodies.STALL_TIMEOUT_S):
                    await response.write(memoryview(piece)[start : start + bodies.SMALL_BYTES])
            await asyncio.sleep(0)
    except BaseException as error:
        if call.request.transport:
            call.request.transport.abort()
        if not isinstance(error, (*FAILURES, OSError)):
            raise
    return response
