"""A body in transit: bytes of known size and digest, in memory while small and in a temporary file when large."""

import asyncio
import hashlib
import os
import tempfile
from collections.abc import AsyncIterable, Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from typing import IO, Self

from siteswitch.protocol.keys import Body

CHUNK_BYTES = 1 << 20


def _is_small(size: int) -> bool:
    return size <= CHUNK_BYTES


def why_no_temporary_file() -> str:
    """Empty if one can be written just now."""
    try:
        with tempfile.TemporaryFile(buffering=0) as file:
            file.write(b"trial")
    except OSError as error:
        return error.strerror or str(error)
    return ""


class Payload:
    """Any number of readers may use it at once. Its file goes when the last reference does."""

    __slots__ = ("_file", "_held", "_start", "digest", "size")

    def __init__(self, data: bytes = b"") -> None:
        self.digest = hashlib.sha256(data).digest()
        self._held = bytes(data)  # A copy of whatever its owner could change.
        self._file: IO[bytes] | None = None
        self._start = 0
        self.size = len(self._held)

    @classmethod
    async def gather(cls, chunks: AsyncIterable[bytes], may_hold: Callable[[int], bool] = _is_small) -> Self:
        """`may_hold` says whether so many bytes may stay in memory. After its first no, they go to a file."""
        with cls()._filling(may_hold) as (payload, add):
            async for chunk in chunks:
                add(chunk)
                del chunk  # The next may be long in coming.
        return payload

    @classmethod
    def collect(cls, chunks: Iterable[bytes]) -> Self:
        """`gather`, for blocking code."""
        with cls()._filling(_is_small) as (payload, add):
            for chunk in chunks:
                add(chunk)
        return payload

    @contextmanager
    def _filling(self, may_hold: Callable[[int], bool]) -> Iterator[tuple[Self, Callable[[bytes], None]]]:
        digest, held = hashlib.sha256(), bytearray()

        def add(chunk: bytes) -> None:
            digest.update(chunk)
            self.size += len(chunk)
            if not self._file and may_hold(self.size):
                held.extend(chunk)
                return
            self._file = self._file or tempfile.TemporaryFile()  # noqa: SIM115 - closed with the payload
            self._file.writelines((held, chunk))
            held.clear()

        try:
            yield self, add
            if self._file:
                self._file.flush()
        except BaseException:  # The error's traceback keeps this payload, perhaps for long.
            held.clear()
            if self._file:
                with suppress(OSError):
                    self._file.close()
            raise
        self._held, self.digest = bytes(held), digest.digest()

    @property
    def in_file(self) -> bool:
        return self._file is not None

    def matches(self, body: Body) -> bool:
        return self.digest == body.digest

    def chunks(self) -> Iterator[bytes]:
        if self._file is None:
            yield self._held
            return
        for offset in range(0, self.size, CHUNK_BYTES):
            yield self.piece(offset, CHUNK_BYTES)

    def piece(self, offset: int, length: int) -> bytes:
        if self._file is None:
            return self._held[offset : offset + length]
        return os.pread(self._file.fileno(), length, self._start + offset)

    async def after(self, offset: int) -> "Payload":
        """Its bytes from there on. They stay in the same file."""
        if not offset or self._file is None:
            return Payload(self._held[offset:]) if offset else self
        rest, digest = Payload(), hashlib.sha256()
        rest._file, rest._start, rest.size = self._file, self._start + offset, self.size - offset
        await rest.feed(digest.update)
        rest.digest = digest.digest()
        return rest

    async def feed(self, take: Callable[[bytes], None]) -> None:
        """Other tasks run between its chunks."""
        for chunk in self.chunks():
            take(chunk)
            await asyncio.sleep(0)

    def read(self) -> bytes:
        return self._held if self._file is None else b"".join(self.chunks())
