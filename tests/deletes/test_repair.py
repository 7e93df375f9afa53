"""The report and the repair, through the operator's commands: killed, run again, and run twice at once."""

import csv
import io
import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote

import pytest

from siteswitch_lab.judge import bodies

pytestmark = [pytest.mark.bare, pytest.mark.timeout(400)]

STORES = ("rows", "content", "blobs")
HOSTILE = ["=HYPERLINK(1)", "-1+1", "@SUM(A1)", "\x1b[2Jclear", 'a,"b"\r\nc', "\u202egnp.exe", "\ttab", "007", "雪"]


@pytest.fixture
def command(module_lab):
    def command(*words):
        siteswitch = [sys.executable, "-m", "siteswitch", "-c", module_lab.config_path]
        return subprocess.run([*siteswitch, *words], capture_output=True, check=True).stdout

    return command


@pytest.fixture
def report(command):
    def report(*options):
        lines = map(json.loads, command("report", "--format", "jsonl", *options).splitlines())
        return {line["key"]: (line["finding"], line["state"]) for line in lines}

    return report


@pytest.fixture
def lag(module_lab):
    return lambda store: module_lab.run("status")[1]["sites"]["west"]["stores"][store]


@pytest.fixture
def drained(module_lab, wait_for):
    return lambda: wait_for(lambda: module_lab.run("status")[1]["at_risk_keys"] == 0)


@pytest.fixture(autouse=True)
def _leave_no_stall(module_lab):
    yield
    reconnect(module_lab)


def twice_at_once(lab, *words):
    with ThreadPoolExecutor() as pool:
        runs = [pool.submit(lab.run, *words, "--via", site) for site in ("east", "west")]
    return [run.result()[1]["outcome"] for run in runs]


def interrupt(lab, site, wait_for, *words):
    """Kill the command's controller as soon as it has recorded the operation."""

    def latest():
        return site.behind(lambda stores: stores.casebook.operations(1))[0].id

    before, controllers = latest(), [node.name for node in lab.nodes(site.name, "controller")]
    with ThreadPoolExecutor() as pool:
        pool.submit(lab.run, *words)
        wait_for(lambda: latest() != before)
        lab.kill(*controllers)
        lab.start(*controllers)


def heads(site):
    return site.behind(lambda stores: stores.rows[0].scan(None, 10_000))


def fail_over(lab):
    lab.cut("east", "west")
    lab.cut("east", "witness")
    code, failover = lab.run("failover", "--to", "west", "--via", "west")
    assert (code, failover["complete"]) == (0, True)
    return failover["operation"]


def reconnect(lab):
    for store in STORES:
        lab.unstall(store)
    lab.heal()


def test_status_counts_what_is_at_risk_and_calls_no_unknown_lag_zero(module_lab, east, lag, drained, wait_for):
    drained()
    module_lab.stall("blobs")
    for number in range(7):
        east.put(f"media/at-risk-{number}")
    wait_for(lambda: module_lab.run("status")[1]["at_risk_keys"] == lag("blobs")["behind_keys"] == 7)
    assert lag("blobs")["behind_seconds"] > 0
    module_lab.unstall("blobs")
    wait_for(lambda: set(lag("blobs").values()) == {0})
    module_lab.pause("west")
    try:
        east.put("media/at-risk-unseen")
        wait_for(lambda: all(set(lag(store).values()) == {None} for store in STORES))
        assert module_lab.run("status")[1]["at_risk_keys"] != 0
    finally:
        module_lab.resume("west")


