"""What many cells' recovery asks of the content store that they share, and of each other's databases."""

import asyncio
import contextlib
import itertools
from collections import Counter
from functools import partial

import pytest
from steps import until, write

from siteswitch.journal.client import Journal
from siteswitch.operations import rejoin as rejoining
from siteswitch.protocol.keys import key_hash
from siteswitch.protocol.operations import Failover, Rejoin
from siteswitch.recovery.repair import means
from siteswitch.recovery.repair.listing import WaitingRoom
from siteswitch.recovery.report.listed import ListedBodies
from siteswitch.replication.follower import Follower
from siteswitch.runtime.tasks import each
from siteswitch.scribe.shards import Watermarks
from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

PAGES = [("page", f"Page-{number}") for number in range(200)]
FILES = [("media", f"File-{number}") for number in range(40)]


async def put_all(clients, keys, site="east"):
    await each(keys, lambda key: write(clients, key, site, links=()), 50)


async def fail_over(faults, operator):
    await asyncio.sleep(1)
    with faults.stopped("east"):
        return await operator.order(Failover("west"))


async def replay_into_a_shared_store(world, clients, faults, operator):
    means.share_of = lambda *_: 0.1  # As among 40 cells. The script has a process of its own.
    with faults.lagging("rows", 60):
        await put_all(clients, PAGES)
        await fail_over(faults, operator)
    usual, running, most = means.Means.write, Counter(), Counter()

    async def counted(*args):
        running[name := world.loop.current.name] += 1
        most[name] = max(most[name], running[name])
        try:
            return await usual(*args)
        finally:
            running[name] -= 1

    means.Means.write = counted
    await asyncio.sleep(3)
    assert (await operator.order(Rejoin("east"))).counts == {"restored": len(PAGES)}
    assert 10 < max(most.values()) <= 50


def test_each_cell_keeps_to_its_share_of_the_replays_in_flight():
    assert run_script(replay_into_a_shared_store, Layout(), 0).offences == []


async def wait_for_files_of_other_cells(world, clients, faults, operator):
    with faults.lagging("blobs", 1000):
        await put_all(clients, FILES)
        await asyncio.gather(*(write(clients, page, links=(file,)) for page, file in zip(PAGES, FILES, strict=False)))
        await fail_over(faults, operator)
    await asyncio.sleep(3)
    looks, stored, still_open = Counter(), asyncio.Event(), WaitingRoom._still_open

    async def hold(label):
        if label == "blobs.put":
            await stored.wait()

    async def counted(room, keys):
        looks.update(keys := list(keys))
        return await still_open(room, keys)

    usual, world.storage.weather.hold, WaitingRoom._still_open = world.storage.weather.hold, hold, counted
    rejoin = asyncio.create_task(operator.order(Rejoin("east")))
    await until(lambda: looks)
    await asyncio.sleep(4.5)
    assert 1 < max(looks.values()) <= 5
    stored.set()
    assert (await rejoin).counts == {"restored": 2 * len(FILES)}
    world.storage.weather.hold = usual


def test_among_many_cells_a_page_looks_for_its_file_at_most_once_a_second():
    assert run_script(wait_for_files_of_other_cells, Layout(shards=20), 0).offences == []


async def lose_sight_of_a_shard_again_and_again(world, clients, faults, operator):
    observer, database = world.services["west-controller-0"]._observer, world.storage.sites["west"].servers["rows"]
    usual = Watermarks.hear
    Watermarks.hear = lambda marks, call: usual(marks, call) if call.site == "east" else 1
    await asyncio.sleep(3)
    ledger = observer._ledger
    for _ in range(2):
        with faults.hung(database):
            await asyncio.sleep(4)
        await asyncio.sleep(2)
    Watermarks.hear = usual
    assert observer._ledger is ledger


def test_status_does_not_take_its_auditors_late_word_for_a_rollback_and_read_the_journal_again():
    assert run_script(lose_sight_of_a_shard_again_and_again, Layout(), 0).offences == []


async def fail_some_replays_beside_a_stuck_cell(world, clients, faults, operator):
    with faults.lagging("rows", 60):
        await put_all(clients, pages := PAGES[:20])
        await fail_over(faults, operator)
    stuck = {key for key in pages if key_hash(key) % 2}
    usual, freed, failing = means.Means.write, asyncio.Event(), sorted(set(pages) - stuck)[:3]

    async def troubled(self, replay, body):
        if (key := replay.revision.key) in failing:
            return failing.remove(key)
        if key in stuck:
            await freed.wait()
        return await usual(self, replay, body)

    means.Means.write = troubled
    await asyncio.sleep(3)
    rejoin = asyncio.create_task(operator.order(Rejoin("east")))
    await until(lambda: {f.key for f in world.storage.sites["west"].findings() if f.state == "open"} == stuck)
    freed.set()
    assert not failing and (await rejoin).counts == {"restored": len(pages)}


def test_a_cell_makes_its_next_pass_while_another_is_stuck_in_its_first():
    assert run_script(fail_some_replays_beside_a_stuck_cell, Layout(shards=2), 0).offences == []


