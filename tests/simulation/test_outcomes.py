"""A put is acknowledged once its outcome is safe in the journal, and only then."""

import asyncio
import contextlib
from collections import Counter
from dataclasses import replace
from functools import partial

import pytest
from steps import OPENING_STATE, acknowledge_early, open_as_an_earlier_release, until, write

from siteswitch.protocol.election import Ballot
from siteswitch.protocol.messages.scribes import Confirm
from siteswitch.protocol.operations import Failover, Rejoin, Switch
from siteswitch_lab.simulation import sequences
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.sequences import FILE, PAGE, Stage


def lines(world, site="west"):
    return [(line.finding, line.state) for line in world.storage.sites[site].findings() if line.key == FILE]


@contextlib.contextmanager
def confirmations_held(world):
    """Yields the calls, which go on as the block ends."""
    call, held, released = world.network.call, [], []

    async def hold(node, message, timeout_s):
        if isinstance(message, Confirm):
            held.append(message)
            await until(lambda: released)
        return await call(node, message, timeout_s)

    world.network.call = hold
    yield held
    world.network.call = call
    released.append(True)


async def disturb_a_committed_put(disturbance, world, clients, faults, operator):
    await asyncio.sleep(4)
    with confirmations_held(world) as held:
        put = asyncio.create_task(write(clients, FILE))
        await until(lambda: held)
        if disturbance == "a switch":
            assert (await operator.order(Switch("west"))).outcome == "done"
        elif disturbance == "the scribe's own look":
            await asyncio.sleep(4)
        else:
            world.kill(disturbance)
    await put
    if disturbance in world.nodes:
        world.start(disturbance)


@pytest.mark.parametrize(
    ("disturbance", "relays"),
    [(what, relays) for what in ("a switch", "the scribe's own look", "east-scribe-0") for relays in (0, 1)]
    + [("east-relay-0", 1)],
)
def test_a_put_that_has_committed_is_acknowledged_whoever_records_its_outcome(disturbance, relays):
    assert run_script(partial(disturb_a_committed_put, disturbance), Layout(scribes=2, relays=relays)).offences == []


async def overrule_a_commit(deleted, world, clients, faults, operator):
    stage = Stage(world, clients, faults, operator)
    first = await write(clients, FILE)
    await asyncio.sleep(4)
    restore = stage.back_up("east")
    with faults.lagging("rows", 30), confirmations_held(world) as held:
        writing = asyncio.create_task(clients.write(replace(clients.new_put(FILE), deleted=deleted), "east"))
        await until(lambda: held)
        await restore()
        await until(lambda: world.state().settled > held[0].fates[0][0] > first)
    assert (await writing).outcome == "unknown"


@pytest.mark.parametrize("deleted", [False, True])
def test_a_commit_to_which_the_journal_has_given_another_outcome_is_answered_as_unknown(deleted):
    assert run_script(partial(overrule_a_commit, deleted), Layout()).offences == []


async def resend_before_the_outcome_is_safe(world, clients, faults, operator):
    change = replace(clients.new_put(PAGE), idempotent=True)
    await asyncio.sleep(2)
    with confirmations_held(world) as held:
        tries = [asyncio.create_task(clients.write(change, "east"))]
        await until(lambda: held)
        tries.append(asyncio.create_task(clients.write(change, "east", resend=True)))
        await asyncio.sleep(1)
        assert not any(one.done() for one in tries)
    first, second = await asyncio.gather(*tries)
    assert (first.outcome, second.outcome, second.version) == ("acknowledged", "acknowledged", first.version)


def test_a_resend_waits_for_the_outcome_of_its_first_try():
    assert run_script(resend_before_the_outcome_is_safe, Layout()).offences == []


async def put_through_many_guards(world, clients, faults, operator):
    await asyncio.sleep(4)
    call, heard = world.network.call, Counter()

    def count(node, message, timeout_s):
        heard[node.split("-")[1], type(message)] += 1
        return call(node, message, timeout_s)

    world.network.call = count
    await asyncio.gather(*(write(clients, ("media", f"file-{number}")) for number in range(400)))
    assert 0 < heard["scribe", Confirm] < min(heard["relay", Confirm] / 3, 20)


def test_the_scribe_hears_many_guards_outcomes_in_a_few_calls():
    assert run_script(put_through_many_guards, Layout(relays=1, web_processes=20)).offences == []


