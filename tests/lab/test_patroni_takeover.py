"""deploy/patroni_takeover.py on a cluster that is not the lab's: its superuser may log in only by the Unix socket."""

import asyncio
import contextlib
import itertools
import json
import shutil
import signal
import subprocess
import sys
import tempfile
import urllib.request
from functools import partial
from pathlib import Path

import asyncpg
import psutil
import pytest

from siteswitch_lab.binaries import prefix, program
from siteswitch_lab.lifecycle import free_block
from siteswitch_lab.servers.patroni_takeover import DETECTION_SECONDS, Processors, Silence, Suspicion
from siteswitch_lab.servers.postgres import unprivileged

pytestmark = pytest.mark.unrepaired

SCRIPT = Path(__file__).parents[2] / "deploy" / "patroni_takeover.py"
WAITS, LEADS = "waits to compare logs", "promoted self"
MADE_UP_TIMES = """
import collections, json, pathlib, runpy, sys, time, types, psutil
sys.argv, totals, counted_at = sys.argv[1:], collections.Counter(), time.monotonic()

def cpu_times():
    global counted_at
    seconds, counted_at, path = time.monotonic() - counted_at, time.monotonic(), pathlib.Path(sys.argv[1] + ".cores")
    cores = json.loads(path.read_text()) if path.exists() else {}
    totals.update({kind: cores[kind] * seconds for kind in cores})
    return types.SimpleNamespace(**{kind: totals[kind] for kind in psutil_times._fields})

psutil_times, psutil.cpu_times = psutil.cpu_times(), cpu_times
runpy.run_path(sys.argv[0], run_name="__main__")
"""
"""Runs a script with the kernel's counters replaced, since nothing on one machine can have its time stolen."""
HANGING_DISK = """
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) { while (!access("hung", F_OK)) usleep(100000); return syscall(SYS_fdatasync, file); }
"""
"""A server's syncs wait for as long as its data directory has that file."""