async def lose_rows_and_then_their_content_too(world, clients, faults, operator):
    content, looked_for, read_back = world.storage.sites["west"].content, [], Counter()
    digests, follow = content.digests, Journal.follow

    async def counted_looks(objects):
        if (state := world.state()).failover and state.promoted:
            looked_for.extend(objects)
        return await digests(objects)

    async def counted_losses(journal, ledger, **options):
        async for batch in follow(journal, ledger, **options):
            read_back[ledger.cells and min(ledger.cells.indexes)] += len(batch.losses)
            yield batch

    content.digests, Journal.follow = counted_looks, counted_losses
    later = [("page", f"later-{number}") for number in range(360)]
    with faults.lagging("rows", 60):
        await put_all(clients, earlier := PAGES[:40])
        await asyncio.sleep(1)
        with faults.lagging("content", 60):
            await put_all(clients, later)
            await fail_over(faults, operator)
            absent = set(later) - {key for key, _ in content.objects}
    at_fault = {line.key: line.stores for line in world.storage.sites["west"].findings() if line.finding == "lost"}
    assert at_fault.keys() == {*earlier, *later}
    assert {at_fault[key] for key in earlier} == {("rows",)}
    assert {at_fault[key] for key in absent} == {("rows", "content")}
    assert len(earlier) <= len(looked_for) < len(later) / 2
    assert read_back[0] + read_back[1] == 2 * len(at_fault)  # Once to promote its cell, and once to report it.


def test_a_report_reads_only_its_own_cells_losses_and_few_of_the_bodies_that_a_stall_has_lost():
    assert run_script(lose_rows_and_then_their_content_too, Layout(shards=2), 0).offences == []


async def hold_one_file_back(vanishing, world, clients, faults, operator):
    """Its watermark puts every later write in the report's window, though the content's has passed them."""
    west, reads = world.storage.sites["west"], Counter()
    await put_all(clients, files := [("media", f"listed-{number}") for number in range(len(PAGES))])
    await asyncio.sleep(3)

    async def count(label):
        reads[label] += (world.loop.current.place == "west" and bool(world.state().failover)) / 2

    async def counted(objects, digests=west.content.digests):
        reads["pages"] += len(objects) * bool(world.state().failover)
        return await digests(objects)

    with faults.lagging("blobs", 60):
        await write(clients, FILES[0], links=())
        await each(zip(PAGES, files, strict=True), lambda pair: write(clients, pair[0], links=pair[1:]), 50)
        await asyncio.sleep(3)
        usual, world.storage.weather.hold, west.content.digests = world.storage.weather.hold, count, counted
        with faults.stopped("east"):
            if store := west.bodies.get(vanishing):
                faults.loses_data = True
                store.lose([one for one in store.objects if one[0] in (*PAGES[50:], *files[50:])])
            failover = await operator.order(Failover("west", no_repair=True))
            listed = {line.key for line in west.findings() if line.operation == failover.id}
        world.storage.weather.hold = usual
    if vanishing:
        assert listed >= {FILES[0], *PAGES[50:]} and listed.isdisjoint(PAGES[:50])
    else:
        assert listed == {FILES[0]}
        assert 0 < reads["pages"] < len(PAGES) / 2 and 0 < reads["blobs.get"] < len(files) / 2, reads


@pytest.mark.parametrize("vanishing", ["", "content", "blobs"])
def test_a_report_reads_a_sample_of_what_a_watermark_vouches_for_and_all_if_that_fails(vanishing):
    assert run_script(partial(hold_one_file_back, vanishing), Layout(), 0).offences == []


async def list_the_same_late_files_in_every_cell(silent, world, clients, faults, operator):
    (east, west), reads, answer = world.storage.sites.values(), Counter(), ListedBodies.answer

    async def count(label):
        reads[label] += (world.loop.current.place == "west" and bool(world.state().failover)) / 2

    async def refuse(*_):
        raise StoreError("it does not answer")

    with faults.lagging("blobs", 60):
        await write(clients, late := FILES[0], links=())
        await asyncio.sleep(1)
        await put_all(clients, files := FILES[1:11])
        for key, version in [one for one in east.bodies["blobs"].objects if one[0] in files]:
            west.bodies["blobs"].objects[key, version] = east.bodies["blobs"].objects[key, version]
        pairs = list(zip(PAGES, itertools.cycle(files)))
        await each([(PAGES[0], late), *pairs[1:]], lambda pair: write(clients, pair[0], links=pair[1:]), 50)
        await asyncio.sleep(1)
        ListedBodies.answer = refuse if silent else answer
        usual, world.storage.weather.hold = world.storage.weather.hold, count
        with faults.stopped("east"):
            failover = await operator.order(Failover("west", no_repair=True))
        world.storage.weather.hold, ListedBodies.answer = usual, answer
    assert {line.key for line in west.findings() if line.operation == failover.id} == {late, PAGES[0]}
    assert silent or reads["blobs.get"] <= len(files) + 2, reads


