"""Loads one shard's rows by binary COPY, and builds the indexes afterwards. It is one transaction.

The rows are loaded frozen. Otherwise their first readers would write every page to the log again, and stall commits.
"""

import asyncio
import gc
import io
from collections.abc import Callable, Iterator
from functools import partial

import asyncpg
from msgspec.structs import replace

from siteswitch import config
from siteswitch.stores.postgres import columns
from siteswitch.stores.stamps import Sightings
from siteswitch_lab.folder import Folder
from siteswitch_lab.loading import garage_index, items, shares
from siteswitch_lab.loading.makers import ahead, makers
from siteswitch_lab.plan import Plan
from siteswitch_lab.servers.garage import loads_offline

_STAGED_ROWS = 20_000
_MAKERS, _LEAST_FOR_MAKERS = 2, 10
"""So many other processes make a shard that has so many batches."""
_INDEXES = """
    SELECT coalesce(altering || ' DROP CONSTRAINT ' || conname, 'DROP INDEX ' || indexrelid::regclass),
           coalesce(altering || ' ADD CONSTRAINT ' || conname || ' ' || pg_get_constraintdef(c.oid),
                    pg_get_indexdef(indexrelid))
    FROM pg_index LEFT JOIN pg_constraint c ON conindid = indexrelid,
         concat('ALTER TABLE ', indrelid::regclass) altering
    WHERE indrelid IN ('revisions'::regclass, 'heads'::regclass)"""
# The database works out the checksums, so the rows pass through a table in its memory.
_STAGED = {
    "revisions": """SELECT version, key, deleted, conditional, store, size, digest, links, data, source,
                           checksum(row(s.*)::revisions), request, origin, basis FROM staged s""",
    "heads": "SELECT key, version, false, 0::bigint, store, size, digest, links FROM staged",
    "stamps": "TABLE stamped",
}

_Order = tuple[Callable[[Plan], items.Kind], bool, shares.Numbers]
Batch = tuple[list[columns.Row], list[columns.Row]]
"""Rows, and the stamps of the files whose ETags the loader itself sets. A failover reads a file that has none."""


def _batches(plan: Plan, site: str, shard: int) -> Iterator[Batch]:
    offline = loads_offline(plan, plan.select(site, "blobs")[0])
    small = replace(plan, nodes=plan.select(site, "content")[:1])  # It is sent along with each order.
    orders: list[_Order] = []
    for kind, stamped in ((items.files, offline), (items.pages, False)):
        numbers = shares.owned(kind(plan).prefix, kind(plan).count, shard, plan.options.shards)
        orders += [(kind, stamped, numbers[n : n + _STAGED_ROWS]) for n in range(0, len(numbers), _STAGED_ROWS)]
    if len(orders) < _LEAST_FOR_MAKERS:
        yield from map(partial(_make, small), orders)
    else:
        with makers(_MAKERS) as pool:
            yield from ahead(pool, _MAKERS, partial(_make, small), orders)


def _make(plan: Plan, order: _Order) -> Batch:
    (kind, stamped, numbers), seen = order, Sightings()
    seen.take()
    made = list(map(kind(plan).make, numbers.tolist()))
    for row, body in made if stamped else ():
        seen.note((row.key, row.version), body.digest, garage_index.etag_of(body.read()))
    stamps: list[columns.Row] = [(version, record) for (_, version), record in seen.take().items()]
    return [columns.from_revision(row, "copy") for row, _ in made], stamps


async def _take_staged(connection: asyncpg.Connection) -> None:
    """Only COPY can freeze rows as it adds them."""
    for table, query in _STAGED.items():
        await connection.copy_from_query(query, output=(rows := io.BytesIO()), format="binary")
        await connection.copy_to_table(table, source=io.BytesIO(rows.getvalue()), format="binary", freeze=True)
    await connection.execute("TRUNCATE staged, stamped")


async def load(folder: Folder, site: str, shard: int) -> None:
    plan, settings = folder.plan, config.load(folder.config).places[site].rows[shard]
    connection = await asyncpg.connect(
        settings.primary,
        password=settings.password.reveal(),
        server_settings={"search_path": "siteswitch", "temp_buffers": "128MB", "maintenance_work_mem": "256MB"},
    )
    try:
        async with connection.transaction():
            await connection.execute("SELECT allow_changes(); LOCK revisions, heads")
            if await connection.fetchval("SELECT EXISTS (TABLE heads)"):
                return
            await connection.execute("TRUNCATE revisions, heads, stamps")
            indexes = await connection.fetch(_INDEXES)
            await connection.execute(";".join(drop for drop, _ in indexes))
            await connection.execute("CREATE TEMPORARY TABLE staged ON COMMIT DROP AS TABLE revisions WITH NO DATA")
            await connection.execute("CREATE TEMPORARY TABLE stamped (LIKE stamps) ON COMMIT DROP")
            await connection.execute("ALTER TABLE staged ALTER data SET STORAGE PLAIN")

            async def store(rows: list[columns.Row], stamps: list[columns.Row]) -> None:
                await connection.copy_records_to_table("stamped", records=stamps)
                await connection.copy_records_to_table("staged", records=rows)

            batches = _batches(plan, site, shard)
            batch = next(batches, None)
            while batch:
                await store(*batch)
                making = asyncio.to_thread(next, batches, None)
                _, batch = await asyncio.gather(_take_staged(connection), making)
                gc.collect(0)  # The driver's futures keep each batch in a cycle.
            await connection.execute(";".join(create for _, create in indexes))
    finally:
        connection.terminate()
