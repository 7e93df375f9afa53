"""Auditors copy a backlog that is late, and spare the stores what they can of it."""

import asyncio
from dataclasses import replace
from functools import partial

import pytest
from msgspec import structs

from siteswitch.payload import Payload
from siteswitch.protocol.journal import Intent
from siteswitch.protocol.keys import Condition
from siteswitch.protocol.operations import Switch
from siteswitch.replication import backlog, follower, rendering, stream
from siteswitch.replication.progress import what_is_left
from siteswitch.replication.source import Nowhere
from siteswitch.runtime import metrics
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def fall_behind(world, clients, faults, operator):
    follower._DROP_KEYS, stream.OVERDUE_S["rows"] = 2, 0.3  # The script has a process of its own.
    [rows] = world.storage.sites["west"].rows
    follow, skips = rows.follow, []

    async def noting(peer, *, from_now=False):
        skips.append(from_now)
        await follow(peer, from_now=from_now)

    rows.follow = noting
    with faults.lagging("rows", 3):
        early = await asyncio.gather(*(clients.write(clients.new_put(page), "east") for page in PAGES[:6]))
        await asyncio.sleep(2)
        # These are in the backlog that is dropped, but not in the batch that is being copied.
        late = [await clients.write(clients.new_put(page), "east") for page in PAGES[6:]]
        await asyncio.sleep(8)
    assert any(skips)
    assert (await operator.order(Switch("west"))).outcome == "done"
    for attempt in early + late:
        assert (await clients.read(attempt.change.key, "west")).found.version == attempt.version


def test_no_row_is_lost_with_the_backlog():
    assert run_script(fall_behind, Layout()).offences == []


async def fall_behind_on_content(world, clients, faults, operator):
    east, west = (world.storage.sites[site].content for site in ("east", "west"))
    east.on_write, digests, looked_for = lambda *_: None, west.digests, set()

    async def noting(objects):
        looked_for.update(objects)
        return await digests(objects)

    world.kill("west-auditor-0")
    attempts = [await clients.write(clients.new_put(page), "east") for page in PAGES]
    deleted, *kept = [(attempt.change.key, attempt.version) for attempt in attempts]
    await clients.write(replace(clients.new_put(PAGES[0]), deleted=True), "east")
    await asyncio.sleep(stream.OVERDUE_S["content"] + 1)
    west.digests = noting
    world.start("west-auditor-0")
    await asyncio.sleep(3)
    assert set(west.objects) == set(kept)
    assert looked_for >= set(kept)
    assert deleted not in looked_for


def test_late_content_is_copied_and_what_is_deleted_is_not_looked_for():
    assert run_script(fall_behind_on_content, Layout()).offences == []


@pytest.fixture(autouse=True)
def nothing_copied_yet():
    """A script's process inherits the counts of the tests that ran before it."""
    metrics.COPIED.clear()


def copied(store):
    return metrics.COPIED.labels(store)._value.get()


async def write_steadily(clients, seconds):
    writes = []
    for turn in range(seconds * 50):
        writes.append(asyncio.create_task(clients.write(clients.new_put(PAGES[turn % len(PAGES)]), "east")))
        await asyncio.sleep(0.02)
    return await asyncio.gather(*writes)


async def trail_by_two_seconds(world, clients, faults, operator):
    with faults.lagging("rows", 2):
        await write_steadily(clients, 8)
        await asyncio.sleep(5)
    assert copied("rows") <= 2


def test_what_a_lagging_stream_will_bring_is_not_copied_too():
    assert run_script(trail_by_two_seconds, Layout(revisions=100), 0).offences == []


async def break_the_stream_for_a_while(world, clients, faults, operator):
    east, west = world.storage.sites["east"].content, world.storage.sites["west"]
    pass_on, east.on_write = east.on_write, lambda *_: None
    attempts = await write_steadily(clients, 3)
    await asyncio.sleep(0.7)
    assert min(west.rows[0].tables.marks["content"]) >= attempts[-1].version
    east.on_write = pass_on
    await write_steadily(clients, 3)
    assert copied("content") == len(attempts)


