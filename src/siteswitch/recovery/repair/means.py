"""What every kind of repair works with: the sites that answer, the bodies that they can supply, and the write path."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Container, Iterable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property, partial
from typing import TypeVar

from msgspec import structs

from siteswitch.config import BodyStore
from siteswitch.guard.errors import ConditionFailed, GuardError, Overtaken, WrongSite
from siteswitch.guard.lease import Lease
from siteswitch.guard.write.writes import Receipt, Writer
from siteswitch.payload import Payload
from siteswitch.protocol.basis import intent_of
from siteswitch.protocol.journal import UNCONFIRMED, Intent
from siteswitch.protocol.keys import Condition, Head, Key, Result, Revision, Write
from siteswitch.protocol.salvage import is_salvaged
from siteswitch.protocol.versions import Version
from siteswitch.recovery.repair.noted_files import NotedFiles
from siteswitch.replication.downloads import Downloads
from siteswitch.replication.parcels import carried_bodies, carries
from siteswitch.replication.rendering import render
from siteswitch.replication.source import stranded_at_peer
from siteswitch.runtime.batcher import Batcher, runs_of
from siteswitch.runtime.tasks import Tasks, together
from siteswitch.site import Site
from siteswitch.site.wholeness import load_body
from siteswitch.stores.base import Rows, StoreError, Unreadable
from siteswitch.stores.limited import share_of
from siteswitch.stores.sharded import Stores

log = logging.getLogger(__name__)
T = TypeVar("T")
_RUN_BYTES = 4 << 20
_REPLAYS_AT_ONCE = 480


def runs_of_rows(items: Iterable[T], writes_of: Callable[[T], Iterable[Intent | Head]]) -> list[list[T]]:
    """Rows are read a few megabytes at a time. The size of their content is the only hint that both sites have."""

    def size(item: T) -> int:
        return sum(write.body.size for write in writes_of(item) if write.body and write.body.store == "content")

    return runs_of(items, size, _RUN_BYTES)


async def over(stores: Stores, head: Head | None, write: Write) -> Write:
    """Gives one of the harness's own writes the head that was inspected as its basis.

    It waives the losses above that head by name. None of them counts as replaced by it, so each keeps its finding.
    """
    basis = head.version if head else UNCONFIRMED
    lost = await stores.shard(write.revision.key).losses_above([(write.revision.key, basis)])
    # The head itself may be lost meanwhile.
    unmoved = None if not head else Condition(exists=False) if head.deleted else Condition(one_of=(basis,))
    return structs.replace(write, condition=unmoved, basis=basis, waived=tuple(loss.intent.version for loss in lost))


@contextlib.contextmanager
def repair_writer(site: Site) -> Iterator[Writer]:
    """Repairs are ordinary writes, through the guard's own write path."""
    scoped = replace(site, tasks=Tasks())
    try:
        yield Writer(scoped, Lease(scoped, ""), repairs=True)
    finally:
        scoped.tasks.cancel()


