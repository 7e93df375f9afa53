"""The one way to choose an auditor.

Any auditor can work for any cell. All callers try them in one order, so that a cell's calls meet at the same one. They
pass over an auditor that has lately given no answer, or that has declined because it is crawling.
"""

import logging
from collections.abc import Callable, Iterable
from typing import TYPE_CHECKING

from siteswitch.config import Config
from siteswitch.network.calls import Failed, NotDelivered, Unreachable
from siteswitch.protocol.messages import Call, Reply
from siteswitch.protocol.messages.auditors import Ping
from siteswitch.runtime.breaker import Breaker

if TYPE_CHECKING:
    from siteswitch.site import Site

log = logging.getLogger(__name__)
_TRIED = 3
_PING_S = 0.2
_TRIAL_S = 2.0


def in_turn(config: Config, place: str, turn: int = 0) -> list[str]:
    """A site's auditors, beginning with the one whose turn it is."""
    names = list(config.places[place].auditors)
    first = turn % max(len(names), 1)
    return names[first:] + names[:first]


class Auditors:
    def __init__(self, site: "Site", place: str, rest_s: float = 0.25) -> None:
        """One that fails is passed over for `rest_s`, and then until it answers a ping."""
        self._site, self._place = site, place
        self._breakers = {name: Breaker(rest_s, max(rest_s, _TRIAL_S)) for name in in_turn(site.config, place)}

    def __len__(self) -> int:
        return len(self._breakers)

    def able(self, turn: int) -> list[str]:
        for name, breaker in self._breakers.items():
            if breaker.is_open and breaker.allows():
                self._site.tasks.spawn(self.call(name, Ping(), _TRIAL_S))
        names = in_turn(self._site.config, self._place, turn)
        return [name for name in names if not self._breakers[name].is_open][:_TRIED]

    async def choose(self, turn: int, burden: Callable[[str], int] = lambda _: 0) -> str:
        """For work of many calls at this site: the first that answers a ping at once. Empty if none does.

        Neighbours that are passed over together have the same successors, so their work goes to the least burdened.
        """
        able = self.able(turn)
        own = in_turn(self._site.config, self._place, turn)[:1]

        def best(names: Iterable[str]) -> str:
            return min(names, key=lambda name: -1 if name in own else burden(name), default="")

        ready = await self._site.journal.ask(Ping(), _PING_S, lambda ready: best(able) in ready, able) if able else {}
        return best(name for name in able if name in ready)

    async def call(self, name: str, call: Call[Reply], timeout_s: float, final: tuple[type[Failed], ...] = ()) -> Reply:
        """A `final` failure is not the auditor's fault, and another would only meet it too."""
        breaker = self._breakers[name]
        try:
            reply = await self._site.network.call(name, call, timeout_s)
        except final:
            breaker.succeeded()
            raise
        except Unreachable as error:
            if not breaker.is_open:
                log.warning("going on without %s: %s", name, error)
            breaker.failed()
            raise
        breaker.succeeded()
        return reply

    async def ask(self, turn: int, call: Call[Reply], timeout_s: float, final: tuple[type[Failed], ...] = ()) -> Reply:
        """The reply of the first that gives one."""
        failure: Unreachable = _NoneAble(f"no auditor at {self._place} answers")
        for name in self.able(turn):
            try:
                return await self.call(name, call, timeout_s, final)
            except final:
                raise
            except Unreachable as error:
                failure = error
        raise failure


class _NoneAble(NotDelivered):
    pass


async def ask_auditor(site: "Site", place: str, cell: int, call: Call[Reply], timeout_s: float) -> Reply:
    """For what only an auditor can do. If all have been passed over, the cell's own is tried anyway."""
    auditors = site.auditors[place]
    try:
        return await auditors.ask(cell, call, timeout_s, (Failed,))
    except _NoneAble:
        return await auditors.call(in_turn(site.config, place, cell)[0], call, timeout_s, (Failed,))
