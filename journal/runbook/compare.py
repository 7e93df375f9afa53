"""One drill against the customary runbook or against siteswitch, scored from the clients' record.

python journal/runbook/compare.py customary|siteswitch NEW_LAB_FOLDER SEED
"""

import asyncio
import json
import logging
import random
import sys
import time
from pathlib import Path

import aiohttp
from customary import CACHE_SECONDS, OTHER, Customary
from record import Read, Record, Write, body_of, trace

from siteswitch_lab.judge.operator import Operator
from siteswitch_lab.lab import Lab

RATE = 100
STALL_SECONDS = 10
STORES = ("rows", "content", "blobs")
KEYS = [f"pages/P{n}" for n in range(3400)] + [f"media/F{n}" for n in range(600)]
SPARE_KEYS = [f"pages/Spare{n}" for n in range(100)]
"""They take the load while KEYS are read back, so that no new write hides a loss."""


class Siteswitch:
    def __init__(self, lab):
        self.lab, self.urls = lab, {site: lab.urls(site) for site in OTHER}

    async def open(self):
        self.http = aiohttp.ClientSession(headers={"Accept": "application/json"})

    async def close(self):
        await self.http.close()

    async def write(self, site, key, body):
        if body and key.startswith("pages/"):
            body = json.dumps({"text": body.decode()}).encode()
        url = f"{random.choice(self.urls[site])}/{key}"
        # A failure to connect is not a refusal: aiohttp may be trying again after a first try that broke off.
        async with self.http.request("PUT" if body else "DELETE", url, data=body, allow_redirects=False) as answer:
            await answer.read()
        if answer.status < 300:
            return "acknowledged"
        return {404: "absent", 500: "unknown", 504: "unknown"}.get(answer.status, "refused")

    async def read(self, site, key):
        async with self.http.get(f"{random.choice(self.urls[site])}/{key}") as answer:
            if answer.status != 200:
                return answer.status, None, None
            if key.startswith("media/"):
                return 200, await answer.read(), None
            page = await answer.json()
            return 200, page["text"].encode(), page["html"].encode()

    async def command(self, *words):
        code, answer = await asyncio.to_thread(self.lab.run, *words)
        print(words[0], code, answer.get("reason"), answer.get("counts"), file=sys.stderr)
        return answer

    async def switch(self, to):
        await self.command("switch", "--to", to)

    def killed(self, site):
        """The lab has killed all of it."""

    async def failover(self, to):
        operation = (await self.command("failover", "--to", to))["operation"]
        report = await asyncio.to_thread(Operator(self.lab.config_path, time.monotonic).report, operation)
        return {f"{'pages' if line.kind == 'page' else 'media'}/{line.key}" for line in report.findings}

    async def rejoin(self, site):
        await self.command("rejoin", "--site", site)

    async def salvage(self):
        """`rejoin` has done it."""


class Clients:
    """A key has one write in flight at most, so the record gives each key's order."""

    def __init__(self, system):
        self.system, self.record = system, Record()
        self.target = self.writer = "east"
        self.busy, self.tasks = set(), set()

    async def write(self, key, delete=False):
        site, write = self.target, Write(len(self.record.writes[key]), delete, time.monotonic())
        self.record.writes[key].append(write)
        try:
            body = None if delete else body_of(key, write.number)
            write.outcome = await asyncio.wait_for(self.system.write(site, key, body), 10)
        except Exception:
            write.outcome = "unknown"
        write.end = time.monotonic()
        self.busy.discard(key)
        if write.outcome in ("refused", "unknown"):
            self.target = OTHER[site]

    async def read(self, site, key):
        start, was_writer = time.monotonic(), site == self.writer
        try:
            status, body, html = await asyncio.wait_for(self.system.read(site, key), 10)
        except Exception:
            status, body, html = 503, None, None
        number = trace(key, body, html) if status == 200 else None
        read = Read(key, was_writer and site == self.writer, start, time.monotonic(), status, number)
        self.record.reads.append(read)
        return read

    async def each_key(self, act):
        limit = asyncio.Semaphore(16)

        async def one(key):
            async with limit:
                return await act(key)

        return await asyncio.gather(*map(one, KEYS))

    async def sweep(self, site):
        return await self.each_key(lambda key: self.read(site, key))

    def spawn(self, call):
        task = asyncio.create_task(call)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)

    async def during(self, step, keys, seed):
        """Run a step under open-loop load."""

        async def load():
            choices, due = random.Random(seed), time.monotonic()
            while True:
                key, delete = choices.choice(keys), choices.random() < 0.05
                if key not in self.busy:
                    self.busy.add(key)
                    self.spawn(self.write(key, delete))
                self.spawn(self.read(choices.choice(list(OTHER)), choices.choice(KEYS)))
                due += 1 / RATE
                await asyncio.sleep(due - time.monotonic())

        running = asyncio.create_task(load())
        try:
            return await step
        finally:
            running.cancel()


