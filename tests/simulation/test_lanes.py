"""Lanes get through a backlog on a store that is slow or fails, say why when they cannot, and read little."""

import asyncio
import itertools
import re
from collections import Counter
from contextlib import contextmanager
from functools import partial

import pytest

from siteswitch.network.calls import Unreachable
from siteswitch.protocol.journal import LANES
from siteswitch.protocol.ledger import Ledger
from siteswitch.protocol.messages.keepers import Read
from siteswitch.protocol.operations import Reconcile
from siteswitch.replication import backlog, follower
from siteswitch.stores.base import Busy, StoreError, Unreadable
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.faults import LastCopy
from siteswitch_lab.simulation.layout import SITES, Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.stores.rows import Tables


async def write(clients, keys):
    attempts = await asyncio.gather(*(clients.write(clients.new_put(key), "east") for key in keys))
    assert all(attempt.outcome == "acknowledged" for attempt in attempts)
    return sorted(attempt.version for attempt in attempts)


async def build_backlog(world, clients, site, rounds):
    """Returns its last version, as the site's auditor starts."""
    world.kill(f"{site}-auditor-0")
    for _ in range(rounds):
        versions = await write(clients, PAGES * 5)
    world.start(f"{site}-auditor-0")
    return versions[-1]


def mark(world, site, lane):
    return min(min(rows.tables.marks[lane]) for rows in world.storage.sites[site].rows)


async def note(world, site):
    status = await world.ask("east-controller-0", world.services["east-controller-0"].status(), 2)
    return status.sites[site].note


@contextmanager
def counting_reads(world):
    call, reads = world.network.call, Counter()

    async def counted(node, message, timeout_s):
        reads[world.loop.current.name] += isinstance(message, Read)
        return await call(node, message, timeout_s)

    world.network.call = counted
    yield reads
    world.network.call = call


async def swamp_the_writers_content(world, clients, faults, operator):
    """Checking it all at once would take 18 s, and a call is given up after 10. Sweeping it takes as long again."""
    last = await build_backlog(world, clients, "east", 30)
    [server] = world.storage.sites["east"].servers["content"]
    server.bodies_per_second = 100
    attempts = []
    for page in PAGES * 4:
        await asyncio.sleep(0.5)
        attempts.append(await clients.write(clients.new_put(page), "east"))
    assert mark(world, "east", "content") >= last
    assert all(attempt.outcome == "acknowledged" for attempt in attempts)
    assert max(attempt.end - attempt.start for attempt in attempts[3:]) < 1.5
    server.bodies_per_second = 0


def test_a_backlog_on_a_slow_store_ends_and_leaves_room_for_writes():
    assert run_script(swamp_the_writers_content, Layout(shards=4), 0).offences == []


async def fail_every_few_hundred_checks(world, clients, faults, operator):
    content, checked = world.storage.sites["west"].content, itertools.count(1)
    digests = content.digests

    async def now_and_then(objects):
        if [object_ for object_ in objects if next(checked) % 250 == 0]:
            raise StoreError("timed out")
        return await digests(objects)

    content.digests = now_and_then
    last = await build_backlog(world, clients, "west", 15)
    await asyncio.sleep(15)
    assert mark(world, "west", "content") >= last
    assert next(checked) < 3 * 900


def test_a_lane_keeps_what_it_checked_before_a_failure():
    assert run_script(fail_every_few_hundred_checks, Layout(), 0).offences == []


async def time_out_the_beacon(world, clients, faults, operator):
    content = world.storage.sites["west"].content

    async def too_busy(*_):
        raise Busy("write timeout")

    content.set_beacon, marks = too_busy, []
    await write(clients, PAGES)
    for _ in range(100):
        await asyncio.sleep(0.05)
        marks.append(mark(world, "west", "content"))
    assert marks == sorted(marks)
    assert marks[0] < marks[-1]
    del content.set_beacon


def test_a_store_that_says_it_is_busy_is_not_checked_again():
    assert run_script(time_out_the_beacon, Layout(), 0).offences == []


