"""A full copy, for a store whose mark is older than the journal: it is new, was wiped, or was away too long.

The mark stays low until the copy is done, so the site cannot become the writer meanwhile. The copy only adds: whatever
the source lacks is left alone. What a store has already is not sent again, so a copy that was cut short goes on.
"""

import logging
from collections.abc import AsyncIterator, Iterable
from functools import partial

from msgspec import Struct, json

from siteswitch.config import BodyStore
from siteswitch.network.calls import Unreachable
from siteswitch.protocol.cases import DAMAGE
from siteswitch.protocol.journal import Intent, Lane, State
from siteswitch.protocol.keys import Head, Key, Revision
from siteswitch.protocol.ledger import Ledger
from siteswitch.protocol.messages.scribes import Distrust
from siteswitch.protocol.naming import shard_name
from siteswitch.protocol.transactions import is_row
from siteswitch.protocol.trust import Record
from siteswitch.protocol.versions import NEWER_THAN_ANY, ORIGIN, Version
from siteswitch.protocol.voids import is_void
from siteswitch.replication.bodies import body_size
from siteswitch.replication.conflicts import copy_conflicts
from siteswitch.replication.losses import set_aside, take_refusals
from siteswitch.replication.one_life import OneLife
from siteswitch.replication.parcels import carries, put_back_carried
from siteswitch.replication.progress import Tally
from siteswitch.replication.transfer import Wanted
from siteswitch.replication.trust import watch
from siteswitch.replication.trust.abandoned import Range, abandoned_ranges
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.limiter import Priority
from siteswitch.runtime.tasks import together
from siteswitch.scrub.bodies import Damage, compare_names, unlisted
from siteswitch.scrub.listing import sharing
from siteswitch.scrub.mend import can_fetch, fetch, mend
from siteswitch.scrub.moot import moot_among
from siteswitch.scrub.walk import Job, Unsettled, begin, operation_in_force, pages
from siteswitch.site import Site
from siteswitch.site.losses import pages_of_losses
from siteswitch.site.snapshot import Snapshot
from siteswitch.stores.base import Rows
from siteswitch.stores.cell import Cell
from siteswitch.stores.sharded import cache_name

log = logging.getLogger(__name__)
_PAGE = 5_000
_PAGES_TO_A_STAGE = 20
_ACCEPTED = "accepted backup"
_CURSOR = "full copy"


async def full_copy(site: Site, lane: Lane, shard: int, tally: Tally) -> None:
    cell, start = site.stores.cells[shard], site.journal.tip.start
    record = await cell.rows.record()
    if min(record.marks[lane]) >= start:
        return
    if lane == "rows" or (lane == "tombstones" and min(record.marks["rows"]) >= start):
        incarnation = await watch.begin_copy(cell, "rows")
        await watch.finish_copy(cell, "rows", incarnation, await _copy_rows(site, cell, tally))
        return
    mark = record.mark("rows")
    if lane == "tombstones" or mark < max(start, site.journal.state.sites[site.name].required.get(lane, 0)):
        return  # The rows come first, since they say what else there must be.
    incarnation = await watch.begin_copy(cell, lane)
    if lane == "cache":
        homes = (node for node in range(len(site.stores.caches)) if shard in site.stores.cells_cached_at(node))
        await together(site.journal.amend(Distrust(site.name, cache_name(node))) for node in homes)
    elif lane in cell.bodies:
        log.warning("checking all of %s's %s", shard_name(shard), lane)
        await _copy_bodies(site, cell, lane, mark, tally)
    await watch.finish_copy(cell, lane, incarnation, mark)


