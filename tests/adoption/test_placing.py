"""The standby's tables take each transaction as the writer committed it, and no transaction builds on less."""

import asyncio
import contextlib
from unittest import mock

import pytest

from siteswitch import guard
from siteswitch.adoption.connections import transactions
from siteswitch.adoption.connections.carrying import Transactions
from siteswitch.protocol.messages.scribes import NoteTables

pytestmark = pytest.mark.bare

WIDE = ", ".join(f"c{n} int CHECK (c{n} >= 0)" for n in range(24))
SCHEMA = f"""
    CREATE TABLE app_customers (id int PRIMARY KEY);
    CREATE TABLE app_orders (id serial PRIMARY KEY, customer int REFERENCES app_customers ON DELETE CASCADE);
    CREATE TABLE app_items (id int PRIMARY KEY, count int);
    CREATE TABLE app_sales (id int PRIMARY KEY);
    CREATE FUNCTION take_stock() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN UPDATE public.app_items SET count = count - 1; INSERT INTO public.sold DEFAULT VALUES; RETURN NEW; END';
    CREATE TABLE sold ();
    CREATE TRIGGER always AFTER INSERT ON app_sales FOR EACH ROW EXECUTE FUNCTION take_stock();
    CREATE TRIGGER replica AFTER INSERT ON app_sales FOR EACH ROW EXECUTE FUNCTION take_stock();
    ALTER TABLE app_sales ENABLE ALWAYS TRIGGER always, ENABLE REPLICA TRIGGER replica;
    CREATE TABLE app_list (id int PRIMARY KEY, position int UNIQUE, {WIDE});
    CREATE TABLE app_documents (id int PRIMARY KEY, body text);
    CREATE DOMAIN padded AS bpchar;
    CREATE TABLE app_odd (id int PRIMARY KEY, plain bpchar, own padded, language regconfig, list text[], page xml);
    CREATE SEQUENCE labels;
    CREATE TABLE app_bills (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), number serial,
                            label text DEFAULT 'B-' || nextval('labels'));
    ALTER SEQUENCE labels OWNED BY app_bills.label;
    CREATE TABLE app_busy (id serial PRIMARY KEY);
    CREATE TABLE log (line text)"""


@pytest.fixture(scope="module", autouse=True)
def _adopted(app):
    asyncio.run(app.everywhere(SCHEMA))
    app.configure('\n[adopt]\ntables = ["app_*"]\nleave_out = ["log", "sold"]\n')
    app.must("adopt")


async def test_a_transaction_that_began_at_the_standby_is_refused_after_a_switch(app):
    await app.write("INSERT INTO app_customers VALUES (1)")
    await app.agree("app_customers")
    early = {
        "DELETE FROM app_customers WHERE id = 1": "",
        "DELETE FROM app_orders": "",
        "SELECT count(*) FROM app_orders": "INSERT INTO app_customers VALUES (2)",
    }
    async with app.guard(app.standby) as opened, contextlib.AsyncExitStack() as stack:
        connections = [await stack.enter_async_context(app.connect(app.standby)) for _ in range(len(early) + 1)]
        for connection, statement in zip(connections, [*early, "INSERT INTO log VALUES ('other')"], strict=True):
            await connection.execute(f"BEGIN; {statement}")
        await app.write("INSERT INTO app_orders (customer) VALUES (1)")
        await asyncio.to_thread(app.switch)
        for connection, later in zip(connections, early.values(), strict=False):
            await connection.execute(later or "SELECT")
            with pytest.raises(guard.Unavailable, match="began before"):
                await opened.commit(connection)
        await opened.commit(connections[-1])
    assert (await app.agree("app_customers"), len(await app.agree("app_orders"))) == (["(1)"], 1)


