"""A process serves what it holds only when a fresh look-up vouches for it. Each safeguard is taken out in turn."""

import asyncio
import copy
from collections import Counter
from dataclasses import replace
from functools import partial
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec import msgpack

from siteswitch.guard import Payload, Share
from siteswitch.guard.errors import Missing
from siteswitch.guard.lease import Lease
from siteswitch.guard.read import filling, freshness, renewing
from siteswitch.guard.read.doubts import Doubts
from siteswitch.guard.read.filling import Filler
from siteswitch.guard.read.freshness import Freshness, _CacheNode
from siteswitch.guard.read.reads import AS_FOUND, Reader
from siteswitch.guard.read.renewing import Renewer
from siteswitch.protocol.keys import key_hash
from siteswitch.protocol.leases import Holder
from siteswitch.protocol.operations import Audit, Failover, Rejoin, Switch
from siteswitch.replication.trust import body_stores, watch
from siteswitch.scrub import mend
from siteswitch.site.notices import Notice
from siteswitch.stores.base import NOTICE_ID_BYTES, NOTICES_KEPT, StoreError
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.stores.cache import MemoryCache

PAGE, FILE = PAGES[0], FILES[0]
CELLS = Layout(shards=2, caches=2)


@pytest.fixture
def renewing_all(monkeypatch):
    """These scripts have too few keys to look like the loss of a cache."""
    monkeypatch.setattr(renewing, "_EDITS_PER_S", 0)


async def write(clients, key=PAGE, site="east", **fields):
    attempt = await clients.write(replace(clients.new_put(key), **fields), site)
    assert attempt.outcome == "acknowledged"
    return attempt.version


async def hold(clients, site, key=PAGE, **fields):
    """Afterwards the site's web process holds the key, and its cache has the pointer."""
    await write(clients, key, **fields)
    await asyncio.sleep(1)
    assert (await clients.read(key, site)).outcome == "found"
    await asyncio.sleep(0.2)


def held(world, site):
    return set(world.services[f"{site}-web-0"].reader.held.keys())


def calls_of(world, name):
    """Counts a web process's calls to the stores from now on."""
    counts = Counter()

    async def count(label):
        if world.loop.current.name == name:
            counts[label] += 0.5

    world.storage.weather.hold = count
    return counts


def delay(world, name, label, *, answer):
    """Holds that process's next such call, or its answer, until the event is set."""
    release, seen = asyncio.Event(), Counter()

    async def wait(called):
        if world.loop.current.name == name and called == label:
            seen[label] += 1
            while seen[label] == 1 + answer and not release.is_set():
                await asyncio.sleep(0.001)

    world.storage.weather.hold = wait
    return release


# The safeguards.


def no_look_up(patch):
    patch(Freshness, "confirm", lambda self, copy, then: then(copy, self._lease.valid))


def any_version_will_do(patch):
    tell = _CacheNode._tell

    def lax(self, asks, found):
        tell(self, asks, {copy.key: copy.version for copy, _ in asks if found.get(copy.key)})

    patch(_CacheNode, "_tell", lax)


def join_a_round_that_has_begun(patch):
    versions, ask = _CacheNode._versions, _CacheNode.ask

    async def shared(self, keys):
        self.late = []
        try:
            self._tell(self.late, found := await versions(self, keys))
        finally:
            self.late = None
        return found

    patch(_CacheNode, "_versions", shared)
    patch(_CacheNode, "ask", lambda self, one: ask(self, one) if self.late is None else self.late.append(one))
    patch(_CacheNode, "late", None, raising=False)


def no_lease(patch):
    patch(Lease, "valid", property(lambda lease: lease.holder.state is not None))


def no_deletes_laid_over(patch):
    patch(Holder, "judge", lambda *_: "live")


def no_cache_floor(patch):
    patch(_CacheNode, "believes", lambda *_: True)


def no_primary_floor(patch):
    patch(Freshness, "_believes", lambda *_: True)


