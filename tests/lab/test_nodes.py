"""Faults on real stores: what each leaves on the disk, and that each node comes back usable."""

import asyncio
import subprocess
import sys
import time

import asyncpg
import psutil
import pytest

from siteswitch.payload import Payload
from siteswitch.protocol.versions import ORIGIN
from siteswitch.stores.base import StoreError
from siteswitch_lab import seed
from siteswitch_lab.errors import LabError, UsageError
from siteswitch_lab.lab import Lab
from siteswitch_lab.servers import server_for
from siteswitch_lab.servers.valkey import Valkey

PAGE, FILE = (("page", "Page-2"), seed.page_version(2)), (("media", "File-1"), seed.file_version(1))


async def sql(lab, site, query, which="primary"):
    shard = lab.config().places[site].rows[0]
    try:
        connection = await asyncpg.connect(getattr(shard, which), password=shard.password.reveal(), timeout=5)
        try:
            return await connection.fetchval(query)
        finally:
            await connection.close()
    except (asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.TargetServerAttributeNotMatched) as error:
        raise StoreError(repr(error)) from error


def processes_of(folder):
    psutil.process_iter.cache_clear()  # A process that it remembers may have given its id to another.
    return [p for p in psutil.process_iter(["cmdline"]) if any(str(folder) in word for word in p.info["cmdline"] or [])]


@pytest.fixture
def loaded(make_lab):
    return make_lab(stores_only=True, pages=3, media=2)


async def test_a_killed_site_keeps_its_data_and_a_wiped_one_comes_back_empty(loaded, stores, round_trip, eventually):
    loaded.kill("west")
    assert not any(loaded.pid(node.name) for node in loaded.nodes("west"))
    loaded.start("west")
    west = stores(loaded, "west")
    assert (await west.bodies["blobs"].get(FILE)).read() == seed.file_bytes(1)
    assert b"Page 2" in (await west.bodies["content"].get(PAGE)).read()
    assert [row.data.decode() for row in await west.rows[0].revisions([PAGE[1]])] == [seed.page_text(2)]
    assert {mark for marks in (await west.rows[0].marks()).values() for mark in marks} == {ORIGIN}

    loaded.wipe("west")
    assert not any(loaded.data_dir("west-rows-0").iterdir())
    loaded.cut("east", "west")
    loaded.start("west")
    west = stores(loaded, "west")
    await west.install(2)
    assert await round_trip(west, "after the wipe")
    assert await west.bodies["blobs"].get(FILE) is None
    assert await west.bodies["content"].get(PAGE) is None
    assert await west.rows[0].scan(None, 10) == []

    loaded.heal()
    sent = (("page", "over the link"), 1)
    await stores(loaded, "east").bodies["content"].put(sent, Payload(b"by Cassandra itself"))
    assert await eventually(lambda: west.bodies["content"].get(sent))


async def test_a_blob_store_that_was_loaded_in_bulk_holds_every_file_and_can_be_wiped(make_lab, stores):
    lab = await asyncio.to_thread(make_lab, stores_only=True, content=False, media=2001)
    blobs = stores(lab, "west").bodies["blobs"]
    assert {found async for _, page in blobs.scan() for found in page} == {seed.file_name(i) for i in range(2001)}
    assert (await blobs.get(FILE)).read() == seed.file_bytes(1)

    lab.wipe("west-blobs-0")
    lab.start("west-blobs-0")
    assert await stores(lab, "west").bodies["blobs"].get(FILE) is None


async def test_a_replica_follows_its_primary_back_in_time_and_through_a_wipe(loaded, eventually):
    await sql(loaded, "east", "CREATE TABLE before AS SELECT 1")
    loaded.snapshot("east-rows-0")
    await sql(loaded, "east", "CREATE TABLE after AS SELECT 1")
    tables = "SELECT string_agg(relname, ' ') FROM pg_class WHERE relname IN ('before', 'after', 'new')"
    await eventually(lambda: sql(loaded, "east", "SELECT to_regclass('after')::text", "replica"))

    loaded.restore("east-rows-0")
    assert await sql(loaded, "east", tables) == await sql(loaded, "east", tables, "replica") == "before"

    loaded.wipe("east-rows-0")
    loaded.start("east-rows-0")
    await sql(loaded, "east", "CREATE TABLE new AS SELECT 1")
    assert await eventually(lambda: sql(loaded, "east", tables, "replica")) == "new"


async def test_a_wiped_replica_may_start_before_its_primary(loaded, eventually):
    loaded.kill("east-rows-0")
    loaded.wipe("east-rows-1")
    loaded.start("east-rows-1")
    loaded.start("east-rows-0")
    assert await eventually(lambda: sql(loaded, "east", "SELECT pg_is_in_recovery()", "replica"))


