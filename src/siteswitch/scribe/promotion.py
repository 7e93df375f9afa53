"""What a new scribe owes to earlier epochs: it takes up their open intents, and has a failover's cells promoted.

Each cell is promoted by itself. Writes open soon after half of them have been, and then in each late cell as it is. The
journal's state names those that are waiting. They serve nothing, and nobody else may settle their old intents.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from siteswitch.protocol.journal import LATE_CELLS_S, PendingFailover
from siteswitch.protocol.ledger import Ledger
from siteswitch.protocol.messages.recovery import Promote, Share
from siteswitch.protocol.messages.scribes import Decide
from siteswitch.protocol.versions import Version
from siteswitch.recovery.worker import Workers, new_attempt
from siteswitch.replication.trust import watch
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS, in_plain_words
from siteswitch.scribe.settling import settle
from siteswitch.scribe.shards import pass_over_caches
from siteswitch.scribe.term import Term
from siteswitch.site import Site

_TOGETHER_S = 0.1
"""A waiting cell's reads wait too, where until the opening it served them as a standby. So cells open together unless
they are this far apart."""
_AGAIN_S = 0.1


async def take_up(site: Site, term: Term) -> None:
    """Find the intents that earlier scribes of this site left open."""
    if term.inherited is not None:
        ledger = Ledger(term.inherited)
        async for _ in site.journal.replay(ledger, term.state.opened):
            pass
        term.inherit(intent for intent in ledger.open.values() if intent.version < term.state.opened)
        term.changed.notify()


class Promotions:
    def __init__(self, site: Site, term: Term, open_fence: Callable[[int], object]) -> None:
        self._site, self._term, self._open_fence, self._workers = site, term, open_fence, Workers(site)
        self._attempts: dict[str, int] = {}
        """The one for each cell that may record its decisions."""
        self.obstacles: dict[int, str] = {}
        """The cells that are left, and what has last been in the way of each."""
        self._late_at = -math.inf

    @property
    def _failover(self) -> PendingFailover:
        assert self._term.state.failover
        return self._term.state.failover

    async def open_writes(self) -> None:
        """Returns once this site may take writes. Cells that are waiting are promoted in the background."""
        term, cells = self._term, range(len(self._site.stores.cells))
        self.obstacles = {cell: "" for cell in cells if not term.state.is_promoted(cell)}
        for cell in self.obstacles:
            term.tasks.spawn(self._insist(cell))
        if not term.state.promoted:
            while not await term.changed.until(lambda: len(self.obstacles) < len(cells), math.inf):
                pass
            self._late_at = clock.now() + LATE_CELLS_S
            await term.changed.until(lambda: 2 * len(self.obstacles) <= len(cells), LATE_CELLS_S)
            await term.changed.until(lambda: not self.obstacles, _TOGETHER_S)
            # No write is acknowledged here while a guard of the old site can be sure that it is at the writer.
            await term.changed.until(lambda: self._failover.stayed, term.lease.earlier_until - clock.now())
            here = term.state.sites[self._site.name]
            if here.standing != "member":
                term.amend_site(self._site.name, standing="member", floor=max(here.floor, self._failover.opened))
            term.amend(failover=replace(self._failover, promoted=True, waiting=tuple(self.obstacles)), urgent=True)

    async def await_stragglers(self) -> None:
        """Returns once every cell that is still waiting may be taken to be down."""
        await self._term.changed.until(lambda: not self.obstacles or self._term.ended, self._late_at - clock.now())

    async def _insist(self, cell: int) -> None:
        term = self._term
        while True:
            self._attempts[attempt := new_attempt()] = cell
            try:
                await self._promote(cell, attempt)
                break
            except FAULTS as error:
                self.obstacles[cell] = in_plain_words(error)
            finally:
                del self._attempts[attempt]
            await asyncio.sleep(_AGAIN_S)
        del self.obstacles[cell]
        if term.state.promoted:
            term.amend(failover=replace(self._failover, waiting=tuple(self.obstacles)), urgent=True)
            self._open_fence(cell)
        term.changed.notify()

    async def _promote(self, cell: int, attempt: str) -> None:
        site, term = self._site, self._term
        share = Share(cell, len(site.stores.cells))
        if self._failover.stayed:
            await self._until(lambda: term.inherited is None)
            await watch.admit(site, site.stores.cells[cell])
            old = (intent for intent, _ in term.open.values() if intent.version < self._failover.opened)
            await settle(site, term, [intent for intent in old if share.has(intent.key)])
        # An earlier attempt's losses lie beyond the opening, and no longer look missing.
        tried = self._failover.stayed or self.obstacles[cell] or term.safe < term.state.opened
        task = Promote(term.state, await term.make_all_safe(patient=True) if tried else term.safe)
        tally = await self._workers.do(share, task, lambda _: None, attempt)
        await pass_over_caches(site, term, tally.failed_caches)

    def _until(self, condition: Callable[[], bool]) -> Awaitable[bool]:
        return self._term.changed.until(condition, math.inf)

    async def decide(self, call: Decide) -> Version:
        """Returns the entry that will hold the decisions, or 0 if their attempt has been given up."""
        site, term = self._site, self._term
        await self._until(lambda: term.inherited is None)
        if call.attempt not in self._attempts:
            return 0
        here = term.state.sites[site.name]
        if call.arrived < max(here.marks.get("rows", 0), here.owed(self._attempts[call.attempt])):
            term.amend_site(site.peer_name, overcollected=True)  # It trusted marks that these rows have gone back on.
        # The followers will move the marks past the losses, so the report must be told where to begin.
        failover = self._failover
        term.amend(
            failover=replace(failover, since=min(failover.since, call.since), doubt=failover.doubt or call.doubt)
        )
        term.lose([loss for loss in call.losses if loss.certain or loss.intent.version in term.open])
        term.apply(call.applied)
        term.decide(call.fates)
        return term.amend()
