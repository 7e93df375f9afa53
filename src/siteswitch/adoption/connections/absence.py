"""Tells a key that does not exist from one that an adopted row may name, and that is lost or yet to arrive."""

import asyncio

from siteswitch.adoption.connections.file_changes import FileChanges
from siteswitch.guard.errors import Missing, Overtaken, asking_the_database
from siteswitch.guard.lease import Lease
from siteswitch.guard.read.lost import LOST
from siteswitch.guard.read.reads import Reader
from siteswitch.guard.write.writes import Writer
from siteswitch.payload import Payload
from siteswitch.protocol.journal import Lane
from siteswitch.protocol.keys import Condition, Head, Key, Link, Write
from siteswitch.protocol.versions import Version
from siteswitch.protocol.voids import is_void
from siteswitch.runtime import clock
from siteswitch.site import Site
from siteswitch.site.links import judge_links, no_look
from siteswitch.site.missed_files import is_named_by_an_unsettled_row

_ARRIVAL_S = 1.5
_AGAIN_S = 0.05


class Absence:
    def __init__(self, site: Site, lease: Lease, reader: Reader, writer: Writer) -> None:
        self._site, self._stores, self._lease, self._reader = site, site.stores, lease, reader
        self._writer, self._lagging_until = writer, 0.0
        self.changes = FileChanges(site, writer)

    async def is_writer(self) -> bool:
        """Whether this site is. A lapse of the lease is no answer."""
        await self._lease.regain()
        state = self._lease.holder.state
        return bool(state and state.writer == self._site.name and state.promoted)

    async def knows_every_name(self) -> bool:
        """False while the other site may have saved files that this one has never heard of."""
        await self._lease.regain()
        return not (self._lease.holder.state and self._lease.holder.state.voids)

    async def is_lost(self, key: Key) -> bool:
        """Under the rules of a read: a site that is cut off, or has gone backwards, may not know of the loss."""
        await self._lease.regain()
        with asking_the_database():
            return bool((await self._reader.freshness.look_up(key, use_cache=False)).lost)

    async def is_contested(self, key: Key) -> bool:
        """Whether the name has another file than a lost one that is yet to be settled. A row that names it may have
        been saved with either, so it is judged as a link to the lost one is."""
        with asking_the_database():
            links = [Link(*lost) for lost in (await self._stores.shard(key).newest_losses([key])).items()]
            verdicts = await judge_links(self._stores, links, no_look)
        return any(verdict.awaits and verdict.is_replaced for verdict in verdicts.values())

    async def stays_taken(self, key: Key) -> bool:
        """Whether its file was lost or given up, and has been neither restored nor deleted. A row may still name it."""
        from siteswitch.adoption.tables import absence  # It loads the driver.

        with asking_the_database():
            if not (tables := self._stores.tables(key)):
                return False
            return await absence.stays_taken(tables, key) or (
                await absence.has_unmarked_tombstone(tables, key)
                and bool(await self._stores.findings_of([key], "given_up"))
            )

    async def lost_bodies(self, key: Key) -> dict[Version, bytes]:
        with asking_the_database():
            return await tables.lost_bodies(key) if (tables := self._stores.tables(key)) else {}

    async def head(self, key: Key) -> Head | None:
        """For a write's condition. It may be a tombstone."""
        with asking_the_database():
            return (await self._stores.heads([key])).get(key)

    async def note_unsettled(self, key: Key, owner: str) -> None:
        """The owner is a request that is about to save the key. It may remove it until it calls `forget_unsettled`."""
        from siteswitch.adoption.tables import absence

        with asking_the_database():
            if tables := self._stores.tables():
                await absence.note_unsettled(tables, key, owner)

    async def forget_unsettled(self, owner: str) -> None:
        from siteswitch.adoption.tables import absence

        with asking_the_database():
            if tables := self._stores.tables():
                await absence.forget_unsettled(tables, owner)

    async def owners(self, key: Key) -> set[str]:
        from siteswitch.adoption.tables import absence

        with asking_the_database():
            return await absence.owners(tables, key) if (tables := self._stores.tables()) else set()

    async def condemn(self, key: Key, owner: str, version: Version) -> bool:
        """Whether the owner may remove that version, since nobody has called `spare`."""
        from siteswitch.adoption.tables import absence

        with asking_the_database():
            tables = self._stores.tables()
            return tables is None or await absence.condemn(tables, key, owner, version)

    async def spare(self, key: Key, owner: str) -> Version:
        """Keeps the owner from removing the key. If it is too late for that, it returns the condemned version."""
        from siteswitch.adoption.tables import absence

        with asking_the_database():
            return await absence.spare(tables, key, owner) if (tables := self._stores.tables()) else 0

    async def store_again(self, key: Key, version: Version, body: Payload | None) -> None:
        """Under a new version. Unlike `put`, it keeps the row's data, which has an adopted file's headers."""
        with asking_the_database():
            revisions = await self._stores.revisions([(key, version)])
        if not revisions:
            raise Overtaken("The key has been written since.")
        await self._writer.write(Write(revisions[0], Condition(one_of=(version,))), body, carry=True)

    async def settle(self, key: Key, *, staged: bool = False) -> None:
        """For a key that a read did not find. Once this returns, the next read's "not found" can be believed.

        A `staged` file is deleted once another has its bytes, so for that it awaits all that came before the delete.
        """
        state, shard = self._lease.holder.state, self._stores.shard_index(key)
        if not (state and state.writer == self._site.name and state.is_promoted(shard)):  # Losses come with promotion.
            with asking_the_database():
                deleted_at = await self._deleted_at(key)
                await self._await_mark(key, "tombstones", deleted_at)  # An earlier transaction may have replaced it.
                await self._catch_up(key, deleted_at if staged else 0)
        if await self.is_lost(key):
            raise Missing(LOST)
        if await self._went_without_its_rows(key):
            raise Missing("A request that this site missed has deleted the file, and its rows have yet to be settled.")

    async def _went_without_its_rows(self, key: Key) -> bool:
        """A missed delete takes effect early in the rejoin, before the missed rows have even been listed."""
        if len(self._stores.cells) > 1:  # Adopted tables need a single shard.
            return False
        unlisted = self._lease.holder.state.voids if self._lease.holder.state else ()
        with asking_the_database():
            if not (voids := [*unlisted, *await self._stores.rows[0].voids()]):
                return False
            if not is_void(voids, deleted_at := await self._deleted_at(key)):
                return False
            return is_void(unlisted, deleted_at) or await is_named_by_an_unsettled_row(self._stores, key)

    async def _deleted_at(self, key: Key) -> Version:
        heard = [delete.version for delete, _ in self._lease.holder.remembered() if delete.key == key]
        return max([*heard, *(head.version for head in (await self._stores.heads([key])).values())], default=0)

    async def _catch_up(self, key: Key, at_least: Version) -> None:
        """Transactions reach the standby through the journal, ahead of the keys that were written before them."""
        from siteswitch.adoption.tables import absence

        if not (tables := self._stores.tables()):
            return
        mark = (await self._stores.marks([key]))["rows"]
        await self._await_mark(key, "rows", max(at_least, await absence.newest_transaction(tables, mark)))

    async def _await_mark(self, key: Key, lane: Lane, needed: Version) -> None:
        deadline = clock.now() + _ARRIVAL_S
        while (await self._stores.marks([key]))[lane] < needed:
            if clock.now() > deadline:  # For a while no read waits, since each would tie up a thread.
                self._lagging_until = clock.now() + 2 * _ARRIVAL_S
            if clock.now() < self._lagging_until:
                raise Missing("The file may be yet to arrive at this site.")
            await asyncio.sleep(_AGAIN_S)