def test_a_broken_stream_is_stood_in_for_at_once_and_no_longer_than_need_be():
    assert run_script(break_the_stream_for_a_while, Layout(revisions=100), 0).offences == []


async def hold_up_one_copy(world, clients, faults, operator):
    [rows], lags = world.storage.sites["west"].rows, world.network.lag_seconds
    with faults.lagging("rows", 2):
        world.network.lag_seconds = lambda store: 30
        attempt = await clients.write(clients.new_put(PAGES[0]), "east")
        await asyncio.sleep(1)
    world.network.lag_seconds = lags
    await asyncio.sleep(5)
    assert min(rows.tables.marks["rows"]) >= attempt.version


def test_a_copy_that_is_held_up_does_not_hold_the_mark_once_the_stream_has_brought_its_row():
    assert run_script(hold_up_one_copy, Layout(), 0).offences == []


async def ask_what_is_left(world, clients, faults, operator):
    async def left():
        site = world.services["west-scribe-0"]._site
        return (await world.ask("west-scribe-0", what_is_left(site, "west"), 2))["blobs"]

    with faults.lagging("blobs", 3):
        attempts = await asyncio.gather(*(clients.write(clients.new_put(file), "east") for file in FILES))
        await asyncio.sleep(1)
        held = await left()
        sizes = [world.storage.committed[attempt.version].revision.body.size for attempt in attempts]
        assert (held.keys, held.bytes, held.seconds) == (len(FILES), sum(sizes), None)
        await asyncio.sleep(3)
        assert (await left()).seconds == 0


def test_auditors_tell_the_keys_and_bytes_that_are_left():
    assert run_script(ask_what_is_left, Layout(auditors=2, shards=2), 0).offences == []


async def render_at_the_standby(world, clients, faults, operator):
    world.config.kinds["page"] = structs.replace(world.config.kinds["page"], render_at_standby=True)
    world.kill("west-auditor-0")
    world.start("west-auditor-0")
    east, west = (world.storage.sites[site].content for site in ("east", "west"))
    east.on_write = west.on_write = lambda *_: None  # Each site has a keyspace of its own.
    get, sent = east.get, []

    async def noting(object_):
        sent.append(object_[0])
        return await get(object_)

    def differently(config, revision):
        return Payload(b"another version's") if revision.key == PAGES[0] else render(config, revision)

    east.get, render, rendering.render = noting, rendering.render, differently  # The script has a process of its own.
    with faults.lagging("rows", 1):
        attempts = [await clients.write(clients.new_put(page), "east") for page in PAGES]
        await asyncio.sleep(3)
    assert set(west.objects) == {(attempt.change.key, attempt.version) for attempt in attempts}
    assert sent == [PAGES[0]]


def test_a_standby_that_renders_is_sent_only_what_comes_out_differently():
    assert run_script(render_at_the_standby, Layout(), 0).offences == []


async def render_a_row_that_never_comes(world, clients, faults, operator):
    world.config.kinds["page"] = structs.replace(world.config.kinds["page"], render_at_standby=True)
    world.kill("west-auditor-0")
    world.start("west-auditor-0")
    east, west = (world.storage.sites[site] for site in ("east", "west"))
    east.content.on_write = west.content.on_write = lambda *_: None
    with faults.lagging("rows", 2):
        older, newer = [await clients.write(clients.new_put(PAGES[0]), "east") for _ in range(2)]
        rows = east.shard(PAGES[0])
        rows._drop(rows.tables.revisions[older.version])
        await west.shard(PAGES[0]).follow(rows, from_now=True)
        await asyncio.sleep(1)
    await asyncio.sleep(20)
    assert (PAGES[0], newer.version) in west.content.objects
    assert world.state().sites["west"].marks["content"] >= newer.version


def test_a_standby_that_renders_does_not_wait_for_a_row_that_the_writer_no_longer_has():
    assert run_script(render_a_row_that_never_comes, Layout(), 0).offences == []


async def edit_an_old_version(world, clients, faults, operator):
    old, _ = [await clients.write(clients.new_put(PAGES[0]), "east") for _ in range(2)]
    content, stored = world.storage.sites["east"].content, []
    content.on_write = lambda object_, timestamp, payload: stored.append(payload)
    edit = await clients.write(replace(clients.new_put(PAGES[0]), condition=Condition(one_of=(old.version,))), "east")
    assert edit.outcome == "refused"
    assert not any(stored)


