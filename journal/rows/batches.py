"""Times each call of `Rows` on large batches. Usage: python batches.py URL

It drops the harness's schemas in that database, which needs trust login. The tables are analyzed while nearly empty,
which is the planner's worst case.
"""

import asyncio
import itertools
import random
import statistics
import sys
import time

import asyncpg

from siteswitch.config import RowsConfig, Secret
from siteswitch.protocol.cases import Finding
from siteswitch.protocol.journal import Intent, Loss
from siteswitch.protocol.keys import Body, Revision, Write
from siteswitch.protocol.versions import pack
from siteswitch.stores.base import Floors
from siteswitch.stores.postgres import PostgresCasebook, PostgresRows

WORDS = [random.randbytes(4).hex() for _ in range(3000)]
TEXTS = [" ".join(random.choices(WORDS, k=228)).encode() for _ in range(200)]
BODY = Body("content", 2000, bytes(32))
sequence = itertools.count(1)


def revisions(pages):
    return [Revision(("page", f"Page-{n}"), pack(1, next(sequence)), data=TEXTS[n % 200], body=BODY) for n in pages]


def intents(of):
    return [Intent(r.key, r.version, r.version % 20 == 0, BODY, random.randbytes(16)) for r in of]


async def timed(name, call):
    start = time.perf_counter()
    await call
    milliseconds = (time.perf_counter() - start) * 1000
    if name:
        print(f"{name}: {milliseconds:,.0f} ms")
    return milliseconds


async def main():
    database = await asyncpg.connect(sys.argv[1])
    await database.execute("DROP SCHEMA IF EXISTS siteswitch, siteswitch_casebook CASCADE")
    config = RowsConfig(primary=sys.argv[1], password=Secret(""))
    rows, casebook = PostgresRows(config), PostgresCasebook(config)
    await asyncio.gather(rows.install(2), casebook.install())
    await rows.fence(1, writable=True)
    await rows.copy_in(revisions([0]))
    await database.execute("VACUUM ANALYZE")

    await timed("copy_in 100,000", rows.copy_in(revisions(range(100_000))))
    for size, repeats in ((1, 300), (5, 200), (20, 200), (500, 10)):
        times = []
        for _ in range(repeats):
            batch = revisions(int(100_000 * random.random() ** 5) for _ in range(size))
            times.append(
                await timed("", rows.commit([Write(r, None, random.randbytes(16)) for r in batch], Floors(0, 0)))
            )
        print(f"commit {size}: median {statistics.median(times):.1f} ms, worst {max(times):.1f} ms")

    applied, absent, present = (revisions(range(60_000)) for _ in range(3))
    await timed("apply 60,000", rows.apply(intents(applied)))
    await timed("heads 60,000", rows.heads([r.key for r in absent]))
    await timed("holds 60,000", rows.holds([(r.key, r.version) for r in absent]))
    losses = [Loss(intent, certain=True) for intent in intents(absent)]
    await timed("strand 60,000 that never arrived", rows.strand(losses))
    await timed("strand them again", rows.strand(losses))
    await rows.copy_in(present)
    await timed("strand 60,000 that are here", rows.strand([Loss(i, certain=True) for i in intents(present)]))
    await timed("record 60,000", casebook.record([Finding("op", r.key, r.version, "lost", ("rows",)) for r in absent]))


asyncio.run(main())
