"""A database that an earlier release made is upgraded in place."""

import asyncio
import subprocess
import sys

import asyncpg
import pytest
from msgspec.structs import replace

from siteswitch.protocol.keys import Revision, Write
from siteswitch.protocol.versions import pack
from siteswitch.replication.losses import loss_of
from siteswitch.stores.base import Floors, NotUpgraded, StoreError
from siteswitch.stores.postgres import PostgresCasebook, PostgresRows, schemas
from siteswitch.stores.postgres.database import Database

OLD_PROCESS = """
import asyncio, itertools, select, sys
from siteswitch.config import RowsConfig, Secret
from siteswitch.protocol.cases import Finding
from siteswitch.protocol.journal import Intent, Loss
from siteswitch.protocol.keys import Revision, Write
from siteswitch.protocol.versions import pack
from siteswitch.stores.base import Floors
from siteswitch.stores.postgres import PostgresCasebook, PostgresRows

async def main():
    config = RowsConfig(primary=sys.argv[1], password=Secret(sys.argv[2]))
    rows, casebook = PostgresRows(config), PostgresCasebook(config)
    await rows.install(2)
    await casebook.install()
    await rows.fence(1, writable=True)
    await rows.commit([Write(Revision(("page", "lost"), pack(1, 1), data=b"stranded"))], Floors(0, 0))
    await rows.strand([Loss(Intent(("page", "lost"), pack(1, 1)), True)])
    await casebook.record([Finding(operation="f", key=("page", "lost"), version=pack(1, 1), finding="lost",
                                   stores=("rows",), state="open")])
    for n in itertools.count(2):
        write = Write(Revision(("page", str(n)), pack(1, n), data=b"%d" % n), request=b"request %d" % n)
        try:
            [verdict] = await rows.commit([write], Floors(0, 0))
        except Exception:  # The database has been upgraded.
            return print(n - 1)
        assert verdict.committed
        if n == 3:
            print("writing", flush=True)
        if n % 20 == 0:
            await rows.install(2)
            await casebook.install()
            if select.select([sys.stdin], [], [], 0)[0]:
                return print(n)

asyncio.run(main())
"""

OLD_SCRIBE = """
import asyncio, sys
from siteswitch.config import RowsConfig, Secret
from siteswitch.stores.postgres import PostgresRows

rows = PostgresRows(RowsConfig(primary=sys.argv[1], password=Secret(sys.argv[2])))
asyncio.run(rows.fence(int(sys.argv[3]), writable=True))
"""

OLD_CONFLICT = """
import asyncio, sys
from siteswitch.config import RowsConfig, Secret
from siteswitch.protocol.cases import Finding
from siteswitch.stores.postgres import PostgresCasebook

async def main():
    casebook = PostgresCasebook(RowsConfig(primary=sys.argv[1], password=Secret(sys.argv[2])))
    await casebook.install()
    await casebook.record([Finding(operation="f", key=("page", sys.argv[3]), version=1 << 50, finding="maybe_lost",
                                   stores=("rows",), state="conflict", note="the stranded write is 3-1042: 9-9")])

asyncio.run(main())
"""

OLD_ADOPTION = """
import asyncio, sys
from siteswitch.config import RowsConfig, Secret
from siteswitch.stores.postgres import PostgresCasebook, PostgresRows

async def main():
    config = RowsConfig(primary=sys.argv[1], password=Secret(sys.argv[2]))
    await (rows := PostgresRows(config)).install(2)
    await PostgresCasebook(config).install()
    await rows.tables.install()

asyncio.run(main())
"""

SHAPE = """
    SELECT pg_get_functiondef(oid) FROM pg_proc WHERE pronamespace::regnamespace::text LIKE 'siteswitch%'
    UNION SELECT concat_ws(' ', attrelid::regclass, attname, atttypid::regtype, attnotnull, pg_get_viewdef(attrelid),
                           rank() OVER (PARTITION BY attrelid ORDER BY attnum))
          FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
          WHERE relnamespace::regnamespace::text LIKE 'siteswitch%' AND attnum > 0 AND NOT attisdropped
    UNION SELECT indexdef FROM pg_indexes WHERE schemaname LIKE 'siteswitch%'
    UNION SELECT pg_get_triggerdef(oid) || tgenabled::text FROM pg_trigger WHERE NOT tgisinternal
    UNION SELECT concat_ws(' ', evtname, evtevent, evtfoid::regproc, evtenabled, evttags) FROM pg_event_trigger
    UNION SELECT concat_ws(' ', tablename, attnames, rowfilter) FROM pg_publication_tables"""


@pytest.fixture
async def empty(stores_lab, kind):
    shard = stores_lab.config().places["east"].rows[0]
    admin = await asyncpg.connect(shard.primary, password=shard.password.reveal())
    await admin.execute(f"CREATE DATABASE {kind}")
    yield replace(shard, primary=shard.primary.replace("/lorewiki", f"/{kind}"), replica=None)
    await admin.execute(f"DROP DATABASE {kind} WITH (FORCE)")
    await admin.close()


