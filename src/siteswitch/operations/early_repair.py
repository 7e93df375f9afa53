"""After a failover's report, the leading controller makes every repair that needs no rejoin. It gives nothing up.

It is no operation and holds no lock, so no command waits for it. It keeps no record but the findings, so any controller
can carry on.
"""

import asyncio
import math
from collections.abc import Callable
from functools import partial

from siteswitch.config import BodyStore
from siteswitch.operations.repair import count_open
from siteswitch.protocol.messages.recovery import Repair
from siteswitch.recovery.losses.accounts import expect_whole
from siteswitch.recovery.repair.early import Survivors, failover_to_repair, is_awaiting_rejoin
from siteswitch.recovery.worker import Workers
from siteswitch.runtime import clock
from siteswitch.runtime.retry import repeat
from siteswitch.runtime.tasks import first_to_end, regardless
from siteswitch.site import Site
from siteswitch.stores.cell import Cell

_LOOK_S = 1.0
_LEAST_REST_S, _MOST_REST_S = 2.0, 600.0


async def repair_early(site: Site, may_run: Callable[[], bool]) -> None:
    """A controller's duty. It ends when the other site begins to rejoin or is given up, or the writes move again."""
    journal = site.journal
    if not (any(tip.state for tip in journal.tips.values()) and may_run()):
        return
    if not (failover := await failover_to_repair(site)):
        return
    workers = Workers(site, takes_a_share=True)

    async def while_due() -> None:
        while may_run() and is_awaiting_rejoin(site) and journal.state.operation == failover.id:
            await asyncio.sleep(0.1)

    async def repair(cell: Cell) -> None:
        if cell.index in failover.unchecked or not journal.state.is_promoted(cell.index):
            await journal.changed.until(lambda: not journal.state.failover, math.inf)
        await repeat("repairing", _CellRepair(site, workers, cell).look, _LOOK_S)

    await first_to_end([while_due(), *map(repair, site.stores.cells)])


class _CellRepair:
    def __init__(self, site: Site, workers: Workers, cell: Cell) -> None:
        self._site, self._workers, self._cell = site, workers, cell
        self._survivors = Survivors(site, cell.index)
        self._asked: frozenset[BodyStore] = frozenset()
        self._left = 0
        self._rest_s, self._due_at = _LEAST_REST_S, -math.inf

    async def look(self) -> None:
        """A new line or a store that has come back gets a pass at once. Otherwise they come ever more rarely, since
        what is left may wait for months."""
        if not (before := await count_open(self._cell.findings)):
            self._left = 0
            return
        answering = await self._survivors.stores()
        self._asked &= answering
        if before > self._left or answering != self._asked:
            self._rest_s = _LEAST_REST_S
        elif clock.now() < self._due_at:
            return
        await expect_whole(self._site, self._cell)
        self._asked, self._left = answering, before
        try:
            seen = self._site.journal.tip.last
            task = Repair(with_peer=False, give_up=False, seen=seen, early_from=tuple(sorted(answering)))
            work = partial(self._workers.do, task=task, hear=lambda _: None)
            await regardless(map(work, self._workers.shares(self._cell.index)))
            self._left = await count_open(self._cell.findings)
        finally:
            self._rest_s = _LEAST_REST_S if self._left < before else min(2 * self._rest_s, _MOST_REST_S)
            self._due_at = clock.now() + self._rest_s
