"""Adopted tables at a site that does not have all their rows."""

import asyncio
from functools import partial

import pytest

from siteswitch import guard
from siteswitch.adoption.command.job import patiently
from siteswitch.adoption.following import adoptions
from siteswitch.protocol.keys import Revision
from siteswitch.protocol.messages.scribes import Announce
from siteswitch.site.wiring import open_site
from siteswitch.stores.postgres import PostgresRows

pytestmark = pytest.mark.bare

SCHEMA = "CREATE TABLE notes (id serial PRIMARY KEY, words text)"
INSERT = "INSERT INTO notes (words) VALUES ('new')"


async def test_transactions_stop_waiting_with_their_locks_for_a_database_that_lacks_rows(app):
    await app.everywhere(SCHEMA)
    app.configure('\n[adopt]\ntables = ["notes"]\n')
    app.must("adopt")
    auditors = [node.name for node in app.lab.nodes(app.writer, "auditor")]

    async with app.guard() as opened, app.connect() as connection:

        async def insert():
            await connection.execute(f"BEGIN; {INSERT}")  # A block would be refused before it took a lock.
            return await opened.commit(connection)

        async def refused():
            try:
                await opened.view()
            except guard.Unavailable:
                return True

        app.lab.kill(*auditors)
        async with open_site(app.lab.config(), app.writer) as site:
            await site.journal.survey()
            life = (await site.stores.rows[0].record()).life
            await site.journal.amend(Announce(app.writer, 0, life, gone_back=True))
        await app.until(refused)
        with pytest.raises(guard.Unavailable, match="takes no writes"):
            await insert()
        with pytest.raises(guard.Unavailable, match="still catching up"):
            await insert()
        app.lab.start(*auditors)
        await app.until(insert)
    assert len(await app.agree("notes")) == 1


async def test_an_idle_transaction_does_not_keep_a_restored_writers_rows_out(app):
    database, auditors = f"{app.writer}-rows-0", [node.name for node in app.lab.nodes(app.writer, "auditor")]
    app.lab.snapshot(database)
    await app.write("UPDATE notes SET words = 'since the backup'")
    await app.agree("notes")
    app.lab.kill(*auditors)
    app.lab.restore(database)

    async def write():
        await app.write("UPDATE notes SET words = 'new' WHERE words = 'since the backup'")
        return await app.rows(app.writer, "SELECT FROM notes WHERE words = 'new'")

    async with app.connect() as idle:
        await idle.execute("BEGIN; SELECT FROM notes FOR UPDATE")
        app.lab.start(*auditors)

        async def has_its_rows():
            return await app.rows(app.writer, "SELECT FROM notes WHERE words = 'since the backup'")

        await app.until(has_its_rows)
        assert idle.is_closed()
    await app.until(write)
    await app.agree("notes")


async def test_a_guard_that_has_served_notices_rows_of_a_table_that_is_not_adopted_at_its_site(app):
    """As after a restore from before the table was adopted. They may also be there before the schema is."""
    rows, key = PostgresRows(app.lab.config().places[app.standby].rows[0]), ("table:later", "1")
    async with app.guard(app.standby) as warm, app.guard(app.standby) as asleep:
        await asyncio.gather(warm.view(), asleep.view())
        try:
            unused = min((await rows.marks())["rows"])  # A mark is the version of an entry, not of a write.
            await rows.copy_in([Revision(key, unused, data=b'{"row": {"id": "1"}}')])
            with pytest.raises(guard.Unavailable, match="first copy of later"):
                await warm.view()
            await patiently(rows.tables.uninstall)  # It gives way to any other session's lock.
            await patiently(rows.tables.install)
            with pytest.raises(guard.Unavailable, match="first copy of later, notes"):
                await asleep.view()
        finally:
            while await patiently(partial(rows.tables.call, "forget_page", key[0], "", 10)):
                pass
            await rows.close()
        app.must("adopt", "--overwrite-standby")
        await app.until(warm.view)


async def test_tables_can_be_let_go_at_a_site_whose_database_was_lost(app):
    nodes = [node.name for node in app.lab.nodes(app.standby, "rows")]
    app.lab.wipe(*nodes)
    app.lab.start(*nodes)
    app.rejoin()
    await app.sql(app.standby, SCHEMA)
    app.must("adopt", "--remove")
    async with app.guard(app.standby) as standby:
        await standby.view()
    assert await app.rows(app.standby, "SELECT FROM siteswitch.heads WHERE key > 'table:'") == []


async def test_an_auditor_that_is_catching_up_undoes_nothing_that_adopt_did_meanwhile(app):
    """The auditor is held between its look at the writer and its last step, for as long as `adopt` can get on."""
    async with open_site(app.lab.config(), app.standby) as site:
        own, uninstalling, go_on = site.stores.tables(), asyncio.Event(), asyncio.Event()
        uninstall = own.uninstall

        async def uninstall_late():
            uninstalling.set()
            await go_on.wait()
            await patiently(uninstall)

        async def waits_or_has_ended():
            waiting = "SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted AND objid = (-23)::oid"
            return observing.done() or await app.rows(app.standby, waiting)

        await own.install()
        await site.journal.survey()
        own.uninstall = uninstall_late
        own.generation = partial(asyncio.sleep, 0, 0)  # Only this auditor finds the database behind.
        catching_up = asyncio.create_task(adoptions.catch_up(site, own))
        await asyncio.wait_for(uninstalling.wait(), 60)
        observing = asyncio.create_task(asyncio.to_thread(app.must, "adopt", "--observe"))
        await app.until(waits_or_has_ended)
        go_on.set()
        await asyncio.gather(catching_up, observing)
        assert list(await own.adopted()) == ["table:notes"]


async def test_a_writer_with_no_first_copy_refuses_until_its_tables_are_let_go(app):
    app.must("adopt", "--observe")
    app.lab.kill(app.writer)
    app.fail_over(outcome="needs_attention")
    async with app.guard() as writer:
        with pytest.raises(guard.Unavailable, match="first copy"):
            await writer.view()
    with pytest.raises(guard.Unavailable, match="first copy"):
        await app.write(INSERT)

    app.must("reconcile", "--give-up-on", app.standby)
    app.must("adopt", "--remove")
    await app.write(INSERT)
    async with app.guard() as writer:
        await writer.view()
    assert await app.rows(app.writer, "SELECT words FROM notes") == [("new",)]
