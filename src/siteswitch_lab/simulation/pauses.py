"""Each switch's write pause, timed at the databases: from the old site's fence until either site's are all open again.

Time does not count while the site that must take the writes cannot, nor while it recovers from that. It is the old
site until the journal names the new one. So a new site that fails before then excuses nothing, and nor does any
part that writes do not need.

A new site may open its databases and still take no writes. So the promised minute is also timed at the clients.
"""

import asyncio
import math
from bisect import bisect
from collections.abc import Iterator
from dataclasses import dataclass

from siteswitch.protocol import operations, quorum
from siteswitch_lab.simulation.clients import KEYS, Attempt
from siteswitch_lab.simulation.operator import Command
from siteswitch_lab.simulation.world import World

_TICK_SECONDS = 0.02
_SLACK_SECONDS = 0.1
_RECOVERY_SECONDS = 4.0
"""For a call that a fault swallowed to time out, and for an election."""
_PROMISED_SECONDS = 60
_UNTRIED_SECONDS = 5.0
"""Once no client has tried for this long, nothing shows that writes are still down."""


@dataclass
class _Pause:
    site: str
    epoch: int
    start: float
    allowed: float
    counted: float = 0.0


def _down_until(fence: float, attempts: list[Attempt]) -> float:
    since = [attempt for attempt in attempts if attempt.start >= fence]
    tried_until = fence
    for attempt in since:
        if attempt.start > tried_until + _UNTRIED_SECONDS:
            break
        tried_until = max(tried_until, attempt.end if attempt.end < math.inf else attempt.start)
    return min([tried_until, *(attempt.end for attempt in since if attempt.outcome == "acknowledged")])


class PauseWatch:
    def __init__(self, world: World, commands: list[Command]) -> None:
        self._world, self._commands = world, commands
        self._disabled_at = dict.fromkeys(world.storage.sites, -_RECOVERY_SECONDS)
        self._scribes = {site: f"{site}-scribe-0" for site in world.storage.sites}
        """The one that was last in office."""
        self._fences: list[_Pause] = []
        self._hindered: dict[str, list[float]] = {site: [] for site in world.storage.sites}
        """The ticks at which no switch could have gone back to that site."""

    async def run(self) -> None:
        world, pause, writing = self._world, None, None
        while True:
            await asyncio.sleep(_TICK_SECONDS)
            if state := world.state():
                self._scribes[state.writer] = state.scribe
            self._disabled_at |= {site: world.loop.now for site in world.sites if not self._can_write(site)}
            for site in {fence.site for fence in self._fences}:
                if not self._can_go_back(site):
                    self._hindered[site].append(world.loop.now)
            was_writing, writing = writing, self._writing()
            if writing and pause:
                world.events.reach("a switch's pause was timed", f"{pause.counted:.2f} s of {pause.allowed}")
                pause = None
            elif was_writing and not writing:
                pause = self._begin(*was_writing)
                self._fences += [pause] if pause else []
            if pause and not self._is_excused(pause):
                pause.counted += _TICK_SECONDS
                if pause.counted > pause.allowed + _SLACK_SECONDS:
                    paused = (
                        f"writes have been paused since {pause.start:.2f} s by a switch that allows {pause.allowed} s"
                    )
                    world.events.offend("planned_switch", f"{paused}, though they could go on")
                    pause = None

    def outages(self, attempts: list[Attempt]) -> Iterator[str]:
        """Each kind of put that clients tried in vain from a switch's fence until after the promised minute."""
        plain = [attempt for attempt in attempts if not (attempt.change.deleted or attempt.change.condition)]
        for fence in self._fences:
            for kind in sorted({kind for kind, _ in KEYS}):
                until = _down_until(fence.start, [attempt for attempt in plain if attempt.change.key[0] == kind])
                hindered = self._hindered[fence.site]
                excused = _TICK_SECONDS * (bisect(hindered, until) - bisect(hindered, fence.start))
                if (down := until - fence.start - excused) > _PROMISED_SECONDS:
                    yield f"no put of a {kind} was taken for {down:.1f} s after a switch fenced at {fence.start:.2f} s"

    def _can_go_back(self, site: str) -> bool:
        """The other site's body stores may be what has failed, and its controllers are not needed."""
        world = self._world
        bodies = [server for role in ("content", "blobs") for server in world.storage.sites[site].servers[role]]
        recovered = all(world.loop.now >= moment + _RECOVERY_SECONDS for moment in self._disabled_at.values())
        tended = any(world.process(name).running for name in world.named(site, "controller"))
        return recovered and tended and all(not server.down and server.process.running for server in bodies)

    def _writing(self) -> tuple[str, int] | None:
        """The site whose databases are all open in the newest epoch that any database knows."""
        tables = {name: [rows.tables for rows in site.rows] for name, site in self._world.storage.sites.items()}
        epoch = max(shard.epoch for shards in tables.values() for shard in shards)
        open_sites = (name for name, shards in tables.items() if all(s.writable and s.epoch == epoch for s in shards))
        return next(((site, epoch) for site in open_sites), None)

    def _begin(self, site: str, epoch: int) -> _Pause | None:
        now, shards = self._world.loop.now, self._world.storage.sites[site].rows
        orders = [c.order for c in self._commands if c.end > now and not getattr(c.order, "dry_run", False)]
        limits = [order.max_pause_s for order in orders if isinstance(order, operations.Switch) and order.to != site]
        fenced = any(rows.tables.epoch == epoch and not rows.tables.writable for rows in shards)
        return _Pause(site, epoch, now, max(limits)) if limits and fenced else None

    def _is_excused(self, pause: _Pause) -> bool:
        state = self._world.state()
        sites = {pause.site, state.writer if state else pause.site}
        return any(self._world.loop.now < self._disabled_at[site] + _RECOVERY_SECONDS for site in sites)

    def _can_write(self, site: str) -> bool:
        world = self._world
        if world.loop.now - _TICK_SECONDS < world.links.disturbed_until.get(site, 0):
            return False
        databases = world.storage.sites[site].servers["rows"]
        scribe = world.process(self._scribes[site])
        reached = [place for place in world.config.places if self._reaches_keepers(site, place)]
        state = world.state() if world.layout.newcomers else None
        seats = state.voters if state and len(state.voters) > 2 else (state and (*world.sites, state.seats.witness))
        places = quorum.votes(seats, reached) if seats else len(reached)
        return all(not s.down and s.process.running for s in databases) and scribe.running and places >= 2

    def _reaches_keepers(self, site: str, place: str) -> bool:
        world = self._world
        running = [world.process(name).running for name in world.named(place, "keeper")]
        return 2 * sum(running) > len(running) and not {(site, place), (place, site)} & {*world.links.cuts}
