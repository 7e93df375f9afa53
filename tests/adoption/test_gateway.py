"""Clients that know nothing of the harness, behind `siteswitch gateway`, through a switch, a failover and a rejoin."""

import asyncio
import itertools
import json
import os
import subprocess
import sys
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import psycopg
import pytest
import redis

from siteswitch.frontends.gateway.fenced_cache import MARKER
from siteswitch.guard import Payload
from siteswitch.protocol.keys import Revision
from siteswitch.protocol.versions import pack
from siteswitch_lab import configs
from siteswitch_lab.binaries import program
from siteswitch_lab.gateways import HTTP_PORT, MIGRATIONS_PORT, SQL_PORT, cache_url, host_of, serving, settings
from siteswitch_lab.waiting import wait_for

pytestmark = pytest.mark.bare

SITES = ("east", "west")
TABLES = """
CREATE USER shop PASSWORD 'secret'; GRANT CREATE ON SCHEMA public TO shop; SET ROLE shop;
CREATE TABLE halves (id bigint, half int, PRIMARY KEY (id, half));
CREATE TABLE notes (name text PRIMARY KEY, n int UNIQUE INITIALLY DEFERRED);
CREATE TABLE codes (code char(8) PRIMARY KEY, n int);
CREATE TABLE digests (digest bytea PRIMARY KEY, n int);
CREATE TABLE links (code bpchar, digest bytea, target text, n int, PRIMARY KEY (code, digest, target));
CREATE TABLE early (n int);
CREATE TABLE lines (line text, n int);
CREATE TABLE lines_half_done (line text)"""
KEYED = ("codes", "digests", "links", "lines")
KEYS = r"""
INSERT INTO codes VALUES ('{0}', {0}), (' {0} ', {0}), ('{0}2345678', {0});
INSERT INTO digests VALUES ('\x0{0}00ff', {0}), ('\x0{0}5c27', {0});
INSERT INTO links SELECT '{0}  ', '\x00', string_agg(md5(n::text), ''), {0} FROM generate_series(1, 31) n;
INSERT INTO lines VALUES ('twin', {0}), ('twin', {0})"""

MIGRATION = """
INSERT INTO roles (name) VALUES ('editor');
ALTER TABLE staff ADD role int REFERENCES roles;
UPDATE staff SET role = (SELECT id FROM roles WHERE name = 'editor'), pay = 100 * pay;
BEGIN; ALTER TABLE staff ALTER role SET NOT NULL; DELETE FROM roles WHERE name = 'guest'; COMMIT;
ALTER TABLE staff RENAME pay TO cents;
CREATE TABLE staff_teams (id serial PRIMARY KEY, lead int REFERENCES staff);
INSERT INTO staff_teams (lead) VALUES (1);"""
"""Each step commits by itself, and needs the rows that an earlier one has changed."""


class Gateways:
    def __init__(self, app):
        self.hosts = {site: host_of(app.lab, site) for site in SITES}

    def url(self, site, port=SQL_PORT):
        return f"postgresql://shop:secret@{self.hosts[site]}:{port}/{configs.DATABASE}"

    def run(self, site, tool, *arguments, feed=None, port=SQL_PORT):
        command = [program(tool), *arguments, self.url(site, port)]
        return subprocess.run(command, input=feed, capture_output=True, text=True, env=os.environ | {"LC_ALL": "C"})

    def connect(self, site, **options):
        return psycopg.connect(self.url(site), **options)

    def probe(self, site, path):
        try:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            return opener.open(f"http://{self.hosts[site]}:{HTTP_PORT}{path}").status
        except urllib.error.HTTPError as error:
            return error.code


@pytest.fixture(scope="module")
def gateways(app):
    asyncio.run(app.everywhere(TABLES))
    app.configure('\n[adopt]\ntables = ["halves", "notes", "early"]\n' + settings(app.lab))
    with serving(app.lab, "east", app.path_of("east")), serving(app.lab, "west", app.path_of("west"), tls=True):
        yield Gateways(app)


