"""Machines of a spread lab that never come, or that are destroyed and replaced. Loopback addresses stand for them."""

import shutil
import subprocess
import sys
import time

import pytest
import tomli_w

from siteswitch_lab import http, lifecycle, seed
from siteswitch_lab.drills.base import NO_FAILOVER, expect_writes, switch_under_load, workload
from siteswitch_lab.judge import runs
from siteswitch_lab.lab import Lab
from siteswitch_lab.servers.patroni import Patroni
from siteswitch_lab.waiting import wait_for

pytestmark = [pytest.mark.unrepaired, pytest.mark.long]

STORES = ["rows", "content", "blobs", "cache"]
HARNESS = ["keeper", "scribe", "auditor", "controller", "web"]
LAB = [sys.executable, "-m", "siteswitch_lab"]


class Machines:
    def __init__(self, folder):
        self.folder, self.labs = folder, []

    def list(self, machines, **settings):
        block = lifecycle.free_block()
        hosts = ["127.{}.{}.{}".format(*block, 2 + n) for n in range(len(machines))]
        listed = [{"names": [h], "place": p, "roles": roles} for h, (p, roles) in zip(hosts, machines, strict=True)]
        (self.folder / "hosts.toml").write_text(tomli_w.dumps({"format": 1, "hosts": listed, **settings}))
        subprocess.run([*LAB, "secrets", self.folder / "shared"], check=True)
        self.labs = [Lab(self.folder / host) for host in hosts]
        return self.labs

    def join(self, *labs):
        words = [*LAB, "join", "--inventory", self.folder / "hosts.toml", "--secrets", self.folder / "shared"]
        joins = [subprocess.Popen([*words, "--host", lab.folder.path.name, "--dir", lab.folder.path]) for lab in labs]
        assert [join.wait(400) for join in joins] == [0] * len(labs)


@pytest.fixture
def machines(tmp_path):
    yield (made := Machines(tmp_path))
    for lab in made.labs:
        lab.down()


def test_the_data_is_loaded_and_served_though_some_machines_never_come(machines):
    absent = [("east", ["web"]), ("east", ["scribe", "controller", "etcd"]), ("clients", ["reader"])]
    replicas = [("east", ["rows"]), ("west", ["rows"])]
    present = [("east", [*STORES, "etcd"]), ("east", [*HARNESS, "etcd"]), ("west", STORES), ("west", HARNESS)]
    labs = machines.list([absent[0], *present, ("witness", ["keeper"]), *absent[1:], *replicas], pages=50, media=1200)
    machines.join(*labs[1:6])
    lab = labs[5]
    for site in ("east", "west"):
        url = f"{lab.urls(site)[-1]}/media/File-1199"
        assert wait_for(lab.folder, url, lambda url=url: http.get(url)) == seed.file_bytes(1199)
    wait_for(lab.folder, "a switch", lambda: lab.run("switch", "--to", "west")[0] == 0, seconds=60)

    machines.join(labs[6], *labs[-2:])
    Patroni(labs[1].folder, lab.nodes("east", "rows")[0]).settle()


def test_the_data_is_loaded_though_the_machine_that_would_set_up_each_store_never_comes(machines):
    first = ("east", ["controller", "content", "blobs", "meter"])
    east = [("east", ["content", "blobs", "meter"]), ("east", [*STORES, *HARNESS, "meter"])]
    others = [("west", [*STORES, *HARNESS, "meter"]), ("witness", ["keeper"])]
    late, *labs = machines.list([first, *east, *others], pages=50, media=2100)
    machines.join(*labs)
    lab = labs[-1]
    for site in ("east", "west"):
        for path, body in (("media/File-2099", seed.file_bytes(2099)), ("pages/Page-49", seed.page_html(49))):
            url = f"{lab.urls(site)[0]}/{path}"
            assert body in wait_for(lab.folder, url, lambda url=url: http.get(url))
    machines.join(late)  # It returns only once its stores have the accounts that were made without it.


@pytest.mark.parametrize(
    "east",
    [
        [["rows", "blobs"], ["rows", "blobs"], ["blobs", "cache"], ["content", "etcd", *HARNESS]],
        [["content"], ["content"], ["content"], ["rows", "blobs", "cache", *HARNESS]],
    ],
    ids=["rows and blobs", "content"],
)
def test_each_of_the_writers_store_machines_is_replaced_by_an_empty_one_under_load(machines, tmp_path, east):
    listed = [*(("east", roles) for roles in east), ("west", STORES), ("west", HARNESS), ("witness", ["keeper"])]
    labs = machines.list(listed, pages=1000, media=2100)
    machines.join(*labs)
    lab = labs[-1]

    def script(trial):
        with trial.load(file_share=0.15):
            for old in labs[:3]:
                time.sleep(3)
                old.down()
                shutil.rmtree(old.folder.path)
                expect_writes(trial, f"without {old.folder.path.name}")
                machines.join(old)
                trial.expect(trial.wait_until(lambda: trial.command("check").exit_code == 0), "`check` passes")
                trial.settle()
        trial.require(trial.command("audit"), "done")
        switch_under_load(trial)

    judged = runs.run(lab, "replaced-machines", script, workload(30), tmp_path / "runs", untested=NO_FAILOVER)
    assert judged.verdict == "pass", [verdict for verdict in judged.verdicts if verdict.verdict != "pass"]
    for number in range(100, 2100, 7):
        assert http.get(f"{lab.urls('east')[0]}/media/File-{number}") == seed.file_bytes(number)
