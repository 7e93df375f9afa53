"""Logins, TLS, cancels, bad messages and slow clients, in front of a plain server."""

import asyncio
import ssl
import struct
import tracemalloc
from types import SimpleNamespace

import asyncpg
import psycopg
import pytest
import trustme
from gateway.raw_client import SYNC, connect, errors, startup

from siteswitch.frontends.gateway import listener
from siteswitch.frontends.gateway.database import ASK_FOR_TLS
from siteswitch.frontends.gateway.sql import wire
from siteswitch.frontends.gateway.sql.inbox import MAX_SQL_BYTES
from siteswitch.guard import OutcomeUnknown

LOGIN = startup(b"user", b"raw", b"database", b"postgres")


async def who(url, **options):
    async with await psycopg.AsyncConnection.connect(url, **options) as connection:
        return (await (await connection.execute("SELECT current_user")).fetchone())[0]


async def until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.01)


async def test_only_the_database_lets_a_client_in(gateway):
    assert await who(gateway.url) == await who(gateway.url, max_protocol_version="latest") == "app"
    for options, reason in [
        ({"password": "wrong"}, "password authentication failed"),
        ({"user": "trusted"}, "must ask the gateway's clients for a password"),
        ({"dbname": "template1"}, "serves only the database"),
        ({"replication": "database"}, "serves no replication"),
    ]:
        with pytest.raises(psycopg.OperationalError, match=reason):
            await who(gateway.url, **options)


async def test_tls(server_lab, open_gateway):
    own, the_servers = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_lab.ca.issue_cert("127.0.0.1").configure_cert(own)
    the_servers.load_cert_chain(server_lab.cert_file)
    checked = {"sslmode": "verify-full", "sslrootcert": str(server_lab.ca_file)}
    assert await who(open_gateway(the_servers).url, channel_binding="require", **checked) == "app"
    gateway = open_gateway(own)
    assert await who(gateway.url, channel_binding="disable", **checked) == "app"
    with pytest.raises(psycopg.OperationalError, match="the database's certificate"):
        await who(gateway.url)
    with pytest.raises(psycopg.OperationalError, match="needs TLS"):
        await who(gateway.url, sslmode="disable")


async def test_a_server_that_the_authority_has_not_signed_gets_no_login(server_lab, open_gateway, tmp_path):
    trustme.CA().cert_pem.write_to_path(other := tmp_path / "other.pem")
    primary = SimpleNamespace(name="it", url=f"{server_lab.name}?sslmode=verify-full&sslrootcert={other}")
    with pytest.raises(psycopg.OperationalError, match="does not answer"):
        await who(open_gateway(primary=primary).url)


@pytest.mark.parametrize(
    ("log_in", "data", "code"),
    [
        (False, b"GET / HTTP/1.1\r\n", "08P01"),
        (False, struct.pack("!ii", 8, 2 << 16), "0A000"),
        (False, startup(b"user"), "08P01"),
        (False, startup(b"user", b"raw", b"database", b"postgres", b"database", b"template1"), "3D000"),
        (False, LOGIN + wire.query(b"SELECT 1"), "08P01"),
        (False, LOGIN + b"p\0\1\0\0", "54000"),
        (True, b"?\0\0\0\4", "08P01"),
        (True, b"Q\0\0\0\3", "08P01"),
        (True, b"Q\xff\xff\xff\xff", "08P01"),
        (True, b"Q" + (MAX_SQL_BYTES + 1).to_bytes(4), "54000"),
        pytest.param(True, wire.query(b"SELECT;" * 50_001), "54000", id="too many statements"),
        (True, b"B\x7f\0\0\0", "54000"),
        (True, wire.message(wire.QUERY, b"COMMIT"), "08P01"),
        (True, wire.message(wire.BIND, b"a"), "08P01"),
        (True, wire.message(wire.EXECUTE, b"\0"), "08P01"),
        (True, wire.parse(b"", b"SELECT 1") + wire.bind(b"", b"") + wire.execute(b"") + wire.query(b""), "0A000"),
        (True, wire.query(b"COPY t FROM STDIN") + wire.query(b"COMMIT"), "08P01"),
    ],
)
async def test_a_bad_message_is_refused_at_once(gateway, log_in, data, code):
    async with connect(gateway.port, log_in=log_in) as raw:
        raw.send(data)
        assert errors(await raw.until(b"")) == [f"FATAL {code}"]


