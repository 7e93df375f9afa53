"""A switch opens writes before the carried bodies are in their stores. Each safeguard is shown to be needed."""

import asyncio
from contextlib import contextmanager
from functools import partial
from unittest import mock

import msgspec
import pytest
from steps import FILE, PAGE, holds, until, write

from siteswitch.guard.read import transit
from siteswitch.journal import depot
from siteswitch.operations import switch
from siteswitch.protocol import owed
from siteswitch.protocol.horizon import Horizon
from siteswitch.protocol.journal import Carriage, Intent
from siteswitch.protocol.messages.moves import Amount
from siteswitch.protocol.moves import Approach
from siteswitch.protocol.operations import BODIES, Failover, Switch
from siteswitch.recovery import drain
from siteswitch.replication.follower import LaneApplier
from siteswitch.scrub import mender
from siteswitch_lab.simulation.clients import FILES
from siteswitch_lab.simulation.layout import MIXED, Layout
from siteswitch_lab.simulation.run import run_script

LAYOUT = Layout(carry_bytes=MIXED, controllers=2)


@contextmanager
def slow_uploads(world, seconds):
    """At west. Its trial writes and its watermarks are as quick as ever."""
    [server] = world.storage.sites["west"].servers["blobs"]
    remote = type(world.storage.connect("west").rows[0])
    usual, ended = remote._call, asyncio.Event()

    async def call(self, label, method, args, options):
        if self._server is server and label == "blobs.put" and args[0][0] == FILE:
            began = world.loop.now
            while not ended.is_set() and world.loop.now < began + seconds:
                await asyncio.sleep(0.05)
        return await usual(self, label, method, args, options)

    remote._call = call  # The script has a process of its own.
    try:
        yield
    finally:
        ended.set()


async def open_with_a_late_file(world, clients, operator, padding=0):
    """A file, and a page that lists it, are written just before the fence. Returns once west takes writes."""
    usual, versions = world.network.call, []

    async def put():
        versions.append(await write(clients, FILE, padding=padding))
        await write(clients, PAGE, links=(FILE,), padding=0)

    async def call(node, message, timeout_s):
        if type(message).__name__ == "Yield" and not versions:
            await world.loop.start(world.loop.outside, put())
        return await usual(node, message, timeout_s)

    await asyncio.sleep(4)
    await write(clients, PAGE, padding=0)
    world.network.call = call
    order = asyncio.create_task(operator.order(Switch("west"), 120))
    await until(lambda: operator.writer == "west")
    return order, (FILE, versions[0])


def files_at(world, site):
    return world.storage.sites[site].bodies["blobs"].objects


async def pause_for_a_slow_store(padding, world, clients, faults, operator):
    with slow_uploads(world, 4):
        order, file = await open_with_a_late_file(world, clients, operator, padding)
        is_owed, ended = file not in files_at(world, "west"), await order
    assert ended.outcome == "done", ended.reason
    assert is_owed == (ended.write_pause_seconds < 1)
    return is_owed


def test_writes_do_not_wait_for_a_carried_body():
    assert holds(partial(pause_for_a_slow_store, 0), LAYOUT)


def test_writes_wait_for_a_bare_body():
    assert not holds(partial(pause_for_a_slow_store, MIXED), LAYOUT)


def test_nothing_is_owed_before_an_upgrade_has_finished(monkeypatch):
    monkeypatch.setattr(owed, "_FROM_LEVEL", 3)
    assert not holds(partial(pause_for_a_slow_store, 0), LAYOUT)


@pytest.mark.parametrize(
    "changes",
    [{"carriage": Carriage.SENT}, {"carriage": Carriage.APPLIED}, {"forwarded": True}, {"key": ("bucket", "a")}],
    ids=str,
)
def test_only_a_body_in_a_safe_parcel_and_under_its_own_name_is_owed(changes):
    put = Intent(FILE, carriage=Carriage.CARRIED)
    assert owed.may_owe(put, {"bucket"})
    assert not owed.may_owe(msgspec.structs.replace(put, **changes), {"bucket"})


async def pause_for_slow_looks(world, clients, faults, operator):
    [server] = world.storage.sites["west"].servers["blobs"]
    remote = type(world.storage.connect("west").rows[0])
    usual = remote._call

    async def call(self, *arguments):
        await asyncio.sleep(0.8 * (self._server is server))
        return await usual(self, *arguments)

    await asyncio.sleep(4)
    remote._call = call
    ended = await operator.order(Switch("west"))
    remote._call = usual
    assert ended.outcome == "done", ended.reason
    return ended.write_pause_seconds < 0.4


