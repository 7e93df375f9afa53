"""The faults. Each is a coroutine that does its harm, waits, and puts things back, so any may overlap."""

import asyncio
import copy
import sqlite3
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager
from typing import Any, NamedTuple

from siteswitch.journal.keeper import Keeper
from siteswitch.protocol.versions import NEWER_THAN_ANY, Version
from siteswitch_lab.simulation.layout import SITES
from siteswitch_lab.simulation.servers import Server, at_once
from siteswitch_lab.simulation.stores.rows import Tables
from siteswitch_lab.simulation.world import World

Fault = Callable[[], Coroutine[Any, Any, None]]

MOMENTS = (
    *("Promise", "Yield", "Inherit", "Seize", "Inquire", "Intend", "Confirm", "AwaitCleared", "Standing", "Reported"),
    *("sync", "rows.commit", "rows.settle", "rows.strand", "rows.copy_in", "rows.release", "rows.stranded"),
    *("cache.evict", "cache.fill", "cache.reset", "blobs.put", "content.put", "blobs.remove", "casebook.record"),
)
"""Calls right after which a process is worth killing, freezing or cutting off."""
_AT_A_REFUSAL = 1 / len(MOMENTS)


class LastCopy(NamedTuple):
    """A restore of the only whole rows."""

    rows: Any
    taken: set[Version]


