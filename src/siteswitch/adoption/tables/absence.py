"""What a shard can say about a key that it does not have, or may soon not have."""

import hashlib

from siteswitch.adoption.tables.database import Tables
from siteswitch.protocol.keys import Key
from siteswitch.protocol.old_data import UNMARKED
from siteswitch.protocol.versions import Version
from siteswitch.stores.postgres.columns import from_key


async def stays_taken(tables: Tables, key: Key) -> bool:
    """Only the tombstone of a give-up has data."""
    sql = """WITH tombstone AS (SELECT version, data FROM heads h LEFT JOIN revisions USING (key, version)
                                WHERE key = $1 AND h.deleted)
             SELECT EXISTS (SELECT FROM tombstone WHERE data <> '') OR (
                 SELECT state IS DISTINCT FROM 'restored'
                        AND l.version > coalesce((SELECT max(version) FROM tombstone), 0)
                 FROM losses l LEFT JOIN endings USING (version)
                 WHERE key = $1 AND NOT deleted ORDER BY l.version + 0 DESC LIMIT 1)"""
    return bool(await tables.database.value(sql, from_key(key)))


async def has_unmarked_tombstone(tables: Tables, key: Key) -> bool:
    """Whether its head is a tombstone of an earlier release, which may have lost its data."""
    sql = """SELECT FROM heads WHERE key = $1 AND deleted
             AND version <= (SELECT value::bigint FROM bookmarks WHERE name = $2)"""
    return bool(await tables.database.fetch(sql, from_key(key), UNMARKED))


async def newest_transaction(tables: Tables, above: Version) -> Version:
    """The highest version that has come with a transaction of adopted tables, or 0 if none is above this one."""
    sql = "SELECT max(version) FROM revisions WHERE version > $1 AND source = 'carried'"
    return int(await tables.database.value(sql, above) or 0)


def _unsettled(key: Key) -> str:
    """With its owner's name, that of a bookmark. Its value is a time, and then `|` and a version once that must go."""
    return f"unsettled {hashlib.sha256(from_key(key)).hexdigest()} "


async def note_unsettled(tables: Tables, key: Key, owner: str) -> None:
    """It also clears away the bookmarks of processes that died long ago."""
    sql = """WITH old AS (DELETE FROM bookmarks WHERE CASE WHEN starts_with(name, 'unsettled ')
                          THEN split_part(value, '|', 1)::timestamptz < now() - interval '7 days' END)
             INSERT INTO bookmarks VALUES ($1, now()::text) ON CONFLICT (name) DO NOTHING"""
    await tables.database.fetch(sql, _unsettled(key) + owner)


async def forget_unsettled(tables: Tables, owner: str) -> None:
    await tables.database.fetch("DELETE FROM bookmarks WHERE name LIKE 'unsettled % ' || $1", owner)


async def owners(tables: Tables, key: Key) -> set[str]:
    prefix = _unsettled(key)
    rows = await tables.database.fetch("SELECT name FROM bookmarks WHERE starts_with(name, $1)", prefix)
    return {row[0].removeprefix(prefix) for row in rows}


async def condemn(tables: Tables, key: Key, owner: str, version: Version) -> bool:
    sql = "UPDATE bookmarks SET value = now()::text || $2 WHERE name = $1 RETURNING true"
    return bool(await tables.database.fetch(sql, _unsettled(key) + owner, f"|{version}"))


async def spare(tables: Tables, key: Key, owner: str) -> Version:
    name = _unsettled(key) + owner
    await tables.database.fetch("DELETE FROM bookmarks WHERE name = $1 AND strpos(value, '|') = 0", name)
    sql = "SELECT max(split_part(value, '|', 2)) FROM bookmarks WHERE name = $1"
    return int(await tables.database.value(sql, name) or 0)
