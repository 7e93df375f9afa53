"""Random schemas, settings and transactions get the same answers through the gateways as from plain PostgreSQL.

The writer is switched half way, and both sites must end with the plain database's rows. No answer shows a drawn number,
since each site takes every other one. `SITESWITCH_DIFFERENTIAL_SEEDS=100:160` tries other seeds.
"""

import asyncio
import os
import random
from concurrent.futures import ThreadPoolExecutor

import psycopg
from tests.adoption.test_gateway import Gateways

from siteswitch_lab.gateways import serving, settings
from siteswitch_lab.waiting import wait_for

SEEDS = range(*map(int, os.environ.get("SITESWITCH_DIFFERENTIAL_SEEDS", "0:8").split(":")))
TABLES = ("a", "b", "c")
VALUES = {
    "text": ["''", "'it''s'", "E'a\\\\b\\n'", "'é '"],
    "char(4)": ["'a'", "' b '"],
    "numeric": ["1.50", "'NaN'", "-1e30"],
    "float8": ["0.1::float8 + 0.2", "'-0'", "'Infinity'"],
    "bytea": ["'\\x005c27'", "''"],
    "timestamptz": ["'2020-03-08 02:30'", "'infinity'"],
    "date": ["'01/02/2020'", "'0044-03-15 BC'"],
    "interval": ["'-1 day 2 hours'", "'1 mon -1 sec'"],
    "jsonb": ["'null'", """'{"a": [1.0]}'"""],
    "int[]": ["'{}'", "'[0:1]={1,NULL}'"],
}
SETTINGS = [
    *("TimeZone = 'Asia/Tokyo'", "DateStyle = 'SQL, DMY'", "IntervalStyle = sql_standard"),
    *("bytea_output = escape", "extra_float_digits = 0", "quote_all_identifiers = on", "transform_null_equals = on"),
]
TIMINGS = ["", "DEFERRABLE", "INITIALLY DEFERRED", "INITIALLY DEFERRED"]


