"""A site that undoes a lost write may have collected the revision beneath it. The key then only looks absent.

If the other site has that revision, the key is unavailable until a rejoin has brought it back. If neither may have it,
a backup can also show one that is older still, and the key is unavailable until its lost write has been repaired.
"""

from collections.abc import Sequence

from siteswitch.guard.errors import Missing
from siteswitch.protocol.journal import Intent
from siteswitch.protocol.keys import Head, Key, no_head
from siteswitch.protocol.leases import Holder
from siteswitch.site.losses import pages_of_losses
from siteswitch.stores.base import Rows
from siteswitch.stores.sharded import Stores

_PAGE = 5_000
_ONLY_THE_PEER = "Only the other site can say whether {} has an earlier revision, and it has not rejoined."
_ONLY_THE_REPAIR = "A lost write of {} has not been repaired yet, and its earlier revision may be gone."


async def expect_known(stores: Stores, holder: Holder, head: Head) -> None:
    for why in (await in_doubt(stores, holder, stores.shard_index(head.key), [head])).values():
        raise Missing(why.format("the key"))


async def expect_all_listed(stores: Stores, holder: Holder, shard: int, kind: str) -> None:
    async for page in pages_of_losses(stores.rows[shard], _PAGE):
        keys = list({loss.intent.key: None for loss in page if loss.intent.key[0] == kind})
        _, heads = await stores.rows[shard].heads(keys)
        for why in (await in_doubt(stores, holder, shard, [heads.get(key) or no_head(key) for key in keys])).values():
            raise Missing(why.format(f"a key of kind {kind}"))


async def in_doubt(stores: Stores, holder: Holder, shard: int, heads: Sequence[Head]) -> dict[Key, str]:
    """The keys of those of a shard's heads that may not be believed, each with the reason."""
    rows, below = stores.rows[shard], holder.lacks_below.get(shard, 0)
    absent = {head.key for head in heads if head.deleted and holder.awaits_revisions}
    if not (asked := [(head.key, head.version) for head in heads if head.key in absent or head.version < below]):
        return {}
    lost = [loss.intent for loss in await rows.losses_above(asked)]
    uncovered = {intent.key for intent in lost if intent.version < below}
    puts = [intent for intent in lost if intent.key in uncovered and not intent.deleted]
    doubts = dict.fromkeys(await _unrepaired(rows, puts) if puts else (), _ONLY_THE_REPAIR)
    return doubts | {intent.key: _ONLY_THE_PEER for intent in lost if intent.key in absent}


async def _unrepaired(rows: Rows, lost: list[Intent]) -> list[Key]:
    """A key whose newest lost put was restored counts too, since its head was read before the replay was here."""
    ends = {end.version: end.state for end in await rows.ends([put.version for put in lost])}
    newest = {put.key: put.version for put in lost}
    return [put.key for put in lost if put.version not in ends or ends.get(newest[put.key]) == "restored"]
