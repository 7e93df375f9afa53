"""A controller at a site that has no seat. It takes no orders, and says how far its site is from being whole."""

import asyncio
from typing import Any

from siteswitch.adoption.buckets.first_copies import unfinished_copies
from siteswitch.adoption.following.newcomer import what_is_lacking
from siteswitch.adoption.following.transactions import share_keys
from siteswitch.controller.controller import Controller
from siteswitch.network.calls import Declined
from siteswitch.protocol import readiness
from siteswitch.protocol.cases import SiteStatus
from siteswitch.protocol.journal import DURABLE
from siteswitch.protocol.messages import Call
from siteswitch.protocol.messages.controllers import Changes, Start, Sync, Watch
from siteswitch.protocol.messages.seats import AskGuest
from siteswitch.replication.conflicts import copy_conflicts
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.retry import repeat
from siteswitch.site.guest import COMPARING, why_not_whole

_CAUGHT_UP_S = 5.0
"""Well within the time for which a seat is shared."""


class GuestController(Controller):
    """Its peer is the writer."""

    async def run(self) -> None:
        site = self._site
        try:
            site.journal.watch()
            if site.name != site.journal.members.seating.guest:  # It is not invited yet, or is retired.
                await asyncio.Event().wait()
            self._survey.start()
            self._observer.start()
            self._colleagues.start()
            await repeat("remembering the guards", self._roll.remember, 1)
        finally:
            site.tasks.cancel()

    async def handle(self, call: Call[Any]) -> Any:
        if isinstance(call, Start | Watch | Changes | Sync):
            raise Declined(f"{self.site} has no seat")
        if isinstance(call, AskGuest):
            return await self._describe(thoroughly=call.thoroughly)
        return await super().handle(call)

    async def _describe(self, *, thoroughly: bool) -> SiteStatus:
        if self.site != self._site.journal.members.seating.guest:
            raise Declined(f"{self.site} has yet to hear that it is the guest")
        status = (await self._observer.status()).sites[self.site]
        lags = [status.stores[store].behind_seconds for store in DURABLE]
        if lacking := await self._lacking_adoptions():
            status.problems.append(lacking)
            status.fixes[lacking] = (
                "Create each adopted table there, empty, as the writer has it. The auditors fill it."
            )
        elif unfinished := await self._unfinished_copies():
            status.problems.append(unfinished)
            status.fixes[unfinished] = "Run `adopt`, or take a bucket that has been given back out of `adopt.buckets`."
        elif status.ready and (why := await self._why_not_whole(thoroughly=thoroughly)):
            status.problems.append(why)
            status.fixes[why] = "Its auditors do that, and fetch each body once either site has it. Watch `status`."
        elif status.ready and any(lag is None or lag > _CAUGHT_UP_S for lag in lags):
            status.problems.append(why := "It has yet to catch up with the writer.")
            status.fixes[why] = "The auditors do that. Watch `status`."
        elif status.ready and thoroughly:
            await self._copy_what_no_entry_names()
            tried = (await self._survey.try_site(self.site)).problems
            status.problems, status.fixes = readiness.sentences(tried), readiness.with_fixes(tried)
        status.state, status.ready = "guest", status.ready and not status.problems
        return status

    async def _why_not_whole(self, *, thoroughly: bool) -> str:
        try:
            if thoroughly:
                await self._site.journal.survey()
            return await why_not_whole(self._site)
        except FAULTS:
            return COMPARING

    async def _unfinished_copies(self) -> str:
        try:
            return await unfinished_copies(self._site)
        except FAULTS:
            return "It is not known whether it has the files of the adopted buckets."

    async def _lacking_adoptions(self) -> str:
        try:
            return await what_is_lacking(self._site)
        except FAULTS:
            return "It is not known whether it has the writer's adopted tables and buckets."

    async def _copy_what_no_entry_names(self) -> None:
        site = self._site
        await self._colleagues.pull()
        for theirs in site.peer.cells:
            await share_keys(site, theirs.index)
            await copy_conflicts(theirs, theirs, site.stores, site.stores.bodies)
        if tables := site.stores.tables():
            await tables.tend_sequences(site.config.parity_of(site.name))