class Cluster:
    """Each node reaches the other through a link that passes on only `allowance` bytes of each stream."""

    def __init__(self, folder, ports, before_script=()):
        self.before_script = before_script
        self.folder, self.allowance, self._processes = folder, float("inf"), {}
        self.host = "127.{}.{}.2".format(*free_block())  # No outgoing connection takes a port of this address.
        self.ports = {name: ports() for name in ("etcd", "peer", "a-link", "b-link", "a", "b", "a-api", "b-api")}

    def at(self, name):
        return f"{self.host}:{self.ports[name]}"

    def run(self, name, *command):
        with (self.folder / f"{name}.log").open("w") as log:
            self._processes[name] = subprocess.Popen(command, stdout=log, stderr=log, cwd=self.folder)

    def start(self, name):
        access = [
            "local all all trust",
            "local replication all trust",
            "host replication,all copier 127.0.0.1/32 trust",
        ]
        dcs = {"ttl": 20, "loop_wait": 1, "retry_timeout": 9, "synchronous_mode": True}
        dcs["detection_seconds"] = 60  # Until a test asks for less, a busy machine must change no role.
        settings = {
            "scope": "test",
            "name": name,
            "etcd3": {"host": self.at("etcd")},
            "watchdog": {"mode": "off"},
            "restapi": {"listen": self.at(f"{name}-api"), "connect_address": self.at(f"{name}-api")},
            "bootstrap": {"dcs": dcs | {"postgresql": {"parameters": {"wal_keep_size": "1GB"}}}},
            "postgresql": {
                "listen": self.at(name),
                "connect_address": self.at(f"{name}-link"),
                "use_unix_socket": True,
                "data_dir": str(self.folder / name),
                "bin_dir": str(prefix() / "bin"),
                "pgpass": str(self.folder / f"{name}.pgpass"),
                "basebackup": {"checkpoint": "fast"},
                "parameters": {"unix_socket_directories": str(self.folder)},
                "pg_hba": access,
                "remove_data_directory_on_diverged_timelines": True,
                "authentication": {
                    "superuser": {"username": "postgres"},
                    "replication": {"username": "copier"},
                    "rewind": {"username": "copier"},
                },
            },
        }
        (self.folder / f"{name}.yml").write_text(json.dumps(settings))
        self.run(name, *unprivileged(sys.executable, "-P", *self.before_script, str(SCRIPT), f"{name}.yml"))

    def spend(self, name, **cores):
        """From now on, for a node that was started with `MADE_UP_TIMES`."""
        (written := self.folder / "cores").write_text(json.dumps(cores))
        written.rename(self.folder / f"{name}.yml.cores")

    def freeze(self, name):
        psutil.Process(self._processes[name].pid).suspend()

    def machine(self, name):
        server = psutil.Process(int((self.folder / name / "postmaster.pid").read_text().split()[0]))
        return [psutil.Process(self._processes[name].pid), server, *server.children()]

    def signal(self, name, number):
        for each in self.machine(name):
            with contextlib.suppress(psutil.NoSuchProcess):
                each.send_signal(number)

    def back_up(self):
        options = ["-h", str(self.folder), "-p", str(self.ports["a"]), "-U", "postgres", "-c", "fast", "-D", "old"]
        subprocess.run(unprivileged(program("pg_basebackup"), *options), cwd=self.folder, check=True)

    def restore(self, name):
        shutil.rmtree(self.folder / name)
        (self.folder / "old").rename(self.folder / name)

    async def ask(self, name, method, path, body):
        url, data = f"http://{self.at(f'{name}-api')}/{path}", json.dumps(body).encode()
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        (await asyncio.to_thread(opener.open, urllib.request.Request(url, data, method=method))).close()

    async def pair(self):
        """Starts `b`, and returns once it may take over."""
        self.start("b")
        await self.until_logged("a", "Synchronous standby status assigned to ['b']")
        await self.until_logged("b", "has every commit")

    async def detect_quickly(self, through="a"):
        await self.ask(through, "PATCH", "config", {"detection_seconds": None})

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
        """Returns once Patroni has seen the replica receive that timeline."""
        self.allowance = megabytes * 1e6
        await self.until("b", f"SELECT received_tli = {timeline} AND latest_end_lsn > '0/0' FROM pg_stat_wal_receiver")
        await self.until_logged("b", "no action", times=self.log("b").count("no action") + 2)

    async def link(self, name, reader, writer):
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
            answers, server = await asyncio.open_connection(self.host, self.ports[name])
            await asyncio.gather(pump(reader, server), pump(answers, writer))

    def lose_the_primary(self):
        self.kill("a")
        self.listeners["a"].close()
        self.allowance = 0


@pytest.fixture
async def cluster(unused_tcp_port_factory, request):
    """`a` leads, and `b` has not been started."""
    with tempfile.TemporaryDirectory() as folder:  # The path of a socket must be short.
        cluster = Cluster(Path(folder), unused_tcp_port_factory, getattr(request, "param", ()))
        cluster.listeners = {
            name: await asyncio.start_server(partial(cluster.link, name), cluster.host, cluster.ports[f"{name}-link"])
            for name in "ab"
        }
        url, peer = (f"http://{cluster.at(name)}" for name in ("etcd", "peer"))
        urls = [f"--{role}-client-urls={url}" for role in ("listen", "advertise")]
        urls += [f"--{role}-peer-urls={peer}" for role in ("listen", "initial-advertise")]
        try:
            cluster.run("etcd", program("etcd"), *urls, f"--initial-cluster=default={peer}")
            cluster.start("a")
            await cluster.until_logged("a", "the leader with the lock")
            await cluster.until_logged("a", "Enabled synchronous replication")
            yield cluster
        finally:
            cluster.allowance = 0
            for listener in cluster.listeners.values():
                listener.close()
            cluster.kill()


