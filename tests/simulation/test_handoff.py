"""Who does what in a switch: the auditors drain their cells, and the old scribe sends its last writers on."""

import asyncio
from dataclasses import replace
from functools import partial

from steps import FILE, PAGE, write

from siteswitch.protocol.journal import Fate
from siteswitch.protocol.operations import Switch
from siteswitch.scribe import yielding
from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

CELLS = Layout(shards=4, auditors=4)


async def keep_writing(clients, operator, attempts):
    for number in range(10_000):
        change = clients.new_put((("page", "media")[number % 2], f"n{number}"))
        attempts.append(asyncio.create_task(clients.write(change, operator.writer)))
        await asyncio.sleep(0.02)


async def note_the_scribes_calls(world, clients, faults, operator):
    calls, trip = set(), world.events.trip

    def noting(label):
        if "scribe" in world.loop.current.name and "." in label:
            calls.add(label)
        trip(label)

    await asyncio.sleep(3)
    world.events.trip = noting
    writing = asyncio.create_task(keep_writing(clients, operator, []))
    await asyncio.sleep(1)
    assert (await operator.order(Switch("west"))).outcome == "done"
    writing.cancel()
    assert calls == {"rows.fence"}


def test_the_scribes_ask_the_stores_for_nothing_but_their_fences():
    assert run_script(note_the_scribes_calls, CELLS, 0).offences == []


async def freeze_an_auditor(moment, outcomes, most_s, world, clients, faults, operator):
    await asyncio.sleep(3)
    frozen = world.process("west-auditor-2")
    world.events.tripwires[moment] = lambda: world.loop.pause(frozen)
    writing = asyncio.create_task(keep_writing(clients, operator, attempts := []))
    await asyncio.sleep(1)
    switch = await operator.order(Switch("west"))
    writing.cancel()
    written = [attempt for attempt in await asyncio.gather(*attempts) if attempt.outcome == "acknowledged"]
    for attempt in written:
        assert (await clients.read(attempt.change.key, operator.writer)).outcome == "found"
    world.loop.resume(frozen)
    assert switch.outcome in outcomes and switch.write_pause_seconds < most_s


def test_another_auditor_drains_the_cell_of_one_that_freezes():
    assert run_script(partial(freeze_an_auditor, "Reach", ["done"], 0.2), CELLS, 0).offences == []


def test_an_auditor_that_freezes_at_the_fence_costs_two_seconds():
    """Whoever takes over its watch on a body store has that store checked again, which does not end the switch."""
    assert run_script(partial(freeze_an_auditor, "Yield", ["done"], 2), CELLS, 0).offences == []


async def hang_one_of_the_writers_shards(world, clients, faults, operator):
    await asyncio.sleep(3)
    with faults.hung(world.storage.sites["east"].servers["rows"][:1]):
        switch = await operator.order(Switch("west", drain_timeout_s=5))
    assert (switch.outcome, switch.write_pause_seconds) == ("aborted", 0)
    assert "east could not fence its databases" in switch.reason


def test_a_shard_that_could_not_be_fenced_pauses_no_other():
    assert run_script(hang_one_of_the_writers_shards, CELLS, 0).offences == []


async def write_at_the_last_moment(world, clients, operator):
    await asyncio.sleep(4)
    await write(clients, PAGE)
    fencing = asyncio.Event()
    world.events.tripwires["Yield"] = lambda: world.loop.after(0, world.loop.outside, fencing.set)
    switch = asyncio.create_task(operator.order(Switch("west")))
    await fencing.wait()
    delete = asyncio.create_task(clients.write(replace(clients.new_put(PAGE), deleted=True), "east"))
    return await clients.write(clients.new_put(FILE), "east"), delete, switch