async def _copy_bodies(site: Site, cell: Cell, store: BodyStore, through: Version, tally: Tally) -> None:
    if site.journal.state.failover:
        raise Unsettled("a failover is under way")
    job = Job(site, cell.at(Priority.RECOVERY), operation_in_force(site), through, site.journal.tip.last)

    async def wanted() -> AsyncIterator[list[Wanted]]:
        async for heads in unlisted(job, store):
            yield [Wanted.body(head) for head in heads]

    async def mend_all(job: Job, damage: Damage) -> None:
        if failed := (await mend(job, damage)).failed:
            raise Unreachable(f"{len(failed)} bodies, such as that of {failed[0].key!r}, could not be copied")

    async def count() -> None:
        """The copy's own walk goes only as fast as the link, so a second one runs ahead to tell how much is left."""
        async for heads in unlisted(job, store):
            tally.add(len(heads), sum(map(body_size, heads)))
        tally.counted = True

    if can_fetch(job):
        counting = site.tasks.spawn(count())
        try:
            if await fetch(job, wanted(), partial(_note, tally)):
                job.listed_after = max(site.journal.tip.last, job.listed_after + 1)
        except FAULTS:
            await _take_from_keepers(job, store)
            raise
        finally:
            counting.cancel()
        await copy_conflicts(theirs := site.peer.cells[cell.index], theirs, site.stores, [store])
    # What is left is corrupt, lies beneath a removal in the content store, or is at neither site.
    async for _ in compare_names(job, store, "", mend_all):
        pass
    # Bodies from before the copy may have lost their rows, and their places in the removal queue.
    for index in sharing(site, cell, store):
        await begin(site.stores.rows[index], "strays", store)


async def _take_from_keepers(job: Job, store: BodyStore) -> None:
    """The copy waits for a store that does not answer, but the carried bodies need not."""
    if carries(job.site):
        try:
            await job.site.peer.cells[job.cell.index].bodies[store].beacon()
        except FAULTS:
            async for heads in unlisted(job, store):
                await put_back_carried(job.site, job.cell, heads)


def _note(tally: Tally, copied: list[Wanted]) -> None:
    tally.finish(len(copied), sum(item.size for item in copied))


async def _copy_rows(site: Site, cell: Cell, tally: Tally) -> Version:
    """Returns how far they are whole."""
    state, start, life = site.journal.state, site.journal.tip.start, (await cell.rows.record()).life
    accepted = (await cell.rows.bookmarks()).get(_ACCEPTED)
    if accepted == _acceptance(life, with_peer=False):
        return start
    mark = (theirs := await site.peer.rows[cell.index].record()).mark("rows")
    if mark < ORIGIN and site.name == site.config.first_writer and await _has_never_written(site):
        return ORIGIN  # Nothing has ever been written, and the first writer's rows are the truth.
    is_whole = mark >= start and state.sites[site.peer_name].standing == "member"
    if not is_whole and accepted != _acceptance(life, with_peer=True):
        way_out = f", and this database is older than the journal. Restore a later backup, or {_way_out(state)}"
        if mark >= start and state.sites[site.peer_name].standing != "abandoned":
            raise Unreachable(f"this database is older than the journal, and waits for {site.peer_name} to rejoin")
        raise Unreachable(f"{site.peer_name} has no whole copy of the rows to give{way_out if state.intents else ''}")
    return max(await _take_rows(site, OneLife(cell, life).cell, theirs, tally), start)


async def _has_never_written(site: Site) -> bool:
    """The journal has every intent that there ever was, and each was refused. Release 0.6.0 granted some too early."""
    journal, intents, refused = site.journal, site.journal.state.intents, 0
    if intents and journal.tip.start <= ORIGIN:
        ledger = Ledger(journal.tip.start)
        async for batch in journal.replay(ledger, journal.tip.last):
            if batch.committed or batch.transactions or batch.losses:
                return False
            refused += len(batch.refused)
    return refused >= intents


def _way_out(state: State) -> str:
    return f"give up the writes and deletes between the two with `failover --to {state.writer} --accept-backup`"


def _acceptance(life: str, *, with_peer: bool) -> str:
    return f"{life} {'with' if with_peer else 'without'} the other site's"


async def accept_backup(rows: Rows, life: str, *, with_peer: bool) -> None:
    """The operator's word that this database, with whatever the other site's has, is to count as a full copy."""
    await rows.set_bookmark(_ACCEPTED, _acceptance(life, with_peer=with_peer))


class _Reached(Struct):
    """The rows up to this key are here as they were at the mark. The journal has the rest of their writes."""

    mark: Version
    key: Key | None = None


