"""The lab with the product running in it."""

import json
import subprocess
import sys
import time
import urllib.request
from collections import Counter

import psutil
import pytest

from siteswitch_lab import http, seed
from siteswitch_lab.plan import SITES
from siteswitch_lab.waiting import wait_for

pytestmark = pytest.mark.bare


def write(lab, site, path, body):
    headers = {"Content-Type": "application/json"}
    http.get(urllib.request.Request(f"{lab.urls(site)[0]}/{path}", body, headers, method="PUT"), seconds=60)


def test_both_sites_serve_the_preloaded_data(module_lab):
    for site in SITES:
        for url in module_lab.urls(site):
            page = http.get(urllib.request.Request(f"{url}/pages/Page-99", headers={"Accept": "application/json"}))
            assert json.loads(page)["text"] == seed.page_text(99)
            assert http.get(f"{url}/media/File-99") == seed.file_bytes(99)


def test_info_names_the_real_processes(module_lab):
    command = [sys.executable, "-m", "siteswitch", "lab", "info", "--json", "--dir", module_lab.folder.path]
    info = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    for node in info["nodes"]:
        root = psutil.Process(node["pid"])
        front = root.children() if node["role"] == "blobs" else []
        sockets = [socket for process in (root, *front) for socket in process.net_connections("tcp")]
        assert node["address"] in {f"{s.laddr.ip}:{s.laddr.port}" for s in sockets if s.status == psutil.CONN_LISTEN}


@pytest.mark.parametrize("store", ["rows", "content", "blobs", "cache"])
def test_a_stall_holds_every_carrier_of_its_store(module_lab, store):
    def behind_keys():
        return module_lab.run("status")[1]["sites"]["west"]["stores"][store]["behind_keys"]

    module_lab.stall(store)
    try:
        write(module_lab, "east", f"pages/{store}", b'{"text": "held"}')
        write(module_lab, "east", f"media/{store}", b"held")
        time.sleep(3)  # The auditors copy by themselves what has not come after half a second.
        assert behind_keys() != 0
    finally:
        module_lab.unstall(store)
    wait_for(module_lab.folder, "west to catch up", lambda: behind_keys() == 0, seconds=120)


def test_nothing_goes_around_the_link(module_lab):
    """Every socket of every node must end in the node's own place, or at the link's address for that place."""
    lab, plan = module_lab, module_lab.folder.plan
    seen = set()

    def look():
        for node in plan.nodes:
            root = psutil.Process(lab.pid(node.name))
            for process in (root, *root.children(recursive=True)):
                try:
                    sockets = process.net_connections("inet")
                except psutil.NoSuchProcess:
                    continue
                # A socket that was accepted has the node's own address at its near end.
                seen.update((node, s.raddr.ip) for s in sockets if s.raddr and s.laddr.ip != node.host)

    for writer, standby in (SITES, SITES[::-1]):
        write(lab, writer, "pages/Page-1", b'{"text": "edited"}')
        write(lab, writer, "media/File-1", b"replaced")
        look()
        code, answer = lab.run("switch", "--to", standby)
        assert code == 0, answer
        look()

    crossings = Counter()
    for node, host in seen:
        if host not in {neighbour.host for neighbour in plan.select(node.place)}:
            [target] = [other for other in plan.nodes if plan.proxy_host(node.place, other) == host] or [None]
            # Cassandra knows itself, too, by the address at which the other site reaches it.
            assert target or node.role == "content", f"{node.name} dialled {host}"
            if target and target.place != node.place:
                crossings[node.role, target.role] += 1
            else:
                assert host not in {other.host for other in plan.nodes}, f"{node.name} dialled {host}"
    assert {("rows", "rows"), ("content", "content"), ("auditor", "auditor"), ("scribe", "keeper")} <= set(crossings)
    for direction in ("east>west", "west>east"):
        assert set(lab.traffic()[direction]) >= {"rows", "content", "blobs", "control"}
