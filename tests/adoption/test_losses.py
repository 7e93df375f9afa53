"""Adopted tables through failovers: what is lost together, reported together and replayed together."""

import asyncio
import contextlib
import random

import asyncpg
import pytest

from siteswitch import guard
from siteswitch.protocol.journal import Intent
from siteswitch.protocol.versions import NEWER_THAN_ANY
from siteswitch.stores.postgres import PostgresRows

SCHEMA = """
    CREATE TABLE accounts (id serial PRIMARY KEY, owner text UNIQUE, balance integer NOT NULL DEFAULT 100);
    CREATE TABLE cards (id serial PRIMARY KEY, account integer REFERENCES accounts ON DELETE SET NULL, note text)"""
TABLES = "accounts", "cards"


def transfer(source, target):
    steps = sorted([(source, -1), (target, 1)])
    return ";".join(f"UPDATE accounts SET balance = balance + {step} WHERE id = {id_}" for id_, step in steps)


async def balances(app, *ids):
    return [b for (b,) in await app.rows(app.writer, f"SELECT balance FROM accounts WHERE id IN {ids} ORDER BY id")]


async def caught_up(app):
    async def nothing_at_risk():
        return app.must("status")["at_risk_keys"] == 0

    await app.until(nothing_at_risk)


def lose_the_writer(app, **options):
    """Its harness stays up, cut off, which is quicker to bring back and no easier to fence."""
    for other in (app.standby, "witness"):
        app.lab.cut(app.writer, other)
    app.fail_over(**options)


def bring_it_back(app, **options):
    app.lab.heal()
    app.lab.unstall("rows")
    return app.rejoin(**options)


async def test_adopting(app):
    await app.everywhere(SCHEMA)
    await app.sql("east", "INSERT INTO accounts (owner) SELECT n FROM generate_series(1, 300) n")
    await app.sql("east", "INSERT INTO cards (account) SELECT n FROM generate_series(1, 20) n")
    app.configure('\n[adopt]\ntables = ["accounts", "cards"]\n')
    app.must("adopt")
    assert len(await app.agree(*TABLES)) == 320


async def test_lost_transactions_are_replayed_whole_or_kept_whole_as_conflicts(app):
    app.lab.stall("rows")
    await app.write(
        transfer(1, 2),
        transfer(3, 4),
        transfer(4, 5),
        "INSERT INTO accounts (owner) VALUES ('parent')",
        "INSERT INTO cards (account, note) SELECT id, 'child' FROM accounts WHERE owner = 'parent'",
        "INSERT INTO accounts (owner) VALUES ('taken')",
        "INSERT INTO cards (account, note) VALUES (250, 'orphan')",
        "UPDATE accounts SET owner = 'spare' WHERE id = 6",
        "UPDATE accounts SET owner = '6' WHERE id = 7",
        "UPDATE accounts SET owner = '7' WHERE id = 6",
        "DELETE FROM accounts WHERE id = 8",
    )
    lost = dict(await app.rows(app.writer, "SELECT owner, id FROM accounts WHERE id > 300"))
    [(orphan,)] = await app.rows(app.writer, "SELECT id FROM cards WHERE note = 'orphan'")
    lose_the_writer(app)

    report = app.report()
    assert await balances(app, 1, 2, 3, 4, 5, 8) == [100] * 5
    assert {report["accounts", str(n)]["finding"] for n in (*range(1, 8), *lost.values())} == {"lost"}
    assert (report["accounts", "8"]["finding"], report["cards", "8"]["finding"]) == ("resurrected", "lost")
    assert report["accounts", "8"]["note"] == report["cards", "8"]["note"] != report["accounts", "1"]["note"]

    await app.write(
        transfer(5, 9), "INSERT INTO accounts (owner) VALUES ('taken')", "DELETE FROM accounts WHERE id = 250"
    )
    [(new,)] = await app.rows(app.writer, "SELECT id FROM accounts WHERE owner = 'taken'")
    assert new not in lost.values()
    bring_it_back(app)

    await app.agree(*TABLES)
    assert await balances(app, 1, 2, 3, 4, 5, 8, 9) == [99, 101, 100, 100, 99, 101]
    assert await app.rows(app.writer, "SELECT owner FROM accounts WHERE id IN (6, 7) ORDER BY id") == [("7",), ("6",)]
    assert await app.rows(app.writer, "SELECT account FROM cards WHERE id = 8 OR note > '' ORDER BY id") == [
        (None,),
        (lost["parent"],),
    ]
    conflicts = {key: line["note"] for key, line in app.report().items() if line["state"] == "conflict"}
    assert conflicts.keys() == {*(("accounts", str(n)) for n in (3, 4, 5, lost["taken"])), ("cards", str(orphan))}
    assert "accounts_owner_key" in conflicts["accounts", str(lost["taken"])]
    assert "cards_account_fkey" in conflicts["cards", str(orphan)]
    assert "stranded writes" in app.must("adopt", "--remove", outcome="refused")["problems"][0]

    taken = "table:accounts", str(lost["taken"])
    assert (
        "accounts_owner_key"
        in app.must("conflicts", "resolve", *taken, "--keep", "stranded", outcome="refused")["reason"]
    )
    await app.write(f"UPDATE accounts SET owner = 'moved' WHERE id = {new}")
    app.must("conflicts", "resolve", *taken, "--keep", "stranded")
    assert await app.rows(app.writer, "SELECT id FROM accounts WHERE owner = 'taken'") == [(lost["taken"],)]
    await app.agree(*TABLES)
    app.must("adopt")


