import asyncio
import os
import pty
from pathlib import Path

import pytest
from msgspec.structs import asdict, replace
from playwright.sync_api import expect

from siteswitch.cli import wording
from siteswitch.operations.conflicts import Side, Sides
from siteswitch.payload import Payload
from siteswitch.protocol.cases import Advice, Armed, CellStatus, Disarmed, Finding
from siteswitch.protocol.operations import Arm, Audit, Disarm, Failover, Operation, Reconcile, Rejoin, Step, Switch
from siteswitch.protocol.versions import pack
from siteswitch.stores.base import StoreError


def sign_in(page, pair, token="act"):
    page.goto(f"{pair.url}/#token={token}")
    expect(page.get_by_role("region", name="east")).to_contain_text("writer")


def test_nothing_shows_before_sign_in_and_a_viewer_cannot_act(page, pair):
    page.goto(pair.url)
    page.get_by_label("Token").fill("wrong")
    page.keyboard.press("Enter")
    expect(page.get_by_role("alert")).to_contain_text("not known")
    expect(page.locator("body")).not_to_contain_text("east")
    page.get_by_label("Token").fill("look")
    page.keyboard.press("Enter")
    expect(page.get_by_role("region", name="west")).to_contain_text("standby")
    expect(page.get_by_role("button")).to_have_text(["Sign out"])
    expect(page.get_by_role("link")).to_have_text(["Overview", "Report", "History", "west's console"])


def test_the_link_signs_in_and_leaves_no_token_in_the_address_or_a_cookie(page, pair):
    requested = []
    page.on("request", lambda request: requested.append(request.url))
    sign_in(page, pair)
    assert (page.url, page.context.cookies()) == (f"{pair.url}/", [])
    assert all(url.startswith(pair.url) for url in requested)


def test_a_switch_by_keyboard_needs_the_name_and_holds_to_the_epoch_shown(page, pair):
    sign_in(page, pair)
    page.get_by_role("button", name="Switch to west").press("Enter")
    dialog = page.get_by_role("dialog")
    expect(dialog).to_contain_text("Expected write pause")
    page.keyboard.type("wes\n")
    expect(dialog.get_by_role("button", name="Switch to west")).to_be_disabled()
    page.keyboard.type("t")
    page.keyboard.press("Tab")
    page.keyboard.type("power work\n")
    expect(dialog).to_contain_text("By oncall")
    expect(dialog).to_contain_text("The script says done.")
    assert pair.east.orders() == [Switch(to="west", expect_epoch=3, why="power work")]


def test_a_failover_is_armed_shown_and_disarmed(page, pair):
    sign_in(page, pair)
    page.get_by_role("button", name="Arm a failover to west").click()
    dialog, card = page.get_by_role("dialog"), page.get_by_role("region", name="Armed failover")
    dialog.get_by_label("may lose").fill("7")
    dialog.get_by_role("button", name="Arm a failover").click()
    expect(dialog).to_contain_text("The script says done.")
    dialog.get_by_role("button", name="Close").click()
    pair.east.now.armed = pair.west.now.armed = Armed("west", 3, 7, (), "oncall", "a1")
    expect(card).to_contain_text("losing at most 7 writes", timeout=15_000)
    assert b"to west after 3 s, losing at most 7 writes, by oncall" in pair.run("status")[1]
    assert b"siteswitch_armed 1.0" in pair.call("/metrics")[2]
    pair.east.now.armed, pair.east.now.disarmed = None, Disarmed("declined", "armed-1", "It would lose 9 writes.")
    expect(card).to_contain_text("it declined. It would lose 9 writes.", timeout=15_000)
    assert b"DISARMED, since it declined (see armed-1" in pair.run("status")[1]
    assert b'siteswitch_disarmed{cause="declined"} 1.0' in pair.call("/metrics")[2]
    card.get_by_role("button", name="Disarm").click()
    dialog.get_by_role("button", name="Disarm").click()
    expect(dialog).to_contain_text("The script says done.")
    assert pair.east.orders() == [Arm("west", 3, 7), Disarm()]


