"""A transaction that this site missed may have replaced a file. The new bytes must not be served without its rows."""

import asyncio

from siteswitch.protocol.cases import newest_by_key
from siteswitch.protocol.file_notes import changed_files
from siteswitch.protocol.keys import Key, Revision
from siteswitch.protocol.transactions import is_row
from siteswitch.protocol.versions import Version
from siteswitch.protocol.voids import is_void
from siteswitch.runtime.batcher import batches
from siteswitch.site.losses import pages_of_losses
from siteswitch.site.missed_files import is_named_by_an_unsettled_row
from siteswitch.stores.sharded import Stores

_PAGE = 500

_Spans = dict[Key, list[tuple[Version, Version]]]
"""By file, from each such transaction to the end of its void range."""


class NotedFiles:
    """For one pass of a repair. It reads the missed rows once, when it is first asked."""

    def __init__(self, here: Stores, everywhere: list[Stores]) -> None:
        self._here, self._everywhere, self._reading = here, everywhere, asyncio.Lock()
        self._spans: _Spans | None = None
        self._voids_with_rows: set[tuple[Version, Version]] = set()

    async def lacks_its_row(self, put: Revision) -> bool:
        """Whether these bytes came with or after a missed transaction whose row has not been restored."""
        if not put.body or len(self._here.cells) > 1:  # Adopted tables need a single shard.
            return False
        async with self._reading:
            if self._spans is None:
                self._spans = await self._read()
        if any(row < put.version < end for row, end in self._spans.get(put.key, ())):
            return True
        return await self._reuses_a_name(put) and await is_named_by_an_unsettled_row(self._here, put.key)

    async def _reuses_a_name(self, put: Revision) -> bool:
        """Whether it follows a missed delete, whose note may have been erased."""
        voids = sorted(self._voids_with_rows)
        for stores in self._everywhere if is_void(voids, put.version) else ():
            deletes = [head.last_delete for head in (await stores.heads([put.key])).values()]
            losses = await stores.rows[0].losses_above([(put.key, 0)])
            deletes += [loss.intent.version for loss in losses if loss.intent.deleted]
            if any(delete < put.version and is_void(voids, delete) for delete in deletes):
                return True
        return False

    async def _read(self) -> _Spans:
        spans: _Spans = {}
        for start, end in await self._here.rows[0].voids():
            for keys in batches(await self._missed_rows(end), _PAGE):
                self._voids_with_rows.add((start, end))
                lines = [line for line in await self._here.findings_of(keys) if line.is_loss and line.version < end]
                last = newest_by_key(lines)  # It stands for the row's earlier writes.
                restored = {line.key for line in lines if line.state == "restored" and line.version == last[line.key]}
                for stores in self._everywhere:
                    for row in await stores.stranded([key for key in keys if key not in restored]):
                        for file in changed_files(row.data):
                            spans.setdefault(file, []).append((row.version, end))
        return spans

    async def _missed_rows(self, below: Version) -> list[Key]:
        keys: set[Key] = set()
        for stores in self._everywhere:
            async for page in pages_of_losses(stores.rows[0], _PAGE, below=below, unreleased=True):
                keys.update(loss.intent.key for loss in page if is_row(loss.intent.key))
        return sorted(keys)
