"""`bench scale` and `bench cells`, with loopback addresses for machines."""

import json
import subprocess
import sys
from contextlib import ExitStack

import pytest
import tomli_w

from siteswitch_lab import lifecycle
from siteswitch_lab.lab import Lab

SITE = [
    ["rows", "rows", "content", "blobs", "cache", "cache", "cache", "meter"],
    ["keeper", "scribe", "auditor", "controller", "relay", "meter"],
    ["relay", "web", "meter"],
    ["web", "meter"],
]
HOOK = """
cd "$(dirname "$0")"; action=$1; shift
for host; do
    case $action in
        off) {python} -m siteswitch_lab down --dir $host & ;;
        on) {python} -m siteswitch_lab join --inventory hosts.toml --secrets shared --host $host --dir $host & ;;
    esac
done
wait
"""


def bench(tmp_path, site, name, *options, **settings):
    machines = [(place, roles) for place in ("east", "west") for roles in site]
    machines += [("witness", ["keeper"]), ("clients", ["reader", "meter"])]
    hosts = ["127.{}.{}.{}".format(*block, 2 + n) for block in [lifecycle.free_block()] for n in range(len(machines))]
    listed = [{"names": [h], "place": place, "roles": roles} for h, (place, roles) in zip(hosts, machines, strict=True)]
    inventory = {"format": 1, "shards": 2, "pages": 2600, "media": 600, "hosts": listed, **settings}
    (tmp_path / "hosts.toml").write_text(tomli_w.dumps(inventory))
    (tmp_path / "hook").write_text(HOOK.format(python=sys.executable))
    subprocess.run([sys.executable, "-m", "siteswitch_lab", "secrets", tmp_path / "shared"], check=True)
    with ExitStack() as stack:
        for lab in (Lab(tmp_path / host) for host in hosts):
            stack.callback(lambda lab=lab: lab.folder.plan_file.exists() and lab.down())
        subprocess.run(["sh", tmp_path / "hook", "on", *hosts], check=True)
        options += ("--reads", "100", "--switches", "1", "--runs", tmp_path / "runs")
        options += ("--dir", tmp_path / hosts[-1], "--json")
        done = subprocess.run([sys.executable, "-m", "siteswitch", "bench", name, *options], stdout=subprocess.PIPE)
    result = json.loads(done.stdout)
    assert result["verdict"] == "pass", result["promises"]
    return result


def test_the_whole_sequence_keeps_every_promise(tmp_path):
    result = bench(tmp_path, SITE, "scale", "--rate", "40", "--lag-s", "0", "--hook", f"sh {tmp_path / 'hook'}")
    assert result["steady"]["reads"]["per_second"] > 0
    assert result["steady"]["usage"]["east relay"]["nodes"] == 2
    assert result["emergency"]["repair_seconds"]


@pytest.mark.long
def test_one_site_in_cells_takes_every_read_through_a_switch(tmp_path):
    site = [["rows", "rows", "content", "blobs", "cache", "cache"], *SITE[1:]]
    result = bench(tmp_path, site, "cells", "--edits", "10", "--seconds", "3", cells=True)
    assert result["moving"]["reads"]["per_second"] > 0
    assert result["steady"]["usage"]["west web"]["nodes"] == 2
