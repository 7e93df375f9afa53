"""One site's application over adopted tables: python bank.py CONFIG SITE DATABASE_URL SOCKET

Every transaction adds a receipt, which nothing ever changes. It may also move money, and add, edit or delete notes.
Each row carries the number of the transaction that wrote it last. At times a table has a column `draft` or `memo`,
whose default is random. PGPASSWORD is the database user's password.
"""

import asyncio
import sys
from pathlib import Path

import asyncpg
from aiohttp import web

from siteswitch.guard import Refused, connect, load_config, show_version

TABLES = """
CREATE TABLE bank_accounts (id text PRIMARY KEY, book text, stamp bigint, value bigint);
CREATE TABLE bank_notes (id text PRIMARY KEY, book text, stamp bigint, value bigint DEFAULT 0);
CREATE TABLE bank_receipts (
    id text PRIMARY KEY, book text, stamp bigint, value bigserial UNIQUE, account text REFERENCES bank_accounts);
CREATE INDEX ON bank_notes (book);
CREATE INDEX ON bank_receipts (book);
"""
MOVE = """INSERT INTO bank_accounts VALUES ($1, $2, $3, $4)
ON CONFLICT (id) DO UPDATE SET stamp = $3, value = bank_accounts.value + $4"""
MEMO = "coalesce(to_jsonb(r) ->> 'memo', to_jsonb(r) ->> 'draft')::bigint"
RECEIPT = f"""INSERT INTO bank_receipts AS r (id, book, stamp, account) VALUES ($1, $2, $3, $4)
RETURNING value, {MEMO}"""
LOOK = " UNION ALL ".join(  # One statement, so one snapshot.
    f"SELECT id, stamp, value, {MEMO} FROM bank_{table} r WHERE book = $1 AND ($2::text IS NULL OR id = $2)"
    for table in ("accounts", "notes", "receipts")
)


async def change(connection, plan):
    book, number = plan["book"], plan["number"]
    for account, amount in sorted(plan["moves"].items()):
        await connection.execute(MOVE, account, book, number, amount)
    await connection.execute("INSERT INTO bank_notes SELECT unnest($1::text[]), $2, $3", plan["adds"], book, number)
    for note in plan["edits"]:
        if await connection.execute("UPDATE bank_notes SET stamp = $2 WHERE id = $1", note, number) != "UPDATE 1":
            raise LookupError(note)
    for note in plan["deletes"]:
        if await connection.execute("DELETE FROM bank_notes WHERE id = $1", note) != "DELETE 1":
            raise LookupError(note)
    return await connection.fetchrow(RECEIPT, plan["receipt"], book, number, min(plan["moves"], default=None))


async def serve(config, site, url, socket):
    async def transact(request):
        plan, answer = await request.json(), {"outcome": "refused"}
        try:
            async with pool.acquire(timeout=3) as connection:
                async with connection.transaction() if plan["bypass"] else guard.transaction(connection) as made:
                    serial, memo = await change(connection, plan)
                    answer = {"serial": serial, "memo": memo, "outcome": "unknown"}
                answer["outcome"] = "acknowledged"
                answer["version"] = None if plan["bypass"] else show_version(made.version)
        except Exception as error:
            answer["error"] = f"{type(error).__name__}: {error}"[:120]
            if isinstance(error, Refused) or "siteswitch refuses" in str(error):
                answer["outcome"] = "refused"
        return web.json_response(answer)

    async def look(request):
        asked = await request.json()
        try:
            await guard.expect_read()
            async with pool.acquire(timeout=3) as connection:
                rows = await connection.fetch(LOOK, asked["book"], asked["only"])
        except Exception as error:
            return web.json_response({"error": f"{type(error).__name__}: {error}"[:120]})
        memos = {name: memo for name, _, _, memo in rows if memo is not None}
        return web.json_response({"rows": {name: [stamp, value] for name, stamp, value, _ in rows}, "memos": memos})

    limits = {"min_size": 0, "max_size": 12, "timeout": 3, "server_settings": {"lock_timeout": "3s"}}
    async with (
        connect(load_config(Path(config)), site) as guard,
        asyncpg.create_pool(url, user="bank", target_session_attrs="primary", **limits) as pool,
    ):
        application = web.Application()
        application.add_routes([web.post("/transact", transact), web.post("/look", look)])
        await (runner := web.AppRunner(application)).setup()
        await web.UnixSite(runner, socket).start()
        await asyncio.Event().wait()


if __name__ == "__main__":
    asyncio.run(serve(*sys.argv[1:]))
