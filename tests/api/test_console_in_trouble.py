"""The console where it knows little, is answered slowly, or shows a loss."""

import asyncio

import pytest
from playwright.sync_api import expect

from siteswitch.protocol.cases import SeatsStatus
from siteswitch.protocol.operations import Operation, PlaceReplace, Resolve


def open_screen(page, pair, screen):
    page.goto(f"{pair.url}/#token=act")
    page.get_by_role("link", name=screen, exact=True).click()


def test_a_site_that_is_cut_off_doubts_its_history_and_its_writer(page, pair):
    pair.east.informed, pair.east.now.places_answering, pair.east.now.writes = False, ["east"], "down"
    open_screen(page, pair, "History")
    expect(page.get_by_role("main")).to_contain_text("may be missing, even a failover")
    expect(page.get_by_role("alert")).to_contain_text("may have taken over")
    page.get_by_role("link", name="Overview").click()
    expect(page.locator(".tile").first).to_contain_text("Last known writer")


def test_a_list_that_loads_more_slowly_than_it_is_refreshed_still_follows_a_choice(page, pair):
    pair.east.lose(["Settled"], state="conflict")
    pair.east.sides = {"Settled": (b"a", b"b")}
    open_screen(page, pair, "Conflicts")
    page.get_by_role("button", name="Settled").click()
    expect(page.get_by_role("button", name="Keep current")).to_be_visible()

    async def frozen_shard():
        await asyncio.sleep(4)
        return [1]

    pair.east.silent_shards = frozen_shard
    with page.expect_request("**/api/conflicts?*"):
        pass
    page.wait_for_timeout(2000)  # The choice's own load must overlap a refresh, and outlast the next.
    pair.east.lines.clear()
    page.get_by_role("button", name="Keep current").click()
    expect(page.get_by_role("main")).to_contain_text("The others have none", timeout=30_000)
    pair.east.lose(["Later"], state="conflict")
    expect(page.get_by_role("button", name="Later")).to_be_visible(timeout=30_000)


def test_a_report_with_a_silent_shard_is_not_called_complete_and_says_why_it_cannot_be_exported(page, pair):
    pair.east.lose(["Lost"])
    pair.east.operations["f1"].reason = "The report is complete."
    pair.east.silence(1)
    open_screen(page, pair, "Report")
    page.get_by_role("button", name="Export CSV").click()
    expect(page.get_by_role("main")).to_contain_text("cannot be exported")
    expect(page.get_by_role("main")).not_to_contain_text("is complete")


def test_a_lost_site_can_be_given_up_with_no_finding_open(page, pair):
    pair.east.now.sites["west"].state = "unreachable"
    open_screen(page, pair, "Report")
    expect(page.get_by_role("button", name="Give up on west")).to_be_visible()


def test_a_loss_for_good_has_no_zero_beneath_it(page, pair):
    pair.east.lose(["Upload"], "dangling", "given_up")
    open_screen(page, pair, "Report")
    expect(page.get_by_role("main")).to_contain_text("1 lost for good")
    expect(page.locator(".counts strong")).to_have_text(["1"])


@pytest.mark.parametrize(("screen", "lines", "button"), [("Report", 200, "Next"), ("Conflicts", 100, "Next 50")])
def test_a_full_last_page_leads_to_no_empty_one(page, pair, screen, lines, button):
    pair.east.lose((f"Page-{n:03}" for n in range(lines)), state="conflict")
    open_screen(page, pair, screen)
    expect(page.get_by_role("main")).to_contain_text("Page-000")
    page.get_by_role("button", name=button).click()
    expect(page.get_by_role("main")).to_contain_text(f"Page-{lines - 1:03}")
    expect(page.get_by_role("button", name=button, disabled=False)).to_have_count(0)


def test_a_download_leaves_a_refusal_in_place(page, pair):
    pair.east.lose(["Edited"], state="conflict")
    pair.east.sides, pair.east.outcome = {"Edited": (b"old", b"new")}, "refused"
    open_screen(page, pair, "Conflicts")
    page.get_by_role("button", name="Edited").click()
    page.get_by_role("button", name="Keep current").click()
    expect(page.get_by_role("status")).to_contain_text("The script says refused.")
    with page.expect_download():
        page.get_by_role("button", name="Download stranded").click()
    expect(page.get_by_role("status").get_by_role("button", name="Compare again")).to_be_visible()