def test_giving_up_holds_to_the_epoch_shown(page, pair):
    pair.east.lose(["Lost"])
    pair.east.now.open_findings, pair.east.now.sites["west"].state = 1, "fenced"
    open_screen(page, pair, "Report")
    page.get_by_role("button", name="Give up on west").click()
    dialog = page.get_by_role("dialog")
    dialog.get_by_label("Type west").fill("west")
    dialog.get_by_role("button", name="Give up on west").click()
    expect(dialog).to_contain_text("By oncall")
    assert [(order.give_up_on, order.expect_epoch) for order in pair.east.orders()] == [("west", 3)]


def test_a_refused_failover_goes_ahead_only_on_the_operators_word(page, pair):
    pair.east.outcome, pair.east.now.places_answering = "refused", ["east", "west"]
    sign_in(page, pair)
    page.get_by_role("button", name="Fail over to west").click()
    dialog = page.get_by_role("dialog")
    expect(dialog).to_contain_text("The script says refused.")
    dialog.get_by_label("Type west").fill("west")
    expect(dialog.get_by_role("button", name="Fail over")).to_be_disabled()
    pair.east.outcome = "done"
    dialog.get_by_label("witness is stopped").check()
    dialog.get_by_role("button", name="Fail over").click()
    expect(dialog).to_contain_text("By oncall")
    assert pair.east.orders() == [Failover(to="west", expect_epoch=3, confirm_down=("witness",))]


def test_unknown_and_stale_figures_are_never_shown_as_numbers(page, pair):
    sign_in(page, pair)
    expect(page.locator(".store", has_text="blobs").locator("strong")).to_have_text("unknown")
    pair.stop("east")
    expect(page.get_by_role("alert")).to_contain_text("No answer from this controller", timeout=15_000)
    expect(page.locator(".tile strong")).to_have_text(["unknown"] * 4)


def test_a_large_report_is_paged_searched_and_exported(page, pair, titles):
    pair.east.lose(f"Page-{n:06}" for n in range(600_000))
    pair.east.lose(titles, "stale")
    sign_in(page, pair)
    page.get_by_role("link", name="Report").click()
    expect(page.get_by_role("heading", name="600,008 keys")).to_be_visible(timeout=30_000)
    expect(page.get_by_role("cell", name=titles[0])).to_be_visible()
    assert page.locator("main img").count() == 0
    page.get_by_role("button", name="Next").click()
    expect(page.get_by_role("cell", name="Page-000150")).to_be_visible()
    expect(page.get_by_label("Search keys")).to_be_in_viewport()
    page.get_by_label("Search keys").fill("Page-59999")
    expect(page.locator("tbody tr")).to_have_count(10, timeout=30_000)
    with page.expect_download() as download:
        page.get_by_role("button", name="Export only the matches").click()
    assert len(Path(download.value.path()).read_text().splitlines()) == 11


def test_a_conflict_is_compared_and_settled(page, pair, titles):
    pair.east.lose([titles[0], "Gone"], state="conflict")
    pair.east.sides = {titles[0]: (b"a\n<b>old</b>\nc\nd\nextra", b"a\nnew\nc\nd"), "Gone": (b"text", None)}
    sign_in(page, pair)
    page.get_by_role("link", name="Conflicts").click()
    page.get_by_role("button", name="Gone").click()
    expect(page.get_by_role("button", name="Keep stranded")).to_be_disabled()
    page.get_by_role("button", name=titles[0]).click()
    expect(page.locator("ins")).to_have_text(["<b>old</b>", "extra"])
    expect(page.locator("del")).to_have_text(["new"])
    page.get_by_role("button", name="Keep stranded").click()
    expect(page.get_by_role("status")).to_contain_text("done")
    assert [(order.key, order.keep) for order in pair.east.orders()] == [(("page", titles[0]), "stranded")]


def test_comparing_again_keeps_the_typed_reason(page, pair):
    pair.east.lose(["Edited"], state="conflict")
    pair.east.sides = {"Edited": (b"old", b"new")}
    open_screen(page, pair, "Conflicts")
    page.get_by_role("button", name="Edited").click()
    page.get_by_label("Why").fill("the author asked")
    expect(page.locator("del")).to_have_text(["new"])
    pair.east.sides, pair.east.outcome = {"Edited": (b"old", b"newer")}, "refused"
    page.get_by_role("button", name="Keep stranded").click()
    page.get_by_role("button", name="Compare again").click()
    expect(page.locator("del")).to_have_text(["newer"])
    expect(page.get_by_label("Why")).to_have_value("the author asked")


