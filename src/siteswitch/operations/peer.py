"""Waiting for the other site to catch up."""

import asyncio
import contextlib
import logging
import math
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator

from siteswitch.network.calls import Unreachable
from siteswitch.operations.colleagues import Partly
from siteswitch.operations.run import Run, counted
from siteswitch.protocol.journal import LANES, Lane, whole_through
from siteswitch.protocol.messages.auditors import Ping, Troubles
from siteswitch.protocol.messages.keepers import Peek
from siteswitch.protocol.operations import CHECK, REPAIR, SAVE
from siteswitch.protocol.versions import Version, sequence_of
from siteswitch.replication.trust.watermarks import UNREACHABLE_S, peer_marks
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.site.auditors import in_turn

log = logging.getLogger(__name__)
_DURABLE: tuple[Lane, ...] = ("tombstones", "rows", "content", "blobs")
_STRAGGLERS_S = 3.0
_PATIENT_S = 180.0


async def usable_cells(run: Run, standings: tuple[str, ...] = ("member",)) -> set[int]:
    """Those for which a repair can ask the other site: it has rejoined, and its findings there are now known here."""
    site, began, usable = run.site, clock.now(), set[int]()
    if site.journal.state.sites[site.peer_name].standing in standings and run.colleagues.reachable(site.peer_name):
        # Its controller may only be restarting.
        while clock.now() - began < (_STRAGGLERS_S if usable else UNREACHABLE_S):
            try:
                await run.colleagues.pull()
            except Partly as partly:
                usable = set(range(len(site.stores.cells))) - partly.cells
            except FAULTS:
                pass
            else:
                return set(range(len(site.stores.cells)))
            await asyncio.sleep(0.05)
    return usable


async def is_silent(site: Site) -> bool:
    """Whether none of the other site's nodes answers, nor any of its stores."""
    place, auditors = site.config.places[site.peer_name], in_turn(site.config, site.peer_name)

    async def answers(call: Awaitable[object]) -> bool:
        with contextlib.suppress(*FAULTS):
            async with asyncio.timeout(_STRAGGLERS_S):
                await call
            return True
        return False

    def calls() -> Iterator[Awaitable[object]]:
        yield from (site.network.call(name, Ping(), _STRAGGLERS_S) for name in (*place.controllers, *auditors))
        yield from (site.network.call(name, Peek(), _STRAGGLERS_S) for name in place.keepers)
        yield from (rows.marks() for rows in site.peer.rows)
        yield from (bodies.beacon() for bodies in site.peer.bodies.values())

    deadline = clock.now() + _STRAGGLERS_S
    while not any(await together(map(answers, calls()))):
        if clock.now() > deadline:
            return True
        await asyncio.sleep(0.3)
    return False


async def await_peer(run: Run, version: Version, cells: Collection[int] | None = None) -> None:
    """`await_marks` as an operation's step: it shows its progress, and gives up on a site that has gone silent."""
    site, first, heard_at, began = run.site, None, clock.now(), clock.now()
    awaited_s: dict[Lane, float] = {}

    def show(done: int, total: int) -> None:
        """These are the journal's records. Under some steps' names they would pass for a count of keys."""
        if run.operation.steps[-1].name not in (CHECK, SAVE, REPAIR):
            run.advance(done, total)

    def meanwhile(behind: dict[Lane, Version]) -> None:
        nonlocal first, heard_at
        awaited_s.update(dict.fromkeys(behind, clock.now() - began))
        if run.colleagues.reachable(site.peer_name):
            heard_at = clock.now()
        if clock.now() - heard_at > UNREACHABLE_S:
            raise Unreachable(_not_catching_up(site, behind))
        if run.operation.steps[-1].name != REPAIR:
            run.wait_for(f"{site.peer_name}'s {' and '.join(behind)}")
        reached = sequence_of(min(behind.values()))
        first = min(first or reached, reached)
        show(reached - first, sequence_of(version) - first)

    await await_marks(site, version, _PATIENT_S, cells=cells, through_copy=True, meanwhile=meanwhile)
    if first is not None:
        log.info("%s caught up on %s", site.peer_name, ", ".join(f"{k} after {s:.1f} s" for k, s in awaited_s.items()))
        run.wait_for("")
        show(sequence_of(version) - first, sequence_of(version) - first)


