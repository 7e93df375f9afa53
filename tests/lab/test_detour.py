"""Lags between machines. Two network namespaces stand for them, with no route to anywhere else."""

import os
import shutil
import subprocess
import sys
import time
from contextlib import ExitStack
from functools import partial

import pytest
import tomli_w

from siteswitch_lab import credentials, inventory
from siteswitch_lab.folder import Folder
from siteswitch_lab.plan import SITE_ROLES
from siteswitch_lab.waiting import wait_for

HOSTS = {"east": "10.0.0.1", "west": "10.0.0.2"}
LAB = [sys.executable, "-m", "siteswitch_lab"]
LINK = "import sys; from siteswitch_lab import folder; from siteswitch_lab.link import control\n"
LINK += "getattr(control, sys.argv[1])(folder.Folder(sys.argv[2]))"


@pytest.fixture
def machines():
    """For each site, the words that run a command on its machine."""
    if os.geteuid() or not shutil.which("nft") or subprocess.run(["unshare", "--net", "true"]).returncode:
        pytest.skip("this needs root, network namespaces and nft")
    with ExitStack() as stack:
        pids, idle = [], ["unshare", "--net", "sh", "-c", "echo; exec cat"]
        for _ in HOSTS:
            holder = stack.enter_context(subprocess.Popen(idle, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            holder.stdout.readline()
            pids.append(holder.pid)
        on = {site: ["nsenter", "--net", f"--target={pid}"] for site, pid in zip(HOSTS, pids, strict=True)}
        cable = f"link add east type veth peer name west netns {pids[1]}"
        subprocess.run([*on["east"], "ip", *cable.split()], check=True)
        for site, host in HOSTS.items():
            steps = f"address add {host}/30 dev {site}\nlink set {site} up\nlink set lo up\n"
            subprocess.run([*on[site], "ip", "-batch", "-"], input=steps, text=True, check=True)
        yield on


def test_a_command_at_one_site_holds_its_own_traffic_to_one_store_of_the_other(machines, tmp_path):
    hosts = [{"names": [host], "place": site, "roles": list(SITE_ROLES)} for site, host in HOSTS.items()]
    (tmp_path / "hosts.toml").write_text(tomli_w.dumps({"format": 1, "lags": True, "hosts": hosts}))
    subprocess.run([*LAB, "secrets", tmp_path / "shared"], check=True)
    east, west = (Folder(tmp_path / site) for site in HOSTS)
    for folder in (east, west):
        folder.path.mkdir()
        folder.create(inventory.read(tmp_path / "hosts.toml", HOSTS[folder.path.name]))
        credentials.install(folder, tmp_path / "shared")
    stores = {role: east.plan.select("east", role)[0] for role in ("rows", "blobs")}

    def run(site, *words):
        return subprocess.run([*machines[site], *words], check=True, capture_output=True).stdout

    def answers(site, role, seconds=10):
        get = ["curl", "--noproxy", "*", "--fail", "--max-time", str(seconds)]
        return not subprocess.run([*machines[site], *get, stores[role].address], capture_output=True).returncode

    with ExitStack() as stack:
        for role, node in stores.items():
            serve = [sys.executable, "-m", "http.server", "--bind", node.host, str(node.port())]
            stack.callback(subprocess.Popen([*machines["east"], *serve], cwd=east.copies).kill)
            wait_for(east, role, partial(answers, "west", role), seconds=30)
        stack.callback(run, "east", sys.executable, "-c", LINK, "stop", east.path)
        run("east", sys.executable, "-c", LINK, "start", east.path)
        assert answers("west", "blobs")

        run("west", *LAB, "stall", "blobs", "--dir", west.path)
        assert not answers("west", "blobs", 1)
        assert answers("west", "rows") and answers("east", "blobs")
        run("west", *LAB, "unstall", "blobs", "--dir", west.path)
        assert answers("west", "blobs")

        began = time.monotonic()
        run("west", *LAB, "lag", "rows", "5", "--dir", west.path)
        assert answers("west", "rows", 30) and time.monotonic() - began >= 5

        run("west", *LAB, "stall", "blobs", "--dir", west.path)
        run("east", sys.executable, "-c", LINK, "stop", east.path)
        assert answers("west", "blobs") and not run("east", "nft", "list", "ruleset")
