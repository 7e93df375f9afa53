"""A site acknowledges a put while it writes alone, a forced failover loses it, and the client resends it."""

import asyncio
import contextlib
from dataclasses import replace
from functools import partial

import pytest
from steps import holds, resend_unawares, until

from siteswitch.protocol.cases import Finding
from siteswitch.protocol.operations import Rejoin, Resolve
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.sequences import PAGE, Stage


async def lose_a_put_and_write_again(stage, *, deleted):
    """Returns the put, and the write that west made once east was back, but still fenced."""
    clients, change = stage.clients, replace(stage.clients.new_put(PAGE), idempotent=True)
    await stage.put(PAGE, "east")
    await asyncio.sleep(2)
    with contextlib.ExitStack() as later:
        with stage.faults.stopped("west"):
            await asyncio.sleep(2)
            await stage.fail_over("east")
            assert (await clients.write(change, "east")).outcome == "acknowledged"
            later.enter_context(stage.faults.stopped("east"))
        await asyncio.sleep(2)
        await stage.fail_over("west")
    await until(lambda: not stage.world.state().alone)
    await asyncio.sleep(5)
    last = await clients.write(replace(clients.new_put(PAGE), deleted=deleted), "west")
    assert last.outcome == "acknowledged"
    return change, last


def shard(stage):
    return stage.world.storage.sites["west"].shard(PAGE)


def head(stage):
    return shard(stage).head(PAGE)


async def resend_after_the_rejoin(deleted, *cast):
    stage = Stage(*cast)
    change, last = await lose_a_put_and_write_again(stage, deleted=deleted)
    assert (await stage.order(Rejoin("east"))).outcome == "done"
    await stage.clients.write(change, "west", resend=True)
    return head(stage).version == last.version


@pytest.mark.parametrize("deleted", [False, True])
def test_a_resend_after_the_rejoin_undoes_no_later_write(deleted):
    assert holds(partial(resend_after_the_rejoin, deleted), Layout(witness=False))


async def resend_over_a_delete(keep, *cast):
    stage = Stage(*cast)
    change, _ = await lose_a_put_and_write_again(stage, deleted=True)
    await resend_unawares(stage.clients, change)
    if (await stage.order(Rejoin("east"))).counts != {"conflict": 1}:
        return False
    controller = "west-controller-0"
    stranded, _, _ = await stage.world.ask(controller, stage.world.services[controller].conflict(PAGE, None), 5)
    assert stranded.payload is None
    assert (await stage.order(Resolve(PAGE, keep))).outcome == "done"
    return head(stage).deleted == (keep == "stranded")


@pytest.mark.parametrize("keep", ["stranded", "current"])
def test_a_delete_that_a_resend_undid_unawares_becomes_a_conflict(keep):
    assert holds(partial(resend_over_a_delete, keep), Layout(witness=False))


async def resend_an_edit_that_was_set_aside(deleted, *cast):
    stage = Stage(*cast)
    clients, (change, last) = stage.clients, await lose_a_put_and_write_again(stage, deleted=False)
    edit = replace(clients.new_put(PAGE), idempotent=True)
    for one in (edit, change):
        await resend_unawares(clients, one)
    assert (await stage.order(Rejoin("east"))).counts == {"conflict": 1}
    assert (await stage.order(Resolve(PAGE, "current"))).outcome == "done"
    last = await clients.write(replace(clients.new_put(PAGE), deleted=deleted), "west")
    await clients.write(edit, "west", resend=True)
    return head(stage).version == last.version


@pytest.mark.parametrize("deleted", [False, True])
def test_an_edit_that_is_set_aside_from_its_row_keeps_its_idempotency_key(deleted):
    assert holds(partial(resend_an_edit_that_was_set_aside, deleted), Layout(witness=False))


async def edit_after_the_resend(*cast):
    stage = Stage(*cast)
    change, _ = await lose_a_put_and_write_again(stage, deleted=True)
    await resend_unawares(stage.clients, change)
    edit = await stage.put(PAGE, "west")
    rejoin = await stage.order(Rejoin("east"))
    told = any(line.finding == "resurrected" for line in stage.world.storage.sites["west"].findings())
    return "conflict" not in rejoin.counts and told and head(stage).version == edit.version


def test_an_undone_delete_is_no_conflict_once_the_key_has_been_edited():
    assert holds(edit_after_the_resend, Layout(witness=False))


async def overwrite_a_write_whose_body_was_put_back(deleted, *cast):
    stage = Stage(*cast)
    change, last = await lose_a_put_and_write_again(stage, deleted=deleted)
    resend = await resend_unawares(stage.clients, change)
    book = stage.world.storage.sites["west"].casebooks[stage.world.storage.sites["west"].rows.index(shard(stage))]
    version = resend.version if deleted else last.version
    mended = Finding(stage.world.state().operation, PAGE, version, "dangling", ("content",), "restored")
    await book.record([mended])
    return (await stage.order(Rejoin("east"))).counts.get("conflict") == 1


@pytest.mark.parametrize("deleted", [False, True])
def test_a_repaired_body_does_not_hide_what_a_resend_overwrote(deleted):
    assert holds(partial(overwrite_a_write_whose_body_was_put_back, deleted), Layout(witness=False))
