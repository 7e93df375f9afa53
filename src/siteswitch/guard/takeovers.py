"""Passes on to a shard's adapter that the journal has announced a new incarnation of its database.

The old primary may be silent, or may still answer. Either way a guard that seldom calls it would find out late.
"""

import math

from siteswitch.guard.lease import Lease
from siteswitch.protocol.versions import Version
from siteswitch.site import Site


async def follow_takeovers(site: Site, lease: Lease) -> None:
    told: dict[int, Version] = {}

    def news() -> dict[int, Version]:
        known = state.sites[site.name].incarnations if (state := lease.holder.state) else {}
        return {shard: each.announced for shard, each in known.items() if each.announced != told.get(shard)}

    while True:
        await lease.changed.until(news, math.inf)
        for shard, announced in news().items():
            told[shard] = announced
            if find_primary := getattr(site.stores.rows[shard], "find_primary", None):
                site.tasks.spawn(find_primary())