@pytest.mark.parametrize("data", [b"", ASK_FOR_TLS, LOGIN])
async def test_a_client_that_never_logs_in_is_dropped(gateway, monkeypatch, data):
    monkeypatch.setattr(listener, "_LOGIN_S", 0.2)
    async with connect(gateway.port, log_in=False) as raw:
        raw.send(data)
        assert b"Z" not in await asyncio.wait_for(raw.reader.read(), 60)
        await until(lambda: not gateway.listener.connections)


@pytest.mark.parametrize(
    ("setting", "text", "stored"),
    [
        (b"standard_conforming_strings = off", b"'\\'; COMMIT; --'", "'; COMMIT; --"),
        (b"client_encoding = SJIS", b"E'\x83\\' || '; COMMIT; --'", "ソ; COMMIT; --"),
    ],
)
async def test_text_stays_text_in_each_dialect(gateway, setting, text, stored):
    async with connect(gateway.port) as raw:
        await raw.ask(b"SET " + setting)
        assert not errors(await raw.ask(b"INSERT INTO t VALUES (1, %b)" % text))
        await raw.ask(b"RESET ALL")
        assert wire.values((await raw.ask(b"SELECT words FROM t"))[1]) == [stored.encode()]
        assert errors(await raw.ask(b"SET %b; COMMIT; SELECT '\\'" % setting)) == ["FATAL 0A000"]


async def test_a_statement_that_took_the_name_of_a_commit_commits_nothing(gateway):
    async with connect(gateway.port) as raw:
        raw.send(wire.parse(b"s", b"COMMIT"), SYNC)
        await raw.until()
        await raw.ask(b"BEGIN; DEALLOCATE s; PREPARE s AS INSERT INTO t VALUES (2); INSERT INTO t VALUES (1)")
        before = gateway.commits
        raw.send(wire.bind(b"", b"s"), wire.execute(b""), SYNC)
        assert [reply[5:] for reply in await raw.until()] == [b"", b"INSERT 0 1\0", b"T"]
        assert gateway.commits == before


async def test_a_request_that_failed_or_was_skipped_leaves_a_prepared_commit_as_it_was(gateway):
    async with connect(gateway.port) as raw:
        raw.send(wire.parse(b"s", b"COMMIT"), wire.parse(b"s", b"SELECT 1"), wire.close_statement(b"s"), SYNC)
        assert errors(await raw.until()) == ["ERROR 42P05"]
        await raw.ask(b"BEGIN; INSERT INTO t VALUES (1)")
        raw.send(wire.bind(b"", b"s"), wire.execute(b""), SYNC)
        assert [reply[5:] for reply in await raw.until()] == [b"", b"COMMIT\0", b"I"]


async def test_an_error_at_the_commit_takes_the_place_of_success(gateway):
    async with connect(gateway.port) as raw:
        error, ready = await raw.ask(b"INSERT INTO once VALUES (1), (1)")
        assert (errors([error]), ready[5:]) == (["ERROR 23505"], b"I")


@pytest.mark.parametrize("after", [(), (wire.close_portal(b""),), (wire.message(wire.FLUSH),)])
@pytest.mark.parametrize("rows", [1, 20_000])
async def test_a_refusal_takes_the_place_of_an_extended_querys_success(gateway, rows, after):
    sql = b"INSERT INTO t SELECT 13 FROM generate_series(1, %d) RETURNING n" % rows
    async with connect(gateway.port) as raw:
        raw.send(wire.parse(b"", sql), wire.bind(b"", b""), wire.execute(b""), *after, SYNC)
        replies = await raw.until()
    assert bytes(reply[0] for reply in replies) == b"12" + b"D" * rows + b"EZ"
    assert errors(replies) == ["ERROR 40001"]


