"""Waiting for the other site to catch up."""

import asyncio
import contextlib
from collections.abc import Callable, Iterable

from siteswitch.network.calls import Unreachable
from siteswitch.operations.run import Run, counted
from siteswitch.protocol.cases import CHECK, REPAIR, SAVE
from siteswitch.protocol.journal import LANES, Lane, whole_through
from siteswitch.protocol.messages.auditors import Troubles
from siteswitch.protocol.versions import Version, sequence_of
from siteswitch.replication import watch
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.retry import persist
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.stores.base import StoreError
from siteswitch.stores.sharded import Stores

UNREACHABLE_S = 15.0
_DURABLE: tuple[Lane, ...] = ("tombstones", "rows", "content", "blobs")
_NO_HEADWAY_S = 10.0
_PATIENT_S = 180.0


async def usable_peer(run: Run, standings: tuple[str, ...] = ("member",)) -> Stores | None:
    """The other site's stores, if it has rejoined and answers. Its findings are then known here too."""
    site = run.site
    if (await run.state()).sites[site.peer_name].standing in standings and run.colleagues.reachable(site.peer_name):
        with contextlib.suppress(*FAULTS):
            await persist(run.colleagues.exchange, UNREACHABLE_S)  # Its controller may only be restarting.
            # It must have set aside every write that is known lost, or one would be taken for never committed.
            await await_peer(run, site.journal.tip.last, lanes=("tombstones",))
            await together(watch.admitted(site, cell) for cell in site.peer.cells)
            return site.peer
    return None


async def await_peer(run: Run, version: Version, lanes: tuple[Lane, ...] = _DURABLE, *, patient: bool = False) -> None:
    """`await_marks` as an operation's step: it shows its progress, and gives up on a site that has gone silent."""
    site, first, heard_at = run.site, None, clock.now()

    def show(done: int, total: int) -> None:
        """These are the journal's records. Under some steps' names they would pass for a count of keys."""
        if run.operation.steps[-1].name not in (CHECK, SAVE, REPAIR):
            run.advance(done, total)

    def meanwhile(behind: dict[Lane, Version]) -> None:
        nonlocal first, heard_at
        if run.colleagues.reachable(site.peer_name):
            heard_at = clock.now()
        if clock.now() - heard_at > UNREACHABLE_S:
            raise Unreachable(_not_catching_up(site, behind))
        reached = sequence_of(min(behind.values()))
        first = min(first or reached, reached)
        show(reached - first, sequence_of(version) - first)

    patience_s = _PATIENT_S if patient else _NO_HEADWAY_S
    await await_marks(site, version, patience_s, lanes, through_copy=patient, meanwhile=meanwhile)
    if first is not None:
        show(sequence_of(version) - first, sequence_of(version) - first)


async def await_marks(
    site: Site,
    version: Version,
    patience_s: float,
    lanes: tuple[Lane, ...] = _DURABLE,
    *,
    through_copy: bool = False,
    meanwhile: Callable[[dict[Lane, Version]], None] = lambda behind: None,
) -> None:
    """Until the other site has verified every write up to that version. Raises `Unreachable` once it has made no
    headway for so long. A full copy counts as headway only with `through_copy`."""
    journal, seen, moved_at = site.journal, None, clock.now()
    while behind := await _behind(site, version, lanes):
        if behind != seen or (through_copy and _copying(site)):
            seen, moved_at = behind, clock.now()
        if clock.now() - moved_at > patience_s:
            why = await why_stuck(site, site.peer_name)
            raise Unreachable(f"{_not_catching_up(site, behind)}{why and f' ({why})'}")
        meanwhile(behind)
        if journal.state.writer != site.name:
            raise Unreachable("the writer has changed")
        if journal.tip.last >= version and journal.state.sites[site.peer_name].standing in ("fenced", "abandoned"):
            raise Unreachable(f"{site.peer_name} has been fenced again")
        await asyncio.sleep(0.1)


def _not_catching_up(site: Site, lanes: Iterable[Lane]) -> str:
    return f"{site.peer_name} is not catching up on {' and '.join(lanes)}"


async def why_stuck(site: Site, name: str) -> str:
    """What that site's auditors say of their lanes that stand still, if any does."""
    told = await site.journal.ask(Troubles(), 1.0, nodes=list(site.config.places[name].auditors))
    if not told:
        return "none of its auditors answers"
    # The later lanes may only be waiting for the earlier.
    troubles = sorted((trouble for part in told.values() for trouble in part), key=lambda t: LANES.index(t.lane))
    first, *others = [trouble.why for trouble in troubles] or [""]
    return first + (f" (and {counted(len(others), 'more lane')})" if others else "")


async def _behind(site: Site, version: Version, lanes: tuple[Lane, ...]) -> dict[Lane, Version]:
    published = site.journal.state.sites[site.peer_name].marks
    marks = {lane: published.get(lane, 0) for lane in lanes}
    if min(marks.values()) >= version:
        # A store that came back empty may not have been noticed yet.
        for name in (name for name in site.peer.bodies if name in lanes):
            try:
                marks[name] = min(await together(watch.stored_mark(cell, name) for cell in site.peer.cells))
            except StoreError:
                marks[name] = 0
    return {lane: mark for lane, mark in marks.items() if mark < version}


def _copying(site: Site) -> bool:
    """A full copy moves no watermark until it is done."""
    tip, peer = site.journal.tip, site.journal.state.sites[site.peer_name]
    return tip.elapsed_ms - peer.reported_ms < 2000 and whole_through(peer.marks) < tip.start
