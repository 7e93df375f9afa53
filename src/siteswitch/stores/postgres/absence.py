"""What a shard can say about a key that it does not have."""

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
