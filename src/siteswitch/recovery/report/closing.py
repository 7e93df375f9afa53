"""A report takes the watermarks' word for older writes. Before it ends, the stores themselves must bear that out."""

from collections.abc import Sequence

from siteswitch.config import BodyStore
from siteswitch.protocol.journal import PendingFailover
from siteswitch.protocol.trust import Record
from siteswitch.protocol.versions import Version
from siteswitch.replication import watch
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.retry import persist
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.stores.base import StoreError
from siteswitch.stores.cell import Cell

_ASK_S = 5.0


async def close_window(
    site: Site, failover: PendingFailover, began_in: Sequence[Record], deadline: float
) -> tuple[Version | None, str]:
    """Raise the body stores' marks past the window, so that from here on the findings stand for what is missing.

    If a store may have gone back, it returns the version from which the report must be made again. Otherwise it
    returns what the report cannot know, if anything.
    """
    closing = await together(
        _close(site, failover, cell, store, record.incarnation(store), deadline)
        for cell, record in zip(site.stores.cells, began_in, strict=True)
        for store in cell.bodies
    )
    again = [since for since, _ in closing if since is not None]
    if again and clock.now() < deadline:
        return min(again), ""
    return None, next((doubt for _, doubt in closing if doubt), "")


async def _close(
    site: Site, failover: PendingFailover, cell: Cell, store: BodyStore, incarnation: str, deadline: float
) -> tuple[Version | None, str]:
    async def attempt() -> tuple[Version | None, str]:
        trusted, start = await _trusted_through(site, cell, store), site.journal.tip.start
        gone_back = f"{site.name}'s store for {store} has gone backwards, and may lack older writes too"
        if trusted < failover.since:
            return max(trusted, start) if start < failover.since else None, gone_back
        if failover.since < site.journal.state.sites[site.name].required.get(store, 0):
            return None, ""  # It lacks more than these findings say, and is to be checked in full.
        if await watch.vouch(cell, store, incarnation, failover.since, failover.opened):
            return None, ""
        return failover.since, gone_back

    try:
        return await persist(attempt, deadline - clock.now())
    except FAULTS:
        return None, f"{site.name}'s store for {store} did not answer, and may lack older writes too"


async def _trusted_through(site: Site, cell: Cell, store: BodyStore) -> Version:
    if (through := (await watch.look(site, cell, _ASK_S))[store].through) is None:
        raise StoreError(f"the store for {store} is silent")
    return through
