"""The way of an adopted bucket's objects into the harness's blob store."""

import asyncio
import contextlib

from siteswitch.guard.errors import (
    ConditionFailed,
    Missing,
    OutcomeUnknown,
    Overtaken,
    Unavailable,
    WrongSite,
    asking_the_database,
)
from siteswitch.guard.writes import Writer
from siteswitch.payload import Payload
from siteswitch.protocol.keys import Body, Condition, Key, Revision, Write
from siteswitch.protocol.originals import Original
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
        site.tasks.spawn(self._close_with_the_site())

    async def bring(self, key: Key) -> None:
        stores, kind = self._site.stores, key[0]
        with asking_the_database():
            if kind not in self._unfinished or await stores.heads([key]):
                return
            tables = stores.tables()
            adopted = (await tables.adopted()).get(kind) if tables else None
        try:
            if adopted and adopted.whole:
                self._unfinished.discard(kind)
            elif found := await self.buckets[kind].read(key[1]):
                await self.put(key, *found)
        except Archived as error:
            raise Missing("The file is archived in its old bucket, and must be restored there.") from error
        except (StoreError, OutcomeUnknown, WrongSite) as error:
            raise Unavailable(f"The first copy of {kind} is not finished, and lacks this key.") from error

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
