"""Whether the records show links to be met, for a process that holds too many rows to read all that they list."""

from collections.abc import Sequence
from functools import partial

from siteswitch.guard.read.freshness import Freshness
from siteswitch.guard.read.loading import Loader
from siteswitch.protocol.keys import Head, Link
from siteswitch.protocol.leases import Holder
from siteswitch.protocol.versions import Version
from siteswitch.site.links import judge_links
from siteswitch.stores.sharded import Stores


class RecordedLinks:
    def __init__(self, stores: Stores, holder: Holder, freshness: Freshness, loader: Loader) -> None:
        self._stores, self._holder, self._freshness, self._loader = stores, holder, freshness, loader

    async def are_met(self, links: list[Link]) -> list[bool]:
        """They are of one shard. Whatever is unusual is False, and is left to a read of its own."""
        read = partial(self._freshness.read_all, with_data=False)
        verdicts = await judge_links(self._stores, links, self._off_record, read=read)
        return [verdicts[link].is_met and self._holder.judge(link.key, link.version) == "live" for link in links]

    async def _off_record(self, heads: Sequence[Head]) -> set[Version]:
        recorded = await self._loader.on_record(self._stores.cell(heads[0].key), list(heads))
        is_doubted = self._freshness.doubts.is_open
        return {head.version for head, yes in zip(heads, recorded, strict=True) if not yes or is_doubted(head.key)}
