"""The bank's clients, and its processes. Like Lorewiki's clients, they write everything down and judge nothing.

Each episode has a *book* of rows of its own, so that a look at a whole book stays small.
"""

import asyncio
import collections
import contextlib
import itertools
import os
import random
import signal
import subprocess
import sys
from pathlib import Path

import aiohttp
import asyncpg
from bank import TABLES
from clients import SITES, TIMEOUT_S, other, version_in

RATE = 10
ADOPT = '\n[adopt]\ntables = ["bank_*"]\n'
DATABASE_ERRORS = (OSError, asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.TargetServerAttributeNotMatched)


class Bank:
    """One site's process of bank.py. It dies, freezes and starts with that site's first web process."""

    def __init__(self, folder, site, rows):
        self.folder, self.site, self.url, self.password = folder, site, rows["primary"], rows["password"]
        self.config, self.socket = folder / f"bank-{site}.toml", folder / f"bank-{site}.socket"
        self.config.write_text((folder / "conf" / f"{site}.toml").read_text() + ADOPT)
        self.session = aiohttp.ClientSession(
            connector=aiohttp.UnixConnector(str(self.socket), limit=0, force_close=True),
            timeout=aiohttp.ClientTimeout(total=TIMEOUT_S),
        )
        self.process = None

    def follow(self, verb):
        if verb == "start" and not self.process:
            words = [sys.executable, Path(__file__).with_name("bank.py"), self.config, self.site, self.url, self.socket]
            with (self.folder / "logs" / f"{self.site}-bank.log").open("a") as log:
                environment = os.environ | {"PGPASSWORD": self.password}
                self.process = subprocess.Popen(words, env=environment, stderr=log, start_new_session=True)
        elif verb in ("kill", "wipe") and self.process:
            self.process.kill()
            self.process.wait()
            self.process = None
        elif verb in ("pause", "resume") and self.process:
            self.process.send_signal(signal.SIGSTOP if verb == "pause" else signal.SIGCONT)

    async def create_tables(self):
        """Returns whether they were missing."""
        with contextlib.suppress(*DATABASE_ERRORS):
            admin = await asyncpg.connect(self.url, password=self.password, target_session_attrs="primary", timeout=3)
            try:
                if not await admin.fetchval("SELECT to_regclass('public.bank_notes')", timeout=3):
                    user = f"CREATE USER bank PASSWORD '{self.password}'; GRANT CREATE ON SCHEMA public TO bank"
                    await admin.execute(f"{user}; SET ROLE bank; SET search_path = public; {TABLES}", timeout=30)
                    return True
            finally:
                admin.terminate()
        return False

    async def ask(self, what, question):
        try:
            async with self.session.post(f"http://bank/{what}", json=question) as reply:
                return await reply.json()
        except aiohttp.ClientConnectorError:
            return {"outcome": "refused", "error": "unsent"}
        except (aiohttp.ClientError, TimeoutError, asyncio.CancelledError):
            return {"outcome": "unknown", "error": "silence"}


class Tellers:
    """Open-loop transactions. Accounts are hot, warm or held, as Lorewiki's keys are.

    A note is added once, and then edited at most once and deleted at most once.
    """

    def __init__(self, clients, info, seed):
        self.clients, self.record, self.random = clients, clients.record, random.Random(seed)
        folder = Path(info["config"]).parent
        self.config = folder / "bank.toml"
        self.config.write_text(Path(info["config"]).read_text() + ADOPT)
        self.banks = {site: Bank(folder, site, info["sites"][site]["stores"]["rows"]) for site in SITES}
        self.numbers, self.books = itertools.count(1), []
        self.open_book()

    def open_book(self):
        self.books.append(f"{self.clients.prefix}.{len(self.books)}")
        self.notes = collections.defaultdict(list)

    def follow(self, verb, *targets):
        for site, bank in self.banks.items():
            if site in targets or f"{site}-web-0" in targets:
                bank.follow(verb)

    async def close(self):
        self.follow("kill", *SITES)
        for bank in self.banks.values():
            await bank.session.close()

    async def run(self):
        self.follow("start", *SITES)
        while True:
            await asyncio.sleep(self.random.expovariate(RATE))
            for site, bank in self.banks.items():
                if bank.process and (code := bank.process.poll()) is not None:
                    self.record.add("crashed", site=site, code=code)
                    bank.process = None
                    bank.follow("start")
            if self.clients.writing:
                self.clients.spawn(self.transact())
            if self.random.random() < 1 / RATE:
                self.clients.spawn(self.look(self.random.choice(SITES), self.books[-1]))

    async def transact(self, adds=0, edits=()):
        pick, number, book, notes = self.random, next(self.numbers), self.books[-1], self.notes
        family = pick.choices(("hot", "warm", "held", "once"), (15, 15, 0 if self.clients.holding else 40, 30))[0]
        plan = {"book": book, "number": number, "receipt": f"{book}/receipt-{number}", "moves": {}, "deletes": []}
        plan |= {"edits": list(edits), "bypass": False}
        if plain := not (adds or edits):
            names = [f"{number}a", f"{number}b"]
            names = names if family == "once" else pick.sample(range(6 if family == "hot" else 80), 2)
            amount = pick.randint(1, 10**9)
            plan["moves"] = {f"{book}/{family}-{names[0]}": amount, f"{book}/{family}-{names[1]}": -amount}
            adds, plan["bypass"] = pick.choice((0, 0, 1, 3)), pick.random() < 0.02
            if notes[family] and pick.random() < 0.3:
                note, edited = notes[family].pop(pick.randrange(len(notes[family])))
                plan["deletes" if edited or pick.random() < 0.6 else "edits"] = [note]
        plan["adds"] = [f"{book}/note-{number}-{index}" for index in range(adds)]
        site = self.clients.writer if not plain or pick.random() < 0.9 else other(self.clients.writer)
        self.clients.writes_in_flight += 1
        began = self.record.now()
        answer = await self.banks[site].ask("transact", plan)
        answer["version"] = version_in(answer.get("version"))
        self.record.add("transaction", t0=began, site=site, **plan, **answer)
        self.clients.writes_in_flight -= 1
        if answer["outcome"] == "acknowledged" and plain:
            notes[family] += [(note, note in plan["edits"]) for note in plan["adds"] + plan["edits"]]
            for note in plan["deletes"]:
                await asyncio.gather(*(self.look(site, book, only=note) for site in SITES))
        return plan

    async def batch(self):
        """One large transaction, which an auditor cannot copy in one step. Half are followed by an edit of one row."""
        plan = await self.transact(adds=self.random.choice((300, 700, 1500)))
        if self.random.random() < 0.5:
            await self.transact(edits=[self.random.choice(plan["adds"])])

    async def look(self, site, book, only=None):
        began = self.record.now()
        answer = await self.banks[site].ask("look", {"book": book, "only": only})
        seen = {"t0": began, "site": site, "book": book, "only": only}
        self.record.add("look", **seen, rows=answer.get("rows"), error=answer.get("error"))
        return answer.get("rows")

    async def compare(self, books, patience_s=120):
        """With writes stopped: looks until both sites show the same, or patience runs out."""
        began, differing = self.record.now(), []
        for book in books:
            while True:
                asked = self.record.now()
                rows = [await self.look(site, book) for site in SITES]
                if (agree := rows[0] is not None and rows[0] == rows[1]) or asked - began > patience_s:
                    break
                await asyncio.sleep(1)
            self.record.add("balanced", t0=asked, book=book, agree=agree, rows=rows[SITES.index(self.clients.writer)])
            differing += [book] * (not agree)
        self.open_book()
        return differing
