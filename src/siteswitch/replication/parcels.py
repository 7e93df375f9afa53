"""Takes carried puts from the journal: a site needs nothing of the other for those."""

import asyncio
from collections.abc import Container, Iterable, Mapping, Sequence
from functools import partial
from typing import NamedTuple

from msgspec import msgpack
from msgspec.structs import replace

from siteswitch.journal.parcels import fetch_parcels
from siteswitch.network.calls import Unreachable
from siteswitch.payload import Payload
from siteswitch.protocol.basis import tombstone_of
from siteswitch.protocol.early import Known, Rulings, may_apply, rule_on
from siteswitch.protocol.journal import Carriage, Fate, Intent, Loss, State
from siteswitch.protocol.keys import Head, Key, Revision
from siteswitch.protocol.messages.keepers import Peek
from siteswitch.protocol.messages.parcels import parts_of
from siteswitch.protocol.messages.transfers import Absent, Copied, Part, Wanted
from siteswitch.protocol.salvage import as_salvaged
from siteswitch.protocol.versions import Version
from siteswitch.replication.bodies import body_size
from siteswitch.replication.restore import copy_back, copy_bodies
from siteswitch.replication.transfer import copy
from siteswitch.runtime import sealing
from siteswitch.runtime.batcher import batches, runs_of
from siteswitch.runtime.faults import Fault
from siteswitch.runtime.tasks import each
from siteswitch.site import Site
from siteswitch.stores.carrying import can_carry, carrying
from siteswitch.stores.cell import Cell

_ANSWER_S = 3.0
_RUN_BYTES, _ROW_BYTES = 8 << 20, 16 << 10
"""An intent does not give its row's size."""
_ROWS_AT_ONCE = _RUN_BYTES // _ROW_BYTES
_SMALL_BODY_BYTES = 512
"""It costs less to fetch such a body with its row than to seal the two apart."""


class Contents(NamedTuple):
    revision: Revision
    body: bytes | None
    """None if it was too large, and was forwarded to the standby instead. Empty if only the row was wanted."""


_decode = msgpack.Decoder(Contents).decode


def pack(key: bytes, contents: Contents, *, level: int) -> bytes:
    """A failover opens writes once it has every row, so no row may have to wait for a body."""
    is_in_two = level >= 2 and len(contents.body or b"") > _SMALL_BODY_BYTES
    row_bytes = len(msgpack.encode([contents.revision])) if is_in_two else 0
    return sealing.seal_parcel(key, contents.revision.version, msgpack.encode(contents), row_bytes)


def _open(keys: Sequence[bytes], version: Version, sealed: bytes) -> Contents | None:
    return _decode(plain) if (plain := sealing.unseal_parcel(keys, version, sealed)) else None


def _open_row(keys: Sequence[bytes], version: Version, sealed: bytes) -> Contents | None:
    if parts := parts_of(sealed):
        return _decode(row + msgpack.encode(b"")) if (row := sealing.unseal_row(keys, version, parts[0])) else None
    whole = _open(keys, version, sealed)
    return whole and Contents(whole.revision, whole.body and b"")


async def _unpack(
    site: Site, cell: Cell, state: State, puts: Sequence[Intent], promised: int = 0, *, rows_only: bool = True
) -> tuple[dict[Version, Contents], set[Version]]:
    own = carrying(site.stores, cell.index)
    if not (keys := await own.sealing_keys()) and state.sites[site.peer_name].standing == "member":
        keys = await own.sealing_keys(await carrying(site.peer, cell.index).sealing_keys())  # It has come back empty.
    versions, opened = [put.version for put in puts], partial(_open_row if rows_only else _open, keys)
    return await fetch_parcels(site.journal, state.voters, versions, opened, promised, rows_only=rows_only)


class _Unpacked:
    def __init__(self, found: Mapping[Version, Contents]) -> None:
        self._found = found

    async def read(self, wanted: Sequence[Wanted], max_bytes: int) -> list[Part | Absent]:
        return [self._part(item) for item in wanted]

    def _part(self, item: Wanted) -> Part | Absent:
        revision, body = self._found[item.version]
        if item.store == "rows":
            return revision
        if body is None:
            return Absent.MISSING
        offset, length = item.span or (0, len(body))
        return body[offset : offset + length]


