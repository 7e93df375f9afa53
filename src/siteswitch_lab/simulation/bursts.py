"""A storm of another kind: short bursts of writes and resends on three keys, each of which ends in a disaster.

The guards' calls to their scribe are lost or late meanwhile. So a recovery meets many writes of one key with no
outcome, among them several tries of one request, which an ordinary storm seldom leaves.
"""

import asyncio
import random
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import ExitStack, nullcontext
from dataclasses import replace
from typing import Any

from siteswitch.guard import Condition
from siteswitch.network.calls import Unreachable
from siteswitch.protocol.keys import Key
from siteswitch.protocol.messages import Call
from siteswitch.protocol.operations import Failover, Reconcile, Rejoin, Resolve, Switch
from siteswitch_lab.simulation import resends
from siteswitch_lab.simulation.clients import FILES, PAGES, Change, Clients
from siteswitch_lab.simulation.faults import Faults
from siteswitch_lab.simulation.layout import MIXED, SITES, Layout
from siteswitch_lab.simulation.operator import Operator
from siteswitch_lab.simulation.sequences import Stage
from siteswitch_lab.simulation.world import World

_KEYS = [FILES[1], PAGES[1], PAGES[2]]
_MOMENTS = ("Decide", "FetchParcels", "rows.copy_in", "rows.settle", "Work", "blobs.put", "Announce", "Ship")


def draw_layout(seed: int, carry_bytes: int) -> Layout:
    dice = random.Random(f"{seed} bursts")
    return Layout(
        scribes=dice.choice([1, 2]),
        web_processes=2,
        shards=dice.choice([1, 1, 2]),
        round_trip_seconds=dice.choice([0.01, 0.08, 0.08]),
        revisions=dice.choice([1, 3]),
        relays=dice.choice([0, 0, 1]),
        carry_bytes=carry_bytes,
    )


async def storm(world: World, clients: Clients, faults: Faults, operator: Operator) -> None:
    await _Bursts(world, clients, faults, operator).run()
    for why in resends.offences(world.storage, clients.record):
        world.events.offend("writes_once", why)


