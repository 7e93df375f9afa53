import pytest
from playwright.sync_api import expect

from siteswitch_lab.waiting import wait_for

pytestmark = pytest.mark.bare


def confirm(page, button, site=None):
    page.get_by_role("button", name=button).click(timeout=60_000)
    dialog = page.get_by_role("dialog")
    if site:
        dialog.get_by_label(f"Type {site}").fill(site)
    dialog.get_by_role("button", name=button).click()
    expect(dialog.locator(".badge")).to_have_text("done", timeout=120_000)
    dialog.get_by_role("button", name="Close").click()


def test_a_site_is_moved_lost_and_repaired_from_the_console(lab, page):
    east, west = (f"{lab.urls(site)[0]}/pages/Atlantis" for site in ("east", "west"))
    [controller] = lab.config().places["east"].controllers.values()
    page.goto(f"https://{controller.http}/#token={lab.info()['tokens']['operator']}")
    confirm(page, "Switch to west", "west")
    lab.stall("rows")
    assert page.request.put(west, data={"text": "stranded"}).status == 201
    lab.kill("west")
    expect(page).to_have_title("Writes are down · siteswitch", timeout=30_000)
    confirm(page, "Fail over to east", "east")
    assert page.request.put(east, data={"text": "stopgap"}).status == 201
    page.get_by_role("link", name="Report").click()
    expect(page.get_by_role("row", name="Atlantis")).to_contain_text("lost")
    lab.unstall("rows")
    lab.start("west")
    page.get_by_role("link", name="Overview").click()
    confirm(page, "Rejoin west")
    page.get_by_role("link", name="Conflicts").click()
    page.get_by_role("button", name="Atlantis").click()
    expect(page.locator("del, ins")).to_have_text(["stopgap", "stranded"])
    assert page.request.put(east, data={"text": "meanwhile"}).status == 200
    page.get_by_role("button", name="Keep stranded").click()
    page.get_by_role("button", name="Compare again").click(timeout=30_000)
    assert "meanwhile" in page.request.get(east).text()
    expect(page.locator("del, ins")).to_have_text(["meanwhile", "stranded"])
    page.get_by_role("button", name="Keep stranded").click()
    expect(page.get_by_role("status").locator(".good")).to_be_visible(timeout=30_000)
    assert "stranded" in page.request.get(east).text()


@pytest.fixture
def lab_with_one_web(make_lab):
    return make_lab(web=1)


def test_the_console_says_which_writes_are_taken(lab_with_one_web, page):
    lab = lab_with_one_web
    [controller] = lab.config().places["west"].controllers.values()
    page.goto(f"https://{controller.http}/#token={lab.info()['tokens']['operator']}")

    def says(title):
        expect(page).to_have_title(f"{title} · siteswitch", timeout=60_000)

    def takes_a_page(title):
        assert page.request.put(f"{lab.urls('east')[0]}/pages/{title}", data={"text": "text"}).status == 201
        expect(page.locator("button.primary", has_text="Fail over")).to_have_count(0)

    says("east writes")
    blobs = [node.name for node in lab.nodes("east", "blobs")]
    lab.kill(*blobs)
    says("Every media write fails")
    expect(page.get_by_role("region", name="What would help")).to_contain_text("switch --to west", timeout=60_000)
    takes_a_page("Without-files")
    lab.start(*blobs)
    says("east writes")

    databases = [node.name for node in lab.nodes("east", "rows")]
    lab.pause(*databases)
    east = page.get_by_role("region", name="east")
    expect(east).to_contain_text("rows 0: failing", timeout=60_000)
    expect(east).to_contain_text("Fix: Start it", timeout=60_000)
    expect(page.get_by_role("region", name="What would help")).to_contain_text("failover --to west", timeout=60_000)
    assert lab.run("switch", "--to", "west", "--dry-run")[0] == 3
    lab.resume(*databases)
    says("east writes")

    lab.cut("east", "west")
    says("east cannot be reached")
    expect(page.get_by_role("alert")).to_contain_text("still writing to the journal")
    takes_a_page("Unseen")
    lab.heal()
    says("east writes")

    lab.kill(*(node.name for node in lab.nodes("east", "web")))
    says("Writes are down")


@pytest.fixture
def small_lab(make_lab):
    return make_lab(web=1, content=False)


def test_a_give_up_says_what_it_would_remove_and_which_pages_it_leaves_with_a_dead_link(small_lab, page):
    lab = small_lab
    east, west = (lab.urls(site)[0] for site in ("east", "west"))
    lab.stall("blobs")
    assert page.request.put(f"{east}/media/Map", data=b"bytes").status == 201
    assert page.request.put(f"{east}/pages/Atlantis", data={"text": "text", "media": ["Map"]}).status == 201
    wait_for(lab.folder, "the row", lambda: page.request.get(f"{west}/pages/Atlantis").status != 404)
    lab.kill("east")
    assert lab.run("failover", "--to", "west")[0] == 0
    [controller] = lab.config().places["west"].controllers.values()
    page.goto(f"https://{controller.http}/#token={lab.info()['tokens']['operator']}")
    page.get_by_role("link", name="Report").click()
    page.get_by_role("button", name="Give up on east").click(timeout=60_000)
    expect(page.get_by_role("dialog")).to_contain_text("Up to 2 keys would be rolled back, removed", timeout=60_000)
    page.get_by_role("button", name="Cancel").click()
    confirm(page, "Give up on east", "east")
    expect(page.get_by_role("row", name="Atlantis")).to_contain_text("dead link to media Map", timeout=60_000)
    assert page.request.get(f"{west}/pages/Atlantis").status == 200
