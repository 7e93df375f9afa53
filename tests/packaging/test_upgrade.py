"""A lab that an earlier release started, filled and failed over runs on today's code, with everything that it held."""

import asyncio
import hashlib
import http.client
import json
import os
import random
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from functools import partial
from pathlib import Path
from unittest import mock
from urllib.parse import urlsplit

import asyncpg
import pytest
from earlier import upgrade

from siteswitch.protocol.levels import LEVEL
from siteswitch_lab import configs
from siteswitch_lab.drills.base import NO_FAILOVER, expect_no_failed_write, switch_under_load
from siteswitch_lab.judge import runs
from siteswitch_lab.judge.workload import Workload
from siteswitch_lab.lab import Lab

pytestmark = pytest.mark.bare

OPTIONS = {"pages": 200, "media": 20, "web": 2}
SITES = ("east", "west")
HARNESS = ("keeper", "auditor", "scribe", "controller", "relay")
RELEASES = ["0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.6.1"]
ROLLS_FROM = "0.7.0"
PATHS = ["/media/Film", *(f"/pages/{title}" for title in ("Kept", "Deleted", "Restored", "Contested"))]
ADOPTED = '\n[adopt]\ntables = ["accounts"]\n'


def ask(lab, site, method, path, body=None, **headers):
    with closing(http.client.HTTPConnection(urlsplit(lab.urls(site)[0]).netloc)) as connection:
        connection.request(method, path, body, {name.replace("_", "-"): value for name, value in headers.items()})
        response = connection.getresponse()
        return response.status, response.headers["ETag"], hashlib.sha256(response.read()).hexdigest()


def put(lab, site, title, text, **headers):
    status, etag, _ = ask(lab, site, "PUT", f"/pages/{title}", json.dumps({"text": text, "media": ["Film"]}), **headers)
    assert status in (200, 201)
    return etag


def sql(lab, site, statement):
    async def fetch():
        shard, settings = lab.config().places[site].rows[0], {"search_path": "public"}
        connection = await asyncpg.connect(shard.primary, password=shard.password.reveal(), server_settings=settings)
        try:
            return [tuple(row) for row in await connection.fetch(statement)]
        finally:
            await connection.close()

    return asyncio.run(fetch())


def balances(lab, site):
    return dict(sql(lab, site, "SELECT id, balance FROM accounts"))


def transfer(source, target):
    return ";".join(
        f"UPDATE accounts SET balance = balance + {n} WHERE id = {a}" for a, n in ((source, -1), (target, 1))
    )


def eventually(condition):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.2)


class Release:
    """The operator's commands and the application, as one release runs them."""

    def __init__(self, lab, environment):
        self.lab, self._environment = lab, environment

    def _python(self, *words, **options):
        command = [sys.executable, *map(str, words)]
        return subprocess.run(command, env=self._environment, stdout=subprocess.PIPE, **options).stdout

    def _with_the_table(self, path):
        extended = path.with_name(f"adopt-{path.name}")
        extended.write_text(path.read_text() + ADOPTED)
        return extended

    def run(self, *words):
        config = self._with_the_table(self.lab.config_path) if words[0] == "adopt" else self.lab.config_path
        options = ["--dir", self.lab.folder.path] if words[0] == "lab" else ["--yes", "-c", config]
        return json.loads(self._python("-m", "siteswitch", *words, *options, "--json"))

    def commit(self, site, *transactions):
        config = self._with_the_table(configs.path_of(self.lab.folder, site))
        self._python(Path(__file__).with_name("bank.py"), config, site, *transactions, check=True)

    def reports(self):
        """Each failover's lines."""
        failovers = [each["operation"] for each in self.run("history")["operations"] if each["type"] == "failover"]
        return {operation: self._report(operation) for operation in failovers}

    def _report(self, operation):
        words = "report", "--operation", operation, "--format", "jsonl", "-c", self.lab.config_path
        lines = map(json.loads, self._python("-m", "siteswitch", *words).splitlines())
        return {line["key"]: (line["kind"], line["version"], line["finding"], line["state"]) for line in lines}

    def holdings(self, *sites):
        return {
            "reads": {(site, path): ask(self.lab, site, "GET", path) for site in sites for path in PATHS},
            "balances": [balances(self.lab, site) for site in sites],
            "reports": self.reports(),
            "conflicts": {(each["key"], each["version"]) for each in self.run("conflicts", "list")["conflicts"]},
        }

    def wait_until_sound(self, *fixes):
        """Until `check` finds nothing but problems whose fix has one of these words."""
        deadline = time.monotonic() + 60
        while left := [p for p in self.run("check")["problems"] if not any(fix in p["fix"] for fix in fixes)]:
            assert time.monotonic() < deadline, left
            time.sleep(0.2)

    def wait_until_copied(self):
        eventually(lambda: self.run("status").get("at_risk_keys") == 0)

    def rejoin(self, site):
        eventually(lambda: self.run("rejoin", "--site", site)["outcome"] == "done")

    @contextmanager
    def losing(self, site, *stores, outcome="done"):
        """What the block writes does not reach those stores of the other site, which then takes over."""
        self.wait_until_copied()
        for store in stores:
            self.run("lab", "stall", store)
        yield
        self.run("lab", "kill", site)
        assert self.run("failover", "--to", SITES[1 - SITES.index(site)])["outcome"] == outcome
        for store in stores:
            self.run("lab", "unstall", store)