async def test_transactions_that_share_a_row_that_one_deleted_stand_or_fall_together(app):
    await caught_up(app)
    app.lab.stall("rows")
    for card, first in ((8000, 80), (8001, 84)):
        await app.write(
            f"{transfer(first, first + 1)}; INSERT INTO cards VALUES ({card})",
            f"DELETE FROM cards WHERE id = {card}; {transfer(first + 2, first + 3)}",
        )
    lose_the_writer(app)
    await app.write(transfer(80, 88))
    bring_it_back(app)
    await app.agree(*TABLES)
    assert await balances(app, *range(80, 88)) == [99, 100, 100, 100, 99, 101, 99, 101]
    assert {key for (_, key), line in app.report().items() if line["state"] == "conflict"} == {"80", "81", "82", "83"}
    assert await app.rows(app.writer, "SELECT FROM cards WHERE id IN (8000, 8001)") == []


def conflicts(app):
    return {int(key) for (_, key), line in app.report().items() if line["state"] == "conflict"}


def exchange_a_card(old, new, first):
    """Both rows of the transaction in the middle end up deleted."""
    return (
        f"{transfer(first, first + 1)}; INSERT INTO cards VALUES ({old})",
        f"DELETE FROM cards WHERE id = {old}; INSERT INTO cards VALUES ({new})",
        f"DELETE FROM cards WHERE id = {new}; {transfer(first + 2, first + 3)}",
    )


async def test_a_transaction_whose_rows_are_all_deleted_joins_its_neighbours(app):
    await caught_up(app)
    app.lab.stall("rows")
    await app.write(
        *exchange_a_card(8100, 8101, 260),
        *exchange_a_card(8103, 8102, 264),
        *exchange_a_card(8104, 8105, 268),
        f"{transfer(260, 261)}; INSERT INTO cards VALUES (8106)",
        f"{transfer(268, 269)}; INSERT INTO cards VALUES (8107)",
        "DELETE FROM cards WHERE id IN (8106, 8107)",  # Nothing of it is lost, so it joins nothing.
    )
    lose_the_writer(app)
    await app.write(transfer(260, 264))
    bring_it_back(app)
    await app.agree(*TABLES)
    assert await balances(app, *range(260, 272)) == [99, 100, 100, 100, 101, 100, 100, 100, 98, 102, 99, 101]
    assert conflicts(app) == set(range(260, 268))


