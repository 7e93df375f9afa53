"""A shard that is dead, or has gone backwards, costs the other cells neither their caches nor what they hold."""

import asyncio
import copy
from dataclasses import replace
from functools import partial

import pytest
from steps import refuse, until, write
from test_held import calls_of

from siteswitch.guard.read.freshness import Freshness
from siteswitch.protocol import leases
from siteswitch.protocol.keys import key_hash
from siteswitch.scribe import shards
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

CELLS = Layout(shards=2, caches=2)
GOOD, BAD = ([key for key in (*PAGES, *FILES) if key_hash(key) % 2 == shard] for shard in (0, 1))


@pytest.fixture
def short_memory(monkeypatch):
    monkeypatch.setattr(leases, "MAX_DELETES", 5)
    monkeypatch.setattr(shards, "_STRAGGLING_VERSIONS", 50, raising=False)


async def delete_until_readers_forget(clients):
    for _ in range(10):
        await write(clients, GOOD[-1])
        await write(clients, GOOD[-1], deleted=True)
        await asyncio.sleep(0.8)


async def stores_asked(world, clients, key, site, reads_before=2):
    for _ in range(reads_before):
        await clients.read(key, site)
        await asyncio.sleep(0.1)
    calls = calls_of(world, f"{site}-web-0")
    assert (await clients.read(key, site)).outcome == "found"
    return {label.split(".")[0] for label in calls}


async def kill_a_shard(site, world, clients, faults, operator):
    await write(clients, GOOD[0], links=())
    await write(clients, BAD[0], links=())
    await asyncio.sleep(2)
    await stores_asked(world, clients, BAD[0], site)
    server = world.storage.sites[site].servers["rows"][1]
    server.down += 1
    await clients.write(replace(clients.new_put(BAD[-1]), links=()), "east")  # At the writer it stays undecided.
    await delete_until_readers_forget(clients)
    assert [await stores_asked(world, clients, key, site) for key in (GOOD[0], BAD[0])] == [{"cache"}] * 2
    server.down -= 1


@pytest.mark.parametrize("site", ["east", "west"])
def test_the_caches_are_believed_however_long_a_shard_is_dead(short_memory, site):
    assert run_script(partial(kill_a_shard, site), CELLS).offences == []


async def fill_from_a_straggler(world, clients, faults, operator):
    """A reader that still remembers the delete fills the cache, as it does when it warms up, and later forgets it."""
    await write(clients, BAD[-1], links=())
    await asyncio.sleep(2)
    rows, freshness = world.storage.sites["west"].rows[1], world.services["west-web-0"].reader.freshness
    rows.apply = rows.copy_in = refuse
    with faults.lagging("rows", 60):
        delete = await write(clients, BAD[-1], deleted=True)
        await until(lambda: all(cache.mark > delete for cache in world.storage.sites["west"].caches))

        async def warm_up():
            await freshness.fill_all(await freshness.look_up_all(1, [BAD[-1]], with_data=True, insist=False))

        await world.ask("west-web-0", warm_up(), 5)
        await delete_until_readers_forget(clients)
        await clients.read(BAD[-1], "west")
    del rows.apply, rows.copy_in


def test_a_straggler_puts_no_deleted_key_back_into_a_cache_that_has_passed_it(short_memory, monkeypatch):
    assert run_script(fill_from_a_straggler, CELLS).offences == []
    monkeypatch.setattr(Freshness, "_may_fill", lambda *_: True)
    assert "deletes_last" in dict(run_script(fill_from_a_straggler, CELLS).offences)


async def restore_a_shard(world, clients, faults, operator):
    rows, faults.loses_data = world.storage.sites["west"].rows[1], True
    await write(clients, GOOD[-1])
    await write(clients, GOOD[0], links=(GOOD[-1],))
    backup = copy.deepcopy(rows.tables)
    await asyncio.sleep(2)
    await stores_asked(world, clients, GOOD[0], "west")
    rows.restore(backup)
    await until(lambda: world.state().sites["west"].rolled_back)
    await asyncio.sleep(3)
    calls = calls_of(world, "west-web-0")
    await clients.read(GOOD[0], "west")
    assert set(calls) == {"cache.versions"}


def test_a_page_that_lists_no_key_of_a_restored_shard_is_not_checked_again():
    assert run_script(restore_a_shard, CELLS).offences == []


async def delete_with_no_auditor(world, clients, faults, operator):
    await write(clients, GOOD[0], links=())
    await asyncio.sleep(2)
    world.kill("east-auditor-0")
    for _ in range(60):
        await write(clients, GOOD[-1])
        await write(clients, GOOD[-1], deleted=True)
        await asyncio.sleep(0.2)
    assert (await clients.read(GOOD[0], "east")).outcome == "found"
    world.start("east-auditor-0")


def test_the_writer_outlasts_more_deletes_than_readers_remember_with_no_auditor(monkeypatch):
    monkeypatch.setattr(leases, "MAX_DELETES", 40)
    monkeypatch.setattr(shards, "_STRAGGLING_VERSIONS", 20)
    assert run_script(delete_with_no_auditor, replace(CELLS, slices=2)).offences == []
    monkeypatch.setattr(shards.Watermarks, "_apply_deletes", lambda *_: asyncio.sleep(0))
    with pytest.raises(AssertionError):
        run_script(delete_with_no_auditor, CELLS)
