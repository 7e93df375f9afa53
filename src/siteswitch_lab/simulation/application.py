"""An application with an adopted table. Its transactions share rows, delete them, and build on what they have read."""

import asyncio
import contextlib
import random
from collections.abc import Awaitable, Callable, Iterator, Sequence

from siteswitch.adoption.connections import carrying
from siteswitch.guard import Guard, OutcomeUnknown, Refused
from siteswitch.protocol.cases import LOST, newest_by_key
from siteswitch.protocol.holes import is_hole
from siteswitch.protocol.journal import Placement
from siteswitch.protocol.keys import Key, Revision
from siteswitch.protocol.lost_writes import superseded_by
from siteswitch.protocol.versions import Version, epoch_of, show
from siteswitch.runtime.faults import FAULTS
from siteswitch.stores.base import Floors
from siteswitch_lab.simulation.stores.rows import MemoryRows
from siteswitch_lab.simulation.transaction import Transaction
from siteswitch_lab.simulation.world import Gone, World

KIND = "table:rows"
_NAMES = [f"row-{number}" for number in range(12)]
_PER_SECOND = 4
_PATIENCE_SECONDS = 20.0
_LOOK_SECONDS = 0.05
_LOCK_SECONDS = 0.01


async def transact(
    world: World,
    web: str,
    names: Sequence[str],
    *,
    deletes: int = 0,
    reads: Sequence[str] = (),
    tells: bool = True,
    partial: bool = False,
    breaks_after: float | None = None,
) -> Transaction:
    """The first `deletes` of its rows are deleted. Its connection `breaks_after` it has held their locks that long."""
    site = world.nodes[web][0]
    database, number = world.storage.sites[site].rows[0], next(world.storage.backends)
    while not database.backends.begin(backend := f"backend {number}", {(KIND, name) for name in names}):
        await asyncio.sleep(_LOCK_SECONDS)
    heads = {(KIND, name): database.head((KIND, name)) for name in (*names, *reads)}
    rows = [(KIND, name, b"" if index < deletes else b"secret %d" % number) for index, name in enumerate(names)]
    built_on = {key: head.version if head else 0 for key, head in heads.items()}
    placement = Placement(backend, database.backends.placings, partial)
    transaction = Transaction(world.storage.connect(site).rows[0], rows, built_on, placement, tells)
    world.transactions.append(transaction)
    if breaks_after is not None:
        world.loop.call_later(breaks_after, database.backends.end, backend)
    with contextlib.suppress(OutcomeUnknown, Gone):
        try:
            if guard := world.services.get(web):
                await world.ask(web, _commit(transaction, guard), _PATIENCE_SECONDS)
                transaction.outcome = "acknowledged"
        except (Refused, *FAULTS):
            transaction.outcome = "refused"
    database.backends.end(backend)
    return transaction


async def _commit(transaction: Transaction, guard: Guard) -> None:
    async def on_loop(step: Callable[[carrying.Transactions], Awaitable[object]]) -> object:
        if transaction.has_ended and not transaction.tells:
            raise OutcomeUnknown("Its process has fallen silent.")
        return await step(guard.transactions)

    await carrying.carry(transaction, transaction.rows, on_loop)


async def run_application(world: World) -> None:
    """Adopted tables need a single shard."""
    dice, asked = world.dice("application"), []
    if world.layout.shards > 1 or dice.random() < 0.5:
        return
    carrying.SMALL_ROWS, carrying.PIECE_BYTES = 3, 64  # So that some count as large. The run has its own process.
    asked.append(asyncio.create_task(watch_tables(world)))
    while True:
        await asyncio.sleep(dice.expovariate(_PER_SECOND))
        if state := world.state():
            asked.append(
                asyncio.create_task(_any_transaction(world, dice.choice(world.named(state.writer, "web")), dice))
            )


