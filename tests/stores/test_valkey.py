"""Cache nodes that are set up otherwise than the lab's."""

import asyncio
import subprocess
import sys
from contextlib import asynccontextmanager, suppress

import other_servers
import pytest
from msgspec.structs import replace

from siteswitch.config import Place, RowsConfig, Secret
from siteswitch.runtime.retry import persist
from siteswitch.stores.base import StoreError
from siteswitch.stores.connect import connect
from siteswitch.stores.valkey.cache import ValkeyCache
from siteswitch_lab.binaries import fetch_other


@asynccontextmanager
async def opened(config, **changes):
    cache = ValkeyCache(replace(config, **changes), config.nodes[0])
    try:
        yield cache
    finally:
        await cache.close()


def command(config, *words):
    host, port = config.nodes[0].split(":")
    arguments = [fetch_other("redis-server=8.8") / "redis-cli", "-h", host, "-p", port, *words]
    return subprocess.check_output(arguments, env={"REDISCLI_AUTH": config.password.reveal()}, text=True).strip()


@pytest.mark.parametrize("name", ["session:42", "v1:user:42"])
async def test_a_database_in_use_is_never_claimed_or_emptied_and_another_is_offered(tmp_path, name):
    with other_servers.redis(tmp_path) as config:
        command(config, "SET", name, "theirs")
        async with opened(config) as cache:
            for claim in (cache.advance(0, 1), cache.reset(1)):
                with pytest.raises(StoreError, match="another program"):
                    await claim
            [problem] = await cache.problems()
            assert "`cache.database`" in problem.fix
        async with opened(config, database=3) as cache:
            await cache.reset(7)
            assert await cache.problems() == []
            command(config, "CLIENT", "KILL", "TYPE", "normal")
            await persist(lambda: cache.reset(8), 30)
        assert command(config, "KEYS", "*") == name


async def test_a_reset_removes_none_of_the_keys_that_another_program_added_later(tmp_path):
    keys, theirs = [("page", f"Page-{number}") for number in range(20_000)], {"session:42", "v1:users", "v1:e:42"}
    with other_servers.redis(tmp_path) as config:
        async with opened(config) as cache:
            await persist(lambda: cache.reset(5), 30)
            tickets = await persist(lambda: cache.tickets(keys), 30)
            entries = [(key, ticket, 3, b"entry") for key, ticket in zip(keys, tickets, strict=True)]
            await persist(lambda: cache.fill(entries), 30)
            command(config, "MSET", *(word for name in theirs for word in (name, "theirs")))
            with suppress(StoreError):  # Its sample may hold one of them.
                await cache.reset(6)
            assert command(config, "EXISTS", *theirs) == "3"
            command(config, "DEL", *theirs)
            await persist(lambda: cache.reset(7), 30)
            await persist(lambda: cache.fill(entries), 30)
            assert command(config, "KEYS", "v1:[et]:*") == ""


async def test_a_node_is_not_believed_during_a_reset_and_keeps_nothing_that_a_slow_reader_fills(tmp_path):
    keys = [("page", f"Page-{number}") for number in range(3_000)]
    with other_servers.redis(tmp_path) as config:
        cache, reader = (ValkeyCache(config, config.nodes[0], far=True) for _ in range(2))
        await cache.reset(5)
        entries = [(key, ticket, 3, b"old") for key, ticket in zip(keys, await reader.tickets(keys), strict=True)]
        run, seen = cache._run, []

        async def then_fill(*call):
            answer = await run(*call)
            await reader.fill(entries)
            seen.append(await reader.get(keys))
            return answer

        cache._run = then_fill
        await cache.reset(9)
        assert len(seen) > 4
        assert seen == [(0, [None] * len(keys))] * (len(seen) - 1) + [(9, [None] * len(keys))]
        await asyncio.gather(cache.close(), reader.close())


async def test_a_process_with_another_list_of_nodes_trusts_nothing_until_the_node_is_emptied(tmp_path):
    key = ("page", "Moved")
    with other_servers.redis(tmp_path) as config:
        async with opened(config) as old, opened(config, nodes=[*config.nodes, "127.0.0.1:1"]) as new:
            await old.reset(5)
            await old.fill([(key, (await old.tickets([key]))[0], 3, b"entry")])
            assert not await new.advance(0, 9)
            assert (await old.get([key]), await new.get([key])) == ((5, [b"entry"]), (0, [None]))
            await new.reset(9)
            assert (await old.get([key]), await new.get([key])) == ((0, [None]), (9, [None]))


@pytest.mark.parametrize(
    "options",
    [[], ["--save", "3600 1"], ["--save", "3600 1", "--user", "default", "on", "nopass", "~*", "+@all", "-config"]],
)
async def test_a_node_that_restarts_from_its_file_serves_nothing_that_was_evicted(tmp_path, options):
    key = ("page", "Edited")
    with other_servers.redis(tmp_path, *options) as config:
        async with opened(config) as cache:
            await cache.reset(5)
            await cache.fill([(key, (await cache.tickets([key]))[0], 3, b"old")])
            assert await cache.get([key, ("page", "Other")]) == (5, [b"old", None])
            command(config, "SAVE")
            await cache.evict([(key, 4)])
            command(config, "SHUTDOWN", "NOSAVE")
            with other_servers.redis(tmp_path, *options, in_place_of=config):
                assert await persist(lambda: cache.get([key]), 30) == (0, [None])
                assert await persist(lambda: cache.versions([key], b""), 30) == (0, [None], [])
                assert command(config, "KEYS", "v1:e:*")