async def planned(clients, seed):
    async def move():
        await asyncio.sleep(5)
        clients.writer, start = None, time.monotonic()
        await clients.system.switch("west")
        clients.writer, end = "west", time.monotonic()
        await asyncio.sleep(0.5)
        return start, end

    start, end = await clients.during(move(), KEYS, f"{seed} planned")
    await asyncio.gather(*clients.tasks)
    record = clients.record
    return record.harm(await clients.sweep("west"), set()) | {
        "write_pause_s": record.longest_gap(start, end + 0.5),
        "procedure_s": end - start,
        **record.answers(0, set()),
    }


async def emergency(lab, clients, seed):
    system, record, began = clients.system, clients.record, time.monotonic()

    async def disaster():
        await asyncio.sleep(5)
        for store in STORES:
            await asyncio.to_thread(lab.stall, store)
        await asyncio.sleep(STALL_SECONDS)
        clients.writer = None
        await asyncio.to_thread(lab.kill, "west")
        system.killed("west")

    async def promote():
        for store in STORES:
            await asyncio.to_thread(lab.unstall, store)
        start = time.monotonic()
        named = await system.failover("east")
        clients.writer, seconds = "east", time.monotonic() - start
        return start, seconds, named, await clients.sweep("east")

    async def come_back():
        await asyncio.to_thread(lab.start, "west")
        start = time.monotonic()
        await system.rejoin("west")
        return time.monotonic() - start

    await clients.during(disaster(), KEYS, f"{seed} disaster")
    start, seconds, named, promoted = await clients.during(promote(), SPARE_KEYS, f"{seed} promotion")
    await clients.during(asyncio.sleep(5), KEYS, f"{seed} more writes")
    rejoin_seconds = await clients.during(come_back(), SPARE_KEYS, f"{seed} return")
    await asyncio.sleep(CACHE_SECONDS)
    east, west = await clients.sweep("east"), await clients.sweep("west")
    result = {
        "after_promotion": record.harm(promoted, named),
        "keys_named": len(named),
        "open_writes_s": record.first_acknowledged(start) - start,
        "promotion_s": seconds,
        "rejoin_s": rejoin_seconds,
        "in_the_end": record.harm(east, named),
        "sites_differ": sum((a.status, a.number) != (b.status, b.number) for a, b in zip(east, west, strict=True)),
        **record.answers(began, named),
    }
    await system.salvage()
    salvaged = await clients.sweep("east")
    for read in salvaged:
        if record.judge(read) != "right":
            print(read, record.writes[read.key], file=sys.stderr)
    return result | {"after_salvage": record.harm(salvaged, named)}


async def drill(lab, system, seed):
    await system.open()
    try:
        clients = Clients(system)
        await clients.each_key(clients.write)
        await clients.sweep("west")  # Warms the standby's cache.
        print("planned", json.dumps(await planned(clients, seed)), flush=True)
        print("emergency", json.dumps(await emergency(lab, clients, seed)), flush=True)
        print("writes", json.dumps(clients.record.outcomes()))
    finally:
        await system.close()


if __name__ == "__main__":
    name, folder, seed = sys.argv[1:]
    kind = {"customary": Customary, "siteswitch": Siteswitch}[name]
    logging.getLogger("asyncpg.pool").setLevel(logging.ERROR)  # It keeps dialling the site that the drill kills.
    Path(folder).mkdir(parents=True)
    with Lab.up(folder, stores_only=kind is Customary) as lab:
        asyncio.run(drill(lab, kind(lab), seed))
