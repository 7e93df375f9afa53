"""Has each cell's auditor go over its open findings, and adds up what they say."""

import contextlib
from functools import partial

from siteswitch.operations.run import Ended, Run
from siteswitch.protocol.cases import REPAIR
from siteswitch.protocol.messages.recovery import Repair, Share, Tally
from siteswitch.protocol.versions import Version
from siteswitch.recovery.worker import Workers
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.tasks import together
from siteswitch.site import Site

_ATTEMPTS = 4
"""For each share of a pass: one for each auditor that may fail, and one for the controller itself."""


async def count_in_state(site: Site, wanted: str) -> int:
    """The findings of all operations."""
    return sum(lines for (_, state), lines in (await site.stores.casebook.counts()).items() if state == wanted)


class Repairs:
    """Those of one operation."""

    def __init__(self, run: Run) -> None:
        self._run, self._workers = run, Workers(run.site)
        self.operations: set[str] = set()
        """Those whose findings it has worked on."""
        self.written_through: Version = 0
        """No write that it has made is above this."""

    async def repair_all(self, *, with_peer: bool, give_up: bool = False) -> None:
        """Go on until a pass ends no finding, since one key may wait for another that it lists."""
        run, site, before = self._run, self._run.site, None
        while (count := await count_in_state(site, "open")) and count != before:
            run.step(REPAIR, before := count)
            await self._pass(Repair(with_peer, give_up, site.journal.tip.last))
        if count:
            await self._pass(Repair(with_peer, give_up, site.journal.tip.last, unlink=True))

    async def _pass(self, task: Repair) -> None:
        run, site, done = self._run, self._run.site, dict[Share, int]()

        def hear(share: Share, tally: Tally) -> None:
            self.operations |= tally.operations
            done[share] = tally.done
            run.advance(sum(done.values()))

        async def work(share: Share) -> None:
            for _ in range(_ATTEMPTS):
                with contextlib.suppress(*FAULTS):
                    await self._workers.do(share, task, partial(hear, share))
                    return

        await together(work(share) for cell in site.stores.cells for share in self._workers.shares(cell.index))
        if (await run.state()).writer != site.name:
            raise Ended("needs_attention", "Writes moved during the repair.", "Run `reconcile` again.")
        self.written_through = site.journal.tip.last
