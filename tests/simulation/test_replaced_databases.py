"""A replica takes over without a write that was seen, or a database is replaced by another's copy."""

import asyncio
import contextlib
import copy
from dataclasses import replace
from functools import partial

import pytest
from steps import FILE, PAGE, holds, refuse, until, write

from siteswitch.guard import Payload
from siteswitch.guard.errors import Unavailable
from siteswitch.protocol.cases import DAMAGE, Finding
from siteswitch.protocol.operations import Failover, Reconcile, Rejoin, Switch
from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.stores.rows import Tables


def stall_replica(rows):
    """Commits are visible and get no answer, and nothing else becomes durable. Returns what makes the replica take
    over."""
    replica, commit, outbox = copy.deepcopy(rows.tables), rows.commit, rows.outbox
    waiting = ("commit", "settle", "holds", "advance")

    async def unanswered(*args, **_):
        rows.outbox = []  # The other site gets only what the replica has.
        await commit(*args)
        rows.outbox = outbox
        raise StoreError("its replica may lack it")

    def take_over():
        for name in waiting:
            delattr(rows, name)
        rows.restore(replica)

    vars(rows).update(dict.fromkeys(waiting, refuse), commit=unanswered)
    return take_over


async def hold_the_watermarks(world, key):
    """As any upload does while it is open. Returns a task to cancel."""
    guard, body = world.services["east-web-0"], Payload(b"large")
    body.size, blobs = 1 << 30, guard._site.stores.cell(key).bodies["blobs"]
    put = blobs.put
    blobs.put = lambda object_, payload: asyncio.sleep(20) if payload is body else put(object_, payload)
    upload = world.loop.start(world.process("east-web-0"), guard.put(key[0], f"large-{key[1]}", body=body))
    await asyncio.sleep(1)
    return upload


async def read_a_write_that_is_then_undone(deleted, world, clients, faults, operator):
    faults.loses_data, [rows] = True, world.storage.sites["east"].rows
    first, guard = await write(clients, PAGE), world.services["east-web-0"]
    upload = await hold_the_watermarks(world, FILE)
    take_over = stall_replica(rows)
    known = dict(world.storage.committed), set(world.storage.tombstones)
    attempt = await clients.write(replace(clients.new_put(PAGE), deleted=deleted, links=()), "east")
    assert attempt.outcome == "unknown"
    world.storage.committed, world.storage.tombstones = known
    [cache] = world.storage.sites["east"].caches
    if deleted:  # A reader that has not heard of the delete yet finds its tombstone.
        await asyncio.sleep(0.1)
    await asyncio.gather(world.ask("east-web-0", guard.get(*PAGE), 5), return_exceptions=True)
    await until(lambda: cache.entries.get(PAGE, (0,))[0] > first)
    take_over()
    await asyncio.sleep(3)
    upload.cancel()
    assert (await clients.read(PAGE, "east")).found.version == first


@pytest.mark.parametrize("deleted", [False, True])
def test_a_write_that_a_takeover_undid_leaves_the_cache(deleted):
    layout = Layout(web_processes=1, caches=1)
    assert run_script(partial(read_a_write_that_is_then_undone, deleted), layout).offences == []


async def list_a_file_whose_new_version_is_not_durable(world, clients, faults, operator):
    faults.loses_data, east, guard = True, world.storage.sites["east"], world.services["east-web-0"]
    name = next(name for name in "abcdef" if east.shard(("page", name)) is not east.shard(FILE))
    first = await write(clients, FILE)
    await asyncio.sleep(1)
    known, take_over = dict(world.storage.committed), stall_replica(east.shard(FILE))
    assert (await clients.write(clients.new_put(FILE), "east")).outcome == "unknown"
    world.storage.committed = known
    with pytest.raises(Unavailable):
        await world.ask("east-web-0", guard.put("page", name, links=[FILE]), 10)
    take_over()
    await asyncio.sleep(3)
    await world.ask("east-web-0", guard.put("page", name, links=[FILE]), 10)
    assert [link.version for link in east.shard(("page", name)).head(("page", name)).links] == [first]
    await world.ask("east-web-0", guard.delete("page", name), 10)


