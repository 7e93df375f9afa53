"""deploy/patroni_watch.py beside a Patroni that is not the lab's: its superuser may log in only by the Unix socket."""

import asyncio
import contextlib
import json
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import asyncpg
import psutil
import pytest

from siteswitch_lab.binaries import prefix, program
from siteswitch_lab.servers.postgres import unprivileged

WATCHER = Path(__file__).parents[2] / "deploy" / "patroni_watch.py"
LAST_LOOK = """SELECT max(query_start) FROM pg_stat_activity
               WHERE query LIKE '%one LEFT JOIN pg_stat_wal_receiver%' AND pid <> pg_backend_pid()"""


class Cluster:
    """The node `b` reaches `a` through a link that passes on only `allowance` bytes of each stream."""

    def __init__(self, folder, ports):
        self.folder, self.allowance, self._processes = folder, float("inf"), {}
        self.ports = {name: ports() for name in ("etcd", "peer", "link", "a", "b", "a-api", "b-api")}

    def at(self, name):
        return f"127.0.0.1:{self.ports[name]}"

    def run(self, name, *command):
        with (self.folder / f"{name}.log").open("w") as log:
            self._processes[name] = subprocess.Popen(command, stdout=log, stderr=log, cwd=self.folder)

    def start(self, name):
        access = ["local all all trust", "local replication all trust", "host replication copier 127.0.0.1/32 trust"]
        dcs = {"ttl": 20, "loop_wait": 1, "retry_timeout": 9, "synchronous_mode": True}
        settings = {
            "scope": "test",
            "name": name,
            "etcd3": {"host": self.at("etcd")},
            "watchdog": {"mode": "off"},
            "restapi": {"listen": self.at(f"{name}-api"), "connect_address": self.at(f"{name}-api")},
            "bootstrap": {"dcs": dcs | {"postgresql": {"parameters": {"wal_keep_size": "1GB"}}}},
            "postgresql": {
                "listen": self.at(name),
                "connect_address": self.at("link" if name == "a" else name),
                "use_unix_socket": True,
                "data_dir": str(self.folder / name),
                "bin_dir": str(prefix() / "bin"),
                "pgpass": str(self.folder / f"{name}.pgpass"),
                "basebackup": {"checkpoint": "fast"},
                "parameters": {"unix_socket_directories": str(self.folder)},
                "pg_hba": access,
                "authentication": {"superuser": {"username": "postgres"}, "replication": {"username": "copier"}},
            },
        }
        (self.folder / f"{name}.yml").write_text(json.dumps(settings))
        self.run(name, *unprivileged(sys.executable, "-m", "patroni", f"{name}.yml"))

    def freeze(self, name):
        psutil.Process(self._processes[name].pid).suspend()

    def kill(self, *names):
        for name in names or list(self._processes):
            (process := self._processes.pop(name)).kill()
            process.wait()
            with contextlib.suppress(OSError, psutil.Error):  # Patroni detaches the server that it starts.
                server = psutil.Process(int((self.folder / name / "postmaster.pid").read_text().split()[0]))
                for each in (server, *server.children()):
                    with contextlib.suppress(psutil.Error):
                        each.kill()
                (self.folder / f".s.PGSQL.{self.ports[name]}.lock").unlink()

    async def sql(self, name, statement):
        connection = await asyncpg.connect(host=str(self.folder), port=self.ports[name], user="postgres")
        try:
            return await connection.fetchval(statement)
        finally:
            await connection.close()

    async def until(self, name, statement):
        async with asyncio.timeout(90):
            while True:
                with contextlib.suppress(OSError, asyncpg.PostgresError):
                    if found := await self.sql(name, statement):
                        return found
                await asyncio.sleep(0.1)

    def log(self, name):
        return (self.folder / f"{name}.log").read_text()

    async def until_logged(self, name, *signs, times=1):
        async with asyncio.timeout(90):
            while sum(map(self.log(name).count, signs)) < times:
                await asyncio.sleep(0.1)

    async def write_log(self, megabytes):
        await self.sql("a", f"SELECT pg_logical_emit_message(true, 'filler', repeat('x', {megabytes}000000))")

    async def let_through(self, megabytes, timeline):
        """Returns once the watcher has seen the replica receive that timeline."""
        self.allowance = megabytes * 1e6
        await self.until("b", f"SELECT received_tli = {timeline} AND latest_end_lsn > '0/0' FROM pg_stat_wal_receiver")
        await self.until("b", f"SELECT ({LAST_LOOK}) > '{await self.sql('b', 'SELECT now()')}'")

    async def link(self, reader, writer):
        async def pump(source, sink):
            passed = 0
            with contextlib.closing(sink), contextlib.suppress(OSError):
                while data := await source.read(1 << 16):
                    passed += len(data)
                    while passed > self.allowance > 0:
                        await asyncio.sleep(0.05)
                    if not self.allowance:
                        return
                    sink.write(data)

        with contextlib.closing(writer), contextlib.suppress(OSError):
            answers, server = await asyncio.open_connection("127.0.0.1", self.ports["a"])
            await asyncio.gather(pump(reader, server), pump(answers, writer))

    def lose_the_primary(self):
        self.kill("a")
        self.listener.close()
        self.allowance = 0