def no_ticket(patch):
    async def fill(self, entries):
        self.entries |= {key: (version, value) for key, _, version, value in entries}

    patch(MemoryCache, "fill", fill)


def no_lease_after_the_query(patch):
    look_up = Freshness.look_up

    async def heedless(self, key, **options):
        self._lease = SimpleNamespace(valid=True)
        return await look_up(self, key, **options)

    patch(Freshness, "look_up", heedless)


def no_new_era(patch):
    patch(Holder, "_turns_era", lambda *_: False)


def no_notice_from_readers(patch):
    patch(Reader, "_post", lambda self, keys: asyncio.sleep(0, keys))


def no_notice_of_findings(patch):
    patch(mend, "doubt_keys", lambda *_: asyncio.sleep(0))


def no_notice_of_a_store(patch):
    for module in (watch, body_stores):
        patch(module, "doubt_cell", lambda *_: asyncio.sleep(0))


def no_gap_in_the_notices(patch):
    hear = Doubts.hear
    patch(Doubts, "hear", lambda self, *news, **options: hear(self, *news, **options) * 0)


def no_spare_node_is_heard(patch):
    patch(Freshness, "hear_all", lambda *_: asyncio.sleep(0, 0))


def no_heed_of_a_reset(patch):
    patch(freshness, "is_reset", lambda _: False)


def no_primary_behind_the_cache(patch):
    patch(Renewer, "confirm", lambda self, copy, then: then(copy, True))


def no_heed_of_a_restored_shard(patch):
    patch(Reader, "_any_rolled_back", lambda *_: False)


def no_reading_of_links(patch):
    patch(Filler, "_read_link", lambda *_: asyncio.sleep(0, 0))


# What each is for.


async def edit_what_is_held(world, clients, faults, operator):
    """Another process brings the new pointer into the cache."""
    for _ in range(6):
        await write(clients)
        for _ in range(6):
            await clients.read(PAGE, "east")
            await asyncio.sleep(0.05)


async def read_while_an_earlier_look_up_is_on_its_way(world, clients, faults, operator):
    await hold(clients, "east")
    release = delay(world, "east-web-0", "cache.versions", answer=True)
    early = asyncio.create_task(clients.read(PAGE, "east"))
    await asyncio.sleep(0.01)
    await write(clients)
    late = asyncio.create_task(clients.read(PAGE, "east"))
    await asyncio.sleep(0.01)
    release.set()
    await asyncio.gather(early, late)


async def delete_while_the_holder_is_cut_off(world, clients, faults, operator):
    await hold(clients, "west")
    with faults.isolated("west"):
        await write(clients, deleted=True)
        await clients.read(PAGE, "west")


async def delete_before_the_standbys_stores_know(world, clients, faults, operator):
    await hold(clients, "west")
    world.kill("west-auditor-0")
    with faults.lagging("rows", 30):
        await write(clients, deleted=True)
        await clients.read(PAGE, "west")
    world.start("west-auditor-0")


async def edit_while_the_cache_is_away(world, clients, faults, operator):
    await hold(clients, "east")
    [cache] = world.storage.sites["east"].servers["cache"]
    world.kill("east-auditor-0")  # It would empty the node.
    cache.down += 1
    await write(clients)
    cache.down -= 1
    await clients.read(PAGE, "east")
    world.start("east-auditor-0")


async def restore_the_database_to_before_a_delete(world, clients, faults, operator):
    faults.loses_data = True
    await hold(clients, "west")
    [rows] = world.storage.sites["west"].rows
    backup, content = copy.deepcopy(rows.tables), world.storage.sites["west"].content.objects
    bodies = dict(content)
    await write(clients, deleted=True)
    await asyncio.sleep(3)
    world.kill("west-auditor-0")
    with faults.lagging("rows", 30):
        rows.restore(backup)
        content |= bodies
        await clients.read(PAGE, "west")
    world.start("west-auditor-0")


