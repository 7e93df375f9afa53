"""A write that the writer refused across a restore, and a database that meets its row in a backup or a full copy."""

import asyncio
import copy
from dataclasses import replace
from functools import partial

import pytest
from steps import FILE, holds, until, write
from test_full_copies import is_whole, wipe
from test_replaced_databases import commit_with_no_answer, refuse_a_write_that_a_rival_history_keeps, versions_served

from siteswitch.protocol.operations import Failover, Rejoin
from siteswitch_lab.simulation.layout import Layout

LINKS = [("east", "west"), ("west", "east")]


async def send_and_lose(deleted, world, clients, faults):
    """Returns the last acknowledged version, and what takes the writer back to it."""
    [west], first = world.storage.sites["west"].rows, await write(clients)
    await asyncio.sleep(2)
    _, restore = await commit_with_no_answer(replace(clients.new_put(FILE), deleted=deleted), world, clients, faults)
    await until(lambda: west.head(FILE).version > first)

    async def refuse_it():
        with faults.cut(LINKS):
            await restore()
            await asyncio.sleep(10)

    return first, refuse_it


async def restore_a_backup_that_has_it(site, wait_s, deleted, world, clients, faults, operator):
    [rows], (first, refuse_it) = world.storage.sites[site].rows, await send_and_lose(deleted, world, clients, faults)
    backup = copy.deepcopy(rows.tables)
    await refuse_it()
    refused = world.state().settled
    await asyncio.sleep(wait_s)
    assert (world.journal_start() > refused) == (wait_s > 5)
    rows.restore(backup)
    await asyncio.sleep(20)
    return await versions_served(clients) == [first, first]


@pytest.mark.parametrize(("wait_s", "kept"), [(5, 1_000_000), (60, 150)], ids=["by the journal", "by a full copy"])
@pytest.mark.parametrize("site", ["east", "west"])
@pytest.mark.parametrize("deleted", [False, True])
def test_a_backup_does_not_bring_a_refused_write_back(deleted, site, wait_s, kept):
    assert holds(partial(restore_a_backup_that_has_it, site, wait_s, deleted), Layout(journal_records=kept))


async def refill_the_standby_before_the_refusal(deleted, world, clients, faults, operator):
    (east,), (west,) = (site.rows for site in world.storage.sites.values())
    first, refuse_it = await send_and_lose(deleted, world, clients, faults)
    east.holds = partial(type(east).holds, east)
    wipe(faults, west)
    await until(lambda: is_whole(west, first))
    await refuse_it()
    await asyncio.sleep(10)
    return await versions_served(clients) == [first, first]


async def refill_the_writer_from_a_standby_that_has_not_heard(deleted, world, clients, faults, operator):
    [east], (first, refuse_it) = world.storage.sites["east"].rows, await send_and_lose(deleted, world, clients, faults)
    world.kill("west-auditor-0")
    await refuse_it()
    wipe(faults, east)
    await until(lambda: is_whole(east, first))
    world.start("west-auditor-0")
    await asyncio.sleep(20)
    return await versions_served(clients) == [first, first]


@pytest.mark.parametrize(
    "script", [refill_the_standby_before_the_refusal, refill_the_writer_from_a_standby_that_has_not_heard]
)
@pytest.mark.parametrize("deleted", [False, True])
def test_a_full_copy_that_takes_such_a_write_ends_with_the_revision_beneath_it(deleted, script):
    assert holds(partial(script, deleted), Layout())


async def restore_it_after_a_forced_failover(to, rejoined, wait_s, world, clients, faults, operator):
    [rows], (first, refuse_it) = world.storage.sites["east"].rows, await send_and_lose(True, world, clients, faults)
    backup, other = copy.deepcopy(rows.tables), world.config.peer_of(to)
    await refuse_it()
    await asyncio.sleep(5)
    with faults.stopped(other, "witness"):
        await operator.order(Failover(to, confirm_down=(other, "witness"), accept_missed_deletes=True))
    assert world.state().voids
    await asyncio.sleep(3)
    if rejoined:
        assert (await operator.order(Rejoin(other))).outcome == "done"
        await asyncio.sleep(wait_s)
    rows.restore(backup)
    await asyncio.sleep(10)
    if not rejoined:
        assert (await operator.order(Rejoin(other))).outcome == "done"
    await asyncio.sleep(10)
    return await versions_served(clients) == [first, first]


@pytest.mark.parametrize(
    ("rejoined", "wait_s", "kept"),
    [(False, 0, 1_000_000), (True, 5, 1_000_000), (True, 60, 150)],
    ids=["before the rejoin", "by the journal", "by a full copy"],
)
@pytest.mark.parametrize("to", ["east", "west"])
def test_the_sites_agree_on_a_refused_delete_after_a_forced_failover_and_a_second_restore(to, rejoined, wait_s, kept):
    assert holds(partial(restore_it_after_a_forced_failover, to, rejoined, wait_s), Layout(journal_records=kept))


async def restore_after_a_rival_has_kept_it(winner, world, clients, faults, operator):
    [rows] = world.storage.sites["east"].rows
    await write(clients)
    await asyncio.sleep(2)
    backup = copy.deepcopy(rows.tables)
    assert await refuse_a_write_that_a_rival_history_keeps(True, winner, world, clients, faults, operator)
    await until(lambda: not world.state().voids)
    rows.restore(backup)
    await asyncio.sleep(10)
    return await versions_served(clients) == ["absent", "absent"]


@pytest.mark.parametrize("winner", ["east", "west"])
def test_a_second_restore_does_not_undo_a_refused_delete_that_a_rival_history_has_kept(winner):
    assert holds(partial(restore_after_a_rival_has_kept_it, winner), Layout())


async def restore_before_a_rival_keeps_it(winner, world, clients, faults, operator):
    [rows], restore = world.storage.sites["east"].rows, faults.restore

    async def restore_twice(server, backup):
        await restore(server, copy.deepcopy(backup))
        await until(lambda: rows.tables.undone)
        await asyncio.sleep(2)
        await restore(server, backup)

    faults.restore = restore_twice
    return await refuse_a_write_that_a_rival_history_keeps(True, winner, world, clients, faults, operator)


@pytest.mark.parametrize("winner", ["east", "west"])
def test_nor_does_one_that_comes_before_that_history(winner):
    assert holds(partial(restore_before_a_rival_keeps_it, winner), Layout())
