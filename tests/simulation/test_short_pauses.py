"""A process or a store that stands still for a second, as on a crowded machine, costs a command only time."""

import asyncio
from functools import partial

import pytest
from steps import FILE, holds, until, write

from siteswitch.protocol.operations import Failover, Switch
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


def pause(world, process, seconds):
    world.loop.pause(process)
    world.loop.call_later(seconds, world.loop.resume, process)


async def move_to_a_paused_scribe(order, world, clients, faults, operator):
    await asyncio.sleep(5)
    pause(world, world.process("west-scribe-0"), 10)
    refusal = await operator.order(order)
    assert refusal.outcome == "refused"
    assert refusal.reason.removeprefix("west cannot take over. west: ").startswith("No scribe at west answers")
    await asyncio.sleep(10)
    pause(world, world.process("west-scribe-0"), 1.5)
    assert (await operator.order(order)).outcome == "done"


@pytest.mark.parametrize("order", [Switch("west"), Failover("west")], ids=["switch", "failover"])
def test_a_move_waits_a_moment_for_the_sites_only_scribe(order):
    assert run_script(partial(move_to_a_paused_scribe, order), Layout()).offences == []


async def restart_two_keepers_in_a_pause(world, clients, faults, operator):
    """Returns whether the old site writes again within the limit, while the standby's keeper stands still."""
    await asyncio.sleep(5)
    yielded, restarted = [], ("east-keeper-0", "witness-keeper-0")
    world.events.tripwires["Yield"] = lambda: yielded.append(True)
    order = asyncio.create_task(operator.order(Switch("west", max_pause_s=10)))
    await until(lambda: yielded)
    await asyncio.sleep(0.05)
    world.loop.pause(frozen := world.process("west-keeper-0"))
    for name in ("west-scribe-0", *restarted):
        world.kill(name)
    await asyncio.sleep(3)
    for name in restarted:
        world.start(name)
    await asyncio.sleep(7)
    has_reopened = (await clients.write(clients.new_put(FILE), "east")).outcome == "acknowledged"
    world.loop.resume(frozen)
    world.start("west-scribe-0")
    await order
    await asyncio.sleep(10)
    await write(clients)
    return has_reopened


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/restarted-keepers-hold-up-an-abort.md")
def test_a_switch_aborts_within_its_limit_though_two_keepers_restart_and_the_third_is_silent():
    assert holds(restart_two_keepers_in_a_pause, Layout())


async def status_with_a_paused_database(world, clients, faults, operator):
    async def findings_and_seconds():
        start, name = world.loop.now, "east-controller-0"
        return (await world.ask(name, world.services[name].status(), 30)).open_findings, world.loop.now - start

    servers = world.storage.sites["east"].servers
    database = [*servers["rows"], *servers["casebook"]]
    await asyncio.sleep(5)
    for server in database:
        pause(world, server.process, 1)
    assert (await findings_and_seconds())[0] == 0
    await asyncio.sleep(5)
    with faults.hung(database):
        await asyncio.sleep(3)
        findings, seconds = await findings_and_seconds()
        assert findings is None and seconds < 0.5


def test_status_waits_for_a_slow_database_and_not_for_a_silent_one():
    assert run_script(status_with_a_paused_database, Layout()).offences == []
