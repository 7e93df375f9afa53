"""The operator and the faults: python run.py LAB RECORD [--gap-s S] [--minutes N] EPISODE...

Give it a fresh lab. `adopt` comes first, or after `lost_before_the_copy`. It judges nothing.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import os
import random
import signal
import subprocess
import sys
import tomllib
from pathlib import Path

import asyncpg
import tomli_w
from client import ACCOUNTS, EXTRAS, SCHEMA, Changes
from obstore.store import S3Store
from record import SITES, Record, digest, now, other

HERE = Path(__file__).parent
COMMAND = str(Path(sys.executable).with_name("siteswitch"))
DRIVERS = ("asyncpg", "psycopg")
RECOVERY_S = 90
ERRORS = (OSError, asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.TargetServerAttributeNotMatched)
sleep = asyncio.sleep


class Operator:
    def __init__(self, lab, folder, gap_s):
        self.lab, self.folder, self.writer, self.began = lab, folder, "east", now()
        folder.mkdir(parents=True)
        self.record, self.clients, self.births = Record(folder / "operator.jsonl"), {}, itertools.count()
        self.orders = {"writing": ["east"], "scale": 2, "gap_s": gap_s, "settle": 0, "bypass": 0, "setval": 0}
        self.orders |= {"memo": False, "extras": False, "look_extras": False}
        self.orders["files"] = [f"file-{n}{('', ' é/ü', '+%41')[n % 3]}" for n in range(400)]
        self.orders["old_files"] = [f"legacy-{n}" for n in range(60)]  # Only old code writes these.
        self.order()

    def order(self, **changes):
        self.orders |= changes
        (self.folder / "orders.new").write_text(json.dumps(self.orders))
        (self.folder / "orders.new").replace(self.folder / "orders.json")

    def note(self, event, **facts):
        self.record.add(event, **facts)
        print(f"{now() - self.began:6.1f} {event} {json.dumps(facts)[:420]}", flush=True)

    async def call(self, *words, kill_after_s=None):
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        process = await asyncio.create_subprocess_exec(COMMAND, *map(str, words), **pipes)
        try:
            return (await asyncio.wait_for(process.communicate(), kill_after_s))[0].decode()
        except TimeoutError:
            return '{"outcome": "killed"}'
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()

    async def ask(self, *words, **options):
        text = await self.call("-c", self.lab / "django.toml", *words, "--json", "--yes", **options)
        return json.loads(text or "{}")

    async def command(self, *words, expect=("done",), **options):
        began = now()
        answer = await self.ask(*words, **options)
        shown = {"outcome": answer.get("outcome"), "reason": answer.get("reason")}
        self.note("command", words=words, **shown, expect=expect, t0=began, answer=answer)
        return answer

    async def fault(self, *words):
        self.note("fault", words=words)
        await self.call("lab", *words, "--dir", self.lab)

    async def report(self, stage, operation):
        words = ("report", "--format", "jsonl", "--operation", operation)
        lines = (await self.call("-c", self.lab / "django.toml", *words)).splitlines()
        self.note("report", stage=stage, count=len(lines), lines=[json.loads(line) for line in lines])

    @contextlib.asynccontextmanager
    async def database(self, site, user="wiki"):
        rows = self.info["sites"][site]["stores"]["rows"]
        options = {"user": user, "password": rows["password"], "target_session_attrs": "primary", "timeout": 3}
        connection = await asyncpg.connect(rows["primary"], **options)
        try:
            yield connection
        finally:
            connection.terminate()

    async def alter(self, site, *statements):
        for statement in statements:
            while True:
                try:
                    async with self.database(site) as connection:
                        await connection.execute(f"SET lock_timeout = '2s'; {statement}")
                    break
                except ERRORS as error:
                    self.note("retry", site=site, statement=statement, error=str(error))
                    await sleep(0.5)
        self.note("altered", site=site, statements=statements)

    def nodes(self, site, role):
        return [node["name"] for node in self.info["nodes"] if (node["place"], node["role"]) == (site, role)]

    async def primary(self, site):
        async with self.database(site) as connection:
            host = await connection.fetchval("SELECT host(inet_server_addr())")
        return next(n["name"] for n in self.info["nodes"] if n["role"] == "rows" and f"{host}:" in n["address"])

    def start_clients(self):
        for site, driver in itertools.product(SITES, DRIVERS):
            if (site, driver) not in self.clients:
                rows, name = self.info["sites"][site]["stores"]["rows"], f"{site[0]}{driver[0]}{next(self.births)}"
                variables = {"DATABASE_URL": rows["primary"], "PGPASSWORD": rows["password"]}
                with (self.folder / "clients.log").open("a") as log:
                    words = [sys.executable, HERE / "client.py", self.lab, self.folder, site, name, driver]
                    self.clients[site, driver] = subprocess.Popen(words, env=os.environ | variables, stderr=log)

    def signal(self, number, site, drivers=DRIVERS):
        self.note("fault", words=[number.name, site, *drivers])
        for driver in drivers:
            if process := self.clients.get((site, driver)):
                process.send_signal(number)
                if number == signal.SIGKILL:
                    self.note("exit", code=self.clients.pop((site, driver)).wait())

    async def wait_for(self, test, patience_s):
        """Until the lines that clients write from now on pass the test."""
        places, events, deadline = (
            {p: p.stat().st_size for p in self.folder.glob("[ew]*.jsonl")},
            [],
            now() + patience_s,
        )
        while now() < deadline:
            await sleep(0.3)
            for path in self.folder.glob("[ew]*.jsonl"):
                with path.open("rb") as file:
                    file.seek(places.get(path, 0))
                    text = file.read().rpartition(b"\n")[0]
                places[path] = places.get(path, 0) + len(text) + bool(text)
                for line in text.splitlines():
                    with contextlib.suppress(ValueError):
                        events.append(json.loads(line))
            if test(events):
                return True
        return False

    async def recover(self, sites=SITES):
        def works(events):
            served = {event["site"] for event in events if event["event"] == "look"}
            return served >= set(sites) and any(e["event"] == "end" and e["outcome"] == "acknowledged" for e in events)

        self.note("recovery", t0=now(), recovered=await self.wait_for(works, RECOVERY_S))

    async def settle(self):
        """Stops the writes until `status` says that nothing trails, and has each site read everything."""
        writing, began = self.orders["writing"], now()
        self.order(writing=[])
        await sleep(2)
        while (status := await self.ask("status")).get("at_risk_keys") != 0 and now() < began + RECOVERY_S:
            await sleep(0.5)
        await sleep(1)
        waiting = asyncio.create_task(self.wait_for(lambda es: sum(e["event"] == "settled" for e in es) == 2, 50))
        await sleep(0)
        self.order(settle=self.orders["settle"] + 1)
        await waiting
        conflicts = (await self.ask("conflicts", "list")).get("conflicts")
        self.note("settle", settle=self.orders["settle"], conflicts=conflicts, status=status, writer=self.writer)
        self.order(writing=writing)

    async def prepare(self):
        subprocess.run([sys.executable, HERE.parents[2] / "examples/django_site/on_lab.py", self.lab], check=True)
        for name in ("django", "django-east", "django-west"):
            config = tomllib.loads((path := self.lab / f"{name}.toml").read_text())
            config["adopt"]["tables"] = ["bank_*"]
            path.write_text(tomli_w.dumps(config))
        self.info = json.loads(await self.call("lab", "info", "--json", "--dir", self.lab))
        for site in SITES:
            await self.alter(site, SCHEMA)
        async with self.database("east") as connection, connection.transaction():
            self.record.add("begin", tx="first", site="east", how="plain", by="operator")
            changes = Changes(connection, "first")
            text = "INSERT INTO bank_accounts AS r SELECT n, $1::text, 0 FROM generate_series(0, $2::int) n"
            await changes.write("accounts", text, ACCOUNTS - 1)
            for count in [3] * 100 + [2500]:
                await changes.add_family(count)
            await changes.receipt(0)
            self.record.add("commit", tx="first", numbers=changes.numbers, **changes.facts())
        self.record.add("end", tx="first", outcome="acknowledged", numbers=[])
        blobs = self.info["sites"]["east"]["stores"]["blobs"]
        keys = {"access_key_id": blobs["access_key"], "secret_access_key": blobs["secret_key"]}
        keys |= {"endpoint": blobs["endpoints"][0], "region": blobs["region"]}
        self.bucket = S3Store("uploads", client_options={"allow_http": True}, **keys)
        names = self.orders["files"] + self.orders["old_files"]
        for start in range(0, len(names), 40):
            await asyncio.gather(*map(self.old_put, names[start : start + 40]))
        self.start_clients()
        await self.recover(["east"])

    async def old_put(self, name):
        body, began = random.randbytes(random.randint(16, 20_000)), now()
        headers = {"Content-Type": random.choice(("text/css", "image/png")), "Content-Language": "en"}
        await self.bucket.put_async(name, body, attributes=headers)
        headers = {key.lower(): value for key, value in headers.items()}
        self.record.add("old", t0=began, name=name, digest=digest(body), headers=headers)

    async def old_code(self, names):
        for index, name in enumerate(names):
            if index % 2:
                await self.old_put(name)
            else:
                began = now()
                await self.bucket.delete_async(name)
                self.record.add("old", t0=began, name=name, digest=None)

    async def lost_before_the_copy(self):
        """The manual's way out of a failover during the first copy: rejoin, and switch back."""
        await self.command("adopt", "--observe")
        await self.fault("stall", "rows")
        await sleep(6)
        self.note("moving")
        await asyncio.gather(self.fault("cut", "east", "west"), self.fault("cut", "east", "witness"))
        failover = await self.move("failover", expect=("needs_attention",))
        await self.report("failover", failover["operation"])
        for words in (["unstall", "rows"], ["heal"]):
            await self.fault(*words)
        await sleep(6)  # The new writer's readers fetch old files whose replacements were lost.
        await self.command("rejoin", "--site", "east")
        await self.report("rejoin", failover["operation"])
        await self.move("switch")
        await self.recover(["east"])

    async def adopt(self):
        await self.command("adopt", "--observe")
        await sleep(8)  # The guards fetch some of the files that old code is about to change.
        await self.command("switch", "--to", "west", expect=("refused",))
        await self.old_code(self.orders["old_files"][:30])
        auditor, scribes = self.nodes("west", "auditor")[0], self.nodes("east", "scribe")
        first = self.command("adopt", expect=("done", "killed"), kill_after_s=random.uniform(2, 4))
        await asyncio.gather(first, self.old_code(self.orders["old_files"][30:45]))

        async def harass():
            await sleep(1)
            await self.fault("kill", auditor, scribes[0])
            self.signal(signal.SIGKILL, "east", ["psycopg"])
            await sleep(1)
            self.start_clients()
            await self.fault("start", auditor, scribes[0])

        answer, _ = await asyncio.gather(self.command("adopt", expect=("done", "needs_attention", "refused")), harass())
        if answer.get("outcome") != "done":
            await self.recover(["east"])
            await self.command("adopt")
        self.note("adopted")
        self.order(writing=SITES, bypass=1, setval=0.2)
        await self.recover()

    async def upset(self, verb, seconds, *targets):
        await self.fault(verb, *targets)
        await sleep(seconds)
        await self.fault({"kill": "start", "pause": "resume"}[verb], *targets)
        await self.recover()

    async def nodes_fail(self):
        here, there, pick = self.writer, other(self.writer), random.choice
        for verb in ("pause", "kill"):
            for scribe in self.nodes(here, "scribe"):
                await self.upset(verb, 4, scribe)
            await self.upset(verb, 3, pick(self.nodes(here, "keeper")), pick(self.nodes(there, "keeper")))
            await self.upset(verb, 4, pick(self.nodes(here, "auditor")), *self.nodes(there, "auditor")[:2])

    async def clients_fail(self):
        for site in (self.writer, self.writer, other(self.writer)):
            frozen, killed = random.sample(DRIVERS, 2)
            self.signal(signal.SIGSTOP, site, [frozen])
            await sleep(random.uniform(2, 6))
            self.signal(signal.SIGCONT, site, [frozen])
            await self.recover()
            self.signal(signal.SIGKILL, site, [killed])
            self.start_clients()
            await sleep(2)

    async def primary_fails(self):
        await self.upset("pause", 5, await self.primary(self.writer))
        await self.fault("kill", node := await self.primary(self.writer))
        await self.recover([self.writer])
        await self.fault("start", node)
        await self.recover()

    async def primary_hangs(self):
        """For longer than Patroni's lease, so that it wakes beside its successor."""
        await self.upset("pause", 28, await self.primary(self.writer))

    async def standby_primary_fails(self):
        await self.upset("kill", 25, await self.primary(other(self.writer)))

    async def move(self, verb, **options):
        self.note("moving")
        answer = await self.command(verb, "--to", other(self.writer), **options)
        self.writer = answer.get("writer") or self.writer
        self.note("moved", writer=self.writer)
        return answer

    async def switch(self):
        """A client sleeps through it, with its transactions open."""
        deadline = now() + RECOVERY_S
        while now() < deadline and not (await self.ask("status"))["sites"][other(self.writer)]["ready"]:
            await sleep(1)
        old = self.writer
        self.signal(signal.SIGSTOP, old, ["psycopg"])
        moving = asyncio.create_task(self.move("switch", expect=("done", "aborted")))
        await asyncio.wait([moving], timeout=10)
        self.signal(signal.SIGCONT, old, ["psycopg"])
        if (await moving).get("outcome") != "done":
            await self.move("switch")
        await self.recover()

    def widening(self):
        scale = self.orders["scale"] + 2
        columns = ("accounts ALTER balance", "receipts ALTER amount")
        return scale, [f"ALTER TABLE bank_{column} TYPE numeric({scale + 8},{scale})" for column in columns]

    async def by_the_manual(self, statements, **orders):
        self.note("changing")
        await self.alter(self.writer, *statements)
        self.order(**orders)
        await sleep(4)
        await self.move("switch", expect=("refused",))
        await self.alter(other(self.writer), *statements)
        await sleep(3)
        await self.command("adopt")
        self.note("changed")

    async def widen(self):
        scale, statements = self.widening()
        await self.by_the_manual(statements, scale=scale)
        await self.recover()

    async def columns(self):
        statements = ["ALTER TABLE bank_accounts ADD memo text", "ALTER TABLE bank_accounts DROP legacy", EXTRAS]
        statements += ["ALTER TABLE bank_receipts ADD grade int DEFAULT (random() * 1e9)::int"]
        await self.by_the_manual(statements, memo=True, extras=True)
        self.order(look_extras=True)
        await self.recover()

    async def lose_writer(self, how, lag_s, before=None, after=None):
        old = self.writer
        for store in ("rows", "blobs"):
            await self.fault("stall", store)
        await sleep(lag_s)
        if before:
            await before()
        self.note("moving")
        if how == "cut":
            await asyncio.gather(self.fault("cut", old, other(old)), self.fault("cut", old, "witness"))
        else:
            await self.fault(how, old)
            self.signal(signal.SIGKILL if how == "kill" else signal.SIGSTOP, old)
        failover = await self.move("failover", expect=("needs_attention",) if before else ("done",))
        await self.report("failover", failover["operation"])
        for store in ("rows", "blobs"):
            await self.fault("unstall", store)
        if after:
            await after()
        await self.recover([self.writer])
        await sleep(4)
        await self.fault(*{"cut": ["heal"], "kill": ["start", old], "pause": ["resume", old]}[how])
        self.signal(signal.SIGCONT, old)
        self.start_clients()
        for last in (False, False, True):  # The runbook lets every command be run again.
            expect = ("done",) if last else ("done", "refused", "needs_attention")
            if (await self.command("rejoin", "--site", old, expect=expect)).get("outcome") == "done":
                break
            await sleep(8)
        await self.report("rejoin", failover["operation"])
        await self.recover()

    async def killed(self):
        await self.lose_writer("kill", 20)

    async def frozen(self):
        await self.lose_writer("pause", 6)

    async def cut(self):
        await self.lose_writer("cut", 6)

    async def half_widened(self):
        """The writer is lost between the manual's first two steps."""
        scale, statements = self.widening()

        async def before():
            await self.alter(self.writer, *statements)
            self.order(scale=scale)
            await sleep(3)

        async def after():
            await sleep(4)
            await self.alter(self.writer, *statements)

        await self.lose_writer("cut", 1, before, after)
        await self.command("adopt")

    async def run(self, episodes, minutes):
        try:
            async with asyncio.timeout(minutes * 60):
                await self.prepare()
                for episode in episodes:
                    self.note("episode", name=episode)
                    await getattr(self, episode)()
                self.note("finished")
        finally:
            for site in SITES:
                self.signal(signal.SIGKILL, site)


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("lab", type=Path)
    parser.add_argument("record", type=Path)
    parser.add_argument("episodes", nargs="+")
    parser.add_argument("--gap-s", type=float, default=0.15, help="each client task's mean rest")
    parser.add_argument("--minutes", type=float, default=30)
    options = parser.parse_args()
    operator = Operator(options.lab.resolve(), options.record.resolve(), options.gap_s)
    asyncio.run(operator.run(options.episodes, options.minutes))
