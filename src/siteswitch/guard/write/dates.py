"""A file's date never goes back, or a client that holds the bytes which a put replaced would be told to keep them.

Each try of a put is dated just before it asks for its version, so one process's dates rise with its versions. Another
process, or its clock, may still have put a later date on the key. So a try looks at the key before it commits.
"""

import time

from msgspec.structs import replace

from siteswitch.protocol.keys import Revision, Write
from siteswitch.protocol.objects import date_of, described
from siteswitch.stores.sharded import Stores


class Outdated(Exception):
    """The try has been refused, and the put is to be tried again with this date."""

    def __init__(self, date: int) -> None:
        self.date = date


def dated(put: Write, at_least: int = 0) -> Write:
    if not (put.dated and put.revision.body):
        return put
    description = described(put.revision.data, put.revision.body.digest)
    description = replace(description, modified=max(description.modified, int(time.time()), at_least))
    return replace(put, revision=replace(put.revision, data=description.data()))


async def expect_no_later_date(stores: Stores, put: Revision) -> None:
    if (date := date_of(await stores.newest(put.key))) > date_of(put):
        raise Outdated(date)
