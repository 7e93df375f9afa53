"""Uploads in parts. Until one is completed, it is only a temporary file of this process."""

import asyncio
import hashlib
import os
import secrets
import tempfile
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from itertools import pairwise
from typing import IO

from siteswitch.gateway.s3.documents import Error
from siteswitch.gateway.s3.intake import expect_size
from siteswitch.guard.http.bodies import MAX_BODY_BYTES
from siteswitch.payload import CHUNK_BYTES
from siteswitch.protocol.keys import Key
from siteswitch.runtime import clock

PART_NUMBERS = range(1, 10_001)
_MOST_OPEN, _MOST_REMEMBERED = 500, 10_000
_ABANDONED_S = 3600.0
_MOST_STAGED_BYTES = 3 * MAX_BODY_BYTES
"""A part that is sent again takes its room again."""


@dataclass(frozen=True)
class Part:
    span: range
    md5: bytes

    @property
    def etag(self) -> str:
        return f'"{self.md5.hex()}"'


class Upload:
    def __init__(self, key: Key, headers: dict[str, str]) -> None:
        self.key, self.headers, self.used_at = key, headers, clock.now()
        self.parts: dict[int, Part] = {}
        self._file: IO[bytes] = tempfile.TemporaryFile()  # noqa: SIM115 - closed once no request has the upload
        self._end = 0

    async def add(self, number: int, size: int, pieces: AsyncIterator[bytes], md5: Callable[[], bytes]) -> Part:
        expect_size(size + sum(len(part.span) for other, part in self.parts.items() if other != number))
        span = range(self._end, self._end + size)
        offset, self._end = span.start, expect_size(span.stop, _MOST_STAGED_BYTES)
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
        expect_size(sum(len(self.parts[number].span) for number, _ in named))
        return [self.parts[number] for number, _ in named]

    async def joined(self, parts: Sequence[Part]) -> AsyncIterator[bytes]:
        for part in parts:
            for offset in part.span[::CHUNK_BYTES]:
                yield await asyncio.to_thread(self._read, offset, min(CHUNK_BYTES, part.span.stop - offset))

    def _write(self, offset: int, piece: bytes) -> None:
        with suppress(OSError):
            if os.pwrite(self._file.fileno(), piece, offset) == len(piece):
                return
        raise Error(503, "ServiceUnavailable", "The gateway's temporary directory cannot hold the part.")

    def _read(self, offset: int, size: int) -> bytes:
        return os.pread(self._file.fileno(), size, offset)


def etag_of(parts: Sequence[Part]) -> str:
    return f'"{hashlib.md5(b"".join(part.md5 for part in parts), usedforsecurity=False).hexdigest()}-{len(parts)}"'


class Uploads:
    def __init__(self) -> None:
        self._open: dict[str, Upload] = {}
        self.completed: dict[tuple[str, Key, int], str] = {}
        """The latest ETags, for clients that missed the answer: by upload, key and a hash of the parts named."""

    def begin(self, key: Key, headers: dict[str, str]) -> str:
        if len(self._open) >= _MOST_OPEN:
            raise Error(503, "SlowDown", f"{_MOST_OPEN} uploads are unfinished. Complete or abort some.")
        self._open[name := secrets.token_hex(16)] = Upload(key, headers)
        return name

    def find(self, name: str, key: Key) -> Upload:
        if not (upload := self._open.get(name)) or upload.key != key:
            raise Error(404, "NoSuchUpload", "The upload has ended, or began at another gateway. Begin it again.")
        upload.used_at = clock.now()
        return upload

    def end(self, name: str) -> None:
        self._open.pop(name, None)
        while len(self.completed) > _MOST_REMEMBERED:
            del self.completed[next(iter(self.completed))]

    async def drop_the_abandoned(self) -> None:
        self._open = {name: one for name, one in self._open.items() if clock.now() - one.used_at < _ABANDONED_S}
