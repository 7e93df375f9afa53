"""A website with no harness, and the runbook that a careful team would write for it.

Bodies are named by revision and written before their row. A delete only marks the row. Both kinds share one table.
The website is a function call, and the runbook is a script with its connections open, which favours its timings.
"""

import asyncio
import contextlib
import json
import time

import acsylla
import asyncpg
import obstore
from glide import (
    ExpirySet,
    ExpiryType,
    FlushMode,
    GlideClient,
    GlideClientConfiguration,
    NodeAddress,
    ServerCredentials,
)
from obstore.store import S3Store

from lorewiki.render import render
from siteswitch_lab.binaries import program

CACHE_SECONDS = 10
COPY_REST_SECONDS = 1
OTHER = {"east": "west", "west": "east"}

_SCHEMA = """
CREATE TABLE items (key text PRIMARY KEY, revision bigint NOT NULL, deleted bool NOT NULL, text text NOT NULL);
CREATE PUBLICATION items FOR TABLE items;
"""
_PUT = """
INSERT INTO items VALUES ($1, $2, $3, $4) ON CONFLICT (key) DO UPDATE
SET revision = $2, deleted = $3, text = $4 WHERE items.revision < $2
"""
_DELETE = "UPDATE items SET revision = $2, deleted = true, text = '' WHERE key = $1 AND NOT deleted RETURNING true"


class Site:
    """One site's own stores, and its view of the other's through the link."""

    def __init__(self, lab, name):
        self.view = lab.config(name).places
        self.name, self.here = name, self.view[name]

    async def connect(self):
        rows, content, blobs, cache = self.here.rows[0], self.here.content, self.here.blobs, self.here.cache
        self.rows = await asyncpg.create_pool(rows.primary, password=rows.password.reveal())
        host, _, port = content.hosts[0].rpartition(":")
        self.content = await acsylla.create_cluster(
            [host],
            int(port),
            whitelist_hosts=host,
            username=content.user,
            password=content.password.reveal(),
            consistency="LOCAL_QUORUM",
            request_timeout=10,
            log_level="disabled",
        ).create_session(keyspace=content.keyspace)
        await self.content.query("CREATE TABLE IF NOT EXISTS html (name text PRIMARY KEY, bytes blob)")
        self.put_html = await self.content.create_prepared("INSERT INTO html (name, bytes) VALUES (?, ?)")
        self.get_html = await self.content.create_prepared("SELECT bytes FROM html WHERE name = ?")
        self.blobs = S3Store(
            blobs.bucket,
            endpoint=blobs.endpoints[0],
            region=blobs.region,
            access_key_id=blobs.access_key.reveal(),
            secret_access_key=blobs.secret_key.reveal(),
            retry_config={"max_retries": 0},
            client_options={"allow_http": True},
        )
        host, _, port = cache.nodes[0].rpartition(":")
        login = ServerCredentials(cache.password.reveal())
        self.cache = await GlideClient.create(
            GlideClientConfiguration([NodeAddress(host, int(port))], credentials=login, request_timeout=2000)
        )

    async def close(self):
        self.rows.terminate()
        await self.content.close()
        await self.cache.close()

    async def write(self, key, body):
        revision, text = time.time_ns(), ""
        if body is None:
            if not await self.rows.fetchval(_DELETE, key, revision):
                return "absent"
        else:
            if key.startswith("pages/"):
                text = body.decode()
                await self.content.execute(self.put_html.bind([f"{key}/{revision}", render(body)]))
            else:
                await obstore.put_async(self.blobs, f"{key}/{revision}", body)
            await self.rows.execute(_PUT, key, revision, False, text)
        await self.cache.delete([key])
        return "acknowledged"

    async def read(self, key):
        if cached := await self.cache.get(key):
            text, html = json.loads(cached)
            return 200, text.encode(), html.encode()
        row = await self.rows.fetchrow("SELECT revision, text FROM items WHERE key = $1 AND NOT deleted", key)
        if not row:
            return 404, None, None
        name, text = f"{key}/{row['revision']}", row["text"].encode()
        if key.startswith("media/"):
            return 200, bytes(await (await obstore.get_async(self.blobs, name)).bytes_async()), None
        found = (await self.content.execute(self.get_html.bind([name]))).first()
        html = found.as_tuple()[0] if found else render(text)
        entry = json.dumps([row["text"], html.decode()])
        await self.cache.set(key, entry, expiry=ExpirySet(ExpiryType.SEC, CACHE_SECONDS))
        return 200, text, html

    async def subscribe(self, options):
        peer = self.view[OTHER[self.name]].rows[0]
        source = f"{peer.primary}?password={peer.password.reveal()}"
        await self.rows.execute(f"CREATE SUBSCRIPTION items CONNECTION '{source}' PUBLICATION items WITH ({options})")

    async def unsubscribe(self):
        """Needs no answer from the other site."""
        await self.rows.execute("ALTER SUBSCRIPTION items DISABLE")
        await self.rows.execute("ALTER SUBSCRIPTION items SET (slot_name = NONE)")
        await self.rows.execute("DROP SUBSCRIPTION items")

    async def drop_slot(self):
        await self.until("SELECT NOT active FROM pg_replication_slots WHERE slot_name = 'items'")
        await self.rows.execute("SELECT pg_drop_replication_slot('items')")

    async def until(self, query, *values):
        async with asyncio.timeout(120):
            while not await self.rows.fetchval(query, *values):
                await asyncio.sleep(0.01)

    async def drain_rows(self):
        end = await self.rows.fetchval("SELECT pg_current_wal_lsn()")
        await self.until("SELECT write_lsn >= $1 FROM pg_stat_replication WHERE application_name = 'items'", end)

    async def copy_files(self):
        """Whether one pass of rclone, to the other site, succeeded."""
        environment, buckets = {"RCLONE_CONFIG": "/dev/null"}, []
        for site in (self.name, OTHER[self.name]):
            blobs = self.view[site].blobs
            remote = {"TYPE": "s3", "PROVIDER": "Other", "ENDPOINT": blobs.endpoints[0], "REGION": blobs.region}
            remote |= {"ACCESS_KEY_ID": blobs.access_key.reveal(), "SECRET_ACCESS_KEY": blobs.secret_key.reveal()}
            environment |= {f"RCLONE_CONFIG_{site.upper()}_{name}": value for name, value in remote.items()}
            buckets.append(f"{site}:{blobs.bucket}")
        quick = ["--fast-list", "--size-only", "--transfers=64", "--s3-no-check-bucket", "--s3-no-head", "--quiet"]
        process = await asyncio.create_subprocess_exec(program("rclone"), "copy", *buckets, *quick, env=environment)
        try:
            return await process.wait() == 0
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()

    async def drain_files(self):
        if not await self.copy_files():
            raise RuntimeError("rclone failed")

    async def keep_copying(self):
        while True:
            await self.copy_files()
            await asyncio.sleep(COPY_REST_SECONDS)


