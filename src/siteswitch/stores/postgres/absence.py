"""What a shard can say about a key that it does not have, or may soon not have."""

import hashlib

from siteswitch.protocol.keys import Key
from siteswitch.protocol.versions import Version
from siteswitch.stores.postgres.columns import from_key
from siteswitch.stores.postgres.tables import Tables


async def was_ever_lost(tables: Tables, key: Key, digest: bytes | None = None) -> bool:
    sql = "SELECT EXISTS (SELECT FROM losses WHERE key = $1 AND NOT deleted AND ($2::bytea IS NULL OR digest = $2))"
    return bool(await tables.database.value(sql, from_key(key), digest))


async def newest_transaction(tables: Tables, above: Version) -> Version:
    """The highest version that has come with a transaction of adopted tables, or 0 if none is above this one."""
    sql = "SELECT max(version) FROM revisions WHERE version > $1 AND source = 'carried'"
    return int(await tables.database.value(sql, above) or 0)


def _unsettled(key: Key) -> str:
    """With a request's name, that of a bookmark. Its value is a time, and then `|` and a version once that must go."""
    return f"unsettled {hashlib.sha256(from_key(key)).hexdigest()} "


async def note_unsettled(tables: Tables, key: Key, request: str) -> None:
    """It also clears away the bookmarks of processes that died long ago."""
    sql = """WITH old AS (DELETE FROM bookmarks WHERE CASE WHEN starts_with(name, 'unsettled ')
                          THEN split_part(value, '|', 1)::timestamptz < now() - interval '7 days' END)
             INSERT INTO bookmarks VALUES ($1, now()::text) ON CONFLICT DO NOTHING"""
    await tables.database.fetch(sql, _unsettled(key) + request)


async def forget_unsettled(tables: Tables, request: str) -> None:
    await tables.database.fetch("DELETE FROM bookmarks WHERE name LIKE 'unsettled % ' || $1", request)


async def condemn(tables: Tables, key: Key, request: str, version: Version) -> bool:
    sql = "UPDATE bookmarks SET value = now()::text || $2 WHERE name = $1 RETURNING true"
    return bool(await tables.database.fetch(sql, _unsettled(key) + request, f"|{version}"))


async def spare(tables: Tables, key: Key, own_request: str) -> list[Version]:
    others = "FROM bookmarks WHERE starts_with(name, $1) AND name <> $1 || $2"
    if not await tables.database.value(f"SELECT EXISTS (SELECT {others})", *(names := (_unsettled(key), own_request))):
        return []
    await tables.database.fetch(f"DELETE {others} AND strpos(value, '|') = 0", *names)
    rows = await tables.database.fetch(f"SELECT split_part(value, '|', 2) {others}", *names)
    return [int(row[0]) for row in rows if row[0]]
