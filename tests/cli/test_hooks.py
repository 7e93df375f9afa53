import json
import os
import re
import shutil
import socket
import subprocess
import threading
import tomllib
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from urllib.parse import urlsplit

import psutil
import pytest
import tomli_w

pytestmark = pytest.mark.bare

ROOT = Path(__file__).parents[2]


@pytest.fixture
def webhook():
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            server.events.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            self.send_response(204)
            self.end_headers()

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        server.events = []
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


@pytest.fixture
def balancer(lab, tmp_path):
    """HAProxy, set up to hold requests as the manual says. It gives the website's address and the hook's URL."""
    program = shutil.which("haproxy", path=f"{os.environ['PATH']}:/usr/sbin") or pytest.skip("haproxy is not on PATH")
    rule = re.search(r"^http-request lua.*", (ROOT / "docs/monitoring.md").read_text(), re.MULTILINE)[0]
    with socket.create_server(("127.0.0.1", 0)) as website, socket.create_server(("127.0.0.1", 0)) as hold:
        text = "".join((ROOT / "deploy" / name).read_text() for name in ("haproxy-hold.cfg", "haproxy.cfg"))
        text = re.sub(r"acl writes .*", rf"\g<0>\n    {rule}", text).replace("/etc/haproxy", str(ROOT / "deploy"))
        text = text.replace(":8080", f"fd@{website.fileno()}").replace(":8081", f"fd@{hold.fileno()}")
        text = text.replace("parse-resolv-conf", "nameserver unused 127.0.0.1:9")
        for site in ("east", "west"):
            text = text.replace(f"web-0.{site}.example.org:8000", urlsplit(lab.urls(site)[0]).netloc)
        (tmp_path / "haproxy.cfg").write_text(text)
        command, environment = [program, "-db", "-f", tmp_path / "haproxy.cfg"], {"SITESWITCH_HOLD_SECRET": "s" * 16}
        with subprocess.Popen(command, env=environment, pass_fds=[website.fileno(), hold.fileno()]) as haproxy:
            yield website.getsockname(), f"http://127.0.0.1:{hold.getsockname()[1]}/{'s' * 16}"
            haproxy.terminate()


def install(lab, hooks, wait_for):
    for path in lab.config_path.parent.glob("**/*.toml"):
        if "first_writer" in (table := tomllib.loads(path.read_text())):
            path.write_text(tomli_w.dumps(table | {"hooks": hooks}))
    controllers = [node.name for node in lab.nodes(role="controller")]
    lab.kill(*controllers)
    lab.start(*controllers)
    wait_for(lambda: all(lab.run("status", "--via", site)[1].get("at_risk_keys") == 0 for site in ("east", "west")))


def test_a_move_is_done_only_once_the_new_writers_application_is_healthy(make_lab, wait_for):
    answers, asked = {"/west": [503, 307, 200], "/east": []}, []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            asked.append(self.path)
            self.send_response(answers[self.path].pop(0) if answers[self.path] else 503)
            self.send_header("Location", "/west")
            self.end_headers()

    lab = make_lab(content=False)
    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            health = {site: f"http://127.0.0.1:{server.server_port}/{site}" for site in ("east", "west")}
            install(lab, {"shop": {"when": ["after"], "health": health, "timeout_s": 8}}, wait_for)
            code, moved = lab.run("switch", "--to", "west")
            assert (code, asked) == (0, ["/west"] * 3), moved
            code, moved = lab.run("switch", "--to", "east")
        finally:
            server.shutdown()
    assert (code, moved["writer"], set(asked[3:])) == (5, "east", {"/east"})
    assert "it was not healthy within 8 s: HTTP 503" in moved["reason"]


def results(operation):
    return {(hook["name"], hook["when"]): hook["succeeded"] for hook in operation["hooks"]}


def test_hooks_gate_a_switch_hear_of_its_end_and_never_stop_a_failover(
    lab, wiki, wait_for, webhook, balancer, tmp_path
):
    log, jam = tmp_path / "events", tmp_path / "jam"
    # While `jam` exists, the gate starts a child, notes its pid there, and hangs.
    gate = 'if [ -e "$0" ]; then sleep 600 & echo $! > "$0"; wait; fi'
    daemon = '(sleep 3; echo later; touch "$0") & echo started'
    # Once requests are held, and a second before the fence, a client sends a write.
    (host, port), hold = balancer
    write = f"curl -sL -X PUT http://{host}:{port}/pages/Held -d '{json.dumps({'text': 'held'})}' -o /dev/null"
    client = f"""{write} -w '%{{http_code}} %header{{lorewiki-site}}' > "$0" & sleep 1"""
    hooks = {
        "balancer": {"when": ["pause", "resume"], "url": hold},
        "client": {"when": ["pause"], "order": 1, "command": ["sh", "-c", client, str(tmp_path / "answer")]},
        "gate": {"when": ["before"], "command": ["sh", "-c", gate, str(jam)], "timeout_s": 3},
        "log": {"when": ["before", "after"], "command": ["tee", "-a", str(log)]},
        "pager": {"when": ["abort"], "url": f"http://127.0.0.1:{webhook.server_port}/"},
        "daemon": {"when": ["after"], "command": ["sh", "-c", daemon, str(tmp_path / "alive")], "timeout_s": 2},
        "missing": {"when": ["after"], "operations": ["failover"], "command": [str(tmp_path / "missing")]},
    }
    hooks["gate"]["operations"] = ["switch", "failover", "rehearse"]
    install(lab, hooks, wait_for)

    assert lab.run("switch", "--to", "west", "--dry-run")[1]["hooks"] == []
    why = f"$(touch {tmp_path}/ran); `touch {tmp_path}/ran`"
    code, switched = lab.run("switch", "--to", "west", "--why", why)
    assert (code, [hook["detail"] for hook in switched["hooks"] if hook["name"] == "daemon"]) == (
        0,
        ["exit 0: started"],
    )
    wait_for((tmp_path / "alive").exists)
    wait_for((tmp_path / "answer").read_text)
    assert ((tmp_path / "answer").read_text(), switched["write_pause_seconds"] > 1) == ("201 west", True)
    events = [json.loads(line) for line in log.read_text().splitlines()]
    assert [(each["when"], each["writer"], each["outcome"], each["order"]["why"]) for each in events] == [
        ("before", "east", None, why),
        ("after", "west", "done", why),
    ]
    assert not (tmp_path / "ran").exists()

    lab.stall("rows")
    assert wiki.put("west", "Atlantis", "text") == 201
    code, aborted = lab.run("switch", "--to", "east", "--drain-timeout-s", "1")
    assert (code, [each["operation"] for each in webhook.events]) == (4, [aborted["operation"]])
    lab.unstall("rows")

    jam.touch()
    code, rehearsal = lab.run("rehearse")
    assert (code, rehearsal["order"]["to"], results(rehearsal)) == (3, "east", {("gate", "before"): False})
    code, refused = lab.run("switch", "--to", "east")
    assert (code, refused["writer"], results(refused)["gate", "before"]) == (3, "west", False)
    child = int(jam.read_text())
    wait_for(lambda: not psutil.pid_exists(child) or psutil.Process(child).status() == psutil.STATUS_ZOMBIE)

    code, failover = lab.run("failover", "--to", "east")
    assert (code, failover["writer"]) == (0, "east")
    assert "hook gate failed" in failover["reason"]
    assert "hook missing failed" in failover["reason"]
    wait_for(lambda: results(lab.run("history")[1]["operations"][-1]) == results(failover))
