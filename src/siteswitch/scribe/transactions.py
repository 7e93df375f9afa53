"""The scribe's part in a transaction of adopted tables. `protocol/transactions.py` has the rules."""

import asyncio
import contextlib
from collections.abc import Callable, Sequence
from typing import NamedTuple

from siteswitch.protocol import quorum
from siteswitch.protocol.journal import Fate, Intent, Placement
from siteswitch.protocol.messages.scribes import AwaitEarlier, Conclude, Extend, Withdraw
from siteswitch.protocol.transactions import Census
from siteswitch.protocol.versions import NEWER_THAN_ANY, Version
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import Batcher
from siteswitch.runtime.faults import FAULTS
from siteswitch.scribe.term import Term
from siteswitch.site import Site
from siteswitch.stores.carrying import carrying

_WAIT_S = 2.0
_LOOK_S = 0.02


class _Candidate(NamedTuple):
    placement: Placement
    record: Callable[[Census], Version]
    """Records all of the transaction but its place, and returns its version. 0 if it is to have none."""


class Placer:
    def __init__(self, site: Site, term: Term) -> None:
        self._site, self._term = site, term
        # One at a time, since each census must ask about all that the one before has placed.
        self._rounds = Batcher(term.tasks, self._round, at_once=1, size=5_000)
        self._asking = asyncio.Lock()

    async def begin(self, intent: Intent, sealed: bytes, placement: Placement) -> Version:
        """Records a small transaction whole, with its place. 0 if it can take none just now."""

        def record(_: Census) -> Version:
            self._term.carry(version := self._term.intend([intent]), 0, sealed)
            return version

        return await self._ask(_Candidate(placement, record))

    async def handle(self, call: Extend | Conclude | Withdraw | AwaitEarlier) -> Version | None:
        match call:
            case Extend():
                return await self._extend(call)
            case Conclude():
                return await self._conclude(call)
            case Withdraw():
                return await self._withdraw(call)
            case AwaitEarlier():
                return await self._await_earlier(call)

    async def _ask(self, candidate: _Candidate | None) -> Version:
        """With no candidate, the result is nonzero once each transaction that has ended has its outcome."""
        if self._term.ended:
            return 0
        await asyncio.wait([answer := self._rounds.submit(candidate)])
        return 0 if answer.cancelled() or answer.exception() else answer.result()

    async def _round(self, candidates: list[_Candidate | None]) -> Sequence[Version]:
        term = self._term
        async with self._asking:
            census = None
            with contextlib.suppress(*FAULTS):
                async with asyncio.timeout(_WAIT_S):
                    census = await self._record_outcomes([one.placement for one in candidates if one])
            if census is None:
                return [0] * len(candidates)
            # Nothing is awaited from the census to here.
            return [self._place(one, census) if one else term.next_entry() for one in candidates]

    async def _record_outcomes(self, candidates: list[Placement]) -> Census | None:
        """None if the outcome of one that a candidate may have built on is not known."""
        site, term = self._site, self._term

        def knows_all() -> bool:
            """One that an earlier epoch left with no place may be of release 0.6.1, and must be settled first."""
            inherited = (term.open[v][0] for v in term.transactions if v < term.state.opened)
            return term.knows_open and term.state.is_promoted(0) and all(one.placement for one in inherited)

        if not await term.changed.until(knows_all, _WAIT_S):
            return None
        placed = self._placed()
        backends = [one.backend for one in (*candidates, *(intent.placement for intent in placed)) if one]
        census = await carrying(site.stores).census(backends, [intent.version for intent in placed])
        if not census.is_of_the_primary(term.state.sites[site.name]):
            return None
        fates = census.outcomes(intent for intent in placed if intent.version in term.open)
        term.decide((version, fate) for version, fate in fates.items() if fate != Fate.UNKNOWN)
        return None if Fate.UNKNOWN in fates.values() else census

    def _placed(self) -> list[Intent]:
        intents = (self._term.open[version][0] for version in sorted(self._term.transactions))
        return [intent for intent in intents if intent.placement]

    def _place(self, candidate: _Candidate, census: Census) -> Version:
        if self._term.withdrawn_above < NEWER_THAN_ANY or not census.admits(candidate.placement):
            return 0
        if version := candidate.record(census):
            self._term.place(version, candidate.placement)
        return version

    async def _extend(self, call: Extend) -> Version:
        term = self._term

        def record(census: Census) -> Version:
            """A version from before the database's life would pass for that of an earlier life's transaction."""
            return call.version if call.version in term.open and call.version > census.floor else 0

        if call.version not in term.open or call.version < term.state.opened:
            return 0
        if not call.placement:
            term.carry(call.version, call.index, call.sealed)
        elif not await self._ask(_Candidate(call.placement, record)):
            return 0
        return await term.make_all_safe(_WAIT_S, patient=True)

    async def _conclude(self, call: Conclude) -> Version:
        term = self._term
        if call.version not in term.open and call.version <= term.last_uncommitted:
            return 0
        term.decide([(call.version, Fate.COMMITTED)])
        entry = term.next_entry()
        if call.safe:
            await term.make_safe(entry, _WAIT_S)
        return entry

    async def _withdraw(self, call: Withdraw) -> Version:
        term, places = self._term, self._site.journal.roster

        def refuse() -> None:
            own = (i for i in self._placed() if i.placement and i.placement.backend == call.backend)
            term.decide([(intent.version, Fate.REFUSED) for intent in own])

        def both_sites_hold(entry: Version) -> bool:
            """A failover that only one place answers applies the transaction, unless that place has its refusal."""
            holders = [keeper for keeper, held in term.held.items() if held >= entry]
            return term.safe >= entry and term.state.sites.keys() <= set(quorum.holding(places, holders))

        refuse()
        async with self._asking:  # A census that is under way may have found it running.
            refuse()
        entry, deadline = term.next_entry(), clock.now() + _WAIT_S
        while not both_sites_hold(entry):
            if term.stalled or term.ended or clock.now() > deadline:
                return 0
            await term.changed.until(lambda: both_sites_hold(entry), _LOOK_S)
        return entry

    async def _await_earlier(self, call: AwaitEarlier) -> Version | None:
        term = self._term
        if call.site != term.state.writer or (call.deletes and term.state.alone):
            return 0
        if not term.state.is_promoted(0) or (term.transactions and not await self._ask(None)):
            return None
        deleted = term.last_row_delete
        await term.make_all_safe(_WAIT_S)
        return deleted
