"""A database that is replaced or restored under a running process is not believed until it has been looked at again."""

import asyncio
import contextlib
import shutil
import subprocess
import sys
from types import SimpleNamespace

import asyncpg
import msgspec
import pytest
from test_postgres import HOST, PASSWORD, commit, east, make, replicates, revision, until, url, west  # noqa: F401

from siteswitch.config import RowsConfig, Secret
from siteswitch.protocol.owners import Owner
from siteswitch.protocol.versions import pack
from siteswitch.site.ownership import take_into_history
from siteswitch.stores import ownership
from siteswitch.stores.base import StoreError
from siteswitch.stores.ownership import Foreign, Ownership
from siteswitch.stores.postgres import PostgresCasebook, PostgresRows
from siteswitch_lab import binaries

# ruff: noqa: F811

pytestmark = pytest.mark.timeout(120)

OURS = Owner("ours", "east", ("east", "west"), 1)
THEIRS = msgspec.json.encode(Owner("theirs", "east", ("east", "west"), 1)).decode()


async def ours():
    return OURS


def tool(server, name, *arguments):
    login = [f"--host={HOST}", f"--port={server.port}", "--username=postgres", "--dbname=postgres"]
    return {"args": [binaries.program(name), *login, *arguments], "env": {"PGPASSWORD": PASSWORD}}


def dump(server):
    return subprocess.run(
        **tool(server, "pg_dump", "-Fc", "--no-subscriptions"), capture_output=True, check=True
    ).stdout


def restore(server, backup, *options):
    return subprocess.run(**tool(server, "pg_restore", *options), input=backup, capture_output=True).returncode


async def test_a_database_that_comes_back_as_another_shard_is_refused_by_a_running_process(make):
    first, second = await make.server("first"), await make.server("second")
    adapters = [
        PostgresRows(RowsConfig(primary=url(server.port), password=Secret(PASSWORD)), number, 2)
        for number, server in enumerate((first, second), 1)
    ]
    for rows in adapters:
        await rows.install(2)
    await asyncio.gather(*(adapters[1].marks() for _ in range(20)))
    first.stop()
    second.stop()
    first.copy_to(second.disk)
    await second.start()
    for _ in range(10):
        with pytest.raises(StoreError):
            await adapters[1].heads([])
    with pytest.raises(StoreError, match="holds shard 0 of 2, but is listed as 1 of 2"):
        await adapters[1].record()
    await asyncio.gather(*(rows.close() for rows in adapters))


async def test_another_owners_dump_is_not_admitted_over_a_connection_that_outlasts_the_restore(make, east):
    other = await make.shard("other")
    await other.rows.set_owner(THEIRS)
    east.rows.ownership.expect(ours)
    await east.rows.set_owner(msgspec.json.encode(OURS).decode())
    assert (await east.rows.record()).admitted
    assert restore(east, dump(other), "--clean", "--if-exists") == 0
    with pytest.raises(Foreign, match="belongs to another deployment"):
        await east.rows.record()


async def test_a_connection_that_was_vetted_before_a_restore_puts_no_second_key_into_its_table(east, monkeypatch):
    """A restore fills its tables before it makes their indexes, which a duplicate would then fail."""
    monkeypatch.setattr("siteswitch.stores.postgres.database.VETTED_S", 3600)
    await east.rows.record()
    await east.rows.sealing_keys([b"key"])
    await east.sql("ALTER TABLE siteswitch.sealing_keys DROP CONSTRAINT sealing_keys_pkey")
    with pytest.raises(StoreError):
        await east.rows.sealing_keys([b"key"])
    await east.sql("ALTER TABLE siteswitch.sealing_keys ADD PRIMARY KEY (key)")


async def test_a_connection_that_was_vetted_before_a_restore_settles_and_commits_nothing(east):
    await commit(east.rows, revision("before"))
    east.rows._primary._vetting = ""
    await east.sql("ALTER TABLE siteswitch.refusals DROP CONSTRAINT refusals_pkey")
    with pytest.raises(StoreError):
        await east.rows.settle([pack(9, 9)])
    await east.sql("ALTER TABLE siteswitch.refusals ADD PRIMARY KEY (version)")
    await east.sql("ALTER TRIGGER guard ON siteswitch.revisions RENAME TO dropped")
    with pytest.raises(StoreError, match="restore"):
        await commit(east.rows, revision("during"))
    await east.sql("ALTER TRIGGER dropped ON siteswitch.revisions RENAME TO guard")


