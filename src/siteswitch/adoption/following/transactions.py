"""Applies the transactions of adopted tables from the journal: each one whole, and in the journal's order."""

import asyncio
import contextlib
from collections.abc import Sequence

from siteswitch.adoption.following.adoptions import take_numbers
from siteswitch.protocol.holes import as_hole
from siteswitch.protocol.journal import Intent, State
from siteswitch.protocol.keys import Revision
from siteswitch.protocol.transactions import Carried, rows_of
from siteswitch.protocol.versions import Version
from siteswitch.replication.one_life import Restarted
from siteswitch.replication.trust import watch
from siteswitch.runtime import sealing
from siteswitch.runtime.faults import FAULTS
from siteswitch.site import Site
from siteswitch.stores.carrying import can_carry, carrying, unsealed


async def apply_transactions(
    site: Site, transactions: Sequence[Carried], life: str, above: Version = 0
) -> list[Intent]:
    """Calls must not overlap. Those up to `above`, and all before these, are known to be here in this `life` of the
    database. In any other life that is not known, so it raises `Restarted` rather than apply one.

    Returns the rows that are not here and whose values have left the journal. Both sites had verified those, so only a
    database that has gone backwards lacks any, or a site that was given up on.
    """
    transactions = [one for one in transactions if one.intent.version > above]
    if not transactions:
        return []
    store, rows = carrying(site.stores), [rows_of(one.intent) for one in transactions]
    held = await site.stores.holds([(row.key, row.version) for some in rows for row in some])
    if len(held) == sum(map(len, rows)):
        return []
    keys, revisions, lacking = await store.sealing_keys(), list[Revision](), list[Intent]()
    for one, its_rows in zip(transactions, rows, strict=True):
        if missing := [row for row in its_rows if row.version not in held]:
            if whole := unsealed(one, keys):
                revisions += [row for row in whole if row.version not in held]
            else:
                lacking += [row if row.deleted else as_hole(row, one.intent) for row in missing]
    if lacking:
        await _stop_serving(site, lacking, through=max(some[-1].version for some in rows))
    if not await store.apply_whole(revisions, life):
        raise Restarted
    if lacking:
        await take_numbers(site)
    return lacking


async def _stop_serving(site: Site, lacking: Sequence[Intent], through: Version) -> None:
    """The database will get these rows one by one, or not at all. Its marks need not show that it has gone backwards,
    for it may lack only the sealing key. So it is made to owe these transactions before any part of them is applied."""
    rows = site.stores.rows[0]
    if max(row.version for row in lacking) > (record := await rows.record()).mark("rows"):
        await watch.owe(rows, record, through)


async def share_keys(site: Site, shard: int = 0) -> None:
    """Gives this site the other's sealing keys. The writer makes the first, which both have before either uses it.

    That goes for a fenced site too, since a failover may choose it before it has rejoined. But if a failover came
    before the first key, as under release 0.3.0, nothing waits for that site. It gets the key once it answers.
    """
    if not can_carry(site.stores):
        return
    own, theirs, state = carrying(site.stores, shard), carrying(site.peer, shard), site.journal.state
    standing = state.sites[site.peer_name].standing
    if standing == "fenced" and sealing.agreed(await own.sealing_keys()):
        await trade_keys(site, state, shard)
        return
    beside = standing != "abandoned"
    try:
        held = await theirs.sealing_keys() if beside else []
    except FAULTS:
        if standing != "fenced":
            raise
        beside, held = False, []
    keys = await own.sealing_keys(held)
    if (key := sealing.agreed(keys)) in held and not sealing.is_shared(keys):
        await own.sealing_keys([sealing.delivered(key)])
    if not sealing.agreed(keys) and state.writer == site.name:
        await own.sealing_keys([sealing.offered(key := sealing.new_key())])
        await own.sealing_keys(await theirs.sealing_keys([key]) if beside else [key, sealing.made_alone(key)])


async def trade_keys(site: Site, state: State, shard: int, timeout_s: float | None = None) -> None:
    """With a fenced site, if it answers. A database that was emptied, or restored to before a `rekey`, lacks the key
    that seals the journal's latest writes. So no key counts as delivered until that site's have come in return."""
    is_sealing = can_carry(site.stores) and (not shard or site.config.has_parcels)
    if not is_sealing or state.sites[site.peer_name].standing != "fenced":
        return
    own, theirs = carrying(site.stores, shard), carrying(site.peer, shard)
    if sealing.is_shared(keys := await own.sealing_keys()) and sealing.generation(keys) >= state.keys:
        return
    given = [key] if (key := sealing.agreed(keys)) else []
    with contextlib.suppress(*FAULTS):
        async with asyncio.timeout(timeout_s):
            held = await theirs.sealing_keys(given)
        await own.sealing_keys([*held, *map(sealing.delivered, given)])
