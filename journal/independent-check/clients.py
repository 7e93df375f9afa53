"""Lorewiki's clients. They write down every request and its answer, and judge nothing.

A record is JSON Lines. Times are seconds on this process's monotonic clock. A version is [epoch, sequence].
A key is `page/TITLE` or `media/NAME`. Each write has a number, which its body carries.
"""

import asyncio
import collections
import contextlib
import hashlib
import itertools
import json
import random
import re
import time
from urllib.parse import quote

import aiohttp
from yarl import URL

SITES = ("east", "west")
TIMEOUT_S = 12
MOST_IN_FLIGHT = 700
FLOODERS = 100
ODD_ENDINGS = ("", "", "", "", " é/ü", "%2F", ',"x"', "?a#b")


class Record:
    def __init__(self, path):
        self.file = path.open("w", buffering=1)
        self.began = time.monotonic()

    def now(self):
        return round(time.monotonic() - self.began, 6)

    def add(self, event, **fields):
        self.file.write(json.dumps({"event": event, "t1": self.now(), **fields}) + "\n")


def digest(data):
    return hashlib.sha256(data).hexdigest()[:24]


def version_in(text):
    found = re.fullmatch(r'"?(\d+)-(\d+)"?', text or "")
    return found and [int(found[1]), int(found[2])]


def other(site):
    return SITES[1 - SITES.index(site)]


