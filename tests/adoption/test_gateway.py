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
CREATE TABLE notes (name text PRIMARY KEY, n int UNIQUE INITIALLY DEFERRED)"""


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
    app.configure('\n[adopt]\ntables = ["halves", "notes"]\n')
    app.must("adopt")
    gateways, processes = Gateways(app), []
    try:
        for site, host in gateways.hosts.items():
            command = [sys.executable, "-m", "siteswitch", "-c", app.path_of(site), "gateway", "--site", site]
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
    with gateways.connect("east") as connection:
        kept = dict(connection.execute("SELECT id, count(*) FROM halves GROUP BY id").fetchall())
    assert set(kept.values()) == {2}
    assert acknowledged["east"] | acknowledged["west"] <= kept.keys()
    assert refused and not refused & kept.keys()
