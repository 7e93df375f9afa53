"""Lists the losses that have no finding, and drops the stranded writes that are known to have ended."""

import contextlib
from collections.abc import Awaitable, Callable, Sequence
from functools import partial

from siteswitch.protocol.cases import LOST
from siteswitch.protocol.findings import End
from siteswitch.protocol.journal import Loss, State
from siteswitch.protocol.lost_writes import dossiers
from siteswitch.protocol.transactions import is_row
from siteswitch.recovery.losses.accounts import expect_whole, list_losses, recall_failover
from siteswitch.recovery.losses.safekeeping import Safekeeper
from siteswitch.recovery.repair.deleted import DeletedLosses
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.tasks import regardless
from siteswitch.site import Site
from siteswitch.site.losses import pages_of_losses
from siteswitch.site.snapshot import Snapshot
from siteswitch.stores.base import Rows
from siteswitch.stores.cell import Cell

_PAGE = 5_000
_UNPROMPTED_S = 300.0
"""For a loss that reaches the other site after its finding has ended."""


class Releaser:
    """A conflict's stranded write may wait for months, so losses are read only once a finding or a site changes."""

    def __init__(self, site: Site, exchange: Callable[[], Awaitable[None]]) -> None:
        self._site, self._exchange = site, exchange
        self._done_for: object = None
        self._done_at = 0.0
        self._safekeeper = Safekeeper(site)
        self._deleted = [DeletedLosses(site, cell) for cell in site.stores.cells]

    async def release(self) -> None:
        site, state = self._site, self._site.journal.state
        if state.writer == site.name and not state.failover:
            await regardless([self._if_due(state), self._safekeeper.look()])

    async def _if_due(self, state: State) -> None:
        site = self._site
        await recall_failover(site)
        sites = [(one.standing, one.rolled_back) for one in state.sites.values()]
        now = state.operation, sites, (counts := await site.stores.casebook.counts())
        if (now != self._done_for or clock.now() - self._done_at > _UNPROMPTED_S) and await self._go_through(state):
            self._done_for, self._done_at = now, clock.now()
        if state.sites[site.peer_name].standing == "member" and any(counts.get((name, "open")) for name in LOST):
            await regardless(losses.look() for losses in self._deleted)

    async def _go_through(self, state: State) -> bool:
        """Returns whether it went through them all."""
        site, standing, heard = self._site, state.sites[self._site.peer_name].standing, False
        if standing == "member":
            with contextlib.suppress(*FAULTS):
                await self._exchange()
                heard = True

        async def list_in(cell: Cell) -> None:
            await expect_whole(site, cell)
            for rows in [cell.rows, site.peer.rows[cell.index]] if heard else [cell.rows]:
                await list_losses(site, cell, rows, with_peer=heard)

        await regardless(map(list_in, site.stores.cells))
        if not heard and standing != "abandoned":
            return standing != "member"
        for cell in site.stores.cells:
            kept = [cell, site.peer.cells[cell.index]] if heard else [cell]
            for rows in (one.rows for one in kept):
                async for losses in pages_of_losses(rows, _PAGE, unreleased=True):
                    if await _ends(site, kept, rows, losses) and not await self._release(state, kept, rows, losses):
                        return False
        return True

    async def _release(self, state: State, kept: Sequence[Cell], rows: Rows, losses: list[Loss]) -> bool:
        """Below a watermark a write is whole or has an open finding. So the findings are read after the wait for the
        watermarks, and count only if no database has restarted meanwhile."""
        site = self._site
        snapshot = await Snapshot.take(partial(expect_whole, site, cell) for cell in kept)
        ends = set(await _ends(site, kept, rows, losses))
        if not await _all_verified(site):
            return False
        if len(kept) > 1:
            await self._exchange()
        ends &= set(await _ends(site, kept, rows, losses))
        unmoved = site.journal.state.operation == state.operation
        if not unmoved or not await snapshot.holds():
            return False
        await rows.release(sorted(ends))
        return True


async def _ends(site: Site, kept: Sequence[Cell], rows: Rows, losses: list[Loss]) -> list[End]:
    """By their own findings, or else by the other site's record."""
    keys = list({loss.intent.key: None for loss in losses})
    known = dossiers(await site.stores.findings_of(keys))
    free = [loss.intent for loss in losses if not known[loss.intent.key].needs(loss.intent.version)]
    ends = {i.version: end for i in free if (end := known[i.key].end_of(i.version))}
    for cell in kept:
        if cell.rows is not rows:
            ends |= {
                end.version: end for end in await cell.rows.ends([i.version for i in free if i.version not in ends])
            }
    # A replay may have been lost in its turn, and have no finding yet.
    replayed = [i for i in free if i.version in ends and ends[i.version].state == "restored" and not is_row(i.key)]
    heads = await site.stores.heads(intent.key for intent in replayed)
    undone = {i.version for i in replayed if i.key not in heads or heads[i.key].version < i.version}
    return [end for version, end in ends.items() if version not in undone]


async def _all_verified(site: Site) -> bool:
    journal = site.journal
    await journal.survey()
    now = journal.tip.last
    return await journal.changed.until(lambda: journal.state.verified_everywhere() >= now, 10)