def test_the_other_shards_lines_are_shown_beside_a_silent_one(page, pair):
    pair.east.lose(["Edited"], state="conflict")
    pair.east.silence(1)
    sign_in(page, pair)
    for screen in ("Report", "Conflicts"):
        page.get_by_role("link", name=screen, exact=True).click()
        expect(page.get_by_role("cell" if screen == "Report" else "button", name="Edited")).to_be_visible()
        expect(page.get_by_role("main")).to_contain_text("These shards do not answer: 1.")


def test_every_screen_fits_a_phone(page, pair):
    pair.east.lose(["x" * 255], state="conflict")
    page.set_viewport_size({"width": 360, "height": 740})
    sign_in(page, pair)
    for screen, sign in {"Overview": "standby", "Report": "xxx", "Conflicts": "xxx", "History": "Failover"}.items():
        page.get_by_role("link", name=screen, exact=True).click()
        expect(page.get_by_role("main")).to_contain_text(sign)
        assert page.evaluate("document.documentElement.scrollWidth") == 360, screen


def open_screen(page, pair, screen):
    sign_in(page, pair)
    page.get_by_role("link", name=screen, exact=True).click()


def test_a_choice_is_bound_to_the_key_and_the_version_that_are_shown(page, pair):
    pair.east.lose(["First", "Slow"], state="conflict")
    pair.east.sides = {"First": (b"a", b"b"), "Slow": (b"c", b"d")}
    quick, release = pair.east.conflict, []

    async def conflict(key, version):
        while key[1] == "Slow" and not release:
            await asyncio.sleep(0.02)
        return await quick(key, version)

    pair.east.conflict = conflict
    open_screen(page, pair, "Conflicts")
    page.get_by_role("button", name="First").click()
    expect(page.get_by_role("button", name="Keep stranded")).to_be_visible()
    page.get_by_role("button", name="Slow").click()
    expect(page.get_by_role("button", name="Keep stranded")).to_have_count(0)
    release.append(True)
    page.get_by_role("button", name="Keep stranded").click()
    expect(page.get_by_role("status")).to_contain_text("done")
    assert [(order.key[1], order.expect_version) for order in pair.east.orders()] == [("Slow", pack(4, 9))]


def test_pages_that_differ_only_in_their_files_are_shown_to_differ(page, pair):
    pair.east.lose(["Cats"], state="conflict")

    async def conflict(key, version):
        return Sides(*(Side(pack(3, 7), Payload(b"same"), (("media", name),)) for name in ("old.png", "new.png")))

    pair.east.conflict = conflict
    open_screen(page, pair, "Conflicts")
    page.get_by_role("button", name="Cats").click()
    expect(page.locator("del, ins")).to_have_text(["media new.png", "media old.png"])


def test_files_that_differ_only_in_their_data_are_shown_to_differ(page, pair):
    pair.east.lose(["Cats"], state="conflict")

    async def conflict(key, version):
        return Sides(*(Side(pack(3, 7), Payload(b"same"), (), data) for data in (b"old", b"new")))

    pair.east.conflict = conflict
    open_screen(page, pair, "Conflicts")
    page.get_by_role("button", name="Cats").click()
    expect(page.locator("del, ins")).to_have_text(["new", "old"])


@pytest.mark.parametrize(
    ("stranded", "current", "text", "may_be_kept"),
    [
        (Payload(b"new"), Side(0, None), "Does not exist", True),
        (Payload(b"edit"), Side(pack(4, 9), None), "was deleted since", False),
        (None, Side(pack(4, 9), Payload(b"edit")), "keeping it deletes the key", True),
    ],
)
def test_a_creation_and_a_delete_are_shown_as_what_they_are(page, pair, stranded, current, text, may_be_kept):
    pair.east.lose(["Cats"], state="conflict")

    async def conflict(key, version):
        return Sides(Side(pack(3, 7), stranded), current)

    pair.east.conflict = conflict
    open_screen(page, pair, "Conflicts")
    page.get_by_role("button", name="Cats").click()
    expect(page.get_by_text(text)).to_be_visible()
    expect(page.get_by_role("button", name="Keep stranded")).to_be_enabled(enabled=may_be_kept)


