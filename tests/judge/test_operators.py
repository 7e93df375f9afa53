"""The rules for `status`, `abort` and `conflicts resolve` fire on a planted lie, and not on the truth."""

import msgspec
import pytest
from scripted import SITES, Run, failures

from siteswitch_lab.judge.availability import quorums_of
from siteswitch_lab.judge.record import Call, show_version
from siteswitch_lab.plan import Options, on_one_machine


def sample(run, at_risk=0, ready=True, operation=None, **behind):
    stores = {store: {"behind_keys": count} for store, count in behind.items()}
    sites = {site: {"ready": ready, "stores": {} if site == run.writer else stores} for site in SITES}
    run.step("sample", "status", writer=run.writer, at_risk_keys=at_risk, sites=sites, operation=operation)


@pytest.mark.parametrize(
    ("store", "said", "true"),
    [
        ("rows", {"at_risk": 2, "rows": 2}, True),
        ("rows", {"at_risk": None, "rows": None}, True),
        ("rows", {"at_risk": 1, "rows": 2}, False),
        ("rows", {"at_risk": 2, "rows": 1}, False),
        ("blobs", {"at_risk": 1, "rows": 0, "blobs": 1}, True),
        ("blobs", {"at_risk": 1, "rows": 0, "blobs": 0}, False),
    ],
)
def test_status_counts_each_key_that_was_put_in_a_stall_and_not_deleted(store, said, true):
    def stall(run):
        run.step("fault", "stall", store)
        for key in ("victim", "victim", "File", "filler-9"):
            run.write(key)
        run.write("filler-9", "DELETE")
        sample(run, **said)
        run.step("fault", "unstall", store)
        sample(run, rows=0, blobs=0)

    assert failures(Run().play(before_switch=stall)) == ({} if true else {"interface": []})


@pytest.mark.parametrize(("count", "expected"), [(2, {}), (1, {"interface": []})])
def test_status_counts_what_a_failover_then_loses(count, expected):
    assert failures(Run().play(before_failover=lambda run: sample(run, count, rows=count))) == expected


@pytest.mark.parametrize(
    ("node", "seconds", "ready", "expected"),
    [
        ("west-blobs-0", 20, True, {"interface": []}),
        ("west-blobs-0", 20, False, {}),
        ("west-blobs-0", 5, True, {}),
        ("west-cache-0", 20, True, {}),
    ],
)
def test_a_site_that_has_lost_a_store_is_not_ready(node, seconds, ready, expected):
    def kill(run):
        run.step(
            "plan", "drill", untested=[], quorums=msgspec.to_builtins([*quorums_of(on_one_machine(Options(), (1, 1)))])
        )
        run.step("fault", "kill", node)
        run.clock += seconds
        sample(run, ready=ready)
        run.step("fault", "start", node)
        sample(run)

    assert failures(Run().play(after_repair=kill)) == expected


@pytest.mark.parametrize(
    ("reason", "draining", "outcome", "seconds", "true"),
    [
        ("Switch s1 is being aborted.", True, "aborted", 1, True),
        ("Switch s1 is being aborted.", True, "aborted", 12, False),
        ("Switch s1 is being aborted.", False, "done", 1, False),
        ("No switch is draining.", True, "done", 1, False),
        ("No switch is draining.", False, "done", 1, True),
    ],
)
def test_an_abort_that_is_done_ends_the_switch(reason, draining, outcome, seconds, true):
    def abort(run):
        run.began = run.clock
        sample(run, operation={"operation": "s1"})
        run.step("command", "abort", outcome="done", reason=reason)
        if draining:
            run.write("victim")
        if outcome == "aborted":
            ended = {"outcome": outcome, "exit_code": 4, "operation": "s1", "seconds": seconds}
            run.step("command", "switch", "--to", "west", **ended).start = run.began

    def go_ahead(run):
        if outcome == "done":
            run.steps[-1].start = run.began
            run.steps[-1].result["operation"] = "s1"

    verdicts = Run().play(before_switch=abort, after_switch=go_ahead)
    assert failures(verdicts) == ({} if true else {"planned_switch": []})


@pytest.mark.parametrize(
    ("order", "deleted", "outcome", "shown", "true"),
    [
        (["stranded"], False, "done", ("stranded", "stranded"), True),
        (["stranded"], False, "done", ("current", "current"), False),
        (["stranded"], False, "done", ("another", "another"), False),
        (["stranded"], False, "done", ("stranded", "current"), False),
        (["stranded"], False, "refused", ("current", "current"), False),
        (["stranded"], True, "refused", ("current", "current"), True),
        (["stranded"], True, "done", ("stranded", "stranded"), False),
        (["current"], False, "done", ("current", "current"), True),
        (["current"], False, "done", ("stranded", "stranded"), False),
        (["stranded", "--expect-version", "9-9"], False, "refused", ("current", "current"), True),
        (["stranded", "--expect-version", "9-9"], False, "refused", ("stranded", "stranded"), False),
        (["stranded", "--expect-version", "9-9"], False, "done", ("stranded", "stranded"), False),
    ],
)
def test_a_conflict_ends_as_the_operator_chose(order, deleted, outcome, shown, true):
    def resolve(run):
        words = "resolve", "page", "clash", "--version", show_version(run.clash.version), "--keep", *order
        run.step("command", "conflicts", *words, outcome=outcome, exit_code=3 * (outcome == "refused"))
        sources, version = {"current": run.shown["clash"]}, run.version()
        for name, write in (("stranded", run.clash.write), ("another", run.shown["clash"].write)):
            sources[name] = Call("PUT", "page", "clash", "east", write=write, version=version)
        for site, name in zip(SITES, shown, strict=True):
            run.read("clash", sources[name], site=site, phase="resolved")

    verdicts = Run().play(after_repair=lambda run: deleted and run.write("clash", "DELETE"), at_the_end=resolve)
    assert failures(verdicts) == ({} if true else {"sites_agree": ["page/clash"]})
