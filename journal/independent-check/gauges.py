"""Asks `status` and `lagging` straight after a write, and looks in the standby's own stores before and after."""

import asyncio
import collections
import contextlib
import random
import ssl

import aiohttp
import asyncpg
from clients import SITES, digest, other, version_in
from obstore.exceptions import BaseError
from tellers import DATABASE_ERRORS
from uploads import bucket

HAS_ROW = "SELECT n FROM unnest($1::text[]) n WHERE EXISTS (SELECT FROM siteswitch.heads WHERE key = $2 || n::bytea)"


class Gauges:
    def __init__(self, clients, info, seed):
        self.clients, self.record, self.random = clients, clients.record, random.Random(seed)
        self.stores = {site: info["sites"][site]["stores"] for site in SITES}
        self.buckets = {site: bucket(self.stores[site]["blobs"]) for site in SITES}
        self.controllers = [node for node in info["nodes"] if node["role"] == "controller"]
        self.access = {"headers": {"Authorization": f"Bearer {info['tokens']['viewer']}"}}
        self.access["ssl"] = ssl.create_default_context(cafile=info["ca_file"])
        self.files = collections.deque(maxlen=12)

    async def run(self):
        self.clients.spawn(self.watch_health())
        while True:
            await asyncio.sleep(self.random.uniform(0.5, 1.5))
            if self.clients.writing:
                await self.probe()

    async def health(self, site, path):
        """What each of the site's web processes tells a load balancer."""
        answers = []
        for url in self.clients.urls[site]:
            try:
                async with self.clients.session.get(f"{url}/{path}") as reply:
                    answers.append(reply.status)
            except (aiohttp.ClientError, TimeoutError):
                answers.append(None)
        return answers

    async def watch_health(self):
        while True:
            began, site = self.record.now(), self.random.choice(SITES)
            self.record.add("writable", t0=began, site=site, answers=await self.health(site, "writable"))
            await asyncio.sleep(0.25)

    async def held(self, site, files):
        """Which of the files' rows and bodies that site has."""
        held, database = {"rows": [], "blobs": []}, self.stores[site]["rows"]
        for rows in database.get("shards", [database]):
            shard = await asyncpg.connect(rows["primary"], password=rows["password"], target_session_attrs="primary")
            try:
                held["rows"] += [name for (name,) in await shard.fetch(HAS_ROW, list(files), b"media\0")]
            finally:
                shard.terminate()
        for name, version in files.items():
            with contextlib.suppress(FileNotFoundError):
                await self.buckets[site].head_async("v1/media/{}.{}-{}".format(name, *version))
                held["blobs"].append(name)
        return held

    async def probe(self):
        standby, number = other(self.clients.writer), next(self.clients.numbers)
        what = self.random.choice(("status", "status", "lagging"))
        node = self.random.choice([n for n in self.controllers if what == "status" or n["place"] == standby])
        name, body = f"probe-{self.clients.prefix.replace('.', '-')}-{number}", b"w%d" % number
        with contextlib.suppress(aiohttp.ClientError, BaseError, *DATABASE_ERRORS):
            began = self.record.now()
            before = await asyncio.wait_for(self.held(standby, dict(self.files)), 2)
            facts = {"write": number, "digest": digest(body)}
            if await self.clients.send("PUT", f"media/{name}", {}, body, facts) == 201:
                self.files.append((name, self.clients.versions[f"media/{name}"]))
            files = dict(self.files)
            async with self.clients.session.get(f"https://{node['http']}/api/{what}", **self.access) as reply:
                answer = await reply.json() if reply.status == 200 else None
            if answer and what == "lagging":
                answer["writes"] = [w for w in answer["writes"] if version_in(w["version"]) == files.get(w["key"])]
            after = await asyncio.wait_for(self.held(standby, files), 2)
            facts = {"site": standby, "asked": node["name"], "files": files, "before": before, "after": after}
            if answer:
                self.record.add(what, t0=began, answer=answer, **facts)
