"""An auditor that is stopped for 450 ms in every 500 holds up no move, and no watermark."""

import asyncio
from functools import partial

import pytest
from steps import FILE, write

from siteswitch.protocol.operations import Failover, Switch
from siteswitch.replication.trust import body_stores
from siteswitch.runtime import clock
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

CELLS = Layout(shards=2, auditors=3)


async def crawl(world, name):
    while True:
        world.loop.pause(world.process(name))
        try:
            await asyncio.sleep(0.45)
        finally:
            world.loop.resume(world.process(name))
        await asyncio.sleep(0.05)


async def keep_writing(clients, operator, attempts):
    for number in range(10_000):
        change = clients.new_put((("page", "media")[number % 2], f"n{number}"))
        attempts.append(asyncio.create_task(clients.write(change, operator.writer)))
        await asyncio.sleep(0.05)


async def beside_slow_auditors(names, move, world, clients, faults, operator):
    await asyncio.sleep(3)
    work = [keep_writing(clients, operator, attempts := []), *(crawl(world, name) for name in names)]
    tasks = [asyncio.create_task(each) for each in work]
    await asyncio.sleep(4)
    await move(world, faults, operator)
    for task in tasks:
        task.cancel()
    await asyncio.wait([*tasks, *attempts])


async def switch(most_s, world, faults, operator):
    switch = await operator.order(Switch("west"))
    assert switch.outcome == "done" and switch.write_pause_seconds < most_s


async def fail_over(world, faults, operator):
    with faults.lagging("rows", 2):
        await asyncio.sleep(1)
        with faults.stopped("east"):
            failover, began = asyncio.create_task(operator.order(Failover("west"))), world.loop.now
            while not all(rows.tables.writable for rows in world.storage.sites["west"].rows):
                assert world.loop.now - began < 2
                await asyncio.sleep(0.02)
            assert (await failover).outcome == "done"


@pytest.mark.parametrize("name", ["west-auditor-0", "west-auditor-1", "east-auditor-0", "east-auditor-2"])
def test_a_switch_passes_over_a_slow_auditor(name):
    assert run_script(partial(beside_slow_auditors, [name], partial(switch, 0.4)), CELLS).offences == []


def test_a_failover_passes_over_a_slow_auditor():
    assert run_script(partial(beside_slow_auditors, ["west-auditor-0"], fail_over), CELLS).offences == []


def test_a_sites_only_auditor_keeps_its_work_however_slow():
    assert run_script(partial(beside_slow_auditors, ["east-auditor-0"], partial(switch, 5)), Layout()).offences == []


async def on_starved_machines(shares, resting, world, clients, faults, operator):
    def machine_ticks():
        place, _, number = world.loop.current.name.split("-")
        return round(100 * world.loop.now * shares[int(number)] * (place == "west")), round(100 * world.loop.now)

    def idle():
        return [number for number in range(3) if not world.services[f"west-auditor-{number}"]._running]

    clock.machine_ticks = machine_ticks  # The script has a process of its own.
    await asyncio.sleep(36)
    assert idle() == resting
    if resting:  # An idle machine has little stolen.
        shares[0] = 0
    await beside_slow_auditors([], partial(switch, 0.4), world, clients, faults, operator)
    assert idle() == resting
    for name in ("west-auditor-1", "west-auditor-2") if resting else ():
        world.kill(name)
    await asyncio.sleep(4)
    assert world.services["west-auditor-0"]._running
    for name in ("west-auditor-1", "west-auditor-2") if resting else ():
        world.start(name)


@pytest.mark.parametrize(("shares", "resting"), [([0.7, 0.1, 0.1], [0]), ([0.7, 0.5, 0.7], [])])
def test_a_starved_auditor_leaves_its_work_only_to_a_healthy_one_and_only_while_that_answers(shares, resting):
    assert run_script(partial(on_starved_machines, shares, resting), CELLS).offences == []


async def watch_twice(world, clients, faults, operator):
    """The two cannot hear each other, so both watch the store. One's writes of the watermark land late."""
    doubted, send = [], world.links.send
    body_stores.doubt_cell = lambda site, cell: asyncio.sleep(0, doubted.append(cell))  # It has a process of its own.

    def deaf(source, target, *rest):
        if {source.name, target.name} != {"east-auditor-0", "east-auditor-1"}:
            send(source, target, *rest)

    async def wait(label):
        if world.loop.current.name == "east-auditor-0" and label == "blobs.set_beacon":
            await asyncio.sleep(1.5)

    world.links.send, world.storage.weather.hold = deaf, wait
    for _ in range(40):
        await write(clients, FILE)
        await asyncio.sleep(0.5)
    world.links.send, world.storage.weather.hold = send, None
    assert not doubted


def test_one_auditors_late_watermark_is_not_taken_for_a_restore():
    assert run_script(watch_twice, Layout(auditors=2)).offences == []


async def leave_the_duties(world, clients, faults, operator):
    await asyncio.sleep(3)
    auditor, crawling = world.services["west-auditor-0"], asyncio.create_task(crawl(world, "west-auditor-0"))
    await asyncio.sleep(6)
    assert not auditor._running
    crawling.cancel()
    await asyncio.sleep(3)
    assert auditor._running


def test_it_leaves_its_duties_to_the_next_until_it_is_well(monkeypatch):
    monkeypatch.setattr(clock, "processor_s", lambda: 0)
    assert run_script(leave_the_duties, Layout(auditors=2)).offences == []
