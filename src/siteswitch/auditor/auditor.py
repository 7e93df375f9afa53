"""An auditor takes its share of the site's duties, and more when a fellow auditor stops answering.

Every duty is safe to do twice, so the auditors need not agree on who is alive.
"""

import asyncio
import logging
from collections import deque
from collections.abc import Awaitable, Callable, Collection
from dataclasses import dataclass
from functools import partial
from itertools import product
from typing import Any

from siteswitch.auditor import upkeep
from siteswitch.auditor.sweep import Sweeper
from siteswitch.journal.feed import Feed
from siteswitch.protocol.journal import LANES
from siteswitch.protocol.messages import Call
from siteswitch.protocol.messages.auditors import Ping, StandAside, Trouble, Troubles
from siteswitch.protocol.messages.scrubbing import Listing, Scrub, Suspect
from siteswitch.protocol.messages.transfers import Fetch, Left, WhatIsLeft
from siteswitch.replication import watch
from siteswitch.replication.follower import Follower, run_cache_node
from siteswitch.replication.source import Sender
from siteswitch.replication.transactions import share_keys
from siteswitch.runtime import clock
from siteswitch.runtime.retry import repeat
from siteswitch.scrub.copy import full_copy
from siteswitch.scrub.scrubber import Scrubber
from siteswitch.site import Site
from siteswitch.site.ownership import claim_stores

log = logging.getLogger(__name__)
_SILENT_S = 1.5
_COMPLAIN_S = 10.0


@dataclass(frozen=True)
class _Duty:
    name: str
    work: Callable[[], Awaitable[None]]
    pause_s: float
    while_fenced: bool = False
    """A fenced site keeps its data as it is until the operator lets it rejoin."""
    stands_aside: bool = False
    """It would only slow a switch."""


def _duties(site: Site, lanes: list[Follower], scrubber: Scrubber) -> list[_Duty]:
    publisher, shards, caches = upkeep.Publisher(site), range(len(site.stores.rows)), range(len(site.stores.caches))

    return [
        *(_Duty(lane.name, lane.run, 0.1) for lane in lanes),
        *(_Duty(f"cache node {index}", partial(run_cache_node, site, index), 0.1) for index in caches),
        *(_Duty(f"retiring in shard {shard}", partial(upkeep.retire, site, shard), 0.5) for shard in shards),
        *(
            _Duty(f"sweeping {store} {shard}", Sweeper(site, shard, store).sweep, 0.5, stands_aside=True)
            for shard in shards
            for store in site.stores.bodies
        ),
        *(_Duty(f"replication of shard {shard}", partial(upkeep.replicate, site, shard), 2) for shard in shards),
        *(
            _Duty(f"watching {store} {cell.index}", watch.BodyWatch(site, cell, store).run, 0.2)
            for cell in site.stores.cells
            for store in cell.bodies
        ),
        *(_Duty(f"watching rows {cell.index}", partial(publisher.watch, cell), 0.1) for cell in site.stores.cells),
        _Duty("publishing the floor", publisher.watch_caches, 0.1),
        *(
            _Duty(f"{name} {cell.index}", partial(work, site, cell), pause_s, while_fenced=True)
            for name, work, pause_s in (("installing", upkeep.install_shard, 2), ("fencing", upkeep.close_fence, 0.5))
            for cell in site.stores.cells
        ),
        _Duty("installing the shared stores", partial(upkeep.install_shared, site), 2, while_fenced=True),
        _Duty("recording the stores' owner", partial(claim_stores, site), 2, while_fenced=True),
        _Duty("sharing the sealing keys", partial(share_keys, site), 2),
        *(
            _Duty(f"{name} {store} {cell.index}", partial(work, cell, store), 1, stands_aside=True)
            for name, work in (("reading", scrubber.read_slowly), ("comparing", scrubber.compare))
            for store in site.stores.bodies
            for cell in site.stores.cells
        ),
    ]


def owner_of(duty: int, everyone: list[str], alive: Collection[str]) -> str:
    """The first that is alive, in an order that is fixed for each duty. So auditors that disagree on who is alive may
    do a duty twice, but never leave it to each other."""
    turn, first = divmod(duty, len(everyone))
    others = deque(everyone[:first] + everyone[first + 1 :])
    others.rotate(-turn)
    return next(name for name in (everyone[first], *others) if name in alive)


class Auditor:
    def __init__(self, site: Site, name: str) -> None:
        self._site, self._name = site, name
        self._heard_at = dict.fromkeys(site.config.places[site.name].auditors, clock.now())
        self._feed = Feed(site.journal, len(site.stores.rows), site.config.slices)
        self._sender = Sender(site)
        parts = product(LANES, range(len(site.stores.rows)), range(site.config.slices))
        self._lanes = [Follower(site, self._feed, full_copy, *part) for part in parts]
        self._scrubber = Scrubber(site)
        self._duties = _duties(site, self._lanes, self._scrubber)
        self._aside_until = 0.0
        self._running: dict[_Duty, asyncio.Task[None]] = {}

    async def run(self) -> None:
        try:
            self._site.journal.watch()
            self._site.tasks.spawn(repeat("watching the lanes", self._complain, _COMPLAIN_S))
            for name in self._heard_at:
                self._site.tasks.spawn(repeat(f"calling {name}", partial(self._ping, name), 0.3))
            self._site.tasks.spawn(repeat("mending bodies", self._scrubber.mender.mend_due, 0.5))
            await repeat("sharing duties", self._share, 0.1)
        finally:
            self._site.tasks.cancel()

    async def handle(self, call: Call[Any]) -> object:
        if isinstance(call, Fetch):
            return await self._sender.fetch(call)
        if isinstance(call, Suspect | Listing | Scrub):
            return await self._scrubber.handle(call)
        if isinstance(call, WhatIsLeft):
            return self._left()
        if isinstance(call, StandAside):
            self._scrubber.mender.hurry()
            self._aside_until = clock.now() + call.seconds
            for lane in () if call.keep_copying else self._lanes:
                lane.leave_copying(call.seconds)
            await self._share()
            return None
        return self._troubles() if isinstance(call, Troubles) else [duty.name for duty in self._running]

    def _left(self) -> dict[str, Left]:
        total: dict[str, Left] = {}
        for lane in self._lanes:
            if left := lane.left():
                total[lane.lane] = total.get(lane.lane, Left()) + left
        return total

    def _troubles(self) -> list[Trouble]:
        return [Trouble(lane.lane, why) for lane in self._lanes if (why := lane.trouble())]

    async def _complain(self) -> None:
        for trouble in self._troubles():
            log.warning("%s", trouble.why)

    async def _ping(self, name: str) -> None:
        await self._site.network.call(name, Ping(), _SILENT_S)
        self._heard_at[name] = clock.now()

    async def _share(self) -> None:
        everyone = list(self._heard_at)
        alive = [name for name in everyone if name == self._name or clock.now() - self._heard_at[name] < _SILENT_S]
        fenced = self._site.journal.state.sites[self._site.name].standing in ("fenced", "abandoned")
        for index, duty in enumerate(self._duties):
            mine = owner_of(index, everyone, alive) == self._name and (duty.while_fenced or not fenced)
            mine &= not duty.stands_aside or clock.now() >= self._aside_until
            # `repeat` outlives any error, but not a cancellation that a store's driver lets out.
            if mine and (duty not in self._running or self._running[duty].done()):
                self._running[duty] = self._site.tasks.spawn(repeat(duty.name, duty.work, duty.pause_s))
            elif not mine and duty in self._running:
                self._running.pop(duty).cancel()