async def _unpack_bodies(site: Site, cell: Cell, puts: Sequence[Intent]) -> dict[Version, Contents]:
    """The parcels that have all of their puts."""
    found, _ = await _unpack(site, cell, site.journal.state, puts, rows_only=False)
    return {version: contents for version, contents in found.items() if contents.body is not None}


def carries(site: Site) -> bool:
    return site.config.has_parcels and can_carry(site.stores)


def is_in_journal(site: Site, write: Intent) -> bool:
    """A client's delete needs no parcel. Where nothing is carried, its row may as well wait with the others."""
    return bool(write.carriage or (site.config.carry_bytes and write.deleted and not (write.origin or write.part)))


async def restore(
    site: Site, cell: Cell, store: Copied, committed: Iterable[Intent], corrupt: Container[Version] = ()
) -> set[Version]:
    """Gives the store its part of those of these writes that the journal has, and returns their versions."""
    writes = [write for write in committed if is_in_journal(site, write)]
    if tombstones := [tombstone_of(write) for write in writes if write.deleted]:
        await cell.rows.copy_in(tombstones)
    carried, restored = [put for put in writes if put.carriage], {row.version for row in tombstones}
    for run in runs_of(carried, lambda put: _ROW_BYTES + (0 if store == "rows" else body_size(put)), _RUN_BYTES):
        if store == "rows":
            found, _ = await _unpack(site, cell, site.journal.state, run)
        else:
            found = await _unpack_bodies(site, cell, run)
        puts = [put for put in run if put.version in found]
        if store == "rows":
            await _expect_decided(site, [put.version for put in puts if put.carriage == Carriage.APPLIED])
            await copy(_Unpacked(await _as_stored(cell, found)), cell, [Wanted.row(put) for put in puts])
        else:
            absent = {put.version for put in puts if put.version not in corrupt}
            await copy_bodies(_Unpacked(found), site.stores, cell, puts, absent=absent)
        restored.update(found)
    return restored


async def at_hand(
    site: Site, cell: Cell, state: State, puts: Sequence[Intent]
) -> tuple[dict[Version, bool], set[Version]]:
    """Once that state's epoch is promised: the puts whose parcels open, with whether each has its body too, and the
    others that may have been safe."""
    found, unsure = dict[Version, bool](), set[Version]()
    for run in batches(list(puts), _ROWS_AT_ONCE):
        opened, missing = await _unpack(site, cell, state, run, promised=state.epoch)
        found |= {version: contents.body is not None for version, contents in opened.items()}
        unsure.update(missing)
    return found, unsure


async def carried_bodies(site: Site, cell: Cell, puts: list[Intent]) -> list[Payload | None]:
    """The body of each whose parcel a keeper still has."""
    found = await _unpack_bodies(site, cell, puts)
    return [Payload(found[put.version].body or b"") if put.version in found else None for put in puts]


async def put_back_carried(site: Site, cell: Cell, flawed: Iterable[Head]) -> set[Version]:
    """Returns the versions whose bodies are back."""
    erased, back = min((tip.delivered_through for tip in site.journal.tips.values()), default=0), set[Version]()
    for run in runs_of((h for h in flawed if h.version > erased), lambda h: _ROW_BYTES + body_size(h), _RUN_BYTES):
        found = await _unpack_bodies(site, cell, [Intent(h.key, h.version, body=h.body) for h in run])
        back |= await copy_back(_Unpacked(found), site.stores, cell, [head for head in run if head.version in found])
    return back


async def keep_stranded(site: Site, cell: Cell, lost: Iterable[Intent]) -> set[Version]:
    """Stores the parcels of those of these lost puts that a keeper has, and returns their versions."""
    kept = set[Version]()
    for run in runs_of(lost, lambda put: _ROW_BYTES + body_size(put), _RUN_BYTES):
        found = await _as_stored(cell, await _unpack_bodies(site, cell, run))
        rows = [as_salvaged(contents.revision) for contents in found.values()]
        bodies = [row for row in rows if row.body]
        await copy_bodies(_Unpacked(found), site.stores, cell, bodies, absent=(), stranded=True)
        await cell.rows.copy_in(rows)
        kept.update(found)
    return kept


