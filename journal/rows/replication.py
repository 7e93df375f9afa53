"""Compares ways to replicate rows. Usage: python replication.py SENDER_URL RECEIVER_URL

It drops the schemas `siteswitch` and `plain` in both databases, which need wal_level = logical and trust login.
"""

import asyncio
import random
import sys
import time

import asyncpg

from siteswitch.config import RowsConfig, Secret
from siteswitch.protocol.keys import Body, Revision, Write
from siteswitch.protocol.versions import pack
from siteswitch.stores.base import Floors
from siteswitch.stores.postgres import PostgresRows

SENDER, RECEIVER = sys.argv[1:3]
WRITES = 30_000
WORDS = [random.randbytes(4).hex() for _ in range(3000)]
TEXTS = [" ".join(random.choices(WORDS, k=228)).encode() for _ in range(200)]
UPSERT = "INSERT INTO plain.heads VALUES ($1, $2, $3) ON CONFLICT (key) DO UPDATE SET version = $2, data = $3"


def page():
    """About Zipf 0.8 over 100,000 pages."""
    return f"Page-{int(100_000 * random.random() ** 5)}"


async def reset(sender, receiver):
    for row in await receiver.fetch("SELECT subname FROM pg_subscription"):
        await receiver.execute(f"DROP SUBSCRIPTION {row[0]}")
    for row in await sender.fetch("SELECT pubname FROM pg_publication"):
        await sender.execute(f"DROP PUBLICATION {row[0]}")
    for site in (sender, receiver):
        await site.execute("""
            DROP SCHEMA IF EXISTS siteswitch, plain CASCADE; CREATE SCHEMA plain;
            CREATE TABLE plain.heads (key bytea PRIMARY KEY, version bigint, data bytea COMPRESSION lz4)
            WITH (toast_tuple_target = 8160)""")


async def subscribe(sender, receiver, table, streams, commit):
    for n in range(streams):
        await sender.execute(
            f"CREATE PUBLICATION p{n} FOR TABLE {table} WHERE (crc32(key) % {streams} = {n})"
            + ("WITH (publish = 'insert')" if "revisions" in table else "")
        )
        await receiver.execute(f"""
            CREATE SUBSCRIPTION s{n} CONNECTION '{SENDER}' PUBLICATION p{n} WITH (enabled = false, copy_data = false,
            binary = true, streaming = off, run_as_owner = true, synchronous_commit = {commit})""")


async def drain(sender, receiver, streams, table):
    """Rows a second, from the first arrival until every stream has applied its last row."""
    last = [r[0] for r in await sender.fetch(f"SELECT max(version) FROM {table} GROUP BY crc32(key) % {streams}")]
    keys = [r[0] for r in await sender.fetch(f"SELECT key FROM {table} WHERE version = ANY ($1)", last)]
    for n in range(streams):
        await receiver.execute(f"ALTER SUBSCRIPTION s{n} ENABLE")
    while not await receiver.fetchval(f"SELECT EXISTS (SELECT FROM {table})"):
        await asyncio.sleep(0.002)
    start = time.perf_counter()
    arrived = f"SELECT count(*) FROM {table} WHERE key = ANY ($1) AND version = ANY ($2)"
    while await receiver.fetchval(arrived, keys, last) < streams:
        await asyncio.sleep(0.02)
    return WRITES / (time.perf_counter() - start)


async def revisions(sender, receiver, batch, streams, commit):
    await reset(sender, receiver)
    sites = [PostgresRows(RowsConfig(primary=url, password=Secret(""))) for url in (SENDER, RECEIVER)]
    for site in sites:
        await site.install(1)
    await sites[0].fence(1, writable=True)
    await subscribe(sender, receiver, "siteswitch.revisions", streams, commit)
    body = Body("content", 2000, bytes(32))
    writes = [Write(Revision(("page", page()), pack(1, n), data=TEXTS[n % 200], body=body)) for n in range(WRITES)]
    batches = (writes[start : start + batch] for start in range(0, WRITES, batch))

    async def write():
        for each in batches:
            await sites[0].commit(each, Floors(0, 0))

    await asyncio.gather(*(write() for _ in range(6)))
    for site in sites:
        await site.close()
    rate = await drain(sender, receiver, streams, "siteswitch.revisions")
    print(f"revisions, {batch} a transaction, {streams} streams, synchronous_commit {commit}: {rate:,.0f}/s")


async def heads(sender, receiver, batch):
    await reset(sender, receiver)
    await subscribe(sender, receiver, "plain.heads", 1, "off")
    await sender.execute("SET synchronous_commit = off")
    for start in range(0, WRITES, batch):
        await sender.executemany(UPSERT, [(page().encode(), n, TEXTS[n % 200]) for n in range(start, start + batch)])
    await sender.execute("RESET synchronous_commit")
    print(f"head rows, {batch} a transaction: {await drain(sender, receiver, 1, 'plain.heads'):,.0f}/s")


async def heads_with_a_second_copier(sender, receiver):
    """The harness gets there first, as it does with every delete."""
    await receiver.execute("ALTER SUBSCRIPTION s0 DISABLE")
    await asyncio.sleep(1)
    await sender.execute(UPSERT, b"Page-0", WRITES + 1, b"older text")
    await receiver.execute(UPSERT, b"Page-0", WRITES + 2, b"tombstone")
    for site in (sender, receiver):
        await site.execute(UPSERT, b"New", WRITES + 3, b"text")
    await sender.execute(UPSERT, b"Behind it", WRITES + 4, b"text")
    await receiver.execute("ALTER SUBSCRIPTION s0 ENABLE")
    await asyncio.sleep(20)
    data = "SELECT data FROM plain.heads WHERE key = $1"
    errors = await receiver.fetchval("SELECT apply_error_count FROM pg_stat_subscription_stats")
    print(f"the deleted page holds {await receiver.fetchval(data, b'Page-0')}")
    print(f"after 20 s and {errors} apply errors, the next row is {await receiver.fetchval(data, b'Behind it')}")


async def main():
    sites = [await asyncpg.connect(url) for url in (SENDER, RECEIVER)]
    for batch in (1, 10):
        for streams, commit in ((1, "off"), (1, "on"), (4, "on"), (4, "off")):
            await revisions(*sites, batch, streams, commit)
        await heads(*sites, batch)
    await heads_with_a_second_copier(*sites)
    await reset(*sites)


asyncio.run(main())