async def test_it_serves_before_an_adoption_and_through_a_change_of_schema(app, gateways):
    with gateways.connect("east", autocommit=True) as writer:
        writer.execute("INSERT INTO early VALUES (1)")
        app.must("adopt", "--observe", "--add-keys")
        writer.execute("INSERT INTO early VALUES (2)")
        assert app.must("adopt", "--observe")["bypasses"] == []
        app.must("adopt")
        with gateways.connect("west", autocommit=True, sslmode="require") as standby:
            for connection in (standby, writer):
                connection.execute("ALTER TABLE early ADD twice int")
                connection.execute("CREATE INDEX CONCURRENTLY ON early (twice)")
        writer.execute("UPDATE early SET twice = 2 * n")
    app.must("adopt")
    assert await app.agree("early") == ["(1,1,2)", "(2,2,4)"]


async def test_psql_pgbench_and_psycopg_write_to_both_sites(app, gateways):
    script = """INSERT INTO notes VALUES ('alone'), ('doomed');
        BEGIN \\; INSERT INTO notes VALUES ('in one string') \\; COMMIT;
        BEGIN; INSERT INTO notes VALUES ('rolled back'); ROLLBACK;
        DELETE FROM notes WHERE name = 'doomed';
        VACUUM notes;
        COPY notes (name) FROM STDIN;\ncopied\n\\.\n"""
    done = gateways.run("east", "psql", "-X", feed=script)
    assert (done.returncode, done.stderr) == (0, "")
    insert = "INSERT INTO notes VALUES ('bench ' || gen_random_uuid());\n"
    scripts = {
        "simple": insert,
        "extended": f"BEGIN;\n{insert}END;",
        "prepared": f"\\startpipeline\n{insert}\\endpipeline",
    }
    for mode, script in scripts.items():
        done = gateways.run("east", "pgbench", "-n", "-c2", "-t2", "-f-", "-M", mode, feed=script)
        assert done.returncode == 0, done.stderr
    with gateways.connect("east", client_encoding="LATIN1") as connection:
        connection.execute("INSERT INTO notes VALUES (%s), (U&'\\4E16')", ["café"])
    rows = await app.agree("notes")
    assert sum("bench" in row for row in rows) == 12
    assert {row for row in rows if "bench" not in row} == {
        '("in one string",)',
        "(alone,)",
        "(café,)",
        "(copied,)",
        "(世,)",
    }


async def test_refusals_leave_the_connection_usable(app, gateways):
    with gateways.connect("west") as standby, gateways.connect("east") as writer:
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
            standby.execute("INSERT INTO notes VALUES ('refused')")
        standby.rollback()
        writer.execute("INSERT INTO notes VALUES ('refused', 1), ('refused too', 1)")
        with pytest.raises(psycopg.errors.UniqueViolation):
            writer.commit()
        writer.isolation_level = psycopg.IsolationLevel.SERIALIZABLE
        writer.execute("INSERT INTO notes VALUES ('refused')")
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="READ COMMITTED"):
            writer.commit()
        writer.autocommit = True
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="siteswitch refuses"):
            writer.execute("DO $$ BEGIN INSERT INTO notes VALUES ('refused'); COMMIT; END $$")
        for connection in (standby, writer):
            assert connection.execute("SELECT name FROM notes WHERE name LIKE 'refused%'").fetchall() == []
    assert [gateways.probe(site, "/writable") for site in SITES] == [200, 503]


async def test_a_standby_that_has_yet_to_apply_a_delete_serves_no_open_session(app, gateways):
    auditors = [node.name for node in app.lab.nodes("west", "auditor")]
    read = "SELECT name FROM notes WHERE name = 'alone'"
    with gateways.connect("west") as standby, gateways.connect("east", autocommit=True) as writer:
        assert standby.execute(read).fetchall() == [("alone",)]
        app.lab.stall("rows")
        app.lab.pause(*auditors)
        try:
            writer.execute("DELETE FROM notes WHERE name = 'alone'")
            with pytest.raises(psycopg.errors.CannotConnectNow):
                standby.execute(read)
        finally:
            app.lab.resume(*auditors)