def test_the_failover_dialog_follows_the_cost_and_admits_when_it_is_unknown(page, pair):
    scripted, prediction = pair.east.watch, {"counts": {"lost": 0}, "complete": None}

    async def watch(*arguments):
        while not prediction:
            await asyncio.sleep(0.02)
        operation = await scripted(*arguments)
        operation.counts, operation.complete = prediction["counts"], prediction["complete"]
        return operation

    pair.east.watch = watch
    sign_in(page, pair)
    page.get_by_role("button", name="Fail over to west").click()
    findings = page.get_by_role("dialog").locator("dt:text('Expected findings') + dd")
    expect(findings).to_have_text("none")
    prediction["counts"] = {"lost": 238}
    expect(findings).to_have_text("238 lost")
    prediction.update(counts={"lost": 0}, complete=False)
    expect(findings).to_have_text("unknown")
    prediction.clear()
    expect(page.get_by_role("dialog")).to_contain_text("is not known", timeout=15_000)
    prediction.update(counts={}, complete=None)
    expect(findings).to_have_text("unknown")


def test_a_clean_audit_points_to_open_losses_and_a_conflict_is_not_settled(page, pair):
    for name, state in (("A", "open"), ("B", "conflict"), ("C", "discarded")):
        pair.east.lose([name], state=state)
    scripted = pair.east.report

    async def report(operation, without):
        return await scripted(operation) if operation == "f1" else (Operation("a1", Audit(), "", 0, outcome="done"), {})

    pair.east.report = report
    open_screen(page, pair, "Report")
    expect(page.get_by_role("main")).to_contain_text("This is not everything")
    page.get_by_role("link", name="f1").click()
    expect(page.get_by_role("main")).to_contain_text("1 of 3 settled: 1 open, 1 conflict, 1 discarded")


def test_conflicts_and_history_follow_what_others_do(page, pair):
    open_screen(page, pair, "Conflicts")
    expect(page.get_by_role("main")).to_contain_text("There are no conflicts")
    pair.east.lines.append(Finding("f1", ("page", "Late"), pack(3, 7), "lost", ("rows",), "conflict"))
    expect(page.get_by_role("button", name="Late")).to_be_visible(timeout=15_000)
    page.get_by_role("link", name="History").click()
    expect(page.get_by_role("main")).to_contain_text("No operation has run")
    pair.east.operations["s1"] = Operation("s1", Switch(to="west"), "somebody", 0, outcome="done")
    expect(page.get_by_role("main")).to_contain_text("by somebody", timeout=15_000)


def test_a_search_ignores_case_and_leaves_the_export_whole(page, pair):
    pair.east.lose(["Lost-1", "Caf\u00e9", "CAFE\u0301 2", "%_", "Other"])
    open_screen(page, pair, "Report")
    for sought, found in (
        ("lost-1", ["Lost-1"]),
        ("%_", ["%_"]),
        ("Other ", ["Other"]),
        ("caf\u00e9", ["CAFE\u0301 2", "Caf\u00e9"]),
    ):
        page.get_by_label("Search keys").fill(sought)
        expect(page.locator("tbody .key")).to_have_text(found)
    for button, name, lines in (("Export CSV", "f1.csv", 5), ("Export only the matches", "f1-matches-only.csv", 2)):
        with page.expect_download() as download:
            page.get_by_role("button", name=button).click()
        assert download.value.suggested_filename == name
        assert len(Path(download.value.path()).read_text().splitlines()) == 1 + lines


def test_a_dead_writer_is_announced_and_makes_the_failover_the_main_button(page, pair):
    sign_in(page, pair)
    expect(page.locator("button.primary")).to_have_text("Switch to west…")
    pair.east.now.sites["east"].state, pair.east.now.sites["east"].takes_writes = "unreachable", False
    pair.east.now.writes = "down"
    expect(page.get_by_role("alert")).to_contain_text("Writes are down")
    expect(page).to_have_title("Writes are down · siteswitch")
    expect(page.locator("button.primary")).to_have_text("Fail over to west…")


def test_the_other_site_s_console_is_one_click_away_even_when_this_one_is_dead(page, pair):
    sign_in(page, pair)
    pair.stop("east")
    link = page.get_by_role("alert").get_by_role("link", name="west's console")
    assert link.get_attribute("href") == f"https://127.0.0.1:{pair.ports['west']}/"
    link.click()
    expect(page.get_by_role("banner")).to_contain_text("seen from west")


