"""Deleted and superseded bodies leave the stores, though copies of them land late."""

import asyncio

from steps import FILE, refuse, until, write

from siteswitch.protocol.operations import Switch
from siteswitch_lab.simulation.clients import FILES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def delete_a_file_whose_row_is_being_fetched(world, clients, faults, operator):
    with faults.lagging("rows", 4):
        world.storage.sites["west"].rows[0].restore(world.storage.sites["west"].rows[0].tables)  # Breaks the stream.
        await write(clients, FILES[0])
        await asyncio.sleep(1.5)
        await write(clients, FILES[0], deleted=True)
        await asyncio.sleep(12)


def test_a_body_that_was_copied_ahead_of_a_row_that_never_came_is_removed():
    assert run_script(delete_a_file_whose_row_is_being_fetched, Layout()).offences == []


async def freeze_the_drain_as_it_copies(world, clients, faults, operator):
    world.kill("west-auditor-0")
    await write(clients, FILES[0])
    await write(clients, FILES[0])
    world.events.tripwires["blobs.get"] = lambda: world.loop.after(0, world.loop.outside, world.loop.pause, scribe)
    scribe = world.process("west-scribe-0")
    order = asyncio.create_task(operator.order(Switch("west")))
    while scribe.running:
        await asyncio.sleep(0.01)
    world.start("west-auditor-0")
    await asyncio.sleep(3)
    world.loop.resume(scribe)
    await order
    await asyncio.sleep(1)
    await write(clients, FILES[0], operator.writer, deleted=True)


def test_a_superseded_body_that_is_copied_back_after_its_sweep_is_removed_again():
    assert run_script(freeze_the_drain_as_it_copies, Layout(revisions=1)).offences == []


async def land_a_copy_after_its_sweep(world, clients, faults, operator):
    blobs = world.storage.sites["west"].bodies["blobs"]
    object_ = FILE, await write(clients)
    await until(lambda: object_ in blobs.objects)
    payload = blobs.objects[object_]
    await write(clients)
    await until(lambda: object_ not in blobs.objects)
    await asyncio.sleep(3)
    await blobs.put(object_, payload)  # Its sender has died since.
    await write(clients, deleted=True)


def test_a_superseded_file_that_a_late_copy_puts_back_does_not_outlive_a_delete():
    assert run_script(land_a_copy_after_its_sweep, Layout(revisions=1)).offences == []


async def rewind_a_lane_past_a_collected_revision(world, clients, faults, operator):
    west = world.storage.sites["west"]
    first = await write(clients)
    await write(clients)
    world.storage.sites["east"].rows[0].retire = refuse  # So that the old body can still be had.
    await until(
        lambda: first not in west.rows[0].tables.revisions and (FILE, first) not in west.bodies["blobs"].objects
    )
    copies = world.events.tripwires["blobs.put"] = lambda: None
    await west.rows[0].rewind("blobs", first - 1)
    await asyncio.sleep(3)
    assert west.rows[0].tables.marks["blobs"][0] > first
    assert world.events.tripwires.pop("blobs.put", None) is copies
    del world.storage.sites["east"].rows[0].retire
    world.kill("east-auditor-0")
    world.start("east-auditor-0")


def test_the_body_of_a_collected_revision_is_not_copied_again():
    assert run_script(rewind_a_lane_past_a_collected_revision, Layout(revisions=1)).offences == []
