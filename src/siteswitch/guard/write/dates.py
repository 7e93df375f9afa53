"""A file's date never goes back, or a client that holds the bytes which a put replaced would keep them.

Puts that race are dated by one clock, in the order of their versions. Only what the key had before they were admitted
can be dated later, by an earlier scribe or an adopted bucket, and each of them sees that. A put that must go beyond
such a date has its intent dated so, and the scribe then dates no put that races it earlier.

A tombstone has no date, so a file that follows one says so. Only its very date then shows that a client has its bytes.
"""

import asyncio

from msgspec.structs import replace

from siteswitch.guard.write.checks import Again
from siteswitch.protocol.keys import Write
from siteswitch.protocol.objects import Description, date_of, follows_a_delete, record_of
from siteswitch.stores.sharded import Stores


async def dated(stores: Stores, put: Write, at: int) -> Write:
    if not (record := record_of(put.revision)):
        return put
    least = date_of(newest := await stores.newest(put.revision.key))
    # A repair puts older bytes back, so it needs a later date. So does any put while the clock is behind.
    if least > at or (put.basis and least == at):
        await asyncio.sleep(least == at)  # One that is not ahead of the clock is best.
        raise Again("the file has no earlier date", not_before=least + 1)
    if isinstance(record, Description):
        record = replace(record, follows_a_delete=bool(newest and (newest.deleted or follows_a_delete(newest))))
    return replace(put, revision=replace(put.revision, data=replace(record, modified=at).data()))
