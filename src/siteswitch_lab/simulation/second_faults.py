"""A second fault strikes while one of the harness's own writes is between its intent and its row."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from dataclasses import replace

from siteswitch.protocol import operations
from siteswitch.protocol.keys import Key
from siteswitch_lab.simulation.clients import FILES, PAGES, Attempt
from siteswitch_lab.simulation.sequences import Stage

_KEYS = [*FILES[-2:], *PAGES[-2:]]
_PATIENCE_SECONDS = 15


class _Gate:
    """Stops the writer's auditors and controllers before or after a call to a store."""

    def __init__(self, stage: Stage, label: str, *, after: bool) -> None:
        self._world, self._label, self._after = stage.world, label, after
        self._names = {n for role in ("auditor", "controller") for n in stage.world.named(stage.operator.writer, role)}
        self._calling: set[object] = set()
        self._reached, self.opened = asyncio.Event(), asyncio.Event()

    async def hold(self, label: str) -> None:
        if label == self._label and self._world.loop.current.name in self._names:
            self._calling ^= {asyncio.current_task()}
            if (asyncio.current_task() in self._calling) != self._after:
                self._reached.set()
                await self.opened.wait()

    async def is_reached(self) -> bool:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._reached.wait(), _PATIENCE_SECONDS)
        return self._reached.is_set()


@contextlib.asynccontextmanager
async def in_flight(
    stage: Stage, order: operations.AnyOrder, meanwhile: Callable[[], Awaitable[object]]
) -> AsyncIterator[bool]:
    """Gives the order, and awaits `meanwhile` once it has inspected its key. Yields whether its write is in flight."""
    last_looks: dict[type, str] = {operations.Reconcile: "rows.preview", operations.Resolve: "rows.heads"}
    inspected = _Gate(stage, last_looks.get(type(order), "rows.ends"), after=True)
    committing = _Gate(stage, "rows.commit", after=False)

    async def hold(label: str) -> None:
        await inspected.hold(label)
        await committing.hold(label)

    stage.world.storage.weather.hold = hold
    ordering = asyncio.create_task(stage.order(order, 0.5))
    if await inspected.is_reached():
        await meanwhile()
    inspected.opened.set()
    if caught := await committing.is_reached():
        stage.world.events.reach(f"a second fault during a {type(order).__name__.lower()}")
    await ordering
    stage.world.storage.weather.hold = None
    yield caught
    committing.opened.set()


async def strand(stage: Stage, keys: Sequence[Key]) -> list[Attempt]:
    """A failover loses a write of each key, and the old site starts again."""
    with stage.faults.lagging("rows", 30):
        writes = [await stage.put(key, stage.old) for key in keys]
        await asyncio.sleep(0.5)
        with stage.faults.stopped(stage.old):
            await stage.fail_over(stage.new)
    return writes


async def lose_every_body(stage: Stage, file: Key) -> None:
    await asyncio.sleep(2)
    stage.faults.loses_data = True
    for site in stage.world.storage.sites.values():
        site.bodies["blobs"].lose([object_ for object_ in site.bodies["blobs"].objects if object_[0] == file])
    await stage.order(operations.Audit())


async def strike_a_repair(stage: Stage) -> None:
    """Draws a replay, a give-up or a choice; what users do meanwhile; the fault; and the operator's next orders."""
    dice, clients, faults, operator = stage.world.dice("second fault"), stage.clients, stage.faults, stage.operator
    keys, kind = _KEYS, dice.choice(["replay", "replay", "give-up", "choice"])
    order: operations.AnyOrder = operations.Rejoin(stage.old)
    if kind == "give-up":
        keys, order = keys[:1], operations.Reconcile(give_up_on=stage.new)
        await stage.put(keys[0], stage.old)
        await lose_every_body(stage, keys[0])
    else:
        await strand(stage, keys)
    if kind == "choice":
        keys = [dice.choice(keys)]
        await stage.put(keys[0], stage.new)
        await stage.order(order)
        order = operations.Resolve(keys[0], "stranded")
    writer, standby, restore = operator.writer, operator.standby, stage.back_up(operator.writer)
    with contextlib.ExitStack() as lag, contextlib.ExitStack() as disaster:

        async def users_write() -> None:
            if dice.random() < 0.5:
                lag.enter_context(faults.lagging("rows", 30))
            changes = [replace(clients.new_put(key), deleted=dice.random() < 0.3) for key in keys]
            await asyncio.gather(*(clients.write(change, writer) for change in changes))

        async with in_flight(stage, order, users_write):
            if dice.random() < 0.3:
                with stage.without(writer, "auditor"), stage.without(writer, "controller"):
                    await restore()
            else:
                disaster.enter_context(faults.stopped(writer))
                await stage.fail_over(standby)
        lag.close()
        again = [order] if kind == "choice" and dice.random() < 0.5 else []
        for next_order in (*again, operations.Reconcile(give_up_on=operator.standby if dice.random() < 0.3 else None)):
            await stage.order(next_order, 10)
