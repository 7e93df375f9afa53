"""What a shard can say about a key that it does not have, or may soon not have."""

import hashlib

from siteswitch.protocol.keys import Key
from siteswitch.protocol.versions import Version
from siteswitch.stores.postgres.columns import from_key
from siteswitch.stores.postgres.tables import Tables


async def was_ever_lost(tables: Tables, key: Key) -> bool:
    sql = "SELECT EXISTS (SELECT FROM losses WHERE key = $1 AND NOT deleted)"
    return bool(await tables.database.value(sql, from_key(key)))


async def newest_transaction(tables: Tables, above: Version) -> Version:
    """The highest version that has come with a transaction of adopted tables, or 0 if none is above this one."""
    sql = "SELECT max(version) FROM revisions WHERE version > $1 AND source = 'carried'"
    return int(await tables.database.value(sql, above) or 0)


def _unsettled(key: Key) -> str:
    return f"unsettled {hashlib.sha256(from_key(key)).hexdigest()} "


async def note_unsettled(tables: Tables, key: Key, request: str) -> None:
    """It also clears away the bookmarks of processes that died long ago."""
    sql = """WITH old AS (DELETE FROM bookmarks WHERE CASE WHEN starts_with(name, 'unsettled ')
                                                      THEN value::timestamptz < now() - interval '7 days' END)
             INSERT INTO bookmarks VALUES ($1, now()::text) ON CONFLICT DO NOTHING"""
    await tables.database.fetch(sql, _unsettled(key) + request)


async def forget_unsettled(tables: Tables, request: str) -> None:
    await tables.database.fetch("DELETE FROM bookmarks WHERE name LIKE 'unsettled % ' || $1", request)


async def is_unsettled(tables: Tables, key: Key, own_request: str) -> bool:
    sql = "SELECT EXISTS (SELECT FROM bookmarks WHERE starts_with(name, $1) AND name <> $1 || $2)"
    return bool(await tables.database.value(sql, _unsettled(key), own_request))
