"""Looking without changing: one key in every store, and the stores' own settings."""

import asyncio
import contextlib
import pkgutil
import shutil
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any

from siteswitch.config import ConfigError
from siteswitch.protocol.cases import Problem
from siteswitch.protocol.keys import Key
from siteswitch.protocol.messages.keepers import Peek
from siteswitch.protocol.versions import show
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.site.layouts import table_divergences
from siteswitch.stores.sharded import Stores
from siteswitch.stores.wholeness import is_whole, with_broken_links

_STORE_S = 45.0
"""A first look at the other site's stores takes about 40 round trips, most of them to connect. A store that is silent
does not take this long, since each call has a limit of its own."""


async def explain(site: Site, key: Key) -> dict[str, Any]:
    async def at(name: str) -> dict[str, Any]:
        try:
            async with asyncio.timeout(_STORE_S):
                seen = await _look(site.stores_of(name), key)
            if (standing := site.journal.state.sites[name].standing) != "member":
                seen |= {"served_as": "unavailable", "why": f"the site is {standing}"}
        except FAULTS:
            return {"served_as": "unknown", "why": "its stores do not answer"}
        return seen

    findings = [
        {"operation": f.operation, "version": show(f.version), "finding": f.finding, "state": f.state, "note": f.note}
        for f in await site.stores.casebook.findings(keys=[key])
        if "/" not in f.operation
    ]
    sites = dict(zip(site.config.sites, await together(map(at, site.config.sites)), strict=True))
    return {"kind": key[0], "key": key[1], "sites": sites, "findings": findings}


async def _look(stores: Stores, key: Key) -> dict[str, Any]:
    revisions = []
    for revision in await stores.shard(key).history(key):
        line: dict[str, Any] = {"version": show(revision.version), "deleted": revision.deleted}
        if revision.body:
            whole = await is_whole(stores, (key, revision.version), revision.body)
            line[revision.body.store] = "whole" if whole else "missing or corrupt"
        revisions.append(line)
    head = (await stores.heads([key])).get(key)
    if head is None or head.deleted:
        served_as, why = "not found", f"it was deleted at {show(head.version)}" if head else "it has no row"
    elif not await is_whole(stores, (key, head.version), head.body):
        served_as, why = "unavailable", f"the body of {show(head.version)} is missing or corrupt"
    elif await with_broken_links(stores, [head]):
        served_as, why = "unavailable", "a key that it lists is missing"
    else:
        served_as, why = show(head.version), "that is its newest revision here, and it is whole"
    cached = None
    with contextlib.suppress(*FAULTS):  # A site serves without its cache.
        cached = any([(await stores.caches[index].get([key]))[1][0] for index in stores.cache_homes(key)])
    stranded = [show(revision.version) for revision in await stores.stranded([key])]
    return {"served_as": served_as, "why": why, "revisions": revisions, "stranded": stranded, "cached": cached}


async def check(site: Site) -> list[Problem]:
    async def store(where: str, problems: Callable[[], Awaitable[list[Problem]]]) -> list[Problem]:
        try:
            async with asyncio.timeout(_STORE_S):
                # Connecting can outlast a cache's short timeout, so a problem must show twice.
                return [Problem(where, found.problem, found.fix) for found in await problems() and await problems()]
        except ConfigError as error:
            return [Problem(where, str(error), "Give the secret to every node, and to `check` if none runs.")]
        except FAULTS as error:
            return [Problem(where, f"It does not answer: {error!r}", "Start it, or correct its address or password.")]

    async def keepers() -> list[Problem]:
        tips = await site.journal.ask(Peek(), 2.0)
        return [
            Problem(
                name, f"The keeper is {tips[name].health if name in tips else 'silent'}.", "Start it and its peers."
            )
            for name in site.journal.keepers
            if name not in tips or tips[name].health != "voting"
        ]

    async def renderers() -> list[Problem]:
        found = []
        for name, kind in site.config.kinds.items():
            try:
                if kind.render:
                    pkgutil.resolve_name(kind.render)
            except (ImportError, AttributeError, ValueError) as error:
                fix = "Write it as `module:function`, and install that module beside the nodes."
                found.append(Problem(f"kinds.{name}.render", f"It cannot be loaded: {error}.", fix))
        return found

    async def hooks() -> list[Problem]:
        found = []
        for name, hook in site.config.hooks.items():
            try:
                if hook.url:
                    hook.url.reveal()
                elif not shutil.which(hook.command[0]):
                    fix = "Install it beside the controllers, and make each argument an item of its own."
                    found.append(Problem(f"hooks.{name}", f"There is no program {hook.command[0]!r} to run.", fix))
            except ConfigError as error:
                found.append(Problem(f"hooks.{name}", str(error), "Give the secret to every controller."))
        return found

    async def differences(index: int) -> list[Problem]:
        (one, other), found = site.config.sites, []
        with contextlib.suppress(ConfigError, *FAULTS):  # The shard's own check reports these.
            shapes = await together(site.stores_of(name).rows[index].shape() for name in (one, other))
            for part in sorted(set().union(*shapes)) if all(shapes) else ():
                here, there = (shape.get(part, "missing") for shape in shapes)
                if here != there:
                    problem = f"The {part} is {here} at {one}, and {there} at {other}."
                    found.append(Problem("", problem, "Upgrade the auditors of both sites, or undo the change."))
        return found

    async def tables() -> list[Problem]:
        with contextlib.suppress(ConfigError, *FAULTS):  # The check of the rows says why.
            return [Problem("adopt.tables", problem, "") for problem in await table_divergences(site)]
        return []

    checks = [keepers, renderers, hooks, tables]
    checks += [partial(store, f"rows {n}", partial(differences, n)) for n in range(len(site.stores.rows))]
    for name in site.config.sites:
        stores = site.stores_of(name)
        checks += [partial(store, f"{name} rows {index}", rows.problems) for index, rows in enumerate(stores.rows)]
        checks += [partial(store, f"{name} {kind}", bodies.problems) for kind, bodies in stores.bodies.items()]
        checks += [partial(store, f"{name} cache {index}", cache.problems) for index, cache in enumerate(stores.caches)]
    return [problem for found in await together(one() for one in checks) for problem in found]
