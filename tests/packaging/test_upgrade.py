"""A lab that an earlier release started, filled and failed over runs on today's code, with everything that it held."""

import hashlib
import http.client
import json
import random
import shutil
import subprocess
import sys
import time
from contextlib import closing
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from siteswitch_lab.drills.base import NO_FAILOVER, switch_under_load
from siteswitch_lab.judge import runs
from siteswitch_lab.judge.workload import Workload
from siteswitch_lab.lab import Lab

OPTIONS = {"pages": 200, "media": 20, "web": 2}
ORDER = ("keeper", "auditor", "scribe", "controller", "web")
"""As in docs/deployment.md."""
PATHS = ["/media/Film", *(f"/pages/{title}" for title in ("Kept", "Deleted", "Restored", "Contested"))]


def ask(lab, site, method, path, body=None, **headers):
    with closing(http.client.HTTPConnection(urlsplit(lab.urls(site)[0]).netloc)) as connection:
        connection.request(method, path, body, {name.replace("_", "-"): value for name, value in headers.items()})
        response = connection.getresponse()
        return response.status, response.headers["ETag"], hashlib.sha256(response.read()).hexdigest()


def put(lab, site, title, text, **headers):
    status, etag, _ = ask(lab, site, "PUT", f"/pages/{title}", json.dumps({"text": text, "media": ["Film"]}), **headers)
    assert status in (200, 201)
    return etag


def eventually(condition):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.2)


def holdings(lab, run):
    reads = {(site, path): ask(lab, site, "GET", path) for site in ("east", "west") for path in PATHS}
    operations = run("history").get("operations", [])
    [failover] = [each["operation"] for each in operations if each["type"] == "failover"]
    return {
        "reads": reads,
        "report": run("report", "--operation", failover)["counts"],
        "conflicts": [(each["key"], each["version"]) for each in run("conflicts", "list")["conflicts"]],
    }


@pytest.fixture
def old(released, tmp_path):
    lab = Lab(tmp_path / "lab")

    def run(*words):
        options = ["--dir", lab.folder.path] if words[0] == "lab" else ["--yes", "-c", lab.config_path]
        command = [sys.executable, "-m", "siteswitch", *words, *options, "--json"]
        return json.loads(subprocess.run(command, env=released, stdout=subprocess.PIPE).stdout)

    try:
        assert "nodes" in run("lab", "up", *(f"--{name}={value}" for name, value in OPTIONS.items()))
        assert released["PYTHONPATH"] in Path(f"/proc/{lab.pid('east-keeper-0')}/environ").read_text()
        assert ask(lab, "east", "PUT", "/media/Film", random.Random(1).randbytes(9 << 20))[0] == 201
        first = put(lab, "east", "Kept", "once", Idempotency_Key="kept")
        put(lab, "east", "Deleted", "gone")
        assert ask(lab, "east", "DELETE", "/pages/Deleted")[0] == 204
        eventually(lambda: run("status").get("at_risk_keys") == 0)
        run("lab", "stall", "rows")
        put(lab, "east", "Restored", "stranded")
        put(lab, "east", "Contested", "stranded")
        run("lab", "kill", "east")
        assert run("failover", "--to", "west")["outcome"] == "done"
        put(lab, "west", "Contested", "newer")
        run("lab", "unstall", "rows")
        run("lab", "start", "east")
        eventually(lambda: run("rejoin", "--site", "east")["outcome"] == "done")
        eventually(lambda: [ask(lab, "east", "GET", path)[0] for path in PATHS] == [200, 200, 404, 200, 200])
        eventually(lambda: run("status").get("at_risk_keys") == 0)
        held = holdings(lab, run)
        assert len(held["conflicts"]) == 1
        yield lab, run, held, first
    finally:
        lab.down()
        for part in ("data", "copies"):
            shutil.rmtree(lab.folder.path / part, ignore_errors=True)


def assert_whole(lab, held, first):
    eventually(lambda: lab.run("check")[0] == 0)
    eventually(lambda: all(ask(lab, site, "GET", "/readable")[0] == 200 for site in ("east", "west")))
    assert holdings(lab, lambda *words: lab.run(*words)[1]) == held
    writer = lab.run("status")[1]["writer"]
    assert put(lab, writer, "Kept", "twice", Idempotency_Key="kept") == first
    assert lab.run("conflicts", "resolve", "page", "Contested", "--keep", "stranded")[0] == 0
    code, audit = lab.run("audit")
    assert (code, audit["counts"]) == (0, {})


def test_it_is_stopped_and_started_on_todays_code(old):
    lab, run, held, first = old
    run("lab", "down")
    Lab.up(lab.folder.path, **OPTIONS)
    assert_whole(lab, held, first)
    assert lab.run("switch", "--to", "east")[0] == 0


def test_it_is_upgraded_one_process_at_a_time_under_load(old, tmp_path):
    lab, run, held, first = old

    def script(trial):
        with trial.load():
            for node in (node for role in ORDER for node in lab.nodes(role=role)):
                trial.fault("restart", node.name)
                eventually(lambda: run("check")["outcome"] == "done")
        switch_under_load(trial)

    judged = runs.run(lab, "upgrade", script, Workload(range(200), range(20), 50), tmp_path, untested=NO_FAILOVER)
    assert [verdict for verdict in judged.summary()["promises"] if verdict["verdict"] in ("fail", "inconclusive")] == []
    assert_whole(lab, held, first)