def test_a_row_lists_no_version_that_a_takeover_may_undo():
    assert run_script(list_a_file_whose_new_version_is_not_durable, Layout(shards=2, web_processes=1)).offences == []


async def list_a_file_while_the_watermarks_pass_the_look(world, clients, faults, operator):
    async def hold(label):
        if label == "content.put":
            await asyncio.sleep(1)

    version, guard = await write(clients, FILE), world.services["east-web-0"]
    world.storage.weather.hold = hold
    await world.ask("east-web-0", guard.put("page", "Lists", body=Payload(b"text"), links=[FILE]), 10)
    world.storage.weather.hold = None
    [rows] = world.storage.sites["east"].rows
    assert [link.version for link in rows.head(("page", "Lists")).links] == [version]
    await world.ask("east-web-0", guard.delete("page", "Lists"), 10)


def test_a_slow_write_that_lists_a_file_is_not_refused_because_the_watermarks_moved():
    assert run_script(list_a_file_while_the_watermarks_pass_the_look, Layout(web_processes=1)).offences == []


async def seed_the_standby(world, clients, faults, operator):
    faults.loses_data = True
    east, west = (world.storage.sites[name] for name in ("east", "west"))
    await write(clients, PAGE)
    await asyncio.sleep(2)
    await clients.read(PAGE, "west")
    await until(lambda: any(PAGE in cache.entries for cache in west.caches))
    with faults._down(west.servers["rows"]):
        edit = await write(clients, PAGE)
        await asyncio.sleep(3)
        west.rows[0].restore(copy.deepcopy(east.rows[0].tables))
    await asyncio.sleep(5)
    assert (await operator.order(Switch("west"))).outcome == "done"
    assert (await clients.read(PAGE, "west")).found.version == edit
    assert world.state().sites["west"].rolled_back > edit


def test_a_standby_that_is_seeded_from_the_writer_evicts_what_it_missed():
    assert run_script(seed_the_standby, Layout()).offences == []


async def seed_the_writer(world, clients, faults, operator):
    faults.loses_data = True
    east, west = (world.storage.sites[name] for name in ("east", "west"))
    await write(clients, PAGE)
    await asyncio.sleep(2)
    east.rows[0].restore(copy.deepcopy(west.rows[0].tables))
    await asyncio.sleep(5)
    await write(clients, PAGE)


def test_a_writer_that_is_seeded_from_the_standby_takes_writes_again():
    assert run_script(seed_the_writer, Layout()).offences == []


async def start_empty_beside_a_late_database(world, clients, faults, operator):
    faults.loses_data = True
    east, west = (world.storage.sites[name] for name in ("east", "west"))
    version = await write(clients, PAGE)
    await asyncio.sleep(3)
    with faults._down(west.servers["rows"]):
        with faults.stopped("east", "west", "witness"):
            east.rows[0].restore(Tables(marks={lane: [0] * len(m) for lane, m in east.rows[0].tables.marks.items()}))
            for name in world.disks:
                world.disks[name] = world.new_disk()
        await asyncio.sleep(15)
        assert world.state() is None
    await asyncio.sleep(3)
    assert (await operator.order(Failover("west", accept_backup=True))).writer == "west"
    await asyncio.sleep(2)
    assert (await clients.read(PAGE, "west")).found.version == version


def test_an_empty_first_writer_opens_no_epoch_while_the_other_sites_database_is_silent():
    assert run_script(start_empty_beside_a_late_database, Layout()).offences == []


