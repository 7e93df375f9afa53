"""A database's notes of deleted and replaced files. See protocol/file_notes.py."""

import msgspec

from siteswitch.protocol.file_notes import STAGED_DATA, STAGED_PREFIX, FileChange, FileNote, lock_name
from siteswitch.protocol.keys import Key
from siteswitch.stores.postgres.columns import from_key, to_key
from siteswitch.stores.postgres.database import Database
from siteswitch.stores.postgres.schemas import is_own

_TAKES_NOTES = f"SELECT {is_own(repr('siteswitch_tables'))} AND to_regclass('siteswitch_tables.true_notes') > 0"
_IS_STAGED = """EXISTS (
    SELECT FROM jsonb_array_elements(coalesce(body->'earlier', '[]') || jsonb_build_array(body->'staged')) name
    WHERE (SELECT NOT deleted FROM heads
           WHERE key = siteswitch_tables.staged_key(n.key, jsonb_build_object('staged', name))))"""
# A repair gives a lost write a new version. It is still the old file, unless the key has been deleted since.
_IS_UNDELETED = """(
    EXISTS (SELECT FROM heads live WHERE key = n.key AND NOT deleted AND (body->>'over')::bigint >= least(version, (
        SELECT min(greatest(l.version, last_delete)) FROM losses l WHERE l.key = n.key AND l.digest = live.digest)))
    OR (SELECT NOT released AND version <= (body->>'over')::bigint
               AND version > coalesce((SELECT version FROM heads WHERE key = n.key), 0)
        FROM losses WHERE key = n.key AND digest IS NOT NULL ORDER BY version + 0 DESC LIMIT 1) IS TRUE)"""
LEAVES_WORK = f"CASE WHEN body ? 'over' THEN {_IS_STAGED} OR NOT body ? 'staged' AND {_IS_UNDELETED} ELSE false END"
"""SQL that is true of a note `n` while a key has yet to be written or deleted for it."""

_NOTES = f"""
    SELECT body::text,
           CASE WHEN NOT body ? 'staged' THEN {LEAVES_WORK}
           ELSE (h.deleted OR h.version <= (body->>'over')::bigint) IS NOT FALSE
                OR (body->'old' ? encode(h.digest, 'hex') AND NOT discarded) IS TRUE END,
           discarded
    FROM siteswitch_tables.true_notes n LEFT JOIN heads h USING (key),
         LATERAL (SELECT (SELECT deleted FROM heads WHERE key = siteswitch_tables.staged_key(n.key, body)) IS TRUE)
             staged (discarded)
    WHERE n.key = $1 ORDER BY n.version DESC"""

# The write that finished a change must have a safe outcome, or a failover could undo it after its note has gone.
_FORGET = f"""
    DELETE FROM siteswitch_tables.notes WHERE (key, version) IN (
        SELECT key, n.version FROM siteswitch_tables.notes n LEFT JOIN heads h USING (key), floors
        WHERE body ? 'over' AND greatest(n.version, h.version) <= least(floors.rows, floors.tombstones)
          AND NOT {LEAVES_WORK}
          AND (NOT body ? 'staged' OR h.version > (body->>'over')::bigint
               AND (SELECT deleted FROM heads WHERE key = siteswitch_tables.staged_key(n.key, body)))
        FOR UPDATE OF n SKIP LOCKED)"""


async def notes_of(database: Database, key: Key) -> list[FileNote]:
    """The newest comes first."""
    if not await database.value(_TAKES_NOTES):
        return []
    rows = await database.fetch(_NOTES, from_key(key))
    return [FileNote(key, msgspec.json.decode(body, type=FileChange), *rest) for body, *rest in rows]


async def keys_with_work(database: Database) -> list[Key]:
    rows = await database.fetch(f"SELECT DISTINCT key FROM siteswitch_tables.true_notes n WHERE {LEAVES_WORK}")
    return [to_key(row[0]) for row in rows]


async def staged_files(database: Database, kind: str) -> list[Key]:
    sql = """SELECT key FROM heads h WHERE key > $1 AND key < $1 || '\\xff'::bytea AND NOT deleted
             AND (SELECT data = $2 FROM revisions r WHERE r.version = h.version AND r.key = h.key LIMIT 1)"""
    return [to_key(row[0]) for row in await database.fetch(sql, from_key((kind, STAGED_PREFIX)), STAGED_DATA)]


async def is_abandoned(database: Database, staged: Key) -> bool:
    """Whether its transaction has ended with no note. The lock comes first, since a commit frees it last."""
    noted = "SELECT true FROM siteswitch_tables.notes WHERE siteswitch_tables.staged_key(key, body) = $1"
    ended = await database.value("SELECT pg_try_advisory_xact_lock(hashtextextended($1, 0))", lock_name(staged))
    return bool(ended) and not await database.fetch(noted, from_key(staged))


async def forget_finished(database: Database) -> None:
    await database.fetch(_FORGET)