async def finish_as_it_fences(world, clients, faults, operator):
    put, delete, switch = await write_at_the_last_moment(world, clients, operator)
    assert (put.outcome, (await delete).outcome) == ("acknowledged", "acknowledged")
    assert (await switch).write_pause_seconds < 0.16
    assert (await clients.read(FILE, "west")).found.version == put.version
    assert (await clients.read(PAGE, "west")).outcome == "absent"


def test_writes_that_were_admitted_finish_before_the_fence():
    assert run_script(finish_as_it_fences, CELLS, 0).offences == []


async def write_as_it_fences(world, clients, faults, operator):
    put, delete, switch = await write_at_the_last_moment(world, clients, operator)
    assert (put.outcome, put.end - put.start < 0.06) == ("refused", True)
    assert (await delete).outcome == "refused"
    for place in ("east", "witness"):
        entries = world.disks[f"{place}-keeper-0"].entries(0)
        assert [fate for entry in entries for _, fate in entry.delete_fates] == [Fate.REFUSED]
    assert (await switch).write_pause_seconds < 0.08
    assert (await clients.read(PAGE, "west")).outcome == "found"


def test_writes_whose_intents_are_not_safe_yet_are_sent_on_and_a_delete_only_once_that_is_safe(monkeypatch):
    monkeypatch.setattr(yielding, "_let_finish", lambda *_: asyncio.sleep(0))  # As when their time has run out.
    assert run_script(write_as_it_fences, Layout(), 0).offences == []


async def write_to_the_new_site_in_the_pause(world, clients, faults, operator):
    await asyncio.sleep(4)
    fencing = asyncio.Event()
    world.events.tripwires["Yield"] = lambda: world.loop.after(0, world.loop.outside, fencing.set)
    switch = asyncio.create_task(operator.order(Switch("west")))
    await fencing.wait()
    await asyncio.sleep(0.03)
    put = await clients.write(clients.new_put(FILE), "west")
    opening, first, *_ = (entry for entry in world.disks["west-keeper-0"].entries(0) if entry.version >> 43 == 2)
    assert put.outcome == "acknowledged" and opening.version < put.version < first.version
    assert first.elapsed_ms - opening.elapsed_ms <= 2
    await switch


def test_a_write_that_has_waited_at_the_new_site_is_in_the_first_entry_after_the_opening():
    assert run_script(write_to_the_new_site_in_the_pause, Layout(), 0).offences == []


async def ask_for_the_status(world, clients, faults, operator):
    calls, trip = [], world.events.trip
    await asyncio.sleep(3)
    world.events.trip = lambda label: (calls.append((world.loop.current.name, label)), trip(label))

    async def behind():
        status = await world.ask("west-controller-0", world.services["west-controller-0"].status(), 30)
        return status.at_risk_keys, status.sites["west"].stores["rows"].behind_keys

    with faults.lagging("rows", 4):
        await write(clients, PAGE)
        await asyncio.sleep(1)
        assert await behind() == (1, 1)
    await asyncio.sleep(6)
    assert await behind() == (0, 0)
    assert ("west-controller-0", "rows.marks") not in calls
    with faults.stopped("east"):
        await asyncio.sleep(3)
        assert await behind() == (0, 0)


def test_status_reads_the_shards_marks_only_when_no_scribe_passes_them_on():
    assert run_script(ask_for_the_status, CELLS, 0).offences == []


async def lose_one_answer_of_the_trial(world, clients, faults, operator):
    await asyncio.sleep(4)
    blobs = world.services["west-auditor-0"]._site.stores.cells[0].bodies["blobs"]
    try_write, lost = blobs.try_write, []

    async def slow_once(name):
        if " " in name and not lost:  # The routine trials go by the auditor's bare name.
            lost.append(name)
            await asyncio.sleep(5)
            raise StoreError("no answer in 5 s")
        await try_write(name)

    blobs.try_write = slow_once
    assert (await operator.order(Switch("west"))).outcome == "done" and lost


def test_one_slow_answer_does_not_refuse_a_switch():
    assert run_script(lose_one_answer_of_the_trial, Layout(), 0).offences == []
