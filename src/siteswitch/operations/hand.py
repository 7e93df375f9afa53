"""Does one page of a report or a repair, in the controller that runs it or in an auditor that lends a hand."""

import asyncio
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

from siteswitch.guard.writes import Writer
from siteswitch.network.calls import Unreachable
from siteswitch.protocol.cases import Finding
from siteswitch.protocol.messages import Call
from siteswitch.protocol.messages.recovery import Examine, Repair
from siteswitch.recovery.repair.means import Means, repair_writer
from siteswitch.recovery.repair.page import repair_keys
from siteswitch.recovery.report.examine import examine
from siteswitch.runtime import clock
from siteswitch.site import Site

_IDLE_S = 1.0
_CATCH_UP_S = 2.0


class Hand:
    def __init__(self, site: Site) -> None:
        self._site = site
        self._writer: Writer | None = None
        self._pages = 0
        self._busy_at = 0.0

    async def handle(self, call: Call[Any]) -> Any:
        if isinstance(call, Examine):
            return await examine(self._site, call)
        assert isinstance(call, Repair)
        return await self._repair(call)

    async def _repair(self, call: Repair) -> list[Finding]:
        site, journal = self._site, self._site.journal
        # What the controller has learned of the other site's losses decides which writes never committed.
        if journal.tip.last < call.seen:
            await journal.refresh_nearest()
            if not await journal.changed.until(lambda: journal.tip.last >= call.seen, _CATCH_UP_S):
                raise Unreachable("this process is behind the journal")
        with self._writing() as writer:
            return await repair_keys(
                Means(site, writer, site.peer if call.with_peer else None, call.give_up), call.findings
            )

    @contextmanager
    def _writing(self) -> Iterator[Writer]:
        """Pages share one writer, and so its batches. It lasts until there has been no page for a moment."""
        if not self._writer:
            stack = ExitStack()
            self._writer = stack.enter_context(repair_writer(self._site))
            self._site.tasks.spawn(self._until_idle()).add_done_callback(lambda _: stack.close())
        self._pages += 1
        try:
            yield self._writer
        finally:
            self._pages -= 1
            self._busy_at = clock.now()

    async def _until_idle(self) -> None:
        while self._pages or clock.now() - self._busy_at < _IDLE_S:
            await asyncio.sleep(_IDLE_S)
        self._writer = None