async def test_keys_of_blanks_and_of_bytes_long_keys_and_added_keys(app, gateways):
    await app.sql("east", KEYS.format(1))
    app.configure('\n[adopt]\ntables = ["halves", "notes", "codes", "digests", "links", "lines*"]\n')
    assert "lines has no primary key. Run `adopt --add-keys`" in app.must("adopt", outcome="refused")["problems"][0]
    await app.sql("west", "INSERT INTO lines VALUES ('of its own')")
    assert "lines at west" in app.must("adopt", "--add-keys", outcome="refused")["problems"][0]
    assert await app.rows("west", "TABLE lines") == [("of its own", None)]
    await app.sql("west", "SELECT siteswitch_tables.add_key('lines_half_done', 'siteswitch_id')")
    app.must("adopt", "--add-keys", "--overwrite-standby")
    with gateways.connect("east", autocommit=True, options="-c bytea_output=escape") as connection:
        connection.execute(f"{KEYS.format(2)}; {KEYS.format(3)}")
        connection.execute(";".join(f"UPDATE {t} SET n = 7 WHERE n = 1; DELETE FROM {t} WHERE n = 2" for t in KEYED))
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="1,024 bytes"):
            connection.execute("INSERT INTO links VALUES ('a', 'b', repeat('c', 1024))")
    assert len(await app.agree(*KEYED)) == 16
    assert {(table["copied"], table["mended"]) for table in app.must("adopt")["tables"].values()} == {(0, 0)}
    assert not app.must("audit")["counts"]


async def test_every_answer_holds_through_a_switch_a_failover_and_a_rejoin(app, gateways):
    numbers, acknowledged, refused, stop = itertools.count(), {site: set() for site in SITES}, set(), asyncio.Event()

    async def write(site, autocommit):
        while not stop.is_set():
            number = None
            try:
                async with await psycopg.AsyncConnection.connect(gateways.url(site), autocommit=autocommit) as session:
                    while not stop.is_set():
                        await session.execute(
                            "INSERT INTO halves VALUES (%s, 1), (%s, 2)", [number := next(numbers)] * 2
                        )
                        await session.commit()
                        acknowledged[site].add(number)
            except psycopg.Error as error:
                if error.diag.severity_nonlocalized == "ERROR":
                    assert error.sqlstate in ("25006", "40001", "57P03"), error
                    refused.add(number)
                await asyncio.sleep(0.2)

    async def writes_go_on():
        enough = len(acknowledged[app.writer]) + 10
        await app.until(lambda: asyncio.sleep(0, len(acknowledged[app.writer]) >= enough))

    async def is_cut_off():
        try:
            reader.execute("SELECT count(*) FROM halves")
        except psycopg.errors.CannotConnectNow:
            return reader.closed

    writers = asyncio.gather(*(write(site, autocommit) for site in SITES for autocommit in (True, False) * 2))
    try:
        await writes_go_on()
        await asyncio.to_thread(app.switch)
        await writes_go_on()
        reader = gateways.connect("west")
        reader.execute(KEYS.format(4))
        reader.commit()
        assert not await is_cut_off()
        for other in ("east", "witness"):
            app.lab.cut("west", other)
        assert (await asyncio.to_thread(app.fail_over))["complete"]
        await writes_go_on()
        await app.until(is_cut_off)
        app.lab.heal()
        await asyncio.to_thread(app.rejoin)
        await writes_go_on()
    finally:
        stop.set()
        await writers
    await app.agree("halves")
    assert len(await app.agree(*KEYED)) == 24
    with gateways.connect("east") as connection:
        kept = dict(connection.execute("SELECT id, count(*) FROM halves GROUP BY id").fetchall())
    assert set(kept.values()) == {2}
    assert acknowledged["east"] | acknowledged["west"] <= kept.keys()
    assert refused and not refused & kept.keys()


async def test_a_migration_runs_at_the_standby_and_then_at_the_writer_and_counts_once(app, gateways):
    await app.everywhere("""SET ROLE shop; CREATE TABLE roles (id serial PRIMARY KEY, name text UNIQUE);
                            CREATE TABLE staff (id int PRIMARY KEY, pay int)""")
    await app.sql("east", "INSERT INTO roles (name) VALUES ('guest'); INSERT INTO staff VALUES (1, 5), (2, 7)")
    app.configure('\n[adopt]\ntables = ["roles", "staff*"]\n')
    app.must("adopt")

    def migrate(site, port):
        return gateways.run(site, "psql", "-X", "-vON_ERROR_STOP=1", feed=MIGRATION, port=port).stderr

    assert "This site is the writer" in migrate("east", MIGRATIONS_PORT)
    assert migrate("west", MIGRATIONS_PORT) == ""
    with pytest.raises(psycopg.OperationalError, match="a migration has changed it here"):
        gateways.connect("west")
    app.must_refuse("switch", "--to", "west")
    await app.write("INSERT INTO staff VALUES (3, 9); UPDATE staff SET pay = 8 WHERE id = 2")
    assert migrate("east", SQL_PORT) == ""
    app.must("adopt", "--overwrite-standby")
    [(role,)] = await app.rows("east", "SELECT id FROM roles")
    assert await app.agree("staff") == [f"(1,500,{role})", f"(2,800,{role})", f"(3,900,{role})"]
    assert await app.agree("roles", "staff_teams") == ["(1,1)", f"({role},editor)"]


