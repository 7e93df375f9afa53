"""A storm in which a failover is kept armed, and the rules that an armed failover must keep."""

import asyncio
import contextlib
import math
from collections.abc import Iterator

from siteswitch.protocol.arming import Arming
from siteswitch.protocol.operations import CONSENTED, AnyOrder, Arm, Disarm, Failover, Operation, Rejoin, Switch
from siteswitch_lab.simulation.application import run_application
from siteswitch_lab.simulation.clients import Clients
from siteswitch_lab.simulation.faults import Faults
from siteswitch_lab.simulation.operator import Command, Operator
from siteswitch_lab.simulation.servers import at_once
from siteswitch_lab.simulation.world import World

_STORM_SECONDS = 45.0
_MOMENTS = ("Seize", "Promise", "Work", "Read", "FetchParcels", "rows.holds", "casebook.save")
_CLOCKS = 0.9
"""A keeper's clock may run fast, and it counts from the heartbeat before the write."""


class Sentry:
    """Follows each failover that fires as the operator follows an order, so that every promise is judged for it too."""

    def __init__(self, world: World, clients: Clients, faults: Faults, operator: Operator) -> None:
        self._world, self._clients, self._faults, self._operator = world, clients, faults, operator
        self.fired: dict[str, asyncio.Task[Operation | None]] = {}
        self._armings: dict[str, Arming] = {}
        """By the failover that each would fire."""
        self._epochs: dict[str, int] = {}
        self._opened_at: dict[str, float] = {}
        """When each move's opening was first on a keeper's disk."""
        self._sealed_at: dict[int, float] = {}
        """When each epoch was first promised."""
        self._task = asyncio.create_task(self._watch())

    async def _watch(self) -> None:
        world = self._world
        while True:
            for keeper in filter(None, map(world.services.get, world.disks)):
                self._sealed_at.setdefault(keeper._facts.promised, world.loop.now)
            if state := world.state():
                self._epochs.setdefault(state.operation, state.epoch)
                self._opened_at.setdefault(state.operation, world.loop.now)
                if state.arming.to:
                    self._armings[state.arming.failover] = state.arming
            for id_, arming in self._armings.items():
                record = id_ not in self.fired and at_once(world.storage.sites[arming.to].casebook.operation(id_))
                if record:
                    self.fired[id_] = asyncio.create_task(self._operator.order(record.order, following=id_))
            await asyncio.sleep(0.01)

    async def finish(self) -> None:
        await asyncio.gather(*self.fired.values())
        self._task.cancel()
        for command in self._operator.commands:
            if command.id in self.fired and command.id in self._world.moves():
                self._world.events.reach("an armed failover moved the writes")
                for why in self._offences(
                    command, self._armings[command.id], self._opened_at.get(command.id, math.inf)
                ):
                    self._world.events.offend("armed_failover", f"{command.id} {why}")

    def _offences(self, fired: Command, arming: Arming, opened_at: float) -> Iterator[str]:
        commands = self._operator.commands
        [arm] = (command for command in commands if command.id == arming.operation)
        for other in commands:
            done = other.operation and other.operation.outcome == "done" and not other.order.dry_run
            ends_it = isinstance(other.order, Disarm | Arm) or other.id in self._world.moved_by
            if done and ends_it and arm.end < other.start and other.end < opened_at and other is not fired:
                yield f"opened after {other.id} had ended its arming"
        acknowledged = [a for a in self._clients.record.attempts if a.outcome == "acknowledged" and not a.resend]
        # The keepers hear that a write is safe only after its writer has.
        sealed_at = self._sealed_at.get(self._epochs.get(fired.id, 0), 0)
        since, heard_by = sealed_at - _CLOCKS * arming.after_s, sealed_at - self._world.layout.round_trip_seconds
        for attempt in acknowledged:
            if attempt.site != arming.to and since < attempt.start and attempt.end < heard_by:
                yield f"sealed {sealed_at - attempt.start:.2f} s after the writer began a write that it acknowledged"
                break
        if not ((held := fired.inventory or fired.partial) and fired.operation):
            return
        if not fired.operation.has_step(CONSENTED):
            yield "opened without its consent"
        if self._faults.loses_data or self._faults.emptied_through:
            return  # A store or a disk may have lost more after the count.
        if not fired.operation.complete:
            yield "opened, though its report could not be complete"
        # `Promises` holds the report against the stores, so its lines can stand for the loss.
        kinds, versions = self._world.config.kinds, {a.version for a in acknowledged if not a.change.deleted}
        lines = (line for line in held.findings if line.operation == fired.id and line.version in versions)
        lost = {line.version for line in lines if line.is_loss or kinds[line.key[0]].body in line.stores}
        if len(lost) > arming.lose_at_most:
            yield f"lost {len(lost)} acknowledged writes, with consent to {arming.lose_at_most}"


async def storm(world: World, clients: Clients, faults: Faults, operator: Operator) -> None:
    faults.draw_menu()
    sentry, dice, end = Sentry(world, clients, faults, operator), world.dice("arming"), world.loop.now + _STORM_SECONDS
    works = [clients.run(), run_application(world), *([faults.run()] if dice.random() < 0.6 else [])]
    background = [asyncio.create_task(work) for work in works]
    while world.loop.now < end:
        if (state := world.state()) and state.sites[operator.standby].standing != "member":
            await operator.order(Rejoin(operator.standby))
        await operator.order(Arm(operator.standby, dice.choice([3, 3, 4]), dice.choice([0, 0, 3, 1_000])), 10)
        await _lose_the_writer(world, faults, operator)
        await asyncio.sleep(3 * dice.random())
    for task in background:
        task.cancel()
    await faults.finish()
    while not ((disarm := await operator.order(Disarm())) and disarm.outcome == "done") and world.loop.now < 5 * end:
        await asyncio.sleep(1)
    await sentry.finish()


async def _lose_the_writer(world: World, faults: Faults, operator: Operator) -> None:
    """For about as long as the arming allows, while an operator may do anything."""
    dice, old, new = world.dice(f"outage at {world.loop.now}"), operator.writer, operator.standby
    others = [place for place in world.config.places if place != old]
    with contextlib.ExitStack() as disaster:
        for role in dice.sample(["rows", "content", "blobs"], dice.choice([0, 0, 1, 3])):
            disaster.enter_context(faults.lagging(role, dice.choice([0.5, 30])))
        await asyncio.sleep(1 + 2 * dice.random())
        deaf, mute = [(place, old) for place in others], [(old, place) for place in others]
        cuts = dice.choice([None, None, deaf, mute, deaf + mute])
        disaster.enter_context(faults.cut(cuts) if cuts else faults.stopped(old))
        outage = asyncio.create_task(asyncio.sleep(dice.choice([2.8 + dice.random(), 6, 6])))
        await asyncio.sleep(2.5 + dice.random())
        if dice.random() < 0.3:
            faults.ambush(dice.choice(_MOMENTS))
        rivals: list[AnyOrder] = [Disarm(), Failover(new), Switch(new, 5, 5), Arm(new)]
        rival = asyncio.create_task(
            operator.order(dice.choice(rivals), 15) if dice.random() < 0.3 else asyncio.sleep(0)
        )
        await outage
    await rival
