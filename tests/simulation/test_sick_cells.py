"""A switch among many cells, some of whose stores are slow or out of sight. None of them has lost anything."""

import asyncio
import copy
import itertools
import random
from collections import Counter
from functools import partial

import pytest

from siteswitch.protocol.keys import key_hash
from siteswitch.protocol.messages.moves import Yield
from siteswitch.protocol.messages.recovery import Share
from siteswitch.protocol.operations import Switch
from siteswitch.recovery.drain import Drain
from siteswitch.stores.base import NodeSilent, StoreError
from siteswitch_lab.simulation.clients import KEYS
from siteswitch_lab.simulation.layout import ALL, Layout
from siteswitch_lab.simulation.run import run_script

CELLS = Layout(shards=8, auditors=8)


async def keep_writing(clients, operator, attempts):
    for number in itertools.count():
        change = clients.new_put((("page", "media")[number % 2], f"n{number}"))
        attempts.append(asyncio.create_task(clients.write(change, operator.writer)))
        await asyncio.sleep(0.05)


async def switch_under_load(clients, operator):
    writing = asyncio.create_task(keep_writing(clients, operator, attempts := []))
    await asyncio.sleep(2)
    switch = await operator.order(Switch("west"))
    writing.cancel()
    await asyncio.wait(attempts)
    return switch


def copied(parts):
    return {name: copy.copy(part) for name, part in parts.items()}


def at_west_auditors(world, label, fault):
    """`fault` is given the auditor's number, before each such call is sent and before its answer is taken."""

    async def hold(called):
        if called == label and (name := world.loop.current.name).startswith("west-auditor"):
            await fault(int(name.rpartition("-")[2]))

    world.storage.weather.hold = hold


async def beside_silent_nodes(world, clients, faults, operator):
    dice = world.dice("silent nodes")

    async def now_and_then(auditor):
        if dice.random() < 0.2:
            raise NodeSilent("the node that was asked has fallen silent")

    def rewinds():
        return [rows.tables.incarnations["blobs"] for rows in world.storage.sites["west"].rows]

    await asyncio.sleep(3)
    before = rewinds()
    at_west_auditors(world, "blobs.set_beacon", now_and_then)
    switch = await switch_under_load(clients, operator)
    assert switch.outcome == "done" and switch.write_pause_seconds < 0.3 and rewinds() == before


def test_a_store_whose_other_nodes_answer_is_not_checked_again():
    assert run_script(beside_silent_nodes, CELLS, 0).offences == []


async def beside_slow_looks(world, clients, faults, operator):
    """From the fence on, a look at the blob store takes 0.3 s in the first cell, and 1.35 s in the last."""

    async def slowly(auditor):
        await asyncio.sleep(0.15 + 0.075 * auditor)

    await asyncio.sleep(3)
    world.events.tripwires["Yield"] = partial(at_west_auditors, world, "blobs.beacon", slowly)
    switch = await switch_under_load(clients, operator)
    world.storage.weather.hold = None
    assert switch.outcome == "done" and switch.write_pause_seconds < 1.7, switch.write_pause_seconds


def test_the_cells_need_not_all_be_quick_at_one_moment():
    assert run_script(beside_slow_looks, CELLS, 0).offences == []


async def go_down_at_the_fence(role, down_s, meanwhile, world, faults):
    fenced = asyncio.Event()
    world.events.tripwires["Yield"] = fenced.set
    await fenced.wait()
    with faults._down(world.storage.sites["west"].servers[role][-1:]):
        await asyncio.sleep(down_s)
        meanwhile()


async def with_a_store_down(role, down_s, outcome, most_s, world, clients, faults, operator):
    await asyncio.sleep(3)
    fault = asyncio.create_task(go_down_at_the_fence(role, down_s, lambda: None, world, faults))
    switch = await operator.order(Switch("west"))
    assert switch.outcome == outcome and switch.write_pause_seconds < most_s, switch.reason
    await fault