async def test_one_command_migrates_both_sites_and_leaves_the_writer_alone_if_the_standby_fails(
    app, gateways, tmp_path
):
    await app.everywhere("SET ROLE shop; CREATE TABLE prices (id int PRIMARY KEY, amount int)")
    await app.sql(app.writer, "INSERT INTO prices VALUES (1, 5)")
    app.configure('\n[adopt]\ntables = ["prices*"]\n')
    app.must("adopt")
    (script := tmp_path / "a {b} $c.sql").write_text("""BEGIN;
        ALTER TABLE prices ADD cents int; UPDATE prices SET cents = 100 * amount; COMMIT;
        CREATE TABLE prices_kinds (name text PRIMARY KEY); INSERT INTO prices_kinds VALUES ('net')""")
    psql = [program("psql"), "-X", "-vON_ERROR_STOP=1"]
    login = f"user=shop password=secret dbname={configs.DATABASE}"

    def migrate(*words):
        command = [sys.executable, "-m", "siteswitch", "-c", app.path, "--json", "--yes", "migrate", *words]
        done = subprocess.run(command, capture_output=True, text=True)
        return done.returncode, json.loads(done.stdout)["reason"]

    code, reason = migrate("--", "true")
    assert (code, f"never connected to {app.standby}" in reason) == (5, True)
    code, reason = migrate("--", *psql, "-c", "UPDATE prices SET amount = amount / 0", login)
    assert (code, f"at {app.standby}. It has not run at {app.writer}" in reason) == (5, True)
    assert migrate("--", "no-such-tool")[0] == 2
    code, reason = migrate("--", *psql, "-f", script, login + " host={host} port={port}")
    assert (code, "The tool has run at both sites" in reason) == (5, True)
    code, reason = migrate("--overwrite-standby", "--", *psql, "-c", "UPDATE prices SET cents = cents + 1", login)
    assert code == 0, reason
    assert await app.agree("prices", "prices_kinds") == ["(1,5,501)", "(net)"]

    adding = ("--", *psql, "-c", "SET lock_timeout = '5s'; ALTER TABLE prices ADD note text", login)
    async with app.connect() as reader, reader.transaction():
        await reader.execute("TABLE prices")
        code, reason = migrate(*adding)
    assert (code, f"It has run at {app.standby}" in reason) == (5, True)
    code, reason = migrate(*adding)  # A second run at the standby would fail.
    assert code == 0, reason


@pytest.mark.parametrize("denied", ["flushdb", "set"])
def test_no_switch_goes_to_a_site_whose_cache_cannot_be_emptied(app, gateways, denied):
    def is_ready():
        return app.must("status")["sites"][app.standby]["ready"]

    with redis.Redis.from_url(cache_url(app.lab, app.standby)) as cache:
        wait_for(app.lab.folder, "a ready site", is_ready)
        cache.execute_command("ACL", "SETUSER", "default", f"-{denied}")
        try:
            assert "application's cache" in app.must_refuse("switch", "--to", app.standby)
        finally:
            cache.execute_command("ACL", "SETUSER", "default", f"+{denied}")
    wait_for(app.lab.folder, "a ready site", is_ready)


@pytest.mark.parametrize("command", ["check --offline", "gateway --site=east --sql=127.0.0.1:0"])
def test_a_cache_url_with_a_namespace_is_refused(app, gateways, command):
    path, caches = app.path.with_name("namespace.toml"), {site: f"{cache_url(app.lab, site)}/2" for site in SITES}
    path.write_text(app.lab.config_path.read_text() + settings(app.lab, caches))
    arguments = [sys.executable, "-m", "siteswitch", "-c", path, *command.split()]
    done = subprocess.run(arguments, capture_output=True, text=True, timeout=60)
    assert done.returncode
    assert "only the database's number" in " ".join(done.stderr.split())


