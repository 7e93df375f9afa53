"""The new site's scribe has the auditors drain their cells, and adds up what they say. So does its controller, for the
bodies that are still owed once writes have opened.

It touches no store unless no auditor answers, and then it drains that cell itself.
"""

import asyncio
import contextlib
import logging
import math

from msgspec.structs import replace

from siteswitch.network.calls import Unreachable
from siteswitch.protocol.journal import State
from siteswitch.protocol.messages.auditors import Ping
from siteswitch.protocol.messages.moves import Amount, Reach, Reached, Scope
from siteswitch.protocol.messages.recovery import Share
from siteswitch.protocol.owed import allows_owing
from siteswitch.protocol.versions import Version
from siteswitch.recovery.drain import ANSWER_S, Drains
from siteswitch.recovery.worker import Workers
from siteswitch.replication.parcels import carries
from siteswitch.runtime.tasks import Signal, Tasks
from siteswitch.site import Site
from siteswitch.site.auditors import Auditors
from siteswitch.site.trials import parts_of

log = logging.getLogger(__name__)
_SILENT_S = 1.5
_PATIENCE_S = 5.0
"""Before the fence, passing over an auditor that is only busy would cost more than waiting for it."""
_AGAIN_S = 0.05


def owes_bodies(site: Site, state: State) -> bool:
    """Whether a switch to this site leaves the carried bodies out of its pause."""
    return allows_owing(state) and bool(site.config.carry_bytes) and carries(site)


class SiteDrain:
    def __init__(self, site: Site, operation: str, tasks: Tasks, scope: Scope) -> None:
        self._scope = scope
        self._site, self._operation, self._tasks, self._here = site, operation, tasks, Drains(site)
        workers = Workers(site)
        self._shares = [share for cell in site.stores.cells for share in workers.shares(cell.index)]
        self._auditors = Auditors(site, site.name, rest_s=math.inf)
        self._wanted: tuple[Version, bool] = 0, False
        self._answers: dict[Share, Reached] = {}
        """The latest of each."""
        self._unfinished = set(self._shares)
        self._attempts = dict.fromkeys(self._shares, 0)
        self._asked, self._answered = Signal(), Signal()
        self.doubt = ""
        """Why the final entry cannot be reached."""
        self._last_cell = 0
        """The one that was last to reach a version."""

    async def reach(self, version: Version, timeout_s: float, *, final: bool = False) -> bool:
        """Wait until every write that was known to be committed at this entry is here.

        A final entry must also be the journal's last, and leave no intent open.
        """
        if not self._wanted[0]:
            for share in self._shares:
                self._tasks.spawn(self._keep_asking(share))
        if self._wanted != (version, final):
            self._wanted, self._unfinished = (version, final), set(self._shares)
            self._asked.notify()
        await self._answered.until(lambda: self.doubt or not self._unfinished, timeout_s)
        return not (self.doubt or self._unfinished)

    @property
    def verified(self) -> Amount:
        return sum((answer.verified for answer in self._answers.values()), Amount())

    @property
    def unfinished_cells(self) -> dict[int, int]:
        """How many keys each of them has verified."""
        keys = dict.fromkeys((share.cell for share in self._unfinished), 0)
        for share, answer in self._answers.items():
            if share.cell in keys:
                keys[share.cell] += answer.verified.keys
        return keys

    @property
    def left(self) -> Amount:
        return sum((answer.left for answer in self._answers.values()), Amount())

    @property
    def laggards(self) -> str:
        return " and ".join(sorted({store for answer in self._answers.values() for store in answer.waiting_for}))

    def describe(self) -> str:
        """What the way to the last version waited for."""
        times = [time for answer in self._answers.values() for time in answer.slowest_s.items()]
        return f"cell {self._last_cell} was last; slowest batch by store: {dict(sorted(times))}"

    @property
    def failed_caches(self) -> set[str]:
        """The cache nodes that could not be brought up to date."""
        return {node for answer in self._answers.values() for node in answer.failed_caches}

    async def _keep_asking(self, share: Share) -> None:
        with contextlib.suppress(Unreachable):  # A frozen auditor must not be given the patience due to a busy one.
            await self._auditors.ask(share.turn, Ping(), _SILENT_S)
        while True:
            answer = self._answers[share] = await self._ask(call := self._call(share))
            if answer.again:
                self._begin_again(share.cell, answer)
                await asyncio.sleep(_AGAIN_S)
            if call != self._call(share):
                continue
            self._last_cell = share.cell if share in self._unfinished else self._last_cell
            (self._unfinished.discard if answer.done else self._unfinished.add)(share)
            self.doubt = self.doubt or (answer.doubt if call.final else "")
            self._answered.notify()
            if answer.done:
                await self._asked.until(lambda: self._call(share) != call, ANSWER_S)

    def _call(self, share: Share) -> Reach:
        return Reach(self._operation, share, *self._wanted, self._attempts[share], self._scope)

    def _begin_again(self, cell: int, answer: Reached) -> None:
        """No proof counts that began before any share found its store out of sight."""
        log.warning("draining again for cell %d: %s", cell, answer.doubt)
        parts = parts_of(self._site.stores).values()
        cells = {each for part in parts if part.store in answer.again and cell in part.indexes for each in part.indexes}
        for share in (share for share in self._shares if share.cell in cells):
            self._attempts[share] += 1
            self._unfinished.add(share)
        self._asked.notify()

    async def _ask(self, call: Reach) -> Reached:
        timeout_s = _PATIENCE_S if call.share in self._unfinished and not call.final else _SILENT_S
        if last := self._answers.get(call.share):
            call = replace(call, ceilings=last.old_marks)
        try:
            return await self._auditors.ask(call.share.turn, call, timeout_s)
        except Unreachable:
            return await self._here.handle(call)
