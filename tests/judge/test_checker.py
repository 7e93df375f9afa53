"""A scripted, honest run passes. Each kind of violation, planted in it, fails exactly its own promise."""

import msgspec
import pytest
from scripted import Run, failures

from siteswitch.protocol.keys import key_hash
from siteswitch_lab.judge import plot
from siteswitch_lab.judge.availability import quorums_of
from siteswitch_lab.judge.checker import judge
from siteswitch_lab.judge.record import (
    EPOCH_STRIDE,
    NO_ANSWER,
    NO_VERSION,
    SEED,
    Finding,
    Record,
    show_version,
)
from siteswitch_lab.judge.verdicts import overall
from siteswitch_lab.plan import Options, on_one_machine


def test_an_honest_run_passes_every_promise():
    verdicts = Run().play()
    assert failures(verdicts) == {}
    assert overall(verdicts) == "pass"


def remember(run):
    run.old = run.shown["victim"]
    run.new = run.write("victim")


def lose(run):
    remember(run)
    run.shown["victim"] = run.old


def lose_and_list(run, finding="lost", state="restored"):
    lose(run)
    run.list(run.new, finding, state)


def restore(run):
    run.replay("victim", run.new)


def read_old(run, **fields):
    run.read("victim", run.old, **fields)


def delete(run):
    run.old = run.write("victim")
    run.write("victim", "DELETE")


def show_refused(run):
    run.read("victim", run.write("victim", status=503), status=200, version=run.version())
    run.write("victim")


def unanswered_but_read(run):
    put = run.write("victim", status=NO_ANSWER)
    run.read("victim", put, version=run.version())


def refuse_for_a_minute(run):
    for _ in range(130):
        run.clock += 0.5
        run.write("victim", status=503)


def refuse_without(*nodes, size="small", in_a_switch=True):
    def hook(run):
        quorums = list(quorums_of(on_one_machine(Options(size=size), (1, 1))))
        run.step("plan", "drill", untested=[], quorums=msgspec.to_builtins(quorums))
        run.step("fault", "kill", *nodes)
        refuse_for_a_minute(run)
        run.step("fault", "start", *nodes)

    return {"after_switch" if in_a_switch else "before_failover": hook}


def overrun_a_short_limit(run):
    run.steps[-1].args += ["--max-pause-s", "5"]
    for _ in range(24):
        run.clock += 0.5
        run.write("victim", status=503)


def deny_long_after_an_unanswered_delete(run, frozen=False):
    if frozen:
        run.step("fault", "pause", "east-web-0")
    run.write("victim", "DELETE", status=NO_ANSWER)
    run.clock += 15
    run.write("victim")
    if frozen:
        run.step("fault", "resume", "east-web-0")
    run.read("victim", status=404)
    run.write("victim")


def lose_what_the_standby_had_shown(run):
    run.served.add("victim")
    run.write("victim")
    run.read("victim", site="east")
    run.new = run.write("victim")
    run.list(run.new, "lost", "restored")
    run.shown["victim"] = run.seeded["victim"]


def deny_a_listed_file_at_the_standby(run):
    run.write("File", "DELETE")
    run.write("File")
    run.write("victim", media=("File",))
    run.read("victim", site="west")
    run.read("File", site="west", status=404, version=NO_VERSION)


def report_damage(call, finding="lost"):
    def hook(run):
        line = Finding("page", call(run).key, show_version(call(run).version), finding, "open")
        run.step("command", "report", "--operation", "damage", findings=[line])

    return {"at_the_end": hook}


def call_a_lone_loss_a_conflict(run):
    lose_and_list(run, state="conflict")
    run.conflict(run.new)


def switch_and_go_back(run):
    start = run.clock
    run.write("victim", site="west", epoch=run.epoch + 1)
    run.epoch += 2
    run.step("command", "switch", "--to", "west", outcome="aborted", exit_code=4, epoch=run.epoch).start = start


def give_up(run):
    run.step("command", "reconcile", "--give-up-on", "west", outcome="done")


def take_effect_twice(run):
    first = run.write("victim")
    run.write("victim", write=first.write, attempt=1)


def lose_a_listed_file(run):
    upload = run.write("File")
    run.write("victim", media=("File",))
    run.list(upload, "lost", "restored")
    run.shown["File"], run.upload = run.seeded["File"], upload