async def test_a_row_that_was_deleted_twice_still_joins_its_transactions(app):
    await caught_up(app)
    app.lab.stall("rows")
    await app.write(*exchange_a_card(8111, 8110, 272), "INSERT INTO cards VALUES (8111)")
    await app.write("DELETE FROM cards WHERE id = 8111")
    lose_the_writer(app)
    await app.write(transfer(272, 276))
    # As the auditors do in their own time. It leaves only the second tombstone.
    await app.sql(app.writer, f"SET search_path = siteswitch; SELECT retire({NEWER_THAN_ANY}, 0, 1, 10000)")
    bring_it_back(app)
    await app.agree(*TABLES)
    assert await balances(app, *range(272, 276)) == [99, 100, 100, 100]
    assert conflicts(app) == set(range(272, 276))


async def test_giving_up_replays_no_transaction_that_deleted_a_row_of_one_that_is_gone(app):
    await caught_up(app)
    app.lab.stall("rows")
    await app.write(*exchange_a_card(8120, 8121, 280))
    here, there = (PostgresRows(app.lab.config().places[site].rows[0]) for site in (app.writer, app.standby))
    await there.copy_in([(await here.history(("table:accounts", str(id_))))[0] for id_ in (282, 283)])
    await asyncio.gather(here.close(), there.close())
    lose_the_writer(app)
    counts = app.must("reconcile", "--give-up-on", app.standby)["counts"]
    bring_it_back(app)
    await app.agree(*TABLES)
    assert (counts["conflict"], await balances(app, *range(280, 284))) == (2, [100] * 4)


async def test_rows_that_arrive_in_any_order_are_kept_and_a_failover_leaves_whole_transactions(app):
    await caught_up(app)
    app.lab.stall("rows")
    await app.write(
        transfer(20, 21),
        "UPDATE accounts SET owner = 'spare' WHERE id = 22; UPDATE accounts SET owner = '22' WHERE id = 23",
        transfer(21, 24),
    )
    here, there = (PostgresRows(app.lab.config().places[site].rows[0]) for site in (app.writer, app.standby))

    async def copy(*ids):
        """As an auditor does when replication is slow."""
        await there.copy_in([(await here.history(("table:accounts", str(id_))))[0] for id_ in ids])

    async with app.guard(app.standby) as standby:
        await copy(23)
        with pytest.raises(guard.Unavailable, match="accounts_owner_key"):
            await standby.expect_read()
        await copy(22)
        await standby.expect_read()
    assert await app.rows(app.standby, "SELECT owner FROM accounts WHERE id = 23") == [("22",)]
    await copy(20, 21, 24)  # It lacks only the first transaction's change to 21.
    await asyncio.gather(here.close(), there.close())

    lose_the_writer(app)
    assert await balances(app, 20, 21, 24) == [100, 100, 100]
    assert {key for _, key in app.report()} == {"20", "21", "22", "23", "24"}
    bring_it_back(app)
    await app.agree(*TABLES)
    assert await balances(app, 20, 21, 24) == [99, 100, 101]


async def build_on_a_transaction_that_stays_undecided(app, first, second, third):
    """Its guard dies just after the commit. The next one's fate is known, so an auditor copies that one alone."""
    await caught_up(app)
    app.lab.stall("rows")
    here, there = (PostgresRows(app.lab.config().places[site].rows[0]) for site in (app.writer, app.standby))

    async def say_nothing(*_):
        pass

    async with app.guard() as dying, app.guard() as healthy, app.connect() as connection:
        dying.transactions.settle = say_nothing
        for opened, statements in ((dying, transfer(first, second)), (healthy, transfer(second, third))):
            async with opened.transaction(connection):
                await connection.execute(statements)
        await there.copy_in([(await here.history(("table:accounts", str(id_))))[0] for id_ in (second, third)])
        lose_the_writer(app)
    await asyncio.gather(here.close(), there.close())


