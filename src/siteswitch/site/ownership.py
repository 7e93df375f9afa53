"""Tells a site's adapters whom their stores must serve, and writes that into each store that has no record yet."""

import asyncio
import secrets
from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from typing import cast

import msgspec
from msgspec.structs import replace

from siteswitch.network.calls import Unreachable
from siteswitch.protocol.journal import Incarnation
from siteswitch.protocol.messages.keepers import Peek, Tip
from siteswitch.protocol.naming import shard_name
from siteswitch.protocol.owners import History, Owner, histories, led_to, mismatch, root, with_history
from siteswitch.protocol.trust import Record
from siteswitch.protocol.versions import epoch_of
from siteswitch.runtime import clock
from siteswitch.runtime.latest import Latest
from siteswitch.runtime.tasks import regardless
from siteswitch.site import Site
from siteswitch.site.snapshot import Snapshot
from siteswitch.site.trials import parts_of
from siteswitch.stores.base import Rows, StoreError
from siteswitch.stores.cell import Cell
from siteswitch.stores.ownership import Foreign, Owned, Ownership
from siteswitch.stores.sharded import Stores

_ASK_S = 0.5
_NAMING_S = 2.0
"""A journal's first scribe gives it its id within this time."""


def expect_owners(site: Site, of: str, stores: Stores) -> None:
    """From now on these stores, of either site, refuse every call if their record names another owner."""
    named = Latest(site.tasks, partial(_ask_keepers, site))

    async def expected(owner: Owner) -> Owner:
        deployment = named.value or await named.get(_ASK_S, 0, _NAMING_S + _ASK_S) or ""
        if unlisted := site.unlisted:  # It could not ask that site, and would take its silence for an answer.
            raise Foreign(f"the journal's sites include {unlisted}, which this configuration does not list. Add it")
        return replace(owner, deployment=deployment)

    def announced(shard: int) -> Incarnation | None:
        try:
            return site.journal.state.sites[of].incarnations.get(shard)
        except Unreachable:
            return None

    for cell in stores.cells:  # The findings are in the same database.
        if (rows := _as_owned(cell.rows)) and (findings := _as_owned(cell.findings)):
            rows.ownership.others.append(findings.ownership)
            if of != site.name:  # A site must reach any incarnation of its own, to check it and announce it.
                rows.ownership.announced = findings.ownership.announced = partial(announced, cell.index)
    for store, owner in _owned(site, of, stores):
        store.ownership.expect(partial(expected, owner))


async def _ask_keepers(site: Site) -> str:
    def named(tips: dict[str, Tip]) -> str:
        return next((tip.state.deployment for tip in tips.values() if tip.state and tip.state.deployment), "")

    deadline = clock.now() + _NAMING_S
    while not named(tips := await site.journal.ask(Peek(), _ASK_S, lambda tips: bool(named(tips)))):
        if clock.now() > deadline or not any(tip.state for tip in tips.values()):
            break
        await asyncio.sleep(0.05)
    for tip in tips.values():
        site.journal.members.note(tip.last, tip.state)
    return named(tips)


async def deployment_id(site: Site) -> str:
    """For a journal that has none: the one in this site's databases, if the keepers have lost theirs, or a new one.

    No other store is asked, or a new deployment would take on the id of one whose bucket it was given by mistake.
    """
    return await _recorded_id(site.stores.rows) or (secrets.token_hex(6) if _as_owned(site.stores.rows[0]) else "")


async def _recorded_id(adapters: Iterable[object]) -> str:
    """The one with the longest history. It is empty only if each has said that it has no record."""
    stores = [store for store in map(_as_owned, adapters) if store]
    records = await asyncio.gather(*(store.owner() for store in stores), return_exceptions=True)
    owners = [store.ownership.decode(r) for store, r in zip(stores, records, strict=True) if isinstance(r, str)]
    if known := [owner.deployment for owner in owners if owner]:
        return max((one for one in known if root(one) == root(known[0])), key=lambda one: len(histories(one)))
    for failure in records:
        if isinstance(failure, BaseException):
            raise failure
    return ""


