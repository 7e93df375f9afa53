"""Records clients on a lab at the defaults, and holds the record to each promise. See ../moves-of-0.7.0.md.

Usage: python record.py RUNS SCRIPT... The judge checks its own clients. Editors read their own pages back beside them.
The judge has no record of the editors' writes, so it calls a report's line about one of their pages a false alarm.
"""

import asyncio
import contextlib
import json
import os
import sys
import threading
import time
from collections import Counter
from pathlib import Path

import aiohttp
from multidict import CIMultiDict

from siteswitch_lab.bench.haproxy import balancers
from siteswitch_lab.drills import base
from siteswitch_lab.judge import runs
from siteswitch_lab.judge.record import parse_version
from siteswitch_lab.link.conditions import COPIED_STORES

MARKED = {"Siteswitch-Site": "writer"}
RATE = 150


class Editors:
    """Each puts its own page, and at once reads it back in every way."""

    def __init__(self, trial, proxies):
        self.trial, self.proxies, self.lines, self.done = trial, proxies, [], False

    async def ask(self, session, way, method, url, name, number, **options):
        line = {"way": way, "name": name, "method": method, "number": number, "start": self.trial.now(), "status": 0}
        headers = CIMultiDict()
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with session.request(method, f"{url}/pages/{name}", allow_redirects=False, **options) as answer:
                body, headers = await answer.read(), answer.headers
                line |= {"status": answer.status, "site": headers.get("Lorewiki-Site"), "etag": headers.get("ETag")}
                if method == "GET" and answer.status == 200:
                    line["seen"] = int(json.loads(body)["text"])
        self.lines.append(line | {"end": self.trial.now()})
        return line["status"], headers

    async def edit(self, name, home, keeps_cookies):
        jar = aiohttp.CookieJar(unsafe=True) if keeps_cookies else aiohttp.DummyCookieJar()
        limit, accept = aiohttp.ClientTimeout(total=2), {"Accept": "application/json"}
        webs = [urls[0] for urls in self.trial.target.urls.values()]
        way, number, moved_at, reads = "cookie" if keeps_cookies else "address", 0, 0, set()
        async with (
            aiohttp.ClientSession(cookie_jar=jar, timeout=limit, headers=accept) as own,
            aiohttp.ClientSession(cookie_jar=aiohttp.DummyCookieJar(), timeout=limit, headers=accept) as bare,
        ):
            while not self.done:
                number += 1
                page = {"json": {"text": str(number), "media": []}}
                status, answer = await self.ask(own, way, "PUT", self.proxies[home], name, number, **page)
                if any(one.startswith("siteswitch_moved") for one in answer.getall("Set-Cookie", ())):
                    moved_at = time.monotonic()
                if status == 307:
                    url = answer["Location"].partition("/pages/")[0]
                    status, answer = await self.ask(bare, way, "PUT", url, name, number, **page)
                if not (200 <= status < 300 and answer.get("Siteswitch-Epoch")):
                    await asyncio.sleep(0.05)
                    continue
                # The shipped rest is a minute. With 5 s, the reads name an epoch again before the next move.
                if moved_at + 5 < time.monotonic():
                    jar.clear(lambda cookie: cookie.key == "siteswitch_moved")
                named = MARKED | {"Siteswitch-Epoch": answer["Siteswitch-Epoch"]}
                asks = [self.ask(own, way, "GET", self.proxies[home], name, number)]
                for direct, headers in {"epoch": named, "no epoch": MARKED, "unmarked": {}}.items():
                    asks += [self.ask(bare, direct, "GET", web, name, number, headers=headers) for web in webs]
                reads.update(map(asyncio.create_task, asks))
                await asyncio.sleep(0.3)
            await asyncio.gather(*reads)

    async def run(self):
        kinds = [(site, keeps) for site in self.proxies for keeps in (True, False)]
        await asyncio.gather(*(self.edit(f"Editor-{os.getpid()}-{id(self)}-{n}", *k) for n, k in enumerate(kinds)))

    def judge(self):
        (self.trial.folder / "editors.json").write_text(json.dumps(self.lines))
        puts = (line for line in self.lines if line["method"] == "PUT" and 200 <= line["status"] < 300)
        tally, told = Counter(), {(put["name"], put["number"]): put["etag"] for put in puts}
        for line in (line for line in self.lines if line["method"] == "GET"):
            what = "fresh" if line["status"] == 200 else "stale" if line["status"] == 404 else "refused"
            if line.get("seen", line["number"]) < line["number"]:
                is_later = parse_version(line["etag"]) > parse_version(told[line["name"], line["number"]])
                what = "replaced by a put that was given up" if is_later else "stale"
            tally[line["way"], what] += 1
        print("editors:", dict(sorted(tally.items())), flush=True)
        missed = {key: n for key, n in tally.items() if key[1] not in ("fresh", "refused") and key[0] != "unmarked"}
        self.trial.expect(not missed, "every marked read shows its client's write", missed)
        self.trial.premise(tally["unmarked", "stale"] > 0, "unmarked reads that trail, as a control")


