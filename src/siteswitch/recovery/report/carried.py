"""Takes carried puts' bodies from the journal, as a standby's auditors would have.

It begins while the rows are still being promoted, when the body stores have no client's write to take.

The keepers may hold more than the link can bring in time. A report then lists what is left as still arriving, and the
repair that follows it fetches that. No keeper erases it before the recovery has ended.
"""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Container, Mapping, Sequence
from itertools import islice
from typing import TypeVar

from siteswitch.config import BodyStore
from siteswitch.protocol.journal import Intent
from siteswitch.protocol.keys import Key
from siteswitch.protocol.versions import Version
from siteswitch.replication.bodies import body_size, uncollected
from siteswitch.replication.parcels import restore
from siteswitch.replication.tombstones import undeleted
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import runs_of
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.limiter import Priority
from siteswitch.runtime.tasks import Signal, Tasks, first_to_end, together
from siteswitch.site import Site
from siteswitch.site.wholeness import Flaw, flaws
from siteswitch.stores.cell import Cell

T = TypeVar("T")
_PAGE, _PAGES_AT_ONCE = {"content": 200, "blobs": 10}, 4
"""Small, since the report waits for those that are under way."""
_QUICK_S = 1.0
_FETCHING_S = 45.0
_RUN_BYTES = 2 << 20
"""No more than this, for each page of the report, crosses in vain when the time is up."""


def fetching_left_s(site: Site, cell: Cell) -> float:
    """It has no end unless the journal has the keepers erase nothing, which it cannot before `upgrade --finish`."""
    recovery = site.journal.state.retained_at
    return _FETCHING_S - site.fetching[recovery, cell.index].seconds if recovery else math.inf


async def restore_in_time(
    site: Site, cell: Cell, store: BodyStore, puts: Sequence[Intent], corrupt: Container[Version] = ()
) -> set[Version]:
    restored = set[Version]()

    async def fetch() -> None:
        for run in runs_of(puts, body_size, _RUN_BYTES):
            with site.fetching[site.journal.state.retained_at, cell.index].running():
                restored.update(await restore(site, cell, store, run, corrupt))

    async def run_out_of_time() -> None:
        while (left_s := fetching_left_s(site, cell)) > 0:
            await asyncio.sleep(min(left_s, _FETCHING_S) + 0.001)

    if puts and fetching_left_s(site, cell) > 0:
        await first_to_end([fetch(), run_out_of_time()])
    return restored


async def restore_flawed(
    site: Site, cell: Cell, store: BodyStore, puts: Sequence[Intent], flawed: Mapping[Version, Flaw]
) -> set[Version]:
    """Returns those that it has put back."""
    if not (lacking := [put for put in puts if put.version in flawed]):
        return set()
    needed = await uncollected(site, await undeleted(site.stores, lacking))
    return await restore_in_time(site, cell, store, needed, {v for v, flaw in flawed.items() if flaw != "absent"})


class HeadStart:
    """Writes wait for the rows, which cross the same link. So it begins small, and ends at the first slow page."""

    def __init__(self, site: Site, cell: Cell, verified: Mapping[BodyStore, Version]) -> None:
        self._site, self._cell, self._verified = site, cell.at(Priority.RECOVERY), verified
        self._waiting: dict[BodyStore, dict[Key, Intent]] = {store: {} for store in cell.bodies}
        self._changed, self._over, self._quick_pages = Signal(), False, 0
        self.whole: set[Version] = set()
        """Their bodies were found here, or put back."""

    def add(self, write: Intent) -> None:
        if write.carriage and write.body and write.version > self._verified.get(write.body.store, write.version):
            self._waiting[write.body.store][write.key] = write
            self._changed.notify()

    async def during(self, waiting: Awaitable[T]) -> T:
        """Whatever it fails at or has no time for is left to the report."""
        tasks = Tasks()
        workers = [tasks.spawn(self._work(store, n)) for store in self._waiting for n in range(_PAGES_AT_ONCE)]
        try:
            result = await waiting
            self._over = True
            self._changed.notify()
            await together(workers)
            return result
        finally:
            tasks.cancel()

    async def _work(self, store: BodyStore, turn: int) -> None:
        waiting = self._waiting[store]

        def is_due() -> bool:
            return self._over or bool(waiting and self._quick_pages >= turn)

        while await self._changed.until(is_due, math.inf) and not self._over:
            size = _PAGE[store] >> max(0, _PAGES_AT_ONCE - 1 - self._quick_pages)
            puts = [waiting.pop(key) for key in list(islice(waiting, size))]
            with contextlib.suppress(*FAULTS):
                flawed = await flaws(self._cell.bodies[store], puts)
                began = clock.now()
                restored = await restore_flawed(self._site, self._cell, store, puts, flawed)
                self.whole.update(restored, (put.version for put in puts if put.version not in flawed))
                self._quick_pages += 1
                self._over |= clock.now() - began > _QUICK_S
                self._changed.notify()
