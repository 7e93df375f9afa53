"""A client sees its own write after any move, though no put waits for the old writer's read leases."""

import asyncio
import contextlib
from dataclasses import replace
from functools import partial
from unittest import mock

import pytest
from steps import PAGE, holds, until, write

from siteswitch.guard import Unavailable
from siteswitch.guard.leadership import Leadership
from siteswitch.network.calls import Unreachable
from siteswitch.protocol import leadership
from siteswitch.protocol.leadership import LEAD_S, LeaderLease
from siteswitch.protocol.leases import LEASE_S
from siteswitch.protocol.messages.keepers import Append, AwaitCleared, Peek
from siteswitch.protocol.messages.scribes import Lead
from siteswitch.protocol.operations import Failover, Switch
from siteswitch.protocol.versions import epoch_of
from siteswitch.runtime import clock
from siteswitch.scribe.office import Office
from siteswitch_lab.simulation.application import transact
from siteswitch_lab.simulation.clients import MARKS
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

OLD, NEW = "east-web-0", "west-web-0"


def claims_to_write(world):
    with mock.patch.object(world.loop, "current", world.process(OLD)):  # By that process's own clock.
        return world.services[OLD].writable()


def deaf(world):
    """No renewal of its read lease reaches the old site's process."""
    return mock.patch.object(world.services[OLD]._lease.holder, "accept", side_effect=Unreachable("it is lost"))


async def answers(world, name, wrote_in=0):
    with contextlib.suppress(Unavailable):
        await world.ask(name, world.services[name].expect_writer(wrote_in), 10)
        return True
    return False


async def first_put(clients):
    while (put := await clients.write(clients.new_put(PAGE), "west")).outcome != "acknowledged":
        await asyncio.sleep(0.005)
    return put


async def read_back(world, clients, put, mark):
    assert claims_to_write(world)
    await clients.read_back(put, OLD, mark)
    assert (await clients.read_back(put, NEW, mark)).found.version == put.version


@contextlib.asynccontextmanager
async def prompt_failover(world, faults, operator):
    """The old site is cut off from the other places, and not from its clients. Its guard has the leader lease."""
    await asyncio.sleep(4)
    assert await answers(world, OLD)
    with faults.isolated("east"):
        failing = asyncio.create_task(operator.order(Failover("west")))
        yield
        assert (await failing).outcome == "done"


async def read_after_a_failover(mark, world, clients, faults, operator):
    async with prompt_failover(world, faults, operator):
        await read_back(world, clients, await first_put(clients), mark)


async def delete_after_a_failover(world, clients, faults, operator):
    async with prompt_failover(world, faults, operator):
        await first_put(clients)
        await clients.write(replace(clients.new_put(PAGE), deleted=True), "east")


async def read_after_a_switch(mark, world, clients, faults, operator):
    """The process has just borrowed the leader lease."""
    await asyncio.sleep(4)
    switching = asyncio.create_task(operator.order(Switch("west")))
    await until(lambda: world.services["west-scribe-0"]._heir)
    assert await answers(world, OLD)
    await until(lambda: world.services["west-scribe-0"]._heir.fenced_at)
    with deaf(world):
        await until(lambda: world.state().writer == "west")
        with faults.lagging("rows", 1):
            await read_back(world, clients, await first_put(clients), mark)
    assert (await switching).outcome == "done"


async def read_after_a_switch_that_a_frozen_process_missed(mark, world, clients, faults, operator):
    await asyncio.sleep(4)
    switching = asyncio.create_task(operator.order(Switch("west")))
    # Frozen any sooner, it would hold up the switch's roll call, and no longer take itself for the writer on waking.
    world.events.tripwires["Inherit"] = lambda: world.loop.pause(world.process(OLD))
    await until(lambda: world.state().writer == "west")
    with faults.lagging("rows", 1), deaf(world):  # The read comes before the news.
        put = await first_put(clients)
        world.loop.resume(world.process(OLD))
        await read_back(world, clients, put, mark)
    assert (await switching).outcome == "done"


async def read_after_a_switch_that_began_beside_a_frozen_process(mark, world, clients, faults, operator):
    await asyncio.sleep(4)
    world.loop.pause(world.process(OLD))
    switching = asyncio.create_task(operator.order(Switch("west")))
    await until(lambda: world.state().writer == "west")
    with faults.lagging("rows", 1), deaf(world):
        put = await first_put(clients)
        world.loop.resume(world.process(OLD))
        await clients.read_back(put, OLD, mark)
        assert (await clients.read_back(put, NEW, mark)).found.version == put.version
    assert (await switching).outcome == "done"