@pytest.fixture
async def cluster(unused_tcp_port_factory):
    """`b` is the synchronous replica. The folder `old` has a copy from an earlier timeline, with no table `kept`."""
    with tempfile.TemporaryDirectory() as folder:  # The path of a socket must be short.
        cluster = Cluster(Path(folder), unused_tcp_port_factory)
        cluster.listener = await asyncio.start_server(cluster.link, "127.0.0.1", cluster.ports["link"])
        url, peer = (f"http://{cluster.at(name)}" for name in ("etcd", "peer"))
        urls = [f"--{role}-client-urls={url}" for role in ("listen", "advertise")]
        urls += [f"--{role}-peer-urls={peer}" for role in ("listen", "initial-advertise")]
        try:
            cluster.run("etcd", program("etcd"), *urls, f"--initial-cluster=default={peer}")
            cluster.start("a")
            await cluster.until_logged("a", "the leader with the lock")
            backup = ["-h", folder, "-p", str(cluster.ports["a"]), "-U", "postgres", "-c", "fast", "-D", "old"]
            subprocess.run(unprivileged(program("pg_basebackup"), *backup), cwd=folder, check=True)
            await cluster.write_log(30)
            cluster.kill("a")
            cluster.start("a")
            await cluster.until_logged("a", "promoted self")
            await cluster.until("a", "SELECT NOT pg_is_in_recovery()")
            cluster.start("b")
            cluster.run("watcher", sys.executable, "-P", str(WATCHER), "b.yml")
            await cluster.until_logged("a", "Synchronous standby status assigned to ['b']")
            await cluster.write_log(100)
            await cluster.sql("a", "CREATE TABLE kept AS SELECT 1")
            await cluster.until_logged("a", "no action", times=cluster.log("a").count("no action") + 2)
            yield cluster
        finally:
            cluster.listener.close()
            cluster.kill()


async def test_a_replica_with_every_commit_takes_over_at_once(cluster):
    await cluster.until_logged("watcher", "has every commit")
    cluster.lose_the_primary()
    await cluster.until("b", "SELECT NOT pg_is_in_recovery()")
    assert await cluster.sql("b", "TABLE kept") == 1
    assert "its key is removed" in cluster.log("watcher")


async def test_an_old_disk_that_has_passed_the_end_of_its_own_timeline_is_not_promoted(cluster):
    cluster.freeze("a")  # Or its Patroni might notice that the replica is away, and no longer call it synchronous.
    cluster.kill("b")
    shutil.rmtree(cluster.folder / "b")
    (cluster.folder / "old").rename(cluster.folder / "b")
    cluster.allowance = 10e6
    cluster.start("b")
    await cluster.let_through(10, timeline=1)
    await cluster.let_through(90, timeline=2)
    cluster.lose_the_primary()
    verdicts = "not the healthiest node", "the leader with the lock"
    await cluster.until_logged("b", *verdicts, times=cluster.log("b").count(verdicts[0]) + 6)
    assert await cluster.sql("b", "SELECT pg_is_in_recovery() AND to_regclass('kept') IS NULL")
