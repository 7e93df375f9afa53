"""One process of the application: python client.py LAB RECORD SITE NAME asyncpg|psycopg

It makes transactions, reads the tables, and uses the old bucket's files. It writes everything down and judges nothing.
RECORD/orders.json says what to do now. RECORD/deleted tells every process what to look for, just after each delete.
"""

import asyncio
import contextlib
import itertools
import json
import os
import random
import sys
from decimal import Decimal
from pathlib import Path

import asyncpg
import psycopg
from record import Record, digest, now

from siteswitch.guard import NotFound, Payload, Refused, connect, load_config, show_version

ACCOUNTS = 120
TABLES = ("accounts", "parents", "children", "receipts")
SCHEMA = """
CREATE TABLE bank_accounts (id int PRIMARY KEY, tx text, balance numeric(10,2), legacy text DEFAULT 'old');
CREATE TABLE bank_parents (id serial PRIMARY KEY, tx text, children int);
CREATE TABLE bank_children (
    id bigserial PRIMARY KEY, tx text, ticket bigint GENERATED ALWAYS AS IDENTITY, body text,
    parent int REFERENCES bank_parents ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED);
CREATE INDEX ON bank_children (parent);
CREATE TABLE bank_receipts (id bigserial PRIMARY KEY, tx text UNIQUE, amount numeric(10,2));
"""
EXTRAS = "CREATE TABLE bank_extras (id bigserial PRIMARY KEY, tx text)"
ROW = "to_jsonb(r)::text"
PATIENCE_S = 40


def select(tables, where=""):
    """One statement, so one snapshot."""
    return " UNION ALL ".join(f"SELECT '{table}/' || id, {ROW} FROM bank_{table} r {where}" for table in tables)


def describe(error):
    return f"{type(error).__name__}: {error}"[:200]


class Abandoned(Exception):
    pass


class Changes:
    """A transaction's statements, and the rows that they returned."""

    def __init__(self, connection, tx):
        self.connection, self.tx = connection, tx
        self.writes, self.rests_on, self.numbers, self.deletes = {}, set(), [], []

    async def ask(self, text, *values):
        if isinstance(self.connection, asyncpg.Connection):
            return await self.connection.fetch(text, *values)
        cursor = await psycopg.AsyncRawCursor(self.connection).execute(text, values)
        return await cursor.fetchall() if cursor.description else []

    async def lock(self, table, rest, *values):
        rows = [json.loads(row[0]) for row in await self.ask(f"SELECT {ROW} FROM bank_{table} r {rest}", *values)]
        self.rests_on |= {row["tx"] for row in rows}
        return rows

    async def write(self, table, text, *values, drawn=()):
        rows = []
        for (found,) in await self.ask(f"{text} RETURNING {ROW}", self.tx, *values):
            rows.append(row := json.loads(found))
            self.writes[f"{table}/{row['id']}"] = found
            self.numbers += [f"{table}.{column}={row[column]}" for column in drawn]
        return rows

    def gone(self, table, rows):
        keys = [f"{table}/{row['id']}" for row in rows]
        self.writes |= dict.fromkeys(keys)
        self.deletes += keys

    async def add_children(self, parent, count):
        text = """INSERT INTO bank_children AS r (tx, parent, body)
        SELECT $1::text, $2::int, md5(random()::text) || ' é''"\\' FROM generate_series(1, $3::int)"""
        await self.write("children", text, parent, count, drawn=("id", "ticket"))

    async def add_family(self, count):
        text = "INSERT INTO bank_parents AS r (tx, children) VALUES ($1, $2)"
        (parent,) = await self.write("parents", text, count, drawn=("id",))
        await self.add_children(parent["id"], count)

    async def change_family(self, how):
        if how == "family":
            return await self.add_family(random.randint(1, 4))
        if how == "large":
            return await self.add_family(random.choice((400, 1500)))
        order = "children DESC" if how == "cascade" and random.random() < 0.1 else "random()"
        for parent in await self.lock("parents", f"ORDER BY {order} LIMIT 1 FOR UPDATE SKIP LOCKED"):
            limit = "" if how == "cascade" else "LIMIT 1"
            children = await self.lock("children", f"WHERE parent = $1 {limit} FOR UPDATE", parent["id"])
            if how == "cascade":
                await self.ask("DELETE FROM bank_parents WHERE id = $1", parent["id"])
                self.gone("parents", [parent])
                return self.gone("children", children)
            step = 0
            if how == "child" or not children:
                await self.add_children(parent["id"], step := 1)
            else:
                await self.ask("DELETE FROM bank_children WHERE id = $1", children[0]["id"])
                if how == "again":
                    text = "INSERT INTO bank_children AS r (tx, id, parent) VALUES ($1, $2, $3)"
                    await self.write("children", text, children[0]["id"], parent["id"], drawn=("ticket",))
                else:
                    self.gone("children", children)
                    step = -1
            text = "UPDATE bank_parents r SET tx = $1, children = children + $2 WHERE id = $3"
            await self.write("parents", text, step, parent["id"])
        return None

    async def transfer(self, orders):
        amount = Decimal(random.randint(1, 10 ** (orders["scale"] + 1))).scaleb(-orders["scale"])
        pair = sorted(random.sample(range(ACCOUNTS if random.random() < 0.9 else 5), 2))
        memo = ", memo = md5($1)" * orders["memo"]
        for account, change in zip(pair, (amount, -amount), strict=True):
            await self.lock("accounts", "WHERE id = $1 FOR UPDATE", account)
            text = f"UPDATE bank_accounts r SET tx = $1::text, balance = balance + $2 {memo} WHERE id = $3"
            await self.write("accounts", text, change, account)
        return amount

    async def receipt(self, amount):
        await self.write(
            "receipts", "INSERT INTO bank_receipts AS r (tx, amount) VALUES ($1, $2)", amount, drawn=["id"]
        )

    def facts(self):
        return {"writes": self.writes, "rests_on": sorted(self.rests_on - {self.tx}), "deletes": self.deletes}