def list_the_older_of_two(run):
    run.served.add("victim")
    lose_and_list(run)
    run.new = run.write("victim")
    run.shown["victim"] = run.old


def strand_two(run):
    run.older = run.write("victim")
    run.new = run.write("victim")
    run.list(run.new, "lost", "restored")
    run.shown["victim"] = run.seeded["victim"]


def strand_unanswered(run):
    run.new = run.write("victim", status=NO_ANSWER)
    run.lines.append(("page", "victim", show_version(run.version()), "maybe_lost", "restored"))


VICTIM = ["page/victim"]
PLANTED = {
    "two sites write in one epoch": (
        {"before_switch": lambda run: run.write("victim", site="west")},
        {"one_writer": VICTIM},
    ),
    "the old site acknowledges after the fence": (
        {"after_switch": lambda run: run.write("victim", site="east", epoch=1)},
        {"one_writer": VICTIM},
    ),
    "a refused write is seen": ({"before_switch": show_refused}, {"one_writer": VICTIM}),
    "a switch loses a write": ({"before_switch": remember, "after_switch": read_old}, {"planned_switch": VICTIM}),
    "a switch refuses writes for over a minute": ({"after_switch": refuse_for_a_minute}, {"planned_switch": []}),
    "a switch refuses writes while a cache node is dead": (refuse_without("west-cache-0"), {"planned_switch": []}),
    "a switch refuses writes while the witness is dead": (refuse_without("witness"), {"planned_switch": []}),
    "writes stop while a spare is dead": (
        refuse_without("west-rows-0", "west-content-1", "west-scribe-0", size="ha", in_a_switch=False),
        {"writes_go_on": []},
    ),
    "writes stop while the standby is dead": (refuse_without("east", in_a_switch=False), {"writes_go_on": []}),
    "a switch overruns a shorter limit": ({"after_switch": overrun_a_short_limit}, {"planned_switch": []}),
    "a write is denied long after an unanswered delete": (
        {"before_switch": deny_long_after_an_unanswered_delete},
        {"fresh_reads": VICTIM},
    ),
    "a failover loses what the new site had shown, under a line for a later write": (
        {"before_failover": lose_what_the_standby_had_shown, "after_repair": restore},
        {"complete_report": VICTIM, "no_wrong_data": VICTIM},
    ),
    "the standby serves a page and denies its file": (
        {"before_switch": deny_a_listed_file_at_the_standby},
        {"no_wrong_data": VICTIM},
    ),
    "one loss is also damage": (report_damage(lambda run: run.lost), {"true_findings": ["page/lost"]}),
    "damage, though no disk was lost": (
        report_damage(lambda run: run.shown["filler-9"]),
        {"true_findings": ["page/filler-9"]},
    ),
    "a conflict with nothing": (
        {"before_failover": call_a_lone_loss_a_conflict, "after_repair": restore},
        {"true_findings": VICTIM},
    ),
    "a write is given up on nobody's word": (
        {"before_failover": lambda run: lose_and_list(run, state="given_up")},
        {"sites_agree": VICTIM},
    ),
    "the counts are not of the lines": (
        {"at_the_end": lambda run: run.failover.result.update(counts={"lost": 1})},
        {"interface": []},
    ),
    "a dry run moves the site": (
        {
            "after_repair": lambda run: (
                run.step("command", "failover", "--to", "west", "--dry-run", outcome="done"),
                run.write("victim", site="west", epoch=9),
            )
        },
        {"planned_switch": VICTIM},
    ),
    "a lost write is not reported": (
        {"before_failover": remember, "after_failover": read_old},
        {"complete_report": VICTIM},
    ),
    "an unanswered write that someone read is lost and not reported": (
        {"before_failover": unanswered_but_read},
        {"complete_report": VICTIM},
    ),
    "a write during a stall is not reported, and is overwritten before anyone reads it": (
        {
            "before_failover": lambda run: (run.step("fault", "stall", "rows"), lose(run)),
            "after_failover": lambda run: run.write("victim"),
        },
        {"complete_report": VICTIM},
    ),
    "an unavailable key is not reported": (
        {"before_failover": lambda run: run.unavailable.append("victim")},
        {"complete_report": VICTIM},
    ),
    "the report names an older version than the one lost": (
        {"before_failover": list_the_older_of_two, "after_repair": lambda run: run.shown.update(victim=run.new)},
        {"complete_report": VICTIM, "no_wrong_data": VICTIM},
    ),
    "the report is late": (
        {"at_the_end": lambda run: setattr(run.failover, "start", run.failover.end - 301)},
        {"complete_report": []},
    ),
    "the report is incomplete": (
        {"at_the_end": lambda run: run.failover.result.update(complete=False)},
        {"complete_report": [], "few_false_alarms": []},
    ),
    "the standby serves deleted data": (
        {"before_switch": lambda run: (delete(run), read_old(run, site="west"))},
        {"deletes_last": VICTIM},
    ),
    "the old site serves deleted data on its return": (
        {"after_failover": delete, "after_repair": lambda run: read_old(run, site="west")},
        {"deletes_last": VICTIM},
    ),
    "a repair replays across a delete": (
        {
            "before_failover": lose_and_list,
            "after_failover": lambda run: run.write("victim", "DELETE"),
            "after_repair": restore,
        },
        {"deletes_last": VICTIM, "sites_agree": VICTIM},
    ),
    "a repair replays an unanswered write across a delete": (
        {
            "before_failover": strand_unanswered,
            "after_failover": lambda run: run.write("victim", "DELETE"),
            "after_repair": restore,
        },
        {"deletes_last": VICTIM, "sites_agree": VICTIM},
    ),
    "a torn body": ({"before_switch": lambda run: run.read("victim", flaw="torn")}, {"no_wrong_data": VICTIM}),
    "an old body under the new version": (
        {"before_switch": lambda run: (remember(run), run.read("victim", write=SEED))},
        {"no_wrong_data": VICTIM},
    ),
    "a page that exists is not found at the standby": (
        {"before_switch": lambda run: run.read("victim", site="west", status=404)},
        {"no_wrong_data": VICTIM},
    ),
    "a dangling row is served as its older version": (
        {
            "before_failover": lambda run: lose_and_list(run, "dangling"),
            "after_repair": lambda run: run.shown.update(victim=run.new),
        },
        {"no_wrong_data": VICTIM},
    ),
    "a page hides its lost file": (
        {
            "before_failover": lambda run: (lose_a_listed_file(run), run.served.add("File")),
            "after_repair": lambda run: run.replay("File", run.upload),
        },
        {"no_wrong_data": ["media/File", *VICTIM]},
    ),
    "the writer misses its own write": (
        {"before_switch": lambda run: (remember(run), read_old(run))},
        {"fresh_reads": VICTIM},
    ),
    "a refused delete takes effect": (
        {
            "before_switch": lambda run: (
                remember(run),
                run.write("victim", "DELETE", status=503),
                run.read("victim", status=404),
            )
        },
        {"fresh_reads": VICTIM},
    ),
    "a resend takes effect again": ({"before_switch": take_effect_twice}, {"writes_once": VICTIM}),
    "a resend is forgotten": (
        {"before_switch": lambda run: run.write("victim", status=412, write=run.write("victim").write, attempt=1)},
        {"writes_once": VICTIM},
    ),
    "If-Match is ignored": (
        {"before_switch": lambda run: (remember(run), run.write("victim", expects=run.old.version))},
        {"writes_once": VICTIM},
    ),
    "If-None-Match is ignored": (
        {"before_switch": lambda run: run.write("victim", expects=NO_VERSION)},
        {"writes_once": VICTIM},
    ),
    "a false alarm": (
        {"before_failover": lambda run: run.list(run.write("victim"), "lost", "restored")},
        {"few_false_alarms": VICTIM, "true_findings": VICTIM},
    ),
    "a false alarm about a body that could not have come since": (
        {"before_failover": lambda run: run.list(run.write("victim"), "dangling", "restored")},
        {"few_false_alarms": VICTIM},
    ),
    "a false alarm about a key that was refused only in another epoch": (
        {
            "before_switch": lambda run: (run.write("victim", status=412), run.write("victim")),
            "before_failover": lambda run: run.lines.append(("page", "victim", "3-9999", "maybe_lost", "removed")),
            "after_failover": lambda run: run.write("victim", redirects=1),
        },
        {"few_false_alarms": VICTIM},
    ),
    "a lost key is served as its older version": (
        {"before_failover": lose_and_list, "after_failover": read_old, "after_repair": restore},
        {"no_wrong_data": VICTIM},
    ),
    "a lost write is never restored": ({"before_failover": lose_and_list}, {"sites_agree": VICTIM}),
    "a repair overwrites a newer write": (
        {"before_failover": lose_and_list, "after_failover": lambda run: run.write("victim"), "after_repair": restore},
        {"sites_agree": VICTIM},
    ),
    "a repair replays the older of two stranded writes": (
        {"before_failover": strand_two, "after_repair": lambda run: run.replay("victim", run.older)},
        {"sites_agree": VICTIM},
    ),
    "a stranded write is dropped, not kept as a conflict": (
        {"before_failover": lose_and_list, "after_failover": lambda run: run.write("victim")},
        {"sites_agree": VICTIM},
    ),
    "a conflict is not listed": ({"after_repair": lambda run: run.conflicts.clear()}, {"sites_agree": ["page/clash"]}),
    "a finding stays open": (
        {"before_failover": lambda run: lose_and_list(run, state="open"), "after_repair": restore},
        {"sites_agree": VICTIM},
    ),
    "the sites differ in the end": (
        {"after_repair": remember, "at_the_end": lambda run: read_old(run, site="west", phase="closing")},
        {"sites_agree": VICTIM},
    ),
    "a wrong exit code": (
        {"at_the_end": lambda run: run.step("command", "audit", outcome="refused", exit_code=0)},
        {"interface": []},
    ),
    "an aborted switch moves the site": (
        {
            "after_repair": lambda run: (
                run.step("command", "switch", "--to", "west", outcome="aborted", exit_code=4),
                run.write("victim", site="west", epoch=9),
            )
        },
        {"planned_switch": VICTIM},
    ),
    "a step of the scenario goes wrong": (
        {"at_the_end": lambda run: run.step("expectation", "the drain ends", held=False)},
        {"scenario": []},
    ),
}


