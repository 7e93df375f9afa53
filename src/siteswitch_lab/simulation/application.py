"""An application with an adopted table. Its transactions share rows, delete them, and build on what they have read."""

import asyncio
import contextlib
import random
from collections.abc import Iterator, Sequence

from siteswitch.adoption.connections import carrying
from siteswitch.guard import OutcomeUnknown, Refused
from siteswitch.protocol.cases import LOST, newest_by_key
from siteswitch.protocol.holes import is_hole
from siteswitch.protocol.keys import Key, Revision
from siteswitch.protocol.lost_writes import REPLACED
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


async def transact(
    world: World, web: str, names: Sequence[str], *, deletes: int = 0, reads: Sequence[str] = (), tells: bool = True
) -> Transaction:
    """The first `deletes` of its rows are deleted."""
    site, number = world.nodes[web][0], len(world.transactions)
    heads = {(KIND, name): world.storage.sites[site].rows[0].head((KIND, name)) for name in (*names, *reads)}
    rows = [(KIND, name, b"" if index < deletes else b"secret %d" % number) for index, name in enumerate(names)]
    built_on = {key: head.version if head else 0 for key, head in heads.items()}
    undone = world.storage.sites[site].rows[0].undone
    transaction = Transaction(world.storage.connect(site).rows[0], rows, built_on, undone, tells)
    world.transactions.append(transaction)
    with contextlib.suppress(OutcomeUnknown, Gone, *FAULTS):
        try:
            if guard := world.services.get(web):
                steps = carrying.carry(transaction, rows, lambda step: step(guard.transactions))
                await world.ask(web, steps, _PATIENCE_SECONDS)
                transaction.outcome, transaction.decided_by = "acknowledged", world.journal_end()
        except Refused:
            transaction.outcome = "refused"
    return transaction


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
    await transact(world, web, names, deletes=int(dice.random() < 0.2), reads=[read], tells=dice.random() < 0.97)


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
            answered = sum(one.outcome == "acknowledged" for one in world.transactions) if writes else 0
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
    declined = {f"{REPLACED}: {show(line.version)}" for line in lines if line.state == "discarded"}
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
        for revision in transaction.revisions if transaction.outcome == "acknowledged" else ():
            if not _has(world, rows, revision.key, revision.version):
                yield revision, f"{revision.key[1]} {show(revision.version)} was acknowledged, and is not there"


def _was_replaced(world: World, rows: MemoryRows, key: Key, version: Version) -> bool:
    """By the next transaction that was kept, if that had seen it. One that began after the loss is a lost update."""
    seen = {r.version: one.built_on[key] for one in world.transactions for r in one.revisions if r.key == key}
    kept = (v for v in seen if v > version and v in world.storage.committed and v not in rows.tables.losses)
    following = min(kept, default=0)
    return bool(following) and epoch_of(following) == epoch_of(version) and seen[following] >= version


def _lost_updates(world: World, listed: dict[Key, Version]) -> Iterator[str]:
    """A later head proves nothing of an acknowledged row, unless its transaction had seen that row."""
    lost = {version for site in world.storage.sites.values() for version in site.rows[0].tables.losses}
    rows = [(row, one) for one in world.transactions if one.outcome == "acknowledged" for row in one.revisions]
    newest: dict[Key, Version] = {}
    for row, transaction in sorted(rows, key=lambda pair: pair[0].version):
        if row.version not in lost:
            if (before := newest.get(row.key, 0)) > max(transaction.built_on[row.key], listed.get(row.key, 0)):
                yield f"{row.key[1]} {show(row.version)} replaced {show(before)} without having seen it"
            newest[row.key] = row.version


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

    for name, site in sites.items():
        rows = site.rows[0]
        for key, version, why in (*_broken(world, rows), *((r.key, r.version, w) for r, w in _lacking(world, rows))):
            is_accounted = version <= listed.get(key, 0) or _was_replaced(world, rows, key, version)
            if not ((is_touched(version) and is_accounted) or version in gone):
                yield f"at {name}, {why}"
        for transaction in world.transactions:
            if transaction.outcome == "refused" and any(
                r.version in rows.tables.revisions for r in transaction.revisions
            ):
                yield f"at {name}, the refused transaction {show(transaction.revisions[0].version)} took effect"
    unsettled = {row.key for one in world.transactions for row in one.revisions if row.version in gone}
    for key in ((KIND, name) for name in _NAMES):
        if key not in unsettled and len({site.rows[0].head(key) for site in sites.values()}) > 1:
            yield f"the sites differ in {key[1]}"
    yield from _lost_updates(world, listed)
    if conflict := next((line for line in findings if line.stranded and not is_touched(line.stranded)), None):
        yield f"{conflict.key[1]} {show(conflict.version)} became a conflict"