async def _any_transaction(world: World, web: str, dice: random.Random) -> None:
    read, *names = dice.sample(_NAMES, dice.randint(2, 5))
    deletes, tells, partial = int(dice.random() < 0.2), dice.random() < 0.9, dice.random() < 0.1
    breaks_after = dice.uniform(0, 0.1) if dice.random() < 0.1 else None
    options = {"tells": tells, "partial": partial}
    await transact(world, web, names, deletes=deletes, reads=[read], breaks_after=breaks_after, **options)


async def watch_tables(world: World) -> None:
    """At every moment, a site that serves shows whole transactions, and a writer all those of earlier epochs."""
    sound: dict[str, object] = {}
    """What each site's tables were when they last passed."""
    while True:
        await asyncio.sleep(_LOOK_SECONDS)
        if not (state := world.state()):
            continue
        voids = {*state.voids, *world.storage.voids()}
        for name, site in world.storage.sites.items():
            rows, known = site.rows[0], state.sites[name]
            if known.standing != "member" or not rows.serves_tables(Floors(max(known.floor, 1), known.owed(0))):
                continue
            writes = rows.tables.writable and state.writer == name and state.epoch == rows.tables.epoch
            answered = sum(one.must_last for one in world.transactions) if writes else 0
            seen = [rows.head((KIND, row)) for row in _NAMES], len(rows.tables.losses), state.epoch, writes, answered
            if sound.get(name) == seen:
                continue
            faults = list(_broken(world, rows))
            if writes:
                faults += [(r.key, r.version, w) for r, w in _lacking(world, rows) if epoch_of(r.version) < state.epoch]
            sound[name] = None if faults else seen
            for key, version, why in faults:
                excused = _is_unknowable(world, rows, voids, version) or _is_given_up(world, rows, key, version)
                if not (excused or (name != state.writer and _awaits_a_delete(world, rows, key, version))):
                    return world.events.offend("whole_transactions", f"at {name}, {why}")


def _is_unknowable(world: World, rows: MemoryRows, voids: set[tuple[Version, Version]], version: Version) -> bool:
    """A failover that too few places answered could not know of it, or has set it aside for want of its outcome."""
    if version not in rows.tables.losses:
        return any(above < version < below for above, below in voids)
    own = (one.decided_by for one in world.transactions if any(row.version == version for row in one.revisions))
    decided_by = next(own, version)
    return any(version < below and above < decided_by for above, below in voids)


def _awaits_a_delete(world: World, rows: MemoryRows, key: Key, version: Version) -> bool:
    """A full copy brings no row that has been deleted since. Readers know of that delete, and wait for it."""
    applied = max(version, min(rows.tables.marks["tombstones"]))
    return bool(rows.restores) and any(at == key and later > applied for at, later in world.storage.tombstones)


def _is_given_up(world: World, rows: MemoryRows, key: Key, version: Version) -> bool:
    """Or a restore took it, its line ended as replaced by a later row, and the operator has declined that very row."""
    lines = [line for site in world.storage.sites.values() for line in site.findings(each=True) if line.key == key]
    own = [line for line in lines if line.version == version]
    if any(line.state == "given_up" for line in own):
        return True
    declined = {superseded_by(line.version).note for line in lines if line.state == "discarded"}
    taken = any(site.rows[0].lost_to_a_restore(version) for site in world.storage.sites.values())
    went_with_it = any(line.state == "removed" and line.note in declined for line in own)
    return went_with_it and taken and version in rows.tables.losses


def _has(world: World, rows: MemoryRows, key: Key, version: Version) -> bool:
    if not version or not (head := rows.head(key)):
        return not version
    if version not in rows.tables.losses:
        return head.version >= version
    if not is_hole(rows.tables.losses[version].intent):
        return False
    # A repair has written it again, or a transaction that had seen it has replaced it, or either has happened to that.
    committed = world.storage.committed
    later = [v for v, write in committed.items() if write.origin == version]
    later += [r.version for t in world.transactions for r in t.revisions if r.key == key and t.built_on[key] == version]
    return any(v in committed and _has(world, rows, key, v) for v in later)