@pytest.fixture
def old(releases, release, tmp_path):
    """West writes, after a failover and a rejoin that left a page as a conflict. 0.3.0 left a transaction too."""
    lab, released = Lab(tmp_path / "lab"), releases(release)
    old = Release(lab, released)
    old.loses_transactions = release == "0.3.0"
    try:
        assert "nodes" in old.run("lab", "up", *(f"--{name}={value}" for name, value in OPTIONS.items()))
        assert released["PYTHONPATH"] in Path(f"/proc/{lab.pid('east-keeper-0')}/environ").read_text()
        for site in SITES:
            sql(lab, site, "CREATE TABLE accounts (id serial PRIMARY KEY, balance integer NOT NULL)")
        sql(lab, "east", "INSERT INTO accounts (balance) SELECT 100 FROM generate_series(1, 12)")
        assert old.run("adopt")["outcome"] == "done"
        assert ask(lab, "east", "PUT", "/media/Film", random.Random(1).randbytes(9 << 20))[0] == 201
        old.first = put(lab, "east", "Kept", "once", Idempotency_Key="kept")
        put(lab, "east", "Deleted", "gone")
        assert ask(lab, "east", "DELETE", "/pages/Deleted")[0] == 204
        with old.losing("east", "rows"):
            put(lab, "east", "Restored", "stranded")
            put(lab, "east", "Contested", "stranded")
            old.contested = ask(lab, "east", "GET", "/pages/Contested")[2]
            old.commit("east", transfer(1, 2), transfer(3, 4))
        put(lab, "west", "Contested", "newer")
        old.commit("west", transfer(4, 5))
        old.run("lab", "start", "east")
        old.rejoin("east")
        eventually(lambda: [ask(lab, "east", "GET", path)[0] for path in PATHS] == [200, 200, 404, 200, 200])
        old.wait_until_copied()
        assert {key for key, _ in old.holdings()["conflicts"]} == {"Contested", *"34" * old.loses_transactions}
        yield old
    finally:
        lab.down()
        for part in ("data", "copies"):
            shutil.rmtree(lab.folder.path / part, ignore_errors=True)


def wait_until_readable(lab, *sites):
    eventually(lambda: all(ask(lab, site, "GET", "/readable")[0] == 200 for site in sites))


