"""A hung-up client's delete meets a failover: as it is, and made conditional on what its client can have seen.

Run it with tests/simulation on PYTHONPATH.
"""

import asyncio
import contextlib
from dataclasses import replace
from functools import partial
from statistics import median

from test_carried import CARRYING, play
from test_waves import WEB, ask, put

from siteswitch.guard import Condition, ConditionFailed, GuardError, NotFound, Unavailable
from siteswitch.network.calls import Unreachable
from siteswitch.protocol.messages.scribes import Confirm, Intend, Settle
from siteswitch_lab.simulation.run import run_script


async def plain(guard, has_hung_up):
    return await guard.delete("page", "a", has_hung_up=has_hung_up)


async def bounded(guard, has_hung_up):
    """The head is read while the client still waits, so it is none of that client's later writes."""
    while True:
        seen = (await guard._site.stores.heads([("page", "a")]))["page", "a"].version
        if has_hung_up():
            raise Unavailable("The client has hung up.")
        with contextlib.suppress(ConditionFailed):
            return await guard.delete("page", "a", condition=Condition(one_of=(seen,)), has_hung_up=has_hung_up)


async def overtake(delete, scene):
    await ask(scene, put)
    freed, gone = asyncio.Event(), []

    async def hold(node, message, real):
        if scene.world.loop.current.name == WEB:
            if not isinstance(message, Intend):
                raise Unreachable
            if message.intents:
                await freed.wait()
        return await real()

    scene.intercept(Intend | Settle | Confirm, hold)
    first = asyncio.create_task(ask(scene, partial(delete, has_hung_up=lambda: gone)))
    await asyncio.sleep(1)
    gone.append(True)
    await ask(scene, put, "east-web-1")
    freed.set()
    await asyncio.sleep(0.3)
    async with scene.failed_over():
        first.cancel()
        found = await ask(scene, lambda guard: guard.get("page", "a"), "west-web-0")
    print("RESULT", delete.__name__, "the later put is", "deleted" if isinstance(found, NotFound) else "kept")


async def contend(delete, rate, scene):
    async def keep_putting():
        dice = scene.world.dice("puts")
        while True:
            puts.add(asyncio.create_task(ask(scene, put, "east-web-1")))
            await asyncio.sleep(dice.expovariate(rate))

    async def limited(guard):
        with contextlib.suppress(TimeoutError):
            return await asyncio.wait_for(delete(guard, lambda: False), 30)

    puts, took, failed = set(), [], 0
    busy = asyncio.create_task(keep_putting())
    for _ in range(10):
        await ask(scene, put)
        began = scene.world.loop.now
        answer = await ask(scene, limited)
        failed += answer is None or isinstance(answer, GuardError)
        took.append(scene.world.loop.now - began)
    busy.cancel()
    print(
        "RESULT",
        delete.__name__,
        f"{rate} puts/s: median {median(took):.2f} s, most {max(took):.2f} s, {failed} failed",
    )


if __name__ == "__main__":
    layout = replace(CARRYING, web_processes=2)
    for delete in (plain, bounded):
        for script in (partial(overtake, delete), *(partial(contend, delete, rate) for rate in (2, 20, 60))):
            run_script(partial(play, script), layout)