@pytest.mark.parametrize("silent", [False, True])
def test_a_file_that_every_cell_lists_is_read_once_for_them_all(silent):
    layout = Layout(shards=5, auditors=5)
    assert run_script(partial(list_the_same_late_files_in_every_cell, silent), layout, 0).offences == []


async def rejoin_while_later_content_is_held_up(world, clients, faults, operator):
    with faults.lagging("rows", 60):
        await put_all(clients, pages := PAGES[:10])
        await fail_over(faults, operator)
    east, admit = world.storage.sites["east"], rejoining._admit

    async def admit_late(*arguments):
        await until(lambda: all(line.state != "open" for line in world.storage.sites["west"].findings()))
        await asyncio.sleep(3)
        stalls.enter_context(faults.lagging("content", 60))
        await write(clients, PAGES[-1], "west")
        await admit(*arguments)

    rejoining._admit = admit_late
    with contextlib.ExitStack() as stalls:
        done = await operator.order(Rejoin("east"))
        assert (done.outcome, done.counts) == ("done", {"restored": len(pages)})
        assert all((page, east.shard(page).head(page).version) in east.content.objects for page in pages)
        assert all(key != PAGES[-1] for key, _ in east.content.objects)
    rejoining._admit = admit


def test_a_rejoin_waits_for_its_repairs_and_not_for_the_writes_that_came_after_them():
    assert run_script(rejoin_while_later_content_is_held_up, Layout(), 0).offences == []


async def rejoin_with_much_of_the_journal_unread(world, clients, faults, operator):
    with faults.lagging("rows", 60):
        await put_all(clients, pages := PAGES[:10])
        await fail_over(faults, operator)
    await put_all(clients, FILES, "west")
    usual, reached = Follower._advance, [world.state().last_loss - 1]

    async def held_back(lane, to, incarnation):
        held = (world.loop.current.place, lane.lane) == ("east", "tombstones")
        return await usual(lane, min(to, reached[0]) if held else to, incarnation)

    def still_open():
        return {line.key for line in world.storage.sites["west"].findings() if line.state == "open"}

    Follower._advance = held_back
    await asyncio.sleep(3)
    rejoin = asyncio.create_task(operator.order(Rejoin("east")))
    await asyncio.sleep(5)
    assert still_open() == set(pages)
    reached[0] += 1
    await until(lambda: not still_open())
    Follower._advance = usual
    assert (await rejoin).counts == {"restored": len(pages)}


def test_replays_wait_until_the_old_site_has_passed_the_last_loss_and_no_longer():
    assert run_script(rejoin_with_much_of_the_journal_unread, Layout(), 0).offences == []


async def rejoin_after_every_key_was_edited(world, clients, faults, operator):
    with faults.lagging("rows", 60):
        await put_all(clients, PAGES)
        await fail_over(faults, operator)
    await put_all(clients, PAGES, "west")
    await asyncio.sleep(3)
    calls = Counter()

    async def count(label):
        calls[label] += (world.loop.current.place == "west") / 2  # It is awaited before and after each.

    usual, world.storage.weather.hold, before = world.storage.weather.hold, count, world.state().intents
    assert (await operator.order(Rejoin("east"))).counts == {"conflict": len(PAGES)}
    world.storage.weather.hold = usual
    assert world.state().intents - before < 10
    assert calls["content.put"] == len(PAGES)
    assert calls["rows.copy_in"] + calls["rows.revisions"] < len(PAGES)


def test_a_conflict_costs_no_intent_and_one_copy_of_its_body_and_shares_its_calls():
    assert run_script(rejoin_after_every_key_was_edited, Layout(), 0).offences == []


async def rejoin_beside_a_starved_shard(silent_s, world, clients, faults, operator):
    files = dict(zip(PAGES, FILES, strict=False))
    with faults.lagging("rows", 60):
        await put_all(clients, FILES)
        await asyncio.gather(*(write(clients, page, links=(file,)) for page, file in files.items()))
        await fail_over(faults, operator)
    await asyncio.sleep(3)
    west = world.storage.sites["west"]
    stuck = {key for key in (*files, *FILES) if 3 in (key_hash(key) % 4, key_hash(files.get(key, key)) % 4)}
    rejoin = asyncio.create_task(operator.order(Rejoin("east"), 400))
    for _ in range(8 // silent_s):
        with faults.hung([west.servers["rows"][3], west.servers["casebook"][3]]):
            await asyncio.sleep(silent_s)
        await asyncio.sleep(0.001)
    assert {line.key for line in west.findings() if line.state == "open"} == stuck
    await rejoin
    assert (await operator.order(Rejoin("east"), 100)).counts == {"restored": 2 * len(FILES)}


@pytest.mark.parametrize("silent_s", [2, 8], ids=["answers late", "times out"])
def test_a_starved_shard_delays_only_its_own_keys_and_the_pages_that_list_them(silent_s):
    assert run_script(partial(rejoin_beside_a_starved_shard, silent_s), Layout(shards=4), 0).offences == []
