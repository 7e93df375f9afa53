"""Rejoin and reconcile, as a controller runs them at the writing site."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace

from siteswitch import clock
from siteswitch.calls import Unreachable
from siteswitch.guard.errors import WrongSite
from siteswitch.guard.lease import Lease
from siteswitch.guard.writes import Writer
from siteswitch.operations.repair import Repairer
from siteswitch.operations.run import Ended, Run, counted
from siteswitch.operations.status import Observer
from siteswitch.protocol import cases
from siteswitch.protocol.cases import Finding
from siteswitch.protocol.journal import Lane, State, whole_through
from siteswitch.protocol.messages import Standing
from siteswitch.protocol.versions import Version, sequence_of
from siteswitch.site import Site, Stores
from siteswitch.waiting import FAULTS, Tasks, persist, together

_PAGE = 1_000
_PAGES_AT_ONCE = 3
_NO_HEADWAY_S = 180.0
_UNREACHABLE_S = 15.0


async def rejoin(run: Run, order: cases.Rejoin, observer: Observer) -> Ended:
    site = run.site
    run.step("check")
    state = await _as_writer(run)
    if order.site == site.name:
        return Ended("done", f"{site.name} is the writer, so it has nothing to rejoin.")
    if not await site.journal.changed.until(lambda: observer.reachable(order.site), _UNREACHABLE_S):
        return Ended("refused", f"{order.site} does not answer.", "Start it, then run the same command again.")
    if not order.dry_run:
        joined = state.sites[order.site].standing == "member"
        # Its auditors now follow the journal, whose losses make them set each stranded write aside as they undo it.
        run.step("save the stranded writes and catch up")
        standing = Standing(order.site, "member" if joined else "rejoining", state.operation)
        await _await_peer(run, observer, await site.journal.amend(standing))
        await _report_voided(run, state)
        version = await site.journal.amend(Standing(order.site, "member", state.operation))
        await site.journal.await_cleared(version, state.voters, 10)
    return await reconcile(run, cases.Reconcile(dry_run=order.dry_run), observer)


async def reconcile(run: Run, order: cases.Reconcile, observer: Observer) -> Ended:
    site, casebook = run.site, run.site.stores.casebook
    if not run.operation.steps:
        run.step("check")
    state = await _as_writer(run)
    if order.give_up_on == site.peer_name and state.sites[site.peer_name].standing != "member" and not order.dry_run:
        await site.journal.amend(Standing(site.peer_name, "abandoned", state.operation))
    peer = await usable_peer(run, observer)
    operations = {state.operation} if state.operation else set()
    if order.dry_run:
        left = sum(lines for (_, state_), lines in (await casebook.counts()).items() if state_ == "open")
        run.operation.counts = {"open": left}
        source = "both sites" if peer else f"{site.name} alone"
        ending = " What cannot be restored would be given up for good." if order.give_up_on else ""
        return Ended("done", f"{counted(left, 'open finding')} would be repaired from {source}.{ending}")
    with repair_writer(site) as writer:
        repairer = Repairer(site, writer, peer, give_up=bool(order.give_up_on))
        try:
            left = await _repair_all(run, repairer, operations, give_up=bool(order.give_up_on))
        except WrongSite:
            return Ended("needs_attention", "Writes moved during the repair.", "Run `reconcile` again.")
    if peer:
        run.step(f"wait for {site.peer_name} to hold the repairs")
        with contextlib.suppress(*FAULTS):
            await run.exchange()
            await _await_peer(run, observer, site.journal.tip.last, no_headway_s=10)
    counts = await run.count(operations, by="state")
    conflicts = f" `conflicts list` has {counted(counts['conflict'], 'conflict')}." if counts.get("conflict") else ""
    if left:
        hint = f"Run `rejoin --site {site.peer_name}` when it is back, or" if not peer else "If their data is gone, run"
        next_step = f"{hint} `reconcile --give-up-on {site.peer_name}`."
        return Ended("needs_attention", f"It leaves {counted(left, 'finding')} open.{conflicts}", next_step)
    return Ended("done", f"No finding is open.{conflicts}")


@contextmanager
def repair_writer(site: Site) -> Iterator[Writer]:
    """Repairs are ordinary writes, through the guard's own write path."""
    scoped = replace(site, tasks=Tasks())
    try:
        yield Writer(scoped, Lease(scoped, ""))
    finally:
        scoped.tasks.cancel()


async def usable_peer(run: Run, observer: Observer) -> Stores | None:
    """The other site's stores, if it has rejoined and answers. Its findings are then known here too."""
    site = run.site
    if (await run.state()).sites[site.peer_name].standing == "member" and observer.reachable(site.peer_name):
        with contextlib.suppress(*FAULTS):
            await run.exchange()
            # It must have set aside every write that is known lost, or one would be taken for never committed.
            await _await_peer(run, observer, site.journal.tip.last, no_headway_s=3, lanes=("tombstones",))
            return site.peer
    return None


async def _as_writer(run: Run) -> State:
    journal = run.site.journal
    if (await run.state()).writer == run.site.name:
        await journal.changed.until(lambda: not journal.state.failover, 300)
    if journal.state.writer != run.site.name or journal.state.failover:
        raise Ended("refused", "A switch or a failover came first.", "Run the same command again.")
    return journal.state


