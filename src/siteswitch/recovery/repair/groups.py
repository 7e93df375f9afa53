"""Which lost rows of adopted tables stand or fall together: those of one transaction, and of all that share a row.

The shared row may have been deleted since, and so may every row of a transaction. Such a row has no finding and no
stranded write. Its loss still names its transaction.
"""

from collections.abc import Collection
from itertools import chain

from siteswitch.protocol.journal import Intent
from siteswitch.protocol.keys import Key
from siteswitch.protocol.transactions import connected, transaction_of
from siteswitch.protocol.versions import Version
from siteswitch.recovery.repair.means import Means
from siteswitch.stores.losses import pages_of_losses
from siteswitch.stores.sharded import Stores

_PAGE = 10_000


async def unreleased_losses(stores: Stores, keys: set[Key]) -> list[Intent]:
    pages = pages_of_losses(stores.rows[0], _PAGE, unreleased=True)
    return [loss.intent async for page in pages for loss in page if loss.intent.key in keys]


async def group_rows(means: Means, keys: set[Key], lost: list[Intent], stranded: Collection[Intent]) -> list[set[Key]]:
    """`lost` and `stranded` are these keys' writes. Only the second are known here if their site wrote alone."""
    here = means.site.stores
    writes = [*lost, *stranded]
    writes += await _deleted_among(here, {intent.version for intent in writes})
    spans = {range(first := transaction_of(intent), first + intent.parts) for intent in writes if intent.parts > 1}
    key_at = {intent.version: intent.key for intent in writes}
    for rows in (stores.rows[0] for stores in means.everywhere):
        key_at |= {loss.intent.version: loss.intent.key for loss in await rows.lost(_unnamed(spans, key_at))}
        key_at |= {revision.version: revision.key for revision in await rows.revisions(_unnamed(spans, key_at))}
    changed = [[key_at[version] for version in span if version in key_at] for span in spans]
    if swept := set(_unnamed(spans, key_at)):
        # A later delete of its row has removed each of these revisions, so it may be of any row that has had one.
        earliest, heads = min(swept), await here.heads(set(key_at.values()))
        holed = (rows for span, rows in zip(spans, changed, strict=True) if not swept.isdisjoint(span))
        changed.append([*chain(*holed), *(key for key, head in heads.items() if head.last_delete > earliest)])
    return [group & keys for group in connected([*([key] for key in keys), *changed]) if group & keys]


def _unnamed(spans: set[range], key_at: dict[Version, Key]) -> list[Version]:
    return [version for version in chain(*spans) if version not in key_at]


async def _deleted_among(stores: Stores, known: set[Version]) -> list[Intent]:
    """The other lost writes from the first of these to the last, if their rows have been deleted since."""
    found: list[Intent] = []
    first, last = min(known, default=0), max(known, default=0)
    async for page in pages_of_losses(stores.rows[0], _PAGE, after=first, below=last):
        others = [loss.intent for loss in page if loss.intent.parts > 1 and loss.intent.version not in known]
        heads = await stores.heads({intent.key for intent in others})
        found += [i for i in others if i.key in heads and heads[i.key].last_delete > i.version]
    return found
