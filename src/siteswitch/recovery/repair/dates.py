"""A repair that puts a file's older bytes over newer ones dates them anew, or S3's clients would keep theirs."""

import time

from msgspec.structs import replace

from siteswitch.protocol.keys import Revision
from siteswitch.protocol.objects import date_of, recorded
from siteswitch.protocol.originals import original_of
from siteswitch.stores.sharded import Stores


async def dated_anew(stores: Stores, revision: Revision) -> Revision:
    if not revision.body or not (dated := original_of(revision.data) or recorded(revision.data, revision.body.digest)):
        return revision
    replaced = date_of(await stores.newest(revision.key))
    return replace(revision, data=replace(dated, modified=max(int(time.time()), replaced + 1)).data())