async def _open_pages(site: Site) -> AsyncIterator[list[Finding]]:
    after = None
    while page := await site.stores.casebook.findings(None, ["open"], after=after, limit=_PAGE):
        yield page
        after = page[-1].key, page[-1].operation


async def _repair_all(run: Run, repairer: Repairer, operations: set[str], *, give_up: bool) -> int:
    """Go over the open findings until a pass ends none, since one key may wait for another that it lists."""
    site, left, unlinked = run.site, None, False
    while True:
        count = sum(lines for (_, state), lines in (await site.stores.casebook.counts()).items() if state == "open")
        if not count or (count == left and (unlinked or not give_up)):
            return count
        unlinked, left = count == left, count
        run.step("repair", count)
        pages, turn, done = _open_pages(site), asyncio.Lock(), 0

        async def work(
            pages: AsyncIterator[list[Finding]] = pages, turn: asyncio.Lock = turn, unlink: bool = unlinked
        ) -> None:
            nonlocal done
            while True:
                async with turn:
                    page = await anext(pages, None)
                if page is None:
                    return
                operations.update(finding.operation for finding in page)
                with contextlib.suppress(*FAULTS):
                    if unlink:
                        await repairer.unlink(page)
                    await site.stores.casebook.record(await persist(lambda: repairer.repair(page), 10))  # noqa: B023
                done += len(page)
                run.advance(done)

        await together(work() for _ in range(_PAGES_AT_ONCE))


async def _await_peer(
    run: Run,
    observer: Observer,
    version: Version,
    no_headway_s: float = _NO_HEADWAY_S,
    lanes: tuple[Lane, ...] = ("tombstones", "rows", "content", "blobs"),
) -> None:
    site, journal = run.site, run.site.journal
    seen, moved_at, heard_at, first = None, clock.now(), clock.now(), None
    while True:
        published = journal.state.sites[site.peer_name]
        marks = {lane: published.marks.get(lane, 0) for lane in lanes}
        behind = [lane for lane, mark in marks.items() if mark < version]
        with contextlib.suppress(*FAULTS):
            if not behind:
                # A store that came back empty may not have been noticed yet.
                beacons = {name: await bodies.beacon() for name, bodies in site.peer.bodies.items() if name in lanes}
                if not (behind := [name for name, beacon in beacons.items() if beacon < version]):
                    return
        first = first or sequence_of(min(marks.values()))
        run.advance(sequence_of(min(marks.values())) - first, sequence_of(version) - first)
        copying = (
            0 < published.reported_ms > journal.tip.elapsed_ms - 2000
            and whole_through(published.marks) < journal.tip.start
        )
        if (waiting := [marks[lane] for lane in behind]) != seen or (copying and no_headway_s == _NO_HEADWAY_S):
            seen, moved_at = waiting, clock.now()
        if observer.reachable(site.peer_name):
            heard_at = clock.now()
        if clock.now() - moved_at > no_headway_s or clock.now() - heard_at > _UNREACHABLE_S:
            raise Unreachable(f"{site.peer_name} is not catching up on {' and '.join(behind) or 'its stores'}")
        if journal.state.writer != site.name:
            raise Unreachable("the writer has changed")
        await asyncio.sleep(0.1)


async def _report_voided(run: Run, state: State) -> None:
    """List what the old site wrote alone, which the failover's report could not know."""
    site = run.site
    for above, below in state.voids:
        for rows in site.peer.rows:
            after = above
            while losses := [
                loss for loss in await rows.losses(after, _PAGE, unreleased=True) if loss.intent.version < below
            ]:
                intents = [loss.intent for loss in losses]
                await site.stores.casebook.record(
                    [Finding(state.operation, i.key, i.version, "lost", ("rows",)) for i in intents]
                )
                after = intents[-1].version


async def release_settled(site: Site, exchange: Callable[[], Awaitable[None]]) -> None:
    """Drop the stranded writes that no finding needs any more, once both sites hold whatever replaced them."""
    journal, state = site.journal, site.journal.state
    standing = state.sites[site.peer_name].standing
    if state.writer != site.name or state.failover or standing not in ("member", "abandoned"):
        return
    for rows in [*site.stores.rows, *(site.peer.rows if standing == "member" else ())]:
        after = 0
        while losses := await rows.losses(after, 5 * _PAGE, unreleased=True):
            if standing == "member":
                await exchange()
            keys = list({loss.intent.key for loss in losses})
            needed = await site.stores.casebook.findings(None, ["open", "conflict"], keys=keys, limit=100 * len(keys))
            kept = {finding.key for finding in needed}
            if settled := [loss.intent.version for loss in losses if loss.intent.key not in kept]:
                await journal.survey()
                now = journal.tip.last
                await journal.changed.until(lambda: journal.state.verified_everywhere() >= now, 10)  # noqa: B023
                if journal.state.verified_everywhere() < now or journal.state.operation != state.operation:
                    return
                await rows.release(settled)
            after = losses[-1].intent.version
