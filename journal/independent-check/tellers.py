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
from urllib.parse import quote

import aiohttp
import asyncpg
from bank import TABLES
from clients import SITES, TIMEOUT_S, other, version_in

RATE = 10
DJANGO_OUTCOMES = {200: "acknowledged", 307: "refused", 409: "refused", 503: "refused", "unsent": "refused"}
ADOPT = '\n[adopt]\ntables = ["bank_*"]\n'
DATABASE_ERRORS = (OSError, asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.TargetServerAttributeNotMatched)


class Bank:
    """One site's processes of bank.py and branch.py. They die, freeze and start with that site's first web process."""

    def __init__(self, folder, site, stores):
        rows, cache = stores["rows"], stores["cache"]
        self.folder, self.site, self.url, self.password = folder, site, rows["primary"], rows["password"]
        self.environment = {"PGPASSWORD": self.password, "DATABASE_URL": self.url, "SITESWITCH_SITE": site}
        self.environment["SITESWITCH_CONFIG"] = config = str(folder / "conf" / f"{site}.toml")
        self.environment["REDIS_URL"] = f"redis://:{quote(cache['password'], safe='')}@{cache['nodes'][0]}/1"
        sockets = {name: str(folder / f"{name}-{site}.socket") for name in ("bank", "branch")}
        self.commands = {
            "bank": ["bank.py", config, site, self.url, sockets["bank"]],
            "branch": ["-m", "gunicorn", "branch:application", "--threads=12", f"--bind=unix:{sockets['branch']}"],
        }
        self.sessions = {
            name: aiohttp.ClientSession(
                connector=aiohttp.UnixConnector(socket, limit=0, force_close=True),
                timeout=aiohttp.ClientTimeout(total=TIMEOUT_S),
            )
            for name, socket in sockets.items()
        }
        self.sessions["branch"]._retry_connection = False  # Or aiohttp would resend a DELETE, off the record.
        self.processes = {}

    def follow(self, verb):
        for name, words in self.commands.items():
            process = self.processes.get(name)
            if verb == "start" and not process:
                with (self.folder / "logs" / f"{self.site}-{name}.log").open("a") as log:
                    options = {"env": os.environ | self.environment, "cwd": Path(__file__).parent, "stderr": log}
                    self.processes[name] = subprocess.Popen([sys.executable, *words], start_new_session=True, **options)
            elif verb in ("kill", "wipe") and process:
                os.killpg(process.pid, signal.SIGKILL)
                self.processes.pop(name).wait()
            elif verb in ("pause", "resume") and process:
                os.killpg(process.pid, signal.SIGSTOP if verb == "pause" else signal.SIGCONT)

    async def alter(self, tables, *changes):
        admin = await asyncpg.connect(self.url, password=self.password, target_session_attrs="primary", timeout=3)
        try:
            for table in tables:
                await admin.execute(";".join(f"ALTER TABLE public.bank_{table} {change}" for change in changes))
        finally:
            admin.terminate()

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
            async with self.sessions["bank"].post(f"http://bank/{what}", json=question) as reply:
                return await reply.json()
        except aiohttp.ClientConnectorError:
            return {"outcome": "refused", "error": "unsent"}
        except (aiohttp.ClientError, TimeoutError, asyncio.CancelledError):
            return {"outcome": "unknown", "error": "silence"}

    async def ask_django(self, method, what, question):
        try:
            request = self.sessions["branch"].request(
                method, f"http://bank/{what}", json=question, allow_redirects=False
            )
            async with request as reply:
                return {"status": reply.status} | (await reply.json() if reply.status == 200 else {})
        except aiohttp.ClientConnectorError:
            return {"status": "unsent"}
        except (aiohttp.ClientError, TimeoutError, asyncio.CancelledError):
            return {"status": "silence"}


