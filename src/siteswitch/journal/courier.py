"""Takes one epoch's parcels to the keepers. Each crosses the link once for each place, to a keeper that passes it on.

No parcel outwaits a beat here: it is sent, goes bare for want of room, or is dropped with its caller. So the routes'
budgets bound all that the process holds, and a surplus makes no other parcel late.
"""

import asyncio
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import NamedTuple

from siteswitch.journal.client import Journal
from siteswitch.network.calls import Unreachable
from siteswitch.protocol import quorum
from siteswitch.protocol.budget import Budget, Shipment
from siteswitch.protocol.messages.parcels import Keep, Parcel, bytes_in
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import ANY_NUMBER, Batcher, runs_of
from siteswitch.runtime.breaker import Breaker
from siteswitch.runtime.tasks import Tasks

_SHIPMENT_BYTES = 256 << 10
_ANSWER_S = 15.0

Holders = asyncio.Future[list[str]]
"""The keepers that have some parcels on disk, as soon as those are safe or never will be."""


class _Waiting(NamedTuple):
    parcels: list[Parcel]
    holders: Holders


class _Route:
    def __init__(self, place: str, keepers: Sequence[str], turn: int, senders: int) -> None:
        self.place = place
        self.keepers, self.budget, self.breaker = deque(keepers), Budget(senders), Breaker(0.05, 1.0)
        self.keepers.rotate(-turn)


class Courier:
    def __init__(
        self,
        journal: Journal,
        tasks: Tasks,
        epoch: int,
        voters: quorum.Voters,
        *,
        answers: Callable[[str], bool] = lambda _keeper: True,
        apart_s: float = 0,
        turn: int = 0,
        senders: int = 1,
    ) -> None:
        """It is one of so many `senders`, which share each link, and begin with different keepers by their `turn`."""
        self._journal, self._tasks, self.epoch, self.voters, self._answers = journal, tasks, epoch, voters, answers
        places = quorum.names(voters)
        self._routes = [_Route(at, keepers, turn, senders) for at, keepers in journal.roster.items() if at in places]
        self._budgets = {keeper: route.budget for route in self._routes for keeper in route.keepers}
        self._waiting = Batcher(tasks, self._dispatch, at_once=1, size=ANY_NUMBER, apart_s=apart_s)

    def note_round_trip(self, keeper: str, seconds: float) -> None:
        if budget := self._budgets.get(keeper):
            budget.note_round_trip(seconds, clock.now())

    def send(self, parcels: list[Parcel]) -> Holders:
        """A caller that stops waiting cancels the result."""
        holders: Holders = asyncio.get_running_loop().create_future()
        self._waiting.submit(_Waiting(parcels, holders))
        return holders

    async def _dispatch(self, calls: list[_Waiting]) -> Sequence[None]:
        answering, now = [route for route in self._routes if any(map(self._answers, route.keepers))], clock.now()
        awaited = (call for call in calls if not call.holders.done())
        for run in runs_of(awaited, lambda call: bytes_in(call.parcels), _SHIPMENT_BYTES):
            routes = [route for route in answering if route.budget.has_room(now) and not route.breaker.is_resting]
            if quorum.votes(self.voters, [route.place for route in routes]) < 2:
                _answer(run, [])
                continue
            keep = Keep(self.epoch, [parcel for call in run for parcel in call.parcels], pass_on=True)
            size, sending = bytes_in(keep.parcels), {}
            for route in routes:
                route.breaker.allows()
                sending[route.place] = self._tasks.spawn(self._send_to(route, keep, route.budget.send(size, now)))
            self._tasks.spawn(_answer_once_known(run, self.voters, sending))
        return [None] * len(calls)

    async def _send_to(self, route: _Route, call: Keep, shipment: Shipment) -> tuple[str, list[str]]:
        """The place, and the holders if it holds them. A keeper that has fallen silent is passed over."""
        keeper = next(filter(self._answers, route.keepers), route.keepers[0])
        holders: list[str] = []
        with suppress(Unreachable):
            holders = await self._journal.network.call(keeper, call, _ANSWER_S)
        route.budget.end(shipment, clock.now())
        if quorum.holding(self._journal.roster, holders):
            route.breaker.succeeded()
            return route.place, holders
        route.breaker.failed()
        route.keepers.remove(keeper)
        route.keepers.append(keeper)
        return route.place, []


async def _answer_once_known(
    run: list[_Waiting], voters: quorum.Voters, sending: dict[str, asyncio.Task[tuple[str, list[str]]]]
) -> None:
    held, possible = dict[str, list[str]](), set(sending)
    for sent in asyncio.as_completed(list(sending.values())):
        place, holders = await sent
        if holders:
            held[place] = holders
        else:
            possible.remove(place)
        if quorum.votes(voters, held) >= 2 or quorum.votes(voters, possible) < 2:
            break
    _answer(run, [keeper for holders in held.values() for keeper in holders])


def _answer(run: list[_Waiting], holders: list[str]) -> None:
    for call in run:
        if not call.holders.done():
            call.holders.set_result(holders)