async def _take_rows(site: Site, cell: Cell, theirs: Record, tally: Tally) -> Version:
    """Returns the source's mark when the copy first began."""
    rows, source, mark = cell.rows, site.peer.rows[cell.index], theirs.mark("rows")
    log.warning("copying %s from %s", shard_name(cell.index), site.peer_name)
    voids = sorted({*site.journal.state.voids, *await source.voids()})
    abandoned = await abandoned_ranges(site, rows, voids)
    stored = (await rows.bookmarks()).get(_CURSOR)
    reached = json.decode(stored, type=_Reached) if stored else _Reached(0)
    voided = abandoned or is_void(voids, reached.mark)
    if voided or not site.journal.tip.start <= reached.mark <= mark:
        await rows.set_bookmark(_CURSOR, "")
        await _take_records(site, cell, theirs, voids, abandoned)
        reached = _Reached(mark)
    decided, mark, remaining = _decided(site, mark), reached.mark, _pages_to_the_end(source, reached.key)

    async def stage() -> AsyncIterator[list[Wanted]]:
        nonlocal decided
        for _ in range(_PAGES_TO_A_STAGE):
            if not (page := await anext(remaining, None)):
                return
            heads = [head for head in page if head.version <= mark or not is_row(head.key)]
            # The journal may yet take an undecided write out, and its key then needs the revisions beneath it.
            undecided = await _histories(source, [head for head in heads if head.version > decided])
            decided = _decided(site, (await _expect_lasting(source, theirs)).mark("rows"))
            await rows.copy_in(undecided)
            await rows.copy_in(await _tombstones(source, heads))
            # Adopted rows come as they were at the mark. Later transactions may be undecided, and are in the journal.
            await rows.copy_in(await _histories(source, set(page).difference(heads), mark))
            live = [head for head in heads if not head.deleted]
            held = await rows.holds([(head.key, head.version) for head in live])  # The copy may have been cut short.
            reached.key = page[-1].key
            yield [Wanted.row(head) for head in live if head.version not in held]

    while True:
        before = reached.key
        await fetch(Job(site, cell, DAMAGE, mark), stage(), partial(_note, tally))
        await _expect_lasting(source, theirs)
        await rows.set_bookmark(_CURSOR, "" if reached.key == before else json.encode(reached).decode())
        if reached.key == before:
            return mark


def _decided(site: Site, mark: Version) -> Version:
    """No write up to here will be taken out, given the source's mark. A guest's source is only one of two sites that
    may take over, and a failover to the other takes out what that one lacks."""
    state = site.journal.state
    if site.name in state.sites:
        return mark
    return min(mark, *(max(member.verified, site.journal.tip.start) for member in state.sites.values()))


async def _pages_to_the_end(source: Rows, after: Key | None) -> AsyncIterator[list[Head]]:
    """A short page has the last of the keys that existed at the mark. While keys keep rising, none is ever empty."""
    async for page in pages(source, after, _PAGE):
        yield page
        if len(page) < _PAGE:
            return


async def _take_records(site: Site, cell: Cell, before: Record, voids: list[Range], abandoned: list[Range]) -> None:
    """The losses, the void ranges, the conflicts' rows, the refusals and the requests."""
    rows, source = cell.rows, site.peer.rows[cell.index]
    async for losses in pages_of_losses(source, _PAGE):
        await set_aside(site.stores, losses)
        await rows.release(await moot_among(site, source, losses))
    for above, below in voids:  # After the losses, which keep their stranded writes.
        if (above, below) in abandoned:
            await rows.erase(above, below)
        await rows.void(above, below)
    await copy_conflicts(theirs := site.peer.cells[cell.index], theirs, site.stores, ())
    await take_refusals(site, rows, source, _PAGE)
    request = b""
    while requests := await source.requests(request, 10 * _PAGE):
        await _expect_lasting(source, before)
        # Each keeps its write's version, so that it is forgotten if that write turns out to be lost.
        await rows.apply([Intent(("", ""), v, request=hashed, origin=answer) for hashed, v, answer in requests])
        request = requests[-1][0]


async def _expect_lasting(source: Rows, before: Record) -> Record:
    """Of all that has been read from it. A commit can show before its replica has it, and a takeover then undoes it."""
    await source.holds([(("", ""), ORIGIN)])  # It answers only once all that is visible is durable.
    (record,) = await Snapshot((source.record, before)).confirm("the other site's")
    return record


async def _tombstones(source: Rows, heads: list[Head]) -> list[Revision]:
    """One that is its key's head is copied as it is, since it may be a give-up's."""
    own = {one.version: one for one in await source.revisions([head.version for head in heads if head.deleted])}
    return [own.get(h.last_delete) or Revision(h.key, h.last_delete, deleted=True) for h in heads if h.last_delete]


async def _histories(source: Rows, heads: Iterable[Head], through: Version = NEWER_THAN_ANY) -> list[Revision]:
    keys = sorted(head.key for head in heads)
    return await source.revisions(await source.versions_of(keys, through)) if keys else []
