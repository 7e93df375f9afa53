"""Where the time of `lagging` goes. Usage: python variants.py NEW_FOLDER"""

import contextlib
import gc
import os
import ssl
import statistics
import subprocess
import sys
import time
from pathlib import Path

import obstore
import uvloop

from siteswitch import config
from siteswitch.runtime.batcher import batches
from siteswitch.runtime.tasks import each
from siteswitch.stores.object_names import name_of
from siteswitch.stores.s3 import bodies as s3
from siteswitch_lab import http
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import Workload
from siteswitch_lab.lab import Lab

KEYS = [("media", f"File-{number * 10}-late") for number in range(1000)]


def first_and_median(work, rounds=9):
    taken = []
    for _ in range(rounds):
        start = time.monotonic()
        work()
        taken.append(time.monotonic() - start)
    return f"{taken[0] * 1000:.0f}/{statistics.median(taken) * 1000:.0f}"


def store_alone(path):
    bodies = s3.S3Bodies(config.load(Path(path)).places["west"].blobs)
    names, loop = [name_of((key, 5)) for key in KEYS], uvloop.new_event_loop()
    gc.freeze()
    gc.set_threshold(20_000)

    async def head(name):
        with contextlib.suppress(FileNotFoundError):
            await obstore.head_async(bodies._nodes._nodes[0].client, name)

    for title, ask, at_once in (("GET", bodies._digest, 32), ("GET", bodies._digest, 256), ("HEAD", head, 256)):
        timing = first_and_median(lambda: loop.run_until_complete(each(names, ask, at_once)))  # noqa: B023
        print(f"{title}x{at_once} {timing}", end="  ")


def python(*words):
    return lambda: subprocess.run([sys.executable, *words], stdout=subprocess.DEVNULL, check=True)


def whole(folder):
    with Lab.up(folder / "lab", media=10_000) as lab:
        trial = Trial(lab, folder, Workload(range(0), range(0)), print)
        trial.settle(drained=True)
        lab.stall("blobs")
        for batch in batches(KEYS, 50):
            trial.send("PUT", batch)
        info = trial.info
        url = next(f"https://{n['http']}/api/lagging" for n in info["nodes"] if n["name"] == "west-controller-0")
        tls = ssl.create_default_context(cafile=info["ca_file"])
        words = "-c", info["config"], "lagging", "--site", "west", "--json"

        def api():
            assert len(http.call(url, token=info["tokens"]["viewer"], tls=tls)["writes"]) == len(KEYS)

        print("ms, first/median")
        for threads in ("32", "4", "2", "1", "32", "4", "2"):
            os.environ |= {"TOKIO_WORKER_THREADS": threads, "MALLOC_ARENA_MAX": "2"}
            lab.restart("west-controller-0")
            time.sleep(2)
            timings = first_and_median(api), first_and_median(python("-m", "siteswitch", *words))
            print(f"\n{threads} threads: API {timings[0]}  command {timings[1]}", end="  ", flush=True)
            subprocess.run([sys.executable, __file__, "store", info["config"]], check=True)
        print()
        rest = "from siteswitch.cli import main; "
        for code in ("pass", "import click, msgspec, ssl, http.client, tomllib", rest, f"{rest}import gc; gc.freeze()"):
            print(first_and_median(python("-c", code), 21), code)
        print(first_and_median(python("-c", f"import gc; gc.disable(); {rest}gc.freeze()"), 21), "no collector")
        uncompiled = ["-X", f"pycache_prefix={folder}/none", "-B"]
        print(first_and_median(python(*uncompiled, "-c", rest)), "nothing compiled")


if sys.argv[1] == "store":
    store_alone(sys.argv[2])
else:
    whole(Path(sys.argv[1]))
