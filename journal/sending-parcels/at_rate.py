"""The scribe, keepers and relays of forty cells under carried puts of real sizes, 80 ms apart, with no stores.

    python at_rate.py MBIT CASE...        A case is RATE:LOAD, such as 6000:heavy.

LOAD is `bare`, or the load whose pages and files are packed as the guard packs them. The puts go through ten relays,
from 120 guards' connections. If `generator_late_ms` is more than a few tens, the machine was too busy to tell anything.
Eighty auditors read the journal, as in `bench centre`. None fetches a parcel.
"""

import asyncio
import json
import multiprocessing
import os
import random
import secrets
import statistics
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from tempfile import TemporaryDirectory

import psutil
import uvloop

from lorewiki.render import render
from siteswitch.guard.lease import Lease
from siteswitch.protocol.journal import Carriage, Fate, Intent
from siteswitch.protocol.keys import Body, Revision
from siteswitch.protocol.messages.parcels import Ship
from siteswitch.protocol.messages.scribes import Confirm, Intend
from siteswitch.replication.parcels import Contents, pack
from siteswitch_lab import configs, lifecycle
from siteswitch_lab.bench import centre, storeless
from siteswitch_lab.judge import bodies
from siteswitch_lab.judge.workload import LOADS
from siteswitch_lab.lab import Lab
from siteswitch_lab.link.conditions import Conditions

RELAYS, CELLS, SECONDS, CARRY = 10, 40, 8, 256 << 10


def parcels(load, count=1500):
    """None for a put that is too large to carry."""
    if load == "bare":
        return [None]
    dice, load, made = random.Random(1), LOADS[load], []
    for n in range(count):
        if dice.random() < load.file_share / (1 - load.delete_share):
            data, body = b"", bodies.file_bytes("f", n, min(load.file_sizes.draw(dice), CARRY + 1))
        else:
            body = render(data := bodies.page_text("p", n, load.page_sizes.draw(dice)).encode())
        small = len(data) <= CARRY if data else len(body) <= CARRY
        made.append(pack(bytes(32), Contents(Revision(("page", "Page-1"), 1, data=data), body)) if small else None)
    return made


def generate(path, numbers, rate, load, begin, since, end):
    done, late, pool = [], [], parcels(load)

    async def one(ask, due):
        late.append(time.monotonic() - due if due >= since else 0)
        sealed, key = random.choice(pool), ("page", f"Page-{random.randrange(40_000_000)}")
        intent = Intent(key, 0, False, Body("content", 2000, random.randbytes(16)))
        intent = Intent(key, 0, False, intent.body, carriage=Carriage.EARLY) if sealed else intent
        try:
            if (admitted := await ask(Intend([intent]))).answer != "yes":
                return done.append((due, admitted.answer, 0))
            answer = await ask(Ship([(admitted.first, sealed)])) if sealed else [None]
            took = time.monotonic() - due
            await asyncio.sleep(0.015)
            await ask(Confirm([(admitted.first, Fate.COMMITTED)]))
            how = (
                "too large" if not sealed else Carriage(answer[0]).name if answer and answer[0] is not None else "none"
            )
            done.append((due, how, took))
        except Exception as error:
            done.append((due, type(error).__name__, 0))

    async def source(site, number, rate):
        Lease(site, secrets.token_hex(8))
        ask = partial(site.network.call, f"east-relay-{number % RELAYS}", timeout_s=3.2)
        due = begin
        async with asyncio.TaskGroup() as puts:
            while (due := due + random.expovariate(rate)) < end:
                if due > time.monotonic():
                    await asyncio.sleep(due - time.monotonic())
                puts.create_task(one(ask, due))
        site.tasks.cancel()

    async def main():
        sites = storeless._sites(path, "east", len(numbers))
        await asyncio.gather(*(source(site, number, rate) for site, number in zip(sites, numbers, strict=True)))

    uvloop.run(main())
    return [one for one in done if one[0] >= since], max(late)


def measure(lab, case):
    rate, load = case.split(":")
    sources, processes = 3 * CELLS, 8
    begin = time.monotonic() + 12
    since, end = begin + 2, begin + 2 + SECONDS
    east, west = (configs.path_of(lab.folder, site) for site in ("east", "west"))
    with ProcessPoolExecutor(processes + 2, multiprocessing.get_context("spawn")) as pool:
        each = int(rate) / sources
        parts = [range(n, sources, processes) for n in range(processes)]
        made = [pool.submit(generate, east, part, each, load, begin, since, end) for part in parts]
        pool.submit(storeless.follow, east, "east", CELLS, 0, end)
        pool.submit(storeless.follow, west, "west", CELLS, RELAYS, end)
        time.sleep(since - time.monotonic())
        cores = centre._cores(lab, SECONDS)
        puts = [put for part in made for put in part.result()[0]]
    times = sorted(took for _, _, took in puts if took) or [0]
    sizes = [len(one) for one in parcels(load) if one] or [0]
    most = {role: max(used) for role, used in cores.items()}
    memory = psutil.Process(lab.pid("east-scribe-0")).memory_info().rss >> 20
    return {
        "case": case,
        "mean_parcel": round(statistics.fmean(sizes)),
        "ended": Counter(how for _, how, _ in puts),
        "safe_ms": [round(1000 * times[int(len(times) * share)]) for share in (0.5, 0.99)],
        "generator_late_ms": round(1000 * max(part.result()[1] for part in made)),
        "busiest": most,
        "keepers": {role: used for role, used in cores.items() if "keeper" in role},
        "scribe_mib": memory,
        "load": round(os.getloadavg()[0]),
    }


if __name__ == "__main__":
    with TemporaryDirectory(prefix="siteswitch-") as at, Lab(at) as lab:
        link = Conditions(rtt_ms=80, mbit=float(sys.argv[1]))
        lifecycle.up(lab.folder, lambda: centre._plan(RELAYS), lambda _: False, link=link)
        others = (n for n in lab.nodes() if n.role not in centre._CENTRAL or (n.role, n.place) == ("relay", "west"))
        lab.kill(*(node.name for node in others))
        for case in sys.argv[2:]:
            print(json.dumps(measure(lab, case)), flush=True)