@pytest.mark.parametrize("name", PLANTED)
def test_a_planted_violation_is_caught(name):
    hooks, expected = PLANTED[name]
    verdicts = Run().play(**hooks)
    assert failures(verdicts) == expected
    assert overall(verdicts) == "fail"


def overtaken(run):
    slow, fast = run.write("victim"), run.write("victim")
    slow.end = fast.end + 0.001
    run.read("victim", fast)


def unanswered_delete(run):
    run.shown["victim"] = run.write("victim", "DELETE", status=NO_ANSWER)


def resend_lost(run):
    run.write("victim", write=run.new.write, attempt=1)


def read_during_delete(run):
    delete(run)
    tombstone = run.calls[-1]
    read_old(run)
    tombstone.end = run.clock


def slow_old_acknowledgement(run):
    run.new.end = run.clock + 0.001


def report_a_redirected_try(run):
    run.write("victim", redirects=2)
    run.lines.append(("page", "victim", show_version(run.version()), "maybe_lost", "removed"))


def report_a_page_for_its_file(run):
    lose_a_listed_file(run)
    run.list(run.shown["victim"], "dangling", "restored")
    run.lines[-2] = (*run.lines[-2][:4], "conflict")
    run.conflicts.append({"kind": "media", "key": "File", "version": run.lines[-2][2]})


