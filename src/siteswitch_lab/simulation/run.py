"""Runs seeds, each in a process of its own, since a run takes over the clock and ends without tidying up."""

import asyncio
import gc
import hashlib
import logging
import multiprocessing
import random
import sys
import time
import warnings
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import partial

from siteswitch.protocol.journal import LANES
from siteswitch.protocol.operations import Rejoin
from siteswitch.protocol.versions import ORIGIN
from siteswitch.runtime import clock
from siteswitch_lab.plan import Way
from siteswitch_lab.simulation import armed, bursts, newcomers, paths
from siteswitch_lab.simulation.application import run_application
from siteswitch_lab.simulation.clients import Clients
from siteswitch_lab.simulation.custody import Custody
from siteswitch_lab.simulation.detours import DETOURS
from siteswitch_lab.simulation.events import Events
from siteswitch_lab.simulation.faults import Faults
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.loop import Livelock, VirtualLoop
from siteswitch_lab.simulation.operator import Operator
from siteswitch_lab.simulation.pauses import PauseWatch
from siteswitch_lab.simulation.promises import Promises
from siteswitch_lab.simulation.recovery import Stuck, recover
from siteswitch_lab.simulation.second_faults import strike_a_repair
from siteswitch_lab.simulation.sequences import SEQUENCES, Stage
from siteswitch_lab.simulation.servers import at_once
from siteswitch_lab.simulation.world import World

LOSS_PATH = range(200)
"""These seeds repair at once only when asked, so that each rejoin meets the whole loss."""
_STORM_SECONDS = 25.0
Script = Callable[[World, Clients, Faults, Operator], Awaitable[None]]
"""What happens between a clean start and the recovery."""
_kept: list[object] = []
"""Finalizing a run's coroutines would run their `finally` blocks, with no loop to run them on."""


@dataclass(frozen=True)
class Outcome:
    seed: int
    offences: list[tuple[str, str]]
    """The promise, and how it was broken."""
    reached: Counter[str]
    simulated_seconds: float
    fingerprint: str
    """Of every answer and its time. Two runs of one seed have the same."""


async def storm(
    world: World, clients: Clients, faults: Faults, operator: Operator, lose_data: bool = False, repair: bool = False
) -> None:
    faults.draw_menu(lose_data)
    world.events.say(f"stores lose data: {faults.loses_data}")
    operator.repairs_at_once = repair or (world.seed not in LOSS_PATH and world.dice("early repair").random() < 0.5)
    background = [asyncio.create_task(work) for work in (clients.run(), faults.run(), run_application(world))]
    if world.layout.newcomers:
        background.append(asyncio.create_task(newcomers.trade_seats(world, faults, operator)))
    dice, end = world.dice("detours"), world.loop.now + _STORM_SECONDS
    if dice.random() < 0.25:
        await operator.work_until(world.loop.now + dice.choice([0, 8]) * dice.random())
        [detour] = dice.choices(list(DETOURS), list(DETOURS.values()))
        world.events.reach(f"detour: {detour.__name__}")
        await detour(world, clients, faults, operator)
    elif (dice := world.dice("sequences")).random() < 0.15:
        sequence = dice.choice(SEQUENCES)
        world.events.reach(f"sequence: {sequence.__name__}")
        await sequence(Stage(world, clients, faults, operator))
    await operator.work_until(end)
    if world.dice("second faults").random() < 0.25:
        await operator.order(Rejoin(operator.standby), 15)
        await strike_a_repair(Stage(world, clients, faults, operator))
    for task in background:
        task.cancel()


def run_seeds(
    seeds: Iterable[int],
    jobs: int = 1,
    verbosity: int = 0,
    lose_data: bool = False,
    carry_bytes: int = 0,
    repair: bool = False,
    replication: Way = "stores",
    with_newcomers: bool = False,
) -> Iterator[Outcome]:
    """Each seed draws its layout and its storm. The outcomes come in the order of the seeds."""
    script = partial(storm, lose_data=lose_data, repair=repair)
    with multiprocessing.get_context("fork").Pool(jobs, maxtasksperchild=1) as pool:
        yield from pool.imap(partial(_run_storm, script, verbosity, carry_bytes, replication, with_newcomers), seeds)


def _run_storm(
    script: Script, verbosity: int, carry_bytes: int, replication: Way, with_newcomers: bool, seed: int
) -> Outcome:
    layout = replace(Layout.draw(random.Random(f"{seed} layout")), carry_bytes=carry_bytes, replication=replication)
    layout = replace(layout, newcomers=with_newcomers)
    if carry_bytes:
        layout = replace(layout, acknowledge_early=not 40 <= seed % 100 < 60)
    return _run(layout, script, verbosity, seed)


