"""A body in transit: bytes of known size and digest, in memory while small and in a temporary file when large."""

import hashlib
import os
import tempfile
from collections.abc import AsyncIterable, Callable, Iterable, Iterator
from contextlib import contextmanager
from typing import IO, Self

from siteswitch.protocol.keys import Body

CHUNK_BYTES = 1 << 20


class Payload:
    """Any number of readers may use it at once. Its file goes when the last reference does."""

    __slots__ = ("_file", "_held", "digest", "size")

    def __init__(self, data: bytes = b"") -> None:
        self.digest = hashlib.sha256(data).digest()
        self._held = bytes(data)  # A copy of whatever its owner could change.
        self._file: IO[bytes] | None = None
        self.size = len(self._held)

    @classmethod
    async def gather(cls, chunks: AsyncIterable[bytes]) -> Self:
        with cls()._filling() as (payload, add):
            async for chunk in chunks:
                add(chunk)
        return payload

    @classmethod
    def collect(cls, chunks: Iterable[bytes]) -> Self:
        """`gather`, for blocking code."""
        with cls()._filling() as (payload, add):
            for chunk in chunks:
                add(chunk)
        return payload

    @contextmanager
    def _filling(self) -> Iterator[tuple[Self, Callable[[bytes], None]]]:
        digest, held = hashlib.sha256(), bytearray()

        def add(chunk: bytes) -> None:
            digest.update(chunk)
            self.size += len(chunk)
            if self.size <= CHUNK_BYTES:
                held.extend(chunk)
                return
            self._file = self._file or tempfile.TemporaryFile()  # noqa: SIM115 - closed with the payload
            self._file.writelines((held, chunk))
            held.clear()

        yield self, add
        if self._file:
            self._file.flush()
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
            yield os.pread(self._file.fileno(), CHUNK_BYTES, offset)

    def piece(self, offset: int, length: int) -> bytes:
        if self._file is None:
            return self._held[offset : offset + length]
        return os.pread(self._file.fileno(), length, offset)

    def read(self) -> bytes:
        return self._held if self._file is None else b"".join(self.chunks())
