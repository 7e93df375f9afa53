"""A row that is written after a failover, and lists a key whose creation that failover lost."""

import asyncio
import contextlib
import copy
from dataclasses import replace
from functools import partial
from unittest.mock import patch

import pytest
from steps import FILE, PAGE, lines, until, write

from siteswitch.operations import verify
from siteswitch.protocol.keys import key_hash
from siteswitch.protocol.operations import Audit, Failover, Reconcile, Rejoin
from siteswitch.protocol.versions import show
from siteswitch_lab.simulation.clients import FILES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

IMAGE, DOCUMENT = (next(key for key in FILES if key_hash(key) % 2 == shard) for shard in (0, 1))


async def outcomes(clients, site="west"):
    return [(await clients.read(key, site)).outcome for key in (PAGE, FILE)]


async def list_a_lost_file(ending, deleted_before, world, clients, faults, operator):
    if deleted_before:
        await write(clients)
        await write(clients, deleted=True)
        await asyncio.sleep(2)
    with faults.lagging("rows", 30), contextlib.ExitStack() as disaster:
        if ending == "never committed":
            disaster.enter_context(faults.hung(world.storage.sites["east"].servers["blobs"]))
            put = asyncio.create_task(clients.write(clients.new_put(FILE), "east"))
            await asyncio.sleep(0.4)
        else:
            await write(clients)
        disaster.enter_context(faults.stopped("east"))
        await operator.order(Failover("west"))
        await write(clients, PAGE, "west", links=(FILE,))
        assert await outcomes(clients) == ["unavailable", "absent" if ending == "never committed" else "unavailable"]
        if ending == "given up":
            assert (await operator.order(Reconcile(give_up_on="east"))).outcome == "done"
            assert await outcomes(clients) == ["found", "absent"]
    if ending == "never committed":
        await put
    assert (await operator.order(Rejoin("east"))).outcome == "done"
    await asyncio.sleep(3)
    for site in ("west", "east"):
        assert await outcomes(clients, site) == ["found", "found" if ending == "replayed" else "absent"]
    assert (await operator.order(Audit())).counts.get("dangling", 0) == 0


@pytest.mark.parametrize("deleted_before", [False, True])
@pytest.mark.parametrize("ending", ["replayed", "given up", "never committed"])
def test_a_page_that_lists_a_lost_file_is_unavailable_until_the_loss_has_ended(ending, deleted_before):
    assert run_script(partial(list_a_lost_file, ending, deleted_before), Layout()).offences == []


async def reconcile_beneath_a_lost_edit(world, clients, faults, operator):
    await list_a_lost_file("given up", False, world, clients, faults, operator)
    edit = clients.new_put(PAGE)
    with faults.lagging("rows", 30):
        assert (await clients.write(edit, "west")).outcome == "acknowledged"
        await asyncio.sleep(0.5)
        with faults.stopped("west"):
            await operator.order(Failover("east"))
            assert (await operator.order(Reconcile())).outcome == "needs_attention"
    assert (await operator.order(Rejoin("west"))).counts == {"restored": 1}
    assert (await clients.read(PAGE, "east")).found.data == edit.data


def test_a_dead_link_does_not_make_a_conflict_of_a_later_lost_edit():
    assert run_script(reconcile_beneath_a_lost_edit, Layout()).offences == []


async def roll_back_to_a_lost_link(world, clients, faults, operator):
    """The document is a file too, so that it cannot be rendered again."""
    await write(clients, IMAGE)
    await asyncio.sleep(2)
    with contextlib.ExitStack() as disaster:
        with faults._down(world.storage.sites["west"].servers["rows"][:1]):
            await write(clients, IMAGE)
            earlier = await write(clients, DOCUMENT, links=(IMAGE,))
            await asyncio.sleep(3)
            disaster.enter_context(faults.lagging("blobs", 30))
            edit = replace(clients.new_put(DOCUMENT), links=(IMAGE,), idempotent=True)
            assert (await clients.write(edit, "east")).outcome == "acknowledged"
            await asyncio.sleep(1)
            disaster.enter_context(faults.stopped("east"))
        assert (await operator.order(Failover("west"))).counts == {"lost": 1, "dangling": 1}
        assert (await operator.order(Reconcile(give_up_on="east"))).counts == {"given_up": 2}
        assert (await clients.read(DOCUMENT, "west")).outcome == "found"
        [line] = [line for line in world.storage.sites["west"].findings() if line.key == DOCUMENT]
        assert line.note == f"rolled back to {show(earlier)}"
        assert (await clients.write(edit, "west", resend=True)).outcome == "acknowledged"
        assert (await clients.read(DOCUMENT, "west")).found.data == edit.data


def test_a_key_is_not_left_at_a_revision_that_lists_a_lost_write():
    assert run_script(roll_back_to_a_lost_link, Layout(shards=2)).offences == []


async def give_up_before_the_stores_are_compared_again(world, clients, faults, operator):
    west = world.storage.sites["west"]
    ordered, compare = asyncio.Event(), verify._verify

    async def only_when_ordered(*arguments):
        """As at a site so large that the comparison is still under way."""
        await ordered.wait()
        await asyncio.sleep(5)
        return await compare(*arguments)

    await write(clients, IMAGE)
    await asyncio.sleep(2)
    with faults.stopped("east"):
        await operator.order(Failover("west"))
        await asyncio.sleep(10)
        backup = copy.deepcopy(west.rows[0].tables)
        await write(clients, IMAGE, "west")
        await write(clients, DOCUMENT, "west", links=(IMAGE,))
        await asyncio.sleep(1)
        faults.loses_data, faults.forgetful_site = True, "west"
        with patch.object(verify, "_verify", only_when_ordered):
            await faults.restore(west.servers["rows"][0], backup)
            await asyncio.sleep(8)
            ordered.set()
            assert (await operator.order(Reconcile(give_up_on="east"))).outcome == "done"
        assert (await clients.read(DOCUMENT, "west")).outcome == "found"


def test_giving_up_finds_a_row_that_was_written_since_the_failover_and_lists_a_lost_write():
    assert run_script(give_up_before_the_stores_are_compared_again, Layout(shards=2)).offences == []


async def lose_the_replay_of_a_listed_file(world, clients, faults, operator):
    west = world.storage.sites["west"]
    await asyncio.sleep(2)
    with contextlib.ExitStack() as disaster:
        with faults._down(west.servers["rows"][:1]):
            await write(clients, IMAGE)
            await write(clients, DOCUMENT, links=(IMAGE,))
            await asyncio.sleep(3)
            disaster.enter_context(faults.stopped("east"))
        assert (await operator.order(Failover("west"))).counts == {"lost": 1, "dangling": 1}
    with contextlib.ExitStack() as lag:
        world.events.tripwires["rows.commit"] = lambda: lag.enter_context(faults.lagging("rows", 60))
        rejoin = asyncio.create_task(operator.order(Rejoin("east"), 20))
        await until(lambda: west.shard(IMAGE).head(IMAGE))
        await asyncio.sleep(3)
        with faults.stopped("west"):
            failover = await operator.order(Failover("east"))
            await asyncio.sleep(10)
            assert (await clients.read(DOCUMENT, "east")).outcome == "unavailable"
            assert lines(world, "east", failover, DOCUMENT)
    await rejoin


def test_a_report_lists_an_old_row_whose_file_has_been_lost_again():
    assert run_script(lose_the_replay_of_a_listed_file, Layout(shards=2)).offences == []
