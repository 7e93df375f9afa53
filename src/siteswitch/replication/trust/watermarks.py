"""How far one cell of the other site has got.

Its own auditor looks at its stores. Looking from here would take several round trips, over connections that wait
behind the very copies in question. That is done only if no auditor answers.
"""

import asyncio
import contextlib
from collections.abc import Collection, Mapping

from siteswitch.config import BodyStore
from siteswitch.network.calls import StoreFailed, Unreachable
from siteswitch.protocol.journal import Lane
from siteswitch.protocol.messages.transfers import AwaitMarks
from siteswitch.protocol.versions import Version
from siteswitch.replication.trust import body_stores, watch
from siteswitch.replication.trust.beacons import stored_mark
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.site.auditors import ask_auditor
from siteswitch.stores.cell import Cell

UNREACHABLE_S = 15.0
"""How long an operation waits for the other site to answer."""
NO_HEADWAY_S = 10.0
_WAIT_S = 0.5
_POLL_S = 0.03
_ANSWER_S = 6.0


async def marks_at(
    site: Site, cell: Cell, call: AwaitMarks, watches: Mapping[BodyStore, body_stores.BodyWatch] | None = None
) -> dict[Lane, Version]:
    """It answers once the marks have reached the version, or after a moment. The cell may be of either site."""
    deadline = clock.now() + _WAIT_S
    while True:
        record = await watch.admitted(site, cell)
        marks = {lane: min(record.marks[lane]) for lane in call.lanes}
        # A store that came back empty may not have been noticed yet, so only its own copy of the mark counts.
        if stores := [store for store in cell.bodies if marks.get(store, -1) >= call.version]:
            marks.update(zip(stores, await together(stored_mark(cell, store) for store in stores), strict=True))
        for store in stores:
            if watches and marks[store] < call.version:
                watches[store].hurry()
        if min(marks.values()) >= call.version or clock.now() > deadline:
            return marks
        await asyncio.sleep(_POLL_S)


async def peer_marks(site: Site, cell: int, lanes: Collection[Lane], version: Version) -> dict[Lane, Version]:
    """Raises if one of its stores does not answer."""
    call = AwaitMarks(cell, tuple(lanes), version)
    async with asyncio.timeout(NO_HEADWAY_S):
        try:
            return await ask_auditor(site, site.peer_name, cell, call, _ANSWER_S)
        except StoreFailed:
            raise
        except Unreachable:
            return await marks_at(site, site.peer.cells[cell], call)


async def has_set_aside(site: Site, cell: int, version: Version) -> bool:
    """Whether it has applied every delete and loss up to that version. False once it makes no headway."""
    seen, moved_at = None, clock.now()
    while clock.now() - moved_at < NO_HEADWAY_S:
        with contextlib.suppress(*FAULTS):
            if (mark := (await peer_marks(site, cell, ["tombstones"], version))["tombstones"]) >= version:
                return True
            if mark != seen:
                seen, moved_at = mark, clock.now()
        await asyncio.sleep(_POLL_S)
    return False
