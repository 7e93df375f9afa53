"""Tells a site's adapters whom their stores must serve, and writes that into each store that has no record yet."""

import asyncio
import secrets
from collections.abc import Iterator
from functools import partial
from typing import cast

import msgspec
from msgspec.structs import replace

from siteswitch.protocol.messages.keepers import Peek, Tip
from siteswitch.protocol.owners import Owner
from siteswitch.runtime import clock
from siteswitch.runtime.latest import Latest
from siteswitch.runtime.tasks import regardless
from siteswitch.site import Site
from siteswitch.site.trials import parts_of
from siteswitch.stores.ownership import Owned, Ownership
from siteswitch.stores.sharded import Stores

_ASK_S = 0.5
_NAMING_S = 2.0
"""A journal's first scribe gives it its id within this time."""


def expect_owners(site: Site, of: str, stores: Stores) -> None:
    """From now on these stores, of either site, refuse every call if their record names another owner."""
    named = Latest(site.tasks, partial(_ask_keepers, site))

    async def expected(owner: Owner) -> Owner:
        return replace(owner, deployment=named.value or await named.get(_ASK_S, 0, _NAMING_S + _ASK_S) or "")

    for cell in stores.cells:  # The findings are in the same database.
        if (rows := _as_owned(cell.rows)) and (findings := _as_owned(cell.findings)):
            rows.ownership.others.append(findings.ownership)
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
    return named(tips)


async def deployment_id(site: Site) -> str:
    """For a journal that has none: the one in this site's databases, if the keepers have lost theirs, or a new one.

    No other store is asked, or a new deployment would take on the id of one whose bucket it was given by mistake.
    """
    databases = [rows for rows in map(_as_owned, site.stores.rows) if rows]
    records = await asyncio.gather(*(rows.owner() for rows in databases), return_exceptions=True)
    for rows, record in zip(databases, records, strict=True):
        if isinstance(record, str) and (owner := rows.ownership.decode(record)):
            return owner.deployment
    for failure in records:
        if isinstance(failure, BaseException):
            raise failure
    return secrets.token_hex(6) if databases else ""


async def claim_stores(site: Site) -> None:
    async def claim(store: Owned, owner: Owner) -> None:
        owner, recorded = replace(owner, deployment=deployment), store.ownership.decode(await store.owner())
        if not recorded or store.ownership.is_overwritten(recorded, owner):
            await store.set_owner(msgspec.json.encode(owner).decode())

    if deployment := site.journal.state.deployment:
        await regardless(claim(*each) for each in _owned(site, site.name, site.stores))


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