def test_lagging_lists_exactly_the_writes_that_a_site_lacks(module_lab, east, command, drained, wait_for):
    def listed(site="west"):
        code, result = module_lab.run("lagging", "--site", site)
        assert (code, result["site"], result["complete"]) == (0, site, True)
        return [(write["key"], write["stores"]) for write in result["writes"]]

    east.put("media/arrived")
    drained()
    module_lab.stall("blobs")
    for name in ("late", "late-and-deleted", "late-%1B[2J"):
        east.put(f"media/{name}")
    east.delete("media/late-and-deleted")
    wait_for(lambda: listed() == [("late", ["blobs"]), ("late-\x1b[2J", ["blobs"])])
    module_lab.stall("rows")
    east.put("media/later")
    assert listed()[2:] == [("later", ["rows", "blobs"])]
    assert listed("east") == []
    text = command("lagging", "--site", "west")
    assert text.startswith(b"west lacks 3 writes.")
    assert b"\x1b" not in text
    reconnect(module_lab)
    drained()
    assert listed() == []


def test_earlier_damage_is_reported_and_does_not_hold_up_a_switch(module_lab, east, west, report, drained):
    older = east.put("media/rotten")
    drained()
    module_lab.stall("blobs")
    east.put("media/rotten")
    east.spoil("media/rotten")
    module_lab.unstall("blobs")
    assert module_lab.run("switch", "--to", "west", "--drain-timeout-s", "60")[1]["outcome"] == "done"
    assert west.get("media/rotten") == 503
    assert module_lab.run("status")[1]["open_findings"] == 1
    assert report("--operation", "damage") == {"rotten": ("dangling", "open")}
    assert module_lab.run("reconcile", "--give-up-on", "east")[0] == 0
    assert west.get("media/rotten") == older
    assert module_lab.run("switch", "--to", "east")[0] == 0


def test_a_move_evicts_only_the_keys_that_it_must(module_lab, east, west, drained, wait_for):
    keys = [("page", f"Page-{number}") for number in range(100)]

    def cached():
        entries = west.behind(lambda stores: stores.caches[0].get(keys))[1]
        return {key for key, entry in zip(keys, entries, strict=True) if entry}

    wait_for(lambda: [west.get(f"pages/{name}") for _, name in keys] and cached() == set(keys))
    for site in ("west", "east"):
        assert module_lab.run("switch", "--to", site)[0] == 0
        assert cached() == set(keys)
    drained()
    module_lab.stall("rows")
    east.put("pages/Page-0")
    east.delete("pages/Page-1")
    fail_over(module_lab)
    assert cached() == set(keys[2:])
    reconnect(module_lab)
    assert module_lab.run("rejoin", "--site", "east")[0] == 0
    assert module_lab.run("switch", "--to", "east")[0] == 0
    assert cached() == set(keys[2:])