def find_the_work_done(run):
    run.step("command", "failover", "--to", "east", **{**run.failover.result, "operation": 8})


def freeze_instead(run):
    next(step for step in run.steps if step.name == "kill").name = "pause"


ALLOWED = {
    "a body from a frozen site lands just after the report": {
        "before_failover": lambda run: run.list(run.write("victim"), "dangling", "restored"),
        "at_the_end": freeze_instead,
    },
    "a try that was redirected is reported as maybe lost": {"before_failover": report_a_redirected_try},
    "a dangling page is made whole by a new upload": {
        "before_failover": report_a_page_for_its_file,
        "after_failover": lambda run: run.write("File"),
    },
    "a second failover finds the work done": {"after_failover": find_the_work_done},
    "an overtaken write is acknowledged late": {"before_switch": overtaken},
    "the standby trails": {"before_switch": lambda run: (remember(run), read_old(run, site="west"))},
    "a read overlaps a delete": {"before_switch": read_during_delete},
    "an unanswered delete takes effect at the failover": {"before_failover": unanswered_delete},
    "a write from before the fence is acknowledged after it": {
        "before_switch": remember,
        "after_switch": slow_old_acknowledgement,
    },
    "the old writer still serves what it had": {
        "after_failover": lambda run: (remember(run), read_old(run, site="west"))
    },
    "a deleted key is created again": {
        "before_switch": lambda run: (delete(run), run.write("victim", expects=NO_VERSION))
    },
    "the resend of a lost write commits": {"before_failover": lose_and_list, "after_failover": resend_lost},
    "an unanswered write is replayed": {"before_failover": strand_unanswered, "after_repair": restore},
    "a page that lists a lost file is unavailable": {
        "before_failover": lambda run: (lose_a_listed_file(run), run.unavailable.append("victim")),
        "after_repair": lambda run: run.replay("File", run.upload),
    },
    "the operator gives up on a lost write": {
        "before_failover": lambda run: lose_and_list(run, state="given_up"),
        "after_repair": give_up,
    },
    "a switch goes back after its new site has taken some writes": {"before_switch": switch_and_go_back},
    "writes stop while the writer's only database is dead": refuse_without("west-rows-0"),
    "writes stop while two places lack their keepers": refuse_without("witness", "east-keeper-0", in_a_switch=False),
    "an unanswered delete waits in a frozen process": {
        "before_switch": lambda run: deny_long_after_an_unanswered_delete(run, frozen=True)
    },
    "writes stop while a site is frozen": {
        "after_switch": lambda run: (
            run.step("fault", "pause", "west"),
            refuse_for_a_minute(run),
            run.step("fault", "resume", "west"),
        )
    },
}


