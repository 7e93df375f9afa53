"""Three faults that only the simulator had shown, on a real small lab.

Usage: python on_a_lab.py FOLDER. It starts the lab, and takes it down.
"""

import asyncio
import os
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request

from siteswitch import guard
from siteswitch.payload import Payload
from siteswitch_lab.lab import Lab

UPLOAD = """
import asyncio, sys
from siteswitch import guard
from siteswitch.payload import Payload
from siteswitch_lab.lab import Lab

async def chunks():
    for _ in range(1024):
        yield bytes(1 << 20)

async def main():
    async with guard.connect(Lab(sys.argv[1]).config(), "east") as east:
        body = await Payload.gather(chunks())
        print("hashed", flush=True)
        await east.put("media", "Large", body=body)

asyncio.run(main())
"""


def say(*words):
    print(*words, f"(load {os.getloadavg()[0]:.0f})", flush=True)


def status_of(url):
    try:
        return urllib.request.urlopen(url, timeout=5).status
    except urllib.error.HTTPError as error:
        return error.code
    except OSError:
        return 0


async def stuck_guard(lab, east):
    async def put_and_delete(name):
        await east.put("page", name, body=Payload(b"x"))
        await east.delete("page", name)

    uploader = subprocess.Popen([sys.executable, "-c", UPLOAD, sys.argv[1]], stdout=subprocess.PIPE)
    await asyncio.to_thread(uploader.stdout.readline)
    await asyncio.sleep(1)
    say("the uploader was still at work:", uploader.poll() is None)
    uploader.kill()
    deletes = []
    for number in range(2500):
        deletes.append(asyncio.create_task(put_and_delete(f"Gone-{number}")))
        await asyncio.sleep(0.01)
    failed = sum(map(bool, await asyncio.gather(*deletes, return_exceptions=True)))
    for site in ("east", "west"):
        lab.kill(*(webs := [node.name for node in lab.nodes(site, "web")]))
        began = time.monotonic()
        await asyncio.to_thread(lab.start, *webs)
        while {status_of(f"{url}/pages/Page-1") for url in lab.urls(site)} != {200}:
            await asyncio.sleep(0.1)
        say(
            f"{failed} of 2,500 deletes failed; {site}'s restarted guards served after {time.monotonic() - began:.1f} s"
        )


async def dead_cache_node(lab, east):
    for site in ("west", "east"):
        lab.kill(node := f"{site}-cache-0")
        await asyncio.gather(*(east.put("page", f"Page-{n}", body=Payload(b"new")) for n in range(50)))
        began = time.monotonic()
        while (lag := lab.run("status")[1]["sites"][site]["stores"]["cache"])["behind_keys"] != 0:
            assert time.monotonic() - began < 60, lag
        say(f"without {node}, the cache's watermark caught up in {time.monotonic() - began:.1f} s")
        lab.start(node)


async def slow_store(lab, east):
    """West's blob store runs for one part in a hundred, with 3,000 files above its watermark."""
    lab.pause(*(auditors := [node.name for node in lab.nodes("west", "auditor")]))
    for first in range(0, 3000, 50):
        await asyncio.gather(*(east.put("media", f"New-{n}", body=Payload(b"file")) for n in range(first, first + 50)))
    ended = threading.Event()

    def throttle():
        while not ended.is_set():
            lab.pause("west-blobs-0")
            ended.wait(4)
            lab.resume("west-blobs-0")
            time.sleep(0.02)

    (throttling := threading.Thread(target=throttle)).start()
    lab.kill("east")
    lab.resume(*auditors)
    began = time.monotonic()
    failover = (await asyncio.to_thread(lab.run, "failover", "--to", "west"))[1]
    say(f"the failover answered after {time.monotonic() - began:.0f} s:", failover["counts"], failover["reason"])
    ended.set()
    throttling.join()
    while not (report := lab.run("report")[1]).get("complete"):
        await asyncio.sleep(1)
    say(f"its report was complete after {time.monotonic() - began:.0f} s:", report["counts"])


async def main(lab):
    async with guard.connect(lab.config(), "east") as east:
        for fault in (stuck_guard, dead_cache_node, slow_store):
            await fault(lab, east)


with Lab.up(sys.argv[1], shards=2, cells=True, web=2, pages=100) as running:
    asyncio.run(main(running))
