"""An operator who moves the site at bad moments, but never lies: a place that is confirmed down is down."""

import asyncio
import contextlib
import itertools
import math
from dataclasses import dataclass, field

from msgspec.structs import replace

from siteswitch.protocol import operations
from siteswitch.protocol.cases import Finding
from siteswitch.protocol.journal import Fate
from siteswitch.protocol.keys import Head, Key
from siteswitch.protocol.operations import AnyOrder, Operation
from siteswitch.protocol.transactions import is_row
from siteswitch.protocol.versions import Version
from siteswitch.runtime.faults import FAULTS
from siteswitch_lab.simulation.clients import KEYS
from siteswitch_lab.simulation.faults import Faults
from siteswitch_lab.simulation.layout import SITES
from siteswitch_lab.simulation.servers import at_once
from siteswitch_lab.simulation.world import Gone, World

_PATIENCE_SECONDS = 45.0
_FAILOVER_MOMENTS = (
    "Seize",
    "Promise",
    "rows.sizes",
    "rows.strand",
    "casebook.record",
    "casebook.findings",
    "Reported",
)
_REPAIR_MOMENTS = ("Work", "Suspect", "Fetch", "rows.stranded", "casebook.record")


@dataclass
class Inventory:
    """What the new site held when the operator heard that a move was done."""

    heads: dict[Key, Head]
    dangling: set[Key]
    losses: set[Version]
    findings: list[Finding]
    damaged: dict[Key, float]
    """When a fault took the body of each dangling key that had one. Infinity if it only changed the bytes."""
    wiped: set[Key]
    """Those of them whose store was wiped, which leaves a sign."""
    journal_start: Version


@dataclass
class Command:
    id: str
    order: AnyOrder
    start: float
    end: float = math.inf
    operation: Operation | None = None
    """None unless the operator saw it end."""
    inventory: Inventory | None = None
    partial: Inventory | None = None
    """In its place, if a failover's report is finished but incomplete."""
    verified: Inventory | None = None
    """The same when a failover's report first said `stores_verified`."""
    disturbed: bool = True
    """Whether any fault but lag, or another order, was in force while it ran."""


