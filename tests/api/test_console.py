from pathlib import Path

from playwright.sync_api import expect

from siteswitch.protocol.cases import Failover, Switch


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
    expect(page.get_by_role("link")).to_have_text(["Overview", "Report", "History"])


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
    page.get_by_label("Search keys").fill("Page-59999")
    expect(page.locator("tbody tr")).to_have_count(10, timeout=30_000)
    with page.expect_download() as download:
        page.get_by_role("button", name="Export CSV").click()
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


def test_every_screen_fits_a_phone(page, pair):
    pair.east.lose(["x" * 255], state="conflict")
    page.set_viewport_size({"width": 360, "height": 740})
    sign_in(page, pair)
    for screen, sign in {"Overview": "standby", "Report": "xxx", "Conflicts": "xxx", "History": "Failover"}.items():
        page.get_by_role("link", name=screen, exact=True).click()
        expect(page.get_by_role("main")).to_contain_text(sign)
        assert page.evaluate("document.documentElement.scrollWidth") == 360, screen
