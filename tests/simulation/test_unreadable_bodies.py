"""A body that cannot be read, or is not where its kind's now are, is left out of no report."""

import asyncio
from contextlib import contextmanager
from functools import partial

import pytest
from msgspec.structs import replace
from steps import FILE, until, write
from test_vanished_bodies import is_verified, lines, many, written

from siteswitch.protocol.operations import Audit, Failover, Reconcile, Switch
from siteswitch.stores.base import Unreadable
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

OPEN = ("dangling", ("blobs",), "open")


@contextmanager
def rotten(world, object_, *sites):
    """As a flipped bit on the store's own disk shows: each download breaks off."""

    async def unless_rotten(read, asked):
        if object_ in (asked if isinstance(asked, list) else [asked]):
            raise Unreadable("it broke off", [object_])
        return await read(asked)

    stores = [world.storage.sites[site].bodies["blobs"] for site in sites]
    for store in stores:
        store.get, store.digests = partial(unless_rotten, store.get), partial(unless_rotten, store.digests)
    yield
    for store in stores:
        del store.get, store.digests


async def fail_over_to_a_rotten_file(world, clients, faults, operator):
    [file] = await written(clients, [FILE])
    with faults.stopped("east"), rotten(world, file, "west"):
        failover = await operator.order(Failover("west"))
        assert await is_verified(world, failover, 5)
        assert lines(world, "west", failover.id) == {FILE: OPEN}
        await operator.order(Reconcile(give_up_on="east"))
        assert lines(world, "west", failover.id) == {FILE: OPEN}


async def restart_the_controller_of_an_audit(world, clients, faults, operator):
    file, *_ = await written(clients, [FILE, *many("blobs", 40)])
    with rotten(world, file, "east", "west"):
        auditing = asyncio.create_task(operator.order(Audit(keys_per_s=10), 90))
        runs = world.services["east-controller-0"]._runs
        await until(lambda: any("stray" in step.name for run in runs.values() for step in run.operation.steps))
        await asyncio.sleep(1)
        world.kill("east-controller-0")
        world.start("east-controller-0")
        audit = await auditing
        assert (audit.outcome, audit.complete) == ("needs_attention", False)
        assert lines(world, "east", audit.id) == {FILE: OPEN}


@contextmanager
def uncopied(world):
    world.kill("west-auditor-0")
    yield
    world.start("west-auditor-0")


async def let_the_only_copy_rot(order, outcome, world, clients, faults, operator):
    faults.loses_data = True
    with uncopied(world):
        file = FILE, await write(clients, FILE)
    with rotten(world, file, "east"):
        await asyncio.sleep(15)
        ended = await operator.order(order)
        assert ended.outcome == outcome, ended.reason
        assert [(line.key, line.state) for line in world.storage.sites["west"].findings()] == [(FILE, "open")]
    assert (await operator.order(Reconcile())).outcome == "done"
    assert (await clients.read(FILE, "west")).outcome == "found"


@pytest.mark.parametrize(
    "script",
    [
        fail_over_to_a_rotten_file,
        restart_the_controller_of_an_audit,
        pytest.param(partial(let_the_only_copy_rot, Switch("west", drain_timeout_s=20), "done"), id="switch"),
        pytest.param(partial(let_the_only_copy_rot, Audit(), "needs_attention"), id="audit"),
    ],
)
def test_a_body_that_cannot_be_read_is_listed_and_holds_up_nothing(script):
    assert run_script(script, Layout(), 0).offences == []


async def give_a_kind_another_store(world, clients, faults, operator):
    objects, west = await written(clients, many("blobs", 10)), world.storage.sites["west"].bodies["blobs"]
    kinds, media = world.config.kinds, world.config.kinds["media"]
    kinds["media"] = replace(media, body="content")
    west.lose(objects)
    audit = await operator.order(Audit())
    kinds["media"] = media
    assert (audit.outcome, set(objects) - west.objects.keys()) == ("done", set())


def test_a_body_is_looked_for_where_its_row_says_that_it_is():
    assert run_script(give_a_kind_another_store, Layout(), 0).offences == []
