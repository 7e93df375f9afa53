"""Takes carried puts' bodies from the journal, as a standby's auditors would have.

It begins while the rows are still being promoted, when the body stores have no client's write to take.
"""

import contextlib
import math
from collections.abc import Awaitable, Mapping, Sequence
from itertools import islice
from typing import TypeVar

from siteswitch.config import BodyStore
from siteswitch.protocol.journal import Intent
from siteswitch.protocol.keys import Key
from siteswitch.protocol.versions import Version
from siteswitch.replication.bodies import uncollected
from siteswitch.replication.parcels import restore
from siteswitch.replication.tombstones import undeleted
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.limiter import Priority
from siteswitch.runtime.tasks import Signal, Tasks, together
from siteswitch.site import Site
from siteswitch.site.wholeness import Flaw, flaws
from siteswitch.stores.cell import Cell

T = TypeVar("T")
_PAGE, _PAGES_AT_ONCE = {"content": 200, "blobs": 10}, 4
"""Small, since the report waits for those that are under way."""


async def restore_flawed(
    site: Site, cell: Cell, store: BodyStore, puts: Sequence[Intent], flawed: Mapping[Version, Flaw]
) -> set[Version]:
    """Returns those that it has put back."""
    if not (lacking := [put for put in puts if put.version in flawed]):
        return set()
    needed = await uncollected(site, await undeleted(site.stores, lacking))
    return await restore(site, cell, store, needed, {version for version in flawed if flawed[version] != "absent"})


class HeadStart:
    def __init__(self, site: Site, cell: Cell, verified: Mapping[BodyStore, Version]) -> None:
        self._site, self._cell, self._verified = site, cell.at(Priority.RECOVERY), verified
        self._waiting: dict[BodyStore, dict[Key, Intent]] = {store: {} for store in cell.bodies}
        self._changed, self._over = Signal(), False
        self.whole: set[Version] = set()
        """Their bodies were found here, or put back."""

    def add(self, write: Intent) -> None:
        if write.carriage and write.body and write.version > self._verified.get(write.body.store, write.version):
            self._waiting[write.body.store][write.key] = write
            self._changed.notify()

    async def during(self, waiting: Awaitable[T]) -> T:
        """Whatever it fails at or has no time for is left to the report."""
        tasks = Tasks()
        workers = [tasks.spawn(self._work(store)) for store in self._waiting for _ in range(_PAGES_AT_ONCE)]
        try:
            result = await waiting
            self._over = True
            self._changed.notify()
            await together(workers)
            return result
        finally:
            tasks.cancel()

    async def _work(self, store: BodyStore) -> None:
        waiting = self._waiting[store]
        while await self._changed.until(lambda: waiting or self._over, math.inf) and not self._over:
            puts = [waiting.pop(key) for key in list(islice(waiting, _PAGE[store]))]
            with contextlib.suppress(*FAULTS):
                flawed = await flaws(self._cell.bodies[store], puts)
                restored = await restore_flawed(self._site, self._cell, store, puts, flawed)
                self.whole.update(restored, (put.version for put in puts if put.version not in flawed))