async def test_a_backup_is_taken_into_a_later_history_unless_it_has_reached_that_ones_epoch(east):
    """Forced failovers after a backup can reach the epoch that a return to that backup draws."""
    expected = msgspec.structs.replace(OURS, deployment="ours+7002.beef")
    site = SimpleNamespace(journal=SimpleNamespace(state=expected))

    async def take_in(epoch):
        await east.rows.set_owner(msgspec.json.encode(OURS).decode())
        await east.rows.advance("rows", None, 0, pack(epoch, 9))
        await east.rows.install(2)
        await take_into_history(site, SimpleNamespace(index=0, rows=east.rows), await east.rows.record())

    async def expect():
        return expected

    east.rows.ownership.expect(expect)
    await take_in(5502)
    assert east.rows.ownership.decode(await east.rows.owner()) == expected
    with pytest.raises(StoreError, match="a history that was given up"):
        await take_in(7002)
    with pytest.raises(Foreign, match="a history that was given up"):
        await east.rows.install(2)


async def test_a_database_that_goes_back_without_a_restart_begins_a_new_life(east, tmp_path):
    """Only a virtual machine can do that, so the life here leaves out when the server started."""
    life = "SELECT pg_relation_filenode('siteswitch.marks')::text"
    await east.sql(f"CREATE OR REPLACE FUNCTION siteswitch.life() RETURNS text LANGUAGE sql STABLE AS $$ {life} $$")
    await east.rows.admit((await east.rows.record()).life, 1, 0)
    east.stop()
    east.copy_to(tmp_path / "snapshot")
    await east.start()
    await commit(east.rows, *(revision(str(number)) for number in range(500)))
    before = await east.rows.record()
    assert before.admitted
    east.stop()
    shutil.rmtree(east.disk)
    (tmp_path / "snapshot").rename(east.disk)
    await east.start()

    async def is_unchecked():
        with contextlib.suppress(StoreError):
            after = await east.rows.record()
            assert (after.admitted, after.life != before.life) == (False, True)
            return True

    await until(is_unchecked)


async def test_no_commit_fails_on_a_connection_from_before_a_restore(east):
    await asyncio.gather(*(commit(east.rows, revision(str(number))) for number in range(20)))
    assert restore(east, dump(east), "--clean", "--if-exists") == 0
    await east.rows.admit((await east.rows.record()).life, 1, 0)
    verdicts = await asyncio.gather(*(commit(east.rows, revision(str(number))) for number in range(20)))
    assert all(verdict.committed for [verdict] in verdicts)


async def test_any_store_has_its_owner_compared_again(monkeypatch):
    monkeypatch.setattr(ownership, "VETTED_S", -1)
    records, owned = [msgspec.json.encode(OURS).decode(), THEIRS], Ownership("the bucket", "remove it")
    owned.expect(ours)

    async def read():
        return records.pop(0)

    await owned.vet(read)
    with pytest.raises(Foreign):
        await owned.vet(read)


async def test_a_bucket_that_has_passed_is_not_refused_when_a_sync_brings_the_other_sites_record():
    running, new = (Ownership("the bucket", "remove it", address="here") for _ in range(2))
    wests = Owner("ours", "west", ("east", "west"), 1)

    async def vet(owned, owner):
        async def read():
            return msgspec.json.encode(owner).decode()

        owned.expect(ours)
        await owned.vet(read, afresh=True)

    await vet(running, OURS)
    await vet(running, wests)
    assert running.is_overwritten(wests, OURS)
    with pytest.raises(Foreign, match="belongs to west"):
        await vet(new, wests)


async def test_nothing_is_installed_subscribed_or_admitted_until_a_restore_has_made_the_triggers(make, east, west):
    casebook = make.adapter(west.port, kind=PostgresCasebook)
    await casebook.install()
    backup = dump(west)
    await west.sql("DROP PUBLICATION siteswitch", "DROP SCHEMA siteswitch, siteswitch_casebook CASCADE")
    for section in ("pre-data", "data"):
        assert restore(west, backup, f"--section={section}") == 0
        for call in (west.rows.record(), west.rows.install(2), west.rows.follow(east.rows), casebook.install()):
            with pytest.raises(StoreError, match=r"its schema lacks|tables are empty"):
                await call
    assert restore(west, backup, "--section=post-data") == 0
    assert not (await west.rows.record()).admitted
    await replicates(east, west)