def assert_it_goes_on(old, new):
    """Resends are known, old conflicts can be settled, the table takes transactions, and the stores agree."""
    lab = new.lab
    new.wait_until_sound()
    writer = new.run("status")["writer"]
    assert put(lab, writer, "Kept", "twice", Idempotency_Key="kept") == old.first
    for kind, key in (("page", "Contested"), ("table:accounts", "3"), ("table:accounts", "4")):
        if any(conflict["key"] == key for conflict in new.run("conflicts", "list")["conflicts"]):
            assert new.run("conflicts", "resolve", kind, key, "--keep", "stranded")["outcome"] == "done"
    assert ask(lab, writer, "GET", "/pages/Contested")[2] == old.contested
    new.commit(writer, transfer(11, 12))
    expected = {1: 99, 2: 101, 3: 99, 4: 100 + old.loses_transactions, 5: 101, 11: 99, 12: 101}
    eventually(lambda: all(expected.items() <= balances(lab, site).items() for site in SITES))
    audit = new.run("audit")
    assert (audit["outcome"], audit["counts"]) == ("done", {}), new._report(audit["operation"])


@pytest.mark.parametrize("release", [*RELEASES, ROLLS_FROM])
def test_it_is_stopped_amid_an_emergency_and_repaired_by_todays_code(old):
    lab, new = old.lab, Release(old.lab, os.environ)
    with old.losing("west", "rows", "blobs"):
        put(lab, "west", "Lost", "stranded")
        assert ask(lab, "west", "PUT", "/media/Lost2", b"stranded")[0] == 201
        put(lab, "west", "Rivalled", "stranded")
        assert ask(lab, "west", "DELETE", "/pages/Page-1")[0] == 204
        lost = {path: ask(lab, "west", "GET", path)[2] for path in ("/pages/Lost", "/media/Lost2")}
        old.commit("west", transfer(6, 7), transfer(8, 9))
    put(lab, "east", "Rivalled", "newer")
    old.commit("east", transfer(9, 10))
    held, rows = old.holdings("east"), "6789" * old.loses_transactions
    [(failover, lines)] = [(name, lines) for name, lines in held["reports"].items() if "Lost" in lines]
    assert {key for key, line in lines.items() if line[-1] == "open"} == {"Lost", "Lost2", "Rivalled", *rows}

    old.run("lab", "down")
    Lab.up(lab.folder.path, **OPTIONS)
    wait_until_readable(lab, "east")
    assert new.holdings("east") == held

    new.rejoin("west")
    states = {key: line[-1] for key, line in new.reports()[failover].items()}
    assert states == {
        **dict.fromkeys(["Lost", "Lost2"], "restored"),
        **dict.fromkeys(["Rivalled", *rows], "conflict"),  # As the changelog says, stranded rows are not replayed.
        "Page-1": "removed",
    }
    for account in rows[:2]:
        assert new.run("conflicts", "resolve", "table:accounts", account, "--keep", "stranded")["outcome"] == "done"
    wait_until_readable(lab, "west")
    eventually(lambda: balances(lab, "west") == balances(lab, "east"))
    for site in SITES:
        assert {path: ask(lab, site, "GET", path)[2] for path in lost} == lost
        assert ask(lab, site, "GET", "/pages/Page-1")[0] == 404
        assert [balances(lab, site)[account] for account in range(6, 11)] == (
            [99, 101, 100, 99, 101] if rows else [99, 101, 99, 100, 101]
        )
    assert_it_goes_on(old, new)
    assert new.run("switch", "--to", "west")["outcome"] == "done"


def names(lab, *roles):
    return [node.name for role in roles for node in lab.nodes(role=role)]