def run_bursts(
    seeds: Iterable[int], jobs: int = 1, verbosity: int = 0, carry_bytes: int = 0, replication: Way = "stores"
) -> Iterator[Outcome]:
    """As `run_seeds`, with the storm of `bursts.py`."""
    with multiprocessing.get_context("fork").Pool(jobs, maxtasksperchild=1) as pool:
        yield from pool.imap(partial(_run_bursts, verbosity, carry_bytes, replication), seeds)


def _run_bursts(verbosity: int, carry_bytes: int, replication: Way, seed: int) -> Outcome:
    return _run(replace(bursts.draw_layout(seed, carry_bytes), replication=replication), bursts.storm, verbosity, seed)


def run_armed(seeds: Iterable[int], jobs: int = 1, verbosity: int = 0, carry_bytes: int = 0) -> Iterator[Outcome]:
    """As `run_seeds`, with the storm of `armed.py`."""
    with multiprocessing.get_context("fork").Pool(jobs, maxtasksperchild=1) as pool:
        yield from pool.imap(partial(_run_armed, verbosity, carry_bytes), seeds)


def _run_armed(verbosity: int, carry_bytes: int, seed: int) -> Outcome:
    layout = replace(Layout.draw(random.Random(f"{seed} layout")), witness=True, carry_bytes=carry_bytes)
    return _run(layout, armed.storm, verbosity, seed)


def run_script(script: Script, layout: Layout, verbosity: int = 1) -> Outcome:
    """The process is forked, so it inherits whatever a test has patched."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool:
        return pool.submit(_run, layout, script, verbosity, 0).result()


def _run(layout: Layout | None, script: Script, verbosity: int, seed: int) -> Outcome:
    loop = VirtualLoop()
    events = Events(loop, verbosity)
    paths.count_endings(events)
    gc.disable()
    warnings.simplefilter("ignore", RuntimeWarning)  # Killed processes leave coroutines that never began.
    logging.basicConfig(level=logging.INFO, handlers=[events], force=True)
    sys.set_asyncgen_hooks(finalizer=lambda generator: _kept.append(loop.create_task(generator.aclose())))
    clock.now, clock.processor_s, time.time = loop.time, lambda: 0.0, lambda: loop.now
    clock.machine_ticks = lambda: (0, 0)
    story = _story(loop, events, seed, layout, script)
    _kept.append(loop)
    try:
        fingerprint = loop.run(story)
    except Livelock as error:
        fingerprint = ""
        events.offend("progress", str(error))
    sys.stdout.flush()
    return Outcome(seed, events.offences, events.reached, loop.now, fingerprint)


async def _story(loop: VirtualLoop, events: Events, seed: int, layout: Layout | None, script: Script) -> str:
    world = World(loop, events, seed, layout)
    clients, faults = Clients(world), Faults(world)
    operator = Operator(world, faults)
    custody = Custody(world, clients.record, operator.commands)
    events.say(str(world.layout))
    _install(world)
    for name in world.nodes:
        world.start(name)
    pauses = PauseWatch(world, operator.commands)
    _kept.append(asyncio.create_task(pauses.run()))
    await asyncio.sleep(1.5)
    await script(world, clients, faults, operator)
    await faults.finish()
    await clients.finish()
    events.say("the faults are over")
    try:
        await recover(world, operator, clients, faults)
        if world.layout.newcomers:
            await newcomers.finish_moving(world, operator, clients, faults)
    except Stuck as stuck:
        if not faults.beyond_repair():
            events.offend("progress", str(stuck))
    for promise, why in (*Promises(world, clients.record, operator.commands, faults).offences(), *custody.offences()):
        events.offend(promise, why)
    for why in pauses.outages(clients.record.attempts):
        events.offend("planned_switch", why)
    paths.count_repairs(world, operator.writer)
    answers = [(a.end, a.outcome, a.version) for a in clients.record.attempts], [r.end for r in clients.record.reads]
    return hashlib.sha256(repr((answers, loop.steps)).encode()).hexdigest()[:16]


def _install(world: World) -> None:
    """As the lab leaves the stores after loading nothing."""
    for site in world.members.values():
        for rows in site.rows:
            at_once(rows.install(world.config.slices))
            for lane in LANES:
                at_once(rows.advance(lane, None, 0, ORIGIN))
        for bodies in site.bodies.values():
            at_once(bodies.set_beacon(ORIGIN))
