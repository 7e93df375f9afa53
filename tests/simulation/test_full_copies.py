"""A database is wiped or restored, and made whole from the other site while more goes wrong."""

import asyncio
import copy
from functools import partial

import pytest
from steps import until, write

from siteswitch.protocol.keys import Revision
from siteswitch.protocol.operations import Reconcile
from siteswitch.scrub import copy as full_copy
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.stores.rows import Tables


def wipe(faults, rows):
    faults.loses_data = True
    rows.restore(Tables(marks={lane: [0] * len(marks) for lane, marks in rows.tables.marks.items()}))


def is_whole(rows, through):
    return min(rows.tables.marks["rows"]) >= through


async def undo_a_write_that_the_copy_has_read(deleted, world, clients, faults, operator):
    """PostgreSQL shows a commit whose wait for the replica was cancelled, and a takeover then undoes it."""
    (east,), (west,) = (site.rows for site in world.storage.sites.values())
    version, scan = await write(clients, PAGES[1], links=()), east.scan
    await asyncio.sleep(2)

    async def scan_and_take_over(after, limit):
        if limit != full_copy._PAGE or east.scan is scan:
            return await scan(after, limit)
        east._add(undone := Revision(PAGES[1], world.state().settled + 1, deleted))
        page, east.scan = await scan(after, limit), scan
        east._drop(undone)
        east.restart()
        return page

    east.scan = scan_and_take_over
    wipe(faults, west)
    await until(lambda: is_whole(west, version))
    assert east.scan is scan
    assert west.head(PAGES[1]) == east.head(PAGES[1])


@pytest.mark.parametrize("deleted", [False, True])
def test_a_full_copy_takes_no_write_that_a_takeover_undoes(deleted):
    assert run_script(partial(undo_a_write_that_the_copy_has_read, deleted), Layout()).offences == []


async def restart_more_often_than_a_copy_takes(world, clients, faults, operator):
    (east,), (west,) = (site.rows for site in world.storage.sites.values())
    versions = {key: await write(clients, key, links=()) for key in PAGES}
    await asyncio.sleep(2)
    scan, pages = east.scan, 0

    async def restart_at_every_fifth(after, limit):
        nonlocal pages
        if limit == full_copy._PAGE and not (pages := (pages + 1) % 5):
            world.kill("west-auditor-0")
            world.start("west-auditor-0")
        return await scan(after, limit)

    east.scan = restart_at_every_fifth
    wipe(faults, west)
    await until(lambda: is_whole(west, max(versions.values())))
    assert {key: west.head(key).version for key in PAGES} == versions


def test_a_full_copy_goes_on_from_where_it_was_cut_short(monkeypatch):
    monkeypatch.setattr(full_copy, "_PAGE", 2)
    monkeypatch.setattr(full_copy, "_PAGES_TO_A_STAGE", 2, raising=False)
    assert run_script(restart_more_often_than_a_copy_takes, Layout()).offences == []


async def delete_after_the_rows_went_back(wiped, world, clients, faults, operator, *, reconcile=True):
    east, west = world.storage.sites.values()
    faults.loses_data, [rows] = True, east.rows
    await write(clients, FILES[1])
    await asyncio.sleep(2)
    backup = copy.deepcopy(rows.tables)
    with faults.lagging("rows", 90):
        for key in FILES[1:] * 5:
            last = await write(clients, key)
        await write(clients, FILES[2], deleted=True)
        wipe(faults, rows) if wiped else rows.restore(backup)
    await until(lambda: is_whole(rows, last))
    await asyncio.sleep(5)
    for key in FILES[1], FILES[3]:
        await write(clients, key, deleted=True)
    if reconcile:
        await operator.order(Reconcile())
    await asyncio.sleep(20)
    left = [o for site in (east, west) for o in site.bodies["blobs"].objects if o[0] in FILES[1:4]]
    assert not left


@pytest.mark.parametrize("wiped", [False, True])
def test_the_bodies_of_lost_writes_to_deleted_keys_go_with_the_repair(wiped):
    assert run_script(partial(delete_after_the_rows_went_back, wiped), Layout()).offences == []


@pytest.mark.parametrize("wiped", [False, True])
def test_a_delete_removes_the_bodies_of_its_key_s_lost_writes(wiped):
    assert run_script(partial(delete_after_the_rows_went_back, wiped, reconcile=False), Layout()).offences == []