def test_a_write_that_cannot_be_kept_is_not_offered(page, pair):
    pair.east.lose(["Deleted, then made again"], state="conflict")
    pair.east.sides, pair.east.outcome = {"Deleted, then made again": (b"old", b"new")}, "refused"
    open_screen(page, pair, "Conflicts")
    page.get_by_role("button", name="Deleted, then").click()
    expect(page.get_by_role("button", name="Keep stranded")).to_be_disabled()
    expect(page.get_by_role("main")).to_contain_text("The script says refused.")
    asked = [each.order for each in pair.east.operations.values() if isinstance(each.order, Resolve)]
    assert [(order.keep, order.dry_run) for order in asked] == [("stranded", True)]


def test_going_back_keeps_the_search(page, pair):
    pair.east.lose(["Cats", "Dogs"])
    open_screen(page, pair, "Report")
    page.get_by_label("Search keys").fill("cat")
    expect(page.locator("tbody .key")).to_have_text(["Cats"])
    page.get_by_role("link", name="History").click()
    expect(page.get_by_role("heading", name="History", level=2)).to_be_visible()
    page.go_back()
    expect(page.get_by_label("Search keys")).to_have_value("cat")
    expect(page.locator("tbody .key")).to_have_text(["Cats"])


def test_the_banner_names_the_store_that_fails_and_not_the_work_that_waits_for_it(page, pair):
    east, pair.east.now.writes = pair.east.now.sites["east"], "partial"
    east.problems, east.note = ["east rows 1: It takes no write."], "the applying of deletes has made no progress"
    open_screen(page, pair, "Overview")
    expect(page.get_by_role("alert")).to_contain_text("east rows 1: It takes no write.")
    expect(page.get_by_role("alert")).not_to_contain_text("deletes")


def replace_west_with_north(pair):
    now = pair.east.now
    now.sites = {"east": now.sites["east"], "north": now.sites["west"]}
    now.seats = SeatsStatus("witness", None, False, None, ["west"])


@pytest.mark.parametrize("screen", ["Overview", "Report", "Conflicts", "History"])
def test_each_screen_goes_on_following_the_status_through_a_change_of_seats(page, pair, screen):
    open_screen(page, pair, screen)
    expect(page).to_have_title("east writes · siteswitch")
    replace_west_with_north(pair)
    expect(page.get_by_role("link", name="west's console")).to_have_count(0)
    pair.east.now.writes = "down"
    expect(page.get_by_role("alert")).to_contain_text("Writes are down")
    page.get_by_role("link", name="Overview").click()
    expect(page.locator(".tile").first).to_contain_text("not taking writes")
    expect(page.get_by_role("main")).to_contain_text("Retired: west")


def test_a_status_that_cannot_be_drawn_withdraws_the_old_figures_until_one_can(page, pair):
    open_screen(page, pair, "Overview")
    expect(page.locator(".tile").first).to_contain_text("east")
    pair.east.now.writer = "nowhere"
    expect(page.get_by_role("alert")).to_contain_text("cannot show the current status")
    expect(page.locator(".tile").first).to_be_hidden()
    pair.east.now.writer = "east"
    expect(page.locator(".tile").first).to_be_visible()


def test_nobody_is_said_to_have_ordered_a_failover_that_fired_by_itself(page, pair):
    pair.east.lose(["Lost"])
    pair.east.operations["f1"].armed_by = "arm-1"
    open_screen(page, pair, "Report")
    expect(page.get_by_role("main")).to_contain_text("that oncall had armed began by itself")
    page.get_by_role("link", name="History").click()
    expect(page.get_by_role("main")).to_contain_text("fired by itself, as armed by oncall")
    assert b"fired by itself" in pair.run("history")[1]


def test_history_names_the_places_that_were_traded(page, pair):
    pair.east.operations["p1"] = Operation("p1", PlaceReplace("west", "north"), "oncall", 0, outcome="done")
    open_screen(page, pair, "History")
    expect(page.get_by_role("main")).to_contain_text("Place replace west with north")


def test_a_refused_arming_keeps_what_was_typed(page, pair):
    pair.east.outcome = "refused"
    open_screen(page, pair, "Overview")
    page.get_by_role("button", name="Arm a failover to west…").click()
    page.get_by_label("After how many seconds").fill("17")
    page.get_by_role("button", name="Arm a failover to west", exact=True).click()
    expect(page.get_by_role("dialog")).to_contain_text("The script says refused")
    expect(page.get_by_label("After how many seconds")).to_have_value("17")
