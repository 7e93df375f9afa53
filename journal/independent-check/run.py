"""Breaks a running lab under load, operates it by the runbook, and keeps the record.

python run.py RECORD --lab DIR --seed 1 --minutes 10 [--only EPISODE,...]
python run.py RECORD --config FILE --east URL,... --west URL,... --minutes 10    # someone else breaks it
"""

import argparse
import asyncio
import contextlib
import json
import os
import random
import re
import signal
import sys
from functools import partial
from pathlib import Path

import aiohttp
from clients import SITES, Clients, Record, digest, other
from gauges import Gauges
from tellers import ADOPT, DATABASE_ERRORS, Tellers
from uploads import ADOPT as BUCKET
from uploads import Uploads, bucket

COMMAND = str(Path(sys.executable).with_name("siteswitch"))
STORES = ("rows", "content", "blobs", "cache")
STALLS = (["rows"], ["rows", "blobs"], ["content", "blobs"], STORES[:3])
FLOOD = 3000
# These destroy a site's only copy once the other has had a moment to catch up, or time a single store's lag.
UNLAGGED = ("disk", "writers_rows", "writers_rows_wiped", "body_store_lost", "gauges", "abort", "standby_catches_up")
NOTICED_S = 10  # The manual gives a verdict 2 s of age, and a store that hangs about 7 s.


class StuckError(Exception):
    """The runbook did not bring the site back."""


async def execute(arguments, limit_s):
    process = await asyncio.create_subprocess_exec(
        COMMAND, *map(str, arguments), stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.PIPE
    )
    try:
        output, errors = await asyncio.wait_for(process.communicate(), limit_s)
    except TimeoutError:
        process.kill()
        await process.wait()
        return None, "", ""
    return process.returncode, output.decode(), errors.decode()


async def describe(folder):
    return json.loads((await execute(["lab", "info", "--json", "--dir", folder], 60))[1])