class Customary:
    def __init__(self, lab):
        self.sites = {name: Site(lab, name) for name in OTHER}
        self.writer, self.dead, self.writing = "east", None, 0

    async def open(self):
        for site in self.sites.values():
            await site.connect()
            await site.rows.execute(_SCHEMA)
        await self.sites["west"].subscribe("copy_data = false")
        self.copier = asyncio.create_task(self.sites["east"].keep_copying())

    async def close(self):
        self.copier.cancel()
        for site in self.sites.values():
            await site.close()

    async def write(self, site, key, body):
        if site != self.writer:
            return "refused"
        self.writing += 1
        try:
            return await self.sites[site].write(key, body)
        finally:
            self.writing -= 1

    async def read(self, site, key):
        return (503, None, None) if site == self.dead else await self.sites[site].read(key)

    async def switch(self, to):
        old, new = self.sites[OTHER[to]], self.sites[to]
        self.copier.cancel()
        await old.drain_files()  # So that the pass during the pause has little to do.
        self.writer = None
        while self.writing:
            await asyncio.sleep(0.001)
        await asyncio.gather(old.drain_rows(), old.drain_files())
        await new.unsubscribe()
        await new.rows.execute("SELECT pg_create_logical_replication_slot('items', 'pgoutput')")
        await new.cache.flushall(FlushMode.SYNC)
        self.writer = to
        await old.drop_slot()
        await old.subscribe("create_slot = false, copy_data = false")
        self.copier = asyncio.create_task(new.keep_copying())

    def killed(self, site):
        """Its website and its rclone die with its stores."""
        self.writer, self.dead = None, site
        self.copier.cancel()

    async def failover(self, to):
        """Returns the keys that it can name as harmed: none."""
        await self.sites[to].unsubscribe()
        await self.sites[to].cache.flushall(FlushMode.SYNC)
        self.writer = to
        return set()

    async def rejoin(self, site):
        """Dumps the old rows, and copies the new writer's over them. Files go both ways, since names never clash."""
        old, new = self.sites[site], self.sites[OTHER[site]]
        await old.close()
        await old.connect()
        self.dump = await old.rows.fetch("TABLE items")
        await old.drop_slot()
        await old.rows.execute("TRUNCATE items")
        await old.subscribe("copy_data = true")
        await old.until("SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel")
        await asyncio.gather(old.drain_files(), new.drain_files())
        await old.cache.flushall(FlushMode.SYNC)
        self.dead, self.copier = None, asyncio.create_task(new.keep_copying())

    async def salvage(self):
        """Beyond the runbook: merge the dump, the later revision winning."""
        writer = self.sites[self.writer]
        await writer.rows.executemany(_PUT, self.dump)
        await writer.cache.flushall(FlushMode.SYNC)
