"""A database that is restored to before a table was adopted or let go. Each test has tables of its own."""

import asyncio

import pytest

from siteswitch import guard
from siteswitch.adoption.command import adopt as command
from siteswitch.adoption.command import removal

pytestmark = pytest.mark.bare


@pytest.fixture(scope="module", autouse=True)
def _adopted(app):
    asyncio.run(app.everywhere("CREATE TABLE app_first (id serial PRIMARY KEY)"))
    app.configure('\n[adopt]\ntables = ["app_*"]\n')
    app.must("adopt")


def database(site):
    return f"{site}-rows-0"


async def serves(app, site):
    async with app.guard(site) as opened:
        await app.until(opened.view, 120)


async def write_when_it_can(app, statements):
    async def write():
        await app.write(statements)
        return True

    await app.until(write, 120)


async def verified_everywhere(app):
    """Until a restored database can tell that it has gone backwards, and the keepers may erase the values."""
    await write_when_it_can(app, "INSERT INTO app_first DEFAULT VALUES")

    async def nothing_at_risk():
        return (await asyncio.to_thread(app.must, "status"))["at_risk_keys"] == 0

    await app.agree("app_first")
    await app.until(nothing_at_risk)


async def restore(app, site):
    await verified_everywhere(app)
    app.lab.restore(database(site))
    app.lab.restart(*(node.name for node in app.lab.nodes(site, "auditor")))  # They remember recent entries.


async def test_a_writer_restored_to_before_an_adoption_protects_the_table_again(app):
    await app.everywhere("CREATE TABLE app_reviews (id serial PRIMARY KEY)")
    app.lab.snapshot(database(app.writer))
    app.must("adopt")
    await restore(app, app.writer)
    await write_when_it_can(app, "INSERT INTO app_reviews DEFAULT VALUES")
    await verified_everywhere(app)
    assert len(await app.rows(app.standby, "TABLE app_reviews")) == 1
    app.switch()


@pytest.mark.parametrize("site", ["standby", "writer"])
async def test_a_site_restored_to_before_a_table_was_adopted_again_keeps_no_deleted_row(app, site):
    site, table = getattr(app, site), f"app_members_{site}"
    await app.everywhere(f"CREATE TABLE {table} (name text PRIMARY KEY)")
    await app.sql(app.writer, f"INSERT INTO {table} VALUES ('Ann'), ('Bob'), ('Cy')")
    app.must("adopt")
    app.lab.snapshot(database(site))
    await app.write(f"DELETE FROM {table} WHERE name = 'Bob'", f"INSERT INTO {table} VALUES ('Di')")
    app.must("adopt", "--remove", table)
    await app.sql(app.writer, f"DELETE FROM {table} WHERE name IN ('Cy', 'Di')")
    app.must("adopt", "--overwrite-standby")
    await restore(app, site)
    await serves(app, site)
    assert await app.rows(site, f"TABLE {table}") == [("Ann",)]
    await verified_everywhere(app)
    assert app.must("status")["open_findings"] == 0
    app.switch()


async def test_a_standby_restored_to_before_a_removal_lets_go_too_and_finds_nothing_lost(app):
    await app.everywhere("CREATE TABLE app_old (id int PRIMARY KEY)")
    app.must("adopt")
    app.lab.snapshot(database(app.standby))
    await app.write("INSERT INTO app_old VALUES (1)")
    app.must("adopt", "--remove", "app_old")
    await restore(app, app.standby)
    await serves(app, app.standby)
    await verified_everywhere(app)
    assert app.must("status")["open_findings"] == 0
    assert await app.rows(app.standby, "SELECT FROM pg_trigger WHERE tgrelid = 'app_old'::regclass") == []
    await app.everywhere("DROP TABLE app_old")
    app.switch()


