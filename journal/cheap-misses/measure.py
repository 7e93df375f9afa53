"""What filling, held reads and misses cost one web process and the stores.

python measure.py LAB_FOLDER [SOURCE] [PHASE...]

The lab has `--cells --pages-list-files` and a running east-web-3, which lends its settings. This starts a web
process of its own from the folder SOURCE, and prints microseconds of processor time for each page or read.
With PY_SPY=PROGRAM it also leaves a profile of each phase in the temporary directory.
"""

import asyncio
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

import psutil

from siteswitch import config
from siteswitch.protocol.keys import key_hash
from siteswitch.protocol.versions import ORIGIN
from siteswitch.stores.connect import connect
from siteswitch_lab.bench import checked_reads
from siteswitch_lab.bench.usage import cpu_seconds
from siteswitch_lab.lab import Lab

lab, source, phases = Lab(Path(sys.argv[1])), Path(sys.argv[2]).resolve(), sys.argv[3:]
options = lab.folder.plan.options
webs = lab.nodes("east", "web")
address = f"{webs[0].host}:18090"
keys = checked_reads.Keys(options.pages, options.media)
pages = [page for page in range(options.pages) if key_hash(("page", f"Page-{page}")) % options.shards == 0]
files = [~file for file in range(options.media) if key_hash(("media", f"File-{file}")) % options.shards == 0]
random.shuffle(files)


def used():
    roles = {"web": cpu_seconds(web.pid)}
    for node in lab.nodes("east"):
        if node.role in ("rows", "content", "blobs", "cache") and (pid := lab.pid(node.name)):
            roles[node.role] = roles.get(node.role, 0) + cpu_seconds(pid)
    return roles


def measure(name, count, work):
    if spy := os.environ.get("PY_SPY"):
        output = Path(tempfile.gettempdir(), f"profile {name}".replace(" ", "-").replace(",", ""))
        spy = subprocess.Popen(
            [spy, "record", "-fraw", "-r400", "--nonblocking", f"-p{web.pid}", f"-o{output}"], stdout=subprocess.DEVNULL
        )
    before, began = used(), time.monotonic()
    said, after = work(), used()
    if spy:
        spy.send_signal(signal.SIGINT)
    seconds = time.monotonic() - began
    each = {role: round((after[role] - before[role] - resting[role] * seconds) / count * 1e6, 1) for role in after}
    print(name, f"{count} in {seconds:.1f} s", each, f"all {sum(each.values()):.0f}", said or "", flush=True)


def read(name, wanted, rate=None):
    def work():
        tally = checked_reads.read(address, keys, wanted, processes=1 if rate else 2, connections=256, rate=rate)
        return dict(tally.answers)

    measure(name, len(wanted), work)


def until_serving():
    while True:
        try:
            return urllib.request.urlopen(f"http://{address}/serving").close()
        except OSError:
            time.sleep(0.2)


def rest():
    before = used()
    time.sleep(3)
    return {role: (cpu - before[role]) / 3 for role, cpu in used().items()}


def start(*arguments):
    command = ["-m", "lorewiki", "-c", str(settings), "--site=east", f"--listen={address}", "--held-mib=2400"]
    return subprocess.Popen([sys.executable, *command, *arguments], env={"PYTHONPATH": str(source)})


async def empty_the_cache():
    stores = connect(config.load(settings).places["east"])
    for cache in stores.caches:
        await cache.reset((await cache.get([]))[0] or ORIGIN)
    await stores.close()


def draw(count, zipf):
    weights = [rank**-zipf for rank in range(1, len(pages) + 1)]
    return [
        files[random.randrange(500)] if random.random() < 0.05 else page
        for page in random.choices(pages, weights, k=count)
    ]


command = psutil.Process(lab.pid(webs[3].name)).cmdline()
settings = Path(next(word for word in command if word.endswith(".toml")))
asyncio.run(empty_the_cache())
web = start()
try:
    until_serving()
    time.sleep(2)
    started, idle = cpu_seconds(web.pid), psutil.Process(web.pid).memory_info().rss
    resting = rest()
    print("at rest, in cores:", {role: round(cpu, 3) for role, cpu in resting.items()})
    if "misses" in phases:
        read("warming", pages[:2000])
        read("pages with cold files, singly", pages[2000:3000], 100)
        read("pages with cold files, 256 at once", pages[3000:9000])
    if "files" in phases:
        read("warming", files[-500:])
        read("cold files, singly", files[1000:2500], 167)
        read("cold files, 256 at once", files[3000:9000])
    if "fill" in phases or "held" in phases:
        web.terminate()
        web.wait()
        asyncio.run(empty_the_cache())
        web = start("--cell=0")
        measure("filling", len(pages), until_serving)
        memory = psutil.Process(web.pid).memory_info().rss - idle
        print(f"of which starting {started / len(pages) * 1e6:.0f} us; {memory / len(pages):.0f} bytes a page")
        print(
            "the background round, in cores:",
            {role: round(cpu - resting[role], 3) for role, cpu in (time.sleep(10) or rest()).items()},
        )
    if "held" in phases:
        read("warming", files[:500])
        read("held", draw(150_000, 0.8))
        read("held, 3,300 a second", draw(20_000, 0.8), 3300)
        mixed = [files.pop() if key < 0 else key for key in draw(20_000, 0.8)]
        read("held, 3,300 a second, the files cold", mixed, 3300)
finally:
    web.terminate()