class Application:
    def __init__(self, seed):
        self.rng, self.schema = random.Random(seed), f"seed_{seed}"
        self.naming = random.Random(f"names {seed}")
        self.forms = random.Random(f"forms {seed}")
        self.types = {table: self.rng.choice(list(VALUES)) for table in TABLES}
        self.settings = [f"search_path = {self.schema}", *self.rng.sample(SETTINGS, 3)]

    def definitions(self):
        pick = self.rng.choice
        yield f"CREATE SCHEMA {self.schema} AUTHORIZATION shop; SET ROLE shop; SET search_path = {self.schema}"
        for parent, table in zip(("a", "a", "b"), TABLES, strict=True):
            yield f"""CREATE TABLE {table} (
                id int PRIMARY KEY, drawn serial UNIQUE, n int NOT NULL DEFAULT 0, value {self.types[table]},
                rank int UNIQUE {pick(TIMINGS)},
                parent int REFERENCES {parent} ON DELETE {pick(["CASCADE", "SET NULL", "NO ACTION"])}
                    ON UPDATE CASCADE {pick(TIMINGS)})"""
        for table, other in (("a", "b"), ("b", "c")):  # What each leaves depends on when it runs.
            yield f"""CREATE FUNCTION after_{table}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                    INSERT INTO {other} (id) VALUES (NEW.id) ON CONFLICT (id) DO NOTHING;
                    UPDATE {other} SET n = (3 * n + (SELECT coalesce(sum(n), 1) FROM {table})) % 1000 WHERE id = NEW.id;
                    RETURN NULL;
                END $$;
                CREATE CONSTRAINT TRIGGER after_{table} AFTER {pick(["INSERT", "INSERT OR UPDATE OF n"])} ON {table}
                {pick(TIMINGS)} FOR EACH ROW EXECUTE FUNCTION after_{table}()"""
        yield f"""CREATE SEQUENCE tickets; CREATE SEQUENCE turns; CREATE {self.forms.choice(["", "UNLOGGED"])} TABLE d (
            id int PRIMARY KEY, ticket bigint UNIQUE DEFAULT nextval('tickets'), turn bigint UNIQUE)"""
        yield "RESET ROLE"

    def statement(self):
        table, (one, other) = self.rng.choice(TABLES), self.rng.choices(range(1, 12), k=2)
        value = self.rng.choice([*VALUES[self.types[table]], "NULL"])
        insert = f"INSERT INTO {table} (id, n, value) VALUES ({one}, {other}, {value})"
        return self.rng.choice(
            [
                f"{insert} RETURNING drawn = lastval()",
                *[f"{insert} ON CONFLICT (id) DO UPDATE SET value = excluded.value, n = {other} RETURNING value"] * 3,
                f"UPDATE {table} SET {self.rng.choice(['id', 'n', 'rank', 'parent'])} = {other} WHERE id = {one}",
                f"UPDATE {table} SET parent = {other}, rank = {one} WHERE id = {one}",
                f"DELETE FROM {table} WHERE id = {one} RETURNING n",
                f"SELECT id, n, value, rank, parent FROM {table} ORDER BY id",
            ]
        )

    def rarer_statement(self):
        """A number that was handed out twice would break a unique constraint, or the order of the rows."""
        pick, one = self.forms.choice, self.forms.randrange(1, 40)
        lock = f"hashtext('{self.schema}'), {one}"
        return pick(
            [
                *[f"INSERT INTO d (id, turn) VALUES ({one}, nextval('turns')) RETURNING turn = lastval()"] * 4,
                "SELECT array_agg(id ORDER BY ticket), array_agg(id ORDER BY turn) FROM d",
                "SELECT nextval('turns') > coalesce(max(turn), 0) FROM d",
                f"TRUNCATE {pick(['a CASCADE', 'b', 'b, c', 'c', 'ONLY c RESTART IDENTITY', 'd'])}",
                f"SELECT pg_try_advisory_xact_lock({lock}), pg_advisory_xact_lock_shared({lock})",
                f"SELECT pg_advisory_lock({lock}), pg_advisory_unlock({lock}), pg_advisory_unlock({lock})",
            ]
        )

    def transaction(self):
        usual = self._usual_transaction()
        if self.forms.random() < 0.4:
            return usual
        level = self.forms.choice(["READ COMMITTED", "REPEATABLE READ"])
        rarer = [self.rarer_statement() for _ in range(self.forms.randrange(1, 4))]
        if len(usual) > 1 and self.forms.random() < 0.5:
            return [*usual[:-1], *rarer, usual[-1]]
        return [*usual, *self.forms.choice([rarer, [f"BEGIN ISOLATION LEVEL {level}", *rarer, "COMMIT"]])]

    def _usual_transaction(self):
        statements = [self.statement() for _ in range(self.rng.randrange(1, 5))]
        if self.rng.random() < 0.4:
            return ["; ".join(statements)]
        control = ["SAVEPOINT s", "ROLLBACK TO s", "SET CONSTRAINTS ALL DEFERRED", "SET CONSTRAINTS ALL IMMEDIATE"]
        statements += self.rng.choices(control, k=self.rng.randrange(3))
        names = ["after_a", "after_b", "b_parent_fkey", "c_rank_key"]
        named = f"SET CONSTRAINTS {self.naming.choice(names)} {self.naming.choice(['DEFERRED', 'IMMEDIATE'])}"
        self.rng.shuffle(statements)
        if self.naming.random() < 0.3:
            statements.insert(0, f"DO 'BEGIN {named}; EXCEPTION WHEN wrong_object_type THEN END'")
        return ["BEGIN; SAVEPOINT s", *statements, "COMMIT" if self.rng.random() < 0.9 else "ROLLBACK"]

    def compare(self, plain_url, gateway_url):
        """Returns how many statements have succeeded."""
        script = [f"SET {setting}" for setting in self.settings] + [s for _ in range(30) for s in self.transaction()]
        options, successes = {"autocommit": True, "prepare_threshold": None}, 0
        with psycopg.connect(plain_url, **options) as plain, psycopg.connect(gateway_url, **options) as gateway:
            for at, sql in enumerate(script):
                right = answer(plain, sql)
                assert answer(gateway, sql) == right, (self.schema, script[: at + 1][-12:])
                successes += isinstance(right, list)
        return successes

    def views(self):
        views = [f"(SELECT id, n, value, rank, parent FROM {self.schema}.{table})" for table in TABLES]
        return [*views, f"(SELECT id, rank() OVER (ORDER BY turn) FROM {self.schema}.d)"]


def answer(connection, sql):
    try:
        results = [cursor.pgresult for cursor in connection.execute(sql).results()]
    except psycopg.Error as error:
        return error.sqlstate
    return [
        (
            one.command_status,
            [one.get_value(row, column) for row in range(one.ntuples) for column in range(one.nfields)],
        )
        for one in results
    ]


async def test_random_applications_through_a_switch(app):
    applications, gateways = [Application(seed) for seed in SEEDS], Gateways(app)
    definitions = "; ".join(sql for one in applications for sql in one.definitions())
    await app.everywhere(f"CREATE USER shop PASSWORD 'secret'; {definitions}")
    await app.sql("east", "CREATE DATABASE plain")
    url, password = app.login("east")
    with psycopg.connect(url, dbname="plain", password=password) as admin:
        admin.execute(definitions)
    plain_url = psycopg.conninfo.make_conninfo(url, dbname="plain", user="shop", password="secret")

    def compare_all():
        wait_for(app.lab.folder, "writes", lambda: gateways.probe(app.writer, "/writable") == 200)
        with ThreadPoolExecutor(8) as pool:
            assert min(pool.map(lambda one: one.compare(plain_url, gateways.url(app.writer)), applications)) > 40

    app.configure('\n[adopt]\ntables = ["*"]\n' + settings(app.lab))
    with serving(app.lab, "east", app.path_of("east")), serving(app.lab, "west", app.path_of("west")):
        app.must("adopt")
        await asyncio.to_thread(compare_all)
        app.switch()
        await asyncio.to_thread(compare_all)
    with psycopg.connect(plain_url) as plain:
        for view in (view for one in applications for view in one.views()):
            assert await app.agree(view) == [
                row for (row,) in plain.execute(f"SELECT t::text FROM {view} t ORDER BY 1")
            ]
