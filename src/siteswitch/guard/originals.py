"""The way of an adopted bucket's objects into the harness's blob store."""

import asyncio
import contextlib
from collections.abc import Iterable

from siteswitch.guard.errors import (
    ConditionFailed,
    Missing,
    NotFound,
    OutcomeUnknown,
    Overtaken,
    Unavailable,
    WrongSite,
    asking_the_database,
)
from siteswitch.guard.writes import Writer
from siteswitch.payload import Payload
from siteswitch.protocol.keys import Body, Condition, Head, Key, Revision, Write
from siteswitch.protocol.originals import FINISHED, GIVEN_BACK, Original, beacon_of
from siteswitch.protocol.requests import giving_up
from siteswitch.protocol.versions import Version
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.stores.adopted_bucket import AdoptedBucket, Archived
from siteswitch.stores.base import StoreError


class Originals:
    """Until a bucket's first copy is finished, whoever touches a key copies it first. So nothing waits for `adopt`."""

    def __init__(self, site: Site, writer: Writer) -> None:
        self._site, self._writer = site, writer
        self.buckets = {kind: AdoptedBucket(site.config, kind) for kind in site.config.adopt.buckets}
        self._unfinished = set(self.buckets)
        self._given_back: dict[str, Version] = {}
        site.tasks.spawn(self._close_with_the_site())

    async def bring(self, key: Key, *, to_write: bool) -> None:
        stores, kind = self._site.stores, key[0]
        if kind not in self._unfinished:
            return
        with asking_the_database():
            tables = stores.tables()
            adopted = (await tables.adopted()).get(kind) if tables else None
            if adopted and adopted.whole:
                self._unfinished.discard(kind)
                return
            head = (await stores.heads([key])).get(key)
            etags = await self._etags_given_back(head) if head else []
            copy_was_given_up = head and await self._was_copy_given_up(head)
        try:
            if not head or copy_was_given_up:
                await self._fetch(key, head.version if head else 0)
            elif etags:
                await self._follow(head, etags, to_write=to_write)
        except Archived as error:
            raise Missing("The file is archived in its old bucket, and must be restored there.") from error
        except (StoreError, OutcomeUnknown, WrongSite) as error:
            raise Unavailable(f"The first copy of {kind} is not finished, and lacks this key.") from error

    async def _fetch(self, key: Key, over: Version = 0) -> None:
        if found := await self.buckets[key[0]].read(key[1]):
            await self.put(key, *found, over=over)

    async def given_up(self, heads: Iterable[Head]) -> dict[Key, bytes]:
        """The keys that `--give-up-on` has removed, with its request. No other tombstone has data."""
        tombstones = await self._site.stores.revisions([(head.key, head.version) for head in heads if head.deleted])
        return {tombstone.key: tombstone.data for tombstone in tombstones if tombstone.data}

    async def _was_copy_given_up(self, head: Head) -> bool:
        request = (await self.given_up([head])).get(head.key)
        return bool(request) and any(request == giving_up(version) for version, _ in await self._records(head.key))

    async def _records(self, key: Key) -> list[tuple[Version, Original]]:
        from siteswitch.stores.postgres.originals import originals_of  # It loads the driver.

        entries = await originals_of(own.database, [key]) if (own := self._site.stores.tables(key)) else []
        return [(version, one) for _, version, one in entries if one.source == self.buckets[key[0]].source]

    async def _etags_given_back(self, head: Head) -> list[str]:
        """What the bucket had, if the key is as `adopt --remove` left it. The bucket has been in use since."""
        if (kind := head.key[0]) not in self._given_back:
            blobs = self._site.stores.cells[0].bodies["blobs"]
            finished, given_back = await together(blobs.beacon(beacon_of(kind, end)) for end in (FINISHED, GIVEN_BACK))
            self._given_back[kind] = given_back if given_back > finished else 0
        records = await self._records(head.key) if head.version <= self._given_back[kind] else []
        return [one.etag for version, one in records if version == head.version]

    async def _follow(self, head: Head, etags: list[str], *, to_write: bool) -> None:
        """A read deletes nothing: only `adopt` can tell a deleted object from a bucket that was emptied by mistake."""
        listed = await self.buckets[head.key[0]].find(head.key[1])
        if listed and listed.etag not in etags:
            await self._fetch(head.key, head.version)
        elif not listed and not head.deleted:
            if not to_write:
                raise NotFound("The file has been deleted from its old bucket.")
            with contextlib.suppress(ConditionFailed, NotFound, Overtaken):
                await self._writer.write(Write(Revision(head.key, 0, deleted=True), Condition(one_of=(head.version,))))

    async def put(self, key: Key, original: Original, payload: Payload, over: Version = 0) -> None:
        """Unless the key has been written since version `over`."""
        revision = Revision(key, 0, data=original.data(), body=Body("blobs", payload.size, payload.digest))
        with contextlib.suppress(ConditionFailed, Overtaken):
            await self._writer.write(Write(revision, Condition(below=over + 1)), payload)

    async def _close_with_the_site(self) -> None:
        try:
            await asyncio.Event().wait()
        finally:
            await together(bucket.close() for bucket in self.buckets.values())
