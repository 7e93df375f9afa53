"""What reads, listings and conditions do about a lost key. `site/lost_keys.py` says which keys are."""

from collections.abc import Sequence

from siteswitch.guard.errors import Missing
from siteswitch.protocol.journal import Intent
from siteswitch.protocol.keys import Key, Write
from siteswitch.site.lost_keys import read_current
from siteswitch.stores.base import Rows
from siteswitch.stores.sharded import Stores

LOST = "Its newest write was lost, and has not been repaired yet."
_PAGE = 100


class ListingStops(Missing):
    """The next key is lost, so a listing would omit it or give an older version."""

    def __init__(self, name: str) -> None:
        super().__init__("The listing has come to a key whose newest write was lost, and has not been repaired yet.")
        self.name = name


async def is_resend(rows: Rows, put: Write, lost: Sequence[Intent]) -> bool:
    """For a conditional put of a lost key. Only a resend goes on, since the database judges that by its first try."""
    request = put.request
    return bool(request and (any(one.request == request for one in lost) or await rows.remembered([request])))


async def next_lost(stores: Stores, shard: int, after: Key) -> Key | None:
    """The shard's next lost key of that kind."""
    while keys := [key for key in await stores.rows[shard].beneath_losses(after, _PAGE) if key[0] == after[0]]:
        lost, after = (await read_current(stores, shard, keys, newest_only=True)).lost, keys[-1]
        if lost:
            return next(key for key in keys if key in lost)
    return None
