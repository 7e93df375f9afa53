"""The part of a failover's report that lies below the watermarks: bodies that the new site has lost by itself.

The auditors may not have noticed yet, or could not ask the other site. So a sample is read, and all keys if it fails.
"""

import asyncio
import math
from functools import partial

from siteswitch.protocol.cases import Finding
from siteswitch.protocol.journal import HOLED, STORES, PendingFailover, Store
from siteswitch.protocol.keys import Head, Key
from siteswitch.protocol.messages.scrubbing import Suspect
from siteswitch.replication.vanished import glance, heads_of_kind, unexplained, unwhole
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.retry import persist
from siteswitch.runtime.tasks import each_streamed, together
from siteswitch.site import Site
from siteswitch.stores.wholeness import with_broken_links

_SAMPLE = 128
_MOST_SCANNED = 10_000
_PAGE = 1_000
_AUDITORS_S = 0.3
_LEAST_S = 10.0
"""For a report that is taken up after its deadline."""


async def report_vanished(site: Site, failover: PendingFailover, deadline: float) -> str:
    """Returns what it cannot know, if anything."""

    async def report_on(heads: list[Head]) -> None:
        await persist(partial(_report_on, site, failover, heads), math.inf)

    try:
        async with asyncio.timeout(max(deadline - clock.now(), _LEAST_S)):
            if await persist(partial(_any_vanished, site, failover), math.inf):
                for kind in site.config.kinds:
                    await each_streamed(heads_of_kind(site.stores, kind, _PAGE), report_on, at_once=3)
    except FAULTS:
        return f"{site.name} may have lost older bodies too, and could not check them all in time"
    return ""


def _older(failover: PendingFailover, heads: list[Head]) -> list[Head]:
    return [head for head in heads if head.version <= failover.since]


async def _any_vanished(site: Site, failover: PendingFailover) -> bool:
    async def sample(kind: str) -> list[Head]:
        for count in (_SAMPLE, _MOST_SCANNED):  # The first keys may all be deleted, or newly written.
            heads = await anext(heads_of_kind(site.stores, kind, count), list[Head]())
            useful = [head for head in _older(failover, heads) if head.body]
            if len(heads) < count or len(useful) >= _SAMPLE / 2:
                break
        return await glance(site.stores, useful[:_SAMPLE])

    async def suspects() -> list[Head]:
        told = await site.journal.ask(Suspect([]), _AUDITORS_S, nodes=list(site.config.places[site.name].auditors))
        heads = await site.stores.heads(key for keys in told.values() for key in keys)
        return await unwhole(site.stores, _older(failover, list(heads.values())))

    if HOLED in (await site.stores.marks()).values():
        return True
    flawed = await together([suspects(), *(sample(name) for name, kind in site.config.kinds.items() if kind.body)])
    return bool(await unexplained(site, [head for heads in flawed for head in heads]))


async def _report_on(site: Site, failover: PendingFailover, heads: list[Head]) -> None:
    heads = _older(failover, heads)
    faults: dict[Key, set[Store]] = await with_broken_links(site.stores, heads)
    for head in await unwhole(site.stores, heads):
        assert head.body
        faults.setdefault(head.key, set()).add(head.body.store)
    await site.stores.casebook.record(
        [
            Finding(failover.operation, h.key, h.version, "dangling", tuple(s for s in STORES if s in faults[h.key]))
            for h in await unexplained(site, [head for head in heads if head.key in faults])
        ]
    )
