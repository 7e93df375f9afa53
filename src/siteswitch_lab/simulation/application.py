"""An application that commits transactions of several rows. Their keys are new, so no client's write meets them."""

import asyncio
import contextlib
import itertools

from siteswitch.guard import Guard, Refused
from siteswitch.protocol.journal import Fate, Intent
from siteswitch.protocol.keys import Key, Revision, Write
from siteswitch.runtime.faults import FAULTS
from siteswitch_lab.simulation.world import Gone, World

_PER_SECOND = 3
_PATIENCE_SECONDS = 5.0


async def run_application(world: World) -> None:
    """Adopted tables need a single shard."""
    dice, asked = world.dice("application"), []
    if world.layout.shards > 1 or dice.random() < 0.5:
        return

    async def commit(site: str, guard: Guard, keys: list[Key], tells_fate: bool) -> None:
        intents = [Intent(key, part=part) for part, key in enumerate(keys, 1)]
        first, floors = await guard.transactions.intend(intents)
        writes = [Write(Revision(key, version)) for version, key in enumerate(keys, first)]
        world.transactions.append(range(first, first + len(keys)))
        [verdict, *_] = await world.storage.connect(site).rows[0].commit(writes, floors)
        if tells_fate:
            await guard.transactions.settle(first, len(keys), Fate.COMMITTED if verdict.committed else Fate.REFUSED)

    async def ask(name: str, keys: list[Key]) -> None:
        with contextlib.suppress(Refused, Gone, *FAULTS):
            if guard := world.services.get(name):
                await world.ask(name, commit(world.nodes[name][0], guard, keys, dice.random() < 0.9), _PATIENCE_SECONDS)

    for number in itertools.count():
        await asyncio.sleep(dice.expovariate(_PER_SECOND))
        if state := world.state():
            keys = [("page", f"row-{number}-{part}") for part in range(dice.randint(1, 3))]
            asked.append(asyncio.create_task(ask(dice.choice(world.named(state.writer, "web")), keys)))