async def lose_a_put_and_its_row(upgraded, world, clients, faults, operator):
    """The restore leaves no trace, so only the journal can say whether the put may have been acknowledged."""
    stage = Stage(world, clients, faults, operator)
    await asyncio.sleep(2)
    with pytest.MonkeyPatch.context() as patch:
        if upgraded:
            acknowledge_early(patch)
            world.events.tripwires[upgraded] = partial(upgrade, world, patch, upgraded == "Standing")
        put = await sequences.return_on_a_backup_from_before_the_commit(stage)
    await stage.order(Rejoin("east"))
    assert world.state().confirms_from
    assert (put.outcome, lines(world)) == (
        ("acknowledged", [("maybe_lost", "open")]) if upgraded else ("unknown", [("maybe_lost", "removed")])
    )


def upgrade(world, patch, restarts):
    patch.undo()
    Ballot.opening_state = OPENING_STATE
    if restarts:
        for step in (world.kill, world.start):
            world.loop.after(0, world.loop.outside, step, "west-scribe-0")


def test_a_put_with_no_safe_outcome_was_never_acknowledged():
    assert run_script(partial(lose_a_put_and_its_row, None), Layout()).offences == []


@pytest.mark.parametrize("upgraded", ["Seize", "Standing"], ids=["before the failover", "before the rejoin"])
def test_an_open_put_of_an_earlier_release_is_not_taken_for_unacknowledged(monkeypatch, upgraded):
    monkeypatch.setattr(Ballot, "opening_state", open_as_an_earlier_release)
    assert run_script(partial(lose_a_put_and_its_row, upgraded), Layout()).offences == []


async def fail_over_past_an_open_put(world, clients, faults, operator):
    key = ("media", "open")
    await write(clients, key)
    await asyncio.sleep(2)
    with faults.lagging("rows", 30):
        with pytest.MonkeyPatch.context() as patch:
            acknowledge_early(patch)
            put = await clients.write(replace(clients.new_put(key), idempotent=True), "east")
        assert put.outcome == "acknowledged"
        with faults.stopped("east"):
            await operator.order(Failover("west"))
            assert (await clients.read(key, "west")).outcome == "unavailable"
    await asyncio.sleep(5)
    assert (await operator.order(Rejoin("east"))).outcome == "done"
    assert (await clients.read(key, "west")).found.data == put.change.data
    assert (await clients.write(put.change, "west", resend=True)).outcome == "acknowledged"


def test_such_a_put_s_key_is_unavailable_until_it_is_replayed(monkeypatch):
    monkeypatch.setattr(Ballot, "opening_state", open_as_an_earlier_release)
    assert run_script(fail_over_past_an_open_put, Layout()).offences == []


async def void_a_safe_outcome(commits, emptied, world, clients, faults, operator):
    """West has the put's intent. Only east and the witness have its outcome, and west goes on without them."""
    stage = Stage(world, clients, faults, operator)
    await asyncio.sleep(2)
    with contextlib.ExitStack() as disaster:
        with contextlib.ExitStack() as upload, contextlib.ExitStack() as cut:
            upload.enter_context(faults.hung(world.storage.sites["east"].servers["blobs"]))
            put = asyncio.create_task(stage.put(FILE, "east"))
            await asyncio.sleep(0.8)
            restore = stage.back_up("east")
            cut.enter_context(faults.isolated("west"))
            if commits:
                upload.close()
                assert (await put).outcome == "acknowledged"
            disaster.enter_context(faults.stopped("east", "witness"))
            await asyncio.sleep(1)
            world.links._held.clear()
            await restore()
        await stage.order(Failover("west", confirm_down=("east", "witness"), accept_missed_deletes=True))
        for keeper in emptied:
            world.disks[keeper] = world.new_disk()
    await asyncio.sleep(10)
    await stage.order(Rejoin("east"))
    assert lines(world) == [("maybe_lost", "open" if commits or emptied else "removed")]


@pytest.mark.parametrize(("commits", "emptied"), [(False, ()), (True, ()), (False, ("east-keeper-0",))])
def test_after_an_incomplete_report_a_put_is_closed_only_if_no_outcome_can_have_been_voided(commits, emptied):
    assert run_script(partial(void_a_safe_outcome, commits, emptied), Layout()).offences == []
