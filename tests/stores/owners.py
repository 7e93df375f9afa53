"""A database with the harness's schemas, the ordinary owner `shop`, and `visitor`, who has no grant."""

import contextlib
import itertools
import json
import re

import asyncpg
import pytest
from tests.stores.test_postgres import PASSWORD, url

from siteswitch.adoption.connections.proofs import Proofs
from siteswitch.config import RowsConfig, Secret
from siteswitch.protocol.versions import pack
from siteswitch.stores.postgres import PostgresRows

ROLES = (
    *(f"CREATE USER {user} PASSWORD 'secret'" for user in ("harness", "shop", "visitor")),
    "ALTER ROLE harness SUPERUSER",
    "GRANT shop, pg_monitor, pg_signal_backend TO harness",
    "GRANT SET ON PARAMETER session_replication_role TO harness",
    "GRANT CREATE ON DATABASE postgres TO harness, shop",
    "GRANT CREATE ON SCHEMA public TO shop",
)


class Shop:
    def __init__(self, server, stack):
        self.server, self._stack, self._versions = server, stack, itertools.count(1)
        primary = url(server.port).replace("//postgres@", "//harness@")
        self.rows = PostgresRows(RowsConfig(primary=primary, password=Secret("secret")))
        self.tables = self.rows.tables
        stack.push_async_callback(self.rows.close)

    def next_version(self):
        return pack(1, next(self._versions))

    async def connect(self, user="shop", **settings):
        password = PASSWORD if user == "postgres" else "secret"
        connection = await asyncpg.connect(
            url(self.server.port), user=user, password=password, server_settings=settings
        )
        self._stack.callback(connection.terminate)
        return connection

    async def run(self, sql, user="shop", **settings):
        connection = await self.connect(user, **settings)
        try:
            await connection.execute(sql)
        finally:
            await connection.close()

    async def adopt(self, name):
        await self.tables.call("take", f"public.{name}", f"table:{name}", True, True, 1, timeout_s=60)
        await self.tables.mark_whole(f"table:{name}")

    async def arrive(self, name, *rows, **more):
        """As a transaction of the other site's. Returns why each row that is waiting does not fit."""
        data = [json.dumps({"row": row, "format": 1, **more}).encode() for row in rows]
        keys = [f"table:{name}\0{row['id']}".encode() for row in rows]
        versions = [self.next_version() for _ in rows]
        await self.tables.database.fetch("SELECT apply_whole($1, $2, $3)", versions, keys, data, timeout_s=60)
        return [problem for _, problem in (await self.tables.unplaced()).values()]

    async def read_for_commit(self, connection):
        """The guard's calls up to the seal. Returns the rows, and why they must not commit."""
        challenge = await connection.fetchval("SELECT siteswitch_tables.hand_over()")
        proofs = Proofs(challenge)
        await self.tables.call("expect_proofs", challenge, proofs.digests)
        rows = await connection.fetch("SELECT * FROM siteswitch_tables.rows_to_carry(99, 99999, $1)", proofs.of("read"))
        return rows, await connection.fetchval("SELECT refusal FROM siteswitch_tables.vet_commit()")

    def runs(self):
        """Each place whose planted function has run, with the role that it ran as."""
        return set(re.findall(r"LOG: +planted in (\w+) ran as (\w+)", self.server.disk.with_suffix(".log").read_text()))


@pytest.fixture
async def open_shop(make):
    async with contextlib.AsyncExitStack() as stack:

        async def open_(major=None, *, name="east", superuser=True, install=True):
            server = await make.server(name, major)
            await server.sql(*ROLES)
            shop = Shop(server, stack)
            if install:
                await shop.rows.install(2)
                await shop.rows.fence(1, writable=True)
                await shop.tables.install()
            if not superuser:
                await server.sql("ALTER ROLE harness NOSUPERUSER")
            return shop

        yield open_


def planted(name, place, arguments="", returns="boolean", result="true", first=""):
    return f"""CREATE FUNCTION {name}({arguments}) RETURNS {returns} LANGUAGE plpgsql SET search_path = pg_catalog
               {"VOLATILE" if first or returns == "trigger" else "IMMUTABLE"} AS $planted$
               BEGIN {first} RAISE LOG 'planted in {place} ran as %', current_user; RETURN {result}; END $planted$;"""
