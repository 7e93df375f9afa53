"""Switches in the simulator at the full size's shape, while a fifth of the machines are starved and some lose power.

    python journal/the-drain/sick_site.py carried|bare SHARDS WRITES_PER_S SEED [STEP]

A cell has three machines at each site: a front with three guards and the auditor, a database with a Garage node, and
one with a Cassandra node. Calls to a starved one take five times as long, and one in twenty up to a second more. Its
processes run for 40% of the time. With STEP, such as `fence`, three machines lose power when the first switch reaches
that step, and stay off. A database's replica takes over after 12 s. These are guesses at the real machines.
"""

import asyncio
import contextlib
import itertools
import os
import sys

from siteswitch.guard import GuardError, Payload, WrongSite
from siteswitch.operations.run import Run
from siteswitch.protocol.keys import key_hash
from siteswitch.protocol.operations import Switch
from siteswitch_lab.simulation import servers
from siteswitch_lab.simulation.layout import ALL, Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.world import Gone

CARRIED, (SHARDS, RATE, SEED), STEP = sys.argv[1] == "carried", map(int, sys.argv[2:5]), sys.argv[5:]
BODY, SITES, GUARDS = Payload(b"<p>1</p>"), ("east", "west"), 3
MEAN_S = {"rows": 0.015, "casebook": 0.015, "content": 0.03, "blobs": 0.03, "cache": 0.002}
MACHINE = {"rows": "database", "casebook": "database", "blobs": "database", "content": "third", "cache": "third"}


def cell_of(name):
    return int(name.rsplit("-", 1)[1]) % SHARDS


def starve(world, dice):
    machines = list(itertools.product(SITES, range(SHARDS), ("front", "database", "third")))
    starved, usual = set(dice.sample(machines, len(machines) // 5)), servers.Remote._call

    async def slowly(remote, label, *args):
        role, process = remote._server.role, remote._server.process
        cell = cell_of(world.loop.current.name if role in ("blobs", "content") else process.name)
        seconds = MEAN_S[role] * (0.5 + dice.expovariate(2))
        if (process.place, cell, MACHINE[role]) in starved:
            seconds = 5 * seconds + (dice.random() if dice.random() < 0.05 else 0)
        await asyncio.sleep(seconds)
        return await usual(remote, label, *args)

    async def stutter(names):
        while True:
            await asyncio.sleep(0.04 * 2 * dice.random())
            for process in (processes := [world.process(name) for name in names]):
                world.loop.pause(process)
            await asyncio.sleep(0.06 * 2 * dice.random())
            for process in processes:
                world.loop.resume(process)

    servers.Remote._call = slowly
    for site in world.storage.sites.values():

        def pass_on(*args, at_once=site.content.on_write):
            world.loop.after(2 * dice.random() if dice.random() < 1 / 30 else 0, world.loop.outside, at_once, *args)

        site.content.on_write = pass_on
    fronts = [front(site, cell) for site, cell, role in sorted(starved) if role == "front"]
    return [asyncio.create_task(stutter(names)) for names in fronts]


def front(site, cell):
    return [f"{site}-auditor-{cell}", *(f"{site}-web-{cell + SHARDS * n}" for n in range(GUARDS))]


async def lose_machines(world, faults, dice):
    for name in (name for site in SITES for name in front(site, dice.randrange(SHARDS))):
        world.kill(name, silently=True)
    site, cell = SITES[SEED % 2], dice.randrange(SHARDS)
    database = [world.storage.sites[site].servers[role][cell] for role in ("rows", "casebook")]
    print(f"  two fronts and {site}'s database {cell} lose power", flush=True)
    with faults.hung(database):
        await asyncio.sleep(12)
        with faults._down(database):
            pass


async def script(world, clients, faults, operator):
    loop, dice, acknowledged, writer = world.loop, world.dice(f"sick {SEED}"), [], ["east"]

    async def write(number):
        key = ("page", f"p{number}") if number % 20 else ("media", f"f{number}")
        name = f"{writer[0]}-web-{key_hash(key) % SHARDS + SHARDS * (number % GUARDS)}"
        try:
            if guard := world.services.get(name):
                await world.ask(name, guard.put(*key, data=b"1", body=BODY), 30)
                acknowledged.append(loop.now)
        except WrongSite:
            writer[0] = "west" if name.startswith("east") else "east"
            await asyncio.sleep(0.02)
            await write(number)
        except (GuardError, OSError, Gone):
            pass

    async def load():
        for number in itertools.count():
            tasks.append(asyncio.create_task(write(number)))
            await asyncio.sleep(dice.expovariate(RATE))

    def step(run, name, *args, usual=Run.step, **more):
        if turn == 0 and name in STEP:
            STEP.clear()
            faults.begin(lose_machines(world, faults, dice))
        return usual(run, name, *args, **more)

    turn, Run.step, turns = 0, step, 3 if STEP else 6
    await asyncio.sleep(4)
    tasks = [*starve(world, dice), asyncio.create_task(load())]
    await asyncio.sleep(3)
    for turn in range(turns):  # noqa: B007
        began = loop.now
        switch = await operator.order(Switch(world.peer_of(world.state().writer)), 400)
        took = loop.now - began
        await asyncio.sleep(2 + dice.random())
        gap = max(b - a for a, b in itertools.pairwise(acknowledged) if b > began)
        steps = ", ".join(f"{step.name} {step.seconds:.2f}" for step in switch.steps)
        why = "" if switch.outcome == "done" else f" {switch.reason}"
        print(f"{switch.outcome} in {took:.1f} s: gap {gap:.2f}; {steps}.{why}", flush=True)
    os._exit(0)


counts = {"shards": SHARDS, "auditors": SHARDS, "caches": SHARDS, "web_processes": GUARDS * SHARDS}
layout = Layout(**counts, scribes=2, controllers=2, relays=2, carry_bytes=ALL * CARRIED)
with contextlib.suppress(RuntimeError):  # The script ends its process, or the simulator would check every key.
    run_script(script, layout, 0)
