"""A failover applies a placed transaction, so one that was rolled back is refused only once the journal agrees."""

import asyncio
import contextlib
from dataclasses import dataclass
from functools import partial

from siteswitch.guard.lease import Lease
from siteswitch.journal.client import Collected
from siteswitch.network.calls import Unreachable
from siteswitch.protocol.journal import Fate, Placement
from siteswitch.protocol.messages.keepers import Read
from siteswitch.protocol.messages.scribes import Withdraw
from siteswitch.protocol.versions import Version
from siteswitch.runtime.retry import persist
from siteswitch.site import Site

_PATIENCE_S, _CALL_S, _READ_S = 6.0, 4.5, 0.5


@dataclass
class Tries:
    """What the journal may hold of one transaction. Each try has an intent of its own."""

    version: Version = 0
    """Of the present try."""
    since: Version = 0
    """A safe entry from before the first."""
    backend: str = ""
    """Set once any may have taken a place."""
    unheard: bool = False
    """A call got no answer, and may yet arrive."""
    ended: bool = False
    """The database has confirmed its rollback, so no scribe will place it any more."""

    def note(self, placement: Placement | None, *, heard: bool) -> None:
        if placement:
            self.backend, self.unheard = placement.backend, self.unheard or not heard


async def withdraw(site: Site, lease: Lease, tries: Tries) -> bool:
    """Whether no recovery has applied any of the tries, and none ever will."""
    with contextlib.suppress(Unreachable, Collected, TimeoutError):
        async with asyncio.timeout(_PATIENCE_S):
            through = await persist(partial(_ask_scribe, site, lease, tries.backend), _PATIENCE_S)
            if through and (tries.ended or not tries.unheard):
                return await persist(partial(_are_refused, site, tries, through), _PATIENCE_S)
    return False


async def _ask_scribe(site: Site, lease: Lease, backend: str) -> Version:
    """An entry after which the backend takes no place. 0 if a site may lack its refusal."""
    state = lease.holder.state
    assert state
    if state.writer != site.name:  # The other site has built on all that this one's scribes made safe.
        return state.opened
    if (entry := await site.network.call(state.scribe, Withdraw(site.name, backend), _CALL_S)) is None:
        raise Unreachable("no scribe is in office")
    return entry


async def _are_refused(site: Site, tries: Tries, through: Version) -> bool:
    """Only the journal knows whether a restart or a failover came before the refusal."""
    after, undecided = tries.since, set[Version]()
    while after < through or undecided:
        for entry in (await site.journal.read(Read(after, wait_s=_READ_S))).entries:
            if entry.afresh or (entry.state and any(below > tries.since for _, below in entry.state.voids)):
                return False  # Another history may have placed it.
            records, after = entry.records(), entry.version
            undecided.update(version for version, one in records.placed.items() if one.backend == tries.backend)
            for version, fate in records.fates:
                if version in undecided and fate != Fate.REFUSED:
                    return False
                undecided.discard(version)
    return True
