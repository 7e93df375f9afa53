"""Random conversations get the same replies through the gateway as from the server, and leave the same rows.

`SITESWITCH_GATEWAY_SEEDS=5000` tries more of them.
"""

import asyncio
import os
import random
from itertools import zip_longest

import pytest
from gateway.raw_client import FLUSH, SYNC, connect

from siteswitch.frontends.gateway.sql import wire
from siteswitch.frontends.gateway.sql.requests import Requests

SEEDS = int(os.environ.get("SITESWITCH_GATEWAY_SEEDS", 60))
WRITES = [
    b"INSERT INTO t VALUES (#)",
    b"insert into t values (#) returning n",
    b"SELECT add(#)",
    b"WITH w AS (INSERT INTO t SELECT # FROM generate_series(1, 3) RETURNING n) TABLE w",
    b"DO $x$ BEGIN INSERT INTO t VALUES (#); RAISE NOTICE '$$; commit'; END $x$",
    b"INSERT INTO t VALUES (#, '; commit; \\'), (#, E'\\'; commit; --'), (#, 'it''s; end')",
    b"INSERT INTO t VALUES (#, e'a' -- ;\n '\\'; commit; \xc3\xa9')",
    b'INSERT INTO t SELECT # AS "; commit; ", $$;end;$$ AS a$b$',
    b"INSERT /* /* ; */ ; commit; */ INTO t VALUES (#) -- ; commit\n",
    b"DELETE FROM t WHERE n = #",
    b"EXPLAIN (ANALYZE, COSTS off, TIMING off, SUMMARY off, BUFFERS off) INSERT INTO t VALUES (#)",
    b"CREATE OR REPLACE FUNCTION pg_temp.f() RETURNS int BEGIN ATOMIC SELECT 1; SELECT CASE WHEN true THEN 2 END; END",
    b"CREATE OR REPLACE FUNCTION pg_temp.g() RETURNS text RETURN 'begin atomic'",
]
CONTROL = [
    *(b"BEGIN", b"begin work", b"START TRANSACTION", b"BEGIN ISOLATION LEVEL REPEATABLE READ", b"BEGIN READ ONLY"),
    *(b"COMMIT", b"commit", b"END TRANSACTION", b"/* a /* b */ */ commit -- c\n", b"; COMMIT", b"COMMIT AND NO CHAIN"),
    *(b"COMMIT AND CHAIN", b"ROLLBACK", b"abort", b"ROLLBACK AND CHAIN", b"COMMIT /* and chain */"),
    *(b"SAVEPOINT s", b"SAVEPOINT s", b"RELEASE s", b"ROLLBACK TO s", b"ROLLBACK WORK TO SAVEPOINT s"),
]
OTHERS = [
    *(b"SELECT count(*) FROM t", b"SELECT generate_series(1, 5)", b"SELECT repeat('x', 70000)", b"", b"-- nothing\n"),
    *(b"SELECT 1 / (3 - generate_series(1, 5))", b"SELECT nothing", b"VACUUM t", b"LOCK t", b"COMMIT PREPARED 'x'"),
    *(b"SET application_name = 'n#'", b"SHOW application_name", b"DEALLOCATE ALL", b"DISCARD PLANS", b"LISTEN c#"),
    *(b"PREPARE q AS SELECT $1::int", b"EXECUTE q(#)", b"COPY (SELECT n FROM t ORDER BY n) TO STDOUT"),
    *(b"DECLARE c BINARY CURSOR WITH HOLD FOR SELECT generate_series(1, 9)", b"FETCH c", b"CLOSE ALL"),
    b"SET TRANSACTION ISOLATION LEVEL SERIALIZABLE",
]
ALONE = [b"COMMIT please", b"SELEC 1", b"SELECT 'open; commit", b"COMMIT /* open"]
"""The server finds a syntax error before it runs any part of a string, and the gateway when it comes to that part."""


