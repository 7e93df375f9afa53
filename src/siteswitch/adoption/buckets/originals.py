"""The way of an adopted bucket's objects into the harness's blob store."""

import asyncio
import contextlib
from collections.abc import Iterable
from functools import partial

from siteswitch.adoption.buckets.first_copies import Beacons, is_finished, read_beacons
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
from siteswitch.guard.write.writes import FENCED_S, Writer
from siteswitch.payload import Payload
from siteswitch.protocol.journal import State
from siteswitch.protocol.keys import Body, Condition, Head, Key, Revision, Write
from siteswitch.protocol.originals import Original
from siteswitch.protocol.requests import giving_up
from siteswitch.protocol.versions import NEWER_THAN_ANY, Version
from siteswitch.runtime import clock
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.stores.adopted_bucket import AdoptedBucket, Archived
from siteswitch.stores.base import StoreError

_BEACONS_S = 2.0


def predates_records(head: Head, state: State) -> bool:
    """Whether an earlier release may have written this file back to its bucket, which would have left no record."""
    return not head.deleted and head.version < (state.adoptions.recorded_from or NEWER_THAN_ANY)


class Originals:
    """Until a bucket's first copy is finished, whoever touches a key copies it first. So nothing waits for `adopt`."""

    def __init__(self, site: Site, writer: Writer) -> None:
        self._site, self._writer = site, writer
        self.buckets = {kind: AdoptedBucket(site.config, kind) for kind in site.config.adopt.buckets}
        self._finished: dict[str, Version] = {}
        """By kind, the generation of adoptions in which its first copy was seen to be finished."""
        self._beacons: dict[str, tuple[tuple[Version, float], Beacons]] = {}
        site.tasks.spawn(self._close_with_the_site())

    async def bring(self, key: Key, *, to_write: bool) -> None:
        stores, kind = self._site.stores, key[0]
        if kind not in self.buckets:
            return
        state = await self._state(to_write=to_write)
        with asking_the_database():
            if await self._is_finished(kind, state):
                return
            beacons = await self._beacons_of(kind, state.adoptions.generation)
            head = (await stores.heads([key])).get(key)
            agreed = await self._agreed(head) if head and head.version <= beacons.given_back else []
            copy_was_given_up = head and await self._was_copy_given_up(head)
        try:
            if not head or copy_was_given_up:
                await self._fetch(key, head.version if head else 0)
            elif agreed:
                await self._follow(head, agreed, to_write=to_write)
            elif not (to_write or beacons.finished or beacons.given_back) and predates_records(head, state):
                await self._expect_object(key)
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
        from siteswitch.adoption.buckets.records import originals_of  # It loads the driver.

        entries = await originals_of(own.database, [key]) if (own := self._site.stores.tables(key)) else []
        return [(version, one) for _, version, one in entries if version and one.source == self.buckets[key[0]].source]

    async def _state(self, *, to_write: bool) -> State:
        """A read needs one that shows every `adopt --remove` that has ended."""
        lease = self._writer.lease
        if not (lease.valid or (to_write and await lease.changed.until(lambda: lease.holder.state, FENCED_S))):
            await lease.regain()
        assert lease.holder.state
        return lease.holder.state

    async def _is_finished(self, kind: str, state: State) -> bool:
        """`adopt --remove` raises the journal's generation, so no answer is kept from one generation to the next."""
        generation = state.adoptions.generation
        beacons = partial(self._beacons_of, kind, generation)
        if self._finished.get(kind) != generation and not await is_finished(self._site, state, kind, beacons):
            return False
        self._finished[kind] = generation
        return True

    async def _beacons_of(self, kind: str, generation: Version) -> Beacons:
        """`adopt --remove` raises the generation after it has set them. An auditor may put them back at any time."""
        now = generation, clock.now() // _BEACONS_S
        if not (known := self._beacons.get(kind)) or known[0] != now:
            known = self._beacons[kind] = now, await read_beacons(self._site, kind)
        return known[1]

    async def _agreed(self, head: Head) -> list[Original]:
        """What the bucket had when `adopt --remove` left the key so. The bucket has been in use since."""
        return [one for version, one in await self._records(head.key) if version == head.version]

    async def _expect_object(self, key: Key) -> None:
        if not await self.buckets[key[0]].find(key[1]):
            raise Missing("The file is from before an upgrade, and its old bucket lacks it. Run `siteswitch adopt`.")

    async def _follow(self, head: Head, agreed: list[Original], *, to_write: bool) -> None:
        """A read deletes nothing: only `adopt` can tell a deleted object from a bucket that was emptied by mistake."""
        listed = await (bucket := self.buckets[head.key[0]]).find(head.key[1])
        if listed and (all(listed.etag != one.etag for one in agreed) or await bucket.has_new_headers(listed, agreed)):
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
