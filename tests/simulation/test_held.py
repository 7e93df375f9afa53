"""A process serves what it holds only when a fresh look-up vouches for it. Each safeguard is taken out in turn."""

import asyncio
import copy
from collections import Counter
from dataclasses import replace
from functools import partial
from types import SimpleNamespace

import pytest

from siteswitch.guard import Share
from siteswitch.guard.freshness import Freshness, _CacheNode
from siteswitch.guard.lease import Lease
from siteswitch.guard.reads import AS_FOUND
from siteswitch.protocol.cases import Failover, Rejoin, Switch
from siteswitch.protocol.leases import Holder
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.stores.cache import MemoryCache

PAGE, FILE = PAGES[0], FILES[0]
CELLS = Layout(shards=2, caches=2)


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
    patch(Freshness, "confirm", lambda self, copy, then: then(self._lease.valid))


def any_version_will_do(patch):
    tell = _CacheNode._tell
    patch(_CacheNode, "_tell", lambda self, asks, found: tell(self, [(*a[:2], False, a[3]) for a in asks], found))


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


LAYOUTS = {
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
    ],
)
def test_a_promise_holds_with_its_safeguard_and_breaks_without(monkeypatch, remove, script, promise):
    layout = LAYOUTS.get(script, Layout())
    assert run_script(script, layout).offences == []
    remove(monkeypatch.setattr)
    assert promise in dict(run_script(script, layout).offences)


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
    guard = world.services["west-web-0"]

    async def fill():
        guard.keep_filled("page", AS_FOUND, Share(0))
        assert await guard.problems("read")
        while not guard.filled():
            await asyncio.sleep(0.01)

    await world.ask("west-web-0", fill(), 10)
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


@pytest.mark.parametrize("layout", [Layout(shards=2), CELLS])
def test_a_standby_that_gets_no_reads_stays_filled_and_asks_no_store_after_a_move(layout):
    assert run_script(fill_and_move, layout).offences == []