@pytest.mark.parametrize("name", ALLOWED)
def test_what_the_interface_allows_is_not_an_offence(name):
    assert failures(Run().play(**ALLOWED[name])) == {}


def test_an_empty_record_is_inconclusive():
    assert overall(judge(Record([], []))) == "inconclusive"


def test_too_few_writes_are_inconclusive():
    assert overall(Run(filler=6).play()) == "inconclusive"


@pytest.mark.parametrize(("phase", "promise"), [("survey", "complete_report"), ("closing", "sites_agree")])
def test_one_written_key_left_unread_is_inconclusive(phase, promise):
    def drop(run):
        run.calls = [call for call in run.calls if (call.phase, call.key) != (phase, "filler-9")]

    assert {v.name: v.verdict for v in Run().play(at_the_end=drop) if v.verdict != "pass"} == {promise: "inconclusive"}


def test_an_untested_promise_still_fails_on_an_offence():
    def plan(run):
        run.step("plan", "drill", untested=["one_writer", "planned_switch"])

    verdicts = {v.name: v.verdict for v in Run().play(before_switch=show_refused, at_the_end=plan)}
    assert (verdicts["one_writer"], verdicts["planned_switch"]) == ("fail", "not_tested")


def test_the_page_keeps_what_the_site_said_as_text():
    run = Run()
    verdicts = run.play(before_switch=lambda run: run.read("victim", flaw="<script>"))
    page = plot.page("<script>", Record(run.calls, run.steps), verdicts)
    assert "<script>" not in page
    assert page.count("<svg") == 4


def test_a_key_that_was_not_read_first_is_held_to_how_the_lab_loaded_it():
    def deny(run):
        run.step("plan", "bench", untested=[], listable_files=0)
        run.call("GET", "Page-7", "west", status=404)

    assert failures(Run().play(before_switch=deny)) == {"no_wrong_data": ["page/Page-7"]}


def read_behind_a_stalled_replica(case, run, key):
    """Only in the case "undone" can the takeover have undone the write. Returns that, and its version."""
    quorums = list(quorums_of(on_one_machine(Options(size="ha", shards=2), (1, 1))))
    run.step("plan", "drill", untested=[], quorums=msgspec.to_builtins(quorums))
    site = "east" if case == "another site" else "west"
    shards = [quorum.nodes for quorum in quorums if (quorum.place, quorum.role) == (site, "rows")]
    own = key_hash(("page", key)) % 2
    primary, replica = shards[1 - own if case == "another shard" else own]
    stalled = {"another shard's stall": shards[1 - own][1], "the stalled node dies": primary}.get(case, replica)
    if case not in ("no stall", "before the stall"):
        run.step("fault", "pause", stalled)
    write = run.write(key, status=200 if case == "acknowledged" else 504)
    version = write.version if case == "acknowledged" else run.version()
    run.read(key, write, version=version)
    if fault := {"before the stall": "pause", "the stall ends": "resume"}.get(case):
        run.step("fault", fault, stalled)
    run.step("fault", "kill", primary)
    if case == "read after the takeover":
        run.read(key, write, version=version)
    return write, version


