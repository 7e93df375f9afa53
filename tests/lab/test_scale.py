"""`bench scale`, with loopback addresses for machines."""

import json
import subprocess
import sys
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import pytest
import tomli_w

from siteswitch_lab import http, lifecycle
from siteswitch_lab.judge import record
from siteswitch_lab.lab import Lab
from siteswitch_lab.waiting import wait_for

pytestmark = pytest.mark.bare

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


def bench(tmp_path, site, *options, **settings):
    machines = [(place, roles) for place in ("east", "west") for roles in site]
    machines += [("witness", ["keeper"]), ("clients", ["reader", "meter"])]
    hosts = ["127.{}.{}.{}".format(*block, 2 + n) for block in [lifecycle.free_block()] for n in range(len(machines))]
    listed = [{"names": [h], "place": place, "roles": roles} for h, (place, roles) in zip(hosts, machines, strict=True)]
    inventory = {"format": 1, "shards": 2, "pages": 600, "media": 2600, "hosts": listed, **settings}
    (tmp_path / "hosts.toml").write_text(tomli_w.dumps(inventory))
    (tmp_path / "hook").write_text(HOOK.format(python=sys.executable))
    subprocess.run([sys.executable, "-m", "siteswitch_lab", "secrets", tmp_path / "shared"], check=True)
    with ExitStack() as stack:
        for lab in (Lab(tmp_path / host) for host in hosts):
            stack.callback(lambda lab=lab: lab.folder.plan_file.exists() and lab.down())
        subprocess.run(["sh", tmp_path / "hook", "on", *hosts], check=True)
        options += ("--rate", "40", "--reads", "100", "--switches", "1", "--steady-s", "3", "--runs", tmp_path / "runs")
        options += ("--dir", tmp_path / hosts[-1], "--json")
        done = subprocess.run([sys.executable, "-m", "siteswitch", "bench", "scale", *options], stdout=subprocess.PIPE)
        for web in lab.nodes(role="web"):  # The run does not wait for those of the machines that it has brought back.
            wait_for(lab.folder, web.name, partial(http.get, f"http://{web.address}/serving"))
    result = json.loads(done.stdout)
    assert result["verdict"] == "pass", result["promises"]
    return result


def test_the_whole_sequence_keeps_every_promise(tmp_path):
    steps = [f"--step={step}" for step in ("steady", "switches", "emergency", "machines")]
    result = bench(tmp_path, SITE, *steps, "--lag-s", "0", "--hook", f"sh {tmp_path / 'hook'}")
    assert result["phases"]["steady_0.8"]["reads"]["per_second"] > 0
    assert result["phases"]["steady_0.8"]["usage"]["east relay"]["nodes"] == 2
    assert result["emergency"]["repair_seconds"]
    assert [len(cells) for cells in result["phases"]["rejoin"]["caught_up_at"].values()] == [2, 2, 2]
    ordered = [step for step in record.load(Path(result["record"])).steps if step.name == "switch"]
    assert [one["outcome"] for one in result["switch_tries"]] == [step.result["outcome"] for step in ordered]
    assert result["phases"]["compared"]["compared_after_seconds"]
    assert result["filling"]["not_serving"] == []
    assert not any(phase["reads"].get("unsent") for phase in result["phases"].values()), "a reader kept its answers"
    written = (Path(result["record"]) / "phases.jsonl").read_text().splitlines()
    assert [json.loads(line)["phase"] for line in written] == list(result["phases"])


@pytest.mark.long
def test_one_site_in_cells_takes_every_read_through_a_switch(tmp_path):
    site = [["rows", "rows", "content", "blobs", "cache", "cache"], *SITE[1:]]
    steps = [f"--step={step}" for step in ("switches", "ceiling")]
    phases = bench(tmp_path, site, *steps, "--reads-at", "west", cells=True)["phases"]
    assert phases["switches"]["reads"]["per_second"] > 0
    assert phases["switches"]["reads"]["errors"] == 0
    assert phases["switches"]["usage"]["west web"]["nodes"] == 2
    assert "reads_125" in phases
