"""The check that follows a read of adopted tables. A commit shows in the database before its outcome is safe."""

from collections.abc import Sequence
from functools import partial

from siteswitch.guard.errors import Unavailable, asking_the_database
from siteswitch.guard.lease import Lease
from siteswitch.guard.write.writes import FENCED_S
from siteswitch.network.calls import Unreachable
from siteswitch.protocol.messages.scribes import AwaitEarlier
from siteswitch.protocol.versions import Version, epoch_of
from siteswitch.runtime.batcher import Batcher
from siteswitch.runtime.retry import persist
from siteswitch.site import Site

_CALL_S, _PATIENCE_S = 2.5, 15.0
_UNSAFE = "The read may have seen a commit that a failover can undo. Run it again."


class Seen:
    def __init__(self, site: Site, lease: Lease) -> None:
        self._site, self._lease, self._holder = site, lease, lease.holder
        self._looks = Batcher(site.tasks, self._look, at_once=2)

    async def await_safe(self) -> None:
        """Return once no failover can undo a commit that this site's database showed before the call."""
        if not await self._lease.changed.until(lambda: self._holder.state, FENCED_S):
            raise Unavailable("This process has not heard from the keepers yet.")
        with asking_the_database():
            newest = await self._looks.submit(None)
        try:
            await persist(partial(self._confirm, newest), _PATIENCE_S)
        except Unreachable as error:
            raise Unavailable(_UNSAFE) from error

    async def _look(self, askers: list[None]) -> Sequence[Version]:
        tables = self._site.stores.tables()
        return [await tables.newest_above(self._holder.settled) if tables else 0] * len(askers)

    async def _confirm(self, newest: Version) -> None:
        site, state = self._site, self._holder.state
        assert state
        if state.sites[site.name].standing != "member":  # It has yet to undo what the failover left out.
            raise Unavailable(_UNSAFE)
        # Only the writer has commits that are not safe. This site may have become that, and the process not have heard.
        if newest <= self._holder.settled or (state.writer != site.name and epoch_of(newest) <= state.epoch):
            return
        if self._holder.serves_until and not self._lease.valid:
            await self._lease.regain()
        reply = await site.network.call(state.scribe, AwaitEarlier(site.name, seen=newest), _CALL_S)
        if reply is None:
            raise Unreachable("no scribe has confirmed the commits")
        if not reply:
            raise Unavailable(_UNSAFE)
