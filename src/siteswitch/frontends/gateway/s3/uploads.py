"""Uploads in parts. Until one is completed, it is only a temporary file of this process."""

import asyncio
import hashlib
import os
import secrets
import tempfile
from collections import deque
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from itertools import pairwise
from typing import IO

from siteswitch.frontends.gateway.s3.documents import Error
from siteswitch.frontends.gateway.s3.intake import expect_size
from siteswitch.payload import CHUNK_BYTES
from siteswitch.protocol.keys import Key
from siteswitch.runtime import clock

PART_NUMBERS = range(1, 10_001)
_MOST_OPEN = 500
_ABANDONED_S = 3600.0
_MOST_STAGED_FILES = 3
"""A part that is sent again takes its room again."""


@dataclass(frozen=True)
class Part:
    span: range
    md5: bytes

    @property
    def etag(self) -> str:
        return f'"{self.md5.hex()}"'


class Upload:
    def __init__(
        self,
        key: Key,
        headers: dict[str, str],
        checksum_type: str | None,
        checksums: set[str],
        *,
        public: bool,
        most_bytes: int,
    ) -> None:
        self.key, self.headers, self.checksum_type, self.used_at = key, headers, checksum_type, clock.now()
        self.checksums, self.public, self._most_bytes = checksums, public, most_bytes
        self.in_doubt = ""
        """The ETag of a completion that may take effect. The upload can then end in no other way."""
        self.ending = asyncio.Lock()
        self.parts: dict[int, Part] = {}
        self._file: IO[bytes] = tempfile.TemporaryFile()  # noqa: SIM115 - closed once no request has the upload
        self._end = 0

    async def add(self, number: int, size: int, pieces: AsyncIterator[bytes], md5: Callable[[], bytes]) -> Part:
        expect_size(
            size + sum(len(part.span) for other, part in self.parts.items() if other != number), self._most_bytes
        )
        span = range(self._end, self._end + size)
        offset, self._end = span.start, expect_size(span.stop, _MOST_STAGED_FILES * self._most_bytes)
        async for piece in pieces:
            self._write(offset, piece)
            offset, self.used_at = offset + len(piece), clock.now()
        self.parts[number] = Part(span, md5())
        return self.parts[number]

    def chosen(self, named: Sequence[tuple[int, str]]) -> list[Part]:
        """By their numbers and ETags."""
        if not named or any(earlier >= later for (earlier, _), (later, _) in pairwise(named)):
            raise Error(400, "InvalidPartOrder", "Name at least one part, in ascending order.")
        for number, etag in named:
            if number not in self.parts or self.parts[number].md5.hex() != etag:
                raise Error(400, "InvalidPart", f"Part {number} has not been uploaded, or has another ETag.")
        expect_size(sum(len(self.parts[number].span) for number, _ in named), self._most_bytes)
        return [self.parts[number] for number, _ in named]

    async def pieces(self, part: Part) -> AsyncIterator[bytes]:
        for offset in part.span[::CHUNK_BYTES]:
            yield await asyncio.to_thread(self._read, offset, min(CHUNK_BYTES, part.span.stop - offset))

    def _write(self, offset: int, piece: bytes) -> None:
        with suppress(OSError):
            if os.pwrite(self._file.fileno(), piece, offset) == len(piece):
                return
        raise Error(503, "ServiceUnavailable", "The gateway's temporary directory cannot hold the part.")

    def _read(self, offset: int, size: int) -> bytes:
        return os.pread(self._file.fileno(), size, offset)


def etag_of(named: Sequence[tuple[int, str]]) -> str:
    try:
        digests = b"".join(bytes.fromhex(etag) for _, etag in named)
    except ValueError:
        raise Error(400, "InvalidPart", "A part is named with an ETag that the gateway did not give.") from None
    return f'"{hashlib.md5(digests, usedforsecurity=False).hexdigest()}-{len(named)}"'


class Uploads:
    def __init__(self) -> None:
        self._open: dict[str, Upload] = {}
        self.aborts: deque[str] = deque(maxlen=_MOST_OPEN)
        """The idempotency keys of the latest, for clients that missed the answer."""

    def begin(self, upload: Upload) -> str:
        if len(self._open) >= _MOST_OPEN:
            raise Error(503, "SlowDown", f"{_MOST_OPEN} uploads are unfinished. Complete or abort some.")
        self._open[name := secrets.token_hex(16)] = upload
        return name

    def find(self, name: str, key: Key) -> Upload:
        if not (upload := self._open.get(name)) or upload.key != key:
            raise Error(404, "NoSuchUpload", "The upload has ended, or began at another gateway. Begin it again.")
        upload.used_at = clock.now()
        return upload

    def is_untried(self, name: str) -> bool:
        """Whether no completion of it can have taken effect."""
        return name in self._open and not self._open[name].in_doubt

    @asynccontextmanager
    async def to_end(self, name: str, key: Key, etag: str = "") -> AsyncIterator[Upload]:
        """For the completion that gives this ETag, or else for an abort. At most one of them ever takes effect."""
        async with self.find(name, key).ending:
            if (upload := self.find(name, key)).in_doubt not in ("", etag):
                raise Error(409, "OperationAborted", "A completion of this upload may take effect. Send it again.")
            yield upload
            self._open.pop(name, None)

    async def drop_the_abandoned(self) -> None:
        self._open = {name: one for name, one in self._open.items() if clock.now() - one.used_at < _ABANDONED_S}