class Tellers:
    """Open-loop transactions. Accounts are hot, warm or held, as Lorewiki's keys are.

    A note is added once, and then edited at most once and deleted at most once.
    """

    def __init__(self, clients, info, seed):
        self.clients, self.record, self.random = clients, clients.record, random.Random(seed)
        folder = Path(info["config"]).parent
        self.config = folder / "bank.toml"
        self.config.write_text(Path(info["config"]).read_text() + ADOPT)
        self.banks = {site: Bank(folder, site, info["sites"][site]["stores"]) for site in SITES}
        self.numbers, self.books = itertools.count(1), []
        self.adopted = False  # Tables that were created again refuse no bypass until `adopt` has run.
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
            for session in bank.sessions.values():
                await session.close()

    async def run(self):
        self.follow("start", *SITES)
        while True:
            await asyncio.sleep(self.random.expovariate(RATE))
            for site, bank in self.banks.items():
                for name in [name for name, process in bank.processes.items() if process.poll() is not None]:
                    self.record.add("crashed", site=site, name=name, code=bank.processes.pop(name).returncode)
                    bank.follow("start")
            if self.clients.writing:
                self.clients.spawn(self.transact())
            if self.random.random() < 3 / RATE:
                how = self.random.choice(({}, {"django": True}, {"django": True, "cached": "receipts"}))
                self.clients.spawn(self.look(self.random.choice(SITES), self.books[-1], **how))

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
            adds, plan["bypass"] = pick.choice((0, 0, 1, 3)), self.adopted and pick.random() < 0.02
            if notes[family] and pick.random() < 0.3:
                note, edited = notes[family].pop(pick.randrange(len(notes[family])))
                plan["deletes" if edited or pick.random() < 0.6 else "edits"] = [note]
        plan["adds"] = [f"{book}/note-{number}-{index}" for index in range(adds)]
        site = self.clients.writer if not plain or pick.random() < 0.9 else other(self.clients.writer)
        self.clients.writes_in_flight += 1
        began = self.record.now()
        for note, each in itertools.product(plan["deletes"], SITES):  # These race the delete into the cache.
            self.clients.spawn(self.look(each, book, only=note, django=True, cached="notes"))
        if not plan["bypass"] and pick.random() < 0.4:
            answer = await self.banks[site].ask_django("POST", "transact", plan)
            answer["outcome"] = DJANGO_OUTCOMES.get(answer["status"], "unknown")
        else:
            answer = await self.banks[site].ask("transact", plan)
        answer["version"] = version_in(answer.get("version"))
        self.record.add("transaction", t0=began, site=site, **plan, **answer)
        self.clients.writes_in_flight -= 1
        if answer["outcome"] == "acknowledged" and plain:
            notes[family] += [(note, note in plan["edits"]) for note in plan["adds"] + plan["edits"]]
            for note in plan["deletes"]:
                ways = {}, {"django": True, "cached": "notes"}
                await asyncio.gather(*(self.look(site, book, only=note, **how) for site in SITES for how in ways))
        return plan

    async def batch(self):
        """One large transaction, which an auditor cannot copy in one step. Half are followed by an edit of one row."""
        plan = await self.transact(adds=self.random.choice((300, 700, 1500)))
        if self.random.random() < 0.5:
            await self.transact(edits=[self.random.choice(plan["adds"])])

    async def look(self, site, book, only=None, django=False, cached=None):
        began, bank, asked = self.record.now(), self.banks[site], {"book": book, "only": only, "cached": cached}
        answer = await (bank.ask_django("GET", "look", asked) if django else bank.ask("look", asked))
        seen = {"rows": answer.get("rows"), "error": answer.get("error"), "status": answer.get("status")}
        if "made" in answer:
            seen["made"] = answer["made"] - self.record.began
        self.record.add("look", t0=began, site=site, **asked, **seen)
        return {"rows": answer.get("rows"), "memos": answer.get("memos", {})}

    async def compare(self, books, patience_s=120):
        """With writes stopped: looks until both sites show the same, or patience runs out."""
        began, differing = self.record.now(), []
        for book in books:
            while True:
                asked = self.record.now()
                seen = [await self.look(site, book) for site in SITES]
                if (agree := seen[0]["rows"] is not None and seen[0] == seen[1]) or asked - began > patience_s:
                    break
                await asyncio.sleep(1)
            self.record.add("balanced", t0=asked, book=book, agree=agree, **seen[SITES.index(self.clients.writer)])
            differing += [book] * (not agree)
        self.open_book()
        return differing
