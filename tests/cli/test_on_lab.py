"""The commands against real controllers."""

import csv
import io
import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path

import pytest

pytestmark = pytest.mark.bare


def printed(lab, *arguments):
    command = [sys.executable, "-m", "siteswitch", "-c", lab.config_path, *arguments]
    return subprocess.run(command, capture_output=True, check=True).stdout.decode()


def test_abort_ends_a_draining_switch_and_history_has_both(lab, wiki, wait_for):
    lab.stall("rows")
    assert wiki.put("east", "Atlantis", "text") == 201
    with ThreadPoolExecutor() as pool:
        switch = pool.submit(lab.run, "switch", "--to", "west", "--why", "power work")
        wait_for(lambda: switch.done() or lab.run("status")[1]["operation"])
        assert lab.run("abort")[0] == 0
        assert switch.result()[0] == 4
    assert wiki.put("east", "Atlantis", "still here") == 200

    def history():
        return [(each["type"], each["why"], each["outcome"]) for each in lab.run("history")[1]["operations"]]

    wait_for(lambda: history() == [("switch", "power work", "aborted"), ("abort", "", "done")])


def test_with_the_writer_frozen_a_failover_loses_what_its_dry_run_said(lab, wiki, wait_for):
    titles = ["=1+1", '-a,"b"\nc', "\x1b[2J\x00", "東京"]
    lab.stall("rows")
    assert {wiki.put("east", title, "text") for title in titles} == {201}
    wait_for(lambda: lab.run("status", "--via", "west")[1]["at_risk_keys"] == len(titles))
    lab.pause("east")
    assert lab.run("status")[1]["seen_from"] == "west"
    predicted = lab.run("failover", "--to", "west", "--dry-run")[1]["counts"]
    code, result = lab.run("failover", "--to", "west")
    assert (code, result["writer"], result["complete"]) == (0, "west", True)
    assert sum(result["counts"].values()) == sum(predicted.values()) == len(titles)
    assert lab.run("report", "--operation", result["operation"])[1]["counts"] == result["counts"]
    assert {json.loads(line)["key"] for line in printed(lab, "report", "--format", "jsonl").splitlines()} == set(titles)
    rows = csv.DictReader(io.StringIO(printed(lab, "report", "--format", "csv"), newline=""))
    assert {row["key"].removeprefix("'") for row in rows} == set(titles)
    assert "\x1b" not in printed(lab, "report")


def test_looking_and_dry_runs_change_nothing(module_lab, module_wiki):
    lab, wiki = module_lab, module_wiki
    assert wiki.put("east", "Atlantis", "text") == 201
    before = lab.run("status")[1]
    assert (before["writer"], before["operation"]) == ("east", None)
    assert before["sites"]["west"]["stores"].keys() == {"rows", "content", "blobs", "cache"}
    code, checked = lab.run("check")
    assert (code, checked["outcome"], checked["problems"]) == (0, "done", [])
    assert lab.run("report")[1]["counts"] == {}
    assert lab.run("conflicts", "list") == (0, {"conflicts": []})
    assert f"{before['epoch']}-" in printed(lab, "explain", "page", "Atlantis")
    assert lab.run("switch", "--to", "west", "--dry-run")[1]["write_pause_seconds"] > 0
    assert lab.run("failover", "--to", "west", "--dry-run")[0] == 0
    assert lab.run("switch", "--to", "west", "--expect-epoch", str(before["epoch"] + 1))[0] == 3
    assert lab.run("switch", "--to", "east")[0] == 0
    after = lab.run("status")[1]
    assert (after["writer"], after["epoch"]) == ("east", before["epoch"])


