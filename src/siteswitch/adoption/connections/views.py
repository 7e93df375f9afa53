"""The read check for an application that reads its own tables: may it believe this site's database just now?

It cannot lay the remembered deletes over each answer, as `reads` does, so it waits until the database has their
transactions.
"""

import asyncio
import secrets
from collections.abc import Sequence

from msgspec import Struct

from siteswitch.guard.errors import Unavailable, asking_the_database
from siteswitch.guard.lease import Lease
from siteswitch.protocol.journal import TABLES_CACHE, Fate
from siteswitch.protocol.transactions import table_of
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import Batcher
from siteswitch.site import Site
from siteswitch.stores.base import Floors

_PATIENCE_S = 1.0
_REPAIRS = "(repairs)"
"""Among the tokens. See `outdate_caches` in the tables' carrying.sql."""


class View(Struct, frozen=True):
    """What a cache must know. Something derived from this site's data stays good while both parts are unchanged."""

    era: str
    """Changes when the writer moves, or this site's database goes back, undoes a transaction or ends all adoption."""
    tokens: dict[str, str]
    """For each adopted kind. It changes whenever one of its keys is deleted, or is changed here by the harness."""
    server: str = ""
    """The server that was checked, as `SERVER_SQL` names it. The check says nothing of a connection to another."""
    repairs: str = ""
    """At the writer, it changes whenever the harness changes rows of any table, as a rejoin or a choice does."""


class Viewer:
    def __init__(self, site: Site, lease: Lease) -> None:
        self._site, self._lease, self._holder = site, lease, lease.holder
        self._checks = Batcher(site.tasks, self._check, at_once=2)
        self._checked: tuple[int, View | None] = -1, None
        """How much the lease had heard when the last check began, and what that found. Other threads read it."""
        self.era = self.server = ""
        """As the last check found them. This era also turns at each repair, for a cache that knows of no tokens."""

    def is_current(self) -> bool:
        return self.current() is not None

    def current(self) -> View | None:
        """The last check's, if that still stands: the lease holds, and has brought no news since that check began.

        A delete is acknowledged only once this process has heard of it, or its lease has run out.
        """
        heard, view = self._checked
        return view if heard == self._lease.heard and self._lease.valid else None

    async def view(self) -> View:
        if not self._lease.valid:
            await self._lease.regain()
        with asking_the_database():
            return await self._checks.submit(None)

    async def _check(self, askers: list[None]) -> Sequence[View]:
        heard = self._lease.heard
        try:
            view = await self._look()
        except BaseException:
            self._checked = -1, None
            raise
        self._checked, self.era, self.server = (heard, view), view.era + view.repairs, view.server
        return [view] * len(askers)

    async def _look(self) -> View:
        site, holder, tables = self._site, self._holder, self._site.stores.tables()
        state, floors = holder.state, Floors(holder.floor, holder.rows_floor(0))
        assert state and tables
        writes = state.writer == site.name and state.is_promoted(0)
        if not writes and (rekeyed := [kind for kind, new in state.adoptions.changed.items() if new]):
            raise Unavailable(f"The primary key of {table_of(rekeyed[0])} has changed. Run `siteswitch adopt`.")
        # A transaction's delete is acknowledged only once every holder knows its fate. A lone one may be sooner.
        deletes = [
            delete
            for delete, fate in holder.remembered()
            if fate == Fate.COMMITTED or (fate != Fate.REFUSED and not delete.part)
        ]
        deadline = clock.now() + _PATIENCE_S
        while True:
            standing = await tables.standing(deletes)
            unapplied = [delete for delete in deletes if delete.version in standing.unapplied]
            rows = [delete for delete in unapplied if delete.part]
            problem = standing.shortfall(floors, flawed=standing.undead or standing.gaps)
            if not problem:
                if not rows:
                    break
                problem = "This site's database has not yet applied a transaction that deleted."
            if clock.now() > deadline or standing.unfilled:
                raise Unavailable(problem)
            await asyncio.sleep(0.01)
        here = state.sites[site.name]
        era = f"{state.operation}.{state.promoted:d}.{max(here.rolled_back, here.required.get(TABLES_CACHE, 0))}"
        era += f".{standing.uninstalled}" if standing.uninstalled else ""
        unsure = {delete.key[0]: secrets.token_hex(8) for delete in unapplied}
        tokens = (standing.tokens or {}) | unsure
        repairs = tokens.pop(_REPAIRS, "")
        # A gateway of release 0.7.0 would take the other's era for a stale one, and each would empty the cache in turn.
        return View(era, tokens, standing.server, repairs if writes and state.level >= 2 else "")
