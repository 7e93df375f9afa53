"""Storms that begin at rest. The usual seeds' clients never stop, so those never rest.

    python naps.py FIRST LAST JOBS

Each seed waits for rest three times. Then a fault strikes, and clients or the operator come a moment before or after.
"""

import asyncio
import multiprocessing
import random
import sys
from dataclasses import replace

from siteswitch_lab.simulation.layout import ALL, Layout
from siteswitch_lab.simulation.run import _run


async def naps(world, clients, faults, operator):
    faults.draw_menu(lose_data=world.seed % 3 == 0)
    dice, keeper = world.dice("naps"), "east-keeper-0"
    for _ in range(3):
        for _ in range(120):
            await asyncio.sleep(0.1)
            if keeper in world.services and world.services[keeper]._rest._is_allowed:
                world.events.reach("it rested")
                break
        await asyncio.sleep(4 * dice.random())

        async def after_a_moment(work):
            await asyncio.sleep(dice.choice([0, 0.3, 2]) * dice.random())
            await work

        faults.begin(after_a_moment(dice.choice(faults._menu)()))
        load = asyncio.create_task(after_a_moment(clients.run()))
        await (operator.work_until(world.loop.now + 1e-3) if dice.random() < 0.3 else asyncio.sleep(3))
        load.cancel()
        await faults.finish()


def run(seed):
    return _run(replace(Layout.draw(random.Random(f"{seed} layout")), carry_bytes=ALL * (seed % 2)), naps, 0, seed)


if __name__ == "__main__":
    first, last, jobs = map(int, sys.argv[1:])
    with multiprocessing.get_context("fork").Pool(jobs, maxtasksperchild=1) as pool:
        for outcome in pool.imap(run, range(first, last)):
            print(outcome.seed, "rests:", outcome.reached["it rested"], *outcome.offences[:2], flush=True)
