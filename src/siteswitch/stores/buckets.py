"""A site's blob stores as one, for callers that work across cells, when shards have buckets of their own."""

from collections.abc import AsyncIterator, Sequence

from siteswitch.payload import Payload
from siteswitch.protocol.cases import Problem
from siteswitch.protocol.keys import key_hash
from siteswitch.protocol.versions import Version
from siteswitch.runtime.tasks import together
from siteswitch.stores.base import Bodies, ObjectId


class Buckets:
    def __init__(self, by_shard: Sequence[Bodies]) -> None:
        self.by_shard = by_shard
        self._distinct = list(dict.fromkeys(by_shard))

    def _of(self, object_: ObjectId) -> Bodies:
        return self.by_shard[key_hash(object_[0]) % len(self.by_shard)]

    def _split(self, objects: Sequence[ObjectId]) -> dict[Bodies, list[ObjectId]]:
        parts: dict[Bodies, list[ObjectId]] = {}
        for object_ in objects:
            parts.setdefault(self._of(object_), []).append(object_)
        return parts

    async def install(self) -> None:
        await together(bucket.install() for bucket in self._distinct)

    async def put(self, object_: ObjectId, payload: Payload, *, replace: bool = False) -> None:
        await self._of(object_).put(object_, payload, replace=replace)

    async def get(self, object_: ObjectId) -> Payload | None:
        return await self._of(object_).get(object_)

    async def size(self, object_: ObjectId) -> int | None:
        return await self._of(object_).size(object_)

    async def digests(self, objects: Sequence[ObjectId]) -> list[bytes | None]:
        parts = self._split(objects)
        answers = await together(bucket.digests(part) for bucket, part in parts.items())
        found = {o: d for part, ds in zip(parts.values(), answers, strict=True) for o, d in zip(part, ds, strict=True)}
        return [found[object_] for object_ in objects]

    async def remove(self, objects: Sequence[ObjectId]) -> None:
        await together(bucket.remove(part) for bucket, part in self._split(objects).items())

    async def scan(self, after: str = "") -> AsyncIterator[tuple[str, list[ObjectId | str]]]:
        number, _, cursor = after.partition(" ")
        for index in range(int(number) if number.isdecimal() else 0, len(self._distinct)):
            async for reached, page in self._distinct[index].scan(cursor):
                yield f"{index} {reached}", page
            cursor = ""

    async def beacon(self, name: str = "") -> Version:
        return min(await together(bucket.beacon(name) for bucket in self._distinct))

    async def set_beacon(self, version: Version, name: str = "") -> None:
        await together(bucket.set_beacon(version, name) for bucket in self._distinct)

    async def try_write(self, name: str) -> None:
        await together(bucket.try_write(name) for bucket in self._distinct)

    async def problems(self) -> list[Problem]:
        return [problem for found in await together(b.problems() for b in self._distinct) for problem in found]

    async def close(self) -> None:
        await together(bucket.close() for bucket in self._distinct)
