"""`rekey`: from its end on, nothing is sealed with an earlier key. Those stay, to open what they have sealed."""

import asyncio
from functools import partial

from siteswitch.operations.run import Ended, Run
from siteswitch.protocol import operations
from siteswitch.protocol.journal import State
from siteswitch.protocol.messages.seats import NoteKeys
from siteswitch.runtime import sealing
from siteswitch.runtime.retry import persist
from siteswitch.runtime.tasks import each
from siteswitch.site import Site
from siteswitch.stores.carrying import can_carry, carrying

_PATIENCE_S = 10.0
_GUEST_S = 3.0
"""A guest's auditors take new keys within this time. One that is late copies those writes from the writer instead."""


async def rekey(run: Run, order: operations.Rekey) -> Ended:
    run.step(operations.CHECK)
    if why := why_not(run.site, await run.state()):
        return Ended("refused", why, f"Run `rejoin --site {run.site.peer_name}` first.")
    if order.dry_run:
        return Ended("done", "Both sites would be given new sealing keys. No write would wait.")
    await replace_keys(run)
    return Ended("done", "Every process seals with new keys. The old ones only open what they have sealed.")


def why_not(site: Site, state: State) -> str:
    if state.writer != site.name or state.failover or state.sites[site.peer_name].standing != "member":
        return "A new key may seal only once both sites hold it."
    return ""


async def replace_keys(run: Run) -> None:
    """Each step is safe by itself, so a run that is cut short leaves only a key that nothing uses."""
    site = run.site
    if not can_carry(site.stores):
        return
    run.step("replace the sealing keys")
    shards = range(len(site.stores.rows))

    async def give(shard: int, entries: list[bytes]) -> list[bytes]:
        """Returns what both sites hold."""
        sites = (carrying(stores, shard) for stores in (site.peer, site.stores))
        return [key for store in sites for key in await persist(partial(store.sealing_keys, entries), _PATIENCE_S)]

    keys = [sealing.new_key() for _ in shards]
    held = await each(shards, lambda shard: give(shard, [sealing.offered(keys[shard])]), at_once=8)
    generation = 1 + max(site.journal.state.keys, *map(sealing.generation, held))
    if site.journal.state.filling:
        await asyncio.sleep(_GUEST_S)
    # Only now, since a failover must be able to open whatever has been sealed.
    await each(shards, lambda shard: give(shard, [sealing.in_use(keys[shard], generation)]), at_once=8)
    version = await site.journal.amend(NoteKeys(site.name, generation))
    await site.journal.await_cleared(version, site.journal.state.voters, _PATIENCE_S)