class Clients:
    """Open-loop load on four families of keys.

    hot: a few keys, raced with conditions, deletes and resends. warm: some hundreds, the same but calmer.
    held: like warm, but left alone from before a failover until they are read back, so no later write hides a loss.
    once: written once, and deleted at most once.
    """

    def __init__(self, record, urls, rate, seed):
        self.record, self.urls, self.rate = record, urls, rate
        self.random = random.Random(seed)
        self.prefix = f"{seed}.{int(time.time())}"
        self.numbers = itertools.count(1)
        self.session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0), timeout=aiohttp.ClientTimeout(total=TIMEOUT_S)
        )
        self.session._retry_connection = False  # Or aiohttp would resend a PUT, off the record.
        self.writing, self.holding, self.rough = True, False, False
        self.writer, self.last_ack = SITES[0], 0.0
        self.versions, self.lists = {}, {}
        self.copies, self.bodies = (
            {},
            {},
        )  # What a browser would have kept of each key; each page's digest, by its text.
        self.touched, self.every_key = set(), set()
        self.recent, self.deleted = collections.deque(maxlen=1500), collections.deque(maxlen=400)
        self.doomed, self.lasting_files = collections.deque(maxlen=400), collections.deque(maxlen=30)
        self.in_flight = collections.Counter()
        self.writes_in_flight = 0
        self.tasks = set()

    def spawn(self, work):
        task = asyncio.create_task(work)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)

    async def run(self):
        due = time.monotonic()
        while True:
            due = max(due + self.random.expovariate(self.rate), time.monotonic() - 0.5)
            await asyncio.sleep(due - time.monotonic())
            if self.writing:
                self.spawn(self.write())
            for keys in (self.recent, self.recent, self.deleted):
                site = self.random.choice(SITES)
                if keys and self.in_flight[site] < MOST_IN_FLIGHT / 2:
                    self.spawn(self.read(site, keys[-1 - int(len(keys) * self.random.random() ** 2)]))

    def start(self, *others):
        for load in (self.run(), *others):
            self.spawn(load)

    async def close_load(self):
        self.writing = False
        while self.writes_in_flight and self.tasks:
            await asyncio.sleep(0.05)
        while self.tasks:
            for task in list(self.tasks):
                task.cancel()
            await asyncio.gather(*self.tasks, return_exceptions=True)

    async def close(self):
        await self.close_load()
        await self.session.close()

    @contextlib.asynccontextmanager
    async def quiet(self):
        self.writing = False
        while self.writes_in_flight:
            await asyncio.sleep(0.05)
        try:
            yield
        finally:
            self.writing = True

    async def call(self, site, method, key, headers, body=None, base=None, query=""):
        kind, name = key.split("/", 1)
        base = base or self.random.choice(self.urls[site])
        url = URL(f"{base}/{'pages' if kind == 'page' else 'media'}/{quote(name, safe='')}{query}", encoded=True)
        seen, data = {"t0": self.record.now(), "site": site, "method": method, "key": key, "status": "silence"}, b""
        seen["process"] = self.urls[site].index(base)
        self.in_flight[site] += 1
        try:
            async with self.session.request(method, url, headers=headers, data=body, allow_redirects=False) as reply:
                data = await reply.read()
                seen |= {
                    "status": reply.status,
                    "version": version_in(reply.headers.get("ETag")),
                    "answered_by": reply.headers.get("Lorewiki-Site"),
                }
                if "Lorewiki-Epoch" in reply.headers:
                    seen["epoch"] = int(reply.headers["Lorewiki-Epoch"])
                if reply.status == 307:
                    place = reply.headers.get("Location", "")
                    seen["sent_on_to"] = [s for s in SITES for u in self.urls[s] if place == u + url.raw_path]
                elif reply.status >= 400:
                    proper = reply.content_type == "application/problem+json"
                    seen["detail"] = json.loads(data).get("detail", "")[:90] if proper else None
        except aiohttp.ClientConnectorError:
            seen["status"] = "unsent"
        except (aiohttp.ClientError, TimeoutError, asyncio.CancelledError):
            pass
        finally:
            self.in_flight[site] -= 1
        if seen.get("version"):
            self.versions[key] = seen["version"]
        return seen, data

    async def read(self, site, key, base=None, **marks):
        """A process holds each form of a page apart, and has a short way for plain requests. So ask in every way."""
        way = self.random.choice(("json", "json", "html", "html", "query", "if_changed"))
        headers = {} if way == "html" else {"Accept": "application/json"}
        if copy := way == "if_changed" and self.copies.get(key):
            headers["If-None-Match"] = '"{}-{}"'.format(*copy["version"])
        seen, data = await self.call(site, "GET", key, headers, base=base, query="?a=b" * (way == "query"))
        seen["way"] = way
        if seen["status"] == 304 and copy:  # The browser shows its copy, so that is what every rule judges.
            seen |= {"status": 200, "not_modified": True, "parts_agree": seen["version"] == copy["version"], **copy}
        elif seen["status"] == 200 and way == "html" and key.startswith("page/"):
            texts = re.findall(rb"<p>(w\d+ [0-9a-f]+)</p>", data)
            seen["digest"] = self.bodies.get(digest(b"".join(texts)), digest(data))
        elif seen["status"] == 200:
            if key.startswith("page/"):
                page = json.loads(data)
                seen["parts_agree"] = (
                    page["html"].strip() == f"<p>{page['text']}</p>"
                    and f"page/{page['title']}" == key
                    and version_in(page["version"]) == seen["version"]
                )
                data = json.dumps({"text": page["text"], "media": page["media"]}).encode()
            seen["digest"] = digest(data)
            self.copies[key] = {"version": seen["version"], "digest": seen["digest"]}
        self.record.add("read", **seen, **marks)
        return seen

    def processes(self, sites=SITES):
        return [(site, base) for site in sites for base in self.urls[site]]

    async def read_with_files(self, site, key, base=None, **marks):
        """Reads a page between two reads of the file that it lists, all through one process."""
        if key not in self.lists:
            return await self.read(site, key, base, **marks)
        base, trio = base or self.random.choice(self.urls[site]), next(self.numbers)
        await self.read(site, self.lists[key], base, trio=trio)
        seen = await self.read(site, key, base, trio=trio, **marks)
        await self.read(site, self.lists[key], base, trio=trio)
        return seen

    def choose(self, number, fresh):
        pick = self.random
        kind = "page" if pick.random() < 0.7 else "media"
        if fresh:
            return "PUT", f"{kind}/once-{self.prefix}-{number}", "once"
        family = pick.choices(("hot", "warm", "held", "once"), (25, 20, 0 if self.holding else 25, 30))[0]
        if family == "once" and self.doomed and pick.random() < 0.25:
            self.doomed.rotate(pick.randrange(len(self.doomed)))
            return "DELETE", self.doomed.pop(), family
        index = number if family == "once" else pick.randrange(5 if family == "hot" else 150)
        key = f"{kind}/{family}-{self.prefix}-{index}{ODD_ENDINGS[index % len(ODD_ENDINGS)]}"
        return "DELETE" if family != "once" and pick.random() < 0.15 else "PUT", key, family

    async def flood(self, count):
        """Writes that many new keys, as fast as they are taken."""

        async def some():
            for _ in range(count // FLOODERS):
                await self.write(fresh=True)

        await asyncio.gather(*(some() for _ in range(FLOODERS)))

    def size(self, median):
        return 1 + int(median * self.random.lognormvariate(0, 0.8))

    async def write(self, fresh=False, old=None):
        pick, number = self.random, next(self.numbers)
        method, key, family = (pick.choice(("PUT", "DELETE")), old, "old") if old else self.choose(number, fresh)
        headers, facts, body = {}, {"write": number}, None
        if method == "PUT" and key.startswith("page/"):
            files = []
            if family == "once" and self.lasting_files and pick.random() < (0.7 if self.rough else 0.4):
                self.lists[key] = facts["lists"] = pick.choice(self.lasting_files)
                files = [self.lists[key].split("/", 1)[1]]
            size = self.size(1000) if self.rough else pick.randint(1, 1500)
            text = f"w{number} {pick.randbytes(size).hex()}"
            body = json.dumps({"text": text, "media": files}).encode()
            self.bodies[digest(text.encode())] = digest(body)
        elif method == "PUT":
            size = self.size(16_000) if self.rough else pick.randint(1, 20_000)
            body = b"w%d " % number + pick.randbytes(1_500_000 if pick.random() < 0.003 else size)
        if body:
            facts["digest"] = digest(body)
        if family != "once" and pick.random() < 0.3:
            if key in self.versions and (method == "DELETE" or pick.random() < 0.75):
                facts["if_match"] = self.versions[key]
                headers["If-Match"] = '"{}-{}"'.format(*self.versions[key])
            elif method == "PUT":
                facts["if_absent"], headers["If-None-Match"] = True, "*"
        if may_resend := not fresh and pick.random() < 0.3:
            headers["Idempotency-Key"] = f"{self.prefix}-{number}"
        for _ in range(4):
            status = await self.send(method, key, headers, body, facts)
            if status in (200, 201, 204) and "resend" not in facts:
                await self.after_success(method, key, family)
            unknown = status in ("silence", 500, 504)
            if not (may_resend and self.writing) or pick.random() > (0.9 if unknown else 0.2):
                return
            if unknown or status in (200, 201, 204):
                facts["resend"] = True
            await asyncio.sleep(pick.uniform(0, 25))
            if not self.writing or (self.holding and family == "held"):
                return

    async def send(self, method, key, headers, body, facts):
        lately = self.record.now() - self.last_ack < 1
        site = self.writer if self.random.random() < (0.88 if lately else 0.5) else other(self.writer)
        if self.in_flight[site] > MOST_IN_FLIGHT:
            site = other(site)
        self.touched.add(key)
        self.every_key.add(key)
        self.recent.append(key)
        self.writes_in_flight += 1
        for _ in range(2):
            seen, _data = await self.call(site, method, key, headers, body)
            self.record.add("write", **seen, **facts)
            if seen["status"] != 307:
                break
            site = other(site)
        self.writes_in_flight -= 1
        if seen["status"] in (200, 201, 204) and "resend" not in facts:
            self.writer, self.last_ack = site, self.record.now()
        return seen["status"]

    async def after_success(self, method, key, family):
        if method == "DELETE":
            self.deleted.append(key)
            await asyncio.gather(*(self.read(site, key, base) for site, base in self.processes()))
            return
        if family == "once":
            lasting = key.startswith("media/") and self.random.random() < 0.6
            (self.lasting_files if lasting else self.doomed).append(key)
        if self.random.random() < 0.4:
            await self.read_with_files(self.random.choice(SITES), key)

    async def sweep(self, sites, keys, patience_s, name):
        """Reads the keys until every process of those sites gives one clear answer, or patience runs out."""
        began, left, room = self.record.now(), sorted(keys), asyncio.Semaphore(32)

        async def is_clear(key):
            async with room:
                answers = [await self.read_with_files(site, key, at, sweep=began) for site, at in self.processes(sites)]
            shown = {(seen["status"], seen.get("digest"), str(seen.get("version"))) for seen in answers}
            return len(shown) == 1 and answers[0]["status"] in (200, 404)

        for attempt in itertools.count():
            clear = await asyncio.gather(*map(is_clear, left))
            left = [key for key, done in zip(left, clear, strict=True) if not done]
            if not left or (attempt and self.record.now() - began > patience_s):
                break
            await asyncio.sleep(1)
        self.record.add(name, t0=began, sites=list(sites), keys=len(keys), unclear=len(left))
        return left
