"""`status` and `lagging` cover the application's own tables."""

import asyncio

import pytest

from siteswitch.adoption.following import adoptions, upkeep
from siteswitch.protocol.messages.scribes import NoteTables
from siteswitch.site.wiring import open_site
from siteswitch_lab import configs

pytestmark = pytest.mark.bare


@pytest.fixture(scope="module")
def adopted(app):
    asyncio.run(app.everywhere("CREATE TABLE notes (id int PRIMARY KEY)"))
    app.configure('\n[adopt]\ntables = ["notes"]\n')
    app.must("adopt")
    return app


async def test_transactions_that_the_standby_lacks_are_listed_and_counted(adopted):
    app, auditors = adopted, [node.name for node in adopted.lab.nodes("west", "auditor")]

    def listed():
        return [(write["kind"], write["stores"]) for write in app.lab.run("lagging", "--site", "west")[1]["writes"]]

    async with app.connect("west") as migration, migration.transaction():
        await migration.execute("LOCK TABLE notes IN SHARE MODE")
        await app.write("INSERT INTO notes VALUES (1), (2)")
        assert app.lab.run("status")[1]["sites"]["west"]["stores"]["rows"]["behind_keys"] != 0
        assert listed() == [("table:notes", ["rows"])] * 2
    await app.agree("notes")
    app.lab.kill(*auditors)
    try:
        await app.write("INSERT INTO notes VALUES (3)")
        assert listed() == [("table:notes", ["rows"])]
    finally:
        app.lab.start(*auditors)
    await app.agree("notes")


async def test_the_auditors_watch_adopted_tables_at_rest_though_their_files_name_none(adopted):
    async with open_site(adopted.lab.config("east-auditor-0"), "east") as site:
        await site.journal.survey()
        assert not site.config.adopt.tables
        assert site.journal.state.adoptions.generation
        assert upkeep.is_needed(site)


async def test_the_journal_keeps_a_change_that_is_announced_until_its_transaction_has_ended(adopted):
    """A commit announces its change first. A failover that did not know of it would serve the table."""

    async def is_known_after_a_round():
        await adoptions.announce(site, site.stores.tables())
        await site.journal.survey()
        return "table:notes" in site.journal.state.adoptions.changed

    async with open_site(adopted.lab.config("east-auditor-0"), "east") as site, adopted.connect("east") as owner:
        await site.journal.survey()
        await owner.execute("BEGIN; ALTER TABLE notes ADD colour text")
        await site.journal.amend(NoteTables("east", changed={"table:notes": False}))
        await site.journal.survey()
        assert await is_known_after_a_round()
        await owner.execute("ROLLBACK")
        assert not await is_known_after_a_round()


async def test_a_standby_whose_tables_differ_is_not_ready(adopted):
    async def west():
        return adopted.lab.run("status")[1]["sites"]["west"]

    async def says_why_not():
        return not (site := await west())["ready"] and "words" in " ".join(site["problems"])

    async def is_ready():
        return (await west())["ready"]

    await adopted.until(is_ready)
    await adopted.sql("east", "ALTER TABLE notes ADD words text")
    await adopted.until(says_why_not, 30)
    await adopted.sql("east", "ALTER TABLE notes DROP words")
    await adopted.until(is_ready)


async def test_a_table_that_is_left_out_is_named_until_a_setting_says_that_it_is_meant(adopted):
    app, lab = adopted, adopted.lab

    async def names(*tables):
        return lab.run("status")[1].get("unprotected_tables") == list(tables)

    await app.everywhere("CREATE TABLE django_migrations (id int); CREATE TABLE orders (id int PRIMARY KEY)")
    await app.sql("east", "INSERT INTO orders VALUES (1)")
    assert "rows of orders to" in str(lab.run("check")[1]["problems"])
    await app.until(lambda: names("orders"))
    assert "written to orders" in lab.run("failover", "--to", "west", "--dry-run")[1]["reason"]
    assert app.fail_over()["unprotected_tables"] == ["orders"]
    app.rejoin()

    nodes = [node.name for node in lab.nodes() if node.role in ("auditor", "controller")]
    for name in nodes:
        with configs.path_of(lab.folder, name).open("a") as file:
            file.write('\n[adopt]\nleave_out = ["ord*"]\n')
    lab.restart(*nodes)
    await app.until(names)
    assert "orders" not in str(lab.run("check")[1]["problems"])
    report = lab.run("report")[1]
    assert report["unprotected_tables"] == ["orders"]
    assert "does not cover orders" in report["summary"][0]
