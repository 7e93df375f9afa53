"""Looking at one key in every store, without changing it."""

import asyncio
import contextlib
from collections.abc import Callable
from functools import partial
from typing import Any

from siteswitch.protocol.keys import Head, Key
from siteswitch.protocol.links import is_on_its_way, unmet, until
from siteswitch.protocol.transactions import TABLE, is_row
from siteswitch.protocol.versions import show
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.site.links import judge_links
from siteswitch.site.lost_keys import read_current
from siteswitch.site.wholeness import is_whole
from siteswitch.stores.sharded import Stores

_STORE_S = 45.0
"""A first look at the other site's stores takes about 40 round trips, most of them to connect. A store that is silent
does not take this long, since each call has a limit of its own."""


async def explain(site: Site, key: Key) -> dict[str, Any]:
    async def at(name: str) -> dict[str, Any]:
        try:
            async with asyncio.timeout(_STORE_S):
                seen = await _look(site.stores_of(name), key, partial(is_on_its_way, site.journal.state, name))
            if (standing := site.journal.state.sites[name].standing) != "member":
                seen |= {"served_as": "unavailable", "why": f"the site is {standing}"}
        except FAULTS:
            return {"served_as": "unknown", "why": "its stores do not answer"}
        return seen

    findings = [
        {"operation": f.operation, "version": show(f.version), "finding": f.finding, "state": f.state, "note": f.note}
        for f in await site.stores.findings_of([key])
        if "/" not in f.operation
    ]
    sites = dict(zip(site.config.sites, await together(map(at, site.config.sites)), strict=True))
    explained: dict[str, Any] = {"kind": key[0], "key": key[1], "sites": sites, "findings": findings}
    if is_row(key) and not (findings or any(seen.get("revisions") for seen in sites.values())):
        # "It has no row" would be false of a table that is spelled otherwise, or that is left out.
        tokens = (await tables.standing(())).tokens if (tables := site.stores.tables()) else None
        if key[0] not in (adopted := sorted(kind for kind in tokens or () if kind.startswith(TABLE))):
            explained["adopted_instead"] = adopted
    return explained


async def _look(stores: Stores, key: Key, is_arriving: Callable[[Head], bool]) -> dict[str, Any]:
    revisions = []
    for revision in await stores.shard(key).history(key, data=False):
        line: dict[str, Any] = {"version": show(revision.version), "deleted": revision.deleted}
        if revision.body:
            whole = await is_whole(stores, (key, revision.version), revision.body)
            line[revision.body.store] = "whole" if whole else "missing or corrupt"
        revisions.append(line)
    current = await read_current(stores, stores.shard_index(key), [key])
    head = current.heads.get(key)
    if lost := current.lost.get(key):
        served_as, why = "unavailable", f"{show(lost[-1].version)} was lost, and has not been repaired or settled yet"
    elif head is None or head.deleted:
        served_as, why = "not found", f"it was deleted at {show(head.version)}" if head else "it has no row"
    elif not await is_whole(stores, (key, head.version), head.body):
        served_as, why = "unavailable", f"the body of {show(head.version)} is missing or corrupt"
    elif awaited := unmet(head.links, await judge_links(stores, head.links, is_arriving=is_arriving)):
        served_as, why = "unavailable", f"a key that it lists is missing: {until(awaited)}"
    else:
        served_as, why = show(head.version), "that is its newest revision here, and it is whole"
    cached = None
    with contextlib.suppress(*FAULTS):  # A site serves without its cache.
        cached = any([(await stores.caches[index].get([key]))[1][0] for index in stores.cache_homes(key)])
    stranded = [show(revision.version) for revision in await stores.stranded([key])]
    return {"served_as": served_as, "why": why, "revisions": revisions, "stranded": stranded, "cached": cached}
