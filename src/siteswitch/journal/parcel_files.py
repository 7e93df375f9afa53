"""A keeper's parcels on disk. They live for about a second, so they are appended to files that are removed whole.

One thread does all the work, so that no promise or lease waits for it. Keepers cannot open a seal, so each parcel has
a checksum, and none is given out unless it matches. The files of release 0.6.0 have none.

Every file's index stays in memory once it is known, at 16 bytes a parcel. So a reply costs only the parcels in it.
"""

import asyncio
import itertools
import os
import secrets
import struct
import zlib
from array import array
from bisect import bisect_left, bisect_right
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO, NamedTuple, Protocol, TypeVar

from siteswitch.protocol.messages.parcels import Parcel, for_its_row
from siteswitch.protocol.versions import Version

T = TypeVar("T")
Index = dict[Version, tuple[int, int]]
"""Each parcel's offset and length."""
_HEADER, _CHECKSUM = struct.Struct(">qI"), struct.Struct(">I")
_CHECKED = "v2"
"""In the name of a file that has a checksum between each header and its parcel."""
_FILE_BYTES = 4 << 20
_READ_AT_ONCE = 64 << 20
"""For one reply, since new parcels wait for the same thread."""


class Shelf(Protocol):
    size: int

    async def put(self, parcels: Sequence[Parcel]) -> None:
        """They are durable when it returns."""

    async def get(self, versions: Sequence[Version], most_bytes: int, *, rows_only: bool = False) -> list[bytes | None]:
        """It stops with the one that reaches so many bytes, or sooner, but never before the first."""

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


class _Packed:
    """The index of a file that has been closed."""

    def __init__(self, index: Index) -> None:
        self._versions = array("q", sorted(index))
        self._spans = array("I", itertools.chain.from_iterable(map(index.__getitem__, self._versions)))

    def __len__(self) -> int:
        return len(self._versions)

    def get(self, version: Version) -> tuple[int, int] | None:
        at = bisect_left(self._versions, version)
        is_here = at < len(self._versions) and self._versions[at] == version
        return (self._spans[2 * at], self._spans[2 * at + 1]) if is_here else None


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
        self._closed: list[_File] = []
        self._open: BinaryIO | None = None
        self._index = Index()
        """Of the open file."""
        self._indexes: dict[Path, _Packed] = {}
        """The whole parcels that each file had when it was last written or read through."""
        self._bytes_read = 0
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

    async def get(self, versions: Sequence[Version], most_bytes: int, *, rows_only: bool = False) -> list[bytes | None]:
        return await self._in_thread(lambda: self._read(versions, most_bytes, rows_only))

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
        self._indexes[named] = _Packed(index)

    def _read_through(self, file: _File) -> None:
        index = _read_index(file.path)
        self._bytes_read += file.size
        if file.path in self._indexes:
            whole = len(index) >= len(self._indexes[file.path])
        else:
            whole = sum(_prefix_bytes(file.path) + length for _, length in index.values()) == file.size
        self._indexes[file.path] = _Packed(index)
        if not whole:
            self._damage.append(file.high)

    def _check_next(self) -> None:
        if self._open and _read_index(Path(self._open.name)) != self._index:
            self._end()
            self._read_through(self._closed[-1])
        elif self._closed:
            self._read_through(self._closed[next(self._checks) % len(self._closed)])

    def _read(self, versions: Sequence[Version], most_bytes: int, rows_only: bool) -> list[bytes | None]:
        """It opens only a file whose range has a version that this reply reaches."""
        ordered, homes = sorted(set(versions)), {version: list[_File]() for version in versions}
        for file in reversed(self._closed):
            for version in ordered[bisect_left(ordered, file.low) : bisect_right(ordered, file.high)]:
                homes[version].append(file)
        found, stop_at = list[bytes | None](), self._bytes_read + _READ_AT_ONCE
        for version in versions:
            sealed = self._find(version, homes[version])
            found.append(sealed := for_its_row(sealed) if sealed and rows_only else sealed)
            if (most_bytes := most_bytes - len(sealed or b"")) <= 0 or self._bytes_read >= stop_at:
                break
        return found

    def _find(self, version: Version, homes: list[_File]) -> bytes | None:
        if self._open and version in self._index:
            if sealed := self._parcel_at(Path(self._open.name), version, *self._index[version]):
                return sealed
            self._end()
            homes = [self._closed[-1], *homes]
        for file in homes:
            if file.path not in self._indexes:
                self._read_through(file)
            if span := self._indexes[file.path].get(version):
                if sealed := self._parcel_at(file.path, version, *span):
                    return sealed
                self._damage.append(version)
                self._read_through(file)  # So that the damage is told once, and a new copy ends it.
        return None

    def _parcel_at(self, path: Path, version: Version, offset: int, length: int) -> bytes | None:
        before = _prefix_bytes(path)
        self._bytes_read += length
        with suppress(FileNotFoundError), path.open("rb", buffering=0) as file:
            return _if_whole(version, os.pread(file.fileno(), before + length, offset - before), before)
        return None

    def _remove(self, through: Version) -> None:
        if self._index and min(self._index) <= through:
            self._end()
        for file in [file for file in self._closed if file.high <= through]:
            file.path.unlink(missing_ok=True)
            self._closed.remove(file)
            self._indexes.pop(file.path, None)
            self.size -= file.size