async def edit_while_a_held_version_is_put_back_in_the_cache(world, clients, faults, operator):
    await hold(clients, "east")
    world.storage.sites["east"].servers["cache"][0].store.entries.clear()
    release = delay(world, "east-web-0", "cache.fill", answer=False)
    await clients.read(PAGE, "east")
    await asyncio.sleep(0.1)
    world.kill("east-auditor-0")  # It would evict the key again.
    await write(clients)
    release.set()
    await asyncio.sleep(0.1)
    await clients.read(PAGE, "east")
    world.start("east-auditor-0")


async def ask_a_deposed_primary_after_the_lease_has_run_out(world, clients, faults, operator):
    await write(clients)
    await asyncio.sleep(1)
    [rows], guard, send = world.storage.sites["east"].rows, world.services["east-web-0"], world.links.send
    before = await rows.read([PAGE], 100)

    async def deposed(*_):
        return before

    def deaf(source, target, *rest):
        if not (target.name == "east-web-0" and "keeper" in source.name):
            send(source, target, *rest)

    release, web = asyncio.Event(), world.nodes.pop("east-web-0")  # The clients use the other process.

    async def wait(label):
        while world.loop.current.name == "east-web-0" and label.startswith("cache") and not release.is_set():
            await asyncio.sleep(0.01)

    world.storage.weather.hold, guard._site.stores.rows[0].read = wait, deposed
    slow = asyncio.create_task(world.ask("east-web-0", guard.get(*PAGE), 30))
    world.links.send = deaf
    await asyncio.sleep(4)
    await write(clients)
    await asyncio.sleep(2)
    release.set()
    await slow
    await asyncio.sleep(0.2)
    await clients.read(PAGE, "east")
    world.links.send, world.nodes["east-web-0"] = send, web
    del guard._site.stores.rows[0].read


async def lose_a_held_pages_file_in_a_failover(world, clients, faults, operator):
    """The page reaches the other site and its file does not, so the file is undone at the old site too."""
    faults.loses_data = True
    east, west = world.storage.sites.values()
    with faults.lagging("rows", 300), faults.lagging("blobs", 300):
        lost = await write(clients, FILE)
        await hold(clients, "east", links=(FILE,))
        await west.shard(PAGE).copy_in(await east.shard(PAGE).history(PAGE))
        [(cache, pointer)] = [(cache, cache.entries[PAGE]) for cache in east.caches if PAGE in cache.entries]
        with faults.isolated("east"):
            await operator.order(Failover("west"))
        del east.bodies["blobs"].objects[FILE, lost]  # So that no repair can bring it back.
        world.storage.weather.lag_seconds.clear()
        rejoin = asyncio.create_task(operator.order(Rejoin("east")))
        until = world.loop.now + 6
        while world.loop.now < until:
            cache.entries[PAGE] = pointer  # It is still true, and only the scrubber has a reason to evict it.
            if (await clients.read(PAGE, "east")).found and (await clients.read(FILE, "east")).outcome != "found":
                world.events.offend("no_wrong_data", "the page is served without its file")
            await asyncio.sleep(0.05)
        await rejoin


async def ask(world, name, key):
    """Whether that very process serves it."""
    try:
        return bool(await world.ask(name, world.services[name].get(*key), 30))
    except Missing:
        return False


async def hold_a_page_with_a_file(world, clients):
    version = await write(clients, FILE)
    await write(clients, links=(FILE,))
    await asyncio.sleep(3)
    for _ in range(2):
        assert await ask(world, "east-web-0", PAGE)
        await asyncio.sleep(0.2)
    for cache in world.storage.sites["east"].caches:
        cache.entries.pop(FILE, None)  # A small file's bytes would still be served from there.
    return version


def garble(world, faults, version):
    faults.loses_data = True
    for site in world.storage.sites.values():
        good = site.bodies["blobs"].objects[FILE, version].read()
        site.bodies["blobs"].objects[FILE, version] = Payload(good[::-1])
        site.bodies["blobs"].garbled.add((FILE, version))