def conversation(rng):
    """Batches of messages, each of which ends with a Sync."""

    def statement(alone=True):
        sql = rng.choice(rng.choices([WRITES, CONTROL, OTHERS, ALONE], [8, 8, 5, alone])[0])
        return sql.replace(b"#", b"%d" % rng.randrange(1, 14))

    def name():
        return rng.choice([b"", b"", b"a", b"b"])

    def run(sql, statement=b"", portal=b""):
        return [wire.parse(statement, sql), wire.bind(portal, statement), wire.describe(portal), wire.execute(portal)]

    def fetch(portal):
        return wire.message(wire.EXECUTE, portal + b"\0" + rng.randrange(3).to_bytes(4))

    def copy():
        sql = b"COPY t (n) FROM STDIN"
        several = wire.query(b"%b; %b; %b" % (statement(False), sql, statement(False)))
        start = rng.choice([[wire.query(sql)], [several], run(sql), [*run(sql), SYNC]])
        lines = rng.choices([b"1\n", b"2\n", b"13\n", b"bad\n"], [5, 5, 1, 1], k=2)
        end = wire.message(wire.COPY_DONE) if rng.random() < 0.8 else wire.message(wire.COPY_FAIL, b"no\0")
        return [*start, *(wire.message(wire.COPY_DATA, line) for line in lines), end]

    moves = {
        lambda: [wire.query(statement())]: 8,
        lambda: [wire.query(b";".join(statement(False) for _ in range(rng.randrange(2, 6))))]: 5,
        lambda: run(statement()): 10,
        lambda: run(statement(), name(), name()): 3,
        lambda: [wire.parse(name(), statement())]: 1,
        lambda: [wire.bind(portal := name(), name()), wire.execute(portal), wire.message(wire.COPY_DONE)]: 2,
        lambda: [wire.bind(name(), name())]: 1,
        # Never the unnamed portal alone: PostgreSQL 18.6 can crash on the one that a failed Query leaves behind.
        lambda: [fetch(rng.choice([b"a", b"b", b"c"]))]: 1,
        lambda: [*run(statement())[:-1], fetch(b""), fetch(b"")]: 1,
        lambda: [rng.choice([wire.close_portal, wire.close_statement])(name())]: 2,
        lambda: [
            wire.parse(b"", b"SELECT add(length($1) % 7)"),
            wire.bind(b"", b"", [b"x" * 99_999]),
            *run(b"")[2:],
        ]: 1,
        lambda: [*run(b"BEGIN"), wire.query(statement())]: 1,
        lambda: [FLUSH]: 1,
        copy: 2,
    }
    for _ in range(25):
        chosen = rng.choices(list(moves), list(moves.values()), k=rng.choice([1, 1, 1, 2, 3, 5]))
        batch = []
        for messages in (move() for move in chosen):
            needs_sync = messages[0][0] == wire.QUERY and any(message[0] == wire.EXECUTE for message in batch)
            batch += [SYNC] * needs_sync + messages
        yield [*batch, SYNC]


def gist(replies):
    """A setting may be reported sooner. A COMMIT with no BEGIN gets no warning if the guard commits it."""
    seen, settings = [], {}
    for reply in replies:
        fields = wire.fields(reply) if reply[0] in b"EN" else {}
        if reply[0] == wire.SETTING:
            settings.update([wire.strings(reply, 2)])
        elif reply[0] == wire.COLUMNS:  # Each session has a table of its own.
            seen.append((wire.column_types(reply), reply[-1]))
        elif reply[0] == wire.READY:
            seen.append((reply, {name: value for name, value in settings.items() if value}))
        elif (reply[0], fields.get(b"C")) != (wire.NOTICE, b"25P01"):
            seen.append((fields[b"V"], fields[b"C"], fields.get(b"P")) if fields else (reply[:200], len(reply)))
    return seen


def retracted(direct, through):
    """The server's replies, less each success in whose place the gateway has put the refusal of the commit."""
    kept, refusal, closed = list(direct), (b"ERROR", b"40001", None), (b"3\0\0\0\4", 5)
    for at, reply in enumerate(through):
        if reply == refusal and refusal in kept[at:] and kept[at][0][0] in b"Cs":
            end = kept.index(refusal, at)
            if all(between == closed for between in kept[at + 1 : end]):
                del kept[at:end]
    return kept


async def talk(port, batches, rng):
    ending = [wire.query(b"ROLLBACK"), wire.query(b"TABLE t ORDER BY 1, 2"), wire.message(wire.TERMINATE)]
    data = b"".join(message for batch in [*batches, ending] for message in batch)
    async with connect(port) as raw:
        cuts = sorted(rng.sample(range(len(data)), 20))
        for start, end in zip([0, *cuts], [*cuts, None], strict=True):
            raw.send(data[start:end])
            await asyncio.sleep(0)
        return gist(await raw.until(b""))


@pytest.mark.parametrize("is_writer", [True, False])
async def test_random_conversations(server_lab, gateway, is_writer, monkeypatch):
    """A site that does not write looks at the locks of each query too."""
    gateway.writable, gateway.readable = lambda: is_writer, lambda: False
    monkeypatch.setattr(Requests, "_code", lambda *_: "40001")  # As the server refuses the number 13.

    async def differ(batches):
        direct, through = [await talk(port, batches, rng) for port in (server_lab.port, gateway.port)]
        direct = retracted(direct, through)
        return direct != through and (direct, through)

    for seed in range(SEEDS):
        batches = list(conversation(rng := random.Random(seed)))
        if found := await differ(batches):
            for index in reversed(range(len(batches))):
                if still := await differ(fewer := batches[:index] + batches[index + 1 :]):
                    batches, found = fewer, still
            same = next(index for index, (one, other) in enumerate(zip_longest(*found)) if one != other)
            found = [replies[max(0, same - 3) : same + 5] for replies in found]
            shown = [[message[:1] + message[5:200] for message in batch] for batch in batches]
            pytest.fail(f"Seed {seed}: {shown}\nThe server:  {found[0]}\nThe gateway: {found[1]}")
    assert gateway.commits > 4 * SEEDS
