"""What `adopt` says before it changes anything, and after. The tests share a lab, in order."""

import asyncio
import json
import subprocess

import asyncpg
import pytest

from siteswitch import guard


async def test_observing_names_each_guarded_write_that_adoption_would_refuse(app):
    await app.everywhere("CREATE TABLE app_events (id serial PRIMARY KEY)")
    await app.everywhere("CREATE TABLE app_tags (name text PRIMARY KEY)")
    app.configure('\n[adopt]\ntables = ["app_*"]\n')
    app.must("adopt", "--observe")
    insert = "INSERT INTO app_events DEFAULT VALUES"
    writes = {level: f"BEGIN ISOLATION LEVEL {level}; {insert}" for level in ("REPEATABLE READ", "SERIALIZABLE")}
    writes |= {"READ COMMITTED": f"BEGIN; {insert}", "TRUNCATE": "BEGIN; TRUNCATE app_events"}
    writes["WITH HOLD"] = f"BEGIN; {insert}; DECLARE held CURSOR WITH HOLD FOR SELECT 1"
    writes["TOO LARGE"] = "BEGIN; INSERT INTO app_events SELECT -n FROM generate_series(1, 250001) n"
    writes["LONG KEY"] = "BEGIN; INSERT INTO app_tags VALUES (md5(random()::text) || repeat('é', 497))"
    writes["EMPTY KEY"] = "BEGIN; INSERT INTO app_tags VALUES (''); DELETE FROM app_tags WHERE name <> ''"
    writes["LONGEST KEY"] = "BEGIN; DELETE FROM app_tags; INSERT INTO app_tags VALUES (repeat('é', 512))"

    async def refused():
        found = set()
        async with app.guard() as opened:
            for name, statements in writes.items():
                async with app.connect() as connection:
                    try:
                        await connection.execute(statements)
                        await opened.commit(connection)
                    except (guard.InvalidRequest, asyncpg.InsufficientPrivilegeError):
                        found.add(name)
        return found

    assert await refused() == set()
    await app.sql("east", "TRUNCATE app_events")
    named = {one["operation"]: one["statements"] for one in app.must("adopt", "--observe")["bypasses"]}
    app.must("adopt")
    assert named.pop("TRUNCATE") == 1  # Only the one that bypassed the guard.
    assert named == dict.fromkeys(await refused(), 1)
    assert named.keys() == {"SERIALIZABLE", "WITH HOLD", "TOO LARGE", "LONG KEY", "EMPTY KEY"}


async def test_observing_names_a_truncate_of_more_rows_than_a_commit_may_change(app):
    await app.everywhere("CREATE TABLE app_visits (id int PRIMARY KEY)")
    for rows, named in ((250_000, []), (250_001, ["TOO LARGE"])):
        await app.sql("east", f"INSERT INTO app_visits SELECT generate_series(1, {rows})")
        app.must("adopt", "--observe")
        await app.write("TRUNCATE app_visits")
        listed = [one["operation"] for one in app.must("adopt", "--observe")["bypasses"]]
        assert [operation for operation in listed if operation != "INSERT"] == named
    app.must("adopt")


async def test_a_check_that_fails_behind_the_fence_is_no_refusal(app):
    await app.everywhere("CREATE TABLE app_users (id int PRIMARY KEY, name text)")
    fenced = "SELECT 1 FROM pg_trigger WHERE tgrelid = 'app_users'::regclass"
    async with app.connect("east") as migration:
        await migration.execute("BEGIN; CREATE UNIQUE INDEX names ON app_users (name)")
        adopting = asyncio.create_task(asyncio.to_thread(app.adopt))
        await app.until(lambda: app.rows("west", fenced))
        await migration.execute("COMMIT")
    result = await adopting
    assert result["outcome"] == "needs_attention"
    assert "app_users differs between the sites" in result["problems"][0]
    assert "tables at east refuse writes that bypass the guard" in result["reason"]
    assert "adopt --remove" in result["reason"]
    app.must("adopt", "--remove", "app_users")
    await app.sql("east", "INSERT INTO app_users VALUES (1)")

    assert app.must("adopt", outcome="refused")["reason"] == "Nothing changed."
    assert (await app.rows("east", fenced), await app.rows("west", fenced)) == ([], [])
    await app.everywhere("DROP TABLE app_users")


@pytest.mark.parametrize("confirmed", [False, True])
async def test_what_an_added_key_changes_is_said_before_it_is_added(app, confirmed):
    await app.everywhere("CREATE TABLE IF NOT EXISTS app_twins (n int); CREATE TABLE IF NOT EXISTS log (n int)")
    command = [word for word in app.command("--add-keys") if confirmed or word != "--yes"]
    done = subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL)
    said = done.stderr.splitlines()[0]
    assert "siteswitch_id to app_twins." in said
    assert all(words in said for words in ("SELECT *", "DISTINCT", "COPY"))
    async with app.connect() as connection:
        columns = [column.name for column in (await connection.prepare("SELECT * FROM app_twins")).get_attributes()]
    assert columns == ["n", "siteswitch_id"][: 1 + confirmed]
    assert (json.loads(done.stdout).get("outcome") == "done") is confirmed