async def new_history(site: Site, epoch: int, theirs: Sequence[Rows]) -> str:
    """The id for a journal that goes on from backups. `theirs` are the other site's databases that answer.

    This is no new deployment, so other stores are asked too. A copy of the other site's database has had its record
    removed.
    """
    for stores in (site.stores.rows, theirs, _bodies(site)):
        if deployment := await _recorded_id(stores):
            return _branched(deployment, epoch)
    return _branched(await deployment_id(site), epoch)


def _bodies(site: Site) -> list[object]:
    return [store for cell in site.stores.cells for store in cell.bodies.values()]


def _branched(deployment: str, epoch: int) -> str:
    return with_history(deployment, History(epoch, 1 + secrets.randbits(47)))


async def claim_stores(site: Site) -> None:
    async def claim(store: Owned, owner: Owner) -> None:
        # Bodies outlast any history. Their watch has a store of another one checked in full.
        owner = replace(owner, deployment=root(deployment) if store in _bodies(site) else deployment)
        recorded = store.ownership.decode(await store.owner())
        if recorded and store.ownership.address:
            await _remember(site, store.ownership, passes=not mismatch(recorded, owner))
        if not recorded or store.ownership.is_overwritten(recorded, owner):
            await _record(store, owner)

    if deployment := site.journal.state.deployment:
        await regardless(claim(*each) for each in _owned(site, site.name, site.stores))


async def _remember(site: Site, ownership: Ownership, *, passes: bool) -> None:
    """The site's database says where its store has been, since a sync may replace the record while no auditor runs."""
    rows, name = site.stores.rows[0], f"owner of {ownership.address}"
    if passes:
        if (await rows.bookmarks()).get(name) != site.name:
            await rows.set_bookmark(name, site.name)
    elif not ownership.has_passed:
        ownership.has_passed |= (await rows.bookmarks()).get(name) == site.name


async def take_into_history(site: Site, cell: Cell, record: Record) -> None:
    """A database that is older than a return to backups must record the new history before its marks move in it.

    So one whose marks are there already got them in the history that was given up, and is marked as such.
    """
    deployment, store = site.journal.state.deployment, _as_owned(cell.rows)
    if not (store and (seen := store.ownership.recorded) and led_to(seen.deployment, deployment)):
        return
    # The marks were read first, so another process cannot have moved them after it had taken the database in.
    recorded = store.ownership.decode(await store.owner())
    await Snapshot((cell.rows.record, record)).confirm(f"{shard_name(cell.index)}'s")
    if recorded and led_to(recorded.deployment, deployment):
        parted = histories(deployment)[len(histories(recorded.deployment))].epoch
        reached = epoch_of(max(max(slices) for slices in record.marks.values()))
        if reached >= parted:
            await _record(store, replace(recorded, deployment=_branched(recorded.deployment, reached)))
            raise StoreError(f"the database of {shard_name(cell.index)} holds a history that was given up")
        await _record(store, replace(recorded, deployment=deployment))


async def _record(store: Owned, owner: Owner) -> None:
    await store.set_owner(msgspec.json.encode(owner).decode())


def _owned(site: Site, of: str, stores: Stores) -> Iterator[tuple[Owned, Owner]]:
    for part in parts_of(stores).values():
        first, shards = part.indexes[0], len(stores.cells)
        if part.store == "cache":
            adapter: object = stores.caches[first]
        else:
            adapter = stores.rows[first] if part.store == "rows" else stores.cells[first].bodies[part.store]
        serves = () if part.store == "cache" or len(part.indexes) == shards else part.indexes
        if store := _as_owned(adapter):
            yield store, Owner("", of, tuple(site.config.sites), shards, serves)


def _as_owned(adapter: object) -> Owned | None:
    """Another package's adapter need not keep a record."""
    return cast(Owned, adapter) if isinstance(getattr(adapter, "ownership", None), Ownership) else None