def test_writes_do_not_wait_for_a_look_at_a_slow_store():
    assert holds(pause_for_slow_looks, LAYOUT)


async def end_only_with_the_body(loses_controller, world, clients, faults, operator):
    with slow_uploads(world, 9):
        order, file = await open_with_a_late_file(world, clients, operator)
        if loses_controller:
            record = await world.storage.sites["west"].casebook.operation("op1")
            world.kill(record.controller)
        ended = await order
        assert ended.outcome == "done", ended.reason
        is_whole = file in files_at(world, "west")
    if loses_controller:
        world.start(record.controller)
    return is_whole


async def read_what_is_owed(world, clients, faults, operator):
    with slow_uploads(world, 2):
        order, file = await open_with_a_late_file(world, clients, operator)
        await asyncio.sleep(0.2)
        assert file not in files_at(world, "west")
        reads = await asyncio.gather(*(clients.read(key, "west") for key in (FILE, PAGE)))
        await order
    return [read.outcome for read in reads] == ["found", "found"]


async def take_no_debt_for_damage(world, clients, faults, operator):
    with slow_uploads(world, 6):
        order, _ = await open_with_a_late_file(world, clients, operator)
        await asyncio.sleep(0.2)
        await clients.read(FILE, "west")
        await order
        await asyncio.sleep(10)
    return not world.storage.sites["west"].findings()


async def lose_the_old_site(world, clients, faults, operator):
    """Only the parcel can then give the body, long after the drain that owed it has gone."""
    with slow_uploads(world, 1000):
        order, file = await open_with_a_late_file(world, clients, operator)
        await asyncio.sleep(2)
        for name in world.named("west", "auditor") + world.named("west", "controller"):
            await faults.kill(name)
        await asyncio.sleep(5)
        is_kept = any(file[1] in disk.shelf.parcels for name, disk in world.disks.items() if "east" not in name)
        losing = faults.stopped("east")
        losing.__enter__()
    await asyncio.sleep(15)
    is_whole = file in files_at(world, "west")
    losing.__exit__(None, None, None)
    await order
    return is_kept and is_whole


async def expect(script, *cast):
    assert await script(*cast)


def prove_nothing(patch):
    patch.setattr(switch, "await_bodies", lambda *_: asyncio.sleep(0, ""))


def vouch_for_every_epoch(patch):
    async def supply(self, store, writes, batch, usual=LaneApplier._supply):
        is_writer = self._site.journal.state.writer == self._site.name
        await usual(self, store, [] if is_writer and store != "rows" else writes, batch)

    patch.setattr(LaneApplier, "_supply", supply)


def erase_once_settled(patch):
    patch.setattr(depot, "horizon", lambda state, _: Horizon(parcels=state.settled))


SAFEGUARDS = {
    "done waits": (partial(end_only_with_the_body, False), prove_nothing),
    "a successor waits": (partial(end_only_with_the_body, True), prove_nothing),
    "readers wait": (read_what_is_owed, lambda p: p.setattr(transit, "may_be_owed", lambda *_: False)),
    "it is no damage": (take_no_debt_for_damage, lambda p: p.setattr(mender, "may_be_owed", lambda *_: False)),
    "no watermark passes it": (lose_the_old_site, vouch_for_every_epoch),
    "its parcel is kept": (lose_the_old_site, erase_once_settled),
}


@pytest.mark.parametrize("name", SAFEGUARDS)
def test_each_safeguard_holds_and_is_needed(monkeypatch, name):
    script, take_out = SAFEGUARDS[name]
    assert run_script(partial(expect, script), LAYOUT).offences == []
    take_out(monkeypatch)
    assert not holds(script, LAYOUT)


async def go_back(is_dead, world, clients, faults, operator):
    with slow_uploads(world, 1000):
        order, file = await open_with_a_late_file(world, clients, operator)
        assert file not in files_at(world, "west")
        with faults._down(world.storage.sites["west"].servers["blobs"] * is_dead):
            page = await write(clients, PAGE, "west", padding=0)
            ended = await order
            assert (ended.outcome, operator.writer) == ("aborted", "east"), ended.reason
            reads = [await clients.read(key, "east") for key in (FILE, PAGE)]
            assert [read.found.version for read in reads] == [file[1], page]


@pytest.mark.parametrize("is_dead", [True, False], ids=["the store dies", "the body never comes"])
def test_the_way_back_works_while_a_body_is_owed(is_dead):
    assert run_script(partial(go_back, is_dead), LAYOUT).offences == []