async def expect_no_page(world):
    if await ask(world, "east-web-0", PAGE):
        world.events.offend("no_wrong_data", "the page is served without its file")


async def miss_a_held_pages_file_in_another_process(world, clients, faults, operator):
    version = await hold_a_page_with_a_file(world, clients)
    world.kill("east-auditor-0")
    garble(world, faults, version)
    assert not await ask(world, "east-web-1", FILE)
    await expect_no_page(world)
    world.start("east-auditor-0")


async def find_a_held_pages_file_corrupt_in_an_audit(world, clients, faults, operator):
    garble(world, faults, await hold_a_page_with_a_file(world, clients))
    await operator.order(Audit())
    await expect_no_page(world)


async def wipe_the_store_of_a_held_pages_file(world, clients, faults, operator):
    await hold_a_page_with_a_file(world, clients)
    faults.loses_data = True
    with faults.lagging("blobs", 30):
        [server] = world.storage.sites["east"].servers["blobs"]
        server.down += 1
        await asyncio.sleep(0.1)
        server.store.wipe()
        server.down -= 1
        await asyncio.sleep(2)
        await expect_no_page(world)


async def sleep_through_more_notices_than_are_kept(world, clients, faults, operator):
    garble(world, faults, await hold_a_page_with_a_file(world, clients))
    await operator.order(Audit())
    for cache in world.storage.sites["east"].caches:
        for number in range(NOTICES_KEPT):
            await cache.post(number.to_bytes(NOTICE_ID_BYTES) + msgpack.encode(Notice([])))
    await expect_no_page(world)


async def fill_with_a_page_whose_file_is_corrupt(world, clients, faults, operator):
    version = await write(clients, FILE)
    await write(clients, links=(FILE,))
    await asyncio.sleep(3)
    garble(world, faults, version)
    await fill(world, "east-web-0", Share(key_hash(PAGE) % 2))
    await expect_no_page(world)


async def empty_the_node_before_its_notice_is_heard(world, clients, faults, operator):
    version = await hold_a_page_with_a_file(world, clients)
    await fill(world, "east-web-0", Share(cell := key_hash(PAGE) % 2))
    garble(world, faults, version)
    for cache in world.storage.sites["east"].caches:
        cache.entries.pop(FILE, None)
    assert not await ask(world, "east-web-1", FILE)
    await (cache := world.storage.sites["east"].caches[cell]).reset(cache.mark)
    await expect_no_page(world)


async def empty_every_node_before_its_notice_is_heard(world, clients, faults, operator, *, edit=False):
    version = await hold_a_page_with_a_file(world, clients)
    await fill(world, "east-web-0", Share(key_hash(PAGE) % 2))
    garble(world, faults, version)
    for cache in (caches := world.storage.sites["east"].caches):
        cache.entries.pop(FILE, None)
    assert not await ask(world, "east-web-1", FILE)
    for cache in caches:
        await cache.reset(cache.mark)
    if edit:
        await write(clients, links=(FILE,))
    await expect_no_page(world)


async def hold_a_page_whose_file_only_the_cache_still_has(world, clients, faults, operator):
    faults.loses_data = True
    page = next(key for key in PAGES if key_hash(key) % 2 != key_hash(FILE) % 2)
    backup = copy.deepcopy((rows := world.storage.sites["west"].shard(FILE)).tables)
    await write(clients, FILE)
    await write(clients, page, links=(FILE,))
    await asyncio.sleep(1)
    assert await ask(world, "west-web-1", FILE)
    with faults.lagging("rows", 300):
        rows.restore(backup)
        await asyncio.sleep(3)
        assert await ask(world, "west-web-0", page)
        with faults.isolated("east"):
            await operator.order(Failover("west"))
            if await ask(world, "west-web-0", page):
                world.events.offend("no_wrong_data", "the page is served without its file")


async def edit_what_a_cell_holds(world, clients, faults, operator):
    await write(clients)
    await fill(world, "east-web-0", Share(key_hash(PAGE) % 2))
    await write(clients)
    await clients.read(PAGE, "east")


