"""Bodies as files in one folder, such as a network mount that both sites can reach. `options.path` names it."""

import asyncio
import os
import tempfile
from collections.abc import AsyncIterator, Callable, Sequence
from functools import partial
from pathlib import Path
from typing import TypeVar

from siteswitch.config import Store
from siteswitch.payload import CHUNK_BYTES, Payload
from siteswitch.protocol.cases import Problem
from siteswitch.stores.base import ObjectId, StoreError
from siteswitch.stores.object_names import name_of, object_of

T = TypeVar("T")

_TIMEOUT_S = 60
_PAGE = 1000


class FolderBodies:
    def __init__(self, config: Store) -> None:
        self._root = Path(config.options["path"])

    async def install(self) -> None:
        """The folder is the operator's to make: an empty mount point must not pass for an empty store."""

    async def put(self, object_: ObjectId, payload: Payload, *, replace: bool = False) -> None:
        await self._call(lambda: self._write(name_of(object_), payload))

    async def get(self, object_: ObjectId) -> Payload | None:
        return await self._call(lambda: self._read(name_of(object_)))

    async def size(self, object_: ObjectId) -> int | None:
        return await self._call(lambda: (self._root / name_of(object_)).stat().st_size)

    async def digests(self, objects: Sequence[ObjectId]) -> list[bytes | None]:
        return [payload.digest if (payload := await self.get(object_)) else None for object_ in objects]

    async def remove(self, objects: Sequence[ObjectId]) -> None:
        for object_ in objects:
            await self._call(partial(self._remove, name_of(object_)))

    async def scan(self, after: str = "") -> AsyncIterator[tuple[str, list[ObjectId | str]]]:
        found = await self._call(lambda: [path for path in self._root.glob("*/**/*") if path.is_file()])
        names = sorted(name for path in found or () if (name := str(path.relative_to(self._root))) > after)
        for start in range(0, len(names), _PAGE):
            page = names[start : start + _PAGE]
            yield page[-1], [object_of(name) or name for name in page]

    async def beacon(self, name: str = "") -> int:
        return await self._call(lambda: int((self._root / f"beacon{name}").read_bytes())) or 0

    async def set_beacon(self, version: int, name: str = "") -> None:
        await self._call(lambda: self._write(f"beacon{name}", Payload(b"%d" % version)))

    async def try_write(self, name: str) -> None:
        stored = f"trial-{name.encode().hex()}"
        await self._call(lambda: self._write(stored, Payload(b"trial")))
        await self._call(lambda: self._remove(stored))

    async def problems(self) -> list[Problem]:
        if await asyncio.to_thread(os.access, self._root, os.R_OK | os.W_OK):
            return []
        return [Problem(str(self._root), "The folder cannot be written.", "Make it, and give it to this user.")]

    async def close(self) -> None:
        """It holds nothing open."""

    async def _call(self, work: Callable[[], T]) -> T | None:
        """None if the file is absent. That is a definite answer only while the folder itself is there."""

        def attempt() -> T | None:
            try:
                return work()
            except FileNotFoundError:
                self._root.stat()
                return None

        try:
            return await asyncio.wait_for(asyncio.to_thread(attempt), _TIMEOUT_S)
        except OSError as error:
            raise StoreError(f"{self._root}: {error!r}") from error

    def _read(self, name: str) -> Payload:
        with (self._root / name).open("rb") as file:
            return Payload.collect(iter(lambda: file.read(CHUNK_BYTES), b""))

    def _write(self, name: str, payload: Payload) -> None:
        with tempfile.NamedTemporaryFile(dir=self._root, delete=False) as file:
            file.writelines(payload.chunks())
            file.flush()
            os.fsync(file.fileno())
        (self._root / name).parent.mkdir(parents=True, exist_ok=True)
        Path(file.name).replace(self._root / name)
        self._sync_folders(name)

    def _remove(self, name: str) -> None:
        (self._root / name).unlink()
        self._sync_folders(name)

    def _sync_folders(self, name: str) -> None:
        for folder in Path(name).parents:
            descriptor = os.open(self._root / folder, os.O_RDONLY)
            try:
                os.fsync(descriptor)
            finally:
                os.close(descriptor)
