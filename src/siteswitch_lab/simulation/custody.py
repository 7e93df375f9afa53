"""Rules that hold whatever the stores have lost. They go by what truly committed, not by the harness's records."""

from collections.abc import Iterable, Iterator, Sequence

from siteswitch.protocol import operations
from siteswitch.protocol.journal import UNCONFIRMED, Fate
from siteswitch.protocol.keys import Revision, Write
from siteswitch.protocol.requests import choosing
from siteswitch.protocol.salvage import is_salvaged
from siteswitch.protocol.transactions import is_row
from siteswitch.protocol.versions import Version, show
from siteswitch_lab.simulation.clients import Attempt, Record
from siteswitch_lab.simulation.operator import Command
from siteswitch_lab.simulation.storage import SiteStorage
from siteswitch_lab.simulation.stores.rows import MemoryRows
from siteswitch_lab.simulation.world import World

_RULE = "custody"


class Custody:
    def __init__(self, world: World, record: Record, commands: Sequence[Command]) -> None:
        self._world, self._storage, self._record, self._commands = world, world.storage, record, commands
        self._storage.on_release = self._judge_release
        world.on_erasure = self._judge_erasure
        self._lost_at = self._storage.lost_at
        self._storage.on_loss = lambda version: self._lost_at.setdefault(version, world.journal_end())

    def _judge_erasure(self, versions: Iterable[Version]) -> None:
        """A keeper has erased these parcels."""
        held = [disk.shelf.parcels for disk in self._world.disks.values()]
        last = {version for version in versions if not any(version in parcels for parcels in held)}
        carried = (one for one in self._record.attempts if one.carried and one.outcome == "acknowledged")
        for version in sorted(last.intersection(one.version for one in carried) if last else ()):
            if (write := self._storage.committed.get(version)) and self._needs_its_parcel(write.revision):
                what = f"{write.revision.key[1]} {show(version)}"
                self._world.events.offend(_RULE, f"the keepers erased the last copy of {what}")

    def _needs_its_parcel(self, put: Revision) -> bool:
        """No site holds it, and the writer never has. Its store may lose one just after its watermark was read."""
        storage, sites = self._storage, self._world.members.values()
        state = self._world.state()
        if state and self._has_had(storage.sites[state.writer], put):
            return False
        if any(self._holds(site, put) for site in sites):
            return False
        later = (write.revision for version, write in storage.committed.items() if version > put.version)
        replaced = any(one.key == put.key for one in later) or any(
            key == put.key and version > put.version for key, version in storage.tombstones
        )
        return not (replaced or storage.states_of.get(put.version, set()) & {"given_up", "discarded"})

    @staticmethod
    def _holds(site: SiteStorage, put: Revision) -> bool:
        tables = site.shard(put.key).tables
        has_body = not put.body or (put.key, put.version) in site.bodies[put.body.store].objects
        return has_body and (put.version in tables.revisions or put.version in tables.stranded)

    @staticmethod
    def _has_had(site: SiteStorage, put: Revision) -> bool:
        has_row = site.shard(put.key).newest_held.get(put.key, 0) >= put.version
        bodies = site.bodies[put.body.store] if put.body else None
        return has_row and (not bodies or (put.key, put.version) in bodies.objects.keys() | bodies.vanished.keys())

    def _judge_release(self, site: str, version: Version) -> None:
        """A site is about to drop its stranded copy of this write."""
        write = self._storage.committed.get(version)
        if write and self._is_an_untold_parcel(write.revision):
            return
        if write and not (self._has_ended(write.revision) or self._repeats_an_applied_try(write)):
            what = f"{write.revision.key[1]} {show(version)}"
            self._world.events.offend(_RULE, f"{site} dropped the stranded write {what}, which had not ended")

    def _is_an_untold_parcel(self, put: Revision) -> bool:
        """A restore took its row, so only its parcel is left. It had to wait for its outcome, and got no answer."""
        if self._has_fate(put, Fate.COMMITTED):
            return False  # Only its answer was lost.
        shards = {name: one.shard(put.key) for name, one in self._storage.sites.items()}
        copies = (table.get(put.version) for s in shards.values() for table in (s.tables.revisions, s.tables.stranded))
        tries = [one for one in self._record.attempts if (one.change.key, one.change.data) == (put.key, put.data)]
        return (
            all(map(is_salvaged, filter(None, copies)))
            and put.version in shards[self._storage.committed_at[put.version]].taken
            and bool(tries)
            and not any(one.outcome == "acknowledged" or one.change.may_be_early(self._world.layout) for one in tries)
        )

    def _repeats_an_applied_try(self, resend: Write) -> bool:
        """It committed ahead of its own first try, which the failover then applied from the journal, and kept."""
        kept = (v for v in self._storage.applied - self._storage.ever_lost if v < resend.revision.version)
        return bool(resend.request) and any(self._storage.committed[v].request == resend.request for v in kept)

    def _has_ended(self, write: Revision) -> bool:
        if is_row(write.key) and not any(one.must_last and write in one.revisions for one in self._world.transactions):
            return True  # It was neither shown nor acknowledged.
        if self._was_refused(write):
            return True
        for one in self._world.transactions:
            if one.built_on.get(write.key, 0) >= write.version and any(
                row.key == write.key and row.version in self._storage.committed for row in one.revisions
            ):
                return True  # A transaction that had seen it has replaced it.
        later = [w.revision for v, w in self._storage.committed.items() if v > write.version]
        later = [revision for revision in later if revision.key == write.key]
        first = self._storage.first_try(write.version)
        return (
            any(key == write.key and version > first for key, version in self._storage.tombstones)
            or any(self._replaces(write, other) and self._is_safe(other) for other in later)
            or self._was_let_go(write)
        )

    def _was_refused(self, write: Revision) -> bool:
        """Its database went back to before it, the journal says that it never happened, and nobody was told it had."""
        told = any(one.outcome == "acknowledged" and one.version == write.version for one in self._record.attempts)
        return not told and self._has_fate(write, Fate.REFUSED)

    def _has_fate(self, write: Revision, fate: Fate) -> bool:
        entries = (entry for disk in self._world.disks.values() for entry in disk.entries(write.version))
        return any((write.version, fate) in entry.records().fates for entry in entries)

    def _replaces(self, write: Revision, later: Revision) -> bool:
        """It is the same write again, or was made on top of it, or its site made it with no other site's write between
        and had not lost it."""
        if self._storage.made_over.get(later.version) == write.version:
            return True
        if self._first_version(later.version) < write.version and later.data != write.data:
            return False
        sites = self._storage.committed_at
        between = (site for version, site in sites.items() if write.version < version <= later.version)
        unseen = write.version in self._storage.made_without.get(later.version, ())
        return later.data == write.data or (not unseen and all(site == sites[write.version] for site in between))

    def _first_version(self, version: Version) -> Version:
        """A replay's author saw nothing above the write that it repeats."""
        write = self._storage.committed.get(version)
        return write.origin if write and write.origin > UNCONFIRMED else version

    def _is_safe(self, later: Revision) -> bool:
        """A replay counts once each site that is kept has held it. A write that was lost is judged in its own turn."""
        state = self._world.state()
        if not (state and self._storage.committed[later.version].origin):
            return True
        kept = [site for name, site in self._world.members.items() if state.sites[name].standing != "abandoned"]
        return all(site.shard(later.key).newest_held.get(later.key, 0) >= later.version for site in kept)

    def _was_let_go(self, write: Revision) -> bool:
        """By an operator, whose choice its finding records. Or that has ended in favour of a discarded conflict."""
        orders = [command.order for command in self._commands if not command.order.dry_run]
        chosen = any(isinstance(order, operations.Resolve) and order.key == write.key for order in orders)
        given_up = any(isinstance(order, operations.Reconcile) and order.give_up_on for order in orders)
        states = self._storage.states_of.get(write.version, set())
        declined = "discarded" in states or ("removed" in states and self._went_with_a_conflict(write))
        return (chosen and (declined or states >= {"conflict", "restored"})) or (given_up and "given_up" in states)

    def _went_with_a_conflict(self, write: Revision) -> bool:
        """That was its own later replay, or else it was the operator's earlier choice of that conflict."""
        copies = () if write.deleted or is_row(write.key) else self._storage.copies.get((write.key, write.data), ())
        request = self._storage.committed[write.version].request
        discarded = (version for version, states in self._storage.states_of.items() if "discarded" in states)
        return any((one > write.version and one in copies) or request == choosing(one) for one in discarded)

    def offences(self) -> Iterator[tuple[str, str]]:
        yield from self._replays_cross_nothing()
        yield from self._guesses_cross_nothing()
        yield from self._all_are_accounted_for()

    def _replays_cross_nothing(self) -> Iterator[tuple[str, str]]:
        for version, beneath in self._storage.made_over.items():
            if (first := self._first_version(version)) < self._storage.first_try(beneath) and beneath < version:
                yield _RULE, f"{show(version)} replayed {show(first)} over the later write {show(beneath)}"

    def _guesses_cross_nothing(self) -> Iterator[tuple[str, str]]:
        """A conditional delete that never committed removes no put that it did not expect, unless that was lost.

        A release up to 0.5.0 could acknowledge a put with no outcome in the journal. That one must become a conflict.
        """
        lines = [line for site in self._storage.sites.values() for line in site.findings(each=True)]
        untold = {line.stranded for line in lines if line.finding == "maybe_lost"}
        guessed = [one for v, one in self._storage.applied_deletes.items() if v not in self._storage.committed]
        for delete in (delete for delete in guessed if delete.expected):
            for put in self._record.attempts:
                crossed = put.change.key == delete.key and delete.expected < put.version < delete.version
                was_lost = self._lost_at.get(put.version, delete.version) < delete.version
                if crossed and not put.change.deleted and not was_lost and put.version not in untold:
                    yield _RULE, f"the delete {show(delete.version)} never committed, yet removed {show(put.version)}"

    def _all_are_accounted_for(self) -> Iterator[tuple[str, str]]:
        """At the end, each acknowledged put is served, was replaced or deleted, or has a line that says what became of
        it. A shard that serves nothing has yet to give its account."""
        if not (state := self._world.state()) or state.failover:
            return
        site = self._storage.sites[state.writer]
        orders = [(command.start, command.order) for command in self._commands]
        # Going on from a backup gives up, unlisted, whatever came after it.
        since = max(
            (at for at, order in orders if isinstance(order, operations.Failover) and order.accept_backup), default=0
        )
        for attempt in (attempt for attempt in self._record.attempts if attempt.start >= since):
            rows = site.shard(attempt.change.key)
            is_put = attempt.outcome == "acknowledged" and not attempt.change.deleted
            if is_put and rows.serves() and not self._is_accounted_for(attempt, rows, state.writer):
                what = f"#{attempt.change.number} ({attempt.change.key[1]} {show(attempt.version)})"
                yield _RULE, f"{what} was acknowledged, is not served, and no line says what became of it"

    def _is_accounted_for(self, attempt: Attempt, rows: MemoryRows, writer: str) -> bool:
        key, data, storage = attempt.change.key, attempt.change.data, self._storage
        writes = [write.revision for write in storage.committed.values() if write.revision.key == key]
        own = {write.version for write in writes if write.data == data}
        if (head := rows.head(key)) and head.version in own:
            return True
        later = [self._first_version(write.version) for write in writes if write.version not in own]
        first = storage.first_try(attempt.version)
        if any(version > first for version in (*later, *(v for k, v in storage.tombstones if k == key))):
            return True
        lines = [line for line in storage.sites[writer].findings(each=True) if line.version in own]
        return any(line.state in ("open", "conflict", "given_up", "discarded") for line in lines)