TAKEOVERS = ["undone", "acknowledged", "no stall", "before the stall", "the stall ends", "the stalled node dies"]
TAKEOVERS += ["another site", "another shard", "another shard's stall"]


@pytest.mark.parametrize("case", TAKEOVERS)
def test_only_an_unanswered_write_behind_a_stalled_replica_may_be_read_and_then_listed_as_damage(case):
    def list_it(run):
        _, version = read_behind_a_stalled_replica(case, run, "undone")
        line = Finding("page", "undone", show_version(version), "maybe_lost", "open")
        run.step("command", "report", "--operation", "damage", findings=[line])

    assert ("true_findings" in failures(Run().play(before_failover=list_it))) == (case != "undone")


@pytest.mark.parametrize("case", [*TAKEOVERS, "read after the takeover"])
def test_only_a_write_that_a_stalled_replica_undid_may_take_effect_again(case):
    def resend(run):
        first, _ = read_behind_a_stalled_replica(case, run, "victim")
        run.write("victim", write=first.write, attempt=1)

    assert ("writes_once" in failures(Run().play(before_failover=resend))) == (case != "undone")


@pytest.mark.parametrize("case", [*TAKEOVERS, "read after the takeover"])
def test_only_a_write_that_a_stalled_replica_undid_may_be_read_and_then_be_missing_unlisted(case):
    def undo(run):
        old = run.shown["victim"]
        read_behind_a_stalled_replica(case, run, "victim")
        run.shown["victim"] = old

    assert ("complete_report" in failures(Run().play(before_failover=undo))) == (case != "undone")


@pytest.mark.parametrize(
    ("site", "key", "finding", "is_true"),
    [
        ("east", "Unread", "dangling", True),
        ("west", "Unread", "dangling", False),
        ("east", "Another", "dangling", False),
        ("east", "Unread", "lost", False),
    ],
)
def test_a_line_about_a_key_that_no_client_used_is_true_only_of_a_planted_loss(site, key, finding, is_true):
    def plant(run):
        run.step("planted", "missing body", site, "media", key)
        run.lines.append(("media", "Unread", "0-7", finding, "restored"))

    assert failures(Run().play(before_failover=plant)).get("few_false_alarms") == (
        None if is_true else ["media/Unread"]
    )


@pytest.mark.parametrize(
    ("finding", "moment", "attempt", "is_false"),
    [
        ("dangling", "after_failover", 1, False),
        ("dangling", "after_failover", 0, True),
        ("dangling", "after_repair", 1, True),
        ("lost", "after_failover", 1, True),
    ],
)
def test_only_a_resend_before_the_survey_explains_a_body_that_is_back(finding, moment, attempt, is_false):
    def resend(run):
        first = run.shown["victim"]
        answer = {"status": 200, "write": first.write, "version": first.version, "epoch": run.epoch}
        run.call("PUT", "victim", run.writer, attempt=attempt, **answer)

    hooks = {"before_failover": lambda run: run.list(run.write("victim"), finding, "restored"), moment: resend}
    assert ("few_false_alarms" in failures(Run().play(**hooks))) == is_false


@pytest.mark.parametrize("bare", [False, True])
def test_a_small_put_in_a_stall_must_be_listed_if_it_went_bare(bare):
    def stall(run):
        run.step("plan", "drill", untested=[], carry_bytes=None)
        run.step("fault", "stall", "rows")
        run.write("victim", bare=bare)

    assert failures(Run().play(before_failover=stall)) == ({"complete_report": VICTIM} if bare else {})


@pytest.mark.parametrize("case", ["arrived", "seen only at the old site", "bare"])
def test_a_stalled_put_needs_no_line_if_an_unanswered_carried_one_has_replaced_it(case):
    def stall(run):
        run.step("plan", "drill", untested=[], carry_bytes=None)
        run.step("fault", "stall", "rows")
        run.write("victim", bare=True)
        run.replay("victim", run.write("victim", status=NO_ANSWER, bare=case == "bare"))
        run.read("victim")

    hooks = {"after_failover": lambda run: run.write("victim")} if case == "seen only at the old site" else {}
    expected = {} if case == "arrived" else {"complete_report": VICTIM}
    assert failures(Run().play(before_failover=stall, **hooks)) == expected