async def fill(world, name, share, seconds=10, *, warm=True):
    async def work():
        guard.keep_filled("page", AS_FOUND, share)
        assert await guard.problems("read")
        while not guard.filled():
            await asyncio.sleep(0.01)

    guard = world.services[name]
    await world.ask(name, work(), seconds)
    assert guard.filled() and guard.is_warm() == warm


LAYOUTS = {
    hold_a_page_whose_file_only_the_cache_still_has: replace(CELLS, web_processes=2),
    empty_the_node_before_its_notice_is_heard: replace(CELLS, web_processes=2),
    empty_every_node_before_its_notice_is_heard: replace(CELLS, web_processes=2),
    edit_what_a_cell_holds: CELLS,
    miss_a_held_pages_file_in_another_process: replace(CELLS, web_processes=2),
    find_a_held_pages_file_corrupt_in_an_audit: CELLS,
    wipe_the_store_of_a_held_pages_file: CELLS,
    sleep_through_more_notices_than_are_kept: CELLS,
    fill_with_a_page_whose_file_is_corrupt: CELLS,
    edit_what_is_held: Layout(web_processes=2),
    ask_a_deposed_primary_after_the_lease_has_run_out: Layout(web_processes=2),
    lose_a_held_pages_file_in_a_failover: CELLS,
}


@pytest.mark.parametrize(
    ("remove", "script", "promise"),
    [
        (no_look_up, edit_what_is_held, "fresh_reads"),
        (any_version_will_do, edit_what_is_held, "fresh_reads"),
        (join_a_round_that_has_begun, read_while_an_earlier_look_up_is_on_its_way, "fresh_reads"),
        (no_lease, delete_while_the_holder_is_cut_off, "deletes_last"),
        (no_deletes_laid_over, delete_before_the_standbys_stores_know, "deletes_last"),
        (no_cache_floor, edit_while_the_cache_is_away, "fresh_reads"),
        (no_primary_floor, restore_the_database_to_before_a_delete, "deletes_last"),
        (no_ticket, edit_while_a_held_version_is_put_back_in_the_cache, "fresh_reads"),
        (no_lease_after_the_query, ask_a_deposed_primary_after_the_lease_has_run_out, "fresh_reads"),
        (no_new_era, lose_a_held_pages_file_in_a_failover, "no_wrong_data"),
        (no_notice_from_readers, miss_a_held_pages_file_in_another_process, "no_wrong_data"),
        (no_notice_of_findings, find_a_held_pages_file_corrupt_in_an_audit, "no_wrong_data"),
        (no_notice_of_a_store, wipe_the_store_of_a_held_pages_file, "no_wrong_data"),
        (no_gap_in_the_notices, sleep_through_more_notices_than_are_kept, "no_wrong_data"),
        (no_spare_node_is_heard, empty_the_node_before_its_notice_is_heard, "no_wrong_data"),
        (no_heed_of_a_reset, empty_every_node_before_its_notice_is_heard, "no_wrong_data"),
        (no_primary_behind_the_cache, edit_what_a_cell_holds, "fresh_reads"),
        (no_heed_of_a_restored_shard, hold_a_page_whose_file_only_the_cache_still_has, "no_wrong_data"),
        (no_reading_of_links, fill_with_a_page_whose_file_is_corrupt, "no_wrong_data"),
    ],
)
def test_a_promise_holds_with_its_safeguard_and_breaks_without(monkeypatch, request, remove, script, promise):
    if remove in (no_spare_node_is_heard, no_heed_of_a_reset, no_primary_behind_the_cache):
        request.getfixturevalue("renewing_all")
    if remove in (no_new_era, no_heed_of_a_restored_shard):  # The notice that each loss posts would stand in for them.
        monkeypatch.setattr("siteswitch.replication.losses.doubt_keys", lambda *_: asyncio.sleep(0))
    layout = LAYOUTS.get(script, Layout())
    assert run_script(script, layout).offences == []
    remove(monkeypatch.setattr)
    assert promise in dict(run_script(script, layout).offences)