async def keep_one_file_unreadable(world, clients, faults, operator):
    source, target = (world.storage.sites[site].bodies["blobs"] for site in SITES)
    get = source.get

    async def unless_broken(object_):
        if object_[0] == FILES[0]:
            raise StoreError("a block is missing")
        return await get(object_)

    source.get = unless_broken
    world.kill("west-auditor-0")
    before, [broken], after = [await write(clients, keys) for keys in (FILES[1:] * 4, FILES[:1], FILES[1:] * 4)]
    world.start("west-auditor-0")
    await asyncio.sleep(15)
    later = await write(clients, FILES[1:])
    await asyncio.sleep(3)
    assert {version for _, version in target.objects} == {*before, *after, *later}
    assert mark(world, "west", "blobs") == broken - 1
    told = await note(world, "west")
    assert all(words in told for words in ("blobs has made no progress", "media 'f0'", "a block is missing")), told
    source.get = get
    await asyncio.sleep(4)
    assert mark(world, "west", "blobs") > later[-1]
    assert await note(world, "west") == ""


def test_a_file_that_cannot_be_read_holds_the_mark_but_not_the_other_files_and_is_named():
    assert run_script(keep_one_file_unreadable, Layout(revisions=20)).offences == []


async def let_a_cancellation_out(world, clients, faults, operator):
    flaws, cancelled = backlog.flaws, []

    async def cancelled_once(bodies, writes):
        if world.loop.current.name == "west-auditor-0" and not cancelled:
            cancelled.append(writes)
            raise asyncio.CancelledError
        return await flaws(bodies, writes)

    backlog.flaws = cancelled_once  # The script has a process of its own.
    last = (await write(clients, PAGES))[-1]
    await asyncio.sleep(3)
    assert cancelled
    assert mark(world, "west", "content") >= last


def test_a_lane_that_a_driver_cancels_starts_again():
    assert run_script(let_a_cancellation_out, Layout(), 0).offences == []


async def hide_one_auditor_from_another_and_kill_a_third(world, clients, faults, operator):
    call = world.network.call

    async def cut(node, message, timeout_s):
        if (world.loop.current.name, node) == ("west-auditor-1", "west-auditor-2"):
            raise Unreachable("cut")
        return await call(node, message, timeout_s)

    world.network.call = cut
    world.kill("west-auditor-0")
    await asyncio.sleep(3)
    last = (await write(clients, PAGES + FILES))[-1]
    await asyncio.sleep(3)
    assert all(mark(world, "west", lane) >= last for lane in LANES)
    world.network.call = call
    world.start("west-auditor-0")


def test_auditors_that_disagree_on_who_is_alive_leave_no_lane_to_each_other():
    layout = Layout(auditors=4, shards=4, slices=2)
    assert run_script(hide_one_auditor_from_another_and_kill_a_third, layout, 0).offences == []


async def lose_both_sites_rows(world, clients, faults, operator):
    faults.loses_data = True
    await write(clients, PAGES)
    for site in SITES:
        [rows] = world.storage.sites[site].rows
        empty = Tables(marks={lane: [0] for lane in rows.tables.marks})
        faults.last_copies.append(LastCopy(rows, rows.lacking_in(empty)))
        rows.restore(empty)
    await asyncio.sleep(follower._REREAD_S / 2)
    with counting_reads(world) as reads:
        await asyncio.sleep(follower._REREAD_S)
    assert reads["west-auditor-0"] < 25 * follower._REREAD_S  # What following the journal's head takes.
    assert "waiting for a full copy" in await note(world, "west")


def test_lanes_that_wait_for_a_full_copy_do_not_keep_reading_the_journal():
    assert run_script(lose_both_sites_rows, Layout(), 0).offences == []


async def count_reads_at_the_head(world, clients, faults, operator):
    await asyncio.sleep(3)
    with counting_reads(world) as reads:
        began = world.loop.now
        for _ in range(20):
            last = (await write(clients, PAGES + FILES))[-1]
        await asyncio.sleep(1)
    # The shared reader and the cache node's, at up to 20 a second each. There are 40 lanes.
    assert reads["west-auditor-0"] < 45 * (world.loop.now - began)
    assert all(mark(world, "west", lane) >= last for lane in ("tombstones", "rows", "content", "blobs", "cache"))


def test_lanes_at_the_head_share_one_reader():
    assert run_script(count_reads_at_the_head, Layout(shards=4, slices=2), 0).offences == []


