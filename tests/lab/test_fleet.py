"""`bench fleet`: its record, its time limits, and a whole run with loopback addresses for machines."""

import dataclasses
import json
import random
import subprocess
import sys
import time
from contextlib import ExitStack
from functools import partial
from unittest.mock import Mock

import pytest

from siteswitch_lab import inventory, seed
from siteswitch_lab.judge import record
from siteswitch_lab.judge.record import NO_VERSION, SEED, Call, RecordError, Step
from siteswitch_lab.judge.trial import StuckError, Trial
from siteswitch_lab.scale import archive, layout, loopback
from siteswitch_lab.scale.course import LIMITS_S, STEPS, Course, OutOfTimeError, within
from siteswitch_lab.scale.power import Loopback
from siteswitch_lab.scale.switches import TRIES, Switches, is_struck

pytestmark = pytest.mark.bare

FLEET = [sys.executable, "-m", "siteswitch", "bench", "fleet"]


def test_an_archive_gives_back_every_call_as_it_was_and_above_all_the_wrong_answers(tmp_path):
    def call(method, at, **fields):
        return Call(
            method, "page", "Page-7", "east", "load", at, round(at + 1e-6, 6), round(at + 0.123456, 6), **fields
        )

    first, second = {"write": 2**61 + 1, "version": 3 * 10**12 + 5}, {"write": 9, "version": 10**12}
    loaded = {"write": SEED, "version": seed.page_version(7)}
    calls = [
        call("PUT", 1.1, status=200, media=("File-1", "File-399999999"), expects=loaded["version"], size=9, **first),
        call("PUT", 2.2, status=200, media=(), expects=first["version"], redirects=1, **second),
        *(call("PUT", 3.3, status=412, expects=expected) for expected in (NO_VERSION, 77)),
        call("DELETE", 0.5, status=-1),
    ]
    for seen in (first, second, loaded, first | {"write": 9}, loaded | {"version": 4}):
        for media in (None, (), ("File-7",), ("File-1", "File-399999999")):
            calls += [call("GET", at, status=200, media=media, **seen) for at in (0.000001, 1.5, 1799.999999)]
    calls += [call("GET", 4.0, status=404), Call("GET", "media", "File-0", "west", "closing", flaw="it is torn")]
    record.append(tmp_path / "calls-0.jsonl", calls, Call)
    record.append(tmp_path / "steps.jsonl", [Step("plan", "fleet", [], 0, 0, result={"listable_files": 100})], Step)
    archive.write(tmp_path, tmp_path / "record.zip")
    (tmp_path / "again").mkdir()
    archive.read(tmp_path / "record.zip", tmp_path / "again")
    assert record.load(tmp_path / "again") == record.load(tmp_path)
    (tmp_path / "torn.zip").write_bytes((tmp_path / "record.zip").read_bytes()[:-99])
    with pytest.raises(RecordError, match="not a whole record"):
        archive.read(tmp_path / "torn.zip", tmp_path / "again")


def test_a_time_limit_ends_a_wait_that_has_no_deadline_of_its_own():
    with pytest.raises(OutOfTimeError), within(0.05):
        time.sleep(3600)


def test_a_step_leaves_time_for_the_later_ones_and_the_last_reads_keep_theirs():
    course = Course(2000, STEPS, 400_000, limits_s=LIMITS_S | {"all": 2000})
    assert course.limit_s("emergency", 100, ["switches", "machines"]) == LIMITS_S["emergency"]
    assert course.limit_s("emergency", 1000, ["switches", "machines"]) == 640
    assert course.limit_s("machines", 1900, []) < 0
    assert course.limit_s("closing", 1900, []) == LIMITS_S["closing"]


def switches_that_end(monkeypatch, *endings):
    monkeypatch.setattr(time, "sleep", lambda _: None)
    steps = [Step("command", "switch", [], 0, 1, result={"outcome": e}) if isinstance(e, str) else e for e in endings]
    trial = Mock(standby="west", command=Mock(side_effect=steps), dice=random.Random(0))
    trial.require = partial(Trial.require, trial)
    return Switches(trial)


def test_every_try_of_a_switch_is_counted_also_one_that_a_time_limit_cuts_short(monkeypatch):
    switches = switches_that_end(monkeypatch, "refused", "aborted", "done", OutOfTimeError())
    switches.move("switches")
    with pytest.raises(OutOfTimeError):
        switches.move("switches")
    assert [one["outcome"] for one in switches.tries] == ["refused", "aborted", "done", "unfinished"]


