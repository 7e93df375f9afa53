"""The scribe's part in a change of places. `protocol/seats.py` has the rules. No epoch opens, so no write waits."""

import asyncio
import contextlib
import logging
import math
from collections.abc import Callable

from msgspec.structs import replace

from siteswitch.protocol import quorum, seats
from siteswitch.protocol.journal import State
from siteswitch.protocol.leases import LEASE_S
from siteswitch.protocol.messages.seats import Invite, Retire, Trade
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock
from siteswitch.scribe.term import Term
from siteswitch.site import Site

log = logging.getLogger(__name__)
CATCH_UP_S = 10.0
"""A shared seat makes the deployment less tolerant of faults, so it is given back after this long."""
_SHARING_S = LEASE_S + 2
"""A reader that is frozen holds the change up for its lease."""
_WAIT_S = 2.0
_LOOK_S = 0.05


class Usher:
    def __init__(self, site: Site, term: Term) -> None:
        self._site, self._term = site, term
        self._trading = term.tasks.spawn(self._give_back()) if quorum.is_shared(term.state.voters) else None

    @property
    def is_trading(self) -> bool:
        return bool(self._trading and not self._trading.done())

    @property
    def _now(self) -> seats.Seating:
        return seats.seating(self._term.state, self._site.journal.members.listed)

    async def handle(self, call: Invite | Trade | Retire) -> Version | None:
        term, now, name = self._term, self._now, call.site
        if self.is_trading:
            return None
        match call:
            case Invite(_, mbit):
                listed = self._site.journal.members.listed
                if name in now.seated or seats.why_not_invite(term.state, now, name, listed):
                    return 0
                is_site = name in listed.sites
                version = term.reseat(lambda state, _: seats.invited(state, now, name, is_site=is_site, mbit=mbit))
            case Retire():
                if seats.why_not_retire(now, name):
                    return 0
                version = term.reseat(lambda state, _: seats.retired(state, name))
            case Trade(_, guest, checked_after):
                if checked_after != term.state.operation or seats.why_not_trade(term.state, now, name, guest):
                    return 0
                self._trading = term.tasks.spawn(self._trade(name, guest))
                version = term.amend()
        await term.make_safe(version, _WAIT_S)
        return version

    async def _trade(self, old: str, new: str) -> None:
        term = self._term

        def may_go_on() -> bool:
            return not seats.why_not_trade(term.state, self._now, old, new)

        await self._await_known(term.state.opened)
        if not may_go_on():
            return
        if not await self._share(old):
            await self._change(seats.given_back)
            return
        # Until now, a guard may have forwarded a large put to the old standby alone.
        known_at, deadline = term.last.version, clock.now() + CATCH_UP_S
        while may_go_on() and clock.now() < deadline and not term.stalled:
            if self._is_ready(new, known_at):
                log.info("%s takes the seat of %s", new, old)
                await self._change(lambda state, at: seats.handed_over(state, self._now, at))
                return
            await term.changed.until(lambda: self._is_ready(new, known_at), _LOOK_S)
        await self._change(seats.given_back)

    async def _share(self, old: str) -> bool:
        """With no witness nothing is safe while the guest is lost, so this is not waited for. It may be taken back at
        once, since each quorum of the shared seats is one of the old seats too, and nothing has been handed over."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_SHARING_S):
                await self._change(lambda state, at: seats.shared(state, old, at))
                return True
        return False

    def _is_ready(self, new: str, known_at: Version) -> bool:
        holders = [keeper for keeper, held in self._term.held.items() if held >= known_at]
        follows = new in quorum.holding(self._site.journal.roster, holders)
        return follows and seats.is_caught_up(self._term.state, self._now, known_at)

    async def _give_back(self) -> None:
        """An earlier scribe shared the seat, and nobody knows what it had checked."""
        await self._await_known(self._term.state.opened)
        await self._change(seats.given_back)

    async def _change(self, change: Callable[[State, Version], State]) -> None:
        def changed(state: State, at: Version) -> State:
            """The operator armed a failover among other places."""
            return replace(change(state, at), arming=state.arming.ended_by("seats"))

        await self._await_known(self._term.reseat(changed))

    async def _await_known(self, version: Version) -> None:
        """No seat changes until the opening and the last change are safe, and known to every reader: but see `_share`.
        So any two sets of voters in use, for entries or leases, are at most one step apart, and their quorums meet."""
        await self._term.make_safe(version, math.inf)
        await self._site.journal.await_cleared(version, self._term.state.voters, math.inf)