@pytest.mark.parametrize("release", RELEASES)
def test_it_is_upgraded_under_load_and_a_process_that_was_left_out_only_refuses(old, tmp_path):
    lab, new, held = old.lab, Release(old.lab, os.environ), old.holdings(*SITES)

    def script(trial):
        with trial.load():
            trial.settle()
            upgrade(lab, *names(lab, *HARNESS), restart=partial(trial.fault, "restart"))
            eventually(lambda: trial.status().get("writer") == "west")
            eventually(lambda: all(ask(lab, site, "GET", "/readable")[0] == 503 for site in SITES))
            requests = [("GET", "/pages/Kept"), ("PUT", "/media/Late", b"late"), ("DELETE", "/pages/Kept")]
            with ThreadPoolExecutor(6) as pool:  # Each waits for a lease, and the site is down meanwhile.
                asked = {site: [pool.submit(ask, lab, site, *request) for request in requests] for site in SITES}
            answers = {site: [answer.result()[0] for answer in asked[site]] for site in SITES}
            refusals = {"east": [503, 307, 307], "west": [503, 503, 503]}
            trial.expect(answers == refusals, "an old process refuses every request", answers)
            # An earlier release's can deadlock as it exits. The kill is not on record, so it excuses no refusal.
            lab.kill(*names(lab, "web"))
            trial.fault("restart", *names(lab, "web"))
            wait_until_readable(lab, *SITES)
        switch_under_load(trial)

    judged = runs.run(lab, "upgrade", script, Workload(range(200), range(20), 50), tmp_path, untested=NO_FAILOVER)
    assert [verdict for verdict in judged.summary()["promises"] if verdict["verdict"] in ("fail", "inconclusive")] == []
    wait_until_readable(lab, *SITES)
    assert new.holdings(*SITES) == held
    assert_it_goes_on(old, new)


@pytest.mark.defaults
def test_the_upgrade_rolls_under_load_through_moves_and_a_rollback(releases, tmp_path):
    """Both releases' applications commit after each step. The load has no balancer, so it rests while a site's web
    processes restart."""
    lab, released = Lab(tmp_path / "lab"), releases(ROLLS_FROM)
    old, new, transfers = Release(lab, released), Release(lab, os.environ), []

    def commit(*applications):
        for application in applications:
            transfers.append(application.commit(new.run("status")["writer"], transfer(1, 2)))

    def script(trial):
        def roll(nodes, environment=()):
            for name in nodes:
                with mock.patch.dict(os.environ, environment):
                    trial.fault("restart", name)
                eventually(lambda: trial.command("check", "--rolling").exit_code == 0)

        nodes, webs = names(lab, *HARNESS), names(lab, "web")
        roll(webs[::2])
        with trial.load(delete_share=0.2):
            roll(half := nodes[::2])
            assert {process["version"] for process in new.run("check")["processes"]} > {ROLLS_FROM}
            commit(old, new)
            trial.require(trial.command("upgrade", "--finish"), "refused")
            trial.switch()
            commit(old, new)
            roll(half, released)
            trial.switch()
            commit(old)
            roll(nodes)
            commit(old, new)
        roll(webs[1::2])
        eventually(lambda: trial.command("upgrade").exit_code == 0)
        with trial.load(delete_share=0.2):
            trial.expect(trial.status()["level"] == LEVEL - 1, "the level stays until the upgrade is finished")
            trial.require(trial.command("upgrade", "--finish"), "done")
            trial.expect(trial.status()["level"] == LEVEL, "the level has risen")
            trial.switch()
            commit(new)
        expect_no_failed_write(trial)

    try:
        assert "nodes" in old.run(
            "lab", "up", "--no-content", *(f"--{name}={value}" for name, value in OPTIONS.items())
        )
        for site in SITES:
            sql(lab, site, "CREATE TABLE accounts (id serial PRIMARY KEY, balance integer NOT NULL)")
        sql(lab, "east", "INSERT INTO accounts (balance) VALUES (100), (100)")
        assert old.run("adopt")["outcome"] == "done"
        judged = runs.run(lab, "rolling", script, Workload(range(200), range(20), 20), tmp_path, untested=NO_FAILOVER)
        assert [one for one in judged.summary()["promises"] if one["verdict"] in ("fail", "inconclusive")] == []
        eventually(lambda: all(balances(lab, at) == {1: 100 - len(transfers), 2: 100 + len(transfers)} for at in SITES))
        audit = new.run("audit")
        assert (audit["outcome"], audit["counts"]) == ("done", {})
    finally:
        lab.down()
        for part in ("data", "copies"):
            shutil.rmtree(lab.folder.path / part, ignore_errors=True)