async def await_marks(
    site: Site,
    version: Version,
    patience_s: float,
    lanes: tuple[Lane, ...] = _DURABLE,
    *,
    cells: Collection[int] | None = None,
    through_copy: bool = False,
    meanwhile: Callable[[dict[Lane, Version]], None] = lambda behind: None,
) -> None:
    """Until the other site has verified every write up to that version. Raises `Unreachable` once it has made no
    headway for so long. A full copy counts as headway only with `through_copy`, and while no part of it is stuck."""
    journal, seen, moved_at, asked_at = site.journal, None, clock.now(), -math.inf
    for cell in site.stores.cells if cells is None else ():  # Being asked makes its auditors hurry.
        site.tasks.spawn(peer_marks(site, cell.index, lanes, version))
    while behind := await _behind(site, version, lanes, cells):
        if behind != seen:
            seen, moved_at = behind, clock.now()
        elif through_copy and _copying(site) and clock.now() - max(asked_at, moved_at) > _STRAGGLERS_S:
            asked_at = clock.now()
            moved_at = moved_at if await why_stuck(site, site.peer_name) else asked_at
        if clock.now() - moved_at > patience_s:
            why = await why_stuck(site, site.peer_name)
            raise Unreachable(f"{_not_catching_up(site, behind)}{why and f' ({why})'}")
        meanwhile(behind)
        if journal.state.writer != site.name:
            raise Unreachable("the writer has changed")
        if journal.tip.last >= version and journal.state.sites[site.peer_name].standing in ("fenced", "abandoned"):
            raise Unreachable(f"{site.peer_name} has been fenced again")
        await asyncio.sleep(0.05)


def _not_catching_up(site: Site, lanes: Iterable[Lane]) -> str:
    return f"{site.peer_name} is not catching up on {' and '.join(lanes)}"


async def why_stuck(site: Site, name: str) -> str:
    """What that site's auditors say of their lanes that stand still, if any does."""
    told = await site.journal.ask(Troubles(), 1.0, nodes=in_turn(site.config, name))
    if not told:
        return "none of its auditors answers"
    # The later lanes may only be waiting for the earlier.
    troubles = sorted((trouble for part in told.values() for trouble in part), key=lambda t: LANES.index(t.lane))
    first, *others = [trouble.why for trouble in troubles] or [""]
    return first + (f" ({counted(len(others), 'other task')} stuck too)" if others else "")


async def _behind(
    site: Site, version: Version, lanes: tuple[Lane, ...], cells: Collection[int] | None
) -> dict[Lane, Version]:
    """For the whole site, the journal must have been told too."""

    async def of_cell(cell: int) -> dict[Lane, Version]:
        with contextlib.suppress(*FAULTS):
            return await peer_marks(site, cell, lanes, version)
        return {}

    def lowest(all_marks: list[dict[Lane, Version]]) -> dict[Lane, Version]:
        marks = {lane: min((one.get(lane, 0) for one in all_marks), default=version) for lane in lanes}
        return {lane: mark for lane, mark in marks.items() if mark < version}

    if cells is None and (behind := lowest([site.journal.state.sites[site.peer_name].marks])):
        return behind
    return lowest(await together(map(of_cell, range(len(site.stores.cells)) if cells is None else cells)))


def _copying(site: Site) -> bool:
    """A full copy moves no watermark until it is done."""
    tip, peer = site.journal.tip, site.journal.state.sites[site.peer_name]
    return tip.elapsed_ms - peer.reported_ms < 2000 and whole_through(peer.marks) < tip.start