@pytest.mark.parametrize("then", ["", "; RESET ALL"])
async def test_only_the_writer_may_say_that_no_row_matched(app, then):
    nothing = f"DELETE FROM app_customers WHERE id = -1{then}"
    await app.write(nothing)
    async with app.guard(app.standby) as opened, app.connect(app.standby) as connection:
        with pytest.raises(guard.WrongSite):
            async with opened.transaction(connection):
                await connection.execute(nothing)
        async with opened.transaction(connection):
            await connection.execute("SELECT FROM app_customers; INSERT INTO log VALUES ('not adopted')")


async def test_a_retry_that_matches_no_row_waits_until_the_first_try_is_safe(app):
    statements = (
        "INSERT INTO app_documents VALUES (-1) ON CONFLICT DO NOTHING",
        "DELETE FROM app_documents WHERE id < 0",
    )
    async with app.guard() as opened, app.connect() as connection:
        for sql in statements:
            dying = mock.patch.object(Transactions, "conclude", side_effect=guard.OutcomeUnknown)
            with dying as conclude, pytest.raises(guard.OutcomeUnknown):
                async with opened.transaction(connection):
                    await connection.execute(sql)
            async with opened.transaction(connection):
                assert (await connection.execute(sql)).endswith(" 0")
            next_entry = await opened.transactions._amend(NoteTables(app.writer))
            assert 0 < await opened.transactions._committed_in(conclude.call_args.kwargs["version"]) < next_entry


async def test_a_new_epoch_at_the_same_site_refuses_no_transaction(app):
    async def new_epoch():
        return (await asyncio.to_thread(app.must, "status"))["epoch"] > epoch

    epoch = app.must("status")["epoch"]
    async with app.guard() as opened, app.connect() as connection, opened.transaction(connection):
        await connection.execute("INSERT INTO app_customers VALUES (3)")
        await asyncio.to_thread(app.lab.restart, *(node.name for node in app.lab.nodes(app.writer, "scribe")))
        await app.until(new_epoch)
    assert "(3)" in await app.agree("app_customers")


async def test_no_trigger_runs_again_whatever_its_mode(app):
    await app.write("INSERT INTO app_items VALUES (1, 10)", "INSERT INTO app_sales VALUES (1), (2), (3)")
    await app.agree("app_sales")
    assert await app.rows(app.standby, "SELECT count, (SELECT count(*) FROM sold) FROM app_items") == [(7, 0)]
    modes = "SELECT tgenabled::text FROM pg_trigger WHERE tgname IN ('always', 'replica') ORDER BY tgname"
    assert await app.rows(app.standby, modes) == [("A",), ("R",)]
    app.must("switch", "--to", app.standby, "--dry-run")


async def test_a_renumbered_list_is_placed_at_one_stroke(app):
    """Each try at placing rows is a subtransaction, whose id the rows keep."""
    await app.write("INSERT INTO app_list (id, position) SELECT n, n FROM generate_series(1, 5000) n")
    await app.agree("app_list")
    await app.write("UPDATE app_list SET position = -position; UPDATE app_list SET position = 1 - position")
    await app.agree("app_list")
    assert await app.rows(app.standby, "SELECT count(DISTINCT xmin::text) FROM app_list") == [(1,)]


async def test_placing_gets_more_time_whenever_it_has_run_out(app):
    await app.sql(
        app.standby,
        """CREATE FUNCTION slow() RETURNS boolean LANGUAGE sql AS 'SELECT pg_sleep(6) IS NOT NULL';
           ALTER TABLE app_customers ADD CONSTRAINT slow CHECK (slow()) NOT VALID""",
    )
    try:
        await app.write("INSERT INTO app_customers VALUES (4)")
        assert "(4)" in await app.agree("app_customers")
    finally:
        await app.sql(app.standby, "DROP FUNCTION slow CASCADE")


async def test_wide_rows_get_the_time_that_their_revisions_take(app, monkeypatch):
    """They compress to almost nothing, and are few."""
    ask = transactions._Pending._ask

    async def slowly(pending, *call):
        await asyncio.sleep(5 * call[0].startswith(("add_revisions", "seal_rows({}, {}, {}, {}, false")))
        return await ask(pending, *call)

    monkeypatch.setattr(transactions._Pending, "_ask", slowly)
    await app.write("INSERT INTO app_documents SELECT n, repeat('wide', 1 << 20) FROM generate_series(1, 3) n")
    assert len(await app.agree("(SELECT id, md5(body) FROM app_documents)")) == 3


