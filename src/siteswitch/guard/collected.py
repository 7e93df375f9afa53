"""A site that takes over without having rejoined may have collected the revision beneath a write that it has undone.

The key then looks absent, and only the other site can say whether it is. So it is unavailable until that site rejoins.
"""

from siteswitch.guard.errors import Missing
from siteswitch.protocol.keys import Key
from siteswitch.protocol.versions import Version
from siteswitch.stores.base import Rows
from siteswitch.stores.losses import pages_of_losses

_PAGE = 5_000
_ONLY_THE_PEER = "Only the other site can say whether {} has an earlier revision, and it has not rejoined."


async def expect_absent(rows: Rows, key: Key, tombstone: Version) -> None:
    """For a key that has no live head here. `tombstone` is 0 if it has no head at all."""
    if await rows.losses_above([(key, tombstone)]):
        raise Missing(_ONLY_THE_PEER.format("the key"))


async def expect_all_listed(rows: Rows, kind: str) -> None:
    async for page in pages_of_losses(rows, _PAGE):
        newest = {loss.intent.key: loss.intent.version for loss in page if loss.intent.key[0] == kind}
        _, heads = await rows.heads(list(newest))
        if any(key not in heads or (heads[key].deleted and heads[key].version < lost) for key, lost in newest.items()):
            raise Missing(_ONLY_THE_PEER.format(f"a key of kind {kind}"))
