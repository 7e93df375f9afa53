"""A keeper's parcels on disk. They live for about a second, so they are appended to files that are removed whole.

One thread does all the work, so that no promise or lease waits for it. A parcel has no checksum, since it is sealed.
"""

import asyncio
import os
import secrets
import struct
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import lru_cache
from pathlib import Path
from typing import BinaryIO, NamedTuple, Protocol, TypeVar

from siteswitch.protocol.messages.parcels import Parcel
from siteswitch.protocol.versions import Version

T = TypeVar("T")
Index = dict[Version, tuple[int, int]]
"""Each parcel's offset and length."""
_HEADER = struct.Struct(">qI")
_FILE_BYTES = 4 << 20
_INDEXES_KEPT = 128


class Shelf(Protocol):
    size: int

    async def put(self, parcels: Sequence[Parcel]) -> None:
        """They are durable when it returns."""

    async def get(self, versions: Sequence[Version], most_bytes: int) -> list[bytes | None]:
        """It stops with the one that reaches so many bytes."""

    async def erase(self, through: Version) -> None:
        """One that lies beside a later parcel may stay until that goes too."""


class _File(NamedTuple):
    low: Version
    high: Version
    size: int
    path: Path


def _read_index(path: Path) -> Index:
    """A crash may have cut the last parcel short."""
    data, index, offset = path.read_bytes(), Index(), 0
    while offset + _HEADER.size <= len(data):
        version, length = _HEADER.unpack_from(data, offset)
        offset += _HEADER.size + length
        if version > 0 and offset <= len(data):
            index[version] = offset - length, length
    return index


class ParcelFiles:
    def __init__(self, folder: Path) -> None:
        self._folder, self._thread = folder, ThreadPoolExecutor(1)
        self._index_of = lru_cache(_INDEXES_KEPT)(_read_index)
        self._closed: list[_File] = []
        self._open: BinaryIO | None = None
        self._index = Index()
        """Of the open file."""
        for path in folder.glob("*.parcels"):
            low, high, _ = path.name.split("-")
            self._closed.append(_File(int(low), int(high), path.stat().st_size, path))
        for path in folder.glob("*.open-parcels"):
            self._name(path, _read_index(path))
        self.size = sum(file.size for file in self._closed)

    async def put(self, parcels: Sequence[Parcel]) -> None:
        await self._in_thread(lambda: self._append(parcels))

    async def get(self, versions: Sequence[Version], most_bytes: int) -> list[bytes | None]:
        return await self._in_thread(lambda: self._read(versions, most_bytes))

    async def erase(self, through: Version) -> None:
        await self._in_thread(lambda: self._remove(through))

    def close(self) -> None:
        self._thread.shutdown()
        if self._open:
            self._open.close()

    async def _in_thread(self, work: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._thread, work)

    def _append(self, parcels: Sequence[Parcel]) -> None:
        file = self._open or self._begin()
        data = b"".join(part for version, sealed in parcels for part in (_HEADER.pack(version, len(sealed)), sealed))
        offset = file.tell()
        try:
            if file.write(data) != len(data):
                raise OSError("the disk is full")
            os.fdatasync(file.fileno())
        except OSError:  # Nothing may follow a part of a parcel.
            self._end()
            raise
        for version, sealed in parcels:
            offset += _HEADER.size + len(sealed)
            self._index[version] = offset - len(sealed), len(sealed)
        self.size += len(data)
        if offset >= _FILE_BYTES:
            self._end()

    def _begin(self) -> BinaryIO:
        file = (self._folder / f"{secrets.token_hex(8)}.open-parcels").open("xb", buffering=0)
        folder = os.open(self._folder, os.O_RDONLY)
        try:
            os.fsync(folder)
        finally:
            os.close(folder)
        self._open = file
        return file

    def _end(self) -> None:
        assert self._open
        self._name(Path(self._open.name), self._index)
        self._open.close()
        self._open, self._index, self.size = None, Index(), sum(file.size for file in self._closed)

    def _name(self, path: Path, index: Index) -> None:
        """By the versions in it, so that a keeper starts without reading it."""
        low, high = min(index, default=0), max(index, default=0)
        named = path.rename(path.with_name(f"{low}-{high}-{path.stem}.parcels"))
        self._closed.append(_File(low, high, named.stat().st_size, named))

    def _read(self, versions: Sequence[Version], most_bytes: int) -> list[bytes | None]:
        low, high = min(versions), max(versions)
        indexes = {one.path: self._index_of(one.path) for one in self._closed if one.low <= high and low <= one.high}
        indexes |= {Path(self._open.name): self._index} if self._open else {}
        places = {v: (path, *index[v]) for path, index in indexes.items() for v in index.keys() & versions}
        found: list[bytes | None] = []
        wanted: dict[Path, list[tuple[int, int, int]]] = {}
        for number, version in enumerate(versions):
            found.append(None)
            if version in places:
                path, offset, length = places[version]
                wanted.setdefault(path, []).append((number, offset, length))
                if (most_bytes := most_bytes - length) <= 0:
                    break
        for path, parts in wanted.items():
            with path.open("rb", buffering=0) as file:
                for number, offset, length in parts:
                    found[number] = os.pread(file.fileno(), length, offset)
        return found

    def _remove(self, through: Version) -> None:
        if self._index and min(self._index) <= through:
            self._end()
        for file in [file for file in self._closed if file.high <= through]:
            file.path.unlink(missing_ok=True)
            self._closed.remove(file)
            self.size -= file.size