def _broken(world: World, rows: MemoryRows) -> Iterator[tuple[Key, Version, str]]:
    """The rows that are older than a transaction that the table shows had left them, or had seen them."""
    shown = {head.version for name in _NAMES if (head := rows.head((KIND, name)))}
    for transaction in world.transactions:
        if any(revision.version in shown for revision in transaction.revisions):
            first = show(transaction.revisions[0].version)
            for key, version in (*transaction.built_on.items(), *((r.key, r.version) for r in transaction.revisions)):
                if not _has(world, rows, key, version):
                    yield key, version, f"transaction {first} is kept without {key[1]} {show(version)}"


def _lacking(world: World, rows: MemoryRows) -> Iterator[tuple[Revision, str]]:
    for transaction in world.transactions:
        for revision in transaction.revisions if transaction.must_last else ():
            if not _has(world, rows, revision.key, revision.version):
                yield revision, f"{revision.key[1]} {show(revision.version)} was shown, and is not there"


def _was_replaced(world: World, rows: MemoryRows, key: Key, version: Version) -> bool:
    """By the next transaction that was kept, if that had seen it. One that began after the loss is a lost update."""
    seen = {r.version: one.built_on[key] for one in world.transactions for r in one.revisions if r.key == key}
    kept = (v for v in seen if v > version and v in world.storage.committed and v not in rows.tables.losses)
    following = min(kept, default=0)
    return bool(following) and epoch_of(following) == epoch_of(version) and seen[following] >= version


def _lost_updates(world: World, listed: dict[Key, Version]) -> Iterator[str]:
    """A later head proves nothing of a row that was shown, unless its transaction had seen that row."""
    lost = {version for site in world.storage.sites.values() for version in site.rows[0].tables.losses}
    rows = [(row, one) for one in world.transactions if one.must_last for row in one.revisions]
    newest: dict[Key, tuple[Version, Placement | None]] = {}
    for row, transaction in sorted(rows, key=lambda pair: pair[0].version):
        if row.version not in lost:
            before, whose = newest.get(row.key, (0, None))
            if whose != transaction.placement and before > max(transaction.built_on[row.key], listed.get(row.key, 0)):
                yield f"{row.key[1]} {show(row.version)} replaced {show(before)} without having seen it"
            newest[row.key] = row.version, transaction.placement


def offences(world: World, gone: set[Version]) -> Iterator[str]:
    """Once all has settled. Only a void range or a restore can cost a transaction, each those that it touches, and
    never unlisted, unless it is `gone` with the only whole rows. The sites then wait for `--accept-backup`."""
    state, sites = world.state(), world.storage.sites
    if not state or not world.transactions:
        return
    findings = [
        f for site in sites.values() for f in site.findings(each=True) if f.key[0] == KIND and f.finding in LOST
    ]
    listed, voids = newest_by_key(findings), {*state.voids, *world.storage.voids()}

    def is_touched(version: Version) -> bool:
        databases = (site.rows[0] for site in sites.values())
        return any(rows.lost_to_a_restore(version) or _is_unknowable(world, rows, voids, version) for rows in databases)

    for name, site in world.members.items():
        rows = site.rows[0]
        for key, version, why in (*_broken(world, rows), *((r.key, r.version, w) for r, w in _lacking(world, rows))):
            is_accounted = version <= listed.get(key, 0) or _was_replaced(world, rows, key, version)
            if not ((is_touched(version) and is_accounted) or version in gone):
                yield f"at {name}, {why}"
    refused = {one.placement for one in world.transactions if one.outcome == "refused"}
    for one in world.transactions:
        if one.placement in refused and any(row.version in world.storage.committed for row in one.revisions):
            yield f"the refused transaction {show(one.revisions[0].version)} took effect"
    unsettled = {row.key for one in world.transactions for row in one.revisions if row.version in gone}
    for key in ((KIND, name) for name in _NAMES):
        if key not in unsettled and len({site.rows[0].head(key) for site in world.members.values()}) > 1:
            yield f"the sites differ in {key[1]}"
    yield from _lost_updates(world, listed)
    if conflict := next((line for line in findings if line.stranded and not is_touched(line.stranded)), None):
        yield f"{conflict.key[1]} {show(conflict.version)} became a conflict"