def test_an_edit_does_not_bring_back_a_page_whose_files_notice_went_with_the_cache():
    script = partial(empty_every_node_before_its_notice_is_heard, edit=True)
    assert run_script(script, replace(CELLS, web_processes=2)).offences == []


async def wipe_a_store_unseen(world, clients, faults, operator):
    """As when it is emptied between the reading and the writing of its watermark."""
    await hold_a_page_with_a_file(world, clients)
    faults.loses_data = True
    with faults.lagging("blobs", 30):
        (blobs := world.storage.sites["east"].bodies["blobs"]).lose(list(blobs.objects))
        assert not await ask(world, "east-web-1", FILE)
        await expect_no_page(world)


def test_a_read_of_the_file_stops_its_page_though_the_stores_loss_went_unseen():
    assert run_script(wipe_a_store_unseen, replace(CELLS, web_processes=2)).offences == []


async def count_the_calls(world, clients, faults, operator):
    await hold(clients, "east", FILE)
    await write(clients, links=(FILE,))
    await asyncio.sleep(1)
    calls = calls_of(world, "east-web-0")
    await clients.read(PAGE, "east")
    await asyncio.sleep(0.2)
    assert calls == {
        "cache.get": 2,
        "cache.tickets": 2,
        "rows.read": 1,
        "content.get": 1,
        "cache.fill": 1,
    }
    calls.clear()
    assert (await clients.read(PAGE, "east")).found.links == (FILE,)
    assert calls == {"cache.versions": 1}


def test_a_miss_asks_the_database_once_and_a_hit_asks_only_for_versions():
    assert run_script(count_the_calls, Layout()).offences == []


async def read_what_is_not_there(world, clients, faults, operator):
    for write_first in ([], [{}, {"deleted": True}]):
        for fields in write_first:
            await write(clients, **fields)
            assert (await clients.read(PAGE, "east")).outcome == ("absent" if fields else "found")
        await asyncio.sleep(1)
        await clients.read(PAGE, "east")
        await asyncio.sleep(0.2)
        calls = calls_of(world, "east-web-0")
        assert (await clients.read(PAGE, "east")).outcome == "absent"
        assert calls == {"cache.versions": 1}
    await write(clients)
    assert (await clients.read(PAGE, "east")).outcome == "found"


def test_a_key_that_is_deleted_or_was_never_written_costs_as_little_as_a_held_one():
    assert run_script(read_what_is_not_there, Layout()).offences == []


async def edit_a_busy_key(world, clients, faults, operator):
    await hold(clients, "east")
    guard, calls = world.services["east-web-0"], calls_of(world, "east-web-0")

    async def crowd():
        reads = []
        for _ in range(1000):
            reads.append(asyncio.create_task(guard.get(*PAGE)))
            await asyncio.sleep(0.0003)
        return [found.version for found in await asyncio.gather(*reads)]

    crowding = asyncio.create_task(world.ask("east-web-0", crowd(), 5))
    version = await write(clients)
    assert (await crowding)[-1] == version
    assert calls["cache.get"] <= 2
    assert calls["content.get"] == 1


def test_the_readers_of_a_busy_key_share_the_look_up_and_the_load_after_its_edit():
    assert run_script(edit_a_busy_key, Layout()).offences == []


async def crowd_a_page_whose_content_trails(world, clients, faults, operator):
    await hold(clients, "west")
    with faults.lagging("content", 60):
        version, reads = await write(clients), []
        await asyncio.sleep(3)
        assert (await clients.read(PAGE, "west")).outcome == "unavailable"
        for _ in range(20):
            reads.append(asyncio.create_task(clients.read(PAGE, "west")))
            await asyncio.sleep(0.001)
        await asyncio.gather(*reads)
        for read in await asyncio.gather(*(clients.read(PAGE, "west") for _ in range(10))):
            assert read.found and read.found.version == version and read.end - read.start < 0.1
        await asyncio.sleep(2)
        assert (await clients.read(PAGE, "west")).outcome == "unavailable"  # Nothing has kept what the store lacks.


