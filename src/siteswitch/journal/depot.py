"""One keeper's parcels: holding them, erasing them, and fetching again those that it has lost.

A keeper whose disk was empty or old takes all that its answering peers have before it votes. Whatever it still lacks
then, it goes on asking for, and does not deny. model/erasing.pml checks this.
"""

import asyncio
import logging
from collections.abc import Callable, Collection, Sequence
from contextlib import suppress

from siteswitch.config import Config
from siteswitch.journal.chain import Chain
from siteswitch.journal.client import Journal
from siteswitch.journal.parcel_files import Shelf
from siteswitch.journal.parcels import ask_for, fetch_parcels
from siteswitch.network.calls import Unreachable
from siteswitch.protocol import quorum
from siteswitch.protocol.horizon import horizon
from siteswitch.protocol.messages.parcels import FetchParcels, Keep, Kept, Parcel
from siteswitch.protocol.tips import Tips
from siteswitch.protocol.versions import NEWER_THAN_ANY, Version
from siteswitch.runtime import metrics
from siteswitch.runtime.batcher import Batcher, batches
from siteswitch.runtime.faults import FAULTS, in_plain_words
from siteswitch.runtime.retry import persist, repeat
from siteswitch.runtime.tasks import Tasks

log = logging.getLogger(__name__)
_REPLY_BYTES = 1 << 20
_DISK_S = 15.0
_PASS_ON_S = 2.0
_REFILLED_AT_ONCE = 500
_CHECK_S = 2.0
_PEERS_VOTE_S = 10.0
"""After a power cut, the peers begin to vote at about the same time, and can then deny what none of them has."""


