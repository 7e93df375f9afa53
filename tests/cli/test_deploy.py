"""The files in deploy/, read by the programs that they are for."""

import json
import os
import re
import shutil
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path
from urllib.parse import urlsplit

import pytest

DEPLOY = Path(__file__).parents[2] / "deploy"
PANELS = json.loads((DEPLOY / "grafana-dashboard.json").read_text())["panels"]
QUERIES = [target["expr"] for panel in PANELS for target in panel["targets"]]


def program(name):
    return shutil.which(name, path=f"{os.environ['PATH']}:/usr/sbin") or pytest.skip(f"{name} is not on PATH")


def output(name, *arguments):
    done = subprocess.run([program(name), *arguments], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert done.returncode == 0, done.stdout
    return done.stdout


def test_promtool_accepts_the_configuration_the_alerts_and_the_dashboards_queries(tmp_path):
    rules = [{"record": f"panel_{number}", "expr": query} for number, query in enumerate(QUERIES)]
    (tmp_path / "panels.yml").write_text(json.dumps({"groups": [{"name": "panels", "rules": rules}]}))
    assert "SUCCESS" in output("promtool", "check", "rules", tmp_path / "panels.yml")
    assert "SUCCESS" in output("promtool", "check", "config", "--syntax-only", DEPLOY / "prometheus/prometheus.yml")
    assert "SUCCESS" in output("promtool", "test", "rules", DEPLOY / "prometheus/alerts.test.yml")


def test_systemd_finds_nothing_wrong_with_the_units(tmp_path):
    for unit in (DEPLOY / "systemd").iterdir():
        (tmp_path / unit.name).write_text(unit.read_text().replace("/opt/siteswitch", sys.prefix))
    assert output("systemd-analyze", "verify", *tmp_path.iterdir()) == ""


def test_every_metric_that_an_alert_or_a_panel_uses_is_served(module_lab, wait_for):
    info = module_lab.info()
    used = set(
        re.findall(
            r"(?:siteswitch|lorewiki|process)_\w+", (DEPLOY / "prometheus/alerts.yml").read_text() + str(QUERIES)
        )
    )
    wait_for(lambda: module_lab.run("status")[1]["at_risk_keys"] is not None)
    text = output(
        "curl",
        "-fsS",
        "--cacert",
        info["ca_file"],
        f"{info['console']}/metrics",
        f"https://{module_lab.nodes('east', 'keeper')[0].at('http')}/metrics",
        f"{module_lab.urls('east')[0]}/metrics",
    )
    assert used <= set(re.findall(r"^\w+", text, re.MULTILINE))


def test_a_rehearsal_that_passes_moves_the_metric_of_its_alert(module_lab, wait_for):
    info = module_lab.info()

    def passed_at():
        text = output("curl", "-fsS", "--cacert", info["ca_file"], f"{info['console']}/metrics")
        return [round(float(at)) for at in re.findall(r"^siteswitch_rehearsal_passed\w+ (.+)", text, re.MULTILINE)]

    wait_for(lambda: passed_at() == [0])
    code, rehearsal = module_lab.run("rehearse")
    assert code == 0, rehearsal["reason"]
    wait_for(lambda: passed_at() == [round(datetime.fromisoformat(rehearsal["started"]).timestamp())])


def test_curl_through_haproxy_sees_no_error_across_planned_switches(module_lab, tmp_path, wait_for):
    listener = socket.create_server(("127.0.0.1", 0))
    url = f"http://127.0.0.1:{listener.getsockname()[1]}/pages/Through"
    text = (DEPLOY / "haproxy.cfg").read_text().replace("bind :8080", f"bind fd@{listener.fileno()}")
    text = text.replace("parse-resolv-conf", "nameserver unused 127.0.0.1:9")
    for site in ("east", "west"):
        text = text.replace(f"web-0.{site}.example.org:8000", urlsplit(module_lab.urls(site)[0]).netloc)
    (tmp_path / "haproxy.cfg").write_text(text.replace("127.0.0.1:8079", f"127.0.0.2:{listener.getsockname()[1]}"))
    answers, stop = [], tmp_path / "stop"

    def client(*options):
        while not stop.exists():
            answers.append(
                output(
                    "curl",
                    "-sSL",
                    "-o",
                    os.devnull,
                    "-w",
                    "%{method} %{http_code} %header{lorewiki-site}",
                    url,
                    *options,
                )
            )

    haproxy = subprocess.Popen(
        [program("haproxy"), "-db", "-f", tmp_path / "haproxy.cfg"], pass_fds=[listener.fileno()]
    )
    write = "-X", "PUT", "-d", '{"text": "hello"}'
    with listener, haproxy, ThreadPoolExecutor() as pool:
        try:
            output("curl", "-fsSL", url, *write)
            clients = [pool.submit(client, *write), pool.submit(client)]
            for site in ("west", "east"):
                assert module_lab.run("switch", "--to", site)[0] == 0
                since = len(answers)
                wait_for(lambda site=site, since=since: answers[since:].count(f"PUT 200 {site}") >= 10)
            stop.touch()
            for each in clients:
                each.result()
        finally:
            stop.touch()
            haproxy.terminate()
    assert {tuple(answer.split()[:2]) for answer in answers} == {("PUT", "200"), ("GET", "200")}


def test_every_node_serves_metrics_and_only_controllers_the_api(module_lab):
    config = module_lab.config()
    curl = "curl", "-sS", "--cacert", config.tls.ca_file, "--connect-to"
    for _, role, node in map(config.find, config.node_names()):
        assert "process_cpu_seconds_total" in output(*curl, f"::{node.http}", "https://siteswitch/metrics")
        problem = json.loads(output(*curl, f"::{node.http}", "https://siteswitch/api/status"))
        assert problem["status"] == (401 if role == "controller" else 404)


@pytest.mark.parametrize("word", ["False", "no", "0", "None", "", "True", "yes"])
def test_a_clone_that_fails_has_erased_the_old_copy_only_if_told_to(word, tmp_path):
    (old := tmp_path / "copy-first").mkdir()
    for name, like in {"pg_isready": "true", "pg_basebackup": "false"}.items():
        (tmp_path / name).symlink_to(program(like))
    options = [f"--datadir={tmp_path}/current", "--connstring=leader", f"--bin_dir={tmp_path}"]
    assert subprocess.run(["sh", DEPLOY / "patroni-clone.sh", *options, f"--delete_first={word}"]).returncode == 1
    assert old.exists() == (word not in ("True", "yes"))