async def test_no_schema_is_made_under_a_running_pg_restore(make):
    server = await make.server("empty")
    rows, restoring = make.adapter(server.port), await server.connect()
    await restoring.execute("SET application_name = pg_restore")
    with pytest.raises(StoreError, match="pg_restore is at work"):
        await rows.install(2)
    await restoring.execute("RESET application_name")
    await rows.install(2)
    await restoring.execute("SET application_name = pg_restore")  # As for one of the application's own tables.
    await server.sql("DROP PUBLICATION siteswitch")
    await rows.install(2)
    assert await server.sql("SELECT count(*) FROM pg_publication") == 0
    await restoring.close()


async def test_a_dump_that_was_restored_over_the_harnesss_tables_is_refused(east):
    assert restore(east, dump(east)) == 1
    with pytest.raises(StoreError, match="Repeat the restore with --clean"):
        await east.rows.install(2)


@pytest.mark.parametrize("deleted", [False, True])
async def test_a_row_that_arrived_with_no_trigger_is_not_held_until_a_copy_has_moved_its_head(east, west, deleted):
    await replicates(east, west)
    await commit(east.rows, first := revision())
    await until(lambda: west.rows.revisions([first.version]))
    await west.sql("ALTER TABLE revisions DISABLE TRIGGER admit")
    await commit(east.rows, second := revision(deleted=deleted))
    await until(lambda: west.rows.revisions([second.version]))
    assert await west.rows.holds([(second.key, second.version)]) == set()
    await west.rows.copy_in([second])
    assert await west.rows.holds([(second.key, second.version)]) == {second.version}
    assert (await west.rows.heads([second.key]))[1] == (await east.rows.heads([second.key]))[1]


async def test_somebody_elses_table_in_the_schema_is_not_taken_for_half_a_restore(east):
    await east.rows.tables.database.fetch("CREATE TABLE siteswitch.scratch AS SELECT 1")
    rows = PostgresRows(RowsConfig(primary=url(east.port), password=Secret(PASSWORD)))
    assert (await rows.heads([]))[1] == {}
    await rows.close()


async def test_an_earlier_release_s_dump_over_upgraded_tables_is_refused_until_it_is_restored_afresh(make, releases):
    server = await make.server("upgraded")
    config = RowsConfig(primary=url(server.port), password=Secret(PASSWORD))
    install = f"""if True:
        import asyncio
        from siteswitch.config import RowsConfig, Secret
        from siteswitch.stores.postgres import PostgresCasebook, PostgresRows
        config = RowsConfig(primary={config.primary!r}, password=Secret({PASSWORD!r}))
        asyncio.run(PostgresRows(config).install(2))
        asyncio.run(PostgresCasebook(config).install())"""
    subprocess.run([sys.executable, "-c", install], env=releases("0.4.0"), check=True)
    backup = dump(server)

    async def upgrade_and_use():
        rows, casebook = PostgresRows(config), PostgresCasebook(config)
        try:
            await rows.heads([])
            await rows.install(2)
            await casebook.install()
            return await casebook.operations(1)
        finally:
            await asyncio.gather(rows.close(), casebook.close())

    assert await upgrade_and_use() == []
    restore(server, backup, "--clean", "--if-exists", "--no-subscriptions")
    with pytest.raises(StoreError, match="from before an upgrade"):
        await upgrade_and_use()
    drop = "DROP SCHEMA IF EXISTS siteswitch, siteswitch_casebook, siteswitch_tables CASCADE"
    subprocess.run(**tool(server, "psql", "-c", drop), capture_output=True, check=True)
    assert restore(server, backup, "--clean", "--if-exists", "--no-subscriptions") == 0
    assert await upgrade_and_use() == []


async def test_an_admitted_database_is_vetted_again_only_once_its_makeup_has_changed(east):
    database = east.rows._primary
    assert (await east.rows.record()).admitted
    await database.fetch("SELECT", vet="first")
    database._vetting = "DO $$ BEGIN RAISE 'it was vetted'; END $$"
    await database.fetch("SELECT", vet="first")
    await east.sql("DROP TRIGGER admit ON siteswitch.revisions")
    with pytest.raises(StoreError, match="it was vetted"):
        await database.fetch("SELECT", vet="first")


@pytest.mark.parametrize("vet", ["first", "not"])
async def test_a_connection_that_is_ended_between_prepare_and_execute_fails_as_a_store_does(east, monkeypatch, vet):
    async def prepare_and_leave(connection, *arguments, **options):
        statement = await prepare(connection, *arguments, **options)
        connection.terminate()
        return statement

    prepare = asyncpg.Connection._get_statement
    await east.rows.record()
    with monkeypatch.context() as patched:
        patched.setattr(asyncpg.Connection, "_get_statement", prepare_and_leave)
        with pytest.raises(StoreError):
            await east.rows._primary.fetch("SELECT 1", vet=vet)
