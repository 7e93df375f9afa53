"""Copying rows holds only a few megabytes at a time, however wide they are and however many lanes copy."""

import asyncio

from siteswitch.protocol.journal import Intent
from siteswitch.protocol.keys import Revision
from siteswitch.protocol.versions import pack
from siteswitch.replication.rows import copy_rows
from siteswitch.stores.connect import SiteStores
from siteswitch.stores.sharded import Stores
from siteswitch_lab.simulation.stores.casebook import MemoryCasebook
from siteswitch_lab.simulation.stores.rows import MemoryRows

WIDE = bytes(1 << 20)


async def test_wide_rows_are_copied_a_few_megabytes_at_a_time():
    source, target = (Stores(SiteStores([MemoryRows()], {}, [], MemoryCasebook())) for _ in range(2))
    rows = [Revision(("row", f"{n}"), pack(1, n), data=WIDE if n > 500 else b"") for n in range(1, 1001)]
    await source.copy_in(rows)
    copy_in, held, most = target.copy_in, 0, 0

    async def slowly(revisions):
        nonlocal held, most
        held += (size := sum(len(revision.data) for revision in revisions))
        most = max(most, held)
        await asyncio.sleep(0)
        await copy_in(revisions)
        held -= size

    target.copy_in = slowly
    lanes = [[Intent(row.key, row.version) for row in rows[lane::10]] for lane in range(10)]
    await asyncio.gather(*(copy_rows(source, target, intents) for intents in lanes))
    assert await target.revisions((row.key, row.version) for row in rows) == rows
    assert most <= 18 << 20
