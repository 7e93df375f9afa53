"""Has a standby's cell send its reads to the writer while they keep it from catching up.

A cell that trails cannot use its cache, so its reads go to its database, which then has no time to catch up. That lasts
for as long as the reads do. A cell that trails for another reason, such as a stalled link, has a database that answers
at once, and keeps its reads. This is only advice to a load balancer: no read is refused.
"""

import asyncio
import contextlib
import math
from collections import deque

from siteswitch.protocol.leases import Holder
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.retry import repeat
from siteswitch.runtime.tasks import together
from siteswitch.site import Site

_LOOK_S = 1.0
_TRAILING, _CAUGHT_UP, _WRITER_SILENT = 10, 5, 3
"""In looks."""
_SLOW_S, _MOST_S = 0.1, 1.0
_LOOKS, _SLOW_LOOKS = 5, 3
_CALM_S = 30.0
"""If its database has been quick for so long and it still trails, the reads were not the cause."""


class GivingWay:
    def __init__(self, site: Site, holder: Holder) -> None:
        self._site, self._holder = site, holder
        self.cells = {0} if len(site.stores.rows) == 1 else set[int]()
        """Those that the process calls its own. One that serves all of several alike gives way for none."""
        self._ends: deque[Version] = deque(maxlen=_TRAILING + 1)
        """Of the journal, at each look."""
        self._slow: deque[bool] = deque(maxlen=_LOOKS)
        self._until, self._watching = -math.inf, False

    def is_due(self) -> bool:
        """It begins to watch when it is first asked."""
        if not self._watching:
            self._watching = True
            self._site.tasks.spawn(repeat("seeing whether the cell trails", self._look, _LOOK_S))
        state = self._holder.state
        return bool(state and state.writer != self._site.name and clock.now() < self._until)

    async def _look(self) -> None:
        """It asks no store unless some cell of the site trails."""
        state, ends = self._holder.state, self._ends
        ends.append(self._holder.safe)
        if not state or state.writer == self._site.name or len(ends) <= _TRAILING:
            self._keep_reads()
            return
        wanted = ends[-1 - (_CAUGHT_UP if self.is_due() else _TRAILING)]
        writer_lives = ends[-1] > ends[-1 - _WRITER_SILENT]
        if not writer_lives or min(state.sites[self._site.name].marks.values(), default=0) >= wanted:
            self._keep_reads()
            return
        began, mark = clock.now(), await self._mark()
        if mark is not None and mark >= wanted:
            self._keep_reads()
            return
        self._slow.append(clock.now() - began > _SLOW_S)
        if sum(self._slow) >= _SLOW_LOOKS:
            self._until = clock.now() + _CALM_S

    def _keep_reads(self) -> None:
        self._until = -math.inf
        self._slow.clear()

    async def _mark(self) -> Version | None:
        """The lowest of its cells. None if a database does not answer."""
        rows = self._site.stores.rows
        with contextlib.suppress(*FAULTS):
            async with asyncio.timeout(_MOST_S):
                found = await together(rows[cell].marks() for cell in sorted(self.cells))
                return min((min(slices) for marks in found for slices in marks.values()), default=self._holder.safe)
        return None