def test_changed_words_are_marked(page, pair):
    pair.east.lose(["Cats"], state="conflict")
    pair.east.sides = {
        "Cats": ("The cat sat on the red mat.\n東京は大きい".encode(), "The dog sat on the mat.\n大阪は大きい".encode())
    }
    open_screen(page, pair, "Conflicts")
    page.get_by_role("button", name="Cats").click()
    expect(page.locator("del mark")).to_have_text(["dog", "大阪"])
    expect(page.locator("ins mark")).to_have_text(["cat", "red", "東京"])


def test_the_focus_outlasts_every_redraw(page, pair):
    pair.east.lose(["B", "C"], state="conflict")
    pair.east.sides = {"C": (b"a", b"b")}
    open_screen(page, pair, "Conflicts")
    expect(page.get_by_role("link", name="Conflicts")).to_be_focused()
    page.get_by_role("button", name="C page").press("Enter")
    pair.east.lose(["A"], state="conflict")
    expect(page.get_by_role("button", name="A page")).to_be_visible(timeout=15_000)
    expect(page.get_by_role("button", name="C page")).to_be_focused()
    page.get_by_role("button", name="Keep current").press("Enter")
    expect(page.get_by_role("status")).to_contain_text("done")
    expect(page.get_by_role("status")).to_be_focused()
    page.get_by_role("link", name="History").click()
    page.locator("summary", has_text="Failover").focus()
    pair.east.operations["s1"] = Operation("s1", Switch(to="west"), "somebody", 2e9, outcome="done")
    expect(page.get_by_role("main")).to_contain_text("by somebody", timeout=15_000)
    expect(page.locator("summary", has_text="Failover")).to_be_focused()


def test_a_phone_shows_a_whole_line_of_the_report_and_a_few_of_forty_shards_problems(page, pair):
    pair.east.lose([])
    line = Finding("f1", ("page", "Atlantis"), pack(3, 7), "resurrected", ("rows",), "removed")
    pair.east.lines.append(replace(line, written_at=1_800_000_000, action="deleted", actor="<i>importer</i>"))
    pair.east.now.sites["west"].problems = [f"west rows {shard}: It does not answer." for shard in range(40)]
    page.set_viewport_size({"width": 360, "height": 740})
    sign_in(page, pair)
    expect(page.get_by_text("37 more")).to_be_visible()
    expect(page.get_by_text("west rows 39")).to_be_hidden()
    page.get_by_role("link", name="Report").click()
    row = page.get_by_role("row", name="Atlantis")
    for words in ("deleted 2027-01-15 08:00:00 UTC by <i>importer</i>", "the delete was applied in time"):
        expect(row).to_contain_text(words)
    assert page.locator(".scroll").evaluate("table => table.scrollWidth <= table.clientWidth")


@pytest.mark.parametrize(
    ("writes", "state", "banner", "caution"),
    [
        ("partial", "writer", "Some writes fail at east", "east still takes some writes"),
        ("unseen", "unreachable", "east cannot be reached from east, but", "east is still writing"),
        (None, "unreachable", "it is not known whether it takes writes", "east may still be taking writes"),
    ],
)
def test_a_failover_does_not_lead_while_the_writer_may_be_serving(page, pair, writes, state, banner, caution):
    sign_in(page, pair)
    pair.east.now.writes = writes
    pair.east.now.sites["east"].state, pair.east.now.sites["east"].takes_writes = state, False
    expect(page.get_by_role("alert")).to_contain_text(banner)
    assert "down" not in page.title()
    expect(page.locator("button.primary", has_text="Fail over")).to_have_count(0)
    page.get_by_role("button", name="Fail over to west").click()
    expect(page.get_by_role("dialog")).to_contain_text(caution)


def test_a_report_points_to_a_conflict_behind_thousands_of_other_lines(page, pair):
    pair.east.lose(f"A{n:04}" for n in range(5100))
    pair.east.lines.append(Finding("f0", ("page", "Z"), pack(1, 7), "lost", ("rows",), "conflict"))
    open_screen(page, pair, "Report")
    expect(page.get_by_role("main")).to_contain_text("conflicts wait in f0")