@pytest.mark.parametrize("role", ["content", "blobs"])
@pytest.mark.parametrize(("down_s", "outcome", "most_s"), [(0.5, "done", 1.5), (10, "aborted", 4.5)])
def test_a_store_that_fails_its_last_look_has_three_seconds_to_answer(role, down_s, outcome, most_s):
    script = partial(with_a_store_down, role, down_s, outcome, most_s)
    assert run_script(script, Layout(shards=3, auditors=3), 0).offences == []


def test_a_database_that_restarts_at_the_fence_ends_the_switch():
    script = partial(with_a_store_down, "rows", 0.5, "aborted", 4.5)
    assert run_script(script, Layout(shards=3, auditors=3), 0).offences == []


async def restore_while_out_of_sight(world, clients, faults, operator):
    """The backup has the watermark that the drain began from, and lacks files that the drain has seen since."""
    faults.loses_data = True
    blobs, backups = world.storage.sites["west"].bodies["blobs"], []

    def back_up():
        backups.append(copied(vars(blobs)))

    async def write_before_the_fence():
        while not backups:
            await asyncio.sleep(0.01)
        with faults.hung(world.storage.sites["east"].servers["rows"]):  # No round ends meanwhile.
            await asyncio.sleep(0.2)
            back_up()
        await asyncio.gather(*(clients.write(clients.new_put(("media", f"f{n}")), "east") for n in range(20)))

    def restore():
        lost.extend(blobs.objects.keys() - backups[-1]["objects"].keys())
        vars(blobs).update(backups[-1])

    await asyncio.sleep(3)
    world.events.tripwires["Reach"], lost = back_up, []
    work = [write_before_the_fence(), go_down_at_the_fence("blobs", 0.3, restore, world, faults)]
    tasks = [asyncio.create_task(each) for each in work]
    switch = await switch_under_load(clients, operator)
    assert switch.outcome == "done" and lost
    await asyncio.gather(*tasks)


def test_what_a_store_lost_while_it_was_out_of_sight_is_copied_again_before_the_switch_opens():
    assert run_script(restore_while_out_of_sight, Layout(), 0).offences == []


async def restore_at_the_fence(seed, world, clients, faults, operator):
    """To a backup that is at most a second old, and perhaps so quickly that only one share's work meets the outage."""
    faults.loses_data, dice, backups, fenced = True, random.Random(seed), [], asyncio.Event()
    west, role = world.storage.sites["west"], dice.choice(["blobs", "content"])

    async def back_up():
        while not fenced.is_set():
            backups.append(copied(vars(west.bodies[role])))
            await asyncio.sleep(0.15)

    async def restore():
        await fenced.wait()
        await asyncio.sleep(dice.uniform(0, 0.09))
        for _ in range(dice.choice([1, 1, 2])):
            if operator.writer == "east":
                with faults._down(west.servers[role]):
                    await asyncio.sleep(dice.choice([0.15, 0.3, 0.8, 2]))
                    vars(west.bodies[role]).update(copied(dice.choice(backups[-8:])))
                await asyncio.sleep(dice.uniform(0, 0.05))

    await asyncio.sleep(3)
    world.events.tripwires["Yield"] = fenced.set
    tasks = [asyncio.create_task(back_up()), asyncio.create_task(restore())]
    await switch_under_load(clients, operator)
    await asyncio.gather(*tasks)


@pytest.mark.parametrize("seed", [1, 2, 3, 8, 15])
def test_every_share_that_uses_a_store_begins_again_when_one_finds_it_out_of_sight(seed):
    assert run_script(partial(restore_at_the_fence, seed), Layout(shards=1 + seed % 2, auditors=2), 0).offences == []


