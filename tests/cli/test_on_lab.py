"""The commands against real controllers."""

import csv
import io
import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor


def printed(lab, *arguments):
    command = [sys.executable, "-m", "siteswitch", "-c", lab.config_path, *arguments]
    return subprocess.run(command, capture_output=True, check=True).stdout.decode()


def test_looking_and_dry_runs_change_nothing(lab, wiki):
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