def test_check_names_a_client_that_a_restarted_cache_would_not_refuse(app, gateways):
    def named():
        return [each for each in app.lab.run("check")[1]["problems"] if "application's cache" in each["where"]]

    with redis.Redis.from_url(cache_url(app.lab, app.writer, "siteswitch-db1")) as fenced:
        fenced.set("page", "new")
        assert named() == []
        with redis.Redis.from_url(cache_url(app.lab, app.writer)) as unfenced:
            unfenced.get("page")
            assert ["siteswitch-db1" in each["fix"] for each in named()] == [True]


def test_explain_refuses_a_table_that_is_not_adopted(app, gateways):
    code, refusal = app.lab.run("explain", "table:public.notes", "alone")
    assert (code, "table:notes" in json.dumps(refusal)) == (2, True)
    assert "it has no row" in json.dumps(app.must("explain", "table:notes", "absent"))


SNAPSHOT = "ISOLATION LEVEL REPEATABLE READ"
OPENINGS = {
    "read committed": [],
    "by default": [f"SET SESSION CHARACTERISTICS AS TRANSACTION {SNAPSHOT}"],
    "in a block": [f"BEGIN {SNAPSHOT}"],
    "serializable": ["BEGIN ISOLATION LEVEL SERIALIZABLE"],
    "after a listen": [f"BEGIN {SNAPSHOT}", "LISTEN news"],
}
DELETES = {
    "delete": "DELETE FROM notes WHERE name = 'revoked'",
    "key used again": "DELETE FROM notes WHERE name = 'revoked'; INSERT INTO notes VALUES ('revoked', -2)",
}


@pytest.mark.parametrize("delete", DELETES)
@pytest.mark.parametrize("opening", OPENINGS)
def test_no_read_shows_a_row_whose_delete_has_been_acknowledged(app, gateways, opening, delete):
    """The standby gets the delete only once its read has begun. A read may be refused, as if the site were cut off."""
    question, auditors = "SELECT count(*) FROM notes WHERE n = %s", app.lab.nodes(app.standby, "auditor")

    def count(connection):
        return connection.execute(question, [-1]).fetchone()[0]

    def has_arrived():
        with gateways.connect(app.standby) as connection:
            return count(connection)

    with ExitStack() as stack:
        writer, *readers = (
            stack.enter_context(closing(gateways.connect(site, autocommit=True))) for site in (app.writer, *SITES)
        )
        writer.execute("INSERT INTO notes VALUES ('revoked', -1) ON CONFLICT (name) DO UPDATE SET n = -1")
        wait_for(app.lab.folder, "the row", has_arrived, retry=(psycopg.OperationalError,))
        for reader, statement in itertools.product(readers, OPENINGS[opening]):
            reader.execute(statement)
        pool = stack.enter_context(ThreadPoolExecutor())
        app.lab.pause(*(node.name for node in auditors))
        try:
            writer.execute(DELETES[delete])
            reads = [pool.submit(count, reader) for reader in readers]
            time.sleep(0.2)
        finally:
            app.lab.resume(*(node.name for node in auditors))
        for read in reads:
            assert getattr(read.exception(), "sqlstate", None) == "57P03" or read.result() == 0
        writer.execute(DELETES["delete"])


async def test_the_writer_s_cache_is_emptied_when_the_harness_deletes_a_file_and_not_when_a_client_does(app, gateways):
    async with app.guard() as opened:
        await opened.wait_readable(30)
        before = (await opened.view()).repairs
        await asyncio.gather(*(opened.put("media", "own", body=Payload(b"%d" % n)) for n in range(8)))
        await opened.delete("media", "own")
        assert (await opened.view()).repairs == before
        with redis.Redis.from_url(cache_url(app.lab, app.writer, "siteswitch-db1")) as cache:
            cache.set("file", "old")
            for site in SITES:  # As a rejoin does with a delete that was missed.
                async with app.guard(site) as there:
                    await there._site.stores.copy_in([Revision(("media", "missed"), pack(0, 7), deleted=True)])
            wait_for(app.lab.folder, "an empty cache", lambda: not cache.exists("file"))


def test_the_standby_s_cache_admits_the_application_and_keeps_nothing(app, gateways):
    at = {site: redis.Redis.from_url(cache_url(app.lab, site, "siteswitch-db1")) for site in SITES}
    with at[app.writer] as writers, at[app.standby] as standbys:
        assert writers.set("page", "old") and standbys.set("page", "old")
        wait_for(app.lab.folder, "an empty cache", lambda: not standbys.exists("page"))
        assert writers.getdel("page") == b"old"


