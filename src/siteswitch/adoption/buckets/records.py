"""One shard's record of which objects of an adopted bucket its keys have stood for."""

from collections.abc import Sequence

from siteswitch.protocol.keys import Key
from siteswitch.protocol.originals import Original, original_of
from siteswitch.protocol.versions import Version
from siteswitch.stores.postgres.columns import from_key, to_key
from siteswitch.stores.postgres.database import TIMEOUT_S, Database, allowance

Entry = tuple[Key, Version, Original]


async def originals_of(database: Database, keys: Sequence[Key]) -> list[Entry]:
    """One statement, since an original moves from its revision to the table as that is retired."""
    sql = """
        SELECT key, version, data FROM revisions WHERE key = ANY ($1) AND is_original(data)
        UNION ALL SELECT key, version, data FROM originals WHERE key = ANY ($1)"""
    rows = await database.fetch(sql, list(map(from_key, keys)), timeout_s=TIMEOUT_S + allowance(len(keys)))
    return [(to_key(key), version, original) for key, version, data in rows if (original := original_of(data))]


async def record_originals(database: Database, entries: Sequence[Entry]) -> None:
    sql = """
        INSERT INTO originals SELECT * FROM unnest($1::bytea[], $2::bigint[], $3::bytea[])
        ON CONFLICT (key, version) DO UPDATE SET data = excluded.data"""
    if rows := [(from_key(key), version, original.data()) for key, version, original in entries]:
        await database.fetch(sql, *zip(*rows, strict=True), timeout_s=TIMEOUT_S + allowance(len(rows)))