class Writers:
    """Clients that keep writing at both nodes, whichever leads."""

    def __init__(self, cluster):
        self.cluster, self.acknowledged, self._numbers = cluster, {"a": set(), "b": set()}, itertools.count()

    async def __aenter__(self):
        await self.cluster.sql("a", "CREATE TABLE kept (n integer)")
        self._tasks = [asyncio.create_task(self._write(name)) for name in "aabb"]
        await self.until_acknowledged("a")
        return self

    async def __aexit__(self, *_):
        for task in self._tasks:
            task.cancel()
        await asyncio.wait(self._tasks)

    async def _write(self, name):
        for number in self._numbers:
            with contextlib.suppress(OSError, asyncpg.PostgresError, asyncpg.InterfaceError):
                await self.cluster.sql(name, f"INSERT INTO kept VALUES ({number})")
                self.acknowledged[name].add(number)
            await asyncio.sleep(0.05)

    async def until_acknowledged(self, *names):
        """Returns the first of these nodes to acknowledge a write that begins from now on."""
        first = next(self._numbers)
        async with asyncio.timeout(90):
            while not (found := [name for name in names if max(self.acknowledged[name], default=0) > first]):
                await asyncio.sleep(0.01)
        return found[0]

    async def expect_all_at(self, name):
        wanted = self.acknowledged["a"] | self.acknowledged["b"]
        assert wanted <= set(await self.cluster.sql(name, "SELECT array_agg(n) FROM kept"))


def is_given_up(answers):
    suspicion = Suspicion()
    return any([suspicion.tick(DETECTION_SECONDS, answered=answer == "+") for answer in answers])  # noqa: C419


def test_a_silent_or_crawling_peer_is_given_up_and_one_with_short_pauses_is_not():
    assert is_given_up("+++.......")
    assert is_given_up("....+" * 4)
    assert not is_given_up("+++......+++")
    assert not is_given_up("....++" * 1000)


def drops_of_a_replica(answers):
    silence = Silence()
    given_up = [silence.tick(DETECTION_SECONDS, answered=each == "+", refused=each == "x") for each in answers]
    return [tick for tick, (before, now) in enumerate(itertools.pairwise([False, *given_up]), 1) if now and not before]


def test_a_replica_is_dropped_for_silence_and_not_for_being_slow():
    assert drops_of_a_replica("+......." + "." * 100) == [8]
    assert drops_of_a_replica("....+" * 100) == []
    assert drops_of_a_replica(("." * 15 + "+") * 100) == [7]


def test_commits_wait_for_a_slow_replica_only_so_long_and_not_at_all_once_it_refuses_connections():
    slow = "." * 25 + "+"
    assert drops_of_a_replica(slow + "." * 100) == [7, 26 + 50]
    assert drops_of_a_replica(slow + "xxx") == [7, 26 + 3]
    assert drops_of_a_replica(slow + "+" * 6000 + "." * 7) == [7, 6026 + 7]
    assert drops_of_a_replica("." * 30 + "+" + "." * 7) == [7, 31 + 7]
    assert drops_of_a_replica("xxx...+" + "." * 7) == [3, 7 + 7]


async def test_a_crawling_replica_stays_synchronous_and_so_can_take_over(cluster):
    async def crawl():
        while True:
            for number, seconds in ((signal.SIGSTOP, 0.9), (signal.SIGCONT, 0.1)):
                cluster.signal("b", number)
                await asyncio.sleep(seconds)

    await cluster.pair()
    async with Writers(cluster) as writers:
        crawling = asyncio.create_task(crawl())
        await cluster.ask("a", "PATCH", "config", {"detection_seconds": 3})
        await cluster.until_logged("a", "no action", times=cluster.log("a").count("no action") + 12)
        await writers.until_acknowledged("a")
        assert "goes on without b" not in cluster.log("a")
        cluster.lose_the_primary()
        crawling.cancel()
        cluster.signal("b", signal.SIGCONT)
        await writers.until_acknowledged("b")
        await writers.expect_all_at("b")


def test_only_a_starved_machine_is_relieved_and_only_by_a_healthy_one_with_room():
    assert Processors(busy=0.8, stolen=2.7, spare=0.5).is_starved
    assert not Processors(busy=3.9, stolen=0.1, spare=0).is_starved
    assert Processors(busy=0.7, stolen=0.1, spare=3.2).can_relieve(1)
    assert not Processors(busy=2.4, stolen=0.1, spare=1.5).can_relieve(1)
    assert not Processors(busy=0.7, stolen=1, spare=2.3).can_relieve(1)


