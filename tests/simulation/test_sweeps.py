"""A backlog of removals waits for the other site's content store if that is slow, but not if it is away."""

import asyncio
from functools import partial

import pytest
from steps import PAGE, write

from siteswitch.payload import Payload
from siteswitch.stores.base import Busy, Garbage, NotSent
from siteswitch.stores.cassandra.timestamps import PLAIN
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

BACKLOG = 5_000


async def sweep_a_backlog(error, world, clients, faults, operator):
    content = world.storage.sites["east"].content
    set_beacon = content.set_beacon

    async def as_the_store_is(version, name=""):
        if error and name:
            raise error
        await set_beacon(version, name)

    content.set_beacon = as_the_store_is
    [rows] = world.storage.sites["west"].rows
    remove, removed = (theirs := world.storage.sites["west"].content).remove, set()

    async def counted(objects):
        removed.update(objects)
        await remove(objects)

    theirs.remove = counted
    objects = [(("page", f"Gone-{n}"), 5) for n in range(BACKLOG)]
    for object_ in objects:
        theirs.receive(object_, PLAIN, Payload(b"gone"))
    await rows.discard([Garbage("content", object_) for object_ in objects])
    await asyncio.sleep(8)
    assert 0 < len(removed) < 200 if isinstance(error, Busy) else len(removed) == BACKLOG
    content.set_beacon = set_beacon
    await asyncio.sleep(12)
    assert len(removed) == BACKLOG


@pytest.mark.parametrize("error", [None, Busy("write timeout"), NotSent("no route")], ids=["well", "busy", "away"])
def test_only_a_busy_store_at_the_other_site_holds_a_sweep_back(error):
    assert run_script(partial(sweep_a_backlog, error), Layout(), 0).offences == []


async def supersede_and_then_delete(world, clients, faults, operator):
    content, removed = world.storage.sites["west"].content, set()
    remove = content.remove

    async def noted(objects):
        removed.update(version for _, version in objects)
        await remove(objects)

    content.remove = noted
    first, second = [await write(clients, PAGE) for _ in range(2)]
    await asyncio.sleep(5)
    assert (PAGE, first) not in content.objects
    assert not removed
    with faults.lagging("content", 30):
        late = await write(clients, PAGE)
        await write(clients, PAGE, deleted=True)
        await asyncio.sleep(5)
        assert removed == {second, late}


def test_the_standby_leaves_a_superseded_body_to_the_writer_but_not_a_deleted_one():
    assert run_script(supersede_and_then_delete, Layout(revisions=1), 0).offences == []


async def refuse_a_write_whose_body_lands_late(world, clients, faults, operator):
    """The writer's own removal is lost on the way, as a hint is that was not yet on disk."""
    west, version = world.storage.sites["west"], await write(clients, PAGE)
    await asyncio.sleep(2)
    refused = [(PAGE, version + 1), (("page", "Never"), version + 2)]
    await west.rows[0].discard([Garbage("content", object_) for object_ in refused])
    await asyncio.sleep(5)
    for object_ in refused:
        west.content.receive(object_, PLAIN, Payload(b"refused"))
    assert west.content.objects.keys().isdisjoint(refused)


def test_a_refused_body_that_reaches_the_standby_after_its_sweep_does_not_stay():
    assert run_script(refuse_a_write_whose_body_lands_late, Layout(), 0).offences == []
