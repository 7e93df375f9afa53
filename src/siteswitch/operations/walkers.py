"""Which auditor takes the steps of each of the scrubber's walks.

Any can, and the slowest cell decides when a comparison ends. So a walk leaves an auditor whose machine is starved, or
that has another cell's walk too while some auditor has none. Each move costs the pages in hand, so it otherwise stays.
"""

import logging
from collections import Counter
from dataclasses import dataclass, field

from siteswitch.network.calls import Failed
from siteswitch.protocol.messages.auditors import IsHealthy
from siteswitch.protocol.messages.scrubbing import Coverage, Scrub
from siteswitch.runtime import clock
from siteswitch.site import Site
from siteswitch.site.auditors import in_turn

log = logging.getLogger(__name__)
_STEP_S = 24 * 3600.0
"""A listing is one step, and takes minutes. The network itself notices an auditor that has died."""
_FIRST_LOOK_S, _LOOK_S, _ANSWER_S = 5.0, 15.0, 1.0


@dataclass
class Walkers:
    """What the walks of one kind share."""

    burdens: Counter[str] = field(default_factory=Counter)
    """How many of them each auditor has."""
    starved: set[str] = field(default_factory=set)
    """A machine has less stolen once its work has left, so none goes back to it."""


class Walker:
    def __init__(self, site: Site, place: str, turn: int, among: Walkers) -> None:
        self._site, self._auditors, self._turn = site, site.auditors[place], turn
        self._burdens, self._starved = among.burdens, among.starved
        self._names = in_turn(site.config, place, turn)
        self._name, self._look_at = self._names[0], clock.now() + _FIRST_LOOK_S
        self._burdens[self._name] += 1

    @property
    def turn(self) -> int:
        """That of the auditor which has the walk now."""
        return self._turn + self._names.index(self._name)

    def close(self) -> None:
        self._burdens[self._name] -= 1

    async def ask(self, step: Scrub) -> Coverage:
        """If the next few have all been passed over, the same one is tried anyway."""
        if step.cursor and len(self._names) > 1 and clock.now() >= self._look_at:  # A lone auditor is never asked.
            await self._look(step)
        if able := self._auditors.able(self.turn):
            self._move(able[0])
        return await self._auditors.call(self._name, step, _STEP_S, (Failed,))

    async def _look(self, step: Scrub) -> None:
        ask, burden, own = self._site.journal.ask, self._burdens.__getitem__, self._name
        is_starved = (await ask(IsHealthy(), _ANSWER_S, nodes=[own])).get(own) is False
        others = [name for name in self._names if name != own and name not in self._starved]
        healthy = await ask(IsHealthy(), _ANSWER_S, nodes=others) if others and (is_starved or burden(own) > 1) else {}
        self._look_at = clock.now() + _LOOK_S
        best = min(filter(healthy.get, others), key=burden, default=None)
        if best and (burden(best) <= burden(own) if is_starved else burden(best) + 1 < burden(own)):
            why = "starved" if is_starved else "busy"
            log.info("cell %d: %s is %s, so %s takes over its walk (%s)", step.part, own, why, best, step.walk)
            self._starved.update([own] * is_starved)
            self._move(best)

    def _move(self, name: str) -> None:
        self._burdens[self._name] -= 1
        self._burdens[name] += 1
        self._name = name
