"""The rules for a site on adopted tables and an old bucket fire on a planted violation."""

import pytest
from scripted import Run, failures

from siteswitch_lab.judge.record import NO_ANSWER, NO_VERSION, show_version

VICTIM = ["page/victim"]


def play(**hooks):
    """The scripted run loses two pages, which adopted tables may not. Here they have arrived."""
    run, before_failover = Run(), hooks.pop("before_failover", lambda run: None)
    run.step("plan", "drill", untested=[], page_table="wiki_page")

    def keep_them(run):
        run.lines[:2], run.conflicts = [], []
        run.shown.update(lost=run.lost, clash=run.clash)
        before_failover(run)

    run.replay = lambda *_: None
    return failures(run.play(before_failover=keep_them, **hooks))


def test_a_stall_of_rows_need_not_lose_a_transaction():
    assert play(before_failover=lambda run: (run.step("fault", "stall", "rows"), run.write("victim"))) == {}


def test_an_undecided_transaction_is_listed_with_its_other_rows():
    def strand(run):
        run.write("victim", status=NO_ANSWER)
        run.lines.append(("page", "victim", show_version(run.version()), "maybe_lost", "removed"))
        run.lines.append(("row", "table:wiki_edit/7", show_version(run.version()), "maybe_lost", "removed"))

    assert play(before_failover=strand) == {}


@pytest.mark.parametrize("line_is_for_a_later_write", [False, True])
def test_no_line_excuses_losing_an_acknowledged_transaction(line_is_for_a_later_write):
    def lose(run):
        old, new = run.shown["victim"], run.write("victim")
        run.write("victim", status=NO_ANSWER)
        version = run.version() if line_is_for_a_later_write else new.version
        run.lines.append(("page", "victim", show_version(version), "maybe_lost", "removed"))
        run.shown["victim"] = old

    assert play(before_failover=lose)["complete_report"] == VICTIM


def test_a_committed_row_of_another_table_may_not_be_lost():
    line = "row", "table:wiki_edit/7", "3-9999", "lost", "restored"
    assert play(before_failover=lambda run: run.lines.append(line)) == {"complete_report": ["row/table:wiki_edit/7"]}


@pytest.mark.parametrize(("second", "expected"), [(8, {}), (7, {"writes_once": VICTIM})])
def test_a_sequence_gives_no_number_twice(second, expected):
    hooks = {"before_switch": lambda run: run.write("victim", serial=7)}
    assert play(**hooks, after_failover=lambda run: run.write("victim", serial=second)) == expected


@pytest.mark.parametrize("hook", ["after_switch", "after_failover"])
@pytest.mark.parametrize(("age", "expected"), [(0, {}), (1.5, {"fresh_reads": VICTIM})])
def test_no_cache_entry_outlives_a_move(hook, age, expected):
    def read(run):
        move = [step for step in run.steps if step.name in ("switch", "failover")][-1]
        run.read("victim", cached_at=move.end - age)

    assert play(**{hook: read}) == expected


def test_an_old_file_is_neither_denied_nor_brought_back_under_its_copy_s_version():
    def deny(run):
        run.read("File", status=404, version=NO_VERSION)

    def copy_late(run):
        run.write("File", "DELETE")
        run.read("File", run.seeded["File"], version=run.version())
        run.write("File")

    assert play(before_switch=deny) == {"no_wrong_data": ["media/File"]}
    assert play(before_switch=copy_late) == {"deletes_last": ["media/File"]}