@pytest.mark.long
@pytest.mark.parametrize("release", RELEASES)
def test_the_reports_and_conflicts_of_several_shards_stay_whole(releases, release, tmp_path):
    lab, titles = Lab(tmp_path / "lab"), [f"Contested-{number}" for number in range(8)]
    old, new = Release(lab, releases(release)), Release(lab, os.environ)

    def conflicts(running):
        shown = (running.run("conflicts", "show", "page", title) for title in titles)
        return running.reports(), [(one["version"], one["stranded"]["sha256"]) for one in shown]

    try:
        assert "nodes" in old.run("lab", "up", "--shards=2", "--no-content")
        assert ask(lab, "east", "PUT", "/media/Film", b"film")[0] == 201
        with old.losing("east", "rows"):
            for title in titles:
                put(lab, "east", title, f"stranded {title}")
            stranded = [ask(lab, "east", "GET", f"/pages/{title}")[2] for title in titles]
        for title in titles:
            put(lab, "west", title, "newer")
        old.run("lab", "start", "east")
        old.rejoin("east")
        held = conflicts(old)
        # The old controllers, which drop what they think is settled, outlive the rest.
        upgrade(lab, *names(lab, "keeper", "auditor", "scribe", "web"))
        eventually(lambda: ask(lab, "west", "PUT", "/media/After", b"bytes")[0] in (200, 201))
        upgrade(lab, *names(lab, "controller"))
        new.wait_until_sound()
        eventually(lambda: new.run("reconcile")["outcome"] == "done")
        assert conflicts(new) == held
        for title in titles:
            assert new.run("conflicts", "resolve", "page", title, "--keep", "stranded")["outcome"] == "done"
        assert [ask(lab, "west", "GET", f"/pages/{title}")[2] for title in titles] == stranded
    finally:
        lab.down()
        for part in ("data", "copies"):
            shutil.rmtree(lab.folder.path / part, ignore_errors=True)


@pytest.mark.long
@pytest.mark.parametrize("release", RELEASES)
@pytest.mark.parametrize("late", [(), ("auditor",)], ids=["together", "the auditors after the order"])
def test_a_writer_that_does_not_come_back_from_the_upgrade_loses_nothing_unlisted(old, late):
    def at_east(*roles):
        return [name for name in names(lab, *roles) if not name.startswith("west")]

    def orders_logged():
        return sum(lab.log(name).read_text().count("failover-") for name in at_east("controller"))

    lab, new, paths = old.lab, Release(old.lab, os.environ), [f"/pages/Lost-{number}" for number in range(8)]
    old.run("lab", "stall", "rows")
    lab.kill(*(node.name for node in lab.nodes("east", "auditor")))
    old.commit("west", transfer(6, 7))
    assert ask(lab, "west", "DELETE", "/pages/Page-1")[0] == 204
    for path in paths:
        put(lab, "west", path.removeprefix("/pages/"), path)
    lost = [ask(lab, "west", "GET", path)[2] for path in paths]
    old.run("lab", "kill", "west")
    old.run("lab", "unstall", "rows")

    upgrade(lab, *at_east(*(role for role in (*HARNESS, "web") if role not in late)))
    eventually(lambda: new.run("status").get("writer") == "west")
    with ThreadPoolExecutor() as pool:
        earlier = orders_logged()
        failover = pool.submit(new.run, "failover", "--to", "east", "--confirm-down", "west")
        for name in at_east(*late):
            eventually(lambda: orders_logged() > earlier)
            lab.start(name)
    assert failover.result()["writer"] == "east", failover.result()["reason"]
    # The journal of 0.3.0 has no row's values, so its transactions can only be listed.
    [lines] = [lines for lines in new.reports().values() if "Lost-0" in lines]
    listed = {key for key, line in lines.items() if line[-1] == "open"}
    assert listed == {*(path.removeprefix("/pages/") for path in paths), *"67" * old.loses_transactions}
    assert balances(lab, "east")[6] == 99 + old.loses_transactions
    lab.start("west")
    new.rejoin("west")
    wait_until_readable(lab, *SITES)
    assert [ask(lab, "east", "GET", path)[2] for path in paths] == lost
    assert [ask(lab, site, "GET", "/pages/Page-1")[0] for site in SITES] == [404, 404]