@dataclass(frozen=True)
class Means:
    site: Site
    writer: Writer
    peer: Stores | None
    """The other site's stores, if it has rejoined and answers."""
    give_up: bool = False
    early_from: tuple[str, ...] | None = None
    """See `Repair.early_from`."""
    written: list[Version] = field(default_factory=list)
    """The version of its newest write, if it has made any."""
    failures: list[str] = field(default_factory=list)
    """Why its last write that failed did so."""

    @property
    def everywhere(self) -> list[Stores]:
        return [self.site.stores, self.peer] if self.peer else [self.site.stores]

    @property
    def peer_stores(self) -> Container[str]:
        """The other site's stores that bodies may be taken from."""
        return set(self.peer.bodies) if self.peer else self.early_from or ()

    @cached_property
    def turns(self) -> dict[BodyStore, asyncio.Semaphore]:
        """For replays, which a store takes as it takes clients' writes. All cells replay at the same moment, and too
        many at a store that they share would time out there, and the clients' with them."""
        cells = len((stores := self.site.stores).cells)
        return {store: asyncio.Semaphore(round(_REPLAYS_AT_ONCE * share_of(store, cells))) for store in stores.bodies}

    async def write(self, write: Write, body: Payload | None, links: Sequence[Key] = ()) -> Receipt | None:
        """None if it should be tried again later."""
        try:
            receipt = await self.writer.write(write, body, links, carry=True)
        except Overtaken as error:
            raise ConditionFailed from error
        except (ConditionFailed, WrongSite):
            raise
        except GuardError as error:
            self.failures[:] = [str(error).rstrip(".")]
            return None
        self.written[:] = [max([receipt.version, *self.written])]
        return receipt

    async def preview(self, write: Write) -> None:
        """Raises `ConditionFailed` if the database would, before an intent and a copy of the body are spent on it."""
        cell = self.site.stores.cell(write.revision.key)
        with contextlib.suppress(StoreError):  # The write itself will then say what is wrong.
            if (await cell.rows.preview(write, self.writer.floors(cell.index))).result == Result.CONDITION_FAILED:
                raise ConditionFailed

    @cached_property
    def newest(self) -> Batcher[Key, Revision | None]:
        async def look(keys: list[Key]) -> list[Revision | None]:
            heads = await self.site.stores.heads(keys)
            found = await self.site.stores.revisions((key, head.version) for key, head in heads.items())
            return list(map({revision.key: revision for revision in found}.get, keys))

        return Batcher(self.site.tasks, look, at_once=2, size=100, sheds=True)

    @cached_property
    def copies(self) -> Batcher[Revision, None]:
        """Of stranded writes, into this site's rows."""

        async def copy_in(revisions: list[Revision]) -> list[None]:
            await self.site.stores.copy_in(revisions)
            return [None] * len(revisions)

        return Batcher(self.site.tasks, copy_in, at_once=2, size=50, weigh=lambda one: len(one.data), sheds=True)

    @cached_property
    def noted_files(self) -> NotedFiles:
        return NotedFiles(self.site.stores, self.everywhere)

    async def stranded(self, keys: Iterable[Key]) -> dict[Key, dict[Version, Revision]]:
        """At the sites that answer."""

        async def in_cell(rows: Rows, some: list[Key]) -> list[list[Revision]]:
            return await together([rows.stranded(some), *([stranded_at_peer(self.site, some)] if self.peer else [])])

        found: dict[Key, dict[Version, Revision]] = {}
        for parts in await self.site.stores.by_shard(keys, lambda key: key, in_cell):
            # A database's own row takes the place of a parcel's.
            for revision in sorted((revision for part in parts for revision in part), key=is_salvaged, reverse=True):
                found.setdefault(revision.key, {})[revision.version] = revision
        return found

    async def body_of(self, revision: Revision) -> Payload | None:
        """Rendered again if that gives the same bytes, which spares the link; else from whichever site has it. A replay
        has the bytes of the stranded write that it repeats, so those will do too."""
        if revision.body is None:
            return None
        if (rendered := self.render(revision)) and rendered.matches(revision.body):
            return rendered
        if stored := await self._stored(revision):
            return stored
        for other in (await self._stranded_of.submit(revision.key)).values():
            if (
                other.version != revision.version
                and other.body == revision.body
                and (body := await self._stored(other))
            ):
                return body
        return await self._from_a_parcel(revision)

    async def _from_a_parcel(self, revision: Revision) -> Payload | None:
        """Nothing is given up while a keeper has it. An early repair follows a report, which has asked them already."""
        stores = self.site.stores
        if self.early_from is not None or not carries(self.site):
            return None
        body = await self._parcels[stores.shard_index(revision.key)].submit(intent_of(revision))
        return body if body and revision.body and body.matches(revision.body) else None

    @cached_property
    def _parcels(self) -> list[Batcher[Intent, Payload | None]]:
        site = self.site
        return [
            Batcher(site.tasks, partial(carried_bodies, site, cell), at_once=2, size=50) for cell in site.stores.cells
        ]

    @cached_property
    def _stranded_of(self) -> Batcher[Key, dict[Version, Revision]]:
        async def look(keys: list[Key]) -> list[dict[Version, Revision]]:
            found = await self.stranded(dict.fromkeys(keys))
            return [found.get(key, {}) for key in keys]

        return Batcher(self.site.tasks, look, at_once=4)

    async def _stored(self, revision: Revision) -> Payload | None:
        assert revision.body
        try:
            held = await load_body(self.site.stores, (revision.key, revision.version), revision.body)
        except Unreadable:
            if payload := await self._from_peer(revision):
                return payload
            raise  # It may be whole, so nothing may be given up for want of it.
        return held or await self._from_peer(revision)

    async def _from_peer(self, revision: Revision) -> Payload | None:
        assert revision.body
        return await self._downloads.get(revision) if revision.body.store in self.peer_stores else None

    @cached_property
    def _downloads(self) -> Downloads:
        return Downloads(self.site)

    def render(self, revision: Revision) -> Payload | None:
        try:
            return render(self.site.config, revision)
        except Exception:  # The application's code must not stop the repair.
            log.exception("%s %r cannot be rendered", *revision.key)
            return None
