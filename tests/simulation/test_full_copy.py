"""A full copy leaves its site whole, whatever is deleted or restored around it."""

import asyncio
import copy
from functools import partial
from itertools import count

import pytest
from steps import FILE, until, write

from siteswitch.protocol.journal import LANES
from siteswitch.protocol.operations import Audit, Failover, Reconcile
from siteswitch.replication import pace, transfer
from siteswitch.scrub import copy as full_copy
from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.application import KIND, transact
from siteswitch_lab.simulation.clients import FILES, KEYS
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.stores.rows import Tables


async def delete_a_file_after_a_full_copy(world, clients, faults, operator):
    faults.loses_data = True
    await write(clients, FILES[0])
    await write(clients, FILES[0])
    await asyncio.sleep(20)
    [rows] = world.storage.sites["west"].rows
    rows.restore(Tables(marks={lane: [0] for lane in LANES}))
    await asyncio.sleep(5)
    await write(clients, FILES[0], deleted=True)
    operator.order = partial(unless_auditing, operator.order)


async def unless_auditing(order, what):
    return await order(Reconcile() if isinstance(what, Audit) else what)


def test_a_full_copy_names_again_the_older_bodies_that_it_left_without_rows():
    assert run_script(delete_a_file_after_a_full_copy, Layout(journal_records=150)).offences == []


async def delete_a_file_before_a_full_copy(world, clients, faults, operator):
    faults.loses_data = True
    await write(clients, FILES[0])
    await asyncio.sleep(3)
    with faults.stopped("west"):
        await write(clients, FILES[0], deleted=True)
        await operator.order(Failover("east"))
        await operator.order(Reconcile(give_up_on="west"))
        await asyncio.sleep(30)
        [rows] = world.storage.sites["west"].rows
        rows.restore(Tables(marks={lane: [0] for lane in LANES}))
    operator.order = partial(unless_auditing, operator.order)


def test_a_full_copy_removes_the_bodies_that_were_deleted_before_it():
    assert run_script(delete_a_file_before_a_full_copy, Layout(journal_records=150)).offences == []


async def lose_the_files_again_during_their_full_copy(restored, world, clients, faults, operator):
    faults.loses_data = True
    await write(clients, FILES[0])
    await asyncio.sleep(20)
    blobs, backup = world.storage.sites["west"].bodies["blobs"], {}
    put = blobs.put

    async def put_and_go_back(*arguments, **options):
        backup.update(copy.deepcopy({name: value for name, value in vars(blobs).items() if name != "put"}))
        await put(*arguments, **options)
        del blobs.put
        vars(blobs).update(backup) if restored else blobs.wipe()

    blobs.put = put_and_go_back
    blobs.wipe()
    await asyncio.sleep(10)
    assert backup
    assert (await clients.read(FILES[0], "west")).outcome == "found"


@pytest.mark.parametrize("restored", [False, True])
def test_a_full_copy_notices_that_its_body_store_went_back(restored):
    script = partial(lose_the_files_again_during_their_full_copy, restored)
    assert run_script(script, Layout(journal_records=150)).offences == []


async def restore_the_rows_during_a_full_copy(world, clients, faults, operator):
    faults.loses_data = True
    [rows] = world.storage.sites["west"].rows
    await write(clients)
    await asyncio.sleep(20)
    copy_in = rows.copy_in

    def wipe():
        rows.restore(Tables(marks={lane: [0] for lane in LANES}))

    async def copy_in_and_forget(revisions):
        await copy_in(revisions)
        if revisions and not world.events.reached["wiped again"]:
            world.events.reach("wiped again")
            wipe()

    rows.copy_in = copy_in_and_forget
    world.kill("west-auditor-0")
    wipe()
    world.start("west-auditor-0")
    await until(lambda: rows.tables.marks["rows"][0] > 1)  # A copy that has only begun is at 1.
    assert world.events.reached["wiped again"]
    assert rows.head(FILE)


def test_a_full_copy_begins_again_if_the_rows_were_restored_meanwhile():
    assert run_script(restore_the_rows_during_a_full_copy, Layout(journal_records=150)).offences == []


async def lose_a_whole_shard(site, world, clients, faults, operator):
    faults.loses_data, stores = True, world.storage.sites[site]
    versions = {key: await write(clients, key) for key in KEYS}
    await asyncio.sleep(20)
    stores.rows[1].restore(Tables(marks={lane: [0] for lane in LANES}))
    for server in (*stores.servers["casebook"][1:2], *stores.servers["blobs"]):
        server.store.wipe()
    await asyncio.sleep(20)
    assert {key: (await clients.read(key, site)).found.version for key in KEYS} == versions
    assert all(stores.is_whole(stores.shard(key).head(key)) for key in KEYS)
    assert {(await clients.write(clients.new_put(key), "east")).outcome for key in KEYS} == {"acknowledged"}


@pytest.mark.parametrize("site", ["east", "west"])
def test_a_shard_that_is_lost_whole_is_refilled_from_the_other_site(site):
    assert run_script(partial(lose_a_whole_shard, site), Layout(shards=2, journal_records=150)).offences == []


async def cut_a_copy_of_rows_short(world, clients, faults, operator):
    faults.loses_data, keys = True, [("page", f"more-{number}") for number in range(40)]
    await asyncio.gather(*(write(clients, key) for key in keys))
    await asyncio.sleep(20)
    [source], [rows], asked = world.storage.sites["east"].rows, world.storage.sites["west"].rows, []
    revisions = source.revisions

    async def half_then_fail(versions):
        if len(asked) == 20:
            asked.append(None)
            raise StoreError("it broke off")
        asked.extend(versions)
        return await revisions(versions)

    transfer._BATCH_BYTES = 1  # The script has a process of its own.
    transfer.Pace, pace._MOST_BYTES = partial(pace.Pace, 1), 1
    source.revisions = half_then_fail
    rows.restore(Tables(marks={lane: [0] for lane in LANES}))
    await until(lambda: all(map(rows.head, keys)))
    assert len(asked) <= len(keys) + 2  # Besides those, the failure and the row that was on its way.


def test_a_copy_of_rows_that_is_cut_short_goes_on_where_it_was():
    assert run_script(cut_a_copy_of_rows_short, Layout(journal_records=150)).offences == []


async def copy_a_table_that_keeps_growing(world, clients, faults, operator):
    """Each transaction inserts ten rows with rising keys, and changes the ten before."""
    faults.loses_data, [rows] = True, world.storage.sites["west"].rows

    async def insert():
        for first in count(step=10):
            names = [f"serial-{number:06}" for number in range(first, first + 20)]
            assert (await transact(world, "east-web-0", names)).outcome == "acknowledged"

    await asyncio.sleep(2)
    inserting = asyncio.create_task(insert())
    await asyncio.sleep(4)
    rows.restore(Tables(marks={lane: [0] for lane in LANES}))
    await asyncio.sleep(10)
    assert world.events.reached["log: copying %s from %s"] and not inserting.done()
    assert rows.serves() and rows.head((KIND, "serial-000000"))
    inserting.cancel()


def test_a_full_copy_ends_though_rows_keep_coming_behind_its_last_key(monkeypatch):
    monkeypatch.setattr(full_copy, "_PAGE", 200)
    assert run_script(copy_a_table_that_keeps_growing, Layout(journal_records=150)).offences == []