def test_stranded_writes_are_reported_restored_or_kept(module_lab, east, west, command, report, drained, wait_for):
    lab, changed = module_lab, ["kept", "replaced", "deleted"]
    for name in ("gone", *changed):
        east.put(f"pages/{name}")
    drained()
    for store in STORES:
        lab.stall(store)
    stranded = {name: east.put(f"pages/{quote(name, safe='')}") for name in (*HOSTILE, *changed)}
    east.delete("pages/gone")
    time.sleep(1)  # For the fates to leave the site.
    wait_for(lambda: west.head(("page", "gone")).deleted)
    operation = fail_over(lab)

    expected = dict.fromkeys(stranded, ("lost", "open")) | {"gone": ("resurrected", "removed")}
    assert report() == expected
    table = command("report").decode()
    assert table.index("12") < table.index("gone")
    assert not set(table) & set("\x1b\r\t\u202e")
    cells = [row["key"] for row in csv.DictReader(io.StringIO(command("report", "--format", "csv").decode(), ""))]
    assert not any(cell.startswith(tuple("=+-@\t\r")) for cell in cells)
    assert {cell.removeprefix("'") for cell in cells} == set(expected)

    current = {name: west.put(f"pages/{name}") for name in changed}
    reconnect(lab)
    interrupt(lab, west, wait_for, "rejoin", "--site", "east")
    assert twice_at_once(lab, "rejoin", "--site", "east") == ["done", "done"]
    assert all(site.get(f"pages/{quote(name, safe='')}") == stranded[name] for site in (east, west) for name in HOSTILE)
    assert [west.get(f"pages/{name}") for name in ("gone", *changed)] == [404, *current.values()]
    assert all(len(west.behind(lambda s, n=name: s.rows[0].history(("page", n)))) == 1 for name in HOSTILE)

    west.delete("pages/deleted")
    assert {conflict["key"] for conflict in lab.run("conflicts", "list")[1]["conflicts"]} == set(changed)
    assert all(bodies.writes_in(command("conflicts", "show", "page", name)) == {stranded[name]} for name in changed)
    assert lab.run("conflicts", "resolve", "page", "deleted", "--keep", "stranded")[0] == 3
    shown = lab.run("conflicts", "show", "page", "kept")[1]["current_version"]
    current["kept"] = west.put("pages/kept")
    for keep in ("stranded", "current"):
        assert lab.run("conflicts", "resolve", "page", "kept", "--keep", keep, "--expect-version", shown)[0] == 3
    resolutions = [("kept", "current"), ("deleted", "current"), ("replaced", "stranded")]
    orders = [("conflicts", "resolve", "page", name, "--keep", keep) for name, keep in resolutions]
    orders[-1] += ("--expect-version", lab.run("conflicts", "show", "page", "replaced")[1]["current_version"])
    interrupt(lab, west, wait_for, *orders[-1])
    for order in orders:
        assert twice_at_once(lab, *order) == ["done", "done"]
    assert [west.get(f"pages/{name}") for name in changed] == [current["kept"], stranded["replaced"], 404]

    settled = heads(west), report()
    for order in (*orders, ("rejoin", "--site", "east"), ("reconcile",), ("switch", "--to", "east")):
        assert lab.run(*order)[1]["outcome"] == "done"
    lab.kill("east", "west", "witness")
    lab.start("east", "west", "witness")
    drained()
    assert (heads(east), report("--operation", operation)) == settled
    assert {state for _, state in settled[1].values()} == {"restored", "removed", "discarded"}
    dropped = stranded["kept"], stranded["deleted"]
    wait_for(lambda: not east.where(*dropped) and not west.where(*dropped))


def test_giving_up_ends_each_lost_key_as_an_earlier_revision_or_a_removal(module_lab, east, west, wait_for):
    lab = module_lab
    earlier = {path: east.put(path) for path in ("pages/edited", "media/edited")}
    wait_for(lambda: lab.run("status")[1]["at_risk_keys"] == 0)
    lab.stall("blobs")
    east.put("media/edited"), east.put("media/new")
    wait_for(lambda: west.get("media/new") == 503)
    lab.stall("rows")
    east.put("pages/edited"), east.put("pages/new")
    lab.kill("east")
    failover = lab.run("failover", "--to", "west")[1]
    assert lab.run("reconcile")[1]["outcome"] == "needs_attention"

    order = "reconcile", "--give-up-on", "east"
    interrupt(lab, west, wait_for, *order)
    with ThreadPoolExecutor() as pool:
        assert [result["counts"] for _, result in pool.map(lambda _: lab.run(*order), "12")] == [{"given_up": 4}] * 2
    assert {path: west.get(path) for path in earlier} == earlier
    assert (west.get("pages/new"), west.get("media/new")) == (404, 404)
    notes = {finding.key: finding.note for finding in west.behind(lambda s: s.casebook.findings(failover["operation"]))}
    assert notes["page", "edited"].startswith("left at") and notes["media", "edited"].startswith("rolled back to")
    assert notes["page", "new"] == notes["media", "new"] == "removed"
    assert len(west.behind(lambda stores: stores.rows[0].history(("media", "edited")))) == 3
    settled = heads(west)
    assert lab.run(*order)[1]["outcome"] == "done"
    assert heads(west) == settled