def test_a_report_says_what_each_write_did_and_conflicts_are_settled_in_bulk(module_lab, module_wiki, wait_for):
    lab, wiki = module_lab, module_wiki
    talk = [f"Talk:{number}" for number in range(40)]
    by = {"Kept": '=Café "bot", <b>', "Deleted": "the nightly cleaner"}
    assert {wiki.put("east", title, "one\ntwo") for title in ("Changed", "Deleted", "Kept")} == {201}
    wait_for(lambda: lab.run("status")[1]["at_risk_keys"] == 0)
    lab.stall("rows")
    began = datetime.now(UTC).replace(microsecond=0)
    with ThreadPoolExecutor(8) as pool:
        assert set(
            pool.map(lambda title: wiki.put("east", title, "one\n2", by.get(title)), [*talk, "Changed", "Kept"])
        ) == {200, 201}
    assert wiki.delete("east", "Deleted", by["Deleted"]) < 300
    assert [wiki.put("east", "Refused", "text", actor) for actor in ("x" * 256, "\udce9")] == [400, 400]
    ended = datetime.now(UTC)
    lab.kill(*(node.name for node in lab.nodes("east", "scribe")))
    assert lab.run("failover", "--to", "west", "--why", "a fire")[0] == 0

    lines = {line["key"]: line for line in map(json.loads, printed(lab, "report", "--format", "jsonl").splitlines())}
    actions = dict.fromkeys(talk, "created") | {"Changed": "changed", "Kept": "changed", "Deleted": "deleted"}
    assert {key: line["action"] for key, line in lines.items()} == actions
    assert all(began <= datetime.fromisoformat(line["time"]) <= ended for line in lines.values())
    assert {key: line["actor"] for key, line in lines.items()} == dict.fromkeys(actions) | by
    [row] = csv.DictReader(io.StringIO(printed(lab, "report", "--format", "csv", "--search", "CAFÉ")))
    assert (row["key"], row["actor"]) == ("Kept", f"'{by['Kept']}")
    [witness] = [Path(node["data_dir"]) for node in lab.info()["nodes"] if node["name"].startswith("witness-keeper")]
    kept = b"".join(path.read_bytes() for path in witness.glob("*.*"))
    assert (b"Deleted" in kept, b"nightly" in kept) == (True, False)
    table = printed(lab, "report")
    assert "Deleted  (by the nightly cleaner)" in table
    assert "ordered an emergency move to west (a fire)" in " ".join(table.split()[:30])
    assert "42 missing the latest write" in table and "applied before anyone could read" in table

    with ThreadPoolExecutor(8) as pool:
        assert set(pool.map(lambda title: wiki.put("west", title, "one\nlater"), [*talk, "Kept"])) == {200, 201}
    assert wiki.delete("west", "Changed") < 300
    lab.unstall("rows")
    lab.start("east")
    rejoined = lab.run("rejoin", "--site", "east")[1]
    assert rejoined["counts"]["conflict"] == 42 and "No finding is open" not in rejoined["reason"]
    assert printed(lab, "conflicts", "show", "page", "Kept", "--diff").splitlines()[-3:] == [" one", "-later", "+2"]
    assert printed(lab, "conflicts", "show", "page", "Kept") == "one\n2"
    assert lab.run("conflicts", "show", "page", "Kept")[1]["actor"] == by["Kept"]
    assert [one["actor"] for one in lab.run("conflicts", "list")[1]["conflicts"] if one["actor"]] == [by["Kept"]]

    def settle(title):
        keep = "current" if title.startswith("Talk:1") else "stranded"
        return lab.run("conflicts", "resolve", "page", title, "--keep", keep)[0]

    with ThreadPoolExecutor(4) as pool:
        assert list(pool.map(settle, [*talk, "Kept", "Changed"])) == [0] * 41 + [3]
    served = [wiki.get("west", title) for title in ("Talk:1", "Talk:2", "Kept", "Changed")]
    assert served == ["one\nlater", "one\n2", "one\n2", 404]
    _, *groups = lab.run("report")[1]["summary"]
    assert [" ".join(line.split()[:2]) for line in groups] == ["11 discarded", "1 waiting", "30 repaired,", "1 deleted"]