class Client:
    def __init__(self, folder, site, name, driver, guard):
        self.folder, self.site, self.name, self.driver, self.guard = folder, site, name, driver, guard
        self.record, self.deleted = Record(folder / f"{name}.jsonl"), Record(folder / "deleted")
        self.counter, self.shown, self.idle, self.tasks = itertools.count(), {}, [], set()
        self.read_orders()

    def read_orders(self):
        self.orders = json.loads((self.folder / "orders.json").read_text())

    async def open(self):
        url, limits = os.environ["DATABASE_URL"], {"target_session_attrs": "primary", "user": "wiki"}
        if self.driver == "asyncpg":
            return await asyncpg.connect(url, timeout=3, server_settings={"lock_timeout": "5s"}, **limits)
        limits |= {"connect_timeout": 3, "options": "-c lock_timeout=5s"}
        return await psycopg.AsyncConnection.connect(url, autocommit=True, **limits)

    @contextlib.asynccontextmanager
    async def connection(self):
        """A connection is used again after a refusal, as a pool would."""
        connection = self.idle.pop() if self.idle else await self.open()
        try:
            yield connection
        except (Refused, Abandoned):
            self.idle.append(connection)
            raise
        except BaseException:
            connection.terminate() if self.driver == "asyncpg" else await connection.close()
            raise
        self.idle.append(connection)

    async def transact(self):
        orders, tx, began = self.orders, f"{self.name}-{next(self.counter)}", now()
        odds = {"plain": 35, "family": 14, "child": 12, "delete": 12, "again": 6, "cascade": 12, "large": 0.25}
        odds |= {"abandon": 2, "orphan": 1, "savepoint": 3, "bypass": orders["bypass"], "setval": orders["setval"]}
        how = random.choices(list(odds), list(odds.values()))[0]
        self.record.add("begin", tx=tx, site=self.site, how=how, by=self.name)
        changes, answer = Changes(None, tx), {"outcome": "refused"}
        try:
            async with asyncio.timeout(PATIENCE_S), self.connection() as connection:
                changes.connection = connection
                async with connection.transaction() if how == "bypass" else self.guard.transaction(connection) as made:
                    await self.change(changes, how, orders)
                    self.record.add("commit", tx=tx, numbers=changes.numbers, **changes.facts())
                    answer["outcome"] = "unknown"
                version = getattr(made, "version", None)
                answer = {"outcome": "acknowledged", "version": version and show_version(version)}
        except Exception as error:
            answer["error"] = describe(error)
            broke = str(getattr(error, "sqlstate", "")).startswith("23")
            if isinstance(error, Refused) or broke or "siteswitch refuses" in str(error):
                answer["outcome"] = "refused"
        self.record.add("end", tx=tx, t0=began, numbers=changes.numbers, **answer)
        if answer["outcome"] == "acknowledged" and changes.deletes:
            self.deleted.add("rows", keys=changes.deletes[:3] + changes.deletes[-3:])

    async def change(self, changes, how, orders):
        amount = await changes.transfer(orders)
        if how in ("family", "child", "delete", "again", "cascade", "large"):
            await changes.change_family(how)
        elif how == "orphan":
            await changes.add_children(-1, 1)
        elif how == "savepoint":
            await changes.ask("SAVEPOINT s")
            await changes.ask("UPDATE bank_accounts SET balance = 7 WHERE tx = $1", changes.tx)
            await changes.ask("INSERT INTO bank_receipts (tx) VALUES ($1)", f"never-{changes.tx}")
            await changes.ask("ROLLBACK TO s")
        await changes.receipt(amount)
        if how == "setval":  # Forwards, and onto the other site's numbers.
            await changes.ask("SELECT setval('bank_receipts_id_seq', nextval('bank_receipts_id_seq') + 1001)")
        if orders["extras"]:
            await changes.write("extras", "INSERT INTO bank_extras AS r (tx) VALUES ($1)", drawn=["id"])
        if how == "abandon":
            raise Abandoned

    async def read_tables(self, event, text, delay_s=0):
        began = now()
        try:
            async with asyncio.timeout(PATIENCE_S):
                await self.guard.expect_read()
                await asyncio.sleep(delay_s)  # A request asks once, and reads a little later.
                async with self.connection() as connection:
                    return began, dict(await Changes(connection, None).ask(text))
        except Exception as error:
            self.record.add("unserved", t0=began, site=self.site, what=event, error=describe(error))
            return began, None

    async def look(self, settle=None):
        """All the tables. Only the difference from this process's last look is written down."""
        delay_s = random.choice((0, 0, 0.05, 0.2))
        began, rows = await self.read_tables("look", select(TABLES + ("extras",) * self.orders["look_extras"]), delay_s)
        if rows is not None:
            changed = dict(rows.items() - self.shown.items()) | dict.fromkeys(self.shown.keys() - rows.keys())
            facts = {"changed": changed, "extras": self.orders["look_extras"], "settle": settle, "delay_s": delay_s}
            self.record.add("look", t0=began, site=self.site, by=self.name, **facts)
            self.shown = rows

    async def probe(self, keys):
        pairs = [key.split("/") for key in keys]
        text = " UNION ALL ".join(select([table], f"WHERE id = {number}") for table, number in pairs)
        began, rows = await self.read_tables("probe", text)
        if rows is not None:
            self.record.add("probe", t0=began, site=self.site, keys=keys, rows=rows)

    async def get(self, name, settle=None):
        began = now()
        try:
            found = await asyncio.wait_for(self.guard.get("media", name), PATIENCE_S)
            answer = {"digest": digest(found.body.read()), "version": show_version(found.version)}
            answer["headers"] = {key.lower(): value for key, value in dict(found.headers or {}).items()}
        except NotFound:
            answer = {"digest": None}
        except Exception as error:
            return self.record.add("unserved", t0=began, site=self.site, what="get", name=name, error=describe(error))
        self.record.add("get", t0=began, site=self.site, name=name, settle=settle, **answer)
        return True

    async def write_file(self):
        name, write = random.choice(self.orders["files"]), f"{self.name}-{next(self.counter)}"
        body = random.randbytes(random.randint(16, 20_000)) if random.random() < 0.75 else None
        self.record.add("send", write=write, site=self.site, name=name, digest=body and digest(body), by=self.name)
        self.spawn(self.get(name))
        try:
            call = self.guard.put("media", name, body=Payload(body)) if body else self.guard.delete("media", name)
            receipt = await asyncio.wait_for(call, PATIENCE_S)
            answer = {"outcome": "acknowledged", "version": show_version(receipt.version)}
        except Exception as error:
            answer = {"outcome": "refused" if isinstance(error, Refused) else "unknown", "error": describe(error)}
        self.record.add("answer", write=write, **answer)
        if answer["outcome"] == "acknowledged":
            self.deleted.add("file", name=name)

    def spawn(self, work):
        self.tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(self.tasks.discard)

    async def repeat(self, work, gap_s, writes=False):
        while True:
            await asyncio.sleep(random.expovariate(1 / gap_s))
            wanted = self.site in self.orders["writing"] and (self.guard.writable() or random.random() < 0.1)
            if wanted or not writes:
                await work()

    async def settle(self, number):
        room = asyncio.Semaphore(12)

        async def get(name):
            async with room:
                while not await self.get(name, number) and now() < deadline:
                    await asyncio.sleep(0.5)

        deadline = now() + 10
        await asyncio.gather(self.look(number), *map(get, self.orders["files"] + self.orders["old_files"]))
        self.record.add("settled", site=self.site, settle=number)

    async def follow(self):
        settled = self.orders["settle"]
        with (self.folder / "deleted").open() as deleted:
            deleted.seek(0, os.SEEK_END)
            for turn in itertools.count():
                await asyncio.sleep(0.004)
                for line in deleted.readlines()[-6:]:
                    with contextlib.suppress(ValueError):
                        told = json.loads(line)
                        if len(self.tasks) < 10:
                            self.spawn(self.probe(told["keys"]) if "keys" in told else self.get(told["name"]))
                if turn % 20 == 0:
                    self.read_orders()
                    if settled != (settled := self.orders["settle"]) and self.driver == "asyncpg":
                        self.spawn(self.settle(settled))

    async def run(self):
        def read_file():
            return self.get(random.choice(self.orders["files"] + self.orders["old_files"]))

        gap_s = self.orders["gap_s"]
        await asyncio.gather(
            self.follow(),
            self.repeat(self.look, 2 * gap_s),
            *(self.repeat(read_file, 2 * gap_s) for _ in range(2)),
            *(self.repeat(self.transact, gap_s, writes=True) for _ in range(7)),
            *(self.repeat(self.write_file, 2 * gap_s, writes=True) for _ in range(2)),
        )


async def main(lab, folder, site, name, driver):
    async with connect(load_config(Path(lab) / f"django-{site}.toml"), site) as guard:
        await Client(Path(folder), site, name, driver, guard).run()


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
