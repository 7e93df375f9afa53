"""Adopted rows that are copied one by one, and so without the rest of their transactions.

Such a row may go only into a database that has been made to owe its transaction. A restore undoes that, and its marks
need not show it. So each copy names the life in which its work began, and any other life refuses it.
"""

import asyncio
from collections.abc import Awaitable, Sequence
from dataclasses import replace
from typing import Any, cast

from siteswitch.protocol.keys import Revision
from siteswitch.protocol.transactions import is_row
from siteswitch.runtime.tasks import first_to_end
from siteswitch.stores.base import Rows, StoreError
from siteswitch.stores.carrying import Carrying
from siteswitch.stores.cell import Cell


class Restarted(StoreError):
    """The database may lack transactions that it was given, so the work must begin again from its stored mark."""

    def __init__(self) -> None:
        super().__init__("the database has restarted, and may have lost earlier transactions")


class OneLife:
    """Stands for a cell's rows."""

    def __init__(self, cell: Cell, life: str) -> None:
        self._rows, self._life, self._ended = cell.rows, life, asyncio.Event()
        self.cell = replace(cell, rows=cast(Rows, self), unlimited=None)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._rows, name)

    async def copy_in(self, revisions: Sequence[Revision]) -> None:
        if not any(is_row(revision.key) for revision in revisions):
            await self._rows.copy_in(revisions)
        elif not await cast(Carrying, self._rows).copy_in_life(revisions, self._life):
            self._ended.set()
            raise Restarted

    async def bound(self, work: Awaitable[object]) -> None:
        """For work that retries whatever fails. Raises `Restarted` once a copy has been refused."""
        await first_to_end([work, self._ended.wait()])
        if self._ended.is_set():
            raise Restarted
