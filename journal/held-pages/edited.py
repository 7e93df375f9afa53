"""What edits add to a held read, with no clients' sockets: python edited.py LAB_FOLDER, with 2,000 pages and files."""

import asyncio
import gc
import sys
import time
from pathlib import Path

import uvloop

from lorewiki.app import Lorewiki
from siteswitch.frontends.http.connection import Connections
from siteswitch.guard import connect
from siteswitch_lab.bench.checked_reads import BROWSER, Keys, start_editing
from siteswitch_lab.lab import Lab

lab, keys = Lab(Path(sys.argv[1])), Keys(2000, 2000)


class Transport:
    def __init__(self, connection, free):
        self.write = self.writelines = lambda _: free.put_nowait(connection)
        self.close = self.is_closing = self.get_extra_info = lambda *_: None


async def main(zipf, label):
    async with connect(lab.config("east"), "east") as guard:
        await guard.wait_readable(5)
        shared, free = Connections(Lorewiki(guard, "east")), asyncio.Queue()
        for connection in (shared() for _ in range(256)):
            connection.connection_made(Transport(connection, free))
            free.put_nowait(connection)
        gc.freeze()
        gc.set_threshold(20_000, 20, 50)
        for pages in (range(2000), keys.draw(60_000, zipf, files=False)):
            requests = [b"GET /pages/Page-%d HTTP/1.1\r\n%b" % (page, BROWSER) for page in pages]
            await asyncio.sleep(0.3)
            began = time.process_time()
            for request in requests:
                connection = await free.get()
                while connection._unanswered:  # aiohttp has written, and has yet to say so.
                    await asyncio.sleep(0)
                connection.data_received(request)
        print(f"Zipf {zipf}, {label}: {(time.process_time() - began) / len(requests) * 1e6:.0f} us", flush=True)


uvloop.run(main(1.0, "no edits"))
for zipf in (0.8, 1.0):
    editor = start_editing(lab.urls("east")[1], keys, 100, zipf)
    uvloop.run(main(zipf, "100 edits a second"))
    editor.terminate()
