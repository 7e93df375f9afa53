"""Which auditor takes the steps of each of the scrubber's walks.

Any can, and the slowest cell decides when a comparison ends. So a walk leaves an auditor whose machine is starved, or
that has another cell's walk too while some auditor has none. Each move costs the pages in hand, so it otherwise stays.
"""

import logging
from collections import Counter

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
_OTHERS_ASKED = 4


class Walker:
    def __init__(self, site: Site, place: str, turn: int, burdens: Counter[str]) -> None:
        """`burdens` is how many walks like this one each auditor has. They share it."""
        self._site, self._auditors, self._turn, self._burdens = site, site.auditors[place], turn, burdens
        self._names = in_turn(site.config, place, turn)
        self._name, self._look_at = self._names[0], clock.now() + _FIRST_LOOK_S
        self._starved = set[str]()
        """A machine has less stolen once its work has left, so the walk does not go back."""
        burdens[self._name] += 1

    @property
    def turn(self) -> int:
        """That of the auditor which has the walk now."""
        return self._turn + self._names.index(self._name)

    def close(self) -> None:
        self._burdens[self._name] -= 1

    async def ask(self, step: Scrub) -> Coverage:
        """If the next few have all been passed over, the same one is tried anyway."""
        if step.cursor and clock.now() >= self._look_at:
            await self._look(step)
        if able := self._auditors.able(self.turn):
            self._move(able[0])
        return await self._auditors.call(self._name, step, _STEP_S, (Failed,))

    async def _look(self, step: Scrub) -> None:
        burden, own = self._burdens.__getitem__, self._name
        others = sorted((name for name in self._names if name not in (own, *self._starved)), key=burden)[:_OTHERS_ASKED]
        healthy = await self._site.journal.ask(IsHealthy(), _ANSWER_S, nodes=[own, *others]) if others else {}
        self._look_at = clock.now() + _LOOK_S
        if best := min(filter(healthy.get, others), key=burden, default=None):
            is_starved = healthy.get(own) is False and burden(best) <= burden(own)
            if is_starved or burden(best) + 1 < burden(own):
                why = "starved" if is_starved else "busy"
                log.info("cell %d: %s is %s, so %s takes over its walk (%s)", step.part, own, why, best, step.walk)
                self._starved.update([own] * is_starved)
                self._move(best)

    def _move(self, name: str) -> None:
        self._burdens[self._name] -= 1
        self._burdens[name] += 1
        self._name = name