def test_the_standby_does_not_call_its_own_copy_current(page, pair):
    pair.east.lose(["Cats"], state="conflict")
    pair.east.sides = {"Cats": (b"stranded", b"old")}
    open_screen(page, pair, "Conflicts")
    page.get_by_role("button", name="Cats").click()
    expect(page.get_by_role("heading", name="Current (4-9)")).to_be_visible()
    pair.east.now.writer = "west"
    expect(page).to_have_title("west writes · siteswitch")
    page.get_by_role("button", name="Cats").click()
    expect(page.get_by_role("heading", name="At east (4-9)")).to_be_visible()
    expect(page.get_by_role("main")).to_contain_text("may trail the writer's")


def test_the_switch_dialog_follows_the_checks(page, pair):
    sign_in(page, pair)
    page.get_by_role("button", name="Switch to west").click()
    dialog = page.get_by_role("dialog")
    expect(dialog).to_contain_text("The script says done.")
    dialog.get_by_label("Type west").fill("west")
    pair.east.outcome = "refused"
    expect(dialog).to_contain_text("The script says refused.", timeout=15_000)
    expect(dialog.get_by_role("button", name="Switch to west")).to_be_disabled()


def test_keys_and_texts_that_differ_look_different(page, pair):
    pair.east.lose(["Twin", "Twin ", "Twin\u200b", "Twin\\u{20}"], state="conflict")
    pair.east.sides = {"Twin": ("same \u202e\npay \u202e001".encode(), "same \u202e\npay\u00a0001".encode())}
    open_screen(page, pair, "Conflicts")
    expect(page.locator(".choices .key")).to_have_text(["Twin", r"Twin\u{20}", r"Twin\u{5c}u{20}", r"Twin\u{200b}"])
    page.locator(".choices button").first.click()
    expect(page.locator("del, ins")).to_have_text([r"pay\u{a0}001", r"pay \u{202e}001"])
    assert "\u202e" not in page.locator(".diff").text_content()


def test_the_error_of_a_search_clears_when_the_database_is_back(page, pair):
    pair.east.lose(["Cats", "Dogs"])
    open_screen(page, pair, "Report")
    expect(page.locator("tbody .key")).to_have_count(2)
    answering = pair.east.findings

    async def down(*arguments, **options):
        raise StoreError("the database is away")

    pair.east.findings = down
    page.get_by_label("Search keys").fill("cat")
    expect(page.get_by_role("main")).to_contain_text("the database is away")
    pair.east.findings = answering
    expect(page.locator("tbody .key")).to_have_text(["Cats"], timeout=15_000)


def test_a_report_is_withdrawn_when_its_controller_falls_silent(page, pair):
    pair.east.lose(["Cats"])
    open_screen(page, pair, "Report")
    expect(page.get_by_role("row", name="Cats")).to_be_visible()
    pair.stop("east")
    expect(page.get_by_role("alert")).to_contain_text("No answer from this controller", timeout=15_000)
    expect(page.get_by_text("1 key in the report")).to_be_hidden()
    expect(page.locator("tbody")).to_be_hidden()


def test_history_says_what_is_not_known_and_links_only_to_reports_that_exist(page, pair):
    pair.east.operations["f9"] = Operation("f9", Failover(to="west"), "oncall", 0, outcome="refused")
    pair.east.operations["a1"] = Operation("a1", Audit(), "oncall", 1, controller="west-controller")
    open_screen(page, pair, "History")
    expect(page.locator(".badge")).to_have_text(["running", "refused"])
    expect(page.locator("a", has_text="Open its report")).to_have_attribute("href", "#report/a1")
    pair.east.now.sites["west"].state = "unreachable"
    expect(page.locator(".badge")).to_have_text(["unknown", "refused"], timeout=15_000)
    expect(page.get_by_role("main")).to_contain_text("not known whether this still runs")


def test_a_stalled_step_shows_no_time_left(page, pair):
    step = Step("repair", 10, 50, 100)
    pair.east.now.operation = Operation("r1", Rejoin(site="west"), "oncall", 0, steps=[step])
    sign_in(page, pair)
    running = page.get_by_role("region", name="Running operation")
    expect(running).to_contain_text("50 of 100, about 10 s left")
    step.seconds = 40
    expect(running).to_contain_text("50 of 100, no progress for 30 s")
    step.done = 80
    expect(running).to_contain_text("80 of 100, about 10 s left")