@pytest.mark.parametrize("endings", [["aborted"] * TRIES, ["needs_attention"], ["refused", "unknown"]])
def test_a_switch_that_is_never_done_or_ends_in_doubt_fails_the_run(monkeypatch, endings):
    switches = switches_that_end(monkeypatch, *endings)
    with pytest.raises(StuckError):
        switches.move("switches")
    assert [one["outcome"] for one in switches.tries] == endings


def test_only_the_loss_of_a_whole_shard_excuses_a_switch_that_ends_in_doubt(tmp_path):
    shape = dataclasses.replace(layout.RUNS["C"], cells=2)
    (tmp_path / "hosts.toml").write_text(loopback.inventory_of(shape, (f"127.0.0.{n}" for n in range(2, 99))))
    plan = inventory.read(tmp_path / "hosts.toml", "127.0.0.2")
    stuck = {"outcome": "needs_attention", "reason": "west took over, but cannot take every kind of write."}
    unknown = {"outcome": "unknown", "reason": "That could not be recorded."}
    shard, rows = plan.shard("west", 0), plan.select("west", "rows")
    assert is_struck(plan, "west", shard, stuck) and is_struck(plan, "west", rows, unknown)
    assert not is_struck(plan, "west", shard, unknown)
    assert not is_struck(plan, "west", rows, stuck | {"reason": "A hook failed."})
    for lost in (shard[:1], plan.select("west", "web"), plan.select("west", "cache"), plan.select("east", "rows")):
        assert not is_struck(plan, "west", lost, stuck)


@pytest.mark.long
def test_a_run_in_cells_ends_and_is_judged_though_a_machine_is_missing_and_a_step_runs_out_of_time(tmp_path):
    """The test cuts the power. The missing machine has a primary, an auditor and a Garage node."""
    shape = dataclasses.replace(layout.RUNS["C"], cells=2, data_share=0.001)
    course = ["--rate=60", "--reads=600", "--switches=2", "--steady-s=30", "--lag-s=0", "--notice-s=5"]
    course += ["--no-repair", "--limit-s", "steady", "40", f"--out={tmp_path}"]
    with loopback.machines(lambda hosts: loopback.inventory_of(shape, hosts)) as (folder, plan), ExitStack() as stack:
        power, missing, actions = Loopback(folder), plan.select("east", "rows")[0].host, []

        def start(hosts):
            for host in hosts:
                stack.callback(subprocess.Popen([*FLEET, "run", *power.options(host), *course]).kill)

        start({node.host for node in plan.nodes} - {missing})
        while "fetch" not in actions:
            asking = [*FLEET, "next", str(len(actions) + 1), f"--out={tmp_path}", "--wait-s=900"]
            actions.append((request := json.loads(subprocess.check_output(asking)))["action"])
            assert request["action"] != "wait"
            if request["action"] == "off":
                time.sleep(max(0, request["in_seconds"]))
                power.switch("off", request["hosts"])
            elif request["action"] == "on":
                start(request["hosts"])
        logs = {path.parts[-2].split("-")[1] for path in folder.glob("*-wal/*/*")}
        assert logs == {"keeper", "etcd", "rows", "content", "blobs"}
    assert actions == ["off", "on", "off", "on", "release", "fetch"]

    judging = [*FLEET, "judge", tmp_path / "record.zip", "--runs", tmp_path / "runs", "--json"]
    result = json.loads(subprocess.run(judging, stdout=subprocess.PIPE).stdout)
    [unsure] = [promise for promise in result["promises"] if promise["verdict"] not in ("pass", "not_tested")]
    assert unsure["verdict"] == "inconclusive" and len(unsure["doubts"]) == 1
    assert list(result["failed_steps"]) == ["steady"] and "east-rows-0" in result["absent"]
    assert all(line["value"] is not None for line in result["table"].values()), result["table"]
    assert result["table"]["planted_losses_found"]["met"] and result["table"]["switches_done"]["met"]
    timed = {name for name, row in result["where_the_time_goes"].items() if row.get("last")}
    assert timed >= {
        "loading",
        "switch: the pause",
        "failover: the report",
        "comparing: files",
        "rejoin and repair",
    }
    lost = result["phases"]["lost_machines"]
    assert {name.split("-")[1] for name in lost["lost"]} >= {"rows", "web", "reader"}
    assert lost["reads"]["unsent"] > 0