async def lose_the_store_while_copying(world, clients, faults, operator):
    """It has taken every write for a while, and that time is no pause."""
    with slow_uploads(world, 1000):
        order, _ = await open_with_a_late_file(world, clients, operator)
        await asyncio.sleep(8)
        await write(clients, FILES[2], "west", padding=0)
        with faults._down(world.storage.sites["west"].servers["blobs"]):
            died_at = world.loop.now
            await until(lambda: operator.writer == "east")
            refused_s, ended = world.loop.now - died_at, await order
    assert (ended.outcome, ended.has_step(BODIES)) == ("aborted", True), ended.reason
    assert refused_s <= ended.write_pause_seconds < refused_s + 3
    assert refused_s < 14


def test_a_store_that_dies_while_the_last_bodies_are_copied_sends_the_switch_back_with_its_true_pause():
    assert run_script(lose_the_store_while_copying, LAYOUT).offences == []


async def stall_one_cell_beside_a_slow_one(world, clients, faults, operator):
    west, usual = world.storage.sites["west"], drain.Drain.reach

    async def reach(self, version, *, final):
        answer = await usual(self, version, final=final)
        if (self._site.name, self._scope) != ("west", "bodies") or west.rows[self._share.cell] is west.shard(FILE):
            return answer
        await asyncio.sleep(drain.ANSWER_S)
        return msgspec.structs.replace(answer, done=False, verified=Amount(int(world.loop.now), 0))

    with slow_uploads(world, 1000), mock.patch.object(drain.Drain, "reach", reach):
        order, _ = await open_with_a_late_file(world, clients, operator)
        opened_at, ended = world.loop.now, await order
        assert world.loop.now - opened_at < 35
        assert (ended.outcome, operator.writer) == ("aborted", "east"), ended.reason


def test_a_slow_cell_s_gains_buy_no_time_for_one_that_has_stalled():
    assert run_script(stall_one_cell_beside_a_slow_one, Layout(carry_bytes=MIXED, shards=2)).offences == []


async def overtake(move, late_s, before_the_trial, world, clients, faults, operator):
    usual = switch._Switching._release

    async def release(self):
        await usual(self)
        if before_the_trial and self._order.to == "west":
            await until(lambda: not self.observe().moved_here)

    with slow_uploads(world, late_s), mock.patch.object(switch._Switching, "_release", release):
        order, file = await open_with_a_late_file(world, clients, operator)
        await asyncio.sleep(1)
        second = asyncio.create_task(operator.order(move))
        await until(lambda: operator.writer == "east")
        assert file not in files_at(world, "west")
        ended = await order
        outcome = ended.outcome, file in files_at(world, "west")
    assert outcome == (("done", True) if late_s < 30 else ("unknown", False)), ended.reason
    await second


@pytest.mark.parametrize("before_the_trial", [False, True])
@pytest.mark.parametrize(("move", "late_s"), [(Switch("east"), 12), (Switch("east"), 1000), (Failover("east"), 1000)])
def test_an_overtaken_switch_is_done_only_with_every_body(move, late_s, before_the_trial):
    assert run_script(partial(overtake, move, late_s, before_the_trial), LAYOUT).offences == []


async def fail_over_while_owed(to, world, clients, faults, operator):
    with slow_uploads(world, 6):
        order, file = await open_with_a_late_file(world, clients, operator)
        with faults.stopped(world.peer_of(to)):
            assert (await operator.order(Failover(to))).outcome == "done"
            await asyncio.sleep(10)
            assert (await clients.read(FILE, to)).found.version == file[1]
        await order


@pytest.mark.parametrize("to", ["east", "west"])
def test_a_failover_loses_no_owed_body(to):
    assert run_script(partial(fail_over_while_owed, to), LAYOUT).offences == []


async def stall_during_the_drain(world, clients, faults, operator):
    """The store takes the bodies of the first round, and no later one. The rounds are kept going."""

    async def load():
        while True:
            if len((put := clients.new_put(FILE)).body) < MIXED:
                await clients.write(put, "east")

    await asyncio.sleep(4)
    loading, began = asyncio.create_task(load()), world.loop.now
    may_fence = Approach.may_fence
    Approach.may_fence = lambda *args: may_fence(*args) and world.loop.now > began + 12
    order = asyncio.create_task(operator.order(Switch("west", drain_timeout_s=20), 120))
    await asyncio.sleep(3)
    with slow_uploads(world, 1000):
        ended = await order
    loading.cancel()
    assert ended.outcome == "aborted"
    return "op1" not in world.moves()


def test_a_store_that_has_stalled_is_not_opened_on(monkeypatch):
    assert holds(stall_during_the_drain, LAYOUT)
    monkeypatch.setattr(drain, "_OWED_S", 1000)
    assert not holds(stall_during_the_drain, LAYOUT)
