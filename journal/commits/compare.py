"""usage: compare.py LAB same|cost. The commit of 185e0232, which judged one write at a time, beside today's.

same:  random histories must leave the same verdicts and the same tables.
cost:  the server's processor time for a write, by the size of its batch.
"""

import asyncio
import itertools
import random
import subprocess
import sys
from collections import Counter
from contextlib import AsyncExitStack
from unittest import mock

import asyncpg
import psutil
from msgspec.structs import replace

from siteswitch.protocol.basis import intent_of
from siteswitch.protocol.findings import End
from siteswitch.protocol.journal import UNCONFIRMED, Loss
from siteswitch.protocol.keys import BARRED, Body, Condition, Revision, Write
from siteswitch.stores.base import Floors
from siteswitch.stores.postgres import rows as adapter
from siteswitch_lab.lab import Lab

OLD, FIRST, NO_FLOORS, BODY = "185e0232", 1 << 43, Floors(0, 0), Body("content", 1, bytes(32))
TAKES_PATIENT = """CREATE FUNCTION commit_writes(w write[], t bigint, r bigint, patient boolean) RETURNS verdict[]
                   LANGUAGE sql RETURN commit_writes(w, t, r);"""


def old_script(*names):
    show = ["git", "show", *(f"{OLD}:src/siteswitch/stores/postgres/sql/{name}.sql" for name in names)]
    return subprocess.check_output(show, text=True) + TAKES_PATIENT


def draw_write(dice, history, version, versions):
    key, deleted = ("page", f"{history} {dice.randrange(5)}"), dice.random() < 0.25
    request = dice.choice([None, *(f"{key} {deleted} {n}".encode() for n in range(3))])
    other = dice.choice(versions)
    some = tuple(dice.sample(versions, len(versions) // 2))
    conditions = [Condition(exists=False), Condition(exists=True), Condition(one_of=some), Condition(below=other)]
    condition = dice.choice([None] * 6 + conditions)
    body = None if deleted or dice.random() < 0.2 else BODY
    revision = Revision(key, version, deleted, b"" if deleted else b"%d" % version, body, conditional=bool(condition))
    if request and dice.random() < 0.05:
        return Write(Revision(key, 2 * FIRST - 1), Condition(one_of=()), request, origin=BARRED)
    origin, basis = (dice.choice([0] * 7 + [other]) for _ in range(2))
    return Write(revision, condition, request, origin, basis=basis, waived=some if dice.random() < 0.3 else ())


def draw_call(dice, writes):
    batch = sorted(dice.sample(writes, dice.randint(1, 12)), key=lambda _: dice.random())
    revisions = [replace(w.revision, request=w.request) for w in batch if w.origin != BARRED]
    if not revisions or dice.random() < 0.55:
        return "commit", batch, dice.choice([NO_FLOORS] * 20 + [Floors(1 << 50, 0)])
    one = revisions[0]
    intent = replace(intent_of(one), origin=dice.choice([0, UNCONFIRMED]))
    return dice.choice(
        [
            ("apply", [intent]),
            *[("strand", [Loss(intent, certain=dice.random() < 0.5)])] * 3,
            *[("preview", replace(batch[0], origin=0), NO_FLOORS)] * 2,
            ("copy_in", revisions),
            ("settle", [one.version]),
            ("void", one.version - 1, one.version + 1),
            ("release", [End(one.version, "removed", "")]),
        ]
    )


async def same(old, new):
    seen = Counter()
    for history in range(1000):
        dice, versions = random.Random(history), range(FIRST + 1 + 40 * history, FIRST + 40 + 40 * history)
        writes = [draw_write(dice, history, version, versions) for version in versions]
        for rows in (old, new) if history % 10 == 0 else ():
            await rows.advance("rows", None, 0, versions[3])
        for name, *arguments in (draw_call(dice, writes) for _ in range(12)):
            expected, found = [await getattr(rows, name)(*arguments) for rows in (old, new)]
            assert found == expected, (history, name, arguments, found, expected)
            seen.update((one.result.name, one.resent) for one in (found if name == "commit" else ()))
    for table in ("revisions", "heads", "retirements", "(SELECT request, version, answer FROM requests)"):
        sql = f"SELECT DISTINCT t::text FROM {table} t ORDER BY 1"
        expected, found = [await rows._primary.fetch(sql, timeout_s=60) for rows in (old, new)]
        assert found == expected, (table, sorted(set(map(tuple, found)) ^ set(map(tuple, expected)))[:9])
        print(table, len(found))
    print("the same:", dict(seen))


def puts(dice, marked, first):
    """Zipf 0.8 over 100,000 keys. The marked have an idempotency key and a condition."""
    weights, text = list(itertools.accumulate(n**-0.8 for n in range(1, 100_001))), dice.randbytes(1000).hex().encode()
    for version in itertools.count(first):
        key = "page", f"{dice.choices(range(100_000), cum_weights=weights)[0]}"
        terms = (Condition(below=version), dice.randbytes(16)) if marked else ()
        yield Write(Revision(key, version, data=text, body=BODY, conditional=marked), *terms)


async def cost(old, new):
    for turn, (marked, size) in enumerate(itertools.product((False, True), (1, 2, 8, 32, 100))):
        spent = {old: 0, new: 0}
        writes = list(itertools.islice(puts(random.Random(turn), marked, FIRST + 1 + (turn << 20)), 1600))
        for start, rows in itertools.product(range(0, 1600, size), (old, new)):
            server = psutil.Process(rows._primary._idle[-1].get_server_pid())
            before = sum(server.cpu_times()[:2])
            await rows.commit(writes[start : start + size], NO_FLOORS)
            spent[rows] += sum(server.cpu_times()[:2]) - before
        print(f"{marked=} {size=}: {spent[old] / 1.6:.3f} ms, and now {spent[new] / 1.6:.3f}")


async def main():
    config = Lab(sys.argv[1]).config().places["west"].rows[0]
    admin, pair = await asyncpg.connect(config.primary, password=config.password.reveal()), []
    async with AsyncExitStack() as stack:
        for name, script in (("commit_old", old_script), ("commit_new", adapter.script)):
            await admin.execute(f"CREATE DATABASE {name}")
            stack.push_async_callback(admin.execute, f"DROP DATABASE {name} WITH (FORCE)")
            own = replace(config, primary=config.primary.replace("/lorewiki", f"/{name}"), replica=None)
            pair.append(rows := adapter.PostgresRows(own))
            stack.push_async_callback(rows.close)
            with mock.patch.object(adapter, "script", script):
                await rows.install(2)
            await rows._primary.fetch("SELECT", vet="first")  # Or its connection is replaced later.
            await rows.fence(1, writable=True)
        await {"same": same, "cost": cost}[sys.argv[2]](*pair)


asyncio.run(main())
