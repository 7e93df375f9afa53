"""An auditor does the work of its own cells, and of the auditors before it in the list while they do not answer.

Where auditors outnumber cells, several share each cell's duties. Every duty is safe to do twice, so the auditors need
not agree on who is alive.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import product, takewhile
from typing import Any

from siteswitch.adoption.following import upkeep as tables
from siteswitch.adoption.following.transactions import share_keys
from siteswitch.auditor import upkeep
from siteswitch.auditor.deposits import Deposits
from siteswitch.auditor.sweep import Sweeper
from siteswitch.journal.parcels import open_channels
from siteswitch.protocol.journal import LANES
from siteswitch.protocol.messages import Call
from siteswitch.protocol.messages.auditors import CountListers, Doubt, Ping, StandAside, Trouble, Troubles
from siteswitch.protocol.messages.scrubbing import Listing, Scrub, Suspect
from siteswitch.protocol.messages.seats import Spend
from siteswitch.protocol.messages.transfers import AwaitMarks, Fetch, FetchStranded, Left, WhatIsLeft
from siteswitch.protocol.messages.uploads import Abandon, Deposit, Forward, TryLane
from siteswitch.protocol.naming import cache_node_name, shard_name
from siteswitch.replication.allowance import Account
from siteswitch.replication.follower import Follower, run_cache_node
from siteswitch.replication.source import Sender
from siteswitch.replication.trust import body_stores
from siteswitch.replication.trust.watermarks import marks_at
from siteswitch.runtime import clock
from siteswitch.runtime.rest import BEAT_S, CHORE_S
from siteswitch.runtime.retry import repeat
from siteswitch.scrub.copy import full_copy
from siteswitch.scrub.guest import compare_as_guest
from siteswitch.scrub.scrubber import Scrubber
from siteswitch.scrub.stamps import record_stamps
from siteswitch.site import Site
from siteswitch.site.auditors import in_turn
from siteswitch.site.listers import CellListers, are_left_to_auditors
from siteswitch.site.notices import Poster
from siteswitch.site.ownership import claim_stores
from siteswitch.stores.cell import Cell

log = logging.getLogger(__name__)
_SILENT_S = 1.5
_COMPLAIN_S = _CONNECT_S = 10.0
_MAKE_WAY_S = 4.0
_CALLED_AHEAD = 2
"""So many auditors are called beyond those that are silent."""


@dataclass(frozen=True, eq=False)
class _Duty:
    name: str
    work: Callable[[], Awaitable[None]]
    pause_s: float
    while_fenced: bool = False
    """A fenced site keeps its data as it is until the operator lets it rejoin."""
    stands_aside: bool = False
    """It would only slow a switch."""
    follows: Sequence[int] = ()
    """The cells whose records it reads from the journal."""
    beat_s: float = CHORE_S
    """Between its rounds at rest."""
    keeps_pace: Callable[[], bool] = bool


def _always() -> bool:
    return True


class _Other:
    """Another auditor of the site."""

    def __init__(self, name: str, duties: list[_Duty]) -> None:
        self.name, self._duties = name, duties
        self.hear(None)

    def hear(self, names: list[str] | None) -> None:
        """The duties that it sees to. With none, it is taken to see to its own."""
        self._names = {duty.name for duty in self._duties} if names is None else set(names)
        self._heard_at = clock.now()

    @property
    def sees_to(self) -> set[str]:
        return self._names if self._answers else set()

    @property
    def _answers(self) -> bool:
        return clock.now() - self._heard_at < _SILENT_S

    @property
    def falls_short(self) -> bool:
        """It is silent, or divides the duties otherwise, as another release does."""
        return not self._answers or bool(self.duties_outside(self._names))

    def duties_outside(self, names: set[str]) -> list[_Duty]:
        return [duty for duty in self._duties if duty.name not in names]


def _of_cell(site: Site, cell: Cell, publisher: upkeep.Publisher, scrubber: Scrubber) -> list[_Duty]:
    shard = shard_name(cell.index)
    seals_puts = cell.index and site.config.has_parcels  # The first shard's keys are the site's too.
    return [
        _Duty(f"removing old revisions in {shard}", partial(upkeep.retire, site, cell.index), 0.5),
        _Duty(f"watching the database of {shard}", partial(publisher.watch, cell), 0.1, keeps_pace=_always),
        _Duty(f"keeping up the replication of {shard}", partial(upkeep.replicate, site, cell.index), 2)
        if site.config.replication.is_by_store("rows")
        else _Duty(f"unsubscribing {shard}", partial(upkeep.end_replication, site, cell.index), 2, while_fenced=True),
        _Duty(f"installing the schema of {shard}", partial(upkeep.install_shard, site, cell), 2, while_fenced=True),
        _Duty(f"fencing {shard}", partial(upkeep.close_fence, site, cell), 0.5, while_fenced=True),
        *(
            _Duty(f"{doing} the {store} of {shard}", work, pause_s, stands_aside=True)
            for store in cell.bodies
            for doing, work, pause_s in (
                ("removing garbage from", Sweeper(site, cell.index, store).sweep, 0.5),
                ("reading", partial(scrubber.read_slowly, cell, store), 1),
                ("comparing", partial(scrubber.compare, cell, store), 1),
            )
        ),
        *(
            [_Duty(f"sharing the sealing keys of {shard}", partial(share_keys, site, cell.index), 2)]
            if seals_puts
            else []
        ),
        _Duty(f"comparing {shard} as a guest", partial(compare_as_guest, site, cell), 0.5, beat_s=BEAT_S),
    ]


def _of_site(site: Site, publisher: upkeep.Publisher) -> list[_Duty]:
    return [
        _Duty("watching the cache", publisher.watch_caches, 0.1, beat_s=BEAT_S),
        _Duty("installing the shared stores", partial(upkeep.install_shared, site), 2, while_fenced=True),
        _Duty("recording the stores' owner", partial(claim_stores, site), 2, while_fenced=True),
        _Duty("sharing the sealing keys", partial(share_keys, site), 2),
        *(_Duty(*duty, keeps_pace=partial(tables.is_needed, site)) for duty in tables.duties(site)),
    ]


class Auditor:
    def __init__(self, site: Site, name: str) -> None:
        self._site = site
        everyone = in_turn(site.config, site.name)
        self._place = everyone.index(name)
        self._sender, self._scrubber = Sender(site), Scrubber(site)
        self._poster, self._deposits = Poster(site), Deposits(site)
        self._account = Account(site)
        self._listers = [CellListers(site, cell.index) for cell in site.stores.cells]
        self._lanes: list[Follower] = []
        self._watches = [
            {s: body_stores.BodyWatch(site, cell, s, self._place) for s in cell.bodies} for cell in site.stores.cells
        ]
        self._duties: list[list[_Duty]] = [[] for _ in everyone]
        """By auditor."""
        for turn, duty in self._all_duties():
            self._duties[turn % len(everyone)].append(duty)
        site.feed.keep_to(cell for duty in self._duties[self._place] for cell in duty.follows)
        self._others = [
            _Other(everyone[self._place - back], self._duties[self._place - back]) for back in range(1, len(everyone))
        ]
        """Beginning with the one before this, and going backwards."""
        self._aside_until = 0.0
        self._running: dict[_Duty, asyncio.Task[None]] = {}

    def _all_duties(self) -> Iterator[tuple[int, _Duty]]:
        """Each with its turn among the auditors. A cell's first turn is where calls about that cell arrive."""
        site, publisher, cells = self._site, upkeep.Publisher(self._site), len(self._site.stores.cells)
        for cell in site.stores.cells:
            for store, body_watch in self._watches[cell.index].items():
                name = f"watching the {store} of {shard_name(cell.index)}"
                yield cell.index, _Duty(name, body_watch.run, 0.2, keeps_pace=_always)
            if are_left_to_auditors(site):
                name = f"counting the rows that list keys in {shard_name(cell.index)}"
                yield cell.index, _Duty(name, self._listers[cell.index].run, 1, follows=[cell.index])
            lanes = [
                Follower(site, site.feed, full_copy, lane, cell.index, n)
                for lane, n in product(LANES, range(site.config.slices))
            ]
            self._lanes += lanes
            duties = [_Duty(lane.name, lane.run, 0.1, follows=[cell.index], keeps_pace=_always) for lane in lanes]
            duties += _of_cell(site, cell, publisher, self._scrubber)
            yield from ((number * cells + cell.index, duty) for number, duty in enumerate(duties))
        for index in range(caches := len(site.stores.caches)):
            turn = index * cells // caches if site.stores.caches_by_shard else index
            name, cached = f"evicting from {cache_node_name(index)}", site.stores.cells_cached_at(index)
            yield turn, _Duty(name, partial(run_cache_node, site, index), 0.1, follows=cached, keeps_pace=_always)
        yield from enumerate(_of_site(site, publisher), 1)

    async def run(self) -> None:
        rest = self._site.journal.rest
        try:
            self._site.journal.watch(closely=False)
            if self._site.config.carry_bytes:  # A promotion asks a far keeper about the puts that were in flight.
                connect = partial(open_channels, self._site.journal)
                self._site.tasks.spawn(repeat("connecting for parcels", connect, _CONNECT_S))
            self._site.tasks.spawn(repeat("looking for stuck work", self._complain, _COMPLAIN_S))
            for back, other in enumerate(self._others):
                self._site.tasks.spawn(repeat(f"calling {other.name}", partial(self._ping, back, other), 0.3))
            self._site.tasks.spawn(rest.repeat("recording stamps", partial(record_stamps, self._site), 0.2))
            self._site.tasks.spawn(rest.repeat("mending bodies", self._scrubber.mender.mend_due, 0.5))
            await rest.repeat("sharing duties", self._share, 0.1)
        finally:
            self._site.tasks.cancel()

    async def handle(self, call: Call[Any]) -> object:
        if isinstance(call, Fetch | FetchStranded):
            return await self._sender.fetch(call)
        if isinstance(call, Forward | Deposit | Abandon | TryLane):
            return await self._deposits.handle(call)
        if isinstance(call, AwaitMarks):
            self._site.feed.hurry()
            return await marks_at(self._site, self._site.stores.cells[call.cell], call, self._watches[call.cell])
        if isinstance(call, Suspect | Listing | Scrub):
            return await self._scrubber.handle(call)
        if isinstance(call, CountListers):
            return await self._listers[call.cell].answer(call)
        if isinstance(call, Doubt):
            return await self._poster.answer(call)
        if isinstance(call, Spend):
            return self._account.spend(call.size)
        if isinstance(call, WhatIsLeft):
            return self._left()
        if isinstance(call, StandAside):
            self._scrubber.mender.hurry()
            self._aside_until = clock.now() + call.seconds
            for lane in () if call.keep_copying else self._lanes:
                lane.leave_copying(call.seconds)
            await self._share()
            return None
        return self._troubles() if isinstance(call, Troubles) else self._seen_to()

    def _seen_to(self) -> list[str]:
        """It leaves out those of its own lanes that are stuck, so the next auditor tries them too. One that has been
        taken over is passed no further, or a fault that all share would have every auditor copy the same writes."""
        stuck = {lane.name for lane in self._lanes if lane.needs_another_auditor}
        own = self._duties[self._place]
        return [duty.name for duty in self._mine() if not (duty.name in stuck and duty in own)]

    def make_way(self) -> None:
        """Sweep and scrub nothing for a moment."""
        self._aside_until = max(self._aside_until, clock.now() + _MAKE_WAY_S)

    def _left(self) -> dict[str, Left]:
        total: dict[str, Left] = {}
        for lane in self._lanes:
            if left := lane.left():
                total[lane.lane] = total.get(lane.lane, Left()) + left
        return total

    def _troubles(self) -> list[Trouble]:
        return [Trouble(lane.lane, why, is_failing=lane.is_stuck) for lane in self._lanes if (why := lane.trouble())]

    async def _complain(self) -> None:
        for trouble in self._troubles():
            log.warning("%s", trouble.why)

    async def _ping(self, back: int, other: _Other) -> None:
        """One whose duties could not fall to this auditor yet is taken to be at work."""
        near = back < len(self._falling_short()) + _CALLED_AHEAD
        with self._site.journal.rest.expecting():
            other.hear(await self._site.network.call(other.name, Ping(), _SILENT_S) if near else None)

    def _falling_short(self) -> list[_Other]:
        """Those in a row, just before this one."""
        return list(takewhile(lambda other: other.falls_short, self._others))

    def _mine(self) -> list[_Duty]:
        """A duty falls to the first auditor that sees to it, counting from its own. So auditors that disagree, on who
        is alive or on whose it is, may do a duty twice, but never leave it to each other."""
        mine, seen_to = list(self._duties[self._place]), set[str]()
        for other in self._falling_short():
            seen_to |= other.sees_to
            mine += other.duties_outside(seen_to)
        return mine

    async def _share(self) -> None:
        fenced = self._site.journal.state.sites[self._site.name].standing in ("fenced", "abandoned")
        aside = clock.now() < self._aside_until
        if any(lane.is_trailing for lane in self._lanes):
            self._site.trailed_at = clock.now()
        mine = dict.fromkeys(
            duty
            for duty in ([] if clock.now() < self._site.rests_until else self._mine())
            if (duty.while_fenced or not fenced) and not (duty.stands_aside and aside)
        )
        for duty in [duty for duty in self._running if duty not in mine]:
            self._running.pop(duty).cancel()
        for duty in mine:
            if duty not in self._running:
                loop = self._site.journal.rest.repeat(duty.name, duty.work, duty.pause_s, duty.beat_s, duty.keeps_pace)
                self._running[duty] = self._site.tasks.spawn(loop)