class Faults:
    def __init__(self, world: World) -> None:
        self._world, self._dice = world, world.dice("faults")
        self._dice_for_refusals = world.dice("ambushes at refusals")
        self._running: list[asyncio.Task[None]] = []
        self._mending_keeper = False
        self.forgetful_site = self._dice.choice(SITES)
        self.blocking_until = 0.0
        """When the last fault that can stop writes ended, or infinity while there is one."""
        self._blocking = 0
        self._menu: list[Fault] = []
        self.loses_data = False
        """Whether stores lose what they had made durable."""
        self.reboots = False
        """Whether a keeper that loses power loses its bookmark too, and so cannot tell its disk from an old one."""
        self.rebooted: set[str] = set()
        """The places where a keeper has."""
        self.rebooted_through: dict[str, Version] = {}
        """Where the journal stood at each place's last reboot."""
        self.emptied_through: dict[str, Version] = {}
        """For each place where a keeper has had an empty or an old disk, the journal's end once that was mended."""
        self.before_undoing: list[Callable[[str, str], None]] = []
        """Each is told a move and its new site, just before that site is restored. Any report is finished by then."""
        self.last_copies: list[LastCopy] = []

    def draw_menu(self, lose_data: bool = False) -> None:
        """Each seed uses only some kinds, since a run that has them all is down too much to reach anything subtle."""
        ordinary: list[Fault] = [
            *(self.kill, self._pause, self._cut, self._rough_links, self._ambush, self._ambush, self._blackout),
            *(self._keeper_disk, self._store_down, self._store_hangs, self._slow_stores, self._cache_restart),
        ]
        self._menu = [fault for fault in ordinary if self._dice.random() < 0.35] + [self._lag]
        self.loses_data = self._dice.random() < 0.2 or lose_data
        self.reboots = self._world.dice("reboots").random() < 0.5
        if self.loses_data:
            self._menu += self._dice.sample([self.rows_restored, self._bodies_wiped, self._body_damaged], 2)

    async def run(self) -> None:
        mean_gap_seconds = self._dice.choice([0.7, 2, 5])
        while True:
            await asyncio.sleep(self._dice.expovariate(1 / mean_gap_seconds))
            self.begin(self._dice.choice(self._menu)())

    def begin(self, fault: Coroutine[Any, Any, None]) -> None:
        self._running.append(self._world.loop.start(self._world.loop.outside, fault))

    async def finish(self) -> None:
        self._world.events.tripwires.clear()
        await asyncio.gather(*self._running)

    @contextmanager
    def _in_force(self, name: str, detail: object, *, blocking: bool = True) -> Iterator[None]:
        self._world.events.reach(f"fault: {name}", str(detail))
        self._blocking += blocking
        self.blocking_until = float("inf") if self._blocking else self.blocking_until
        yield
        self._blocking -= blocking
        if blocking and not self._blocking:
            self.blocking_until = self._world.loop.now
        self._world.events.say(f"over: {name} {detail}")

    @contextmanager
    def stopped(self, *places: str) -> Iterator[None]:
        """The places lose power."""
        world = self._world
        names = [name for place in places for name in world.named(place)]
        servers = [server for place in places if place in world.storage.sites for server in self._servers(place)]
        with self._in_force("power loss", places):
            for name in names:
                world.kill(name, silently=True)
                if self.reboots and name in world.disks:
                    world.disks[name].bookmark.erase()
                    self.rebooted.add(place := world.nodes[name][0])
                    self.rebooted_through[place] = world.journal_end()
                    world.events.reach("a keeper's machine rebooted")
            with self._down(servers):
                yield
            for name in names:
                world.start(name)

    @contextmanager
    def isolated(self, place: str) -> Iterator[None]:
        others = [other for other in self._world.config.places if other != place]
        with self.cut([cut for other in others for cut in ((place, other), (other, place))]):
            yield

    @contextmanager
    def lagging(self, role: str, seconds: float) -> Iterator[None]:
        lags = self._world.storage.weather.lag_seconds
        with self._in_force("lag", f"{role} {seconds:.1f} s", blocking=False):
            lags[role] = seconds
            yield
            lags.pop(role, None)

    @contextmanager
    def cut(self, cuts: list[tuple[str, str]]) -> Iterator[None]:
        with self._in_force("cut" if len(cuts) > 1 else "one-way cut", cuts):
            self._world.links.cuts += cuts
            yield
            self._world.links.heal(cuts)

    @contextmanager
    def hung(self, servers: list[Server]) -> Iterator[None]:
        with self._in_force(f"{servers[0].role} hangs", servers[0].process.name):
            for server in servers:
                self._world.loop.pause(server.process)
            yield
            for server in servers:
                self._world.loop.resume(server.process)

    @contextmanager
    def _down(self, servers: list[Server]) -> Iterator[None]:
        for server in servers:
            server.down += 1
            if server.role in ("rows", "cache"):
                server.store.restart()
        yield
        for server in servers:
            server.down -= 1

    def _servers(self, site: str, role: str | None = None) -> list[Server]:
        servers = self._world.storage.sites[site].servers
        return [server for name, group in servers.items() if role in (None, name) for server in group]

    def _draw_store(self) -> list[Server]:
        site = self._dice.choice(self._world.config.sites)
        server = self._dice.choice([server for server in self._servers(site) if server.role != "casebook"])
        databases = zip(self._servers(site, "rows"), self._servers(site, "casebook"), strict=True)
        return [server, *(casebook for rows, casebook in databases if rows is server)]

    async def _a_while(self) -> None:
        await asyncio.sleep(self._dice.choice([0.3, 2, 5, 12]) * self._dice.random())

    async def kill(self, name: str = "", *, already: bool = False) -> None:
        name = name or self._dice.choice(self._world.named())
        with self._in_force(f"kill a {self._world.nodes[name][1]}", name):
            if not already:
                self._world.kill(name, silently=self._dice.random() < 0.3)
            await self._a_while()
            self._world.start(name)

    async def _pause(self, name: str = "") -> None:
        name = name or self._dice.choice(self._world.named())
        process = self._world.process(name)
        with self._in_force(f"pause a {self._world.nodes[name][1]}", name):
            self._world.loop.pause(process)
            await self._a_while()
            self._world.loop.resume(process)

    async def _cut(self, place: str = "") -> None:
        places = list(self._world.config.places)
        place = place or self._dice.choice(places)
        other = self._dice.choice([other for other in places if other != place])
        cuts = self._dice.choice([[(place, other)], [(other, place)], [(place, other), (other, place)], None])
        with self.cut(cuts) if cuts else self.isolated(place):
            await self._a_while()

    async def _ambush(self) -> None:
        self.ambush(self._dice.choice(MOMENTS))
        if self._dice_for_refusals.random() < _AT_A_REFUSAL:
            self.ambush("Settle")

    def ambush(self, moment: str) -> None:
        """Kill, freeze or cut off the next process that makes this call."""
        world = self._world

        def strike() -> None:
            victim, luck = world.loop.current, self._dice.random()
            world.events.reach(f"ambush at {moment}")
            if luck < 0.4 or moment == "sync":
                world.kill(victim.name)
                self.begin(self.kill(victim.name, already=True))
            else:
                self.begin(self._pause(victim.name) if luck < 0.7 else self._cut(victim.place))

        world.events.tripwires[moment] = strike

    async def _rough_links(self) -> None:
        with self._in_force("rough links", ""):
            self._world.links.roughness = self._dice.choice([0.003, 0.03, 0.1])
            await self._a_while()
            self._world.links.roughness = 0

    async def _blackout(self) -> None:
        places = list(self._world.config.places)
        with self.stopped(*self._dice.sample(places, self._dice.choice([1, 1, 2, len(places)]))):
            await self._a_while()

    async def _keeper_disk(self) -> None:
        """One keeper at a time gets an empty or an old disk. The next waits until that one votes again."""
        world, name = self._world, self._dice.choice(self._world.named(role="keeper"))
        backup = world.disks[name].backup() if self._dice.random() < 0.5 else None
        await self._a_while()
        states = [entry.state for disk in world.disks.values() if (entry := disk.last(with_state=True))]
        # What a site has written alone is on no other place's disk, so nothing could make up for it.
        if self._mending_keeper or any(state and len(state.voters) < 2 for state in states):
            return
        await self.replace_disk(name, backup)

    async def replace_disk(self, name: str, backup: sqlite3.Connection | None = None) -> None:
        world, self._mending_keeper = self._world, True
        self.emptied_through[world.nodes[name][0]] = NEWER_THAN_ANY
        with self._in_force("an old disk" if backup else "an empty disk", name):
            world.kill(name)
            world.disks[name] = world.new_disk()
            if backup:
                world.disks[name].restore(backup)
            await asyncio.sleep(self._dice.random())
            world.start(name)
        self._world.loop.start(world.loop.outside, self._await_vote(name))

    async def _await_vote(self, name: str) -> None:
        """One that votes on the operator's word, or that nobody vouches for, is mended once a scribe reaches it."""

        def mended(keeper: Keeper) -> bool:
            return keeper._checked and not keeper._may_be_old and (keeper._attentive or not keeper._forced)

        while not (isinstance(keeper := self._world.services.get(name), Keeper) and mended(keeper)):
            await asyncio.sleep(0.5)
        self._mending_keeper = False
        self.emptied_through[self._world.nodes[name][0]] = self._world.journal_end()

    async def _store_down(self) -> None:
        servers = self._draw_store()
        with self._in_force(f"{servers[0].role} down", servers[0].process.name), self._down(servers):
            await self._a_while()

    async def _store_hangs(self) -> None:
        with self.hung(self._draw_store()):
            await self._a_while()

    async def _slow_stores(self) -> None:
        with self._in_force("slow stores", ""):
            self._world.storage.weather.slowness = self._dice.choice([0.02, 0.2])
            await self._a_while()
            self._world.storage.weather.slowness = 0

    async def _cache_restart(self) -> None:
        """It comes back empty, or from a snapshot."""
        for server in self._servers(self._dice.choice(self._world.config.sites), "cache")[:1]:
            mark, entries = server.store.mark, dict(server.store.entries)
            await self._a_while()
            with self._in_force("cache restart", server.process.name), self._down([server]):
                if self.loses_data:
                    server.store.restore(mark, entries)

    async def _lag(self) -> None:
        with self.lagging(self._dice.choice(["rows", "rows", "content", "blobs"]), self._dice.choice([0.3, 2, 30])):
            await self._a_while()

    async def rows_restored(self) -> None:
        """Or wiped. Always at one site, since the other must make up for what the journal has collected."""
        server = self._dice.choice(self._servers(self.forgetful_site, "rows"))
        backup = copy.deepcopy(server.store.tables)
        if self._dice.random() < 0.3:
            backup = Tables(marks={lane: [0] * len(marks) for lane, marks in backup.marks.items()})
        await self._a_while()
        await self.restore(server, backup)

    def announce_restore(self, site: str) -> None:
        if (state := self._world.state()) and not state.failover and state.writer == site:
            for tell in self.before_undoing:
                tell(state.operation, state.writer)

    async def restore(self, server: Server, backup: Tables) -> None:
        self.announce_restore(server.process.place)
        if self._is_last_copy():
            self._world.events.reach("the only whole rows were restored")
            self.last_copies.append(LastCopy(server.store, server.store.lacking_in(backup)))
        with self._in_force("rows restored from a backup", server.process.name), self._down([server]):
            server.store.restore(backup)
            await self._a_while()

    def beyond_repair(self) -> list[LastCopy]:
        """Those whose database is now older than the journal. Only `--accept-backup` mends that."""
        start = self._world.journal_start()
        return [last for last in self.last_copies if at_once(last.rows.record()).mark("rows") < start]

    def _is_last_copy(self) -> bool:
        """The other site has been given up on, or the journal has been collected past it."""
        world = self._world
        other, state = world.peer_of(self.forgetful_site), world.state()
        marks = [rows.tables.marks[lane] for rows in world.storage.sites[other].rows for lane in ("rows", "tombstones")]
        abandoned = bool(state and state.sites[other].standing == "abandoned")
        return abandoned or min(map(min, marks)) < world.journal_start()

    async def _bodies_wiped(self) -> None:
        [server] = self._servers(self._dice.choice(self._world.config.sites), self._dice.choice(["content", "blobs"]))
        if self._dice.random() < 0.5:
            with self._in_force(f"{server.role} wiped", server.process.name):
                server.store.wipe()
        else:
            with self._in_force(f"{server.role} lost a node's worth", server.process.name):
                server.store.lose([object_ for object_ in server.store.objects if self._dice.random() < 0.6])

    async def _body_damaged(self) -> None:
        [server] = self._servers(self._dice.choice(self._world.config.sites), self._dice.choice(["content", "blobs"]))
        for object_ in list(server.store.objects)[-3:]:
            with self._in_force("a body corrupted", f"{server.process.name} {object_}"):
                server.store.garble(object_)
