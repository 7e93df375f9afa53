"""How soon a spare replaces a scribe that is killed, frozen or slow, and that it leaves a healthy one alone."""

import asyncio
from functools import partial
from itertools import pairwise

import pytest

from siteswitch.protocol.messages.scribes import NoteTables
from siteswitch.protocol.operations import Failover
from siteswitch.scribe import office
from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.clients import FILES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

SPARE = Layout(scribes=2)


async def stutter(world, name, stopped_s, running_s):
    while True:
        world.loop.pause(world.process(name))
        try:
            await asyncio.sleep(stopped_s)
        finally:
            world.loop.resume(world.process(name))
        await asyncio.sleep(running_s)


async def write_for(seconds, clients):
    writes = []
    for turn in range(20 * seconds):
        writes.append(asyncio.create_task(clients.write(clients.new_put(FILES[turn % len(FILES)]), "east")))
        await asyncio.sleep(0.05)
    attempts = await asyncio.gather(*writes)
    assert {attempt.outcome for attempt in attempts} == {"acknowledged"}
    assert max(attempt.end - attempt.start for attempt in attempts) < 2
    return max(later - earlier for earlier, later in pairwise(sorted(attempt.end for attempt in attempts)))


async def lose_the_scribe(fault, most_s, world, clients, faults, operator):
    await asyncio.sleep(6)
    scribe, writing = world.state().scribe, asyncio.create_task(write_for(4, clients))
    await asyncio.sleep(1)
    if fault == "kill":
        world.kill(scribe)
    else:
        stuttering = asyncio.create_task(stutter(world, scribe, 0.45 if fault == "slow" else 60, 0.05))
    assert await writing < most_s
    assert world.state().scribe != scribe
    world.start(scribe) if fault == "kill" else stuttering.cancel()


@pytest.mark.parametrize("relays", [0, 1])
@pytest.mark.parametrize(("fault", "most_s"), [("kill", 1), ("freeze", 1.5), ("slow", 1)])
def test_a_spare_replaces_it_and_no_write_fails(fault, most_s, relays):
    assert run_script(partial(lose_the_scribe, fault, most_s), Layout(scribes=2, relays=relays)).offences == []


def test_a_commit_does_not_wait_for_the_frozen_scribe_while_the_spare_takes_up_the_open_intents(monkeypatch):
    async def take_up_slowly(*arguments, take_up=office.take_up):
        await asyncio.sleep(0.1)
        await take_up(*arguments)

    monkeypatch.setattr(office, "take_up", take_up_slowly)
    assert run_script(partial(lose_the_scribe, "freeze", 1.5), SPARE).offences == []


async def crawl(wait_s, world, clients, faults, operator):
    await asyncio.sleep(6 + wait_s)
    stuttering = asyncio.create_task(stutter(world, scribe := world.state().scribe, 0.45, 0.05))
    await asyncio.sleep(2)
    assert world.state().scribe != scribe
    stuttering.cancel()


@pytest.mark.parametrize("wait_s", [0.01, 0.04, 0.07])
def test_a_slow_one_is_replaced_wherever_the_spares_calls_fall_in_its_stops(wait_s):
    assert run_script(partial(crawl, wait_s), SPARE).offences == []


async def disturb(how, world, clients, faults, operator):
    await asyncio.sleep(6)
    epoch, send = world.state().epoch, world.links.send

    def apart(source, target, *rest):
        if not ("scribe" in source.name and "scribe" in target.name):
            send(source, target, *rest)

    world.links.send = send if how else apart
    stuttering = asyncio.create_task(stutter(world, *how) if how else asyncio.sleep(0))
    await asyncio.sleep(12)
    stuttering.cancel()
    world.links.send = send
    assert world.state().epoch == epoch


@pytest.mark.parametrize(
    "how", [("east-scribe-0", 0.3, 0.43), ("east-scribe-1", 0.95, 0.05), None], ids=["pauses", "a slow spare", "a cut"]
)
def test_a_scribe_that_works_stays_in_office(how):
    assert run_script(partial(disturb, how), SPARE).offences == []


async def fail_over_beside_a_slow_scribe(wait_s, world, clients, faults, operator):
    stuttering = asyncio.create_task(stutter(world, "west-scribe-0", 0.45, 0.05))
    await asyncio.sleep(wait_s)
    assert (await operator.order(Failover("west"))).outcome == "done"
    assert (world.state().scribe, world.state().cause) == ("west-scribe-1", "failover")
    stuttering.cancel()


@pytest.mark.parametrize("wait_s", [3, 3.25])
def test_a_failover_passes_over_a_slow_scribe(wait_s):
    assert run_script(partial(fail_over_beside_a_slow_scribe, wait_s), SPARE).offences == []


async def lose_the_database(cut_off, in_office, world, clients, faults, operator):
    async def refuse(label):
        if label.startswith("rows.") and world.loop.current.name in cut_off:
            raise StoreError("no route to it")

    await asyncio.sleep(6)
    epoch, world.storage.weather.hold = world.state().epoch, refuse
    await asyncio.sleep(25)
    assert world.state().scribe == in_office
    world.storage.weather.hold = None
    await asyncio.sleep(12)
    assert world.state().scribe == in_office
    assert (world.state().epoch == epoch) == (in_office == "east-scribe-0")


@pytest.mark.parametrize(
    ("cut_off", "in_office"),
    [(["east-scribe-0"], "east-scribe-1"), (["east-scribe-0", "east-scribe-1"], "east-scribe-0")],
    ids=["one", "both"],
)
def test_one_that_cannot_reach_its_database_gives_way_only_to_a_spare_that_can(cut_off, in_office):
    assert run_script(partial(lose_the_database, cut_off, in_office), SPARE).offences == []


async def lose_the_tables_with_no_spare(world, clients, faults, operator):
    async def refuse(label):
        if label.startswith("rows.") and world.loop.current.name == "east-scribe-0":
            raise StoreError("no route to it")

    async def seen():
        status = await world.ask("east-controller-0", world.services["east-controller-0"].status(), 5)
        return status.writes, bool(await world.ask("east-web-0", world.services["east-web-0"].problems("write"), 10))

    await asyncio.sleep(3)
    await world.ask("east-scribe-0", world.services["east-scribe-0"].handle(NoteTables("east", generation=1)), 5)
    await asyncio.sleep(8)
    world.storage.weather.hold = refuse
    await asyncio.sleep(6)
    assert await seen() == ("down", True)
    world.storage.weather.hold = None
    await asyncio.sleep(3)
    assert await seen() == ("up", False)


def test_status_and_the_guards_say_that_a_scribe_without_its_adopted_tables_takes_no_writes():
    assert run_script(lose_the_tables_with_no_spare, Layout()).offences == []
