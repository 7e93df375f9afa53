"""`status` and `lagging` cover the application's own tables."""

import asyncio

import pytest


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