def passes_at_once(gateways, site):
    """A probe gives the cache 0.25 s, and then takes it for one that answers nobody."""
    began = time.monotonic()
    return gateways.probe(site, "/readable") != 503 and time.monotonic() - began < 0.25


def test_no_probe_passes_over_a_cache_from_an_old_snapshot(app, gateways):
    """This is all that protects a client that does not log in as the fenced user. A slow probe does not count."""

    def passes_over_a_snapshot():
        cache.mset({"page": "old", MARKER: "an earlier era"})
        return passes_at_once(gateways, app.writer)

    with redis.Redis.from_url(cache_url(app.lab, app.writer)) as cache:
        for _ in range(5):
            wait_for(app.lab.folder, "a quick probe", passes_over_a_snapshot)
            assert not cache.exists("page")


def test_no_probe_passes_over_an_old_snapshot_that_cannot_be_emptied(app, gateways):
    with redis.Redis.from_url(cache_url(app.lab, app.writer)) as cache:
        wait_for(app.lab.folder, "reads", lambda: gateways.probe(app.writer, "/readable") == 200)
        cache.execute_command("ACL", "SETUSER", "default", "-flushdb")
        try:
            cache.mset({"page": "old", MARKER: "an earlier era"})
            assert not passes_at_once(gateways, app.writer)
            wait_for(app.lab.folder, "a failed probe", lambda: gateways.probe(app.writer, "/readable") == 503)
            assert [gateways.probe(app.writer, "/readable") for _ in range(20)] == [503] * 20
        finally:
            cache.execute_command("ACL", "SETUSER", "default", "+flushdb")
        wait_for(app.lab.folder, "writes", lambda: gateways.probe(app.writer, "/writable") == 200)
        assert not cache.exists("page")


async def test_a_new_writer_serves_neither_a_draft_nor_its_old_cache(app, gateways):
    def cents():
        with gateways.connect("west") as connection:
            return connection.execute("SELECT id, cents FROM staff ORDER BY id").fetchall()

    draft = "UPDATE staff SET cents = 0; INSERT INTO staff SELECT 4, 0, id FROM roles; DELETE FROM staff WHERE id = 3"
    assert gateways.run("west", "psql", "-Xc", draft, port=MIGRATIONS_PORT).stderr == ""
    twin = "INSERT INTO roles (name) VALUES ('twin')"
    assert gateways.run("west", "psql", "-Xc", twin, port=MIGRATIONS_PORT).stderr == ""
    await app.write(twin)
    await app.until(lambda: app.rows("west", "SELECT name FROM siteswitch_tables.unplaced WHERE state = 'crowded'"))
    app.must_refuse("switch", "--to", "west")
    with redis.Redis.from_url(cache_url(app.lab, "west")) as cache:
        jam = "west application's cache"
        wait_for(app.lab.folder, "a sound cache", lambda: jam not in json.dumps(app.must("status")["sites"]["west"]))
        # With a marker of another type, every try to empty the cache fails.
        cache.pipeline().set("page", "old").delete(MARKER).lpush(MARKER, "jammed").execute()
        # Until the gateway has told the controllers of that, a failover could end either way.
        wait_for(app.lab.folder, "news of the cache", lambda: jam in json.dumps(app.must("status")["sites"]["west"]))
        failover = app.fail_over(outcome="needs_attention")
        assert failover["complete"]
        assert jam in failover["reason"]
        wait_for(
            app.lab.folder, "a refusal", lambda: "must be emptied" in gateways.run("west", "psql", "-Xc", "").stderr
        )
        assert gateways.probe("west", "/writable?site") == 503
        cache.delete(MARKER)
        assert wait_for(app.lab.folder, "rows", cents, retry=(psycopg.OperationalError,)) == [
            (1, 500),
            (2, 800),
            (3, 900),
        ]
        assert cache.getset("page", "new") is None
        wait_for(app.lab.folder, "writes", lambda: gateways.probe("west", "/writable") == 200)
        app.rejoin()
        assert cache.get("page") == b"new"
        cache.set(MARKER, "as in an old snapshot")
        wait_for(app.lab.folder, "an empty cache", lambda: not cache.exists("page"))
    assert len(await app.agree("staff")) == 3
    assert not app.must("status")["open_findings"]