@contextlib.asynccontextmanager
async def cut_off_at_the_opening(place, world, faults, operator):
    """Yields the switch, once the heir has sent its opening."""

    async def cut_first(node, message, timeout_s, call=world.network.call):
        if isinstance(message, Append) and message.epoch > epoch and not cut.is_set():
            outage.enter_context(faults.isolated(place))
            cut.set()
        return await call(node, message, timeout_s)

    await asyncio.sleep(4)
    epoch, cut = world.state().epoch, asyncio.Event()
    with contextlib.ExitStack() as outage, mock.patch.object(world.network, "call", cut_first):
        switching = asyncio.create_task(operator.order(Switch("west")))
        await cut.wait()
        yield switching


async def read_after_a_switch_that_the_old_site_missed(mark, world, clients, faults, operator):
    async with cut_off_at_the_opening("east", world, faults, operator) as switching:
        await read_back(world, clients, await first_put(clients), mark)
    assert (await switching).outcome == "done"


async def read_after_a_switch_whose_opening_was_slow(mark, world, clients, faults, operator):
    scribe, web = world.process("east-scribe-0"), world.process(OLD)
    async with cut_off_at_the_opening("west", world, faults, operator) as switching:
        world.loop.pause(scribe)  # Or it would take the writes back.
        await asyncio.sleep(4)
        world.loop.pause(web)
    with faults.lagging("rows", 1), deaf(world):
        put = await first_put(clients)
        world.loop.resume(web)
        await clients.read_back(put, OLD, mark)
    world.loop.resume(scribe)
    assert (await switching).outcome == "done"


MOVES = [
    read_after_a_failover,
    read_after_a_switch,
    read_after_a_switch_that_a_frozen_process_missed,
    read_after_a_switch_that_began_beside_a_frozen_process,
    read_after_a_switch_whose_opening_was_slow,
    read_after_a_switch_that_the_old_site_missed,
]


@pytest.mark.parametrize("mark", MARKS)
@pytest.mark.parametrize("move", MOVES)
def test_the_old_writer_shows_no_client_less_than_it_has_written(move, mark):
    assert run_script(partial(move, mark), Layout()).offences == []


@pytest.mark.parametrize("relays", [0, 1])
def test_the_old_writer_does_not_tell_a_client_that_its_new_key_is_not_there_to_delete(relays):
    assert run_script(delete_after_a_failover, Layout(relays=relays)).offences == []


async def read_with_an_old_epoch(world, clients, faults, operator):
    wrote_in = epoch_of(await write(clients, PAGE))
    async with prompt_failover(world, faults, operator):
        await first_put(clients)
        return claims_to_write(world) and not await answers(world, OLD, wrote_in)


def test_the_old_writer_answers_no_marked_read_though_its_client_last_wrote_there():
    assert holds(read_with_an_old_epoch, Layout())


def nobody_is_asked(patch):
    patch(Leadership, "is_sure", True)


def the_leader_lease_never_ends(patch):
    patch(LeaderLease, "lend", lambda *_: 0)


def lent_after_yielding(patch):
    patch(Office, "lend", lambda office, _: asyncio.sleep(0, office.term.lease.lend(clock.now())))


def own_keeper_is_enough(patch):
    patch(Leadership, "_ask_the_keepers", lambda _: asyncio.sleep(0, True))


def no_wait_for_the_leader_lease(patch):
    patch(LeaderLease, "follow", lambda *_: None)


def no_recall(patch):
    patch(LeaderLease, "recall", lambda *_: 0)


@pytest.mark.parametrize(
    ("remove", "script"),
    [
        (nobody_is_asked, partial(read_after_a_failover, "epoch")),
        (nobody_is_asked, partial(read_after_a_failover, "no epoch")),
        (nobody_is_asked, partial(read_after_a_failover, "gateway")),
        (nobody_is_asked, delete_after_a_failover),
        (nobody_is_asked, partial(read_after_a_switch_that_a_frozen_process_missed, "epoch")),
        (the_leader_lease_never_ends, partial(read_after_a_failover, "no epoch")),
        (own_keeper_is_enough, partial(read_after_a_failover, "no epoch")),
    ],
)
def test_a_client_misses_its_write_without_each_safeguard(monkeypatch, remove, script):
    remove(monkeypatch.setattr)
    assert "own_writes" in dict(run_script(script, Layout()).offences)


@pytest.mark.parametrize(
    ("remove", "move"),
    [
        (no_wait_for_the_leader_lease, read_after_a_failover),
        (no_recall, read_after_a_switch),
        (lent_after_yielding, read_after_a_switch_that_the_old_site_missed),
    ],
)
def test_a_move_that_is_quicker_than_the_leader_lease_has_to_outlast_it(monkeypatch, remove, move):
    """A longer lease stands in for a shorter link."""
    monkeypatch.setattr(leadership, "LEAD_S", 4 * LEAD_S)
    monkeypatch.setattr(leadership, "_HELD_S", 4 * leadership._HELD_S)
    assert run_script(partial(move, "no epoch"), Layout()).offences == []
    remove(monkeypatch.setattr)
    assert "own_writes" in dict(run_script(partial(move, "no epoch"), Layout()).offences)