@pytest.mark.parametrize("with_sync", [True, False])
async def test_a_kept_commit_is_not_refused_by_the_end_of_its_session(server_lab, gateway, with_sync):
    async def end_session():
        await admin.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'raw'")
        await until(lambda: connection.session.channel.server_gone)

    admin = await asyncpg.connect(server_lab.url)
    async with connect(gateway.port) as raw:
        await raw.ask(b"BEGIN; INSERT INTO t VALUES (1)")
        [connection], gateway.after_commit = gateway.listener.connections, end_session
        raw.send(wire.parse(b"", b"COMMIT"), wire.bind(b"", b""), wire.execute(b""), *[SYNC] * with_sync)
        replies = await raw.until()
    await admin.close()
    assert (replies[2][5:], errors(replies)) == (b"COMMIT\0", [] if with_sync else ["FATAL 08007"])


async def test_an_unknown_outcome_closes_the_connection(gateway):
    async def fail():
        raise OutcomeUnknown("Who knows.")

    async with connect(gateway.port) as raw:
        gateway.after_commit = fail
        error, ready = await raw.ask(b"INSERT INTO t VALUES (1)")
        assert errors([error]) == ["FATAL 08007"]
        # Go's lib/pq would send the statement again after any other severity, or without a ReadyForQuery.
        assert (wire.fields(error)[b"S"], ready[0]) == (b"ERROR", wire.READY)
        assert await raw.until() == []


async def test_each_statement_is_checked_though_its_transaction_is_open(gateway):
    async with connect(gateway.port) as raw, connect(gateway.port) as fetching:
        for session in (raw, fetching):
            await session.ask(b"BEGIN; DECLARE c CURSOR FOR SELECT 1")
        gateway.has_lease = False
        raw.send(wire.query(b"SELECT 1"))
        fetching.send(wire.execute(b"c"), SYNC)
        for session in (raw, fetching):
            [only] = await session.until()
            assert errors([only]) == ["FATAL 57P03"]


async def test_a_cancel_stops_a_query_and_notifications_arrive(gateway):
    connection, other, heard = await asyncpg.connect(gateway.url), await asyncpg.connect(gateway.url), []
    connection.add_log_listener(lambda *_: sleeping.cancel())
    sleeping = asyncio.create_task(connection.execute("DO $$ BEGIN RAISE NOTICE 'now'; PERFORM pg_sleep(900); END $$"))
    await asyncio.wait([sleeping])
    await asyncio.wait_for(connection.add_listener("news", lambda *given: heard.append(given[-1])), 60)
    await other.execute("NOTIFY news, 'hello'")
    await until(lambda: heard == ["hello"])
    await asyncio.gather(connection.close(), other.close())


async def test_neither_a_cancel_nor_a_hang_up_stops_a_commit(server_lab, gateway):
    admin = await asyncpg.connect(server_lab.url)
    await admin.execute("CREATE TABLE slow (n int UNIQUE INITIALLY DEFERRED); GRANT ALL ON slow TO raw")
    await admin.execute("BEGIN; INSERT INTO slow VALUES (1)")
    async with connect(gateway.port) as raw, connect(gateway.port, log_in=False) as cancelling:
        raw.send(wire.query(b"INSERT INTO slow VALUES (1)"))
        while not await admin.fetch("SELECT FROM pg_locks WHERE NOT granted"):
            await asyncio.sleep(0.01)
        [connection] = gateway.listener.connections
        cancelling.send(struct.pack("!ihh", 16, 1234, 5678), connection.session.cancel_key)
        await cancelling.until(b"")
    await until(lambda: connection.session.channel.client_gone)
    before = gateway.commits
    await admin.execute("ROLLBACK")
    await connection.ended
    assert (gateway.commits, await admin.fetchval("SELECT count(*) FROM slow")) == (before + 1, 1)
    await admin.close()