def test_pause_freezes_every_process_of_a_node(stores_lab):
    server = psutil.Process(stores_lab.pid("west-rows-0"))
    stores_lab.pause("west-rows-0")
    try:
        family = [server, *server.children()]
        while any(p.status() not in (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE) for p in family):
            time.sleep(0.01)
        assert len(family) > 3
    finally:
        stores_lab.resume("west-rows-0")
    assert server.status() != psutil.STATUS_STOPPED


def test_down_leaves_no_process_and_up_then_reuses_the_disks(loaded):
    family = [member for p in processes_of(loaded.folder.path) for member in (p, *p.children(recursive=True))]
    loaded.pause("east")
    loaded.down()
    assert len(family) > 20
    assert not [p for p in psutil.wait_procs(family, timeout=30)[1] if p.status() != psutil.STATUS_ZOMBIE]

    with pytest.raises(UsageError, match="other options"):
        Lab.up(loaded.folder.path, stores_only=True)
    Lab.up(loaded.folder.path, stores_only=True, pages=3, media=2, web=2)
    assert asyncio.run(sql(loaded, "east", "SELECT count(*) FROM pg_tables WHERE tablename = 'heads'"))


def test_a_failed_up_says_why_and_leaves_no_process(tmp_path, monkeypatch):
    monkeypatch.setattr(Valkey, "prepare", lambda _: ["sh", "-c", "sleep 2; echo out of luck"])
    with pytest.raises(LabError, match=r"(?s)cache-0 has ended.*out of luck"):
        Lab.up(tmp_path, stores_only=True)
    assert not processes_of(tmp_path)


def test_up_leaves_a_strangers_files_alone(tmp_path):
    (tmp_path / "data").mkdir()
    (tmp_path / "data/thesis.txt").write_text("precious")
    with pytest.raises(UsageError, match="no part of a lab"):
        Lab.up(tmp_path)
    assert (tmp_path / "data/thesis.txt").read_text() == "precious"


def test_secrets_stay_out_of_arguments_logs_and_open_files(stores_lab):
    folder = stores_lab.folder
    values = [path.read_bytes() for path in folder.secrets.iterdir() if path.name not in ("ca.pem", "blobs-key")]
    shown = [" ".join(p.info["cmdline"]).encode() for p in processes_of(folder.path)]
    shown += [path.read_bytes() for path in (*folder.logs.iterdir(), *folder.path.iterdir()) if path.is_file()]
    assert not [text[:80] for text in shown for value in values if value in text]
    assert {path.stat().st_mode & 0o077 for path in (*folder.secrets.iterdir(), folder.conf, folder.data)} == {0}
    assert (folder.path / ".gitignore").read_text() == "*\n"


def test_a_skew_moves_the_wall_clock_of_a_running_process_and_no_other_clock(stores_lab):
    [node] = stores_lab.nodes("west", "scribe")
    server = server_for(stores_lab.folder, node)
    clocks = "time.time(), datetime.datetime.now().timestamp(), calendar.timegm(time.gmtime()), time.monotonic()"
    script = f"import calendar, datetime, time; print(flush=True); input(); print({clocks})"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", script], env=server.environment(), **pipes) as process:
        process.stdout.readline()
        server.skew_clock(-86_400)
        *walls, monotonic = map(float, process.communicate(b"\n")[0].split())
    assert walls == pytest.approx([time.time() - 86_400] * 3, abs=600)
    assert monotonic == pytest.approx(time.monotonic(), abs=600)


async def test_ha_stores_outlive_the_loss_of_any_one_node(make_lab, stores, round_trip, eventually):
    lab = make_lab(size="ha", stores_only=True)
    await sql(lab, "east", "CREATE TABLE kept AS SELECT 1 AS one")
    address = await sql(lab, "east", "SELECT host(inet_server_addr())")
    [primary] = [node.name for node in lab.nodes("east", "rows") if node.host == address]
    victims = [primary, "east-content-0", "east-blobs-0", "east-etcd-0"]
    lab.wipe(*victims)
    assert await eventually(lambda: sql(lab, "east", "SELECT one FROM kept"))
    assert await eventually(lambda: round_trip(stores(lab, "east"), "without them"))

    lab.start(*victims)
    synchronous = "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync'"
    assert await eventually(lambda: sql(lab, "east", synchronous))
    lab.kill("east-content-1", "east-blobs-1", "east-etcd-1")
    assert await eventually(lambda: round_trip(stores(lab, "east"), "with them again"))

    lab.wipe("east")
    lab.start("east")
    assert await eventually(lambda: sql(lab, "east", "SELECT to_regclass('kept') IS NULL"))
    assert await eventually(lambda: round_trip(stores(lab, "east"), "from nothing"))