@dataclass
class Operator:
    world: World
    faults: Faults
    commands: list[Command] = field(default_factory=list)
    repairs_at_once: bool = False
    """Otherwise each failover is ordered with `no_repair`, so that a script meets what it has lost."""

    def __post_init__(self) -> None:
        self._dice = self.world.dice("operator")
        self._watching: list[asyncio.Task[None]] = []
        self._left_by: dict[str, Inventory] = {}
        self.faults.before_undoing.append(self._note_what_was_left)
        self._ids = itertools.count(1)

    @property
    def writer(self) -> str:
        state = self.world.state()
        return state.writer if state else SITES[0]

    @property
    def standby(self) -> str:
        return self.world.peer_of(self.writer)

    async def work_until(self, moment: float) -> None:
        dice = self._dice
        while self.world.loop.now < moment:
            await asyncio.sleep(dice.choice([0.2, 3, 6]) * dice.random())
            state = self.world.state()
            if state and state.sites[self.standby].standing != "member":
                actions = {self._rejoin: 8, self._fail_over: 1.5, self._repair: 1.5, self._switch: 0.5}
            else:
                actions = {self._switch: 4, self._race: 2, self._fail_over: 5, self._repair: 1.5, self._go_alone: 0.7}
            if dice.random() < 0.15:
                await self._look()
            await dice.choices(list(actions), list(actions.values()))[0]()

    async def order(
        self, order: AnyOrder, patience_seconds: float = _PATIENCE_SECONDS, following: str = ""
    ) -> Operation | None:
        """Like the command line, it tries any controller, and repeats itself under one id. An operation that has begun
        by itself it is only `following`."""
        world, id_ = self.world, following or f"op{next(self._ids)}"
        if isinstance(order, operations.Failover) and not self.repairs_at_once:
            order = replace(order, no_repair=True)
        self.commands.append(command := Command(id_, order, world.loop.now))
        world.events.say(f"operator: {id_} {order}")
        seen: Operation | None = None
        sent = itertools.count()
        while world.loop.now < command.start + patience_seconds and not (seen and seen.outcome):
            site = self.standby if isinstance(order, operations.Disarm) else self.writer
            name = self._choose_controller(getattr(order, "to", site))
            with contextlib.suppress(Gone, *FAULTS):
                if desk := world.services.get(name):
                    if seen or following:
                        work = desk.watch(id_, seen.revision if seen else 0, 1)
                    else:
                        work = desk.start(id_, order, "operator", only_copy=not next(sent))
                    seen = await world.ask(name, work, 4)
            await asyncio.sleep(0.01 if seen else 0.2)
        outcome = seen and seen.outcome
        world.events.reach(f"{type(order).__name__.lower()}: {outcome or 'not awaited'}", seen.reason if seen else "")
        if seen and outcome:
            command.end, command.operation = world.loop.now, seen
            rivals = [other for other in self.commands if other is not command and other.end > command.start]
            command.disturbed = bool(rivals) or self.faults.blocking_until > command.start - 5
            if outcome == "done" and (state := world.state()) and state.operation == id_:
                command.inventory = self._left_by.get(id_) or self._take_inventory(state.writer)
                if isinstance(order, operations.Failover):
                    self._watching.append(asyncio.create_task(self._await_verification(command, state.writer)))
            elif seen.complete is False and (state := world.state()) and state.operation == id_ and not state.failover:
                command.partial = self._left_by.get(id_) or self._take_inventory(state.writer)
        return command.operation

    def _note_what_was_left(self, move: str, site: str) -> None:
        """After a restore, what the site holds is no longer what the move left."""
        if move not in self._left_by:
            self._left_by[move] = self._take_inventory(site)

    async def _await_verification(self, command: Command, site: str) -> None:
        while self.writer == site:
            operation = at_once(self.world.storage.sites[site].casebook.operation(command.id))
            if operation and operation.stores_verified:
                command.verified = self._take_inventory(site)
                return
            await asyncio.sleep(0.05)

    def _choose_controller(self, site: str) -> str:
        return self._dice.choice(self.world.named(site if self._dice.random() < 0.9 else None, "controller"))

    def _take_inventory(self, name: str) -> Inventory:
        site = self.world.storage.sites[name]
        keys = {*KEYS, *(write.revision.key for write in self.world.storage.committed.values())}
        heads = {key: head for key in keys if (head := site.shard(key).head(key))}
        dangling = {key for key, head in heads.items() if not site.is_whole(head)}
        losses = {version for rows in site.rows for version in rows.tables.losses}
        damaged, wiped = {}, set()
        for head in (heads[key] for key in dangling):
            assert head.body
            bodies, object_ = site.bodies[head.body.store], (head.key, head.version)
            if object_ in bodies.vanished or object_ in bodies.garbled:
                damaged[head.key] = math.inf if object_ in bodies.objects else bodies.vanished.get(object_, math.inf)
                wiped |= {head.key} if damaged[head.key] in bodies.wiped_at else set()
        return Inventory(heads, dangling, losses, site.findings(each=True), damaged, wiped, self.world.journal_start())

    def _draw_patience(self) -> float:
        return self._dice.choices([0.3, 4, 25], [1, 1, 6])[0]

    async def _look(self) -> None:
        name = self._choose_controller(self.standby)
        with contextlib.suppress(Gone):
            if desk := self.world.services.get(name):
                await self.world.ask(name, desk.status(), 2)
        await self.order(self._dice.choice([operations.Switch, operations.Failover])(self.standby, dry_run=True), 2)

    async def _race(self) -> None:
        """A second operator gives another order while a switch is under way."""
        dice, state = self._dice, self.world.state()
        switch = asyncio.create_task(self.order(operations.Switch(self.standby, drain_timeout_s=5), 15))
        await asyncio.sleep(10 * self.world.layout.round_trip_seconds * dice.random())
        site, epoch = dice.choice(self.world.sites), state.epoch if state and dice.random() < 0.3 else None
        rivals: list[AnyOrder] = [operations.Failover(site, expect_epoch=epoch)] * 3
        await self.order(dice.choice([*rivals, operations.Switch(site, 5, 5, epoch), operations.Abort()]), 15)
        await switch

    async def _switch(self) -> None:
        dice = self._dice
        order = operations.Switch(self.standby, dice.choice([1, 5, 60]), dice.choice([2, 15]))
        if dice.random() < 0.3:
            self.faults.ambush(dice.choice(["Yield", "Yield", "Inherit", "Inquire"]))
        if not await self.order(order, self._draw_patience()) and dice.random() < 0.5:
            await self.order(operations.Abort(), 5)

    async def _fail_over(self) -> None:
        """The old site is stopped, cut off, or in perfect health."""
        dice, old, new = self._dice, self.writer, self.standby
        with contextlib.ExitStack() as disaster:
            for role in dice.sample(["rows", "content", "blobs"], dice.choice([0, 1, 1, 3])):
                disaster.enter_context(self.faults.lagging(role, dice.choice([1, 30])))
            await asyncio.sleep(3 * dice.random())
            if stopped := dice.random() < 0.5:
                disaster.enter_context(self.faults.stopped(old))
            elif dice.random() < 0.7:
                disaster.enter_context(self.faults.isolated(old))
            await asyncio.sleep(dice.choice([0, 0.5, 4]) * dice.random())
            if dice.random() < 0.5:
                self.faults.ambush(dice.choice(_FAILOVER_MOMENTS))
            operation = await self.order(operations.Failover(new), self._draw_patience())
            if stopped and operation and operation.outcome == "refused":
                await self.order(operations.Failover(new, confirm_down=(old,)))
            if self.repairs_at_once and dice.random() < 0.5:
                self.faults.ambush(dice.choice(_REPAIR_MOMENTS))
            await asyncio.sleep(4 * dice.random())

    async def _go_alone(self) -> None:
        await self.go_alone(self.writer if self._dice.random() < 0.7 else self.standby)

    async def go_alone(self, alone: str, cut_off_during: contextlib.ExitStack | None = None) -> None:
        others = tuple(place for place in self.world.config.places if place != alone)
        with self.faults.stopped(*others):
            operation = await self.order(operations.Failover(alone, confirm_down=others))
            if operation and operation.outcome == "refused" and self._has_every_delete(alone):
                await self.order(operations.Failover(alone, confirm_down=others, accept_missed_deletes=True))
            await asyncio.sleep(4 * self._dice.random())
            if cut_off_during:
                cut_off_during.enter_context(self.faults.isolated(alone))

    def _has_every_delete(self, name: str) -> bool:
        """A real operator cannot know this, and takes a risk. This one takes it only when it is safe."""
        storage = self.world.storage
        heads = ((storage.sites[name].shard(key).head(key), version) for key, version in storage.tombstones)
        applied = all(head and head.last_delete >= version for head, version in heads)
        knows = self._journal_has_every_delete(name) or (applied and not self.faults.loses_data)
        return knows and not self._has_missed_a_refusal(name)

    def _journal_has_every_delete(self, name: str) -> bool:
        """Each of its keepers has the newest epoch, and every entry with a delete that any keeper has."""
        disks = self.world.disks
        entries = (entry for disk in disks.values() for entry in disk.entries(0))
        needed = {e.version for e in entries if e.deletes or (e.state and e.state.opened == e.version)}
        own = [disks[keeper] for keeper in self.world.named(name, "keeper")]
        collected = max(disk.start for disk in disks.values())
        return all(disk.end >= collected and all(v <= disk.start or disk.has(v) for v in needed) for disk in own)

    def _has_missed_a_refusal(self, name: str) -> bool:
        """Of a delete that it knows to have begun, and so would apply."""
        chains = {keeper: list(disk.entries(0)) for keeper, disk in self.world.disks.items()}
        own = [entry for keeper in self.world.named(name, "keeper") for entry in chains[keeper]]
        begun = {delete.version for entry in own for delete in entry.deletes}
        undecided = begun - {version for entry in own for version, _ in entry.delete_fates}
        fates = (fate for chain in chains.values() for entry in chain for fate in entry.delete_fates)
        return any(version in undecided and fate == Fate.REFUSED for version, fate in fates)

    async def _rejoin(self) -> None:
        await self.order(operations.Rejoin(self.standby), self._draw_patience())

    async def _repair(self) -> None:
        dice = self._dice
        findings = self.world.storage.sites[self.writer].findings()
        conflicts = [finding for finding in findings if finding.state == "conflict"]
        order: AnyOrder = operations.Reconcile(give_up_on=self.standby if dice.random() < 0.3 else None)
        if conflicts and dice.random() < 0.7:
            conflict = dice.choice(conflicts)
            # A table's stranded row is written by SQL, which the rows in memory cannot run.
            keeps_current = dice.random() < 0.4 or is_row(conflict.key)
            order = operations.Resolve(conflict.key, "current" if keeps_current else "stranded", conflict.version)
            if dice.random() < 0.3:
                await self.order(order, 4)
        await self.order(order, self._draw_patience())