def test_an_export_opens_in_a_spreadsheet_as_it_is(page, pair):
    pair.east.lose(["Café"])
    open_screen(page, pair, "Report")
    with page.expect_download() as download:
        page.get_by_role("button", name="Export CSV").click()
    heading, line = Path(download.value.path()).read_bytes().decode().splitlines()
    assert heading.startswith("\ufeffkind,")
    assert line.startswith('"page","Café","\'3-7",')


def test_one_frozen_cell_of_forty_stands_out_with_its_fix_and_the_action_that_would_help(page, pair):
    now, problem = pair.east.now, "east rows 27: It takes no write."
    for name, site in now.sites.items():
        own = [(f"rows {n}", f"blobs {n}", f"cache {n}", f"{name}-auditor-{n}") for n in range(40)]
        site.cells = [CellStatus(n, True, [], 30 * n, dict.fromkeys(own[n], "ok")) for n in range(40)]
        site.nodes = {f"{name}-relay-{n}": "ok" for n in range(20)}
    east = now.sites["east"]
    east.cells[27] = CellStatus(27, False, [problem], None, east.cells[27].nodes | {"rows 27": "failing"})
    east.problems, east.fixes, now.writes = [problem], {problem: "Start it."}, "partial"
    now.advice = Advice("failover", "west", "failover --to west", "Writes fail at east.")
    sign_in(page, pair)
    region = page.get_by_role("region", name="east")
    for words in ("39 of 40 cells ready", "rows 27: failing", "Fix: Start it."):
        expect(region).to_contain_text(words)
    expect(region.get_by_label("Cell 27: not ready, lag unknown")).to_be_visible()
    expect(region.get_by_label("Cell 39: ready, 1,170 keys behind")).to_be_visible()
    expect(page.get_by_role("region", name="What would help")).to_contain_text("siteswitch failover --to west")
    expect(page.locator("button.primary")).to_have_text("Fail over to west…")
    assert region.locator(".cells").bounding_box()["height"] < 350
    page.set_viewport_size({"width": 360, "height": 740})
    assert page.evaluate("document.documentElement.scrollWidth") == 360

    text = " ".join(pair.run("status", "--via", "east")[1].decode().split())
    for words in (
        "east 27 NO unknown rows 27: failing",
        "35 more 35 of them",
        "Fix: Start it.",
        "Next: siteswitch fail",
    ):
        assert words in text


def test_the_banner_names_a_kind_whose_every_write_fails(page, pair):
    pair.east.now.writes, pair.east.now.failing_kinds = "partial", ["page"]
    sign_in(page, pair)
    expect(page.get_by_role("alert")).to_contain_text("Every page write fails at east")


def test_a_lag_does_not_turn_the_switch_button_off(page, pair):
    scripted, pair.east.outcome = pair.east.watch, "refused"

    async def watch(*arguments):
        operation = await scripted(*arguments)
        operation.steps[-1].waiting_for = "west's blobs"
        return operation

    pair.east.watch = watch
    sign_in(page, pair)
    page.get_by_role("button", name="Switch to west").click()
    dialog = page.get_by_role("dialog")
    expect(dialog).to_contain_text("The script says refused.", timeout=30_000)
    dialog.get_by_label("Type west").fill("west")
    expect(dialog.get_by_role("button", name="Switch to west")).to_be_enabled()


def test_a_repair_that_ended_nothing_counts_nothing(page, pair):
    steps = [Step("repair", 1, 0, 50)]
    pair.east.operations["r1"] = Operation("r1", Reconcile(), "oncall", 0, steps=steps, outcome="needs_attention")
    open_screen(page, pair, "History")
    expect(page.locator(".steps li > span").first).to_have_text("Repair 0 of 50", timeout=30_000)
    assert wording.step(asdict(steps[0])).endswith("repair: 0 of 50")


def test_a_step_names_what_it_waits_for(page, pair):
    step = Step("catch up", 40, 50, 100, "west's rows", advanced_at=10)
    pair.east.now.operation = Operation("r1", Rejoin(site="west"), "oncall", 0, steps=[step])
    sign_in(page, pair)
    expect(page.get_by_role("region", name="Running operation")).to_contain_text("waiting for west's rows")
    assert "50 of 100, no progress for 30 s, waiting for west's rows" in wording.step(asdict(step), running=True)


