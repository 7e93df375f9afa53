"""A scribe on a starved machine gives way to a spare on a healthy one, which takes over as from a dead scribe.

A new epoch would abort a switch. So the spare goes ahead only once the controllers have said that no operation is under
way, and that they will keep a new switch waiting until the takeover is over.
"""

import asyncio
import logging
import math

from siteswitch.protocol.journal import State
from siteswitch.protocol.messages.controllers import HoldSwitches
from siteswitch.protocol.messages.scribes import STOLEN_FROM_LEVEL, Relieve
from siteswitch.runtime import clock
from siteswitch.runtime.crawling import Stalls, Theft
from siteswitch.site import Site

log = logging.getLogger(__name__)
_STARVED, _HEALTHY = 0.4, 0.15
"""Shares of a machine's time that its host has stolen."""
_REST_S = 600.0
"""An idle machine has little stolen. So one that was starved relieves nobody for so long, and two cannot take turns."""
_AGAIN_S = 20.0
_ASK_S, _BEGIN_S, _HOLD_S = 1.0, 1.5, 5.0
"""From the spare's asking the controllers: when they must have answered, its election must have begun, and they let a
switch go on. The last leaves an election time for both its timeouts."""


class Relief:
    def __init__(self, site: Site, name: str) -> None:
        self._site, self._name, self._theft, self._stalls = site, name, Theft(), Stalls()
        self._starved_at = self._due_until = -math.inf
        self._epoch = 0

    @property
    def stolen(self) -> float:
        """A process that crawls gets no time either, whatever its kernel counts."""
        return 1 if self._stalls.is_crawling else 0 if math.isnan(share := self._theft.share) else share

    async def run(self) -> None:
        site, asked_at = self._site, -math.inf
        site.tasks.spawn(self._theft.run())
        site.tasks.spawn(self._stalls.run())
        while True:
            await asyncio.sleep(1)
            if self._theft.share > _STARVED:
                self._starved_at, state = clock.now(), site.journal.state_if_known()
                if state and state.scribe == self._name and clock.now() - asked_at > _AGAIN_S:
                    asked_at = clock.now()
                    await self._ask_the_spares(state)

    async def _ask_the_spares(self, state: State) -> None:
        """Not after a failover, whose work would have to begin again under another scribe."""
        site = self._site
        if state.level < STOLEN_FROM_LEVEL or state.failover or state.alone:
            return
        for spare in (name for name in site.config.places[site.name].scribes if name != self._name):
            if any((await site.journal.ask(Relieve(state.epoch), 2 * _ASK_S, nodes=[spare])).values()):
                log.warning("%.0f%% of this machine's time is stolen, so %s takes over", 100 * self.stolen, spare)
                return

    async def consider(self, call: Relieve) -> bool:
        site, state, began = self._site, self._site.journal.state, clock.now()
        is_fit = self._theft.share < _HEALTHY and not self._stalls.is_crawling and began - self._starved_at > _REST_S
        if not is_fit or state.epoch != call.epoch:
            return False
        ours, theirs = (site.config.places[name].controllers for name in (site.name, site.peer_name))
        held = await site.journal.ask(HoldSwitches(_HOLD_S), _ASK_S, nodes=[*ours, *theirs])
        # A switch runs at the other site, and a controller that is silent may be running one.
        may_be_switching = state.sites[site.peer_name].standing == "member" and not theirs.keys() <= held.keys()
        if may_be_switching or not all(held.values()):
            return False
        self._epoch, self._due_until = call.epoch, began + _BEGIN_S
        return True

    def is_due(self, state: State) -> bool:
        """Whether this spare is to take over now."""
        return state.epoch == self._epoch and clock.now() < self._due_until