async def never_safe(site: Site, puts: Sequence[Version]) -> set[Version]:
    """Those of these puts of an earlier epoch whose parcels most places have never held."""
    if not puts:
        return set()
    journal = site.journal
    try:
        voters, epoch = tuple(journal.places), journal.state.epoch
        found, unsure = await fetch_parcels(journal, voters, puts, lambda *_: True, epoch, rows_only=True)
    except Unreachable:
        return set()
    tips = await journal.ask(Peek(), _ANSWER_S)  # Last, since a parcel may just have been erased.
    erased = max(tip.delivered_through for tip in (*tips.values(), *journal.tips.values()))
    return {put for put in puts if put > erased} - found.keys() - unsure


async def _expect_decided(site: Site, applied: list[Version]) -> None:
    """A switch reads outcomes before they are safe. These are no facts until then, since no database gave them."""
    safe = await site.journal.outcomes(applied)
    if sum(fate in (Fate.COMMITTED, Fate.PRESUMED) for fate, _ in safe.values()) < len(applied):
        raise Fault("the journal has not yet settled a put that was in flight when its database restarted")


async def _as_stored(cell: Cell, found: dict[Version, Contents]) -> dict[Version, Contents]:
    """The database gives the resend of a lost write a basis: see `basis_of` in sql/commits.sql."""
    keyed = [one for one in found.values() if one.revision.request and not one.revision.basis]
    losses = await cell.rows.losses_above(list({(one.revision.key, 0): None for one in keyed}))
    first = {(loss.intent.key, loss.intent.request): loss.intent.version for loss in reversed(losses)}
    for revision, body in keyed:
        if 0 < (basis := first.get((revision.key, revision.request), 0)) < revision.version:
            found[revision.version] = Contents(replace(revision, basis=basis, conditional=True), body)
    return found


async def rule_on_early(
    site: Site, cell: Cell, state: State, absent: Sequence[Intent], elsewhere: Iterable[Loss]
) -> tuple[Rulings, set[Version]]:
    """Gathers the evidence for `rule_on`. `elsewhere` has the commits and losses of which the database knows nothing.

    It also returns the puts that may have been acknowledged, and whose parcels have gone with a keeper's disk.
    """
    if not (early := [intent for intent in absent if may_apply(intent, state)]):
        return Rulings({}, {}), set()
    # The database is asked while a far keeper is, since a failover's writes wait for both.
    parcels = site.tasks.spawn(_unpack(site, cell, state, early, promised=state.epoch))
    try:
        first, known = await _evidence(cell, early, absent, elsewhere)
        found, unsure = await parcels
    finally:
        parcels.cancel()
    puts = [put for put in early if put.version in found and first.get(put.request or b"", put.version) == put.version]
    return rule_on(absent, {put.version for put in puts}, known), unsure


async def _evidence(
    cell: Cell, early: Sequence[Intent], absent: Sequence[Intent], elsewhere: Iterable[Loss]
) -> tuple[dict[bytes, Version], dict[Key, list[Known]]]:
    """The writes that are remembered for these puts' requests, and those that are known of their keys."""
    known: dict[Key, list[Known]] = {put.key: [] for put in early}

    async def rows_then_losses() -> tuple[list[list[Revision]], list[Loss]]:
        """In this order, a row that is set aside meanwhile is among the one or the other."""
        histories = await each(known, lambda key: cell.rows.history(key, data=False), at_once=6)
        return histories, await cell.rows.losses_above([(key, 0) for key in known])

    requests = [put.request for put in early if put.request]
    first, marks, (histories, losses) = await asyncio.gather(
        cell.rows.remembered(requests), cell.rows.marks(), rows_then_losses()
    )
    late = {intent.version for intent in absent}  # The old site's rows may still be arriving.
    applied = min(marks["tombstones"])  # Up to here, a request that is not remembered has expired.
    for history in histories:
        for one in (one for one in history if one.version not in late):
            known[one.key].append(
                Known(one.version, one.request if one.version > applied else None, True, one.conditional)
            )
    for loss in (*losses, *elsewhere):
        if loss.intent.key in known:
            known[loss.intent.key].append(Known(loss.intent.version, loss.intent.request, loss.certain))
    return first, known
