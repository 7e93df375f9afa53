"""What writes wait for in a switch and in a failover, in simulated time. A round trip takes about 85 ms."""

import asyncio
import itertools
from dataclasses import replace
from functools import partial

import pytest
from steps import until, write

from siteswitch.guard import Payload, WrongSite
from siteswitch.protocol.keys import key_hash
from siteswitch.protocol.operations import Failover, Switch
from siteswitch.recovery import worker
from siteswitch.scribe.queues import Queues
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.layout import ALL, Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.world import Gone

CARRYING, CROWDED = Layout(carry_bytes=ALL), Layout(carry_bytes=ALL, web_processes=6)


class Load:
    """Small puts of new keys, which follow a redirect."""

    def __init__(self, clients, per_second):
        self._clients, self._writer, self._puts = clients, "east", []
        self._running = asyncio.create_task(self._run(per_second))

    async def _run(self, per_second):
        for number in itertools.count():
            self._puts.append(asyncio.create_task(self._put(self._clients.new_put(("page", f"new-{number}")))))
            await asyncio.sleep(1 / per_second)

    async def _put(self, change):
        first = last = await self._clients.write(change, self._writer)
        while last.refusal is WrongSite:
            self._writer = site = "west" if last.site == "east" else "east"
            await asyncio.sleep(0.04)
            last = await self._clients.write(change, site)
        return replace(last, start=first.start)

    def end(self):
        self._running.cancel()
        return asyncio.gather(*self._puts)


async def switch_under_load(world, clients, faults, operator):
    await asyncio.sleep(4)
    load = Load(clients, 100)
    await asyncio.sleep(0.5)
    assert (await operator.order(Switch("west"))).outcome == "done"
    puts = await load.end()
    assert all(put.outcome == "acknowledged" and put.carried and put.end - put.start < 0.3 for put in puts)
    assert max(later - one for one, later in itertools.pairwise(sorted(put.end for put in puts))) < 0.2


def test_a_switch_pauses_puts_for_about_two_round_trips_and_sends_none_bare():
    assert run_script(switch_under_load, CARRYING).offences == []


def delay_commits(world, seconds):
    """East's guard has each answer from its database that late. Returns when the gate was closed meanwhile."""
    closings = []

    async def hold(label):
        if label == "rows.commit" and world.loop.current.name.startswith("east-web"):
            await asyncio.sleep(seconds / 2)
        elif label == "rows.settle":
            closings.append(world.loop.now)

    world.storage.weather.hold = hold
    return closings


async def switch_past_a_queue(world, clients, faults, operator):
    await asyncio.sleep(4)
    load, epoch = Load(clients, 15), world.state().epoch
    closings = delay_commits(world, 2.5)
    await asyncio.sleep(3)
    switching = asyncio.create_task(operator.order(Switch("west")))
    await asyncio.sleep(4)
    world.events.reach("waited" if world.state().epoch == epoch else "fenced")
    world.events.reach("left open" if not closings else "closed")
    world.storage.weather.hold = None
    assert (await switching).outcome == "done"
    await load.end()


def test_a_switch_waits_for_the_writer_s_queue_and_nothing_closes_the_gate_on_it(monkeypatch):
    outcome = run_script(switch_past_a_queue, CROWDED)
    assert outcome.offences == [] and {"waited", "left open"} <= outcome.reached.keys()
    monkeypatch.setattr(Queues, "longest_s", lambda _: 0)
    assert "fenced" in run_script(switch_past_a_queue, CROWDED).reached
    monkeypatch.undo()
    monkeypatch.setattr(Queues, "is_creeping", lambda *_: False)
    assert "closed" in run_script(switch_past_a_queue, CROWDED).reached


async def lose_a_guard_beside_a_queue(world, clients, faults, operator):
    await asyncio.sleep(4)
    load = Load(clients, 15)
    delay_commits(world, 2)
    await asyncio.sleep(2)
    guard = world.services["east-web-1"]
    world.events.tripwires["blobs.put"] = partial(world.kill, "east-web-1")
    with pytest.raises(Gone):
        await world.ask("east-web-1", guard.put(*FILES[0], body=Payload(b"file")), 1)
    left_at, left = world.loop.now, world.journal_end()
    await until(lambda: world.state().settled >= left)
    assert world.loop.now - left_at < 12
    world.storage.weather.hold = None
    world.start("east-web-1")
    await load.end()


def test_a_dead_guard_s_write_is_settled_though_the_queue_never_ends():
    assert run_script(lose_a_guard_beside_a_queue, CROWDED).offences == []


async def first_put(clients, key):
    while (put := await clients.write(clients.new_put(key), "west")).outcome != "acknowledged":
        await asyncio.sleep(0.005)
    return put


async def fail_over_promptly(after_s, world, clients, faults, operator):
    await asyncio.sleep(4)
    load = Load(clients, 100)
    await asyncio.sleep(0.5)
    with faults.isolated("east"):
        ending = load.end()
        await asyncio.sleep(after_s)
        ordered_at, failing = world.loop.now, asyncio.create_task(operator.order(Failover("west")))
        assert (await first_put(clients, PAGES[0])).end - ordered_at < (0.65 if after_s else 0.8)
        assert (await failing).complete
    await ending


@pytest.mark.parametrize("after_s", [0, 0.3, 5])
def test_puts_are_answered_within_seven_round_trips_of_a_failover_s_order_unless_that_comes_with_the_cut(after_s):
    assert run_script(partial(fail_over_promptly, after_s), CARRYING).offences == []


async def fail_over_with_a_slow_cell(world, clients, faults, operator):
    quick, slow = ([key for key in PAGES if key_hash(key) % 2 == cell] for cell in (0, 1))
    [listed, *_] = (key for key in FILES if key_hash(key) % 2)
    for key in (listed, *slow[:2]):
        await write(clients, key)
    await asyncio.sleep(4)
    usual, reports = worker.CellWorker._do, []

    async def slowly(self, call, tally):
        reports.extend([call.share] if isinstance(call.task, worker.Report) else [])
        await asyncio.sleep(1.5 if isinstance(call.task, worker.Promote) and call.share.cell else 0)
        await usual(self, call, tally)

    worker.CellWorker._do = slowly  # The script has a process of its own.
    with faults.stopped("east"):
        await asyncio.sleep(4)
        ordered_at, failing = world.loop.now, asyncio.create_task(operator.order(Failover("west")))
        assert (await first_put(clients, quick[0])).end - ordered_at < 0.8
        assert world.state().waiting == (1,)
        read, *_ = await asyncio.gather(
            clients.read(slow[0], "west"),
            write(clients, slow[2], "west"),
            write(clients, slow[1], "west", deleted=True),
            write(clients, quick[1], "west", links=(listed,)),
        )
        assert read.found and world.loop.now - ordered_at < 2.3
        assert (await failing).outcome == "done" and len(reports) == len(set(reports))


def test_a_slow_cell_holds_up_only_its_own_reads_and_writes_and_refuses_none():
    assert run_script(fail_over_with_a_slow_cell, Layout(shards=2, caches=2)).offences == []