async def test_a_cancel_through_another_gateway_stops_no_commit(server_lab, gateway, open_gateway):
    admin = await asyncpg.connect(server_lab.url)
    await admin.execute("CREATE TABLE slower (n int UNIQUE INITIALLY DEFERRED); GRANT ALL ON slower TO raw")
    await admin.execute("BEGIN; INSERT INTO slower VALUES (1)")
    async with connect(gateway.port) as raw, connect(open_gateway().port, log_in=False) as cancelling:
        raw.send(wire.query(b"INSERT INTO slower VALUES (1)"))
        while not await admin.fetch("SELECT FROM pg_locks WHERE NOT granted"):
            await asyncio.sleep(0.01)
        [connection] = gateway.listener.connections
        cancelling.send(struct.pack("!ihh", 16, 1234, 5678), connection.session.cancel_key)
        await cancelling.until(b"")
        await admin.close()
        assert errors(await raw.until()) == []


async def test_a_cancel_through_another_gateway_stops_a_statement_that_follows_a_commit(
    server_lab, gateway, open_gateway
):
    async with connect(gateway.port) as raw, connect(open_gateway().port, log_in=False) as cancelling:
        await raw.ask(b"BEGIN; CREATE TEMP TABLE mine (n int); COMMIT AND CHAIN; INSERT INTO mine VALUES (1)")
        raw.send(wire.query(b"SELECT pg_sleep(600)"))
        while not await server_lab.value("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"):
            await asyncio.sleep(0.01)
        [connection] = gateway.listener.connections
        cancelling.send(struct.pack("!ihh", 16, 1234, 5678), connection.session.cancel_key)
        assert errors(await raw.until()) == ["ERROR 57014"]


async def test_a_slow_client_or_server_ties_up_little_memory(gateway):
    size, piece = 128 << 20, b"x" * (1 << 16)
    async with connect(gateway.port) as raw, connect(gateway.port) as locker:
        connections = gateway.listener.connections

        async def upload():
            raw.send(wire.parse(b"", b"SELECT pg_advisory_lock(1)"), wire.bind(b"", b""), wire.execute(b""))
            raw.send(wire.parse(b"", b"SELECT length($1)"), b"B", struct.pack("!ihhhi", size + 16, 0, 0, 1, size))
            for _ in range(size // len(piece)):
                raw.send(piece)
                await raw.writer.drain()
            raw.send(b"\0\0", wire.execute(b""), SYNC)

        tracemalloc.start()
        try:
            await locker.ask(b"SELECT pg_advisory_lock(1)")
            uploading = asyncio.create_task(upload())
            await until(lambda: any(connection.client.is_paused for connection in connections))
            await locker.ask(b"SELECT pg_advisory_unlock(1)")
            await uploading
            assert wire.values((await raw.until())[-3]) == [b"%d" % size]

            raw.send(wire.query(b"SELECT repeat('x', %d)" % size), wire.message(wire.TERMINATE))
            await until(lambda: any(connection.server.is_paused for connection in connections))
            count = 0
            while data := await raw.reader.read(1 << 20):
                count += data.count(b"x")
            assert count == size
            assert tracemalloc.get_traced_memory()[1] < 8 << 20
        finally:
            tracemalloc.stop()


async def test_a_session_ends_once_another_server_answers_at_its_address(gateway, monkeypatch):
    async with connect(gateway.port) as raw:
        await raw.ask(b"SELECT 1")
        monkeypatch.setattr(gateway, "server", "its successor")
        raw.send(wire.query(b"SELECT 1"))
        assert errors(await raw.until()) == ["FATAL 57P03"]


async def test_a_login_that_reaches_another_server_than_the_guard_s_is_refused(gateway, monkeypatch):
    monkeypatch.setattr(gateway, "server", "its successor")
    with pytest.raises(psycopg.OperationalError, match="has a new primary"):
        await psycopg.AsyncConnection.connect(gateway.url)


async def test_a_statement_does_not_wait_for_a_deposed_primary(gateway, monkeypatch):
    async with await psycopg.AsyncConnection.connect(gateway.url, autocommit=True) as connection:
        begun = asyncio.Event()
        connection.add_notice_handler(lambda _: begun.set())
        waiting = asyncio.create_task(connection.execute("DO $$BEGIN RAISE NOTICE 'a'; PERFORM pg_sleep(20); END$$"))
        await begun.wait()
        monkeypatch.setattr(gateway, "server", "its successor")
        with pytest.raises(psycopg.OperationalError):
            await waiting
