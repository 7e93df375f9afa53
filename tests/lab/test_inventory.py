"""A lab over many machines, with loopback addresses for machines."""

import json
import shutil
import subprocess
import sys
import urllib.request
from contextlib import ExitStack

import pytest

from siteswitch_lab import http, inventory, lifecycle, seed
from siteswitch_lab.errors import UsageError
from siteswitch_lab.lab import Lab
from siteswitch_lab.waiting import wait_for

INVENTORY = """
format = 1
pages = 5
media = 2100
hosts = [
    {{ names = ["{0}"], place = "east", roles = ["rows", "content", "blobs", "cache"] }},
    {{ names = ["{1}"], place = "east", roles = ["keeper", "scribe", "auditor", "controller", "web", "web"] }},
    {{ names = ["{2}"], place = "west", roles = ["rows", "content", "blobs", "cache"] }},
    {{ names = ["{3}"], place = "west", roles = ["keeper", "scribe", "auditor", "controller", "web"] }},
    {{ names = ["{4}"], place = "witness", roles = ["keeper"] }},
]
"""


def command(*words):
    return [sys.executable, "-m", "siteswitch_lab", *map(str, words)]


def test_each_host_starts_its_part_and_reuses_its_disks_or_is_refilled(tmp_path):
    hosts = ["127.{}.{}.{}".format(*block, n) for block in [lifecycle.free_block()] for n in range(2, 7)]
    (tmp_path / "hosts.toml").write_text(INVENTORY.format(*hosts))
    subprocess.run(command("secrets", tmp_path / "shared"), check=True)
    labs = [Lab(tmp_path / host) for host in hosts]

    def join_all(hosts=hosts):
        shared = ["--inventory", tmp_path / "hosts.toml", "--secrets", tmp_path / "shared"]
        joins = [subprocess.Popen(command("join", *shared, "--host", h, "--dir", tmp_path / h)) for h in hosts]
        assert [join.wait() for join in joins] == [0] * len(hosts)

    def ask(site, title, text=None):
        body = text and json.dumps({"text": text}).encode()
        headers = {"Accept": "application/json", "Content-Type": "application/json"}
        request = urllib.request.Request(f"{labs[0].urls(site)[0]}/pages/{title}", body, headers)
        request.method = "PUT" if text else "GET"
        return wait_for(labs[0].folder, f"{title} at {site}", lambda: [http.get(request)], seconds=120)[0]

    with ExitStack() as stack:
        for lab in labs:
            stack.callback(lambda lab=lab: lab.folder.plan_file.exists() and lab.down())
        join_all()
        assert json.loads(ask("west", "Page-4"))["text"] == seed.page_text(4)
        assert http.get(f"{labs[0].urls('west')[0]}/media/File-2099") == seed.file_bytes(2099)
        ask("east", "Page-0", "before the outage")
        for lab in labs:
            lab.down()
        join_all()
        assert json.loads(ask("east", "Page-0"))["text"] == "before the outage"
        assert labs[4].run("switch", "--to", "west")[1]["outcome"] == "done"
        assert json.loads(ask("west", "Page-0"))["text"] == "before the outage"

        # The standby's stores' machine is destroyed, and a new one takes its address.
        labs[0].down()
        shutil.rmtree(labs[0].folder.path)
        join_all(hosts[:1])
        wait_for(labs[0].folder, "a switch back", lambda: labs[4].run("switch", "--to", "east")[0] == 0, seconds=120)
        assert json.loads(ask("east", "Page-0"))["text"] == "before the outage"
        with pytest.raises(UsageError, match="real network"):
            labs[0].heal()
    assert max(node.port() for node in labs[0].nodes()) < 16384


@pytest.mark.parametrize(
    ("old", "new", "complaint"),
    [
        ('"blobs", ', "", "east has no host for blobs"),
        ('roles = ["keeper"]', 'roles = ["web"]', "only keepers"),
        ("127.0.0.6", "127.0.0.5", "only one place"),
        ("127.0.0.2", "127.0.0.9", "no host is named"),
        ("pages = 5", "shards = 2", "same number"),
        ("pages = 5", "paegs = 5", "`paegs` is not a setting. Did you mean `pages`"),
        ('place = "east"', 'place = "East"', "Did you mean `east`"),
        ("127.0.0.6", "", "must be a host's name"),
    ],
)
def test_a_wrong_inventory_is_refused_with_the_reason(tmp_path, old, new, complaint):
    path = tmp_path / "hosts.toml"
    path.write_text(INVENTORY.format(*(f"127.0.0.{n}" for n in range(2, 7))).replace(old, new))
    with pytest.raises(UsageError, match=complaint):
        inventory.read(path, "127.0.0.2")