async def test_a_transaction_is_not_kept_without_an_undecided_one_that_it_built_on(app):
    await build_on_a_transaction_that_stays_undecided(app, 70, 71, 72)
    found = await balances(app, 70, 71, 72), {key for _, key in app.report()}
    bring_it_back(app)
    await app.agree(*TABLES)
    assert (found, await balances(app, 70, 71, 72)) == (([100, 100, 100], {"70", "71", "72"}), [99, 100, 101])


async def test_giving_up_replays_no_transaction_that_built_on_one_that_is_gone(app):
    await build_on_a_transaction_that_stays_undecided(app, 73, 74, 75)
    counts = app.must("reconcile", "--give-up-on", app.standby)["counts"]
    bring_it_back(app)
    await app.agree(*TABLES)
    assert (counts, await balances(app, 73, 74, 75)) == ({"given_up": 1, "conflict": 2}, [100, 100, 100])


async def test_a_key_change_that_never_committed_loses_no_row(app):
    await caught_up(app)
    async with app.guard() as opened:
        old, new = ("table:accounts", "30"), ("table:accounts", "9030")
        # The site is lost between the intents and the commit.
        await opened.transactions.intend([Intent(old, deleted=True, part=1), Intent(new, part=2)])
        lose_the_writer(app)
    assert {line["finding"] for line in app.report().values()} == {"maybe_lost"}
    bring_it_back(app)
    await app.agree(*TABLES)
    assert await app.rows(app.writer, "SELECT id FROM accounts WHERE owner = '30'") == [(30,)]


async def test_a_row_that_its_table_cannot_take_is_reported_and_placed_later(app):
    await app.sql(app.standby, "ALTER TABLE cards ADD CONSTRAINT short CHECK (length(note) < 9)")
    await app.write("INSERT INTO cards VALUES (9000, NULL, 'far too long')", transfer(40, 41))
    await app.until(lambda: app.rows(app.standby, "SELECT FROM accounts WHERE id = 41 AND balance = 101"))
    lose_the_writer(app)
    assert (app.report()["cards", "9000"]["finding"], await balances(app, 40, 41)) == ("dangling", [99, 101])
    bring_it_back(app, outcome="needs_attention")
    await app.sql(app.writer, "ALTER TABLE cards DROP CONSTRAINT short")
    await app.agree(*TABLES)
    app.must("reconcile")


async def test_a_row_whose_finding_must_stay_open_is_not_replayed_apart_from_its_transaction(app):
    await app.sql(app.standby, "ALTER TABLE cards ADD CONSTRAINT short CHECK (length(note) < 9) NOT VALID")
    await app.write("INSERT INTO cards VALUES (9001, NULL, 'far too long')")
    await app.until(lambda: app.rows(app.standby, "TABLE siteswitch_tables.unplaced"))
    app.lab.stall("rows")
    await app.write(f"UPDATE cards SET note = 'paid' WHERE id = 9001; {transfer(42, 43)}")
    lose_the_writer(app)
    await app.write("UPDATE accounts SET owner = 'changed since' WHERE id = 42")
    bring_it_back(app, outcome="needs_attention")
    await app.sql(app.writer, "ALTER TABLE cards DROP CONSTRAINT short")
    await app.agree(*TABLES)
    app.must("reconcile")
    assert await app.rows(app.writer, "SELECT note FROM cards WHERE id = 9001") == [("far too long",)]
    lines = app.report()
    assert {lines[key]["state"] for key in [("cards", "9001"), ("accounts", "42"), ("accounts", "43")]} == {"conflict"}
    for table, key in [("cards", "9001"), ("accounts", "42"), ("accounts", "43")]:
        app.must("conflicts", "resolve", f"table:{table}", key, "--keep", "current")


