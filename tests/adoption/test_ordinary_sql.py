"""TRUNCATE, unlogged tables and sequences that no column owns, through moves. The tests share a lab, in order."""

import asyncio

import pytest

from siteswitch import guard

SCHEMA = """
    CREATE SEQUENCE stream; CREATE SEQUENCE tickets; CREATE SEQUENCE blocks INCREMENT 50;
    CREATE UNLOGGED TABLE rooms (id int PRIMARY KEY);
    CREATE UNLOGGED TABLE guests (id serial PRIMARY KEY, room int REFERENCES rooms);
    COMMENT ON CONSTRAINT guests_room_fkey ON guests IS 'it''s @omit';
    CREATE TABLE events (id bigint PRIMARY KEY, ticket bigint DEFAULT nextval('tickets'))"""
ADOPT = '\n[adopt]\ntables = ["rooms", "guests", "events", "stream"{}]\nleave_out = ["*"]\n'


async def draw(app, sequence):
    """With no guard, and so with no word to the other site."""
    return (await app.rows(app.writer, f"SELECT max(nextval('{sequence}')) FROM generate_series(1, 500)"))[0][0]


async def test_adopt_makes_tables_logged_and_names_a_sequence_that_it_cannot_keep(app):
    await app.everywhere(SCHEMA)
    await app.sql("east", "INSERT INTO rooms VALUES (1), (2); INSERT INTO guests (room) VALUES (1), (2)")
    app.configure(ADOPT.format(', "blocks"'))
    assert "sequence blocks cycles or does not count up by 1" in str(app.must("adopt", outcome="refused"))
    app.configure(ADOPT.format(""))
    app.must("adopt")
    unlogged = "SELECT relname FROM pg_class WHERE relpersistence = 'u' AND relnamespace = 'public'::regnamespace"
    assert [await app.rows(site, unlogged) for site in ("east", "west")] == [[], []]
    comment = "SELECT obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conname = 'guests_room_fkey'"
    assert await app.rows("east", comment) == [("it's @omit",)]
    await app.sql("west", "SET event_triggers = off; ALTER TABLE guests SET UNLOGGED")  # As 0.7.0 allowed.
    assert "guests has been made unlogged" in str(app.lab.run("check")[1]["problems"])
    app.must("adopt")
    assert await app.rows("west", unlogged) == []


async def test_truncate_leaves_a_tombstone_for_each_row_and_restarts_no_numbers(app):
    refill = "INSERT INTO rooms VALUES (2); INSERT INTO guests (room) VALUES (2)"
    await app.write(f"INSERT INTO rooms VALUES (3); TRUNCATE rooms RESTART IDENTITY CASCADE; {refill}")
    assert await app.agree("rooms") == ["(2)"]
    assert await app.agree("(SELECT id > 2 FROM guests)") == ["(t)"]
    live = "SELECT count(*) FROM siteswitch.heads WHERE substr(key, 1, 6) = 'table:' AND NOT deleted"
    assert await app.rows("west", live) == [(2,)]


async def test_a_truncation_fails_no_snapshot_that_began_after_it(app):
    auditors = [node.name for node in app.lab.nodes(app.writer, "auditor")]
    async with app.guard() as opened, app.connect() as connection:
        app.lab.kill(*auditors)
        try:
            await app.write("TRUNCATE events")
            await connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO events VALUES (-3)")
            await app.sql(app.writer, "SELECT siteswitch_tables.note_storage()")  # As an auditor does twice a second.
            await opened.commit(connection)
        finally:
            app.lab.start(*auditors)
    assert len(await app.agree("events")) == 1
    await app.write("DELETE FROM events")


@pytest.mark.parametrize("table_was_empty", [False, True])
async def test_truncate_takes_no_row_that_its_snapshot_did_not_show(app, table_was_empty):
    await app.write("TRUNCATE events" if table_was_empty else "INSERT INTO events VALUES (-1)")
    async with app.guard() as opened, app.connect() as connection:
        await connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        await app.write("INSERT INTO events VALUES (-2)")
        await connection.execute("TRUNCATE events")
        with pytest.raises(guard.Unavailable, match="events had changed"):
            await opened.commit(connection)
        assert len(await app.agree("events")) == 2 - table_was_empty
        async with opened.transaction(connection, isolation="repeatable read"):
            await connection.execute("TRUNCATE events")
    assert await app.agree("events") == []


async def test_a_failover_keeps_a_truncation_and_passes_every_number_that_a_row_held(app):
    for node in app.lab.nodes("west", "auditor"):  # They would ask the writer how far its sequences have counted.
        app.lab.pause(node.name)
    await draw(app, "tickets")
    last = await draw(app, "stream")
    await app.write(f"INSERT INTO events VALUES ({last})", "TRUNCATE guests")
    [(ticket,)] = await app.rows("east", "SELECT ticket FROM events")
    app.lab.kill("east")
    for node in app.lab.nodes("west", "auditor"):
        app.lab.resume(node.name)
    await asyncio.to_thread(app.fail_over)
    [numbers] = await app.rows("west", "SELECT nextval('stream'), nextval('tickets'), (SELECT count(*) FROM guests)")
    assert numbers[0] > last
    assert numbers[1] > ticket
    assert (numbers[0] % 2, numbers[1] % 2, last % 2, ticket % 2, numbers[2]) == (0, 0, 1, 1, 0)
    app.lab.start("east")
    await asyncio.to_thread(app.rejoin)


async def test_only_the_writer_sets_a_sequence_and_no_move_or_removal_loses_that(app):
    async with app.guard(app.standby) as opened, app.connect(app.standby) as connection:
        with pytest.raises(guard.WrongSite):
            async with opened.transaction(connection):
                await connection.execute("SELECT setval('stream', 20000)")
    await app.write("SELECT setval('stream', 90001)", "SELECT setval('stream', 5)")
    assert await app.rows("west", "SELECT n > 90001, n % 2 FROM nextval('stream') n") == [(True, 0)]
    app.switch()
    last = await draw(app, "stream")
    assert last > 91000
    app.must("adopt", "--remove")
    for site in ("east", "west"):
        [(first, second)] = await app.rows(site, "SELECT nextval('stream'), nextval('stream')")
        assert last < first == second - 1
