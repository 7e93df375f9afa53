"""Stores that are set up as a team's own often are, and the lab's are not."""

import asyncio
import socket
import ssl
import subprocess

import asyncpg
import pytest
import trustme
from msgspec.structs import replace

from siteswitch.config import BlobsConfig, Place, Secret
from siteswitch.site.trials import attempt
from siteswitch.stores.base import StoreError
from siteswitch.stores.connect import connect
from siteswitch.stores.postgres import PostgresRows
from siteswitch.stores.postgres.database import Database
from siteswitch.stores.s3.bodies import S3Bodies
from siteswitch_lab.binaries import fetch_other
from siteswitch_lab.servers.postgres import unprivileged


@pytest.fixture(scope="module")
def shard(stores_lab):
    return stores_lab.config().places["east"].rows[0]


async def test_a_url_may_have_the_options_that_only_libpq_knows(shard):
    options = "connect_timeout=5&keepalives=1&keepalives_idle=30&tcp_user_timeout=9000&sslmode=prefer"
    database = Database(f"{shard.primary}?{options}", shard.password, "public")
    assert await database.value("SELECT 1") == 1
    assert database.url.endswith(options)  # The subscription is libpq's.
    await database.close()


async def test_the_application_s_list_of_ports_does_not_keep_its_guard_out(shard, monkeypatch):
    monkeypatch.setenv("PGPORT", "5432,5432")
    database = Database(shard.primary, shard.password, "public")
    assert await database.value("SELECT 1") == 1
    await database.close()


async def test_the_servers_own_time_limits_cut_no_call_and_no_idle_connection(shard, kind):
    admin = await asyncpg.connect(shard.primary, password=shard.password.reveal())
    await admin.execute(f"CREATE DATABASE {kind}")
    for limit in ("statement_timeout", "transaction_timeout", "lock_timeout", "idle_session_timeout"):
        await admin.execute(f"ALTER DATABASE {kind} SET {limit} = '100ms'")
    database = Database(shard.primary.replace("/lorewiki", f"/{kind}"), shard.password, "public")
    try:
        backend = await database.value("SELECT pg_backend_pid() FROM pg_sleep(0.3)")
        await asyncio.sleep(0.3)
        assert await database.value("SELECT pg_backend_pid()") == backend
        assert await database.value("SHOW lock_timeout") == "0"
    finally:
        await database.close()
        await admin.execute(f"DROP DATABASE {kind} WITH (FORCE)")
        await admin.close()


async def test_shards_listed_in_another_order_or_number_are_refused(shard, kind):
    admin = await asyncpg.connect(shard.primary, password=shard.password.reveal())
    names = [f"{kind}_a", f"{kind}_b"]
    a, b = (replace(shard, primary=shard.primary.replace("/lorewiki", f"/{name}"), replica=None) for name in names)
    sites = [connect(Place(keepers={}, rows=rows)) for rows in ([a, b], [a, b], [b, a], [a])]
    try:
        for name in names:
            await admin.execute(f"CREATE DATABASE {name}")
        await sites[0].install(2)
        for changed, words in zip(sites[2:], ["1 of 2, but is listed as 0 of 2", "listed as 0 of 1"], strict=True):
            for call in (changed.rows[0].heads([("page", "any")]), changed.rows[0].install(2)):
                with pytest.raises(StoreError, match=words):
                    await call
        assert [(await rows.heads([("page", "any")]))[1] for rows in sites[1].rows] == [{}, {}]
    finally:
        await asyncio.gather(*(site.close() for site in sites))
        for name in names:
            await admin.execute(f"DROP DATABASE IF EXISTS {name} WITH (FORCE)")
        await admin.close()


async def test_a_key_that_may_only_read_fails_the_trial(seaweedfs):
    store = S3Bodies(replace(seaweedfs, access_key=Secret("reader")))
    assert await store.beacon() >= 0
    with pytest.raises(StoreError):
        await store.try_write("reader")


async def test_an_endpoint_whose_authority_is_unknown_gets_a_fix_that_names_the_setting():
    tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    trustme.CA().issue_cert("127.0.0.1").configure_cert(tls)
    async with await asyncio.start_server(lambda _, writer: writer.close(), "127.0.0.1", 0, ssl=tls) as server:
        endpoint, key = f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}", Secret("key")
        config = BlobsConfig(endpoints=[endpoint], bucket="media", region="east", access_key=key, secret_key=key)
        [problem] = await S3Bodies(config).problems()
    assert "`ca_file`" in problem.fix


async def test_options_that_ask_for_nothing_are_dropped(shard):
    options = "gssencmode=disable&channel_binding=prefer&sslcompression=0&client_encoding=LATIN1"
    database = Database(f"{shard.primary}?{options}", shard.password, "public")
    assert await database.value("SELECT length($1)", "日本") == 2
    await database.close()


@pytest.mark.parametrize(
    "option", ["gssencmode=require", "channel_binding=require", "require_auth=scram-sha-256", "sslmod=require"]
)
def test_an_option_that_cannot_be_obeyed_is_refused_by_name(shard, option):
    with pytest.raises(ValueError, match=option.partition("=")[0]):
        type(shard)(primary=f"{shard.primary}?{option}", password=shard.password)


@pytest.mark.parametrize(("options", "idle_s"), [("", 10), ("keepalives_idle=3", 3)])
async def test_an_idle_connection_is_kept_alive(shard, options, idle_s):
    database = Database(f"{shard.primary}?{options}", shard.password, "public")
    async with database.session(30) as connection:
        link = connection._transport.get_extra_info("socket")
        assert link.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
        assert link.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE) == idle_s
    await database.close()


async def test_an_old_server_is_told_to_upgrade(shard, tmp_path, unused_tcp_port):
    programs = await asyncio.to_thread(fetch_other, "postgresql=15")
    subprocess.run(unprivileged(str(programs / "initdb"), "-N", "-U", "admin", str(tmp_path / "old")), check=True)
    words = "-D", str(tmp_path / "old"), "-h", "127.0.0.1", "-p", str(unused_tcp_port), "-k", ""
    rows = PostgresRows(
        replace(shard, primary=f"postgresql://admin@127.0.0.1:{unused_tcp_port}/postgres", replica=None)
    )
    with subprocess.Popen(unprivileged(str(programs / "postgres"), *words)) as server:
        try:
            async with asyncio.timeout(60):
                while not all("version 15" in found.problem for found in await rows.problems()):
                    await asyncio.sleep(0.1)
            problems = [*await rows.problems(), *await attempt("east rows 0", "write", rows.try_write())]
            assert {found.fix for found in problems} == {"Upgrade to PostgreSQL 16 or later."}
        finally:
            await rows.close()
            server.terminate()