async def test_lost_rows_wait_for_a_migration_and_more_than_a_transaction_holds_are_replayed(app):
    await caught_up(app)
    app.lab.stall("rows")
    await app.sql(app.writer, "ALTER TABLE cards ADD colour text")
    cards = "INSERT INTO cards (account, colour) SELECT 50, 'red' FROM generate_series(1, 3500)"
    await app.write(*[f"{transfer(50, 51)}; {cards}"] * 3)
    lose_the_writer(app)
    assert "cards lacks the column colour" in bring_it_back(app, outcome="needs_attention")["reason"]
    assert await balances(app, 50, 51) == [100, 100]
    await app.sql(app.writer, "ALTER TABLE cards ADD colour text")
    assert app.must("reconcile")["counts"]["restored"] == 10_502
    assert await balances(app, 50, 51) == [97, 103]
    assert sum(row.endswith(",red)") for row in await app.agree(*TABLES)) == 10_500


async def adopt_another(app, table):
    await app.everywhere(f"CREATE TABLE {table} (id integer PRIMARY KEY, words text)")
    await app.sql(app.writer, f"INSERT INTO {table} SELECT n, 'old' FROM generate_series(1, 3) n")
    app.configure(f'\n[adopt]\ntables = ["accounts", "cards", "{table}"]\n')
    app.must("adopt")
    await caught_up(app)


async def test_columns_that_are_added_during_a_lag_keep_no_row_out_and_no_lost_value_in(app):
    await adopt_another(app, "posts")
    app.lab.stall("rows")
    await app.write("INSERT INTO posts VALUES (4, 'lost')")
    await app.everywhere(  # As Django does it.
        """ALTER TABLE posts ADD stars integer NOT NULL DEFAULT 3, ADD tags text[] DEFAULT '{a,b}', ADD mood text;
           ALTER TABLE posts ALTER stars DROP DEFAULT, ALTER tags DROP DEFAULT"""
    )
    await app.write("UPDATE posts SET stars = 5, mood = 'lost' WHERE id IN (1, 2)")
    lose_the_writer(app)
    await app.write("UPDATE posts SET words = 'new' WHERE id = 2")
    bring_it_back(app)
    await caught_up(app)
    words = {1: "old", 2: "new", 3: "old", 4: "lost"}
    for site in (app.writer, app.standby):
        rows = await app.rows(site, "SELECT * FROM posts ORDER BY id")
        assert rows == [(id_, text, 3, ["a", "b"], None) for id_, text in words.items()]
    assert conflicts(app) == {1, 2}


async def test_adopt_does_not_overwrite_a_value_that_arrived_under_its_column_s_old_name(app):
    await adopt_another(app, "drafts")
    app.lab.stall("rows")
    await app.write("UPDATE drafts SET words = 'new' WHERE id = 1")
    await app.everywhere("ALTER TABLE drafts RENAME words TO text")
    app.lab.unstall("rows")
    await app.until(lambda: app.rows(app.standby, "TABLE siteswitch_tables.unplaced"))
    lose_the_writer(app)
    reason = bring_it_back(app, outcome="needs_attention")["reason"]
    assert "lacks the column words" in reason and "give-up" not in reason
    assert "lacks the column words" in app.must("adopt", outcome="needs_attention")["problems"][0]

    async with app.connect() as connection, connection.transaction():
        await connection.execute("ALTER TABLE drafts RENAME text TO words")
        # The row fits now, but nothing has placed it yet.
        differing = "SELECT differing FROM siteswitch_tables.compare_page('table:drafts', NULL, 9)"
        assert "1" not in await connection.fetchval(differing)
    await app.until(lambda: app.rows(app.writer, "SELECT FROM drafts WHERE words = 'new'"))
    await app.sql(app.writer, "ALTER TABLE drafts RENAME words TO text")
    app.must("reconcile")
    app.must("adopt")
    assert await app.agree("drafts") == ["(1,new)", "(2,old)", "(3,old)"]