@pytest.mark.long
@pytest.mark.parametrize("cluster", [("-c", MADE_UP_TIMES)], indirect=True, ids=[""])
async def test_a_starved_primary_is_relieved_once_its_replica_has_room_and_no_long_work_would_be_lost(cluster):
    async def stays():
        await cluster.until_logged("b", "no action", times=cluster.log("b").count("no action") + 6)
        assert "takes over" not in cluster.log("b")

    cluster.spend("a", user=0.8, idle=3.2)  # Or its first plea would count seconds in which it did no work.
    await cluster.pair()
    await cluster.ask("a", "PATCH", "config", {"starved_seconds": 2})
    async with Writers(cluster) as writers:
        cluster.spend("a", user=0.8, steal=2.7, idle=0.5)
        cluster.spend("b", user=3, idle=1)
        loading = asyncio.create_task(cluster.sql("a", "SELECT pg_sleep(600)"))
        await cluster.until("a", "SELECT count(*) FROM pg_stat_activity WHERE xact_start < now() - interval '11 s'")
        await stays()
        cluster.spend("b", user=0.5, idle=3.5)
        await stays()
        loading.cancel()
        await writers.until_acknowledged("b")
        assert "a is on a starved machine" in cluster.log("b")
        await cluster.until("b", "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync'")
        await writers.expect_all_at("b")
        assert "takes over" not in cluster.log("a")


@pytest.fixture
def hanging_disk(monkeypatch):
    with tempfile.TemporaryDirectory() as folder:
        Path(folder).chmod(0o755)
        library = f"{folder}/hanging.so"
        subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-o", library, "-"], input=HANGING_DISK.encode(), check=True)
        monkeypatch.setenv("LD_PRELOAD", library)
        yield


@pytest.mark.skipif(not shutil.which("gcc"), reason="needs a C compiler: apt-get install gcc")
@pytest.mark.parametrize(
    ("hung", "other", "sign"), [("a", "b", "cannot write its log"), ("b", "a", "goes on without b")]
)
async def test_writes_go_on_without_a_node_whose_disk_hangs(hanging_disk, cluster, hung, other, sign):
    await cluster.pair()
    patient = {"ttl": 300, "postgresql": {"parameters": {"wal_sender_timeout": 0}}}  # No other rule may pass this test.
    await cluster.ask("a", "PATCH", "config", patient | {"detection_seconds": 20})
    async with Writers(cluster) as writers:
        (cluster.folder / hung / "hung").touch()
        await cluster.until_logged(other, sign)
        await writers.until_acknowledged(other)
        await writers.expect_all_at(other)
        (cluster.folder / hung / "hung").unlink()  # Or the commits that wait for it could not be cancelled.


async def test_a_replica_with_every_commit_takes_over_at_once(cluster):
    await cluster.pair()
    await cluster.sql("a", "CREATE TABLE kept AS SELECT 1")
    await cluster.detect_quickly()
    cluster.lose_the_primary()
    await cluster.until("b", "SELECT NOT pg_is_in_recovery()")
    assert await cluster.sql("b", "TABLE kept") == 1
    await cluster.until_logged("b", "this replica takes over")
    assert "] ERROR:" not in cluster.log("a")


@pytest.mark.parametrize(
    ("frozen", "other", "sign"), [("a", "b", "replica takes over"), ("b", "a", "goes on without b")]
)
async def test_writes_go_on_without_a_frozen_node_which_wakes_as_a_replica(cluster, frozen, other, sign):
    await cluster.pair()
    await cluster.ask("a", "PATCH", "config", {"ttl": 300})  # So that Patroni's own rules cannot pass this test.
    async with Writers(cluster) as writers:
        cluster.signal(frozen, signal.SIGSTOP)
        await cluster.detect_quickly(other)
        await writers.until_acknowledged(other)
        await cluster.until_logged(other, sign)
        await cluster.until_logged(other, "no action", times=cluster.log(other).count("no action") + 3)
        assert f"status to ['{frozen}']" not in cluster.log(other).partition(sign)[2]
        cluster.signal(frozen, signal.SIGCONT)
        await cluster.until(other, "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync'")
        await writers.expect_all_at(other)