class Depot:
    def __init__(
        self,
        config: Config,
        name: str,
        journal: Journal,
        chain: Chain,
        shelf: Shelf,
        room: Callable[[], int],
        tasks: Tasks,
    ) -> None:
        self._name, self._journal, self._chain, self._shelf, self._room = name, journal, chain, shelf, room
        self._neighbours = [other for other in config.keepers()[config.find(name)[0]] if other != name]
        self._budget = self._most_bytes = config.retention.carried_bytes
        self._writes = Batcher(tasks, self._write, at_once=1)
        self._unchecked = [chain.last.version]
        """It may have lost parcels up to each of these. A file may have gone while it was stopped."""
        self._lacking = set[Version]()
        """The puts that may have had parcels, and whose parcels it does not hold."""
        self._answered = set[str]()
        """The peers that have none of those."""

    async def keep(self, call: Keep, *, voting: bool) -> list[str]:
        facts, journal = self._chain.facts, self._journal
        if not (call.parcels and voting) or call.epoch < facts.promised or self._shelf.size >= self._most_bytes:
            return []

        def holders(replies: dict[str, list[str]]) -> list[str]:
            return [self._name, *(keeper for keeper, held in replies.items() if held)]

        def enough(replies: dict[str, list[str]]) -> bool:
            return bool(quorum.holding(journal.roster, holders(replies)))

        writing, replies = self._writes.submit(call.parcels), {}
        if call.pass_on and self._neighbours:
            replies = await journal.ask(Keep(call.epoch, call.parcels), _PASS_ON_S, enough, self._neighbours)
        # A failover may have looked for them while they were being written.
        return holders(replies) if await writing and call.epoch >= facts.promised else []

    async def _write(self, calls: list[list[Parcel]]) -> Sequence[bool]:
        try:
            await self._shelf.put([parcel for call in calls for parcel in call])
        except OSError as error:
            log.warning("this keeper cannot hold puts' data: %s", error)
            return [False] * len(calls)
        return [True] * len(calls)

    async def fetch(self, call: FetchParcels, *, voting: bool) -> Kept:
        facts = self._chain.facts
        promised, forgot_through = facts.promised, facts.forgot_through if voting else NEWER_THAN_ANY
        if facts.refilled_through >= forgot_through:
            forgot_through = 0
        emptied_through = min(forgot_through, facts.emptied_through) if voting else NEWER_THAN_ANY
        sealed = await self._read(call.versions, rows_only=call.rows_only)
        damaged = self._note_damage()  # A keeper never denies a parcel that it may once have held.
        return Kept(sealed, promised, max(forgot_through, damaged), max(emptied_through, damaged))

    async def _read(self, versions: Sequence[Version], *, rows_only: bool = False) -> list[bytes | None]:
        try:
            async with asyncio.timeout(_DISK_S):
                return await self._shelf.get(versions, _REPLY_BYTES, rows_only=rows_only)
        except OSError as error:
            raise Unreachable(f"its disk has failed: {in_plain_words(error)}") from error

    async def tidy(self) -> None:
        """Parcels leave at least as much room for intents as they take."""
        facts, self._most_bytes = self._chain.facts, min(self._budget, self._room())
        if (state := self._chain.safe_state()) and (through := horizon(state, self._chain.start).parcels):
            facts.delivered_through = max(facts.delivered_through, through)
            if self._shelf.size:
                with suppress(OSError):
                    await self._shelf.erase(through)
        metrics.CARRIED_BYTES.labels(self._name).set(self._shelf.size)

    # Fetching what it has lost. One task at a time does that, so no parcel is stored twice.

    @property
    def is_refilling(self) -> bool:
        facts = self._chain.facts
        has_lost = facts.refilled_through < facts.forgot_through or facts.damaged_through
        return bool(has_lost and (self._unchecked or (self._lacking and not self._have_all_answered())))

    def _have_all_answered(self) -> bool:
        seated = (keeper for keepers in self._journal.places.values() for keeper in keepers)
        return all(keeper in self._answered or keeper == self._name for keeper in seated)

    async def catch_up(self, peers: Tips) -> None:
        """Before it votes. A parcel that none has, a peer that falls silent and a full shelf are all passed over."""
        facts = self._chain.facts
        facts.delivered_through = max([facts.delivered_through, *(tip.delivered_through for tip in peers.values())])
        self._unchecked.append(facts.forgot_through)
        if peers:
            await self.tidy()
            with suppress(Unreachable):
                await self._find_lacking()
                await self._fetch_lacking(peers)

    async def keep_whole(self) -> None:
        with suppress(*FAULTS):
            await persist(self.refill, _PEERS_VOTE_S)
        await repeat("checking parcels", self._mend, _CHECK_S)

    async def _mend(self) -> None:
        await self._shelf.check()
        self._note_damage()
        await self.refill()

    def _note_damage(self) -> Version:
        facts = self._chain.facts
        if through := self._shelf.take_damage():
            log.warning("a file of parcels is damaged or missing, and is being fetched again")
            facts.damaged_through = max(facts.damaged_through, through)
            self._unchecked.append(through)
        return facts.damaged_through

    async def refill(self) -> None:
        """Raises while a parcel that this keeper lacks may have been safe, or may be at a silent peer."""
        facts = self._chain.facts
        await self._find_lacking()
        await self._fetch_lacking(self._journal.keepers)
        if self._have_all_answered() or not self._lacking:
            facts.damaged_through = min(facts.damaged_through, max(self._unchecked, default=0))
        await self._rule_out_forgotten()
        if self._lacking and not self._have_all_answered():
            raise Unreachable("some puts' data cannot be had yet")
        self._lacking.clear()

    @property
    def _needed_above(self) -> Version:
        return max(self._chain.facts.delivered_through, self._chain.start)

    async def _find_lacking(self) -> None:
        chain, after = self._chain, self._needed_above
        checked, through = len(self._unchecked), max(self._unchecked, default=0)
        while after < through and (entries := chain.read(after, chain.last.version, _REFILLED_AT_ONCE)):
            left = [one.version for entry in entries for one in entry.records().intents if one.carriage]
            while left:
                sealed = await self._read(left)
                self._lacking.update(version for version, one in zip(left, sealed, strict=False) if not one)
                left = left[len(sealed) :]
            self._answered.clear()
            after = max(entries[-1].version, self._needed_above)
        del self._unchecked[:checked]

    def _still_lacking(self) -> list[Sequence[Version]]:
        needed_above = self._needed_above
        self._lacking = {version for version in self._lacking if version > needed_above}
        return batches(sorted(self._lacking), _REFILLED_AT_ONCE)

    async def _fetch_lacking(self, peers: Collection[str]) -> None:
        for peer in self._journal.likeliest():
            if self._lacking and peer in peers and peer != self._name and peer not in self._answered:
                with suppress(Unreachable):
                    for versions in self._still_lacking():
                        await self._fetch_from(peer, list(versions))
                    self._answered.add(peer)

    async def _fetch_from(self, peer: str, left: list[Version]) -> None:
        while left:
            if self._shelf.size >= min(self._budget, self._room()):
                raise Unreachable("this keeper has no room for parcels")
            sealed = (await ask_for(self._journal, peer, left)).sealed
            found = [(version, one) for version, one in zip(left, sealed, strict=False) if one]
            if found and not await self._writes.submit(found):
                raise Unreachable("this keeper's disk takes no parcels")
            self._lacking.difference_update(version for version, _ in found)
            left = left[len(sealed) :]

    async def _rule_out_forgotten(self) -> None:
        """It denies a parcel that it may have forgotten only once a quorum has denied that."""
        facts, state = self._chain.facts, self._chain.state
        if not state or facts.refilled_through >= facts.forgot_through:
            return
        for versions in self._still_lacking():
            if forgotten := [version for version in versions if version <= facts.forgot_through]:
                found, unsure = await fetch_parcels(self._journal, state.voters, forgotten, lambda *_: True)
                if found:
                    self._answered.clear()
                if found or unsure:
                    raise Unreachable("some puts' data cannot be had yet")
                self._lacking.difference_update(forgotten)
        facts.refilled_through = facts.forgot_through
