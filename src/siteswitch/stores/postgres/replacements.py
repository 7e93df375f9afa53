"""The files that committed transactions have replaced. See `_Change` in django/storage.py."""

from typing import NamedTuple

from siteswitch.protocol.keys import Key
from siteswitch.protocol.versions import Version
from siteswitch.stores.postgres.columns import from_key, to_key
from siteswitch.stores.postgres.tables import Tables

# A repair gives old bytes a new version, so they are also known by their digest.
_NOTED = """
    SELECT n.key, coalesce(h.version, 0), body->>'staged',
           (h.deleted OR h.version <= (body->>'over')::bigint) IS NOT FALSE
               OR (body->'old' ? encode(h.digest, 'hex') AND NOT discarded) IS TRUE,
           discarded
    FROM siteswitch_tables.true_notes n LEFT JOIN heads h USING (key),
         LATERAL (SELECT (SELECT deleted FROM heads WHERE key = siteswitch_tables.staged_key(n.key, body)) IS TRUE)
             staged (discarded)
    WHERE {} ORDER BY n.version DESC"""


class Replacement(NamedTuple):
    key: Key
    version: Version
    """Of the key's head."""
    staged: str
    """The name of a file of the same kind, which was given the new bytes."""
    stands_in: bool
    """The key has the old bytes, or none."""
    discarded: bool
    """The staged file has been deleted."""


async def replacements(tables: Tables, key: Key | None = None) -> list[Replacement]:
    """Of that key, or else of all. The newest comes first."""
    if not await tables.database.value("SELECT to_regclass('siteswitch_tables.true_notes') IS NOT NULL"):
        return []
    query = (_NOTED.format("n.key = $1"), from_key(key)) if key else (_NOTED.format("body ? 'staged'"),)
    return [Replacement(to_key(row[0]), *row[1:]) for row in await tables.database.fetch(*query)]
