"""A request's body. It ends without an error only if it is whole, and matches every signature and checksum given."""

import hashlib
import re
from collections.abc import AsyncIterator
from xml.etree.ElementTree import Element

from siteswitch.frontends.gateway.s3.calls import Call
from siteswitch.frontends.gateway.s3.checksums import CHECKSUMS, Hash, expect, text_of
from siteswitch.frontends.gateway.s3.documents import Error, number, parse, unsupported
from siteswitch.frontends.gateway.s3.hashing import watched
from siteswitch.frontends.gateway.s3.signatures import UNSIGNED, Chain
from siteswitch.frontends.http import bodies

_DOCUMENT_BYTES = 2 << 20
_EMPTY_CRC = "AAAAAA=="
_LINE_BYTES = 256
_TRAILER_LINES = 8
_UNSIGNED_CHUNKS = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
_SIGNED_CHUNKS, _SIGNED_TRAILER = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
_CHUNK = re.compile(r"([0-9a-fA-F]{1,16})(?:;chunk-signature=([0-9a-f]{64}))?")


class Intake:
    def __init__(self, call: Call, chain: Chain | None, most_bytes: int) -> None:
        self._call, self._chain, self._most_bytes = call, chain, most_bytes
        self._form = call.headers.get("x-amz-content-sha256", UNSIGNED)
        self._trailers: dict[str, str] = {}
        self.md5 = hashlib.md5(usedforsecurity=False)
        self.checksums: dict[str, str] = {}
        """Those that the body has matched."""

    def size(self) -> int:
        name = "x-amz-decoded-content-length" if self._form.startswith("STREAMING") else "content-length"
        if name not in self._call.headers and self._call.request.body_exists:
            raise Error(411, "MissingContentLength", f"The request needs {name}.")
        return expect_size(number(self._call.headers.get(name, "0"), name, range(10**18)), self._most_bytes)

    async def document(self, name: str, *, checksummed: bool = True) -> Element:
        self._most_bytes = _DOCUMENT_BYTES
        return parse(b"".join([piece async for piece in (self.pieces() if checksummed else self._whole())]), name)

    async def pieces(self) -> AsyncIterator[bytes]:
        call, pieces = self._call, self._whole()
        # Some SDKs presign the checksum of no bytes, whatever the body will be.
        given = [name for name, value in call.headers.items() if name in call.sent or value != _EMPTY_CRC]
        hashes = {name: CHECKSUMS[name]() for name in (*given, call.sent.get("x-amz-trailer", "")) if name in CHECKSUMS}
        async for piece in watched(pieces, *(hash_.update for hash_ in hashes.values())) if hashes else pieces:
            yield piece
        for name, hash_ in hashes.items():
            self._expect(name, hash_)
            self.checksums[name] = text_of(hash_)

    async def _whole(self) -> AsyncIterator[bytes]:
        left = self.size()
        raw = bodies.pieces(self._call.request, 2 * left + (1 << 16))
        async for piece in watched(self._signed(raw), self.md5.update):
            if (left := left - len(piece)) < 0:
                break
            yield piece
        if left:
            raise Error(400, "IncompleteBody", "The body does not have the length that was declared.")
        if "content-md5" in self._call.sent:
            self._expect("content-md5", self.md5)

    def _expect(self, name: str, hash_: Hash) -> None:
        expect(name, self._call.headers.get(name) or self._trailers.get(name), text_of(hash_))

    def _signed(self, raw: AsyncIterator[bytes]) -> AsyncIterator[bytes]:
        if self._form in (_UNSIGNED_CHUNKS, _SIGNED_CHUNKS, _SIGNED_TRAILER) and self._chain:
            return self._unchunked(_Lines(raw), None if self._form == _UNSIGNED_CHUNKS else self._chain)
        if self._form.startswith("STREAMING"):
            raise unsupported(self._form)
        return raw if self._form == UNSIGNED else self._hashed(raw)

    async def _hashed(self, raw: AsyncIterator[bytes]) -> AsyncIterator[bytes]:
        digest = hashlib.sha256()
        async for piece in watched(raw, digest.update):
            yield piece
        if digest.hexdigest() != self._form:
            raise Error(400, "XAmzContentSHA256Mismatch", "The body is not the one that was signed.")

    async def _unchunked(self, lines: "_Lines", chain: Chain | None) -> AsyncIterator[bytes]:
        while True:
            if not (head := _CHUNK.fullmatch(await lines.line())):
                raise _malformed()
            size, digest = int(head[1], 16), hashlib.sha256()
            async for piece in lines.exactly(size):
                if chain:
                    digest.update(piece)
                yield piece
            if chain:
                chain.expect_chunk(digest.hexdigest(), head[2] or "")
            if not size:
                break
            if await lines.line():
                raise _malformed()
        for _ in range(_TRAILER_LINES):
            name, _colon, value = (await lines.line()).partition(":")
            self._trailers |= {name.lower(): value.strip()} if name else {}
        if chain and self._form == _SIGNED_TRAILER:
            given = self._trailers.pop("x-amz-trailer-signature", "")
            text = "".join(f"{name}:{value}\n" for name, value in self._trailers.items())
            chain.expect_trailer(hashlib.sha256(text.encode()).hexdigest(), given)


class _Lines:
    def __init__(self, pieces: AsyncIterator[bytes]) -> None:
        self._pieces, self._held = pieces, bytearray()

    async def line(self) -> str:
        """It is empty at the end of the body, too."""
        while (end := self._held.find(b"\n", 0, _LINE_BYTES)) < 0:
            if len(self._held) >= _LINE_BYTES:
                raise _malformed()
            self._held += await anext(self._pieces, b"\n")
        return self._take(end + 1).decode(errors="replace").strip()

    async def exactly(self, size: int) -> AsyncIterator[bytes]:
        while size:
            while not self._held:
                if (more := await anext(self._pieces, None)) is None:
                    raise _malformed()
                self._held += more
            size -= len(piece := self._take(size))
            yield piece

    def _take(self, most: int) -> bytes:
        taken = bytes(memoryview(self._held)[:most])
        del self._held[:most]
        return taken


def expect_size(size: int, limit: int) -> int:
    if size > limit:
        raise Error(400, "EntityTooLarge", f"It has {size} bytes, and the limit is {limit}.")
    return size


def _malformed() -> Error:
    return Error(400, "IncompleteBody", "The body's chunks are malformed, or break off.")
