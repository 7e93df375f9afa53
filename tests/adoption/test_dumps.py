"""A restore from a dump makes each table anew, and leaves whatever the dump lacks."""

import asyncio
import contextlib
import subprocess
from functools import partial

import pytest

from siteswitch import guard
from siteswitch_lab.binaries import program

REMEDY = "DROP SCHEMA siteswitch_tables"


def run(app, site, name, *words, feed=None):
    url, password = app.login(site)
    command = [program(name), f"--dbname={url}", "--no-subscriptions", *words]
    return subprocess.run(command, env={"PGPASSWORD": password}, input=feed, stdout=subprocess.PIPE, check=True).stdout


async def restore(app, site, dump):
    """The runbook says to run it again if it exits with errors, as it may after a deadlock with an auditor."""
    once = partial(asyncio.to_thread, run, app, site, "pg_restore", "--clean", "--if-exists", feed=dump)
    for _ in range(2):
        with contextlib.suppress(subprocess.CalledProcessError):
            return await once()
    return await once()


async def is_refused_for_the_dump(attempt):
    """It must be refused each time, though a lapsed lease may be the cause at first."""
    with pytest.raises(guard.Unavailable) as raised:
        await attempt()
    return REMEDY in str(raised.value.__cause__) or "items has been made anew" in str(raised.value)


async def test_a_dump_from_before_the_first_adoption_is_not_served(app):
    await app.everywhere("CREATE TABLE items (name text PRIMARY KEY); INSERT INTO items VALUES ('kept'), ('deleted')")
    dumps = {site: run(app, site, "pg_dump", "-Fc") for site in (app.standby, app.writer)}
    app.configure('\n[adopt]\ntables = ["items"]\n')
    app.must("adopt", "--overwrite-standby")
    await app.write("INSERT INTO items VALUES ('new')", "DELETE FROM items WHERE name = 'deleted'")
    for site, dump in dumps.items():
        await app.agree("items")
        async with app.guard(site) as opened, app.connect(site) as connection:
            await restore(app, site, dump)

            async def is_named():
                return REMEDY in str((await asyncio.to_thread(app.lab.run, "check"))[1]["problems"])

            async def insert(opened=opened, connection=connection):
                async with opened.transaction(connection):
                    await connection.execute("INSERT INTO items VALUES ('never copied')")

            await app.until(is_named)
            for attempt in (opened.expect_read, insert):
                await app.until(partial(is_refused_for_the_dump, attempt))

        async def adopted():
            return app.adopt("--overwrite-standby")["outcome"] == "done"

        await app.sql(site, "DROP SCHEMA siteswitch_tables CASCADE")
        await app.until(adopted, 180)
        assert await app.agree("items") == ["(kept)", "(new)"]


async def test_a_table_that_is_made_anew_takes_no_commit(app):
    await app.everywhere("CREATE TABLE remade (id int PRIMARY KEY)")
    app.configure('\n[adopt]\ntables = ["items", "remade"]\n')
    app.must("adopt")
    for site in (app.standby, app.writer):
        await app.sql(site, "DROP TABLE remade; CREATE TABLE remade (id int PRIMARY KEY)")
        async with app.guard(site) as opened, app.connect(site) as connection:
            with pytest.raises(guard.Unavailable, match="remade has been made anew"):
                async with opened.transaction(connection):
                    await connection.execute("INSERT INTO remade VALUES (1)")
    app.must("adopt", "--remove", "remade")
    await app.write("INSERT INTO remade VALUES (1)")


async def test_a_dump_from_before_a_table_was_made_is_restored_by_the_runbook_s_steps(app):
    later = "CREATE TABLE later (name text PRIMARY KEY REFERENCES items)"
    dump = await asyncio.to_thread(run, app, app.writer, "pg_dump", "-Fc")
    await app.everywhere(later)
    app.configure('\n[adopt]\ntables = ["items", "later"]\n')
    app.must("adopt")
    await app.write("INSERT INTO later VALUES ('kept')")
    await app.agree("later")

    await app.sql(app.writer, "DROP TABLE later")
    await restore(app, app.writer, dump)
    await app.sql(app.writer, later)

    async def adopted():
        return app.adopt()["outcome"] == "done"

    await app.until(adopted, 180)
    assert await app.agree("later") == ["(kept)"]


async def test_a_migration_that_is_run_again_on_a_restored_writer_converts_no_row_twice(app):
    to_cents = "ALTER TABLE prices ALTER price TYPE bigint USING price * 100"
    await app.everywhere("CREATE TABLE prices (price numeric(9, 2), id int PRIMARY KEY)")
    await app.sql(app.writer, "INSERT INTO prices VALUES (10, 1)")
    app.configure('\n[adopt]\ntables = ["items", "later", "prices"]\n')
    app.must("adopt")
    dump, standbys = [await asyncio.to_thread(run, app, site, "pg_dump", "-Fc") for site in (app.writer, app.standby)]
    await app.everywhere(to_cents)
    app.must("adopt")
    await restore(app, app.writer, dump)

    async def is_refilled(site):
        return await app.rows(site, "SELECT price FROM prices") == [(1000,)]

    async def adopted():
        return app.adopt()["outcome"] == "done"

    async def wrote(statement):
        await app.write(statement)
        return True

    await app.until(partial(is_refilled, app.writer))
    await app.until(partial(wrote, "INSERT INTO prices VALUES (7, 2) ON CONFLICT DO NOTHING"))
    await app.sql(app.writer, to_cents)

    async def has_answered():
        answer = app.adopt()
        return answer["outcome"] == "done" or "migrated again" in str(answer)

    await app.until(has_answered, 180)
    assert await app.rows(app.writer, "SELECT price FROM prices WHERE id = 2") == [(700,)]
    await app.until(partial(wrote, "UPDATE prices SET price = price WHERE id = 2"))
    await app.until(adopted, 180)
    assert sorted(await app.agree("prices")) == ["(1000,1)", "(700,2)"]
    await app.until(partial(wrote, "DELETE FROM prices WHERE id = 2"))
    await app.until(partial(is_refilled, app.standby))
    assert await app.agree("prices") == ["(1000,1)"]

    # The mirror image, in which the writer's rewrite is new and must stand.
    await restore(app, app.standby, standbys)
    await app.until(partial(is_refilled, app.standby))
    await app.sql(app.writer, "ALTER TABLE prices ALTER price TYPE numeric(9, 2) USING price / 100")
    await app.until(adopted, 180)
    assert await app.agree("prices") == ["(10.00,1)"]
