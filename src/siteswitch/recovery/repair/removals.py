"""A key that a give-up leaves with nothing gets a tombstone, if it may have had a revision that is now collected.

A backup may still hold that revision, and only a tombstone keeps it from coming back.
"""

import contextlib

from siteswitch.guard.errors import ConditionFailed
from siteswitch.protocol.cases import Finding, newest_by_key
from siteswitch.protocol.findings import UNSETTLED
from siteswitch.protocol.keys import Key, Revision, Write
from siteswitch.protocol.requests import giving_up
from siteswitch.protocol.transactions import is_row
from siteswitch.recovery.repair.means import Means, over
from siteswitch.runtime.tasks import each


async def remove_given_up(means: Means, ended: list[Finding]) -> list[Finding]:
    """Returns these findings of lost writes, less those of keys that still lack their tombstone.

    A site that has not been asked may hold the earlier revision, and no tombstone is laid over that.
    """
    stores, collected = means.site.stores, means.site.journal.state.collected
    uncovered = (f for f in ended if f.version < collected.get(stores.shard_index(f.key), 0) and not is_row(f.key))
    if not (means.peer and (gone := newest_by_key(f for f in uncovered if f.state == "given_up"))):
        return ended
    ours = {finding.identity for finding in ended}
    spared = {f.key for f in await stores.findings_of(list(gone)) if f.state in UNSETTLED and f.identity not in ours}
    spared |= {finding.key for finding in ended if finding.state == "conflict"}
    heads, failed = await stores.heads(gone), set[Key]()
    for head in (*heads.values(), *(await means.peer.heads(gone)).values()):
        if not head.deleted or head.version > gone[head.key]:
            spared.add(head.key)

    async def remove(key: Key) -> None:
        request = giving_up(gone[key])
        tombstone = Write(Revision(key, 0, deleted=True, data=request), request=request)
        with contextlib.suppress(ConditionFailed):  # A client has written it meanwhile.
            if not await means.write(await over(stores, heads.get(key), tombstone), None):
                failed.add(key)

    await each([key for key in gone if key not in spared], remove, at_once=64)
    return [finding for finding in ended if finding.key not in failed]