class Operator:
    """What the runbook says to do, through the `siteswitch` command alone."""

    def __init__(self, record, clients, config):
        self.record, self.clients, self.config = record, clients, config
        self.reported, self.unsettled = set(), set()
        self.burnt, self.went_back, self.lost_bodies = None, False, False
        self.tellers, self.uploads, self.unadopted = None, None, False
        self.created = False  # Whether tables were created anew, and have yet to be adopted.

    def say(self, *words):
        print(f"{self.record.now():7.1f}", *words, flush=True)

    async def command(self, *words, kill_after_s=None, **marks):
        began = self.record.now()
        code, output, _ = await execute(["-c", self.config, *words, "--json", "--yes"], kill_after_s or 420)
        answer = json.loads(output) if output.strip() else {}
        kept = {name: value for name, value in answer.items() if name not in ("operations", "steps")}
        killed = code is None and kill_after_s is not None
        self.record.add("command", t0=began, words=words, code=code, killed=killed, answer=kept, **marks)
        if words[0] in ("switch", "failover", "rejoin", "reconcile", "audit", "adopt", "abort"):
            self.say(
                *words,
                "->",
                code,
                answer.get("epoch"),
                answer.get("counts"),
                str(answer.get("problems") or answer.get("reason"))[:170],
            )
        return answer

    async def lines(self, name):
        code, output, _ = await execute(["-c", self.config, "report", "--operation", name, "--format", "jsonl"], 120)
        return [json.loads(line) for line in output.split("\n") if line] if code in (0, 5) else None

    async def fetch_reports(self, again=False):
        for operation in (await self.command("history")).get("operations", []):
            name = operation["operation"]
            if (
                operation["type"] != "failover"
                or operation["dry_run"]
                or operation["outcome"] not in ("done", "needs_attention")
            ):
                continue
            if name in self.reported and not (again and name in self.unsettled):
                continue
            if self.lost_bodies and name not in self.reported:
                operation = await self.once_verified(operation)
            if (lines := await self.lines(name)) is not None:
                self.record.add("report", operation=operation, lines=lines)
                self.reported.add(name)
                self.unsettled.add(name)
                if "awaited" in operation:
                    await self.look_for_removed(operation, lines)

    async def look_for_removed(self, operation, lines):
        """Only those who removed files know which."""

    async def once_verified(self, operation):
        """What a store has lost by itself is in a report only once its stores are verified, which may take a minute."""
        began, name = self.record.now(), operation["operation"]
        while not operation["stores_verified"] and self.record.now() - began < 60:
            await asyncio.sleep(0.5)
            operations = (await self.command("history")).get("operations", [])
            operation = next((found for found in operations if found["operation"] == name), operation)
        return operation | {"awaited": True}

    async def failover(self, site, *options, kill_after_s=None):
        answer = await self.command("failover", "--to", site, *options, kill_after_s=kill_after_s)
        for _ in range(5):
            if answer.get("outcome") in ("done", "needs_attention"):
                break
            await asyncio.sleep(3)
            answer = await self.command("failover", "--to", site, *options)
        else:
            return False
        await self.fetch_reports()
        if self.tellers:
            await self.tellers.look(site, self.tellers.books[-1])
            await self.uploads.read_back(site, 40)
        keys = [key for key in self.clients.touched if "/once-" in key or "/held-" in key]
        await self.clients.sweep([site], keys, 3, "read_back")
        return True

    async def adopt_if_lost(self):
        """If a site's database is lost, the manual says to rejoin it, create the tables there, and adopt."""
        for bank in self.tellers.banks.values() if self.tellers else ():
            self.tellers.adopted = False
            self.created |= await bank.create_tables()
            self.tellers.adopted, self.unadopted = not self.created, self.unadopted or self.created
        if needed := self.unadopted:
            await self.uploads.make_bucket()
            answer = await self.command("adopt")
            self.unadopted, advice = answer.get("outcome") != "done", str(answer.get("problems"))
            self.created &= self.unadopted
            self.tellers.adopted = not self.created
            if "`reconcile`" in advice:
                return False
            if "switch" in advice:
                await self.command("switch", "--to", other(self.clients.writer))
        return needed

    async def recover(self):
        """With every fault ended: rejoin and reconcile until all is well. Then stop writing, and compare the sites."""
        began = nudged = self.record.now()
        while True:
            status = await self.command("status")
            states = {site: facts["state"] for site, facts in status.get("sites", {}).items()}
            flowing = self.record.now() - self.clients.last_ack < 1.5
            if self.record.now() - began > 300:
                self.record.add("stuck", status=status)
                raise StuckError(json.dumps(status))
            if not flowing and self.record.now() - max(nudged, self.clients.last_ack) > 60:
                self.record.add("needed_a_failover", status=status)
                await self.command("failover", "--to", other(self.clients.writer))
                nudged = self.record.now()
            elif not flowing or status.get("operation") or "writer" not in states.values():
                pass
            elif behind := [site for site, state in states.items() if state in ("fenced", "rejoining")]:
                await self.fetch_reports()
                await self.command("rejoin", "--site", behind[0])
            elif await self.adopt_if_lost():
                pass
            elif status["open_findings"]:
                answer = await self.command("reconcile", *["--give-up-on", self.burnt] * bool(self.burnt))
                if answer.get("outcome") == "needs_attention":
                    await self.note_open_findings()
                if self.went_back and answer.get("outcome") == "needs_attention" and await self.has_caught_up():
                    self.burnt = other(self.clients.writer)
            elif "standby" in states.values() and status["at_risk_keys"] is not None:
                break
            await asyncio.sleep(1)
        self.clients.holding, self.burnt, self.went_back, self.lost_bodies = False, None, False, False
        await self.fetch_reports(again=True)
        self.unsettled.clear()
        await self.until_ready()
        await self.compare(self.clients.touched)

    async def note_open_findings(self):
        """For whoever has to find out why. No rule reads them."""
        for name in ("damage", *self.unsettled):
            lines = [line for line in await self.lines(name) or () if line["state"] == "open"]
            self.record.add("left_open", operation=name, lines=lines)

    async def until_ready(self):
        began = self.record.now()
        while self.record.now() - began < 120:
            sites = (await self.command("status")).get("sites", {})
            if sites and all(site["ready"] for site in sites.values()):
                break
            await asyncio.sleep(1)
        self.record.add("mended", t0=began, sites=sites)

    async def has_caught_up(self):
        stores = [
            s for site in (await self.command("status")).get("sites", {}).values() for s in site["stores"].values()
        ]
        return stores and all(store["behind_seconds"] is not None and store["behind_seconds"] < 2 for store in stores)

    async def compare(self, keys, books=slice(-1, None)):
        async with self.clients.quiet():
            await self.command("conflicts", "list")
            left = await self.clients.sweep(SITES, set(keys), 120, "checkpoint")
            self.record.add("damage", lines=await self.lines("damage") or [])
            self.say("compared", len(keys), "keys;", len(left), "unclear", left[:3])
            self.clients.touched = set(left)
            if self.tellers and (differing := await self.tellers.compare(self.tellers.books[books])):
                self.say("the tables differ in", differing)
        await asyncio.sleep(1.5)

    async def finish(self):
        """Nothing is wrong by now, so the product's own audits must find nothing. Then some conflicts are settled."""
        await self.compare(self.clients.every_key, books=slice(None))
        await self.clients.close_load()
        if self.tellers:
            await self.uploads.read_back(self.clients.writer, 2000)
            await self.resolve_rows()
            await self.command("adopt", healthy=True)
        if name := (audit := await self.command("audit")).get("operation"):
            self.record.add("audit", operation=audit, lines=await self.lines(name))
        conflicts = (await self.command("conflicts", "list")).get("conflicts", [])
        ours = {f"{found['kind']}/{found['key']}": found for found in conflicts}
        ours = [item for item in ours.items() if item[0] in self.clients.every_key]
        for index, (key, found) in enumerate(random.Random(0).sample(ours, min(len(ours), 16))):
            await self.resolve(key, found, ("stranded", "stranded", "current")[index % 3])

    async def resolve(self, key, found, keep):
        async def shown():
            seen, data = await self.clients.call(self.clients.writer, "GET", key, {"Accept": "application/json"})
            page = seen["status"] == 200 and key.startswith("page/")
            body = json.loads(data)["text"].encode() if page else data
            return {"status": seen["status"], "digest": digest(body) if seen["status"] == 200 else None}

        names = found["kind"], found["key"], "--version", found["version"]
        before, show = await shown(), await self.command("conflicts", "show", *names)
        answer = await self.command("conflicts", "resolve", *names, "--keep", keep)
        facts = {"before": before, "after": await shown(), "stranded": show.get("stranded", {}).get("sha256")}
        self.record.add("resolved", conflict=found, keep=keep, outcome=answer.get("outcome"), **facts)

    async def resolve_rows(self):
        async def shown(site, row):
            rows = (await self.tellers.look(site, row.partition("/")[0], only=row))["rows"]
            return "unavailable" if rows is None else rows.get(row)

        conflicts, writer = (await self.command("conflicts", "list")).get("conflicts", []), self.clients.writer
        for table in ("accounts", "notes", "receipts"):  # Parents first.
            rows = list({found["key"]: found for found in conflicts if found["kind"] == f"table:bank_{table}"}.values())
            for index, found in enumerate(random.Random(0).sample(rows, min(len(rows), 6))):
                names, row = (found["kind"], found["key"], "--version", found["version"]), found["key"]
                keep, before = ("stranded", "stranded", "current")[index % 3], await shown(writer, row)
                text = (await self.command("conflicts", "show", *names)).get("stranded", {}).get("text") or ""
                stranded = [int(n) for name in ("stamp", "value") for n in re.findall(rf'"{name}": ?"?(-?\d+)', text)]
                answer = await self.command("conflicts", "resolve", *names, "--keep", keep)
                facts = {"before": before, "after": await shown(writer, row), "stranded": stranded}
                for _ in range(50):
                    if (lasting := await shown(other(writer), row)) == facts["after"]:
                        break
                    await asyncio.sleep(0.2)
                facts |= {"lasting": lasting, "outcome": answer.get("outcome"), "reason": answer.get("reason")}
                self.record.add("row_resolved", conflict=found, keep=keep, **facts)

    async def answers(self, site):
        try:
            for url in self.clients.urls[site]:
                async with self.clients.session.get(f"{url}/readable"):
                    pass
        except (aiohttp.ClientError, TimeoutError):
            return False
        return True

    async def watch(self):
        """Waits a while for an outside fault. Fails over if only the writer is gone, and recovers on its return."""
        for _ in range(10):
            await asyncio.sleep(1)
            if gone := [site for site in SITES if not await self.answers(site)]:
                break
        else:
            return
        self.clients.holding = True
        await asyncio.sleep(8)
        gone = [site for site in SITES if not await self.answers(site)]
        self.say("gone:", gone)
        self.record.add("fault", words=["outside", *gone], t0=self.record.now())
        if gone == [self.clients.writer]:
            await self.failover(other(self.clients.writer))
        while not all([await self.answers(site) for site in SITES]):
            await asyncio.sleep(1)
        await self.recover()