@pytest.mark.long
@pytest.mark.parametrize(
    "statements",
    [
        [
            "INSERT INTO app_list (id, position) SELECT n, n FROM generate_series(100001, 350000) n",
            """UPDATE app_list SET position = -position WHERE id > 100000;
               UPDATE app_list SET position = 1 - position WHERE id > 100000""",
        ],
        [
            """INSERT INTO app_documents SELECT id, (SELECT string_agg(md5(id || ' ' || n), '')
               FROM generate_series(1, 65500) n) FROM generate_series(101, 228) id"""
        ],
    ],
    ids=["narrow", "wide"],
)
async def test_a_failover_applies_a_transaction_at_the_stated_limits(app, statements):
    query = """SELECT sum(position::numeric * id), (SELECT sum(id * crc32(body::bytea)) FROM app_documents)
               FROM app_list"""
    await app.write(*statements[:-1])
    await app.write(statements[-1])
    acknowledged = await app.rows(app.writer, query)
    app.fail_over()
    assert await app.rows(app.writer, query) == acknowledged
    app.rejoin()


@pytest.mark.parametrize(
    "settings",
    [
        "SET standard_conforming_strings = off",
        """SET quote_all_identifiers = on; SET array_nulls = off; SET xmloption = document;
           SET transform_null_equals = on""",
    ],
)
async def test_values_arrive_exactly_whatever_the_session_s_settings(app, settings):
    row = "'a  ', 'b ', 'english', ARRAY['NULL', NULL], XMLPARSE(CONTENT 'some <b>text</b>')"
    await app.write(f"{settings}; DELETE FROM app_odd; INSERT INTO app_odd VALUES ({len(settings)}, {row})")
    assert '"a  ","b ",english' in (await app.agree("app_odd"))[0]


async def test_no_number_is_handed_out_twice_whatever_column_it_feeds(app):
    issued = []

    async def issue(first="SELECT"):
        async with app.guard() as opened, app.connect() as connection, opened.transaction(connection):
            await connection.execute(first)
            rows = await connection.fetch("INSERT INTO app_bills SELECT FROM generate_series(1, 3) RETURNING *")
        issued.extend((row["number"], int(row["label"][2:])) for row in rows)

    await issue()
    await app.write("DELETE FROM app_bills")
    await app.write("SELECT setval('labels', 1), setval('app_bills_number_seq', 1)")
    await issue()
    await app.write("SELECT setval('labels', 2), setval('app_bills_number_seq', 2)")
    await issue()
    await issue("SELECT setval('labels', 1), setval('app_bills_number_seq', 1)")
    app.switch()
    await issue()
    for column in zip(*issued, strict=True):
        assert list(column) == sorted(set(column))


async def test_adopt_and_its_removal_get_the_lock_of_a_table_that_is_never_idle(app):
    done = asyncio.Event()

    async def insert(opened, delay_s):
        await asyncio.sleep(delay_s)
        async with app.connect() as connection:
            while not done.is_set():
                async with opened.transaction(connection):
                    await connection.execute("INSERT INTO app_busy DEFAULT VALUES; SELECT pg_sleep(0.6)")

    async with app.guard() as opened:
        inserting = asyncio.gather(*(insert(opened, n / 10) for n in range(8)))
        try:
            await asyncio.to_thread(app.must, "adopt", "--remove", "app_busy")
            await asyncio.to_thread(app.must, "adopt", "--overwrite-standby")
        finally:
            done.set()
            await inserting
    assert await app.agree("app_busy")


