"""What PostgreSQL spends on 57,000 losses, whose rows never came or are here. It starts a server of its own.

Usage: python journal/promoting/strand.py FOLDER
"""

import asyncio
import os
import sys
import time
from pathlib import Path

import psutil

from siteswitch.config import RowsConfig, Secret
from siteswitch.protocol.journal import Intent, Loss
from siteswitch.protocol.keys import Body, Revision
from siteswitch.protocol.versions import pack
from siteswitch.runtime.batcher import batches
from siteswitch.runtime.tasks import each
from siteswitch.stores.postgres import PostgresRows

sys.path.insert(0, str(Path(__file__).parents[2] / "tests/stores"))
from test_postgres import PASSWORD, Server, url

KEYS = 57_000
BODY = Body("content", 2048, os.urandom(32))


def revisions(epoch):
    text = os.urandom(1024).hex().encode()
    return [Revision(("page", f"Page-{n}"), pack(epoch, n + 1), data=text, body=BODY) for n in range(KEYS)]


async def measure(server, name, work, items):
    def cpu():
        backends = [p for p in psutil.Process(server.process.pid).children() if "127.0.0.1" in p.cmdline()[0]]
        return sum(sum(backend.cpu_times()[:2]) for backend in backends)

    before = time.monotonic(), time.process_time(), cpu()
    await each(batches(items, 8000), work, 8)
    took = (b - a for a, b in zip(before, (time.monotonic(), time.process_time(), cpu()), strict=True))
    print("{:22} {:.2f} s; CPU of the client {:.2f}, of the server {:.2f}".format(name, *took))


async def main():
    server = Server(Path(sys.argv[1]) / "strand")
    server.create()
    (server.disk / "postgresql.auto.conf").write_text("shared_buffers = 256MB")
    await server.start()
    try:
        rows = PostgresRows(RowsConfig(url(server.port), password=Secret(PASSWORD)))
        await rows.install(1)
        await rows.copy_in(revisions(1))
        for epoch, name in ((2, "never came"), (3, "are here")):
            if name == "are here":
                await rows.copy_in(revisions(epoch))
            losses = [Loss(Intent(r.key, r.version, body=r.body), True) for r in revisions(epoch)]
            await measure(server, f"holds, {name}", rows.holds, [(r.key, r.version) for r in revisions(epoch)])
            await measure(server, f"strand, {name}", rows.strand, losses)
        await measure(server, "strand, again", rows.strand, losses)
    finally:
        server.stop()


asyncio.run(main())
