"""A file's date never goes back, or a client that holds the bytes which a put replaced would keep them.

Puts that race are dated by one clock, in the order of their versions. Only what the key had before they were admitted
can be dated later, by an earlier scribe or an adopted bucket, and each of them sees that. A repair that must go beyond
such a date has its intent dated so, and the scribe then dates no put that races it earlier.
"""

import asyncio

from msgspec.structs import replace

from siteswitch.guard.write.checks import Again
from siteswitch.protocol.keys import Write
from siteswitch.protocol.objects import date_of, record_of
from siteswitch.stores.sharded import Stores


async def dated(stores: Stores, put: Write, at: int) -> Write:
    if not (record := record_of(put.revision)):
        return put
    least = date_of(await stores.newest(put.revision.key))
    if put.basis and least >= at:  # A repair puts older bytes back, so it needs a later date.
        await asyncio.sleep(least == at)  # One that is not ahead of the clock is best.
        raise Again("the file has no earlier date", not_before=least + 1)
    return replace(put, revision=replace(put.revision, data=replace(record, modified=max(at, least)).data()))