async def restart_under_load(again, world, clients, faults, operator):
    east, guard = world.storage.sites["east"], world.services["east-web-0"]
    [rows], [blobs] = east.rows, east.servers["blobs"]

    async def upload(number):
        await asyncio.gather(guard.put("media", f"open-{number}", body=Payload(b"bytes")), return_exceptions=True)

    async def crowd():
        await asyncio.gather(*map(upload, range(400)))

    await asyncio.sleep(1)
    with faults.hung([blobs]):
        world.loop.start(world.process("east-web-0"), crowd())
        await asyncio.sleep(0.5)
        rows.restart()
        if again:
            await until(lambda: world.state().sites["east"].incarnations)
            await asyncio.sleep(0.3)
            rows.restart()
        await asyncio.sleep(8)
        assert (await rows.record()).admitted


@pytest.mark.parametrize("again", [False, True], ids=["once", "twice"])
def test_a_restarted_database_is_checked_in_seconds_though_many_writes_wait_for_a_jammed_store(again):
    assert run_script(partial(restart_under_load, again), Layout(web_processes=1)).offences == []


async def repair_in_the_middle_of_a_full_copy(world, clients, faults, operator):
    faults.loses_data, east = True, world.storage.sites["east"]
    [rows], [casebook] = east.rows, east.casebooks
    *_, version = [await write(clients, FILE, deleted=deleted) for deleted in (False, True, False)]
    await asyncio.sleep(2)
    copy_in = rows.copy_in
    rows.copy_in = lambda revisions: copy_in(revisions) if all(r.deleted for r in revisions) else refuse()
    rows.restore(Tables(marks={lane: [0] * len(marks) for lane, marks in rows.tables.marks.items()}))
    await until(lambda: rows.head(FILE))
    await casebook.record([Finding(DAMAGE, FILE, version, "dangling", ("blobs",))])
    await operator.order(Reconcile())
    assert [finding.state for finding in east.findings()] == ["open"]
    del rows.copy_in


def test_a_key_is_not_taken_for_deleted_while_a_full_copy_has_brought_only_its_older_tombstone():
    """Seen in seed 505492701."""
    assert run_script(repair_in_the_middle_of_a_full_copy, Layout()).offences == []


async def restore_a_backup_with_writes_that_were_lost(world, clients, faults, operator):
    faults.loses_data, [rows] = True, world.storage.sites["east"].rows
    kept = await write(clients, FILE)
    await asyncio.sleep(2)
    with faults.lagging("rows", 600):
        await write(clients, FILE)
        await asyncio.sleep(1)
        backup, rows.outbox = copy.deepcopy(rows.tables), []
        with faults.stopped("east"):
            await operator.order(Failover("west"))
            await operator.order(Reconcile(give_up_on="east"))
    assert (await operator.order(Rejoin("east"))).outcome == "done"
    await asyncio.sleep(3)
    rows.restore(backup)
    rows.strand = refuse
    await asyncio.sleep(3)
    del rows.strand
    await asyncio.sleep(5)
    assert (head := rows.head(FILE))
    assert head.version == kept


def test_a_restored_standby_retires_no_revision_beneath_a_write_that_it_has_yet_to_set_aside():
    assert run_script(restore_a_backup_with_writes_that_were_lost, Layout(revisions=1)).offences == []


async def commit_with_no_answer(change, world, clients, faults):
    """Returns its revision, and what restores the database to just before it."""
    faults.loses_data, east = True, world.storage.sites["east"]
    [rows], backups, down = east.rows, [], ("settle", "holds", "advance", "sizes")
    commit = rows.commit

    async def unanswered(writes, floors, **_):
        if writes[0].revision.key != FILE:
            return await commit(writes, floors)
        backups.append(copy.deepcopy(rows.tables))
        vars(rows).update(dict.fromkeys(down, refuse))
        await commit(writes, floors)
        raise StoreError("its answer was lost")

    async def restore():
        for name in (*down, "commit"):
            delattr(rows, name)
        await faults.restore(east.servers["rows"][0], backups[0])

    rows.commit = unanswered
    assert (await clients.write(change, "east")).outcome == "unknown"
    return rows.tables.revisions[rows.head(FILE).version], restore