async def commit_after_a_failover(world, clients, faults, operator):
    async with prompt_failover(world, faults, operator):
        await until(lambda: world.state().writer == "west" and world.state().promoted)
        assert (await transact(world, NEW, ["row-0"])).outcome == "acknowledged" and claims_to_write(world)
        wrote_in = world.services[NEW].epoch()
        return not any([await answers(world, OLD, wrote_in), await answers(world, OLD)])


def test_a_commit_waits_for_no_read_lease_either_and_the_old_writer_refuses_its_client_s_reads():
    assert holds(commit_after_a_failover, Layout())


def note_calls(world, kinds, caller):
    calls, call = [], world.network.call

    def noting(node, message, timeout_s):
        if world.loop.current.name == caller and isinstance(message, kinds):
            calls.append((node, type(message)))
        return call(node, message, timeout_s)

    world.network.call = noting
    return calls


async def read_at_the_writer(world, clients, faults, operator):
    epoch = epoch_of(await write(clients, PAGE))
    calls, began = note_calls(world, Lead | Peek, OLD), world.loop.now
    assert await answers(world, OLD, epoch) and calls == [("east-scribe-0", Lead)]
    assert await answers(world, OLD, epoch) and len(calls) == 1  # It has the leader lease now.
    for _ in range(100):
        assert await answers(world, OLD) and await answers(world, OLD, epoch + 100)
        await asyncio.sleep(0.01)
    cheap = world.loop.now - began < 1.05 and len(calls) < 10 and {kind for _, kind in calls} == {Lead}
    world.kill("east-scribe-0")
    await asyncio.sleep(LEAD_S)
    without_a_scribe = await answers(world, OLD)
    world.start("east-scribe-0")
    return cheap and without_a_scribe


def test_a_read_that_names_no_epoch_stays_within_the_site_and_needs_no_scribe():
    assert holds(read_at_the_writer, Layout())


async def switch_beside_a_reader(lag_s, most_s, world, clients, faults, operator):
    async def read():
        while await answers(world, OLD):
            await asyncio.sleep(0.01)

    await asyncio.sleep(4)
    reading = asyncio.create_task(read())
    await asyncio.sleep(0.1)
    with faults.lagging("rows", lag_s):
        await write(clients, PAGE)
        ended = await operator.order(Switch("west"))
    reading.cancel()
    assert ended.outcome == "done" and ended.write_pause_seconds < most_s


@pytest.mark.parametrize(("lag_s", "most_s"), [(0, 0.15), (0.8, 1 + LEAD_S)], ids=["quick rounds", "slow rounds"])
def test_a_loan_of_the_leader_lease_stops_no_switch(monkeypatch, lag_s, most_s):
    monkeypatch.setattr(leadership, "_SWITCHING_S", LEAD_S + 0.05)  # A slow round outlasts it.
    assert run_script(partial(switch_beside_a_reader, lag_s, most_s), Layout()).offences == []


async def delete_throughout_a_failover(world, clients, faults, operator):
    guard, names = world.services[NEW], [str(number) for number in range(200)]
    await asyncio.gather(*(world.ask(OLD, world.services[OLD].put("page", name), 10) for name in names))
    async with prompt_failover(world, faults, operator):
        cut_at, deletes = world.loop.now, []
        await first_put(clients)
        calls = note_calls(world, AwaitCleared, NEW)
        while world.loop.now < cut_at + LEASE_S - 0.4:
            deletes.append(asyncio.create_task(world.ask(NEW, guard.delete("page", names.pop()), 10)))
            await asyncio.sleep(0.02)
        assert not any(delete.done() for delete in deletes)
        await asyncio.gather(*deletes)
        return world.loop.now - cut_at < LEASE_S + 0.2 and sum(node.startswith("witness") for node, _ in calls) < 32


def test_deletes_share_their_wait_for_the_old_readers_and_end_with_their_leases():
    assert holds(delete_throughout_a_failover, Layout())


async def read_over_a_slow_link(world, clients, faults, operator):
    await asyncio.sleep(4)
    with mock.patch.object(world.links, "_one_way_seconds", 0.52):
        await asyncio.sleep(6)
        return all([await answers(world, OLD) for _ in range(5)])


def test_a_round_trip_of_a_second_only_delays_a_read_that_needs_the_writer():
    assert holds(read_over_a_slow_link, Layout())