class _Bursts:
    def __init__(self, world: World, clients: Clients, faults: Faults, operator: Operator) -> None:
        self._world, self._clients, self._faults, self._operator = world, clients, faults, operator
        self._dice = world.dice("bursts")
        self._running: list[asyncio.Task[object]] = []
        self._trouble: dict[str, float] = {}
        """The share of each kind of call that is lost or late."""
        self._call = world.network.call
        world.network.call = self._call_unreliably  # type: ignore[method-assign]

    async def run(self) -> None:
        dice, operator = self._dice, self._operator
        await asyncio.sleep(3)
        operator.repairs_at_once = dice.random() < 0.8
        reading = asyncio.create_task(self._read())
        for key in _KEYS[:2]:
            await self._clients.write(self._clients.new_put(key), operator.writer)
        for _ in range(dice.choice([1, 2, 2, 3])):
            await self._episode()
            await asyncio.sleep(dice.choice([0.5, 4, 12]))
            await self._mend()
        await asyncio.sleep(8)
        await operator.order(Rejoin(operator.standby), 25)
        self._resend(12, 1)
        reading.cancel()
        while self._running:
            await self._running.pop()

    def _begin(self, work: Coroutine[Any, Any, object]) -> None:
        self._running.append(asyncio.create_task(work))

    async def _call_unreliably(self, node: str, message: Call[Any], timeout_s: float) -> Any:
        dice, kind = self._dice, type(message).__name__
        if not self._trouble.get(kind) or dice.random() >= self._trouble[kind]:
            return await self._call(node, message, timeout_s)
        fate = "lost" if kind in ("Confirm", "Settle") else dice.choice(["lost", "late", "slow", "slow", "unanswered"])
        await asyncio.sleep({"lost": 0.2, "late": 0.6 * dice.random()}.get(fate, 0))
        reply = None if fate == "lost" else await self._call(node, message, timeout_s)
        if fate in ("lost", "unanswered"):
            raise Unreachable(f"the call was {fate}")
        await asyncio.sleep(0.9 * dice.random() if fate == "slow" else 0)
        return reply

    # The clients.

    async def _read(self) -> None:
        while True:
            await asyncio.sleep(0.3 * self._dice.random())
            self._begin(self._clients._browse(self._dice.choice(_KEYS), self._dice.choice(SITES)))

    async def _burst(self, writes: int, gap_seconds: float) -> None:
        keys = self._dice.choice([_KEYS[:1], _KEYS[:2], _KEYS[1:2], _KEYS])
        for _ in range(writes):
            self._begin(self._send(change := self._draw(self._dice.choice(keys)), 0, resend=False))
            if change.idempotent and self._dice.random() < 0.3:
                self._begin(self._send(change, self._dice.random(), resend=True))
            await asyncio.sleep(gap_seconds * self._dice.random())

    def _draw(self, key: Key) -> Change:
        dice = self._dice
        change = replace(self._clients.new_put(key), idempotent=dice.random() < 0.75)
        condition = Condition(one_of=(self._clients._seen.get(key, 0),)) if dice.random() < 0.33 else None
        if dice.random() < 0.22:
            return replace(change, deleted=True, condition=condition)
        condition = Condition(exists=False) if dice.random() < 0.07 else condition
        links = (_KEYS[0],) if key != _KEYS[0] and dice.random() < 0.4 else ()
        return replace(change, condition=condition, links=links, padding=MIXED if dice.random() < 0.2 else 0)

    def _resend(self, count: int, within_seconds: float) -> None:
        recent = [one.change for one in self._clients.record.attempts[-25:] if one.change.idempotent]
        for change in self._dice.sample(recent, min(count, len(recent))):
            self._begin(self._send(change, within_seconds * self._dice.random(), resend=True))

    async def _send(self, change: Change, after_seconds: float, *, resend: bool) -> None:
        await asyncio.sleep(after_seconds)
        attempt = await self._clients.write(change, self._operator.writer, resend=resend)
        # A first try that its own resend has overtaken at the other site gets that one's version, as any resend would.
        others = {one.site for one in self._clients.record.attempts if one.change == change} - {attempt.site}
        if (storage := self._world.storage).committed_at.get(attempt.version) in others:
            made = storage.committed[attempt.version].revision
            attempt.resend |= made.key == change.key and (made.deleted if change.deleted else made.data == change.data)
        await self._clients._browse(change.key, self._dice.choice(SITES))

    # The disasters.

    async def _episode(self) -> None:
        dice, faults = self._dice, self._faults
        stage = Stage(self._world, self._clients, faults, self._operator)
        with ExitStack() as weather:
            for role in dice.sample(["rows", "content", "blobs"], dice.choice([0, 1, 3, 3])):
                weather.enter_context(faults.lagging(role, dice.choice([1, 20])))
            self._trouble = dict.fromkeys(("Confirm", "Settle"), dice.choice([0, 0.5, 1, 1]))
            self._trouble |= {"Ship": dice.choice([0, 0.3, 0.6]), "Keep": dice.choice([0, 0, 0.3])}
            self._trouble["Intend"] = dice.choice([0, 0.2])
            weather.callback(self._trouble.clear)
            await self._burst(dice.choice([0, 2]), 0.2)
            restore = stage.back_up(stage.old if dice.random() < 0.75 else stage.new)
            self._resend(dice.choice([0, 3]), 0.5)
            await self._burst(dice.choice([2, 4, 8]), dice.choice([0.05, 0.2, 0.4]))
            await asyncio.sleep(0.5 * dice.random())
            if dice.random() < 0.3:
                faults.ambush(dice.choice(_MOMENTS))
            self._resend(dice.choice([0, 4]), 4)
            self._begin(self._burst(dice.choice([0, 0, 4]), 1.2))
            if dice.random() < 0.4:
                self._begin(self._restore(restore, dice.choice([0, 0, 1.5, 4]) * dice.random()))
                await asyncio.sleep(dice.choice([0, 4]) * dice.random())
            await dice.choice([self._fail_over, self._fail_over, self._interrupt])(stage, weather)

    async def _restore(self, restore: Callable[[], Awaitable[object]], after_seconds: float) -> None:
        await asyncio.sleep(after_seconds)
        await restore()

    async def _fail_over(self, stage: Stage, weather: ExitStack) -> None:
        dice, faults = self._dice, self._faults
        how = dice.choice([faults.stopped, faults.stopped, faults.isolated, None])
        with how(stage.old) if how else nullcontext():
            if dice.random() < 0.7:
                weather.close()
            await stage.order(Failover(stage.new), dice.choice([1, 25, 25, 25]))
            self._trouble.clear()
            self._resend(dice.choice([0, 4]), 1)
            if dice.random() < 0.3:
                await stage.order(Reconcile(give_up_on=stage.old), 25)
                self._resend(4, 1)
            await asyncio.sleep(dice.choice([0, 3]))

    async def _interrupt(self, stage: Stage, weather: ExitStack) -> None:
        dice, faults = self._dice, self._faults
        match dice.choice(["power", "switch", "scribe", "web", "web"]):
            case "power":
                with faults.stopped(stage.old):
                    await asyncio.sleep(dice.random())
            case "switch":
                weather.close()
                faults.blocking_until = max(faults.blocking_until, self._world.loop.now)
                await stage.order(Switch(stage.new, 5, 5), 15)
            case role:
                await faults.kill(dice.choice(self._world.named(stage.old, role)))

    async def _mend(self) -> None:
        """Resends race the operator's repairs."""
        dice, operator = self._dice, self._operator
        self._resend(5, 2)
        if dice.random() < 0.5:
            await operator.order(Rejoin(operator.standby), dice.choice([1, 25]))
        for line in self._world.storage.sites[operator.writer].findings():
            if line.state == "conflict" and dice.random() < 0.5:
                self._resend(2, 0.5)
                await operator.order(Resolve(line.key, "current" if dice.random() < 0.5 else "stranded"), 10)