async def test_a_number_that_the_application_chose_does_not_use_up_the_writer_s_sequence(app):
    await app.write("INSERT INTO app_orders VALUES (2000000000)")
    app.must("adopt")  # The sites exchange their sequences' numbers.
    assert await app.rows(app.writer, "SELECT nextval('app_orders_id_seq') < 1000") == [(True,)]


async def test_the_locks_that_placing_takes_do_not_grow_with_the_number_of_tenants(app):
    await app.everywhere("""
        CREATE ROLE landlord; CREATE TABLE "app_tenants' notes" (
            id int PRIMARY KEY, tenant text CHECK (tenant = current_setting('app.tenant')),
            at timestamptz DEFAULT '2020-01-01 20:00Z', day date CHECK (day = at::date));
        ALTER TABLE "app_tenants' notes" OWNER TO landlord""")
    app.must("adopt")

    async def write(opened, first):
        async with app.connect() as connection:
            for n in range(first, 100, 10):
                zone, day = ("Asia/Tokyo", "2020-01-02") if n % 2 else ("UTC", "2020-01-01")
                async with opened.transaction(connection):
                    await connection.execute(f"""SET app.tenant = '{n}'; SET timezone = '{zone}';
                        INSERT INTO "app_tenants' notes" VALUES ({n}, '{n}', DEFAULT, '{day}')""")

    async def locks_to_place(rows):
        async with app.connect(app.standby) as connection, connection.transaction():
            names = [str(n) for n in range(rows)]
            await connection.execute("SELECT siteswitch_tables.place_names($1, $2)", "table:app_tenants' notes", names)
            return await connection.fetchval("SELECT count(*) FROM pg_locks WHERE pid = pg_backend_pid()")

    async with app.guard() as opened:
        await asyncio.gather(*(write(opened, first) for first in range(10)))
    assert len(await app.agree('"app_tenants\' notes"')) == 100
    assert await locks_to_place(100) < await locks_to_place(1) + 100
    # No check had to be set aside, so each row has had its own settings.
    assert await app.rows(app.standby, "SELECT conname FROM pg_constraint WHERE NOT convalidated") == []


async def test_a_row_that_exhausts_the_standby_holds_up_no_failover(app):
    await app.everywhere("""
        CREATE FUNCTION strain(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
            IF EXISTS (SELECT FROM public.log WHERE line = 'short of memory') THEN RAISE out_of_memory; END IF;
            RETURN n;
        END $$;
        CREATE TABLE app_heavy (id int PRIMARY KEY); CREATE INDEX ON app_heavy (strain(id))""")
    app.must("adopt")
    await app.sql(app.standby, "INSERT INTO log VALUES ('short of memory')")
    await app.write("INSERT INTO app_heavy VALUES (1)")
    standby = app.standby
    app.fail_over(outcome="needs_attention")
    assert app.writer == standby
    assert app.report()["app_heavy", "1"]["finding"] == "dangling"
    async with app.guard() as opened:
        await opened.put("media", "written since", body=guard.Payload(b"text"))
    await app.sql(app.writer, "DELETE FROM log")
    await app.until(lambda: app.rows(app.writer, "TABLE app_heavy"))
    app.rejoin()
    assert await app.agree("app_heavy") == ["(1)"]


async def test_no_read_passes_once_a_restore_has_dropped_a_trigger_that_places_rows(app):
    table = "siteswitch_tables.pending"
    sql = f"SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgrelid = '{table}'::regclass AND tgname = 'finish'"
    [(definition,)] = await app.rows(app.standby, sql)

    async def is_refused_for_it():
        """It must be refused each time, though a lapsed lease may be the cause at first."""
        with pytest.raises(guard.Unavailable) as refusal:
            await opened.view()
        return "lacks a trigger" in f"{refusal.value} {refusal.value.__cause__}"

    async with app.guard(app.standby) as opened:
        await app.sql(app.standby, f"DROP TRIGGER finish ON {table}")
        try:
            await app.until(is_refused_for_it)
        finally:
            await app.sql(app.standby, f"{definition}; ALTER TABLE {table} ENABLE ALWAYS TRIGGER finish")
