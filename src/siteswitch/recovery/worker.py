"""A cell's promotion, report and repair run in an auditor. Scribes and controllers only ask, and add up.

Any auditor can work for any cell. If none answers, the caller does the work itself.
"""

import asyncio
import logging
import secrets
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field

from siteswitch.guard.errors import WrongSite
from siteswitch.protocol.messages.recovery import Forecast, Promote, Repair, Report, Share, Tally, Task, Vouch, Work
from siteswitch.recovery.forecast import forecast
from siteswitch.recovery.promote import promote
from siteswitch.recovery.repair.cell import repair_share
from siteswitch.recovery.report.cell import report_share, vouch
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS, Fault, in_plain_words
from siteswitch.site import Site
from siteswitch.site.auditors import Auditors

log = logging.getLogger(__name__)

_POLL_S = 0.25
_ANSWER_S = 4.0
_UNASKED_S = 2 * _ANSWER_S
_PASSED_OVER_S = 30.0
_MOST_PARTS = 4
"""More workers for one cell would only queue in its stores, ahead of the application's own requests."""


@dataclass
class _Job:
    task: asyncio.Task[None]
    tally: Tally
    asked_at: float = field(default_factory=lambda: clock.now())
    told: int | None = None


class CellWorker:
    def __init__(self, site: Site, on_headway: Callable[[], object] = lambda: None) -> None:
        self._site, self._on_headway = site, on_headway
        self._jobs: dict[str, _Job] = {}

    async def handle(self, call: Work) -> Tally:
        if call.attempt not in self._jobs:
            self._jobs[call.attempt] = _Job(self._site.tasks.spawn(self._do(call, tally := Tally())), tally)
            self._site.tasks.spawn(self._drop_once_unasked(call.attempt))
        job = self._jobs[call.attempt]
        job.asked_at = clock.now()
        if isinstance(call.task, Repair):
            self._site.repaired_at = job.asked_at
        if job.tally.done != job.told:
            job.told = job.tally.done
            self._on_headway()
        await asyncio.wait([job.task], timeout=_POLL_S)
        job.tally.failed = job.task.done() and not job.tally.finished
        return job.tally

    async def _do(self, call: Work, tally: Tally) -> None:
        try:
            match call.task:
                case Forecast():
                    await forecast(self._site, call.share, call.task, tally)
                case Promote():
                    await promote(self._site, call.attempt, call.share, call.task, tally)
                case Report():
                    await report_share(self._site, call.share, call.task, tally)
                case Vouch():
                    await vouch(self._site, call.share, call.task)
                case Repair():
                    await repair_share(self._site, call.share, call.task, tally)
        except (WrongSite, *FAULTS) as error:
            tally.obstacle = in_plain_words(error)
        else:
            tally.finished, tally.obstacle = True, ""
            if tally.done or not isinstance(call.task, Repair):
                log.info("cell %d: %s finished", call.share.cell, type(call.task).__name__.lower())

    async def _drop_once_unasked(self, attempt: str) -> None:
        while (left_s := self._jobs[attempt].asked_at + _UNASKED_S - clock.now()) > 0:
            await asyncio.sleep(left_s + _POLL_S)
        self._jobs.pop(attempt).task.cancel()


class Workers:
    """A site's auditors, for one who asks."""

    def __init__(self, site: Site, *, takes_a_share: bool = False) -> None:
        """The caller `takes_a_share` only of a site's single cell, where it is one more core beside very few."""
        self._site, self._here = site, CellWorker(site)
        self._auditors = Auditors(site, site.name, _PASSED_OVER_S)
        self._at_work = Counter[str]()
        """How many of this caller's attempts each auditor has."""
        self._takes_a_share = takes_a_share and len(site.stores.cells) == 1

    def shares(self, cell: int) -> list[Share]:
        cells = len(self._site.stores.cells)
        return Share(cell, cells).split(max(1, min(len(self._auditors) // cells + self._takes_a_share, _MOST_PARTS)))

    async def do(self, share: Share, task: Task, hear: Callable[[Tally], object], attempt: str = "") -> Tally:
        """One attempt, to its end. After a fault, the next passes over an auditor that did not answer."""
        call = Work(attempt or new_attempt(), share, task)
        is_own = self._takes_a_share and share.part == len(self._auditors)
        auditor = "" if is_own else await self._auditors.choose(share.turn, self._at_work.__getitem__)
        self._at_work[auditor] += 1
        try:
            return await self._follow(auditor, call, hear)
        finally:
            self._at_work[auditor] -= 1

    async def _follow(self, auditor: str, call: Work, hear: Callable[[Tally], object]) -> Tally:
        while True:
            tally = await (self._auditors.call(auditor, call, _ANSWER_S) if auditor else self._here.handle(call))
            if isinstance(call.task, Repair):
                self._site.repaired_at = clock.now()
            hear(tally)
            if tally.finished:
                return tally
            if tally.failed:
                raise Fault(tally.obstacle or "the work ended in an error, which its log shows")


def new_attempt() -> str:
    return secrets.token_hex(8)