async def test_of_two_nodes_that_are_cut_from_each_other_only_one_goes_on(cluster):
    await cluster.pair()
    async with Writers(cluster) as writers:
        await cluster.detect_quickly()
        await cluster.until_logged("b", "no action", times=cluster.log("b").count("no action") + 2)
        cluster.allowance = 1
        winner = await writers.until_acknowledged("a", "b")
        cluster.allowance = float("inf")
        await cluster.until(winner, "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync'")
        await writers.expect_all_at(winner)


@pytest.mark.parametrize(("restored", "whole"), ["ba", "ab"])
async def test_an_old_disk_that_lacks_one_row_leads_only_once_it_has_caught_up(cluster, restored, whole):
    await cluster.pair()
    cluster.back_up()
    await cluster.sql("a", "CREATE TABLE kept AS SELECT 1")
    cluster.kill("a", "b")
    cluster.restore(restored)
    cluster.start(restored)
    await cluster.until_logged(restored, WAITS, LEADS)
    cluster.start(whole)
    async with asyncio.timeout(90):
        while not (leaders := [name for name in "ab" if LEADS in cluster.log(name)]):
            await asyncio.sleep(0.1)
    assert await cluster.sql(leaders[0], "TABLE kept") == 1
    await cluster.until(restored, "TABLE kept")


async def test_a_primary_that_went_on_alone_and_returns_on_an_old_disk_waits_for_its_former_replica(cluster):
    await cluster.pair()
    cluster.back_up()
    await cluster.sql("a", "CREATE TABLE kept AS SELECT 1")
    cluster.kill("b")
    await cluster.until_logged("a", "goes on without b")
    cluster.kill("a")
    cluster.restore("a")
    cluster.start("a")
    await cluster.until_logged("a", WAITS, "the leader with the lock", times=3)
    cluster.start("b")
    await cluster.until("a", "TABLE kept")


@pytest.mark.long
async def test_an_operator_can_still_restart_switch_over_and_stop_the_primary(cluster):
    await cluster.pair()
    await cluster.detect_quickly()
    async with Writers(cluster) as writers:
        await cluster.ask("a", "POST", "restart", {})
        assert await writers.until_acknowledged("a", "b") == "a"
        await cluster.until("a", "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync'")
        await cluster.until_logged("a", "no action", times=cluster.log("a").count("no action") + 2)
        await cluster.ask("a", "POST", "switchover", {"leader": "a", "candidate": "b"})
        await writers.until_acknowledged("b")
        await cluster.until_logged("b", "Synchronous standby status assigned to ['a']")
        cluster.machine("b")[0].terminate()
        await writers.until_acknowledged("a")
        await writers.expect_all_at("a")
    assert "reinitializing" not in cluster.log("a")


@pytest.mark.long
async def test_a_restarted_node_whose_peer_is_lost_leads_on_the_operators_word(cluster):
    await cluster.pair()
    await cluster.sql("a", "CREATE TABLE kept AS SELECT 1")
    cluster.kill("a", "b")
    cluster.start("b")
    await cluster.until_logged("b", "patronictl failover --candidate b")
    await cluster.ask("b", "POST", "failover", {"candidate": "b"})
    await cluster.until("b", "SELECT NOT pg_is_in_recovery()")
    assert await cluster.sql("b", "TABLE kept") == 1


async def test_an_old_disk_that_has_passed_the_end_of_its_own_timeline_is_not_promoted(cluster):
    cluster.back_up()
    await cluster.write_log(30)
    cluster.kill("a")
    cluster.start("a")
    await cluster.until_logged("a", LEADS)
    await cluster.until("a", "SELECT NOT pg_is_in_recovery()")
    await cluster.pair()
    await cluster.write_log(100)
    await cluster.sql("a", "CREATE TABLE kept AS SELECT 1")
    cluster.freeze("a")  # Or its Patroni might notice that the replica is away, and no longer call it synchronous.
    cluster.kill("b")
    cluster.restore("b")
    cluster.allowance = 10e6
    cluster.start("b")
    await cluster.let_through(10, timeline=1)
    await cluster.let_through(90, timeline=2)
    cluster.lose_the_primary()
    await cluster.detect_quickly("b")
    await cluster.until_logged("b", WAITS, "the leader with the lock", times=6)
    assert await cluster.sql("b", "SELECT pg_is_in_recovery() AND to_regclass('kept') IS NULL")