def test_once_the_old_site_is_back_the_rejoin_comes_first_and_giving_up_last(page, pair):
    pair.east.lose(["Lost"])
    pair.east.now.open_findings, pair.east.now.sites["west"].state = 1, "fenced"
    open_screen(page, pair, "Report")
    buttons = ["Rejoin west…", "Reconcile…", "Audit…", "Give up on west…"]
    expect(page.locator("main > .actions button")).to_have_text(buttons, timeout=30_000)


def test_a_long_actor_leaves_the_key_its_room(page, pair):
    pair.east.lose(["Atlantis"])
    pair.east.lines[0] = replace(pair.east.lines[0], actor="m" * 255)
    open_screen(page, pair, "Report")
    assert page.get_by_text("Atlantis").evaluate("key => key.getClientRects().length") == 1


def test_a_loss_is_not_shown_in_green(page, pair):
    pair.east.lose(["Lost"])
    pair.east.operations["f1"].counts, pair.east.operations["f1"].reason = {"lost": 1}, "One key is lost."
    open_screen(page, pair, "History")
    expect(page.get_by_text("One key is lost.")).to_have_class("notice warn", timeout=30_000)


@pytest.mark.parametrize(
    ("screen", "call"), [("Report", "findings"), ("Conflicts", "findings"), ("History", "history")]
)
def test_a_slow_screen_says_that_it_is_loading(page, pair, screen, call):
    pair.east.lose(["Lost"])
    quick, released = getattr(pair.east, call), []

    async def slow(*arguments, **options):
        while not released:
            await asyncio.sleep(0.02)
        return await quick(*arguments, **options)

    setattr(pair.east, call, slow)
    open_screen(page, pair, screen)
    expect(page.get_by_role("main")).to_contain_text("Loading…", timeout=25_000)
    released.append(True)
    expect(page.get_by_role("main")).not_to_contain_text("Loading…", timeout=30_000)


@pytest.fixture
def silent_west(pair):
    async def watch(*given, scripted=pair.east.watch):
        if operation := await scripted(*given):
            operation.site_silent = pair.east.now.sites["west"].state == "unreachable"
        return operation

    pair.east.lose(["Lost"])
    pair.east.watch = watch
    pair.east.now.open_findings, pair.east.now.sites["west"].state = 1, "unreachable"


def test_the_commands_prompt_binds_a_give_up_to_the_sites_silence_as_the_dialog_does(pair, silent_west):
    keyboard, terminal = pty.openpty()
    os.write(keyboard, b"west\n")
    assert pair.run("reconcile", "--give-up-on", "west", stdin=terminal)[0] == 0
    assert [order.expect_silent for order in pair.east.orders()] == [True]


def test_an_open_give_up_notices_that_the_site_is_back(page, pair, silent_west):
    open_screen(page, pair, "Report")
    page.get_by_role("button", name="Give up on west").click()
    dialog = page.get_by_role("dialog")
    expect(dialog).to_contain_text("The script says done.")
    dialog.get_by_label("Type west").fill("west")
    pair.east.outcome, pair.east.now.sites["west"].state = "needs_attention", "fenced"
    expect(dialog).to_contain_text("The script says needs_attention.", timeout=30_000)
    expect(dialog.get_by_role("button", name="Give up on west")).to_be_disabled()
    pair.east.outcome, pair.east.now.sites["west"].state = "done", "unreachable"
    expect(dialog).to_contain_text("The script says done.", timeout=30_000)
    dialog.get_by_label("Type west").fill("west")
    dialog.get_by_role("button", name="Give up on west").click()
    expect(dialog).to_contain_text("By oncall", timeout=30_000)
    assert [order.expect_silent for order in pair.east.orders()] == [True]


def test_a_dialog_is_disarmed_when_its_controller_dies(page, pair):
    sign_in(page, pair)
    page.get_by_role("button", name="Fail over to west").click()
    page.get_by_label("Type west").fill("west")
    expect(go := page.get_by_role("dialog").get_by_role("button", name="Fail over")).to_be_enabled(timeout=30_000)
    pair.stop("east")
    expect(go).to_be_disabled(timeout=30_000)


def test_a_token_with_a_curly_quote_is_named_as_the_cause(page, pair):
    page.goto(pair.url)
    page.get_by_label("Token").fill("act\u201d")
    page.keyboard.press("Enter")
    expect(page.get_by_role("alert")).to_contain_text("curly quote")