@pytest.mark.parametrize(
    ("options", "version", "named"),
    [
        (["--maxmemory-policy", "allkeys-lru"], "8.8", "volatile-lru"),
        (["--cluster-enabled", "yes"], "8.8", "cluster mode"),
        (["--user", "default", "on", "nopass", "~*", "+@all", "-@scripting"], "8.8", "run scripts"),
        (["--user", "default", "on", "nopass", "~*", "+@all", "-@write"], "8.8", "write every key"),
        (["--user", "default", "on", "nopass", "~*", "+@all", "-unlink"], "8.8", "denies UNLINK"),
        (["--rename-command", "UNLINK", "FORGET"], "8.8", "denies UNLINK"),
        (["--user", "default", "on", "nopass", "~*", "+@all", "-@list"], "8.8", "denies LPUSH"),
        (["--replicaof", "127.0.0.1", "0"], "8.8", "only primaries"),
        (["--save", "3600", "1"], "8.8", "saves its entries"),
        (["--appendonly", "yes"], "8.8", "saves its entries"),
        ([], "6.2", "Redis 7"),
    ],
)
async def test_a_setting_that_would_break_it_is_named_with_its_fix(tmp_path, options, version, named):
    with other_servers.redis(tmp_path, *options, version=version) as config:
        async with opened(config) as cache:
            assert named in str(await cache.problems())


async def test_a_late_reply_goes_to_no_other_call(tmp_path):
    keys = [("page", f"Page-{number}") for number in range(50)]
    with other_servers.redis(tmp_path) as config:
        async with opened(config) as cache:
            await cache.reset(5)
            tickets = await cache.tickets(keys)
            await cache.fill([(key, ticket, 3, key[1].encode()) for key, ticket in zip(keys, tickets, strict=True)])
            await cache.get([])
            command(config, "CLIENT", "PAUSE", "1000")
            abandoned, late = [asyncio.create_task(cache.get([key])) for key in keys[:2]]
            await asyncio.sleep(0.01)
            abandoned.cancel()
            with pytest.raises(StoreError, match="no answer"):
                await late
            answers = await persist(lambda: asyncio.gather(*(cache.get([key]) for key in keys)), 30)
            assert answers == [(5, [key[1].encode()]) for key in keys]


async def test_an_eviction_outlasts_a_short_pause_but_a_node_that_has_failed_one_gets_a_single_try(tmp_path):
    with other_servers.redis(tmp_path) as config:
        async with opened(config) as cache:
            await persist(lambda: cache.reset(5), 30)
            tries, run = [], cache._run
            cache._run = lambda *arguments: tries.append(None) or run(*arguments)
            command(config, "CLIENT", "PAUSE", "600")
            assert await cache.evict([(("page", "Paused"), 3)]) == []
            command(config, "CLIENT", "PAUSE", "600000")
            for expected in (3, 1):
                tries.clear()
                with pytest.raises(StoreError):
                    await cache.evict([(("page", "Paused"), 4)])
                assert len(tries) == expected


async def test_a_connection_that_the_node_closed_while_idle_fails_no_call(tmp_path):
    with other_servers.redis(tmp_path) as config:
        async with opened(config) as cache:
            await cache.reset(5)
            command(config, "CLIENT", "KILL", "TYPE", "normal")
            await asyncio.sleep(0.1)
            assert await asyncio.gather(cache.get([]), cache.get([])) == [(5, [])] * 2


async def test_nothing_is_written_to_a_connection_that_has_just_been_lost(tmp_path):
    with other_servers.redis(tmp_path) as config:
        async with opened(config) as cache:
            await cache.reset(5)
            # As a reset leaves it, until the loop's next turn.
            (await cache._connection.get())._transport.abort()
            assert await cache.get([]) == (5, [])


async def test_the_other_sites_node_may_take_longer_than_a_reader_would_wait(tmp_path):
    with other_servers.redis(tmp_path) as config:
        unused = RowsConfig("postgresql://unused", Secret(""))
        stores = connect(Place(keepers={}, rows=[unused], cache=config), far=True)
        try:
            await stores.caches[0].reset(5)
            command(config, "CLIENT", "PAUSE", "700")
            assert await stores.caches[0].get([]) == (5, [])
        finally:
            await stores.close()


RELEASED_READER = """
import asyncio, contextlib, sys
from siteswitch.config import CacheConfig, Secret
from siteswitch.stores.base import StoreError
from siteswitch.stores.valkey import ValkeyCache

async def fill():
    cache, key = ValkeyCache(CacheConfig([sys.argv[1]], Secret(sys.argv[2])), sys.argv[1]), ("page", "Lost")
    while True:
        with contextlib.suppress(StoreError):
            await cache.reset(5)
            await cache.fill([(key, *await cache.tickets([key]), 3, b"older")])
            return await cache.get([key])

assert asyncio.run(fill()) == (5, [b"older"])
"""


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.6.1"])
async def test_a_node_that_a_release_may_have_filled_with_lost_keys_is_not_believed(tmp_path, releases, release):
    keys = [("page", "Lost")]
    with other_servers.redis(tmp_path) as config:
        reader = [sys.executable, "-c", RELEASED_READER, config.nodes[0], config.password.reveal()]
        subprocess.run(reader, env=releases(release), check=True, timeout=300)
        async with opened(config) as cache:
            assert await persist(lambda: cache.get(keys), 30) == (0, [None])
            assert not await persist(lambda: cache.advance(5, 6), 30)
            await persist(lambda: cache.reset(6), 30)
            assert await persist(lambda: cache.get(keys), 30) == (6, [None])