@pytest.fixture
async def old_process(empty, released):
    command = [sys.executable, "-c", OLD_PROCESS, empty.primary, empty.password.reveal()]
    with subprocess.Popen(command, env=released, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"writing\n"
        yield process


async def shape(config):
    connection = await asyncpg.connect(config.primary, password=config.password.reveal())
    found = {row[0] for row in await connection.fetch(SHAPE)}
    await connection.close()
    return found


async def test_adoption_s_first_install_gives_way_to_a_commit(empty):
    rows = PostgresRows(empty)
    await rows.install(2)
    commit = await asyncpg.connect(empty.primary, password=empty.password.reveal())
    await commit.execute("BEGIN; LOCK siteswitch.revisions IN ROW EXCLUSIVE MODE")
    install = asyncio.create_task(rows.tables.install())
    waits = "SELECT true FROM pg_locks WHERE relation = 'siteswitch.revisions'::regclass AND NOT granted"
    while not (install.done() or await commit.fetchval(waits)):
        pass
    await commit.execute("LOCK siteswitch.heads IN ROW EXCLUSIVE MODE; COMMIT")
    await install
    assert await commit.fetchval("SELECT to_regclass('siteswitch_tables.format') IS NOT NULL")
    await asyncio.gather(commit.close(), rows.close())


async def test_released_data_opens_whole_though_the_released_code_writes_until_it_is_refused(empty, old_process):
    rows, casebook = PostgresRows(empty), PostgresCasebook(empty)
    await asyncio.gather(rows.install(2), rows.install(2), casebook.install())
    last = int(old_process.communicate(b"stop\n")[0])

    stored = await rows.revisions([pack(1, n) for n in range(2, last + 1)])
    assert [(r.key[1], r.data) for r in stored] == [(str(n), b"%d" % n) for n in range(2, last + 1)]
    assert await rows.damaged(None, None, 10) == []
    assert [r.data for r in await rows.stranded([("page", "lost")])] == [b"stranded"]
    assert await casebook.counts() == {("lost", "open"): 1}
    [verdict] = await rows.commit([Write(Revision(("page", "2"), pack(1, last + 1), data=b"new"))], Floors(0, 0))
    assert verdict.committed
    await rows.strand([loss_of(stored[1])])
    assert [loss.intent.request for loss in await rows.lost([pack(1, 1), pack(1, 3)])] == [None, b"request 3"]

    upgraded = await shape(empty)
    database = Database(empty.primary, empty.password, "public")
    await database.fetch("DROP SCHEMA siteswitch, siteswitch_casebook CASCADE")
    await rows.install(2)
    await casebook.install()
    fresh = await shape(empty)
    assert fresh - upgraded == set(), "a change to a table, type or trigger needs a file in sql/migrations"
    # Functions that only the released code calls stay, and so do the sequences of its pulse.
    left = {part for part in upgraded - fresh if not part.startswith("CREATE OR REPLACE FUNCTION")}
    assert {part for part in left if "pulse" not in part} == set()
    await asyncio.gather(rows.close(), casebook.close(), database.close())


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.6.1", "0.7.0"])
async def test_each_release_s_schemas_are_upgraded_to_what_a_new_install_has(empty, releases, release):
    command = [sys.executable, "-c", OLD_ADOPTION, empty.primary, empty.password.reveal()]
    await asyncio.to_thread(subprocess.run, command, env=releases(release), check=True)
    rows, casebook = PostgresRows(empty), PostgresCasebook(empty)
    database = Database(empty.primary, empty.password, "public")
    await rows.install(2)
    await casebook.install()
    upgraded = await shape(empty)
    await database.fetch("DROP SCHEMA siteswitch, siteswitch_casebook, siteswitch_tables CASCADE")
    await rows.install(2)
    await casebook.install()
    await rows.tables.install()
    assert await shape(empty) - upgraded == set(), "a change to a table, type or trigger needs a file in sql/migrations"
    await asyncio.gather(rows.close(), casebook.close(), database.close())


async def test_a_released_conflict_still_names_its_stranded_write(empty, released):
    name = "\u00a8conflict the stranded write is 7-7"
    command = [sys.executable, "-c", OLD_CONFLICT, empty.primary, empty.password.reveal(), name]
    await asyncio.to_thread(subprocess.run, command, env=released, check=True)
    casebook = PostgresCasebook(empty)
    await casebook.install()
    [line] = await casebook.findings()
    assert (line.key, line.state, line.stranded) == (("page", name), "conflict", pack(3, 1042))
    await casebook.close()


async def test_a_released_casebook_says_that_it_awaits_its_upgrade(empty, released):
    command = [sys.executable, "-c", OLD_CONFLICT, empty.primary, empty.password.reveal(), "any"]
    await asyncio.to_thread(subprocess.run, command, env=released, check=True)
    casebook = PostgresCasebook(empty)
    with pytest.raises(NotUpgraded):
        await casebook.operations(1)
    await casebook.install()
    assert await casebook.operations(1) == []
    await casebook.close()


async def test_migrations_run_once_and_an_older_process_takes_nothing_back(empty, monkeypatch):
    database = Database(empty.primary, empty.password, "trial")

    async def install(answer, *migrations):
        monkeypatch.setattr(schemas, "_migrations", lambda _: migrations)
        function = f"CREATE FUNCTION answer() RETURNS integer LANGUAGE sql RETURN {answer};"
        await database.install(f"CREATE TABLE steps (n integer);\n{function}\n", 1)
        return tuple((await database.fetch("SELECT answer(), ARRAY(TABLE steps)"))[0])

    one, two = "INSERT INTO steps VALUES (1);", "INSERT INTO steps VALUES (2);"
    assert await install(1) == (1, [])
    assert await install(2) == (2, [])
    assert await install(3, one) == (3, [1])
    assert await install(4, one, two) == (4, [1, 2])
    assert await install(5, one) == (4, [1, 2])
    await database.close()


async def test_a_released_scribe_cannot_make_a_restarted_shard_serve(empty, released):
    rows, database = PostgresRows(empty), Database(empty.primary, empty.password, "siteswitch")
    await rows.install(2)
    for lane in ("tombstones", "rows"):
        await rows.advance(lane, None, 0, 1)
    await database.fetch("CLUSTER marks USING marks_pkey")  # A new life.
    command = [sys.executable, "-c", OLD_SCRIBE, empty.primary, empty.password.reveal(), "2"]
    await asyncio.to_thread(subprocess.run, command, env=released, check=True)
    assert (await rows.heads([]))[0] == Floors(0, 0)
    await rows.admit((await rows.record()).life, 1, 0)
    assert (await rows.heads([]))[0] == Floors(1, 1)
    await asyncio.gather(rows.close(), database.close())


async def test_an_upgrade_gets_the_lock_of_a_table_that_is_never_idle(empty):
    casebook, in_use = PostgresCasebook(empty), asyncio.Event()
    await casebook.install()

    async def use(pool):
        async with pool.acquire() as connection, connection.transaction():
            await connection.execute("LOCK siteswitch_casebook.format IN ACCESS SHARE MODE")
            in_use.set()
            await asyncio.sleep(1)

    async def keep_busy(pool):
        async with asyncio.TaskGroup() as users:
            while not upgraded.is_set():
                users.create_task(use(pool))
                await asyncio.sleep(0.25)

    async with asyncpg.create_pool(empty.primary, password=empty.password.reveal()) as pool:
        await pool.execute("UPDATE siteswitch_casebook.format SET digest = 'earlier'")
        upgraded, busy = asyncio.Event(), asyncio.create_task(keep_busy(pool))
        try:
            await in_use.wait()
            await casebook.install()
        finally:
            upgraded.set()
            await asyncio.gather(busy, casebook.close())
        assert await pool.fetchval("SELECT digest FROM siteswitch_casebook.format") != "earlier"


async def test_an_upgrade_that_keeps_failing_is_a_problem(empty, old_process):
    old_process.communicate(b"stop\n")
    rows, casebook = PostgresRows(empty), PostgresCasebook(empty)
    database = Database(empty.primary, empty.password, "public")

    async def outdated():
        return [found.problem.split()[2] for found in await rows.problems() if "earlier release" in found.problem]

    await database.fetch("ALTER TABLE siteswitch.losses ADD basis text")  # A migration needs that name.
    with pytest.raises(StoreError, match="already exists"):
        await rows.install(2)
    assert await outdated() == ["siteswitch", "siteswitch_casebook"]
    await database.fetch("ALTER TABLE siteswitch.losses DROP basis")
    await rows.install(2)
    assert await outdated() == ["siteswitch_casebook"]
    await casebook.install()
    assert await outdated() == []
    await asyncio.gather(rows.close(), casebook.close(), database.close())


@pytest.mark.parametrize(("application", "survives"), [("siteswitch", False), ("shop", True)])
async def test_an_upgrade_gives_way_in_a_deadlock_only_to_the_application(empty, monkeypatch, application, survives):
    schema = f"deadlocked_with_{application}"
    database = Database(empty.primary, empty.password, schema)
    # With no timeout, only the other session's end can let the migration through.
    waits = "" if survives else "SET LOCAL lock_timeout = 0; SET LOCAL deadlock_timeout = '1h';"
    monkeypatch.setattr(schemas, "_migrations", lambda _: [f"{waits} LOCK one; LOCK two;"])
    definitions = "CREATE TABLE one ();\nCREATE TABLE two ();\n"
    await database.install(definitions, 1)
    await database.fetch("UPDATE format SET migrations = 0")
    settings = {"application_name": application, "search_path": schema, "deadlock_timeout": "1h"}
    other = await asyncpg.connect(empty.primary, password=empty.password.reveal(), server_settings=settings)
    await other.execute("BEGIN; TABLE two")
    upgrade = asyncio.create_task(database.install(definitions, 1))
    while not await other.fetchval("SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'one'::regclass)"):
        assert not upgrade.done(), upgrade.result()
    [ending] = await asyncio.gather(other.execute("TABLE one; COMMIT"), return_exceptions=True)
    await upgrade
    assert (ending == "COMMIT", await database.outdated(schema)) == (survives, [])
    await asyncio.gather(other.close(), database.close())