async def restore_and_lose_an_auditor(delay_s, world, clients, faults, operator):
    """The drain meets the outage. The store's watch misses it, and raises the watermark over what was lost."""
    faults.loses_data, backups, fenced = True, [], asyncio.Event()
    east, west = (world.storage.sites[name] for name in ("east", "west"))

    async def back_up():
        while not fenced.is_set():
            backups.append(copied(vars(west.bodies["blobs"])))
            await asyncio.sleep(0.15)

    async def restore():
        await fenced.wait()
        with faults.hung(east.servers["blobs"]):  # So nothing can be copied again yet.
            with faults._down(west.servers["blobs"]):
                await asyncio.sleep(0.2)
                vars(west.bodies["blobs"]).update(backups[-4])
            await asyncio.sleep(1.5)
            world.kill("west-auditor-1")
        await asyncio.sleep(4)
        world.start("west-auditor-1")

    await asyncio.sleep(3 + delay_s)
    world.events.tripwires["Yield"] = fenced.set
    tasks = [asyncio.create_task(back_up()), asyncio.create_task(restore())]
    await switch_under_load(clients, operator)
    await asyncio.gather(*tasks)


@pytest.mark.parametrize("delay_s", [0, 0.2, 0.4, 0.6, 0.8])
def test_an_auditor_that_takes_a_share_over_believes_no_newer_watermark(delay_s):
    assert run_script(partial(restore_and_lose_an_auditor, delay_s), Layout(auditors=2), 0).offences == []


async def end_an_earlier_proof_late(world, clients, faults, operator):
    async def reach():
        site = world.services["west-auditor-0"]._site
        drain, last = Drain(site, Share(0, 1), 0, None), site.journal.tip.last
        await asyncio.sleep(1)
        at_west_auditors(world, "blobs.beacon", lambda _: asyncio.sleep(0.2))
        await drain.reach(last, final=False)
        answers = [await drain.reach(last + 1_000_000, final=True) for _ in range(4)]
        drain.tasks.cancel()
        return answers

    await asyncio.sleep(3)
    assert not any(answer.done for answer in await world.ask("west-auditor-0", reach(), 10))


def test_the_proof_of_an_earlier_round_does_not_stand_for_the_final_entry():
    assert run_script(end_an_earlier_proof_late, Layout(), 0).offences == []


async def fail_trials_by_turns(world, clients, faults, operator):
    """At any moment, the trials of a third of the databases fail."""

    async def by_turns(auditor):
        if int(2 * world.loop.now) % 3 == auditor % 3:
            raise StoreError("no answer")

    await asyncio.sleep(3)
    at_west_auditors(world, "rows.try_write", by_turns)
    switch = await operator.order(Switch("west"))
    assert switch.outcome == "done", switch.reason


def test_a_check_does_not_try_again_the_stores_that_have_passed_it():
    assert run_script(fail_trials_by_turns, CELLS, 0).offences == []


async def fail_guards_by_turns(lasting, world, clients, faults, operator):
    """Each guard fails every other trial, and the first may fail them all."""
    trials = Counter()

    async def by_turns(called):
        if called == "blobs.try_write" and (name := world.loop.current.name).startswith("west-web"):
            trials[name] += 1
            if (name == "west-web-0" and lasting) or trials[name] % 3 == (1 if name == "west-web-0" else 0):
                raise StoreError("no answer")

    await asyncio.sleep(3)
    world.storage.weather.hold = by_turns
    switch = await operator.order(Switch("west", dry_run=True))
    assert switch.outcome == ("refused" if lasting else "done"), switch.reason
    assert trials["west-web-1"] == 2  # Before the call is sent, and before its answer is taken.
    if not lasting:
        await operator.order(Switch("west", dry_run=True))
        assert trials["west-web-1"] > 2
    world.storage.weather.hold = None


@pytest.mark.parametrize("lasting", [False, True])
def test_a_check_calls_again_only_the_guards_that_have_failed_it(lasting):
    assert run_script(partial(fail_guards_by_turns, lasting), Layout(web_processes=2), 0).offences == []