async def versions_served(clients):
    reads = [await clients.read(FILE, site) for site in ("east", "west")]
    return [read.found.version if read.found else read.outcome for read in reads]


async def restore_beneath_a_write_that_has_left(deleted, late, world, clients, faults, operator):
    """The standby has its row and cannot be asked, or gets its row only after the refusal."""
    [west], first = world.storage.sites["west"].rows, await write(clients)
    change = replace(clients.new_put(FILE), deleted=deleted, idempotent=True)
    await asyncio.sleep(2)
    with faults.lagging("rows", 60 if late else 0):
        revision, restore = await commit_with_no_answer(change, world, clients, faults)
        await until(lambda: late or west.head(FILE).version > first)
        with faults.cut([] if late else [("east", "west"), ("west", "east")]):
            await restore()
            await asyncio.sleep(10)
    if late:
        await west.copy_in([revision])
    await asyncio.sleep(10)
    if await versions_served(clients) != [first, first] or world.storage.sites["east"].findings():
        return False
    assert (await operator.order(Switch("west"))).outcome == "done"
    resend = await clients.write(change, "west", resend=True)
    await asyncio.sleep(2)
    return await versions_served(clients) == ["absent" if deleted else resend.version] * 2


@pytest.mark.parametrize("late", [False, True])
@pytest.mark.parametrize("deleted", [False, True])
def test_the_standby_does_not_keep_an_unanswered_write_that_the_writer_has_refused(deleted, late):
    assert holds(partial(restore_beneath_a_write_that_has_left, deleted, late), Layout())


async def refuse_a_write_that_a_rival_history_keeps(deleted, winner, world, clients, faults, operator):
    """West lacks the write's outcome. East refuses it after a restore, and west then goes on without east."""
    await write(clients)
    change = replace(clients.new_put(FILE), deleted=deleted, idempotent=True)
    await asyncio.sleep(2)
    revision, restore = await commit_with_no_answer(change, world, clients, faults)
    await until(lambda: deleted or revision.version in world.storage.sites["west"].shard(FILE).tables.revisions)
    with contextlib.ExitStack() as west_is_down, contextlib.ExitStack() as east_is_down:
        with faults.stopped("west"):
            await restore()
            await until(lambda: world.state().settled > revision.version)
            await asyncio.sleep(3)
            east_is_down.enter_context(faults.stopped("east", "witness"))
        await asyncio.sleep(2)
        await operator.order(Failover("west", confirm_down=("east", "witness"), accept_missed_deletes=True))
        await asyncio.sleep(5)
        if deleted:
            assert (await clients.read(FILE, "west")).outcome == "absent"
        else:
            assert (await clients.write(change, "west", resend=True)).outcome == "acknowledged"
        if winner == "east":
            west_is_down.enter_context(faults.stopped("west"))
            east_is_down.close()
            await asyncio.sleep(5)
            await operator.order(Failover("east", confirm_down=("west",)))
    await asyncio.sleep(10)
    assert world.state().writer == winner
    rejoin = asyncio.create_task(operator.order(Rejoin(world.config.peer_of(winner))))
    while not rejoin.done():
        if deleted and (await clients.read(FILE, "west")).found:
            return False
        await asyncio.sleep(0.05)
    await asyncio.sleep(2)
    reads = [await clients.read(FILE, site) for site in ("east", "west")]
    return {read.found.data if read.found else read.outcome for read in reads} == {"absent" if deleted else change.data}


@pytest.mark.parametrize("winner", ["east", "west"])
@pytest.mark.parametrize("deleted", [False, True])
def test_such_a_refusal_undoes_no_write_that_a_rival_history_has_kept(deleted, winner):
    assert holds(partial(refuse_a_write_that_a_rival_history_keeps, deleted, winner), Layout())
