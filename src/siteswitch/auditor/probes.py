"""Looks at some of a site's stores for a controller, which only asks and adds up.

Each store is tried with a write, asked about its nodes and settings, and judged by its state. What was found is kept,
so any number of controllers cost the stores no more than one. A switch and `check` never rest on what was kept.
"""

import asyncio
import contextlib
import itertools
from functools import partial

from msgspec import structs

from siteswitch.adoption.buckets.first_copies import unfinished_copies
from siteswitch.config import ConfigError
from siteswitch.guard.write.trial import write_each_kind
from siteswitch.protocol import readiness
from siteswitch.protocol.cases import Problem
from siteswitch.protocol.journal import State, Store
from siteswitch.protocol.messages.readiness import Depth, Probe, Probed
from siteswitch.protocol.versions import Version
from siteswitch.replication.trust import watch
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.latest import Latest
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.site.ownership import expect_owners
from siteswitch.site.trials import LIMIT_S, Part, attempt, parts_of, try_read, try_write
from siteswitch.stores.sharded import Stores

TRIAL_S = 1.0
REVIEW_S = 5.0
LONGEST_S = 12.0
"""For a look at a store that is silent, or slow to connect to."""
_BRIEF_S = 0.3
_FIRST_S = 2.0


class Prober:
    def __init__(self, site: Site, name: str, of: str) -> None:
        """It looks at the stores `of` either site."""
        self._site, self._name, self._of = site, name, of
        self._reconnect = site.reconnect if of == site.name else None
        self._stores = site.stores_of(of)
        self._parts = parts_of(self._stores)
        self._trials = {
            n: Latest(site.tasks, partial(self._try, p, self._stores, name)) for n, p in self._parts.items()
        }
        self._reviews = {n: Latest(site.tasks, partial(self._review, p)) for n, p in self._parts.items()}
        self._bare: dict[str, Latest[list[str] | None]] = {
            n: Latest(site.tasks, partial(self._unprotected, p)) for n, p in self._parts.items()
        }
        self._copies = Latest(site.tasks, self._unfinished_copies)
        self._marks: dict[str, dict[Store, Version]] = {name: {} for name in self._parts}
        self._numbers = itertools.count()

    async def handle(self, call: Probe) -> dict[str, Probed]:
        parts = [self._parts[name] for name in call.stores if name in self._parts]
        fresh = self._reconnect() if self._reconnect and call.depth in ("switch", "check") else None
        try:
            stores = self._stores
            if fresh:
                expect_owners(self._site, self._of, stores := Stores(fresh))
            found = await together(self._probe(part, call.depth, stores) for part in parts)
        finally:
            if fresh:
                self._site.tasks.spawn(fresh.close())
        return {part.name: probed for part, probed in zip(parts, found, strict=True) if probed}

    async def _probe(self, part: Part, depth: Depth, stores: Stores) -> Probed | None:
        trial, review, bare = self._trials[part.name], self._reviews[part.name], self._bare[part.name]
        if depth == "write":
            cell = part.indexes[0]
            return Probed(await attempt(f"{self._of} cell {cell}", "write", write_each_kind(self._site, cell)))
        if depth == "routine":
            # Bad news is confirmed sooner, so that a store that has been mended does not stay unready for long.
            failing = bool(trial.value) or any(found.severity != "warning" for found in review.value or ())
            tried, reviewed = await asyncio.gather(
                trial.get(_BRIEF_S if failing else TRIAL_S, _BRIEF_S, _FIRST_S),
                review.get(TRIAL_S if failing else REVIEW_S, 0, _FIRST_S),
            )
        else:
            tried, reviewed = await asyncio.gather(
                self._try(part, stores, f"{self._name} {next(self._numbers)}", LONGEST_S), review.fresh()
            )
        if tried is None or reviewed is None:
            return Probed(tried) if tried else None
        unprotected = bare.fresh() if depth == "check" and not tried else bare.get(TRIAL_S)
        probed = Probed(tried + reviewed, unprotected=await unprotected, marks={} if tried else self._marks[part.name])
        if part.store == "rows" and 0 in part.indexes and not tried and self._site.config.adopt.buckets:
            age_s, wait_s = (_BRIEF_S, _BRIEF_S) if self._copies.value else (REVIEW_S, 0)
            copies = self._copies.get(age_s, wait_s, _FIRST_S) if depth == "routine" else self._copies.fresh()
            probed.problems += await copies or []
        if depth == "check" and part.store == "rows" and not any(found.severity == "outage" for found in tried):
            try:
                probed.shape = await self._stores.rows[part.indexes[0]].shape()
            except (ConfigError, *FAULTS) as error:
                probed.problems.append(readiness.unchecked(f"{self._of} {part.name}", f"its schema: {error}"))
        return probed

    async def _unfinished_copies(self) -> list[Problem]:
        """The record that `adopt` leaves at the standby is gone once its database has been rebuilt."""
        if self._of != self._site.name or not self._state():
            return []
        try:
            why = await unfinished_copies(self._site, for_switch=True)
        except FAULTS as error:
            return [readiness.unchecked("adopt.buckets", str(error))]
        return [Problem("adopt.buckets", why, "Run `adopt`.", "blocker")] if why else []

    async def _unprotected(self, part: Part) -> list[str] | None:
        """While the database cannot say, which is a problem already, its last word stands."""
        if part.store == "rows" and (tables := getattr(self._stores.rows[part.indexes[0]], "tables", None)):
            with contextlib.suppress(ConfigError, *FAULTS):
                async with asyncio.timeout(LONGEST_S):
                    return list(await tables.unprotected(self._site.config.adopt.leave_out))
        return self._bare[part.name].value

    def _state(self) -> State | None:
        with contextlib.suppress(*FAULTS):
            return self._site.journal.state
        return None

    async def _try(self, part: Part, stores: Stores, name: str, limit_s: float = LIMIT_S) -> list[Problem]:
        where = f"{self._of} {part.name}"
        found = await attempt(where, "write", try_write(stores, part, name, self._of, self._state), limit_s)
        if found or part.store != "rows" or not (state := self._state()):
            return found

        async def judge() -> None:
            cell, start = self._stores.cells[part.indexes[0]], self._site.journal.tip.start
            for store, trust in (await watch.look(self._site, cell, _FIRST_S)).items():
                found.extend(readiness.of_trust(f"{self._of} cell {cell.index}", store, trust, start))
                self._marks[part.name][store] = trust.through or 0
            if not any(each.severity == "outage" for each in found):
                await try_read(self._stores, part, state.sites[self._of])
            if cell.index == 0 and (flaw := await self._stores.flaw()):
                found.append(Problem("adopt.tables", f"{flaw[0].upper()}{flaw[1:]}.", "Run `adopt`.", "blocker"))

        return await attempt(where, "read", judge(), limit_s) or found

    async def _review(self, part: Part) -> list[Problem]:
        where, cell = f"{self._of} {part.name}", self._stores.cells[0 if part.store == "cache" else part.indexes[0]]
        if part.store == "cache":
            problems = self._stores.caches[part.indexes[0]].problems
        else:
            store = cell.rows if part.store == "rows" else cell.bodies[part.store]
            by_store = self._site.config.replication.is_by_store(part.store)
            problems = (not by_store and getattr(store, "problems_without_replication", None)) or store.problems
            config = self._site.config
            theirs, beside = config.places[config.peer_of(self._of)].content, getattr(store, "problems_beside", None)
            if beside and theirs and not by_store and config.whole.replication.is_by_store(part.store):
                problems = partial(beside, theirs.datacenter)
        try:
            async with asyncio.timeout(LONGEST_S):
                # Connecting can outlast a cache's short timeout, so its problem must show twice.
                found = await problems()
                found = await problems() if found and part.store == "cache" else found
        except (ConfigError, *FAULTS) as error:
            problem = f"Its settings could not be checked: {str(error).rstrip('.') or 'it does not answer'}."
            found = [Problem(where, problem, "Start it, or correct its address or password.")]
        return [structs.replace(problem, where=where) for problem in found]