async def count_what_is_decoded_to_catch_up(world, clients, faults, operator):
    feed, decoded = Ledger.feed, Counter()

    def counted(ledger, entries):
        batch = feed(ledger, entries)
        decoded[world.loop.current.name] += len(batch.committed)
        return batch

    Ledger.feed = counted  # The script has a process of its own.
    last = await build_backlog(world, clients, "west", 10)
    await asyncio.sleep(5)
    assert all(mark(world, "west", lane) >= last for lane in LANES)
    # Once for the cache node, once for most of the 40 lanes, and once for those that start later.
    assert decoded["west-auditor-0"] <= 3 * 10 * 5 * len(PAGES)


def test_lanes_that_are_behind_share_a_reader_too():
    assert run_script(count_what_is_decoded_to_catch_up, Layout(shards=4, slices=2), 0).offences == []


async def write_an_unreadable_file_again(world, clients, faults, operator):
    source = world.storage.sites["east"].bodies["blobs"]
    world.kill("west-auditor-0")
    [broken], get = await write(clients, FILES[:1]), source.get

    async def unless_broken(object_):
        if object_[1] == broken:
            raise Unreadable("it broke off")
        return await get(object_)

    source.get = unless_broken
    world.start("west-auditor-0")
    await asyncio.sleep(10)
    assert mark(world, "west", "blobs") < broken
    assert not world.storage.sites["west"].findings()
    [again] = await write(clients, FILES[:1])
    await asyncio.sleep(3)
    assert mark(world, "west", "blobs") >= again


def test_a_file_that_cannot_be_read_is_passed_only_once_a_newer_version_is_whole():
    assert run_script(write_an_unreadable_file_again, Layout(), 0).offences == []


async def let_the_only_copy_rot(heals, world, clients, faults, operator):
    faults.loses_data = True
    source, west = world.storage.sites["east"].bodies["blobs"], world.storage.sites["west"]
    world.kill("west-auditor-0")
    [rotted], get, digests = await write(clients, FILES[1:2]), source.get, source.digests

    async def unless_rotted(read, asked):
        if (FILES[1], rotted) in (asked if isinstance(asked, list) else [asked]):
            raise Unreadable("it broke off", [(FILES[1], rotted)])
        return await read(asked)

    source.get, source.digests = partial(unless_rotted, get), partial(unless_rotted, digests)
    world.start("west-auditor-0")
    await asyncio.sleep(15)
    assert [(f.version, f.finding, f.state) for f in west.findings()] == [(rotted, "dangling", "open")]
    assert mark(world, "west", "blobs") < rotted
    await asyncio.sleep(60)
    assert mark(world, "west", "blobs") > rotted
    if heals:
        source.get, source.digests = get, digests
    else:
        await write(clients, FILES[1:2])
    assert (await operator.order(Reconcile())).outcome == "done"
    assert (await clients.read(FILES[1], "west")).outcome == "found"
    source.get, source.digests = get, digests


@pytest.mark.parametrize("heals", [False, True], ids=["written again", "readable again"])
def test_an_only_copy_that_has_rotted_becomes_a_finding_and_lets_the_mark_go_on(heals):
    assert run_script(partial(let_the_only_copy_rot, heals), Layout(), 0).offences == []


async def watch_a_full_copy(world, clients, faults, operator):
    faults.loses_data = True
    last = (await write(clients, [("media", f"File-{number}") for number in range(600)]))[-1]
    await asyncio.sleep(3)
    [server] = world.storage.sites["west"].servers["blobs"]
    server.store.wipe()
    server.bodies_per_second, began = 20, world.loop.now
    await asyncio.sleep(15)
    told = await note(world, "west")
    assert "no progress" not in told
    keys, seconds = map(int, re.search(r"blobs: (\d+) keys and .* MB to go, about (\d+) s", told).groups())
    assert 0 <= keys - (600 - len(server.store.objects)) < 60
    while len(server.store.objects) < 600:
        await asyncio.sleep(0.1)
    assert seconds / 2 < world.loop.now - began - 15 < 2 * seconds
    server.bodies_per_second = 0
    await asyncio.sleep(10)
    assert mark(world, "west", "blobs") >= last


def test_status_tells_how_much_of_a_full_copy_is_left():
    assert run_script(watch_a_full_copy, Layout(), 0).offences == []
