"""A delete of a file that this site missed stands from the rejoin on, but the rows that went with it may not."""

import json

from siteswitch.protocol.findings import UNSETTLED
from siteswitch.protocol.keys import Key
from siteswitch.protocol.transactions import is_row
from siteswitch.stores.sharded import Stores

_PAGE = 500
_BEFORE_THE_ROWS = ("table:", ""), ""


async def is_named_by_an_unsettled_row(stores: Stores, file: Key) -> bool:
    """Whether this site serves a row that has the file's name in it, while a missed write of that row is unsettled.

    It goes by the served rows, since a note is erased with the row that carried it. Adopted tables need a single shard.
    """
    name, after = json.dumps(file[1], ensure_ascii=False)[1:-1].encode(), _BEFORE_THE_ROWS
    while True:
        page = await stores.cells[0].findings.findings(None, UNSETTLED, after=after, limit=_PAGE, each=True)
        heads = await stores.heads({line.key: None for line in page if line.is_loss and is_row(line.key)})
        served = await stores.revisions((key, head.version) for key, head in heads.items() if not head.deleted)
        if any(name in row.data for row in served):
            return True
        if len(page) < _PAGE or not is_row(page[-1].key):
            return False
        after = page[-1].key, page[-1].operation
