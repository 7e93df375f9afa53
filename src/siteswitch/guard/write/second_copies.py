"""A primary that has dropped its replica has the only copy of a bare put's row, and may lose its disk.

So such a put is acknowledged only once the standby has the row. If the standby is out, or already trails by more than
the put would wait, no copy could come in time. The put is then acknowledged as it is, unless `at_risk_seconds` is set.
"""

from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from siteswitch.guard.errors import OutcomeUnknown
from siteswitch.guard.lease import Lease
from siteswitch.guard.write.exposure import Exposure
from siteswitch.protocol.versions import Version
from siteswitch.runtime.batcher import Batcher
from siteswitch.site import Site
from siteswitch.stores.base import StoreError

_PATIENCE_S = 5.0


async def _are_alone(ask: Callable[[], Awaitable[bool]], askers: list[None]) -> list[bool]:
    with suppress(StoreError):
        return [await ask()] * len(askers)
    return [True] * len(askers)


class SecondCopies:
    def __init__(self, site: Site, lease: Lease) -> None:
        self._site, self._lease, self._lag = site, lease, Exposure(site, lease.holder, _PATIENCE_S)
        self._alone = {
            cell.index: Batcher(site.tasks, partial(_are_alone, ask), at_once=1)
            for cell in site.stores.cells
            if (ask := getattr(cell.rows, "has_dropped_its_replica", None))
        }

    async def await_one(self, cell: int, version: Version) -> None:
        """Call it once the put has committed. The replica can have been dropped while that commit waited for it."""
        if cell not in self._alone or not await self._alone[cell].submit(None):
            return
        await self._lag.look("rows")
        is_copied = partial(self._is_at_the_standby, version)
        if self._lag.may_be_bare("rows") and not await self._lease.changed.until(is_copied, _PATIENCE_S):
            raise OutcomeUnknown("The write was committed, but neither a replica nor the other site has it yet.")

    def _is_at_the_standby(self, version: Version) -> bool:
        state = self._lease.holder.state
        return bool(state and state.sites[self._site.peer_name].marks.get("rows", 0) >= version)
