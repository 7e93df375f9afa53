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
from contextlib import closing, contextmanager
from pathlib import Path
from urllib.parse import urlsplit

import asyncpg
import pytest

from siteswitch.site.wiring import open_site
from siteswitch_lab import configs
from siteswitch_lab.drills.base import NO_FAILOVER, switch_under_load
from siteswitch_lab.judge import runs
from siteswitch_lab.judge.workload import Workload
from siteswitch_lab.lab import Lab

OPTIONS = {"pages": 200, "media": 20, "web": 2}
SITES = ("east", "west")
ORDER = ("keeper", "auditor", "scribe", "controller", "web")
"""As in docs/deployment.md."""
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
    assert (audit["outcome"], audit["counts"]) == ("done", {})


@pytest.mark.parametrize("release", ["0.3.0", pytest.param("0.4.0", marks=pytest.mark.long)])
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


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0"])
def test_it_is_upgraded_one_process_at_a_time_under_load(old, tmp_path):
    lab, new, held = old.lab, Release(old.lab, os.environ), old.holdings(*SITES)

    def script(trial):
        def upgrade(*roles):
            """Returns how the writes that failed were answered."""
            with trial.load():
                for node in (node for role in roles for node in lab.nodes(role=role)):
                    trial.fault("restart", node.name)
                    # As the manual says, the sites' schemas differ until the auditors of both are upgraded.
                    old.wait_until_sound("Upgrade the auditors")
            statuses = {call.status for call in trial.calls() if call.method != "GET" and not call.acknowledged}
            return statuses - {404, 409, 412}

        trial.expect(
            not (failed := upgrade(*ORDER[:-1])), "no write fails while the nodes are upgraded", sorted(failed)
        )
        # The lab has no load balancer to take a web process out of, so its own clients find it closed.
        trial.expect(max(failed := upgrade("web"), default=0) <= 0, "no guard fails a write", sorted(failed))
        switch_under_load(trial)

    judged = runs.run(lab, "upgrade", script, Workload(range(200), range(20), 50), tmp_path, untested=NO_FAILOVER)
    assert [verdict for verdict in judged.summary()["promises"] if verdict["verdict"] in ("fail", "inconclusive")] == []
    wait_until_readable(lab, *SITES)
    assert new.holdings(*SITES) == held
    assert_it_goes_on(old, new)


@pytest.mark.long
@pytest.mark.parametrize("release", ["0.3.0", "0.4.0"])
def test_conflicts_of_several_shards_stay_whole_however_long_each_step_of_an_upgrade_takes(releases, release, tmp_path):
    lab, titles = Lab(tmp_path / "lab"), [f"Contested-{number}" for number in range(8)]
    old, new = Release(lab, releases(release)), Release(lab, os.environ)

    def conflicts():
        shown = (old.run("conflicts", "show", "page", title) for title in titles)
        return old.reports(), [(one["version"], one["stranded"]["sha256"]) for one in shown]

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
        held = conflicts()
        for role in ORDER:
            for node in lab.nodes(role=role):
                lab.restart(node.name)
                old.wait_until_sound("Upgrade the auditors")
            assert ask(lab, "west", "PUT", f"/media/After-{role}", b"bytes")[0] == 201
            old.wait_until_copied()
            # The gap: whichever controller leads has a whole repair's time to drop what it thinks is settled.
            eventually(lambda: old.run("reconcile")["outcome"] == "done")
            assert conflicts() == held, role
        for title in titles:
            assert new.run("conflicts", "resolve", "page", title, "--keep", "stranded")["outcome"] == "done"
        assert [ask(lab, "west", "GET", f"/pages/{title}")[2] for title in titles] == stranded
    finally:
        lab.down()
        for part in ("data", "copies"):
            shutil.rmtree(lab.folder.path / part, ignore_errors=True)


@pytest.mark.long
def test_a_failover_in_the_middle_of_an_upgrade_lists_every_shard_s_keys(releases, tmp_path):
    lab, names = Lab(tmp_path / "lab"), [f"File-{number}" for number in range(8)]
    old = Release(lab, releases("0.3.0"))

    async def state():
        async with open_site(lab.config(), "west") as site:
            await site.journal.survey()
            return site.journal.state

    def upgrade(*roles):
        for node in (node for role in roles for node in lab.nodes(role=role)):
            lab.restart(node.name)
            old.wait_until_sound("Upgrade the auditors")

    try:
        assert "nodes" in old.run("lab", "up", "--shards=2", "--no-content")
        upgrade("keeper", "auditor")
        for name in names:
            assert ask(lab, "east", "PUT", f"/media/{name}", b"bytes")[0] == 201
        old.wait_until_copied()
        upgrade("scribe")
        with old.losing("east", "rows"):
            lab.kill(*(node.name for node in lab.nodes("west", "auditor")))
            for name in names:
                assert ask(lab, "east", "DELETE", f"/media/{name}")[0] == 204
        [shown] = old.reports().values()
        assert {key: line[2] for key, line in shown.items()} == dict.fromkeys(names, "resurrected")
        assert asyncio.run(state()).old_controllers
        lab.start("east")
        lab.restart(*(node.name for node in lab.nodes(role="controller")))
        eventually(lambda: not asyncio.run(state()).old_controllers)
        assert list(Release(lab, os.environ).reports().values()) == [shown]
    finally:
        lab.down()
        for part in ("data", "copies"):
            shutil.rmtree(lab.folder.path / part, ignore_errors=True)


class ListedAsLost(Exception):
    pass


@pytest.mark.long
@pytest.mark.xfail(raises=ListedAsLost, strict=True, reason="Its guard gives the journal no row's values.")
@pytest.mark.parametrize("release", ["0.3.0"])
def test_a_failover_keeps_what_an_application_of_0_3_0_committed_under_upgraded_nodes(old):
    lab, new = old.lab, Release(old.lab, os.environ)
    for role in ORDER[:-1]:
        lab.restart(*(node.name for node in lab.nodes(role=role)))
        old.wait_until_sound("Upgrade the auditors")
    with old.losing("west", "rows", outcome="needs_attention"):
        lab.kill(*(node.name for node in lab.nodes("east", "auditor")))  # That release's lab cannot stall these.
        old.commit("west", transfer(6, 7))
    if balances(lab, "east")[6] != 99:
        assert any(lines.keys() >= {"6", "7"} for lines in new.reports().values())
        assert "may lack acknowledged transactions" in new.run("failover", "--to", "east")["reason"]
        raise ListedAsLost
