"""Clients that know nothing of the harness, behind `siteswitch gateway`, through a switch, a failover and a rejoin."""

import asyncio
import itertools
import os
import subprocess
import sys
import urllib.error
import urllib.request

import psycopg
import pytest

from siteswitch_lab import configs
from siteswitch_lab.binaries import program
from siteswitch_lab.waiting import wait_for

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


class Gateways:
    def __init__(self, app):
        self.hosts = {site: app.lab.nodes(site, "web")[0].host for site in SITES}

    def url(self, site):
        return f"postgresql://shop:secret@{self.hosts[site]}:6432/{configs.DATABASE}"

    def run(self, site, tool, *arguments, feed=None):
        command = [program(tool), *arguments, self.url(site)]
        return subprocess.run(command, input=feed, capture_output=True, text=True, env=os.environ | {"LC_ALL": "C"})

    def connect(self, site, **options):
        return psycopg.connect(self.url(site), **options)

    def probe(self, site, path):
        try:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            return opener.open(f"http://{self.hosts[site]}:7600{path}").status
        except urllib.error.HTTPError as error:
            return error.code


@pytest.fixture(scope="module")
def gateways(app):
    asyncio.run(app.everywhere(TABLES))
    app.configure('\n[adopt]\ntables = ["halves", "notes", "early"]\n')
    gateways, processes = Gateways(app), []
    try:
        for site, host in gateways.hosts.items():
            command = [sys.executable, "-m", "siteswitch", "-c", app.path_of(site), "gateway", "--site", site]
            if site == "west":
                command += ["--cert-file", app.lab.folder.cert_file, "--key-file", app.lab.folder.key_file]
            with app.lab.log(f"gateway-{site}").open("ab") as log:
                processes.append(subprocess.Popen([*command, f"--sql={host}:6432", f"--http={host}:7600"], stderr=log))
        for site in SITES:
            wait_for(
                app.lab.folder, "a gateway", lambda s=site: gateways.probe(s, "/readable") == 200, retry=(OSError,)
            )
        yield gateways
    finally:
        for process in processes:
            process.terminate()
        assert [process.wait() for process in processes] == [0, 0]
    assert not any("Traceback" in app.lab.log(f"gateway-{site}").read_text() for site in SITES)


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
