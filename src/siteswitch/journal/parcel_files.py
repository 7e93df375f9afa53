"""A keeper's parcels on disk. They live for about a second, so they are appended to files that are removed whole.

One thread does all the work, so that no promise or lease waits for it. Keepers cannot open a seal, so each parcel has
a checksum, and none is given out unless it matches. The files of release 0.6.0 have none.
"""

import asyncio
import itertools
import os
import secrets
import struct
import zlib
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import BinaryIO, NamedTuple, Protocol, TypeVar

from siteswitch.protocol.messages.parcels import Parcel
from siteswitch.protocol.versions import Version

T = TypeVar("T")
Index = dict[Version, tuple[int, int]]
"""Each parcel's offset and length."""
_HEADER, _CHECKSUM = struct.Struct(">qI"), struct.Struct(">I")
_CHECKED = "v2"
"""In the name of a file that has a checksum between each header and its parcel."""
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

    async def check(self) -> None:
        """Reads through the next few megabytes, in turn."""

    def take_damage(self) -> Version:
        """Since the last call, parcels up to this version have been found damaged or gone. Otherwise 0."""


class _File(NamedTuple):
    low: Version
    high: Version
    size: int
    path: Path


def _prefix(version: Version, sealed: bytes) -> bytes:
    header = _HEADER.pack(version, len(sealed))
    return header + _CHECKSUM.pack(zlib.crc32(sealed, zlib.crc32(header)))


def _prefix_bytes(path: Path) -> int:
    return _HEADER.size + _CHECKSUM.size * (_CHECKED in path.name)


def _if_whole(version: Version, record: bytes, prefix_bytes: int) -> bytes | None:
    sealed = record[prefix_bytes:]
    return sealed if record[:prefix_bytes] == _prefix(version, sealed)[:prefix_bytes] else None


def _read_index(path: Path) -> Index:
    """Of the whole parcels. A crash may have cut the last one short."""
    try:
        data = path.read_bytes()
    except FileNotFoundError:
        return Index()
    index, offset, prefix_bytes = Index(), 0, _prefix_bytes(path)
    while (start := offset) + prefix_bytes <= len(data):
        version, length = _HEADER.unpack_from(data, offset)
        offset += prefix_bytes + length
        if version > 0 and _if_whole(version, data[start:offset], prefix_bytes) is not None:
            index[version] = offset - length, length
    return index


class ParcelFiles:
    def __init__(self, folder: Path) -> None:
        self._folder, self._thread = folder, ThreadPoolExecutor(1)
        self._index_of = lru_cache(_INDEXES_KEPT)(self._read_through)
        self._closed: list[_File] = []
        self._open: BinaryIO | None = None
        self._index = Index()
        """Of the open file."""
        self._counts: dict[Path, int] = {}
        """How many whole parcels each file had when it was last written or read through."""
        self._damage: deque[Version] = deque()
        self._checks = itertools.count()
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

    async def check(self) -> None:
        await self._in_thread(self._check_next)

    def take_damage(self) -> Version:
        return max((self._damage.popleft() for _ in range(len(self._damage))), default=0)

    def close(self) -> None:
        self._thread.shutdown()
        if self._open:
            self._open.close()

    async def _in_thread(self, work: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._thread, work)

    def _append(self, parcels: Sequence[Parcel]) -> None:
        file = self._open or self._begin()
        data = b"".join(part for version, sealed in parcels for part in (_prefix(version, sealed), sealed))
        offset = file.tell()
        try:
            if file.write(data) != len(data):
                raise OSError("the disk is full")
            os.fdatasync(file.fileno())
        except OSError:  # Nothing may follow a part of a parcel.
            self._end()
            raise
        for version, sealed in parcels:
            offset += _HEADER.size + _CHECKSUM.size + len(sealed)
            self._index[version] = offset - len(sealed), len(sealed)
        self.size += len(data)
        if offset >= _FILE_BYTES:
            self._end()

    def _begin(self) -> BinaryIO:
        file = (self._folder / f"{_CHECKED}{secrets.token_hex(8)}.open-parcels").open("xb", buffering=0)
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
        path.touch()  # One that has been removed is then found empty.
        named = path.rename(path.with_name(f"{low}-{high}-{path.stem}.parcels"))
        self._closed.append(_File(low, high, named.stat().st_size, named))
        self._counts[named] = len(index)

    def _read_through(self, file: _File) -> Index:
        index = _read_index(file.path)
        if file.path in self._counts:
            whole = len(index) >= self._counts[file.path]
        else:
            whole = sum(_prefix_bytes(file.path) + length for _, length in index.values()) == file.size
        self._counts[file.path] = len(index)
        if not whole:
            self._damage.append(file.high)
        return index

    def _check_next(self) -> None:
        if self._open and _read_index(Path(self._open.name)) != self._index:
            self._end()
            self._read_through(self._closed[-1])
        elif self._closed:
            self._read_through(self._closed[next(self._checks) % len(self._closed)])

    def _read(self, versions: Sequence[Version], most_bytes: int) -> list[bytes | None]:
        low, high = min(versions), max(versions)
        indexes = {one.path: self._index_of(one) for one in self._closed if one.low <= high and low <= one.high}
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
            before = _prefix_bytes(path)
            with suppress(FileNotFoundError), path.open("rb", buffering=0) as file:
                for number, offset, length in parts:
                    record = os.pread(file.fileno(), before + length, offset - before)
                    found[number] = _if_whole(versions[number], record, before)
            if lost := [versions[number] for number, _, _ in parts if found[number] is None]:
                self._damage.append(max(lost))
                self._index_of.cache_clear()  # Or the damaged copy would go on hiding a whole one.
                if self._open and path == Path(self._open.name):
                    self._end()
        return found

    def _remove(self, through: Version) -> None:
        if self._index and min(self._index) <= through:
            self._end()
        for file in [file for file in self._closed if file.high <= through]:
            file.path.unlink(missing_ok=True)
            self._closed.remove(file)
            self._counts.pop(file.path, None)
            self.size -= file.size