def test_no_body_is_stored_for_an_edit_that_is_bound_to_be_refused():
    assert run_script(edit_an_old_version, Layout(), 0).offences == []


async def drain_for_long(world, clients, faults, operator):
    west = world.storage.sites["west"]
    put, stored = west.bodies["blobs"].put, []

    async def noting(object_, payload, **options):
        stored.append(object_)
        await put(object_, payload, **options)

    west.bodies["blobs"].put = noting
    with faults.lagging("blobs", 3):
        await clients.write(clients.new_put(FILES[0]), "east")
        switch = asyncio.create_task(operator.order(Switch("west", max_pause_s=2, drain_timeout_s=40)))
        for number in range(60):
            last = await clients.write(clients.new_put(("media", f"File-{number}")), "east")
            await asyncio.sleep(0.4)
        assert not switch.done()
        await asyncio.sleep(4)
    assert min(west.rows[0].tables.marks["blobs"]) >= last.version
    await switch
    assert len(stored) == len(set(stored)) >= 60


def test_no_file_is_copied_twice_however_long_a_switch_drains():
    assert run_script(drain_for_long, Layout(), 0).offences == []


async def write_few_keys_often(rows_lag_s, world, clients, faults, operator):
    backlog._FOLDED_FROM = 20  # The script has a process of its own.
    east, west = (world.storage.sites[site] for site in ("east", "west"))
    east.content.on_write = lambda *_: None
    world.kill("west-auditor-0")
    with faults.lagging("rows", rows_lag_s):
        last = max(attempt.version or 0 for attempt in await write_steadily(clients, 4))
        await asyncio.sleep(3)
        before = copied("content")
        world.start("west-auditor-0")
        await asyncio.sleep(8)
        assert min(west.rows[0].tables.marks["content"]) >= last
        # With no row of the newest, an older one may yet become the head, and must be whole.
        assert copied("content") - before == (200 if rows_lag_s else len(PAGES))


@pytest.mark.parametrize("rows_lag_s", [0, 60])
def test_only_the_newest_body_of_a_key_is_copied_if_its_row_is_here(rows_lag_s):
    assert run_script(partial(write_few_keys_often, rows_lag_s), Layout(), 0).offences == []


async def swamp_the_standbys_content_with_its_own_stream(world, clients, faults, operator):
    async def hold(label):
        if label.startswith("content.") and "beacon" not in label and world.loop.current.place == "west":
            await asyncio.sleep(0.75)  # On the way there, and again on the way back.

    await write_steadily(clients, 1)
    usual, world.storage.weather.hold = world.storage.weather.hold, hold
    last = max(attempt.version for attempt in await write_steadily(clients, 20))
    await asyncio.sleep(6)
    assert min(world.storage.sites["west"].rows[0].tables.marks["content"]) >= last
    world.storage.weather.hold = usual


def test_a_standby_whose_store_is_late_for_other_reasons_keeps_up_with_what_arrives():
    assert run_script(swamp_the_standbys_content_with_its_own_stream, Layout(), 0).offences == []


async def lack_a_great_many_rows(world, clients, faults, operator):
    site, under_way, most = world.services["east-auditor-0"]._site, [], []

    async def settle(*_, **__):
        under_way.append(None)
        most.append(len(under_way))
        await asyncio.sleep(1)
        under_way.pop()

    async def work():
        absent = backlog.Backlog(site, site.stores.cells[0], "rows", 0.01, source=Nowhere())
        running = asyncio.create_task(absent.run())
        await absent.ensure([Intent(("page", str(n)), (9 << 43) + n) for n in range(8_000)], age_s=60)
        running.cancel()

    backlog.settle_absent_rows = settle  # The script has a process of its own.
    await world.ask("east-auditor-0", work(), 120)
    assert max(most) == 2 < len(most)


def test_rows_that_neither_site_has_are_settled_a_few_groups_at_a_time():
    assert run_script(lack_a_great_many_rows, Layout()).offences == []
