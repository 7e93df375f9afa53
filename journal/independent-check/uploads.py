"""An old bucket for the harness to adopt, and the clients of its files and of Django's. They judge nothing.

Lorewiki reads, replaces and deletes the files `old-`. Django has the files `django/`, and saves more.
"""

import asyncio
import contextlib
import itertools
import random
import sys
from pathlib import Path

from clients import SITES, digest, other
from obstore.store import S3Store

ADOPT = 'buckets.media = { site = "east", bucket = "uploads", prefix = "public" }\n'
OLD_FILES = 1500
ON_LAB = Path(__file__).parents[2] / "examples" / "django_site" / "on_lab.py"


def bucket(blobs, name=None, prefix=None):
    return S3Store(
        name or blobs["bucket"],
        prefix=prefix,
        endpoint=blobs["endpoints"][0],
        region=blobs["region"],
        access_key_id=blobs["access_key"],
        secret_access_key=blobs["secret_key"],
        client_options={"allow_http": True},
    )


class Uploads:
    def __init__(self, clients, banks, info, seed):
        self.clients, self.record, self.banks, self.random = clients, clients.record, banks, random.Random(seed)
        self.bucket = bucket(info["sites"]["east"]["stores"]["blobs"], "uploads", "public")
        self.old, self.names, self.numbers = [], [], itertools.count()
        self.rate, self.folder = 4, Path(info["config"]).parent

    async def make_bucket(self):
        """Also after a wipe, since `adopt` needs the old bucket for as long as the configuration names it."""
        quiet = {"stdout": asyncio.subprocess.DEVNULL}
        await (await asyncio.create_subprocess_exec(sys.executable, ON_LAB, self.folder, **quiet)).wait()

    async def plant(self):
        await self.make_bucket()
        for start in range(0, OLD_FILES, 50):
            await asyncio.gather(*map(self.plant_one, range(start, start + 50)))

    async def plant_one(self, index):
        if index % 5:
            self.old.append(key := f"media/old-{self.clients.prefix}-{index}{('', ' é/ü', '+%41')[index % 3]}")
            body = self.random.randbytes(self.random.randint(1, 20_000))
            await self.bucket.put_async(key.removeprefix("media/"), body)
            self.record.add("planted", file=key, digest=digest(body), write=next(self.clients.numbers))
        else:
            self.names.append(name := f"django/{self.clients.prefix}-{next(self.numbers)}.txt")
            await self.bucket.put_async(name, name.encode())
            facts = {"method": "POST", "status": 200, "name": name, "saved_as": name, "text": name}
            self.record.add("file", t0=0, old=True, **facts)

    async def contents(self, keys):
        """The digest of each file as the old bucket has it now."""
        found = dict.fromkeys(keys)
        for key in keys:
            with contextlib.suppress(FileNotFoundError):
                stored = await self.bucket.get_async(key.removeprefix("media/"))
                found[key] = digest(bytes(await stored.bytes_async()))
        return found

    async def empty(self, but=0):
        names = [found["path"] for found in await self.bucket.list().collect_async()][but:]
        for start in range(0, len(names), 50):  # Garage takes over 30 s to remove 1,000 in one request.
            await asyncio.gather(*map(self.bucket.delete_async, names[start : start + 50]))

    async def run(self):
        while True:
            await asyncio.sleep(self.random.expovariate(self.rate))
            key = self.random.choice(self.old)
            self.clients.spawn(self.clients.read(self.random.choice(SITES), key))  # It races the write.
            if self.clients.writing and self.random.random() < 0.5:
                self.clients.spawn(self.clients.write(old=key))
            self.clients.spawn(self.use_django())

    async def ask(self, site, method, name, **facts):
        began, writes = self.record.now(), method != "GET"
        self.clients.writes_in_flight += writes
        answer = await self.banks[site].ask_django(method, "file", {"name": name, **facts})
        self.record.add("file", t0=began, site=site, method=method, name=name, **facts, **answer)
        self.clients.writes_in_flight -= writes
        return answer

    async def use_django(self):
        """A save asks for a new name, or for one that is taken."""
        pick, number = self.random, next(self.numbers)
        site = self.clients.writer if pick.random() < 0.9 else other(self.clients.writer)
        index = -1 - int(len(self.names) * pick.random() ** 4)
        name, chance = self.names[index], pick.random() * self.clients.writing
        if chance < 0.5 or (chance >= 0.88 and len(self.names) < 50):
            await self.ask(pick.choice(SITES), "GET", name)
        elif chance < 0.88:
            name = name if chance < 0.65 and len(name) < 60 else f"django/{self.clients.prefix}-{number}.txt"
            if saved := (await self.ask(site, "POST", name, text=f"file {number}")).get("saved_as"):
                self.names.append(saved)
        else:
            del self.names[index]
            await self.ask(site, "DELETE", name)
            await asyncio.gather(*(self.ask(each, "GET", name) for each in SITES))

    async def read_back(self, site, last=200):
        room = asyncio.Semaphore(6)

        async def read(name):
            async with room:
                await self.ask(site, "GET", name)

        await asyncio.gather(*map(read, self.names[-last:]))
