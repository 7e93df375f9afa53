"""A spare scribe's watch over the one in office. A false alarm is safe, since the new epoch seals the old one.

Silence is counted in ticks, so a spare that was itself paused accuses nobody. Each answer makes up for two silent
ticks, so short pauses never add up, and a scribe that crawls is replaced like one that has stopped.
"""

import asyncio
from typing import Any

from siteswitch.network.calls import NotDelivered
from siteswitch.protocol import quorum
from siteswitch.protocol.messages.auditors import Ping
from siteswitch.runtime import clock
from siteswitch.scribe.fences import Reach
from siteswitch.site import Site

TICK_S = 0.1
_LONG_STOP_TICKS = 3
_UNHEARD_S, _LATELY_S = 0.2, 1.0
_SETTLING_IN_S = 5.0
"""A new scribe is given this long, which bounds how often two slow ones change places."""


class Vigil:
    def __init__(self, site: Site, name: str, reach: Reach) -> None:
        self._reach = reach
        self._site, self._name, self._journal = site, name, site.journal
        self._epoch, self._epoch_began = 0, 0.0
        self._ping: asyncio.Task[Any] | None = None
        self._silent = self._refused = self._in_a_row = self._uncounted = 0
        self._missed_at: dict[str, float] = {}
        """When each keeper last said that it had missed a heartbeat."""

    async def tick(self) -> None:
        site, journal = self._site, self._journal
        if not any(tip.state for tip in journal.tips.values()):
            return
        if (state := journal.state).epoch != self._epoch:
            self._epoch, self._epoch_began, self._ping = state.epoch, clock.now(), None
            self._silent, self._refused, self._missed_at = 0, 0, {}
            self._reach.hear(())
        if state.scribe == self._name or state.scribe not in site.config.places[site.name].scribes:
            return
        if ping := self._ping:
            failure = ping.exception() if ping.done() else TimeoutError()
            self._refused = self._refused + 1 if isinstance(failure, NotDelivered) else 0
            self._count(answered=not failure)
            if failure:
                journal.rest.stir()
                site.tasks.spawn(journal.survey())
            else:
                self._reach.hear(ping.result())
        if not ping or ping.done():
            self._ping = site.tasks.spawn(site.network.call(state.scribe, Ping(), 2 * site.config.detection_seconds))

    def _count(self, *, answered: bool) -> None:
        """A crawling scribe can answer twice as it wakes, so the first two answers after a long stop earn nothing."""
        if not answered:
            self._silent, self._in_a_row = min(self._silent + 1, 2 * self._patience()), self._in_a_row + 1
            self._uncounted = 2 if self._in_a_row >= _LONG_STOP_TICKS else self._uncounted
        elif self._uncounted:
            self._uncounted, self._in_a_row = self._uncounted - 1, 0
        else:
            self._silent, self._in_a_row = max(0, self._silent - 2), 0

    def accuses(self) -> bool:
        """The keepers must have missed it too, or two scribes that cannot reach each other would take turns."""
        now, state = clock.now(), self._journal.state
        self._missed_at |= {keeper: now for keeper, tip in self._journal.tips.items() if tip.silent_s > _UNHEARD_S}
        missing = {keeper for keeper, at in self._missed_at.items() if now - at < _LATELY_S}
        if state.epoch == self._epoch and self._reach.would_do_better:
            return True
        if state.epoch != self._epoch or not quorum.is_quorum(self._journal.roster, state.voters, missing):
            return False
        # A failover keeps its scribe busy, and would have to begin again under another.
        settled_in = now - self._epoch_began > _SETTLING_IN_S and state.promoted
        return self._refused > self._turn() or (settled_in and self._silent >= self._patience())

    def _turn(self) -> int:
        """The ticks for which it lets the other spares go first."""
        scribes = list(self._site.config.places[self._site.name].scribes)
        return 5 * len(set(scribes[: scribes.index(self._name)]) - {self._journal.state.scribe})

    def _patience(self) -> int:
        return round(self._site.config.detection_seconds / TICK_S) + self._turn()