@contextlib.contextmanager
def editing(trial):
    with balancers(trial.lab.folder.plan, trial.folder) as proxies:
        time.sleep(2)
        editors = Editors(trial, proxies)
        (thread := threading.Thread(target=asyncio.run, args=(editors.run(),))).start()
        try:
            yield
        finally:
            editors.done = True
            thread.join()
    editors.judge()


def moves(trial):
    """Switches, and prompt failovers from a writer that its clients still reach, and that is back within seconds."""
    with editing(trial), trial.load(stray_share=0.2):
        for _ in range(4):
            time.sleep(7)
            trial.switch()
        for behind_s in (0, 2, 0):
            time.sleep(7)
            base.stall(trial, *COPIED_STORES[: 3 * bool(behind_s)])
            time.sleep(behind_s)
            base.cut_off(trial, trial.writer)
            trial.survey(trial.failover())
            trial.fault("heal")
            base.unstall(trial, *COPIED_STORES[: 3 * bool(behind_s)])
            trial.rejoin()
            trial.settle()


def nodes(trial):
    """One node of each role at the writer is killed or frozen, and the site then loses its power."""
    with editing(trial), trial.load(file_share=0.15, delete_share=0.15):
        for number, role in enumerate(("scribe", "keeper", "web", "cache", "rows", "auditor", "blobs", "scribe")):
            fault, cure = ("pause", "resume") if number % 2 else ("kill", "start")
            time.sleep(2)
            trial.fault(fault, name := f"{trial.writer}-{role}-0")
            time.sleep(3)
            trial.fault(cure, name)
            base.expect_writes(trial, f"after {name}")
            trial.settle()
        trial.switch()
        time.sleep(3)
        trial.fault("kill", trial.writer)
        trial.survey(trial.failover())
        trial.fault("start", trial.standby)
        trial.rejoin()


def hang_ups(trial):
    """The only scribe is away for longer than the editors wait."""
    with editing(trial), trial.load():
        for _ in range(4):
            time.sleep(2)
            trial.fault("kill", name := f"{trial.writer}-scribe-0")
            time.sleep(2)
            trial.fault("start", name)
            base.expect_writes(trial, "once the scribe is back")


def overload(trial):
    """A flood, with the writer's database frozen for 4 s in it. A switch and a failover then come beneath it."""
    with editing(trial), trial.load(), trial.load(writes_per_second=1500, reads_per_write=0):
        time.sleep(5)
        trial.fault("pause", name := f"{trial.writer}-rows-0")
        time.sleep(4)
        trial.fault("resume", name)
        time.sleep(4)
        trial.switch()
        time.sleep(4)
        base.cut_off(trial, trial.writer)
        trial.survey(trial.failover())
        trial.fault("heal")
    trial.rejoin()


if __name__ == "__main__":
    os.environ["SITESWITCH_NO_REPAIR"] = "0"
    workload = base.workload(RATE)
    with runs.lab_for(workload, None, carry_bytes=None, web=2) as lab:
        for script in sys.argv[2:]:
            judged = runs.run(lab, script, globals()[script], workload, Path(sys.argv[1]))
            print(json.dumps(judged.summary()), flush=True)