class Breaker(Operator):
    """The episodes. Each starts from a healthy lab, and `mend` ends whatever it left in force."""

    def __init__(self, record, clients, folder, info, seed, tables):
        super().__init__(record, clients, info["config"])
        self.folder, self.nodes, self.random = folder, info["nodes"], random.Random(seed)
        self.places = sorted({node["place"] for node in self.nodes})
        self.replicated = any(node["role"] == "etcd" for node in self.nodes)
        self.undo, self.removed = [], set()
        self.shards = len(self.named("east", "rows")) // 2
        self.tellers = Tellers(clients, info, seed) if tables else None
        self.config = self.tellers.config if tables else self.config
        self.uploads = Uploads(clients, self.tellers.banks, info, seed) if tables else None
        self.gauges = Gauges(clients, info, seed)
        self.buckets = {site: bucket(info["sites"][site]["stores"]["blobs"]) for site in SITES}

    async def lab(self, *words, undo=None):
        began = self.record.now()
        if undo and undo not in self.undo:
            self.undo.append(undo)
        code, _, errors = await execute(["lab", *words, "--dir", self.folder], 300)
        if self.tellers:
            self.tellers.follow(*words)
        self.record.add("fault", t0=began, words=words, code=code)
        self.say("lab", *words, f"FAILED {errors[-300:]}" if code != 0 else "")

    async def mend(self):
        undo, self.undo = self.undo, []
        self.random.shuffle(undo)
        for words in sorted(undo, key=lambda words: words[0] == "start"):
            await self.lab(*words)

    async def wait(self, least, most):
        await asyncio.sleep(self.random.uniform(least, most))

    def node(self, places=None, roles=None):
        chosen = [n for n in self.nodes if n["place"] in (places or self.places) and (not roles or n["role"] in roles)]
        role = self.random.choice(sorted({node["role"] for node in chosen}))
        return self.random.choice([node["name"] for node in chosen if node["role"] == role])

    def named(self, place, *roles):
        return [node["name"] for node in self.nodes if node["place"] == place and node["role"] in roles]

    def primary(self, site):
        """Some shard's first database. Unless Patroni runs them, that is its primary."""
        return f"{site}-rows-{2 * self.random.randrange(self.shards) if self.shards > 1 else 0}"

    def maybe_killed(self):
        return self.random.uniform(0.4, 1.8) if self.random.random() < 0.3 else None

    async def stop(self, how, *targets):
        await self.lab(how, *targets, undo=("resume" if how == "pause" else "start", *targets))

    async def cut(self, one, another, one_way=False):
        await self.lab("cut", one, another, *["--one-way"] * one_way, undo=("heal",))

    async def trail(self):
        for store in self.random.sample(STORES, self.random.randint(1, 3)):
            if self.random.random() < 0.6:
                await self.lab("stall", store, undo=("unstall", store))
            else:
                await self.lab("lag", store, self.random.choice((0.5, 2, 8)), undo=("lag", store, 0))

    async def batch(self):
        if self.tellers:
            await self.tellers.batch()

    async def small_fault(self):
        pick, kind = self.random, self.random.choice(("kill", "kill", "pause", "pause", "cut", "cut", "clock", "link"))
        if kind == "cut":
            await self.cut(*pick.sample(self.places, 2), pick.random() < 0.5)
        elif kind == "clock":
            place = pick.choice(self.places)
            offset = pick.choice((-7300, -300, 300, 7300))
            await self.lab("clock", place, f"--offset-s={offset}", undo=("clock", place, "--offset-s=0"))
        elif kind == "link":
            normal = ("link", "--rtt-ms", 80, "--jitter-ms", 0, "--mbit", 1000)
            await self.lab("link", "--rtt-ms", 300, "--jitter-ms", 150, "--mbit", 30, undo=normal)
        else:
            await self.stop(kind, self.node())

    async def lose(self, site):
        """Takes a site away, and returns the options that a truthful operator may then give."""
        how = self.random.choice(("kill", "pause", "cut", "mute", "deaf", "apart", "nothing"))
        if "witness" not in self.places:
            await self.stop("kill", site)
            return ["--confirm-down", site]
        if how in ("kill", "pause"):
            await self.stop(how, site)
        elif how == "apart":
            await self.cut(site, other(site))
        elif how != "nothing":
            for place in (other(site), "witness"):
                await self.cut(*((place, site) if how == "deaf" else (site, place)), how != "cut")
        return []

    async def switch(self, **marks):
        limits = ["--drain-timeout-s", 8, "--max-pause-s", self.random.choice((2, 10, 60))]
        target = other(self.clients.writer)
        await self.command("switch", "--to", target, *map(str, limits), kill_after_s=self.maybe_killed(), **marks)

    async def episode_switches(self):
        target, epoch = other(self.clients.writer), (await self.command("status")).get("epoch", 0)
        for move in ("switch", "failover"):
            await self.command(move, "--to", target, "--dry-run", changes_nothing=True)
            await self.command(move, "--to", target, "--expect-epoch", str(epoch + 7), changes_nothing=True)
        await self.wait(0.5, 1)
        if self.random.random() < 0.6:
            await self.trail()
        for _ in range(3):
            await self.wait(1, 3)
            await self.switch(links_and_nodes_whole=True)

    async def episode_broken_switch(self):
        async def strike():
            await self.wait(0, 1.5)
            await self.small_fault()
            await self.wait(2, 8)
            await self.mend()

        for _ in range(2):
            await asyncio.gather(self.switch(), strike())
            await self.wait(1, 4)

    async def episode_failover(self):
        old = self.clients.writer
        await self.trail()
        await asyncio.gather(self.wait(2, 7), self.batch())
        self.clients.holding = True
        options = await self.lose(old)
        await self.wait(0, 4)
        await self.failover(other(old), *options, kill_after_s=self.maybe_killed())
        await self.wait(1, 4)
        if self.random.random() < 0.5:
            await self.mend()
            await self.wait(0, 3)
            await asyncio.gather(self.command("rejoin", "--site", old, kill_after_s=2), self.small_fault())
            await self.wait(1, 4)

    async def episode_switch_then_failover(self):
        await self.switch()
        await self.wait(0.3, 1)
        await self.episode_failover()

    async def episode_two_failovers(self):
        old = self.clients.writer
        await self.trail()
        await self.wait(2, 5)
        self.clients.holding = True
        await self.failover(other(old), *await self.lose(old))
        await self.mend()
        await self.trail()
        await self.wait(1, 5)
        await self.failover(old, *await self.lose(other(old)))

    async def episode_nodes(self):
        for _ in range(3):
            await self.small_fault()
            await self.wait(0, 4)
        await self.wait(2, 5)

    async def episode_readers_fail(self):
        """A web process is killed, frozen or cut off, or several of those. Each delete is read back at each process."""
        for hows in self.random.sample((["kill"], ["pause"], ["pause", "cut"], ["cut", "kill"], ["pause", "kill"]), 4):
            site = self.random.choice(SITES)
            name = self.random.choice(self.named(site, "web"))
            for how in hows:
                await (
                    self.cut(site, other(site), self.random.random() < 0.5) if how == "cut" else self.stop(how, name)
                )
                await self.wait(0, 1.5)
            await self.wait(0, 4)
            await self.mend()
            await self.wait(1, 3)

    async def episode_disk(self):
        """A node comes back empty or old. If it has the only copy of something, the standby catches up first."""
        name = self.node(roles=("keeper", "scribe", "auditor", "controller", "rows", "content", "blobs", "cache"))
        await self.lose_disk(name)

    async def episode_keeper_disk(self):
        await self.lose_disk(self.node(roles=("keeper",)))
        await self.wait(0, 3)
        await self.switch()

    async def episode_writers_rows(self):
        await self.lose_disk(self.primary(self.clients.writer))

    async def episode_writers_rows_wiped(self):
        await self.lose_disk(self.primary(self.clients.writer), old_share=0)
        self.read_old_keys_too()

    async def lose_disk(self, name, old_share=0.6):
        place, role, _ = name.split("-")
        if old := self.random.random() < old_share:
            await self.lab("snapshot", name)
        await self.wait(3, 6)
        if not self.replicated and place == self.clients.writer and role in ("rows", "blobs"):
            await self.compare(self.clients.touched)
            async with self.clients.quiet():
                await asyncio.sleep(4)
                await self.stop("kill", name)
        await (self.lab("restore", name) if old else self.stop("wipe", name))
        await self.wait(2, 5)

    async def episode_old_database_takes_over(self):
        await self.episode_old_standby_takes_over(roles=("rows",))

    async def episode_old_standby_takes_over(self, roles=("rows", "rows", "blobs", "cache")):
        """One of the standby's stores goes back in time, and the writer is lost before that can be made up for."""
        old = self.clients.writer
        name = f"{other(old)}-{self.random.choice(roles)}-0"
        name = self.primary(other(old)) if "rows" in name else name
        await self.lab("snapshot", name)
        await self.wait(3, 6)
        self.clients.holding = True
        options, _ = await asyncio.gather(self.lose(old), self.lab("restore", name))
        await self.failover(other(old), *options)

    async def episode_writer_goes_back(self):
        """The writer's database loses its last seconds. No auditor runs, and the web processes die with it."""
        site = self.clients.writer
        name = self.random.choice(self.named(site, "rows")) if self.replicated else self.primary(site)
        self.clients.holding = self.went_back = True
        await self.stop("kill", *(auditors := self.named(site, "auditor")))
        if stalled := self.random.random() < 0.4:
            await self.lab("stall", "rows", undo=("unstall", "rows"))
        began = self.record.now()
        await self.lab("snapshot", name)
        await self.wait(0.2, 2)
        dying = self.named(site, "web", *["scribe"] * (self.random.random() < 0.6))
        await self.lab("kill", name, *dying, undo=("start", *dying))
        await self.lab("restore", name)
        if not self.replicated:  # There, the synchronous replica has every write.
            self.record.add("went_back", t0=began, site=site)
        if not stalled and self.random.random() < 0.7:  # They catch up, short of the writes whose fate is untold.
            await self.lab("start", *auditors)
            await self.wait(2, 4)
        await self.wait(0, 6)

    async def files_at(self, site):
        return {found["path"] for found in await self.buckets[site].list("v1/media").collect_async()}

    async def shared_files(self):
        return await self.files_at(SITES[0]) & await self.files_at(SITES[1])

    async def remove_files(self, site, shared):
        """Takes a third of the files that both sites had out of one site's bucket, and leaves all else there."""
        names = self.random.sample(sorted(shared), len(shared) // 3)
        self.lost_bodies = True
        for start in range(0, len(names), 50):  # Garage takes over 30 s to remove 1,000 in one request.
            await asyncio.gather(*map(self.buckets[site].delete_async, names[start : start + 50]))
        self.record.add("fault", t0=self.record.now(), words=("remove", f"{site}-blobs-0"))
        self.say("removed", len(names), "files at", site)
        return names

    def read_old_keys_too(self):
        keys = sorted(self.clients.every_key)
        self.clients.touched.update(self.random.sample(keys, min(len(keys), FLOOD)))

    async def episode_files_vanish(self):
        """They must come back with no command, though few of them are read."""
        site = self.random.choice(SITES)
        left = names = {name for name in await self.remove_files(site, await self.shared_files()) if "/once" in name}
        began = self.record.now()
        while left and self.record.now() - began < 120:
            await asyncio.sleep(3)
            current = {"{}-{}".format(*version) for version in self.clients.versions.values()}
            left = (left & await self.files_at(other(site))) - await self.files_at(site)
            left = {name for name in left if name.rpartition(".")[2] in current}  # Not a conflict's body.
        self.record.add("vanished", t0=began, site=site, files=len(names), left=sorted(left))
        self.read_old_keys_too()

    async def episode_files_vanish_with_the_writer(self):
        old = self.clients.writer
        self.clients.holding = True
        shared = await self.shared_files()  # Once the old site is lost, its bucket may not answer.
        options = await self.lose(old)
        self.removed = set(await self.remove_files(other(old), shared))
        self.read_old_keys_too()
        await self.failover(other(old), *options)

    async def look_for_removed(self, operation, lines):
        """The report has just been read, and nothing read back. Which of the removed files are still away?"""
        if self.removed:
            away = sorted(self.removed - await self.files_at(operation["writer"]))
            self.record.add("verified", operation=operation, lines=lines, away=away, damage=await self.lines("damage"))
            self.removed = set()

    async def episode_readiness(self):
        """Something that a site cannot do without stops. With several shards, the others must go on."""
        writer = self.clients.writer
        first = other(writer), self.random.choice(("blobs", "content", "scribe", "web"))
        for site, role in (first, (self.random.choice(SITES), "rows")):
            names, cell = self.named(site, role), self.random.randrange(self.shards)
            names = names[2 * cell : 2 * cell + 2] if role == "rows" else names
            await self.stop(self.random.choice(("kill", "pause")), *names)
            await asyncio.sleep(NOTICED_S)
            began, facts = self.record.now(), {"site": site, "role": role, "cell": cell, "writes": site == writer}
            facts["cells"] = [await self.gauges.health(site, f"readable?cell={n}") for n in range(self.shards)]
            facts["status"] = (await self.command("status")).get("sites", {}).get(site)
            facts["check"] = (await self.command("check")).get("outcome")
            if site != writer:
                facts["switch"] = (await self.command("switch", "--to", site, "--drain-timeout-s", "8")).get("outcome")
            await asyncio.sleep(3)
            self.record.add("crippled", t0=began, **facts)
            await self.mend()
            await self.until_ready()

    async def episode_body_store_lost(self):
        """All of a store's nodes go back together, or are wiped in quick turn. The other site has every body."""
        site, role = self.random.choice(SITES), self.random.choice(("blobs", "blobs", "content"))
        names = self.named(site, role)
        if old := role == "content" or self.random.random() < 0.3:
            await self.lab("snapshot", *names)
        await self.wait(3, 6)
        async with self.clients.quiet() if site == self.clients.writer else contextlib.nullcontext():
            await asyncio.sleep(4)
            if old:
                await self.lab("restore", *names)
            for name in names * (not old):
                await self.lab("wipe", name)
                await self.lab("start", name)
        self.read_old_keys_too()

    async def strike(self, how, name, pids):
        """As `lab kill` or `lab pause`, without the second that the command takes to start."""
        self.undo.append(("resume" if how == "pause" else "start", name))
        os.kill(pids[name], signal.SIGSTOP if how == "pause" else signal.SIGKILL)
        self.record.add("fault", t0=self.record.now(), words=(how, name))
        self.say(how, name)

    async def end(self, name):
        for words in [words for words in self.undo if words[1:] == (name,)]:
            self.undo.remove(words)
            await self.lab(*words)

    async def harassed(self, work, sites, roles=("auditor", "auditor", "controller"), once=lambda: True, gap_s=1):
        """Kills and freezes nodes while it runs. A frozen auditor may wake only after it has ended."""
        pids = {node["name"]: node["pid"] for node in (await describe(self.folder))["nodes"]}
        task, struck = asyncio.create_task(work), set()

        async def strike_one(name):
            await self.strike(how := self.random.choice(("kill", "pause")), name, pids)
            if how == "pause" and "auditor" in name and self.random.random() < 0.5:
                await asyncio.wait([task], timeout=40)
            await self.wait(0, 3)
            await self.end(name)

        while not once() and not task.done():
            await asyncio.sleep(0.02)
        async with asyncio.TaskGroup() as group:
            for _ in range(8):
                if (await asyncio.wait([task], timeout=self.random.expovariate(1 / gap_s)))[0]:
                    break
                name = self.node(sites, [self.random.choice(roles)])
                if name not in struck:
                    struck.add(name)
                    group.create_task(strike_one(name))
        return await task

    async def episode_harassed_give_up(self):
        await self.episode_harassed_repair(burnt_share=1, stalls=(["content", "blobs"],))

    async def episode_harassed_repair(self, burnt_share=0.25, stalls=STALLS):
        """Thousands of keys are at risk, and auditors and controllers fail during the report and the repair."""
        old, new = self.clients.writer, other(self.clients.writer)
        for store in self.random.choice(stalls):
            await self.lab("stall", store, undo=("unstall", store))
        await asyncio.gather(self.clients.flood(FLOOD), self.batch(), self.batch())
        self.clients.holding = True
        await self.stop("kill", old)
        failover = self.failover(new, *["--confirm-down", old] * ("witness" not in self.places))
        await self.harassed(failover, [new], once=lambda: self.clients.writer == new, gap_s=0.15)
        if self.random.random() < burnt_share:
            self.burnt = old
            await self.lab("wipe", old)
            await self.harassed(self.command("reconcile", "--give-up-on", old), [new], gap_s=0.6)
        await self.mend()
        await self.harassed(self.command("rejoin", "--site", old, kill_after_s=self.maybe_killed()), [new, old])
        await self.harassed(self.command("reconcile"), [new])

    async def episode_backlog(self):
        """The standby works off a backlog while its stores and auditors fail, and takes over part of the way."""
        old, new = self.clients.writer, other(self.clients.writer)
        await self.stop("kill", *self.named(new, "auditor"))
        await self.lab("stall", "content", undo=("unstall", "content"))
        await asyncio.gather(self.clients.flood(FLOOD), self.batch())
        await self.mend()
        await self.stop("pause", store := self.node([new], ("blobs", "content", "cache")))
        await self.harassed(self.wait(0, 6), [new], ("auditor",))
        await self.end(store)
        self.clients.holding = True
        if self.random.random() < 0.5:
            await self.failover(new, *await self.lose(old))
        elif (await self.command("switch", "--to", new, "--drain-timeout-s", "90")).get("outcome") == "done":
            await self.clients.sweep([new], [key for key in self.clients.touched if "/once-" in key], 3, "switched")

    async def episode_standby_catches_up(self):
        """Rows arrive in no order, and before their evictions. The standby has cached "no such file"."""
        standby, before = other(self.clients.writer), set(self.clients.lists)
        for store in ("rows", "cache"):
            await self.lab("stall", store, undo=("unstall", store))
        for _ in range(4):
            await asyncio.gather(self.clients.flood(200), self.wait(1, 3))
        pages, room = sorted(self.clients.lists.keys() - before), asyncio.Semaphore(16)

        async def read(page):
            async with room:
                return (await self.clients.read_with_files(standby, page))["status"]

        await asyncio.gather(*(self.clients.read(standby, file) for file in {self.clients.lists[p] for p in pages}))
        await self.end("rows")
        until = self.record.now() + 8
        while pages and self.record.now() < until:
            pages = [
                p for p, status in zip(pages, await asyncio.gather(*map(read, pages)), strict=True) if status != 200
            ]

    async def strand(self, stores):
        """Stalls those stores under a burst of writes, so that the standby's auditors are left waiting for answers."""
        for store in stores:
            await self.lab("stall", store, undo=("unstall", store))
        await self.batch()
        await asyncio.gather(self.clients.flood(400), self.wait(0, 7))
        self.clients.holding = True

    async def fail_over_quickly(self, site):
        """The old site stays up, and nothing is read back, so calls that began before this outlive it."""
        if (await self.command("failover", "--to", site)).get("outcome") == "done":
            await self.fetch_reports()

    async def rejoin_for(self, site, seconds):
        """Returns the rejoin when it has ended, or after that long: it may need what is being held."""
        await asyncio.wait([rejoin := asyncio.create_task(self.command("rejoin", "--site", site))], timeout=seconds)
        return rejoin

    async def episode_stalled_across(self):
        """A store's link is stalled from before a failover until some way into the rejoin, or past its end."""
        old = self.clients.writer
        await self.strand(self.random.choice((*[["rows"]] * 4, ["rows", "blobs"], ["content", "blobs"], STORES)))
        await self.fail_over_quickly(other(old))
        rejoin = await self.rejoin_for(old, self.random.choice((0, 1, 2, 2, 3, 3, 4, 15)))
        await self.mend()
        await rejoin

    async def episode_frozen_across(self):
        """Nodes freeze with calls under way, and wake after a failover, a rejoin and perhaps the switch back."""
        old, new = self.clients.writer, other(self.clients.writer)
        await self.strand(stalled := self.random.choice((["rows"], ["rows"], ["rows", "blobs"], STORES[:3])))
        frozen = {self.node([new], ["auditor"]), self.node([old], ["auditor", "controller", "scribe", "web"])}
        if self.replicated:
            frozen.add(self.node([new], ["controller"]))
        await self.stop("pause", *sorted(frozen))
        await self.fail_over_quickly(new)
        for store in stalled:
            await self.end(store)
        rejoin = await self.rejoin_for(old, 20)
        if rejoin.done() and self.random.random() < 0.4:
            await self.switch()
        await self.mend()
        await rejoin
        await self.wait(3, 5)

    async def episode_late_copy(self):
        """The new site's auditors ask for rows across a stall and a cut, and are frozen just as the link returns."""
        old, new = self.clients.writer, other(self.clients.writer)
        pids = {node["name"]: node["pid"] for node in (await describe(self.folder))["nodes"]}
        await self.lab("stall", "rows", undo=("unstall", "rows"))
        await asyncio.gather(self.batch(), self.batch(), self.wait(0, 3))
        self.clients.holding = True
        await asyncio.gather(
            *(self.cut(old, place) for place in self.places if place != old and "witness" in self.places)
        )
        await self.fail_over_quickly(new)
        for name in self.named(new, "auditor"):
            await self.strike("pause", name, pids)
        await asyncio.gather(self.lab("heal"), self.end("rows"))
        rejoin = await self.rejoin_for(old, self.random.uniform(1, 4))
        for name in self.named(new, "auditor"):
            os.kill(pids[name], signal.SIGCONT)
        await rejoin

    async def episode_frozen_repair(self):
        """A repair's controller and one auditor freeze part of the way, and wake after a failover back and a rejoin."""
        old, new = self.clients.writer, other(self.clients.writer)
        await self.strand(["rows"])
        await self.fail_over_quickly(new)
        await self.mend()
        pids = {node["name"]: node["pid"] for node in (await describe(self.folder))["nodes"]}
        first = await self.rejoin_for(old, self.random.uniform(1, 5))
        for name in (*self.named(new, "controller"), self.node([new], ["auditor"])):
            await self.strike("pause", name, pids)
        await self.wait(1, 4)
        await self.fail_over_quickly(old)
        second = await self.rejoin_for(new, 15)
        await self.mend()
        await asyncio.gather(first, second)
        await self.wait(3, 5)

    async def episode_full_disk(self):
        name = self.node(roles=("keeper", "rows", "content", "blobs"))
        await self.lab("fill", name, undo=("free", name))
        await self.wait(2, 5)
        await self.switch()

    async def episode_standby_away(self):
        writer = self.clients.writer
        options = await self.lose(other(writer))
        await self.wait(3, 6)
        if options:
            await self.failover(writer, *options)
        await self.wait(3, 8)

    async def go_alone(self, site):
        """The other places stop, the site is told so, and they start again where they cannot reach it."""
        others = [place for place in self.places if place != site]
        self.clients.holding = True
        await self.lab("kill", *others, undo=("start", *others))
        await self.wait(0, 2)
        if await self.failover(site, *(word for place in others for word in ("--confirm-down", place))):
            for place in others:
                await self.cut(site, place)
            await self.lab("start", *others)
            await self.wait(10, 14)

    async def episode_alone(self):
        await self.trail()
        await self.wait(1, 4)
        await self.go_alone(self.random.choice(SITES))

    async def episode_alone_while_fenced(self):
        old = self.clients.writer
        await self.failover(other(old))
        await self.wait(2, 4)
        await self.go_alone(old)

    async def episode_burnt_site(self):
        old = self.clients.writer
        await self.trail()
        await self.wait(2, 5)
        self.clients.holding = True
        self.burnt = old
        await self.stop("wipe", old)
        if await self.failover(other(old), *["--confirm-down", old] * ("witness" not in self.places)):
            await self.command("reconcile", "--give-up-on", old)

    async def episode_blackout(self):
        await self.trail()
        await self.wait(1, 3)
        await self.lab("kill", *self.places)
        self.undo += [("start", place) for place in self.places]

    async def episode_storm(self):
        """Faults and orders at once, with no regard for each other."""

        async def faults():
            for _ in range(5):
                await (self.trail() if self.random.random() < 0.3 else self.small_fault())
                await self.wait(0, 4)
                if self.random.random() < 0.3:
                    await self.mend()
            await self.mend()

        async def orders():
            for _ in range(3):
                await self.wait(1, 5)
                site, via = self.random.choice(SITES), self.random.choice(SITES)
                words = self.random.choice(
                    (
                        ("switch", "--to", site, "--drain-timeout-s", "5"),
                        ("failover", "--to", site),
                        ("rejoin", "--site", site),
                    )
                )
                await self.command(*words, "--via", via, kill_after_s=self.maybe_killed() or 15)

        await asyncio.gather(faults(), orders(), orders())

    async def deploy(self):
        """Fills an old bucket, and names it and the tables to every node. Only the operator's file lacks the bucket."""
        await self.uploads.plant()
        for path in Path(self.folder, "conf").glob("*.toml"):
            if "[kinds." in (text := path.read_text()):
                path.write_text(text + ADOPT + BUCKET)
        await self.lab(
            "restart", *(name for site in SITES for name in self.named(site, "web", "auditor", "controller"))
        )

    async def move(self, read_back=True):
        """A switch, or a failover that strands some writes."""
        if self.random.random() < 0.2:
            return await self.switch()
        await self.trail()
        await self.wait(1, 4)
        self.clients.holding = True
        new, options = other(self.clients.writer), await self.lose(self.clients.writer)
        await (self.failover(new, *options) if read_back or options else self.fail_over_quickly(new))
        return await self.wait(1, 4)

    async def adopt(self):
        for _ in range(5):
            if (await self.command("adopt")).get("outcome") == "done":
                return
            await self.wait(2, 4)
        self.record.add("stuck", status="adopt")
        raise StuckError("adopt")

    async def adopt_the_bucket(self):
        """Its files are in use, and the command is killed, amid faults and moves. It may be let go and taken again."""
        self.say("== adopt_the_bucket")
        self.record.add("episode", name="adopt_the_bucket")
        self.config.write_text(self.config.read_text() + BUCKET)
        self.uploads.rate, began = 40, self.record.now()
        await self.command("adopt", "--observe")
        move = partial(self.move, read_back=False)  # A read of a file that only a frozen site has takes 10 s.
        for trouble in self.random.choices((self.small_fault, move, move), k=2):
            await asyncio.gather(self.command("adopt", kill_after_s=self.random.uniform(1, 4)), trouble())
            await self.mend()
            self.unadopted = True
            await self.recover()
        self.record.add("adopted", t0=began)
        self.uploads.rate = 4
        if ending := self.random.choice(("emptied and removed", "emptied and removed", "removed", "")):
            self.say("the bucket is", ending)
            if "emptied" in ending:
                await self.uploads.empty(but=self.leftovers)
            async with self.clients.quiet():
                await self.clients.sweep(SITES, self.uploads.old, 120, "checkpoint")
                if (await self.command("adopt", "--remove", "media")).get("outcome") == "done":
                    self.record.add("handed_back", files=await self.uploads.contents(self.uploads.old))
            await self.adopt()
        await self.uploads.empty(but=self.leftovers)
        self.clients.every_key.update(self.uploads.old)
        self.clients.touched.update(self.uploads.old)
        await self.move()
        await self.mend()
        await self.recover()

    async def episode_schema_change(self):
        """A column is added, renamed and dropped, each at one site and then the other, with a move in between."""
        if not self.tellers:
            return
        tables = self.random.sample(("accounts", "notes"), self.random.randint(0, 2))
        tables += ["receipts"] * (not tables or self.random.random() < 0.7)
        added = "ADD draft bigint DEFAULT 0", "ALTER draft SET DEFAULT (1 + random() * 1e15)::bigint"
        for changes in (added, ["RENAME draft TO memo"], ["DROP memo"]):
            writer = self.clients.writer
            first = writer if self.random.random() < 0.5 else other(writer)
            if self.random.random() < 0.6:  # Rows of the old shape are still on their way.
                await self.lab("stall", "rows", undo=("unstall", "rows"))
                await self.wait(1, 2)
            self.say(changes[0], tables, "at", first, "while", writer, "writes")
            await self.tellers.banks[first].alter(tables, *changes)
            await self.wait(2, 4)
            if changes is added and first == writer and "receipts" in tables:
                await self.switch(unfit=True)
            await self.move()
            await self.mend()
            if self.random.random() < 0.5:
                await self.command("rejoin", "--site", other(self.clients.writer), kill_after_s=15)
            await self.retry(self.tellers.banks[other(first)].alter, tables, *changes)
            if "RENAME" in changes[0]:
                await self.rejoin_renamed(tables)
            self.unadopted = True
            await self.recover()

    async def rejoin_renamed(self, tables):
        """The manual says to undo a rename until the lost rows are back."""
        if (await self.command("rejoin", "--site", other(self.clients.writer))).get("outcome") == "needs_attention":
            for old, new in (("memo", "draft"), ("draft", "memo")):
                for site in (self.clients.writer, other(self.clients.writer)):
                    await self.retry(self.tellers.banks[site].alter, tables, f"RENAME {old} TO {new}")
                await self.wait(3, 4)
                await self.command("reconcile")

    async def retry(self, work, *arguments):
        for _ in range(60):
            with contextlib.suppress(*DATABASE_ERRORS):
                return await work(*arguments)
            await asyncio.sleep(1)
        return await work(*arguments)

    async def episode_gauges(self):
        """With no other writes, one key decides what `status` and `lagging` must say."""
        async with self.clients.quiet():
            for trouble in self.random.sample((self.trail, self.trail, self.small_fault, self.small_fault), 4):
                await self.wait(1, 3)
                await trouble()
                for _ in range(5):
                    await self.gauges.probe()
                    await self.wait(0, 0.6)
                await self.mend()

    async def episode_abort(self):
        """A switch waits for a stalled store, and is aborted: in good time, or just as the store catches up."""
        for draining in (True, False, False):
            await self.lab("stall", store := self.random.choice(("rows", "blobs")), undo=("unstall", store))
            await self.wait(1, 2)
            words = "switch", "--to", other(self.clients.writer), "--drain-timeout-s", "60", "--max-pause-s", "10"
            switch = asyncio.create_task(self.command(*words, links_and_nodes_whole=True))
            while not (await self.command("status")).get("operation") and not switch.done():
                pass
            await self.wait(0, 2)
            if not draining:
                await self.mend()
                await self.wait(0, 1)
            began = self.record.now()
            abort = await self.command("abort", "--via", self.random.choice(SITES))
            facts = {"abort": abort, "switch": await switch, "waited": self.record.now() - began}
            self.record.add("aborted", draining=draining, **facts)
            await self.mend()
            await self.wait(1.5, 2)

    async def play(self, names):
        for name in names:
            self.say("==", name)
            self.record.add("episode", name=name)
            for store in STORES[:3] if self.clients.rough else ():  # They last through the episode's repair.
                await self.lab("lag", store, 0 if name in UNLAGGED else round(self.random.uniform(0.5, 3), 1))
            await self.wait(1, 2)
            await getattr(self, f"episode_{name}")()
            await self.mend()
            await self.recover()
            yield


async def main(options):
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    record = Record(options.record)
    if options.lab:
        info = await describe(options.lab)
        clients = Clients(record, {site: info["sites"][site]["urls"] for site in SITES}, options.rate, options.seed)
        operator = Breaker(record, clients, options.lab, info, options.seed, not options.no_tables)
    else:
        urls = {site: getattr(options, site).split(",") for site in SITES}
        clients = Clients(record, urls, options.rate, options.seed)
        operator = Operator(record, clients, options.config)
    clients.rough, operator.leftovers = options.rough, options.leftovers
    episodes = [name.removeprefix("episode_") for name in dir(Breaker) if name.startswith("episode_")]
    episodes = options.only.split(",") if options.only else [*episodes, "failover", "storm", "disk"]
    operator.reported = {op["operation"] for op in (await operator.command("history"))["operations"]}
    try:
        if operator.tellers:
            await operator.deploy()
            await operator.adopt_if_lost()
        parts = operator.tellers, operator.uploads, options.lab and operator.gauges
        clients.start(*(part.run() for part in parts if part))
        await asyncio.sleep(3)
        await operator.recover()
        if operator.tellers:
            await operator.adopt_the_bucket()
        while record.now() < options.minutes * 60:
            if not options.lab:
                await operator.watch()
                continue
            order = episodes if options.only else operator.random.sample(episodes, len(episodes))
            async for _ in operator.play(order):
                if record.now() > options.minutes * 60:
                    break
        for store in STORES[:3] if options.rough else ():
            await operator.lab("lag", store, 0)
        await operator.recover()
        await operator.finish()
    except StuckError as error:
        operator.say("STUCK", error)
    finally:
        await clients.close()
        if operator.tellers:
            await operator.tellers.close()
        record.add("end")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("record", type=Path)
    for option in ("--lab", "--only", "--config", "--east", "--west"):
        parser.add_argument(option)
    parser.add_argument("--no-tables", action="store_true", help="adopt no tables and no bucket")
    parser.add_argument("--rough", action="store_true", help="log-normal sizes, and stores that lag throughout")
    parser.add_argument("--leftovers", type=int, default=0, help="objects that stay when the old bucket is emptied")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--minutes", type=float, default=10)
    parser.add_argument("--rate", type=float, default=100, help="writes a second; there are about four reads to each")
    asyncio.run(main(parser.parse_args()))