def test_the_standby_renders_a_busy_page_whose_content_is_on_its_way():
    assert run_script(crowd_a_page_whose_content_trails, Layout()).offences == []


async def lose_the_primary(world, clients, faults, operator):
    for key in PAGES[:3]:
        await hold(clients, "east", key)
    await write(clients, PAGES[1])
    await write(clients, PAGES[2], deleted=True)
    [primary] = world.storage.sites["east"].servers["rows"]
    primary.down += 1
    for _ in range(20):
        outcomes = [(await clients.read(key, "east")).outcome for key in PAGES[:3]]
        assert outcomes[:2] == ["found", "unavailable"]
        await asyncio.sleep(1)
    primary.down -= 1


def test_held_keys_are_served_while_their_primary_is_down_and_edited_ones_are_not():
    assert run_script(lose_the_primary, Layout()).offences == []


async def delete_what_is_held(unheard, world, clients, faults, operator):
    for key in PAGES[:2]:
        await hold(clients, "west", key)
    if unheard:
        world.loop.pause(world.process("west-web-0"))
    await write(clients, deleted=True)
    if unheard:
        await asyncio.sleep(5)
        world.loop.resume(world.process("west-web-0"))
        await asyncio.sleep(2)
    assert held(world, "west") == {PAGES[1]}


@pytest.mark.parametrize("unheard", [False, True])
def test_a_deleted_keys_bytes_leave_a_process_that_never_reads_it_again(unheard):
    assert run_script(partial(delete_what_is_held, unheard), Layout()).offences == []


async def delete_during_a_load(world, clients, faults, operator):
    await write(clients)
    release = delay(world, "east-web-0", "content.get", answer=True)
    read = asyncio.create_task(clients.read(PAGE, "east"))
    await asyncio.sleep(0.05)
    await write(clients, deleted=True)
    await asyncio.sleep(2)
    release.set()
    assert (await read).outcome == "found"
    assert held(world, "east") == set()


def test_what_a_slow_read_loaded_is_not_kept_after_its_delete():
    assert run_script(delete_during_a_load, Layout()).offences == []


async def fill_and_move(world, clients, faults, operator):
    await write(clients, FILE)
    for key in PAGES:
        await write(clients, key, links=(FILE,))
    await asyncio.sleep(1)
    await fill(world, "west-web-0", Share(0))
    mine = {key for key in PAGES if Share(0).has(key, world.layout.shards)}
    assert held(world, "west") == mine
    for key in PAGES[:6]:
        await write(clients, key, links=(FILE,))
    await asyncio.sleep(12)
    for order in (Switch("west"), Switch("east"), Failover("west")):
        assert (await operator.order(order)).outcome == "done"
        calls = calls_of(world, "west-web-0")
        assert {(await clients.read(key, "west")).outcome for key in mine} == {"found"}
        assert calls["cache.versions"] >= len(mine), (order, calls)
        assert not calls.keys() & {"rows.read", "rows.revisions", "cache.get"}


async def fill_beside_a_store_that_comes_and_goes(world, clients, faults, operator):
    for key in PAGES:
        await write(clients, key)
    await asyncio.sleep(1)
    content, first_asked = world.services["east-web-0"]._site.stores.bodies["content"], {}

    async def after_twenty_seconds(object_, get=content.get):
        if world.loop.now < first_asked.setdefault(object_, world.loop.now) + 20:
            raise StoreError("busy")
        return await get(object_)

    with mock.patch.object(content, "get", after_twenty_seconds):
        await fill(world, "east-web-0", Share(0), 100)
    assert held(world, "east") == set(PAGES)


