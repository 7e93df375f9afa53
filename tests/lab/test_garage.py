"""What the lab adds to Garage: a front that syncs the index before it answers a write, and a quicker count."""

import asyncio
import os
import sqlite3
import threading
from contextlib import closing
from pathlib import Path

import psutil
from msgspec.structs import replace

from siteswitch.payload import Payload
from siteswitch.protocol.versions import pack
from siteswitch.runtime.retry import persist
from siteswitch.stores.s3.bodies import S3Bodies
from siteswitch_lab import garage_front


def test_the_front_syncs_a_file_that_garage_has_open(stores_lab):
    garage = psutil.Process(stores_lab.pid("east-blobs-0"))
    [front] = garage.children()
    assert Path(garage.exe()).name == "garage"
    assert front.cmdline()[5] in {file.path for file in garage.open_files()}


async def test_writes_wait_for_a_sync_and_reads_do_not(stores_lab, monkeypatch, unused_tcp_port):
    syncing, let_go = threading.Event(), threading.Semaphore(0)
    monkeypatch.setattr(garage_front, "_sync", lambda _: syncing.set() or let_go.acquire(timeout=60))
    monkeypatch.chdir(stores_lab.folder.run)
    address, (watched, held) = f"127.0.0.1:{unused_tcp_port}", os.pipe()
    front = asyncio.create_task(garage_front._run(address, "east-blobs-0.socket", "", watched))
    store = S3Bodies(replace(stores_lab.config().places["east"].blobs, endpoints=(f"http://{address}",)))
    object_, payload = (("media", "held"), pack(0, 1)), Payload(b"GET " * 5000)
    try:
        await persist(store.beacon, 10)
        for write, stored in ((store.put(object_, payload), payload.digest), (store.remove([object_]), None)):
            syncing.clear()
            writing = asyncio.create_task(write)
            assert await asyncio.to_thread(syncing.wait, 60)
            assert await store.digests([object_]) == [stored]
            assert not writing.done()
            let_go.release()
            await writing
    finally:
        front.cancel()
        asyncio.get_running_loop().remove_reader(watched)
        os.close(watched)
        os.close(held)


async def test_the_queue_that_garage_keeps_counting_is_the_one_with_a_narrow_index(stores_lab):
    await S3Bodies(stores_lab.config().places["east"].blobs).put((("media", "queued"), 1), Payload(os.urandom(9000)))
    count = "SELECT count(*) FROM tree_block_local_resync_queue"
    with closing(sqlite3.connect(stores_lab.data_dir("east-blobs-0") / "metadata/db.sqlite")) as database:
        assert "INDEX narrow" in database.execute(f"EXPLAIN QUERY PLAN {count}").fetchone()[-1]
        while not database.execute(count).fetchone()[0]:
            await asyncio.sleep(0.05)