async def test_a_restored_writer_does_not_hand_out_a_deleted_row_s_number_again(app):
    await app.everywhere("CREATE TABLE app_tickets (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), n serial)")
    app.must("adopt")
    app.lab.snapshot(database(app.writer))
    await app.write("INSERT INTO app_tickets SELECT FROM generate_series(1, 5)")
    [(highest,)] = await app.rows(app.writer, "SELECT max(n) FROM app_tickets")
    await app.write("DELETE FROM app_tickets")
    await verified_everywhere(app)
    kept = "SELECT FROM siteswitch.revisions WHERE substr(key, 1, 17) = 'table:app_tickets' AND NOT deleted"
    await app.until(lambda: app.rows(app.standby, f"SELECT WHERE NOT EXISTS ({kept})"))
    await restore(app, app.writer)
    await write_when_it_can(app, "INSERT INTO app_tickets DEFAULT VALUES")
    assert await app.rows(app.writer, f"SELECT n > {highest} FROM app_tickets") == [(True,)]


async def test_rows_that_the_harness_knows_nothing_of_are_left_for_the_operator(app):
    await app.everywhere("CREATE TABLE app_drafts (id int PRIMARY KEY)")
    await app.sql(app.writer, "INSERT INTO app_drafts VALUES (1)")
    app.lab.snapshot(database(app.writer))
    await app.sql(app.writer, "DELETE FROM app_drafts")
    app.must("adopt")
    await restore(app, app.writer)

    async def why_not():
        try:
            await opened.view()
        except guard.Unavailable as refusal:
            return "first copy of app_drafts" in str(refusal)
        raise AssertionError("It serves a row that was deleted.")

    async with app.guard() as opened:
        await app.until(why_not, 120)
    assert "gone backwards" in app.must("adopt", "--remove", outcome="refused")["problems"][0]
    assert "app_drafts" in app.must("adopt", outcome="refused")["problems"][0]
    app.must("adopt", "--overwrite-standby")
    await serves(app, app.writer)
    assert await app.agree("app_drafts") == []


async def test_a_writer_restored_during_a_first_copy_keeps_what_was_committed_since(app):
    await app.everywhere("CREATE TABLE app_items (id int PRIMARY KEY, state text)")
    await app.sql(app.writer, "INSERT INTO app_items SELECT generate_series(1, 3), 'old'")
    app.lab.snapshot(database(app.writer))
    await app.begin_adopting()
    await app.write("UPDATE app_items SET state = 'new' WHERE id = 1; DELETE FROM app_items WHERE id = 2")
    await app.until(lambda: app.rows(app.standby, "TABLE app_items"))
    app.lab.restore(database(app.writer))

    async def adopted():
        return (await asyncio.to_thread(app.adopt))["outcome"] == "done"

    await app.until(adopted, 240)
    assert await app.agree("app_items") == ["(1,new)", "(3,old)"]


async def test_a_removal_that_the_standby_has_not_finished_is_not_adopted_over(app, monkeypatch):
    await app.everywhere("CREATE TABLE app_stale (id int PRIMARY KEY)")
    await app.sql(app.writer, "INSERT INTO app_stale VALUES (1), (2)")
    app.must("adopt")

    async def only_at_the_writer(job, at, kinds, forget=removal._forget):
        await forget(job, at, kinds if at is job.here else [])

    monkeypatch.setattr(removal, "_forget", only_at_the_writer)
    async with command.open_job(guard.load_config(app.path), print) as job:
        await command.remove(job, ["app_stale"])
    await app.sql(app.writer, "DELETE FROM app_stale WHERE id = 2")
    assert "half removed" in app.must("adopt", "--overwrite-standby", outcome="refused")["problems"][0]
    app.must("adopt", "--remove", "app_stale")
    app.must("adopt", "--overwrite-standby")
    assert await app.agree("app_stale") == ["(1)"]


async def test_a_removal_waits_until_a_restored_writer_is_whole(app):
    app.lab.snapshot(database(app.writer))
    await app.write("DELETE FROM app_first")
    await verified_everywhere(app)
    wanted, auditors = await app.agree("app_first"), [node.name for node in app.lab.nodes(app.writer, "auditor")]
    app.lab.kill(*auditors)
    app.lab.restore(database(app.writer))
    removing = asyncio.create_task(asyncio.to_thread(app.must, "adopt", "--remove"))
    await asyncio.wait([removing], timeout=8)  # It must not get on meanwhile.
    app.lab.start(*auditors)
    await removing
    assert [row for (row,) in await app.rows(app.writer, "SELECT t::text FROM app_first t")] == wanted