async def start_a_guard_during_the_check(world, clients, faults, operator):
    async def fail(called):
        name = world.loop.current.name
        if (name, called) == ("west-web-0", "blobs.try_write") and "west-web-1" not in started:
            started.append("west-web-1")
            world.loop.after(0.1, world.loop.outside, world.start, "west-web-1")
            raise StoreError("no answer")
        if (name, called) == ("west-web-1", "blobs.try_write"):
            raise StoreError("its password is wrong")

    started = []
    world.kill("west-web-1")
    await asyncio.sleep(8)
    world.storage.weather.hold = fail
    switch = await operator.order(Switch("west", dry_run=True))
    assert switch.outcome == "refused" and "its password is wrong" in switch.reason, switch.reason
    world.storage.weather.hold = None


def test_a_guard_that_starts_between_two_tries_of_a_check_is_called():
    assert run_script(start_a_guard_during_the_check, Layout(web_processes=2), 0).offences == []


async def switch_past_late_content(one_in, late_s, copy_s, world, clients, faults, operator):
    east, numbers, copies = world.storage.sites["east"].content, itertools.count(), Counter()

    def pass_on(*write, at_once=east.on_write):
        world.loop.after(0 if next(numbers) % one_in else late_s, world.loop.outside, at_once, *write)

    async def count(auditor):
        copies[auditor] += 0.5
        await asyncio.sleep(copy_s / 2 if world.state().writer == "east" else 0)  # Later ones are the trial writes.

    async def edit():
        for number in itertools.count():
            attempts.append(asyncio.create_task(clients.write(clients.new_put(("page", f"n{number}")), "east")))
            await asyncio.sleep(0.005)

    attempts, east.on_write, editing = [], pass_on, asyncio.create_task(edit())
    await asyncio.sleep(1)
    at_west_auditors(world, "content.put", count)
    began, switch = len(attempts), await operator.order(Switch("west"))
    editing.cancel()
    await asyncio.wait(attempts)
    west = world.storage.sites["west"]
    assert switch.outcome == "done", switch.reason
    assert all(west.is_whole(west.shard(key).head(key)) for key, _ in east.objects if west.shard(key).head(key))
    assert switch.write_pause_seconds < 0.35
    assert 0 < copies.total() < (len(attempts) - began) / 2


@pytest.mark.parametrize(("one_in", "late_s", "copy_s"), [(10, 0.9, 0), (1, 0.4, 0), (10, 0.16, 2)])
def test_a_switch_takes_late_writes_from_the_journal_but_not_a_whole_late_stream(one_in, late_s, copy_s):
    """Nor does it wait for a copy that the stream has overtaken."""
    script = partial(switch_past_late_content, one_in, late_s, copy_s)
    assert run_script(script, Layout(carry_bytes=ALL), 0).offences == []


async def lose_a_database_behind_the_fence(with_its_auditor, world, clients, faults, operator):
    usual, losses = world.network.call, []
    key = next(key for key in KEYS if key_hash(key) % 2)

    async def lose():
        if with_its_auditor:
            world.kill("west-auditor-1", silently=True)
        with faults.hung(world.storage.sites["west"].servers["rows"][1:2]):
            await clients.write(clients.new_put(key), "east")
            await asyncio.sleep(50)
        if with_its_auditor:
            world.start("west-auditor-1")

    async def call(node, message, timeout_s):
        if isinstance(message, Yield) and not losses:
            losses.append(faults.begin(lose()))
            await asyncio.sleep(0.3)
        return await usual(node, message, timeout_s)

    await asyncio.sleep(4)
    world.network.call = call
    switch = await operator.order(Switch("west"), 70)
    assert switch.outcome == "aborted", switch.reason
    assert switch.write_pause_seconds < 12


@pytest.mark.parametrize("with_its_auditor", [False, True])
def test_no_cell_waits_out_the_allowed_pause_for_a_database_that_has_died(with_its_auditor):
    layout = Layout(shards=2, auditors=2)
    assert run_script(partial(lose_a_database_behind_the_fence, with_its_auditor), layout).offences == []