@pytest.mark.parametrize("status", [NO_ANSWER, 200, 503])
def test_a_put_that_ended_long_before_a_stalled_one_cannot_have_replaced_it(status):
    def stall(run):
        run.step("plan", "drill", untested=[], carry_bytes=None)
        older = run.write("victim", status=status)
        run.clock += 30
        run.step("fault", "stall", "rows")
        run.write("victim", bare=True)
        run.replay("victim", older)

    assert failures(Run().play(before_failover=stall)).get("complete_report") == VICTIM


def close_as_unavailable(run):
    for call in run.calls:
        if (call.phase, call.key) == ("closing", "victim"):
            call.status, call.version = 503, NO_VERSION


def leave_a_conflict(run, key):
    run.old, run.new = run.shown[key], run.write(key)
    run.list(run.new, "lost", "conflict")
    run.conflict(run.new)
    run.shown[key] = run.old


@pytest.mark.parametrize("lists_it", [True, False])
def test_a_page_may_wait_only_for_a_conflict_over_the_version_that_it_lists(lists_it):
    def lose_the_file(run):
        leave_a_conflict(run, "File")
        if lists_it:
            run.write("victim", media=("File",))

    verdicts = Run().play(
        before_switch=lambda run: run.write("victim", media=("File",)),
        before_failover=lose_the_file,
        after_failover=lambda run: run.write("File"),
        at_the_end=close_as_unavailable,
    )
    assert failures(verdicts) == ({} if lists_it else {"sites_agree": VICTIM})


@pytest.mark.parametrize("case", ["excused", "read after the resend", "first try answered", "outcome was safe"])
def test_a_resend_s_acknowledgement_binds_only_the_reads_after_it(case):
    """A put that got no answer, and had no safe outcome, need not keep its key's older version from being read."""

    def strand(run):
        run.old, run.new = run.shown["victim"], run.write("victim", status=200 if case == "first try answered" else 504)
        run.lost_version = run.epoch * EPOCH_STRIDE + run.serial
        finding = "lost" if case == "outcome was safe" else "maybe_lost"
        run.lines.append(("page", "victim", show_version(run.lost_version), finding, "restored"))
        run.shown["victim"] = run.old

    def resend(run):
        answer = {"status": 200, "version": run.lost_version, "epoch": run.lost_version // EPOCH_STRIDE}
        run.call("PUT", "victim", "east", write=run.new.write, attempt=1, **answer)
        if case == "read after the resend":
            read_old(run)
        restore(run)

    verdicts = Run().play(before_failover=strand, after_failover=read_old, after_repair=resend)
    assert failures(verdicts).get("no_wrong_data") == (None if case == "excused" else VICTIM)


@pytest.mark.parametrize("read_at", [("east", "west"), ("west",)])
def test_a_resolved_key_is_read_at_both_sites_though_a_third_once_had_a_seat(read_at):
    def discard(run):
        close_as_unavailable(run)
        options = "--version", show_version(run.new.version), "--keep", "current"
        run.step("command", "conflicts", "resolve", "page", "victim", *options, outcome="done")
        for site in read_at:
            run.read("victim", run.old, site=site, phase="resolved")

    def ask_a_third_site(run):
        run.write("victim")
        run.read("victim", run.shown["victim"], site="north")

    verdicts = Run().play(
        before_switch=ask_a_third_site,
        before_failover=lambda run: leave_a_conflict(run, "victim"),
        after_failover=lambda run: run.write("victim", status=NO_ANSWER),
        at_the_end=discard,
    )
    assert failures(verdicts) == ({} if len(read_at) == 2 else {"sites_agree": VICTIM})


@pytest.mark.parametrize("answer", ["right", "stale", "absent"])
def test_discarding_the_write_that_withheld_a_key_uncovers_the_one_before(answer):
    def discard(run):
        close_as_unavailable(run)
        options = "--version", show_version(run.new.version), "--keep", "current"
        run.step("command", "conflicts", "resolve", "page", "victim", *options, outcome="done")
        source = run.seeded["victim"] if answer == "stale" else run.old
        fields = {"status": 404, "version": NO_VERSION} if answer == "absent" else {}
        for site in ("east", "west"):
            run.read("victim", source, site=site, phase="resolved", **fields)

    verdicts = Run().play(
        before_switch=lambda run: run.write("victim"),
        before_failover=lambda run: leave_a_conflict(run, "victim"),
        after_failover=lambda run: run.write("victim", status=NO_ANSWER),
        at_the_end=discard,
    )
    assert failures(verdicts) == ({} if answer == "right" else {"sites_agree": VICTIM})