async def test_a_dropped_column_is_left_out_of_a_replay_and_a_renamed_one_is_not(app):
    await adopt_another(app, "memos")
    app.lab.stall("rows")
    await app.write("INSERT INTO memos VALUES (4, 'lost')", "UPDATE drafts SET text = 'lost' WHERE id = 2")
    lose_the_writer(app)
    await app.everywhere("ALTER TABLE memos DROP words; ALTER TABLE drafts RENAME text TO body")
    assert "drafts lacks the column text" in bring_it_back(app, outcome="needs_attention")["reason"]
    assert await app.agree("memos") == ["(1)", "(2)", "(3)", "(4)"]

    await app.sql(app.writer, "ALTER TABLE drafts RENAME body TO text")
    app.must("reconcile")
    await app.sql(app.writer, "ALTER TABLE drafts RENAME text TO body")
    app.must("adopt")
    assert await app.agree("drafts") == ["(1,new)", "(2,lost)", "(3,old)"]


async def test_a_site_that_is_given_up_on_drops_its_lost_transactions_when_it_returns(app):
    await caught_up(app)
    before = await app.agree(*TABLES)
    app.lab.stall("rows")
    await app.write(f"{transfer(60, 61)}; INSERT INTO accounts (owner) VALUES ('given up')")
    lose_the_writer(app)
    app.must("reconcile", outcome="needs_attention")
    assert app.must("reconcile", "--give-up-on", app.standby)["counts"] == {"given_up": 3}
    bring_it_back(app)
    assert await app.agree(*TABLES) == before


async def test_money_is_conserved_through_a_switch_and_a_killed_site_under_load(app):
    await caught_up(app)
    total = "SELECT sum(balance), count(*) FROM accounts WHERE owner ~ '^[12]..$'"
    expected = await app.rows(app.writer, total)
    acknowledged, done = set(), asyncio.Event()

    async def client(opened, site, seed):
        chance = random.Random(seed)
        while not done.is_set():
            with contextlib.suppress(guard.GuardError, OSError, asyncpg.PostgresError, asyncpg.InterfaceError):
                await opened.expect_write()
                async with app.connect(site) as connection, opened.transaction(connection):
                    owners = [str(n) for n in chance.sample(range(100, 250), 2)]
                    found = "SELECT id FROM accounts WHERE owner = ANY ($1) ORDER BY owner FOR UPDATE"
                    [(source,), (target,)] = await connection.fetch(found, owners)
                    await connection.execute(transfer(source, target))
                    card = await connection.fetchval("INSERT INTO cards DEFAULT VALUES RETURNING id")
                assert card not in acknowledged
                acknowledged.add(card)
            await asyncio.sleep(0.05)

    async def cards():
        return {id_ for (id_,) in await app.rows(app.writer, "SELECT id FROM cards")}

    async with app.guard("east") as east, app.guard("west") as west:
        sites = ("east", east), ("west", west)
        clients = asyncio.gather(*(client(opened, site, f"{site}{n}") for site, opened in sites for n in range(8)))
        await asyncio.sleep(2)
        await asyncio.to_thread(app.switch)
        assert set(acknowledged) <= await cards()
        app.lab.lag("rows", 2)
        await asyncio.sleep(5)
        app.lab.stall("rows")  # A lag comes in bursts, and a site that is killed during one may lose nothing.
        arrived = len(acknowledged)

        async def more_were_acknowledged():
            return len(acknowledged) > arrived + 16

        await app.until(more_were_acknowledged)
        lost_site = app.writer
        await asyncio.to_thread(app.lab.kill, lost_site)
        before = set(acknowledged)
        await asyncio.to_thread(app.fail_over)
        assert await app.rows(app.writer, total) == expected
        missing = before - await cards()
        assert missing and missing <= {int(key) for table, key in app.report() if table == "cards"}
        app.lab.lag("rows", 0)
        app.lab.unstall("rows")
        await asyncio.to_thread(app.lab.start, lost_site)
        await asyncio.to_thread(app.rejoin)
        done.set()
        await clients
    await app.agree(*TABLES)
    assert await app.rows(app.writer, total) == expected
    conflicts = {
        int(key) for (table, key), line in app.report().items() if line["state"] == "conflict" and table == "cards"
    }
    assert acknowledged - await cards() <= conflicts