async def fill_beside_a_dead_store(world, clients, faults, operator):
    await write(clients)
    await asyncio.sleep(1)
    [content] = world.storage.sites["east"].servers["content"]
    content.down += 1
    await fill(world, "east-web-0", Share(0), 40, warm=False)
    content.down -= 1


@pytest.mark.parametrize("script", [fill_beside_a_store_that_comes_and_goes, fill_beside_a_dead_store])
def test_filling_gives_up_only_on_a_store_that_brings_it_no_further(script, monkeypatch):
    monkeypatch.setattr(filling, "_FIRST_PAGE", 2)
    assert run_script(script, Layout()).offences == []


async def lose_a_cells_cache_node(world, clients, faults, operator):
    await write(clients, FILE)
    for key in PAGES:
        await write(clients, key, links=(FILE,))
    await asyncio.sleep(3)
    await fill(world, "east-web-0", Share(0))
    edited, deleted, *others = [key for key in PAGES if Share(0).has(key, 2)]
    node = world.storage.sites["east"].servers["cache"][0]
    node.down += 1
    calls, rows, data_asked = calls_of(world, "east-web-0"), world.storage.sites["east"].rows[0], set()
    rows.read = lambda keys, most_bytes, read=rows.read: data_asked.add(most_bytes) or read(keys, most_bytes)
    assert all(await asyncio.gather(*(ask(world, "east-web-0", key) for key in others * 20)))
    assert data_asked == {None} and not calls.keys() & {"content.get", "blobs.get", "cache.get"}
    await write(clients, edited)
    await write(clients, deleted, deleted=True)
    assert [(await clients.read(key, "east")).outcome for key in (edited, deleted)] == ["found", "absent"]
    calls.clear()
    assert all([await ask(world, "east-web-0", key) for key in others])
    assert not calls.keys() & {"rows.heads", "rows.read"}  # The spare node has their entries by now.
    node.down -= 1


def test_a_cell_that_loses_its_cache_node_asks_its_primary_for_versions_alone(renewing_all):
    assert run_script(lose_a_cells_cache_node, CELLS).offences == []


async def fill_beside_a_late_cache_node(late_s, world, clients, faults, operator):
    for key in PAGES:
        await write(clients, key)
    await asyncio.sleep(3)
    node = world.storage.sites["east"].servers["cache"][0]
    node.down += 1
    filled = asyncio.ensure_future(fill(world, "east-web-0", Share(0)))
    await asyncio.wait([filled], timeout=late_s)
    if late_s:
        node.down -= 1
    await filled
    if late_s:  # Once a read has found that the node is back, it is the only one to be asked.
        await asyncio.sleep(3)
        await clients.read(next(key for key in FILES if Share(0).has(key, 2)), "east")
    calls = calls_of(world, "east-web-0")
    assert all([await ask(world, "east-web-0", key) for key in PAGES if Share(0).has(key, 2)])
    assert not calls.keys() & {"rows.read", "rows.heads"}
    if not late_s:
        node.down -= 1


@pytest.mark.parametrize("late_s", [1, None], ids=["it comes", "it stays down"])
def test_filling_puts_the_entries_on_the_node_that_will_be_asked(late_s):
    assert run_script(partial(fill_beside_a_late_cache_node, late_s), CELLS).offences == []


async def edit_a_page_that_lists_a_file(world, clients, faults, operator):
    await hold_a_page_with_a_file(world, clients)
    await write(clients, links=(FILE,))
    calls = calls_of(world, "east-web-0")
    assert await ask(world, "east-web-0", PAGE)
    assert (calls["rows.read"], calls["blobs.get"]) == (1, 0)


def test_an_edit_that_lists_the_same_files_does_not_have_them_checked_again():
    assert run_script(edit_a_page_that_lists_a_file, CELLS).offences == []


@pytest.mark.parametrize("layout", [Layout(shards=2), CELLS])
def test_a_standby_that_gets_no_reads_stays_filled_and_asks_no_store_after_a_move(layout):
    assert run_script(fill_and_move, layout).offences == []
