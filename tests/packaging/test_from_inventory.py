"""A deployment that is installed and started from the very files of `init --hosts`, on a lab's empty stores.

Each machine is a folder and a loopback address. systemd is not running here, so the test starts what `install` has
enabled, by each unit's own command.
"""

import json
import os
import re
import shlex
import shutil
import subprocess
import sys
import urllib.error
import urllib.request
from contextlib import ExitStack
from pathlib import Path

import pytest
import tomli_w

from siteswitch_lab.waiting import wait_for

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("systemd-sysusers"), reason="needs root, systemd")

NODES = ["keeper", "scribe", "auditor", "controller"]
RUNS = {
    "east-a": NODES,
    "west-a": NODES,
    "east-app": ["guard", "gateway"],
    "west-app": ["guard", "gateway"],
    "witness": ["keeper"],
}


def inventory_of(lab, wheel):
    block = lab.nodes()[0].host.rpartition(".")[0]
    hosts = {name: f"{block}.{200 + number}" for number, name in enumerate(RUNS)}
    places = {"east": {}, "west": {}, "witness": {}}
    for name, runs in RUNS.items():
        machine = {"host": hosts[name], "local": hosts[name], "runs": runs}
        places[name.partition("-")[0]].setdefault("machines", {})[name] = machine
    for site in ("east", "west"):
        [rows], blobs = (its := lab.config().places[site]).rows, its.blobs
        places[site]["rows"] = [{"primary": rows.primary, "password": rows.password.reveal()}]
        keys = {"access_key": blobs.access_key.reveal(), "secret_key": blobs.secret_key.reveal()}
        places[site]["blobs"] = {"endpoints": blobs.endpoints, "bucket": blobs.bucket, "region": blobs.region, **keys}
    common = {"format": 1, "first_writer": "east", "packages": [str(wheel)], "clients": ["shop"]}
    return hosts, common | {"kinds": {"media": {"body": "blobs"}}, "places": places}


def install(folder, root):
    environment = os.environ | {"PYTHON": sys.executable}
    return subprocess.run([folder / "install", root], env=environment, capture_output=True, text=True)


def fetch(url, body=None, headers=None, method="GET"):
    request = urllib.request.Request(url, body, headers or {}, method=method)
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as answer:
            return answer.status, answer.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()


def enabled(root):
    return {link.name for link in root.glob("etc/systemd/system/*.wants/*")}


def start(stack, root, log):
    for name in enabled(root):
        if found := re.fullmatch(r"(.*@)(.*)\.service", name):
            line = re.search(r"ExecStart=(.*)", (root / f"etc/systemd/system/{found[1]}.service").read_text())[1]
            line = line.replace("%i", found[2]).replace("${STATE_DIRECTORY}", f"/var/lib/siteswitch/{found[2]}")
            command = [f"{root}{word}" if word.startswith("/") else word for word in shlex.split(line)]
            assert Path(command[0]).stat().st_mode & 0o555 == 0o555 and Path(command[0]).read_text().startswith("#!/")
            # Its interpreter too is named as the booted machine would see it.
            [interpreter] = re.findall(r'(?<=[!\s"])/opt/[^\s"]*/python[\d.]*', Path(command[0]).read_text())
            process = stack.enter_context(subprocess.Popen([f"{root}{interpreter}", *command], stdout=log, stderr=log))
            stack.callback(process.kill)


def test_it_installs_serves_and_switches(wheel, make_lab, run, tmp_path):
    lab, out, roots = make_lab(stores_only=True), tmp_path / "out", tmp_path / "roots"
    hosts, inventory = inventory_of(lab, wheel)

    def init():
        (tmp_path / "hosts.toml").write_text(tomli_w.dumps(inventory))
        run(sys.executable, "-m", "siteswitch", "init", "--hosts", tmp_path / "hosts.toml", "--out", out)

    def order(*words):
        command = [sys.executable, "-m", "siteswitch", "-c", out / "siteswitch.toml", "--json", "--yes", *words]
        done = subprocess.run(command, capture_output=True, text=True)
        return done.returncode, json.loads(done.stdout)

    def call(site, method, body=None):
        headers = {"Authorization": f"Bearer {(out / 'secrets/clients.shop').read_text().strip()}"}
        return fetch(f"http://{hosts[f'{site}-app']}:7500/v1/media/cat", body, headers, method)

    init()
    with ExitStack() as stack, (tmp_path / "machines.log").open("w") as log:
        stack.callback(shutil.rmtree, roots)
        for name in RUNS:
            (roots / name).mkdir(parents=True)
            if name != "east-a":  # One machine installs the packages, and the rest find them there.
                (roots / name / "opt").symlink_to(roots / "east-a/opt")
            done = install(out / "machines" / name, roots / name)
            assert done.returncode == 0, done.stderr
            start(stack, roots / name, log)
        wait_for(lab.folder, "a clean check", lambda: order("check")[0] == 0)
        assert call("east", "PUT", b"first")[0] == 201
        code, switch = order("switch", "--to", "west")
        assert code == 0, switch
        assert call("west", "GET") == (200, b"first")
        assert call("west", "PUT", b"second")[0] == 200

        assert b"siteswitch_guard_requests_total" in fetch(f"http://{hosts['west-app']}:7501/metrics")[1]

        leaked = {
            path: path.read_text() for path in (out / "secrets/clients.shop", out / "secrets/tokens.oncall.secret")
        }
        for path in leaked:
            path.unlink()
        init()
        for name in RUNS:
            assert install(out / "machines" / name, roots / name).returncode == 0
        wait_for(lab.folder, "the new tokens", lambda: order("check")[0] == 0 and call("west", "GET")[0] == 200)
        for path, token in leaked.items():
            path.write_text(token)
        assert call("west", "GET")[0] == 401
        assert "no such token" in order("status")[1]["reason"]

        secret = roots / "west-app/etc/siteswitch/secrets/clients.shop"
        group = re.search(r"siteswitch:x:(\d+)", (roots / "west-app/etc/group").read_text())[1]
        assert (secret.stat().st_mode & 0o777, secret.stat().st_gid) == (0o640, int(group))
        refusal = install(out / "machines/east-app", roots / "west-app")
        assert (refusal.returncode, "Nothing changed" in refusal.stderr) == (3, True)
        inventory["places"]["west"]["machines"]["west-app"]["runs"] = ["gateway"]
        init()
        assert install(out / "machines/west-app", roots / "west-app").returncode == 0
        assert enabled(roots / "west-app") == {"siteswitch.target", "siteswitch-gateway@west.service"}
        assert not secret.exists()
