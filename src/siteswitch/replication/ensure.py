"""Waits for a store's own replication, and copies what it does not bring."""

import asyncio
import math
from collections.abc import Sequence
from functools import partial
from typing import Literal

from siteswitch.network.calls import Unreachable
from siteswitch.protocol.journal import Intent
from siteswitch.replication.bodies import fetch_bodies, flawed_bodies, uncollected
from siteswitch.replication.rows import fetch_rows, missing_rows
from siteswitch.replication.tombstones import undeleted
from siteswitch.runtime import clock, metrics
from siteswitch.runtime.batcher import batches
from siteswitch.runtime.tasks import each
from siteswitch.site import Site

_Copied = Literal["rows", "content", "blobs"]

_PATIENCE_S = {"rows": 0.5, "content": 0.5, "blobs": 0.0}
"""How long a store's own replication may bring nothing before we copy. The blob store has none."""
BACKLOG = 500
"""So many missing writes are not just the ones in flight, and looking for them is costly."""
_CONTENT_PART = 350
"""Late content goes two parts at a time, so that one is on the link while the other is looked for or stored."""


async def ensure(
    site: Site,
    store: _Copied,
    intents: Sequence[Intent],
    poll_s: float,
    *,
    overdue_at: float = math.inf,
) -> int:
    """Return once the store holds each committed intent's part, or it is on record that no site does.

    From `overdue_at` on, what is missing is copied at once, since a store's own replication gains little on a site at
    its peak rate. The result is how many were not left to that replication.
    """
    if store != "rows":
        intents = [intent for intent in intents if intent.body and intent.body.store == store]
        if clock.now() >= overdue_at:
            intents = await undeleted(site.stores, intents)  # By now a busy key has often been deleted.
    work = partial(_ensure, site, store, poll_s=poll_s, overdue_at=overdue_at)
    if store == "content" and clock.now() >= overdue_at:
        return sum(await each(batches(intents, _CONTENT_PART), work, at_once=2))
    return await work(intents)


async def _ensure(site: Site, store: _Copied, intents: Sequence[Intent], poll_s: float, overdue_at: float) -> int:
    progressed_at, flawed = clock.now(), {}
    while intents:
        began = clock.now()
        if store == "rows":
            missing = await missing_rows(site.stores, intents)
        else:
            flawed = await flawed_bodies(site.stores, store, intents)
            missing = await uncollected(site, await undeleted(site.stores, [i for i in intents if i.version in flawed]))
        # Rows come in order. Content that has fallen behind comes as hints, which Cassandra sends slowly.
        trickling = store == "content" and len(missing) > max(BACKLOG, len(intents) / 2)
        if len(missing) < len(intents) and not trickling:
            progressed_at = clock.now()
        intents = missing
        if intents and clock.now() >= min(overdue_at, progressed_at + _PATIENCE_S[store]):
            standing = site.journal.state.sites[site.peer_name].standing
            if standing == "fenced":
                raise Unreachable(f"{len(intents)} writes lack their {store}, and {site.peer_name} is fenced")
            peer = None if standing == "abandoned" else site.peer
            if store == "rows":
                await fetch_rows(site, peer, intents)
            else:
                await fetch_bodies(site, peer, store, intents, flawed)
            metrics.COPIED.labels(store).inc(len(intents))
            break
        if intents:
            await asyncio.sleep(rest_s(len(intents), began, poll_s))
    return len(intents)


def rest_s(waiting: int, looked_at: float, poll_s: float) -> float:
    """Looking for a backlog must not take the time of the store that is working it off."""
    return max(poll_s, min(3 * (clock.now() - looked_at), 0.4)) if waiting > BACKLOG else poll_s
