"""A benchmark for `timeline.py` that needs no load: 60,000 intents that are said to have committed, then a failover.

Usage: python journal/promoting/timeline.py FOLDER lost-rows
"""

import os
import time
from contextlib import nullcontext

import click
import uvloop

from siteswitch.protocol.journal import Fate, Intent
from siteswitch.protocol.keys import Body
from siteswitch.protocol.messages.scribes import Intend, Settle
from siteswitch.runtime.batcher import batches
from siteswitch.runtime.tasks import each
from siteswitch.site.wiring import open_site
from siteswitch_lab.bench.base import Benchmark, benchmark
from siteswitch_lab.drills.base import unstall
from siteswitch_lab.judge.workload import Workload, key_at, named_load
from siteswitch_lab.plan import BARE

KEYS = 60_000


def intent(number):
    if number % 20 == 0:
        return Intent(key_at("page", number), deleted=True)
    kind, store = ("media", "blobs") if number % 20 == 1 else ("page", "content")
    return Intent(key_at(kind, number), body=Body(store, 2048, os.urandom(32)))


async def intend(trial):
    scribe = trial.lab.nodes(trial.writer, "scribe")[0].name
    async with open_site(trial.lab.config(trial.writer), trial.writer) as site:

        async def send(numbers):
            first = (await site.network.call(scribe, Intend([*map(intent, numbers)]), 10)).first
            await site.network.call(scribe, Settle([(first + n, Fate.COMMITTED) for n in range(len(numbers))]), 10)

        await each(batches(range(KEYS), 20), send, 60)


@benchmark
def lost_rows():
    def script(trial):
        trial.fault("kill", *(node.name for node in trial.lab.nodes(trial.writer, "auditor")))
        for store in ("rows", "content", "blobs"):
            trial.fault("stall", store)
        uvloop.run(intend(trial))
        time.sleep(3)
        trial.fault("kill", trial.writer)
        result = trial.require(trial.command("failover", "--to", trial.standby, "--via", trial.standby), "done").result
        return {"findings": result["counts"]}

    return Benchmark(Workload(range(1000), range(0)), script, checks_itself=True)


@benchmark
@click.option("--stall-s", default=30.0)
@click.option("--stall", multiple=True, default=["content", "blobs"])
def quick(load, rate, stall_s, stall):
    """`emergency` without its readings of every key, which take most of its time. It checks no answer."""
    keys = int(rate * (stall_s + 12))
    others = 0 if load == "standard" else int(rate * 5)

    def script(trial):
        trial.draw_lags()
        with trial.load(pages=range(keys), files=range(keys // 15), zipf=None):
            time.sleep(3)
            for store in stall:
                trial.fault("stall", store)
            time.sleep(stall_s)
            trial.fault("kill", trial.writer)
            trial.command("failover", "--to", trial.standby, "--via", trial.standby)
        unstall(trial, *stall)
        trial.fault("start", trial.standby)
        trial.wait_for_stores(trial.standby)
        pages, files = trial.workload.pages[keys:], trial.workload.files[keys // 15 :]
        with trial.load(pages=pages, files=files) if others else nullcontext():
            trial.rejoin()
        trial.lift_lags()
        trial.settle(drained=True)
        trial.command("reconcile")
        trial.rejoin()

    return Benchmark(
        named_load(load, keys + others, keys // 15 + others // 10, rate), script, checks_itself=True, lab_options=BARE
    )
