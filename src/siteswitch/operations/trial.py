"""A move tries its new site: before a switch fences, and again once any move has opened writes.

A switch whose new site then takes no writes goes back by an ordinary planned switch. Taking the epoch back in any other
way could lose a write that the new site had acknowledged. A failover is warned about, and never refused.
"""

import asyncio
import contextlib
from collections.abc import Awaitable

from msgspec.structs import replace

from siteswitch.auditor.probes import LONGEST_S
from siteswitch.network.calls import Unreachable
from siteswitch.operations.moves import MAX_PAUSE_S, OPEN_S
from siteswitch.operations.run import Ended, Run
from siteswitch.operations.status.survey import Survey
from siteswitch.protocol import operations, readiness, ways_in
from siteswitch.protocol.cases import Problem
from siteswitch.protocol.journal import State
from siteswitch.protocol.messages.controllers import Start, Watch
from siteswitch.protocol.messages.moves import Inquire
from siteswitch.protocol.messages.readiness import AskWaysIn
from siteswitch.protocol.moves import way_back_of
from siteswitch.protocol.operations import Operation
from siteswitch.protocol.readiness import Verdict
from siteswitch.protocol.trust import recorded_through
from siteswitch.protocol.ways_in import WaysIn
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.retry import persist
from siteswitch.runtime.tasks import together
from siteswitch.stores.cell import Cell

TRY, RETURN = "write through a guard", "switch back"
_FIRST_WRITE_S = 10.0
_SETTLING_S = 3.0
"""A store or a guard that has just been started gets this long."""
_AGAIN_S = 0.25
_ASK_S = 2.0
_LEAST_WAY_BACK_S = 10.0
"""`LONGEST_HANDOFF_S` leaves it this, unless a hook or the loss of a controller has taken it."""
_TURNING_S = 1.5
"""For the way back's own check."""


async def before_switch(run: Run, order: operations.Switch | operations.Rehearse, state: State, survey: Survey) -> str:
    """Refuses unless this site is ready. Returns what else is wrong with it, for a dry run to say."""
    site, began = run.site, clock.now()
    if state.failover or state.sites[site.name].standing != "member":
        why = f"{site.name} has not rejoined since the last failover."
        raise Ended("refused", why, f"Run `rejoin --site {site.name}` first.")
    writer = site.tasks.spawn(site.network.call(state.scribe, Inquire(""), 2.0))
    writers = site.tasks.spawn(_writers_ways_in(run, order))

    async def try_site() -> Verdict:
        verdict = await survey.try_site(site.name)
        if not verdict.ready or (theirs := await writers) == WaysIn():
            return verdict
        own = await site.network.call(run.operation.controller, AskWaysIn(answered=True), _ASK_S)
        untried = ways_in.untried(site.name, own, state.writer, theirs)
        problems = [replace(found, fix=f"{found.fix} To go without, add --accept-untried.") for found in untried]
        return readiness.verdict([*problems, *verdict.warnings], writer=False)

    trying = site.tasks.spawn(try_site())
    try:
        await writer
    except Unreachable as error:
        trying.cancel()
        next_step = f"If {state.writer} is lost, use `failover`."
        raise Ended("refused", f"{state.writer}'s scribe does not answer.", next_step) from error
    verdict, patience_s = await trying, LONGEST_S  # One slow answer is no reason to refuse.
    while not verdict.ready and clock.now() - began < patience_s:
        patience_s = _SETTLING_S
        await asyncio.sleep(2 * _AGAIN_S)
        verdict = await try_site()
    if not verdict.ready:
        why = f"{site.name} cannot take over. {readiness.summary(verdict.problems)}"
        raise Ended("refused", why, verdict.problems[0].fix)
    if (tables := site.stores.tables()) and not run.operation.order.dry_run:
        await tables.tend_sequences(site.config.parity_of(site.name))
    return f" Also note: {readiness.summary(verdict.warnings)}" if verdict.warnings else ""


async def _writers_ways_in(run: Run, order: operations.Switch | operations.Rehearse) -> WaysIn:
    """A switch needs only the writer's scribe, so it goes ahead if no controller there can say."""
    with contextlib.suppress(Unreachable):
        if not order.accept_untried:
            return await run.colleagues.call_peer(AskWaysIn(), _ASK_S)
    return WaysIn()


async def after_switch(
    run: Run, order: operations.Switch, survey: Survey, ended: Ended, unattended_s: float | None
) -> Ended:
    """How the switch ends, given how the move of the epoch did, and `Run.unattended_s` if it was taken over."""
    site, operation, began = run.site, run.operation, clock.now()
    waited_s = (operation.held_s or 0) + (operation.write_pause_seconds or 0)
    left_s = min(order.max_pause_s, MAX_PAUSE_S) - waited_s
    earlier_s = sum(step.seconds for step in operation.steps if step.name in (TRY, RETURN))
    if not (returning := any(step.name == RETURN for step in operation.steps)):
        if ended.outcome != "done" or not _moved_by(run, operation.id):
            return ended
        run.step(TRY)
        spare_s = MAX_PAUSE_S - waited_s - _TURNING_S - _LEAST_WAY_BACK_S
        patience_s = max(_SETTLING_S, min(_FIRST_WRITE_S, left_s / 2, spare_s))
        if not (problems := await _first_writes(run, survey, operation.id, patience_s, ask_guards=True)):
            return ended
        operation.trial_failure = _failure(run, problems)
    failure, back = operation.trial_failure or "", None
    # The order's limit is for its own fence. Staying would be a pause with no end, so the way back is always tried.
    used_s = waited_s + earlier_s + clock.now() - began
    left_s = max(MAX_PAUSE_S - used_s - _TURNING_S, _LEAST_WAY_BACK_S)
    if unattended_s is not None and not operation.part_of and _moved_by(run, operation.id):
        back = operations.Switch(
            site.peer_name, left_s / 2, left_s / 2, accept_untried=True, why=f"The way back from switch {operation.id}."
        )
    elif not returning:
        return _stuck(run, failure)
    run.step(RETURN)
    with contextlib.suppress(*FAULTS):
        await asyncio.wait_for(run.save(), 1)
    ending = await _way_back(run, back, failure)
    paused_s = earlier_s + (unattended_s or 0) + clock.now() - began
    operation.write_pause_seconds = (operation.write_pause_seconds or 0) + paused_s
    return ending


async def after_stuck_switch(run: Run, survey: Survey, switch: str) -> Ended | None:
    """For an order that repeats one which left the writes here, though they failed. None if that has been mended."""
    if run.operation.order.dry_run:
        problems = (await survey.try_site(run.site.name)).problems
    else:
        run.step(TRY)
        problems = await _first_writes(run, survey, switch, _FIRST_WRITE_S, ask_guards=True)
    return _stuck(run, _failure(run, problems)) if problems else None


def _failure(run: Run, problems: list[Problem]) -> str:
    return f"{run.site.name} took over, but cannot take every kind of write. {readiness.summary(problems)}"


async def _way_back(run: Run, order: operations.Switch | None, failure: str) -> Ended:
    """Starts the switch back if there is an `order` for it, and follows it."""
    site, operation = run.site, run.operation
    id_ = way_back_of(operation.id)

    async def follow() -> Operation | None:
        if order:
            await run.colleagues.call_peer(Start(id_, order, operation.who, part_of=operation.id), 7.0)
        back = await run.colleagues.call_peer(Watch(id_, 0, 0), 3.0)
        while back and back.outcome is None:
            back = await run.colleagues.call_peer(Watch(id_, back.revision, 1.0), 3.0)
        return back

    try:
        back = await persist(follow, _SETTLING_S)
        await site.journal.survey()
    except FAULTS:
        back = None
    if site.journal.state.operation == id_:
        happened = f"The switch was aborted: {failure} So writes have been switched back, and none was lost."
        return Ended("aborted", happened, "Mend that, then run the same command again.")
    if not _moved_by(run, operation.id):
        return Ended("unknown", f"{failure} A later move has overtaken the switch.", "See `history`.")
    return _stuck(run, f"{failure} " + (f"Switching back failed: {back.reason}" if back else "Switching back failed."))


def _stuck(run: Run, happened: str) -> Ended:
    peer = run.site.peer_name
    return Ended("needs_attention", happened, f"Mend that now, or run `failover --to {peer}`.")


async def before_failover(run: Run) -> None:
    """No problem of readiness stops a failover. But a site that never held the rows has nothing to take over with."""
    site = run.site

    async def lacks_rows(cell: Cell) -> bool:
        with contextlib.suppress(*FAULTS):
            async with asyncio.timeout(1):
                return not recorded_through((await cell.rows.record()).state("rows", site.journal.tip.start))
        return False

    if any(await together(map(lacks_rows, site.stores.cells))):
        why = f"{site.name} has not finished its first copy of rows."
        raise Ended("refused", why, f"Run `rejoin --site {site.name}`, which waits for it.")


async def warning(run: Run, survey: Survey) -> str:
    """For a failover's dry run. That the old site is gone, or has yet to rejoin, is no news."""
    problems = (await survey.verdict(run.site.name)).problems
    return f" Warning: {run.site.name} is not ready. {readiness.summary(problems)}" if problems else ""


async def after_failover(run: Run, survey: Survey, reporting: Awaitable[Ended]) -> Ended:
    """The site is tried while the report is written. A repeated failover tries it too, and so ends as the first did."""
    site = run.site

    async def problems() -> list[Problem]:
        if not await site.journal.changed.until(lambda: site.journal.state.promoted, OPEN_S):
            return []
        move = site.journal.state.operation
        return await _first_writes(run, survey, move, _FIRST_WRITE_S) or await survey.hindrances(site.name)

    trying = site.tasks.spawn(problems())
    try:
        ended = await reporting
        move = run.operation.same_as or run.operation.id
        if not (_moved_by(run, move) and site.journal.state.promoted):
            return ended
        run.step(TRY)
        found = await trying
    finally:
        trying.cancel()
    if not found:
        return ended
    happened = f"{ended.happened} But {site.name} cannot serve in full. {readiness.summary(found)}"
    return Ended("needs_attention", happened, f"{found[0].fix} {ended.next_step}".strip())


def _moved_by(run: Run, move: str) -> bool:
    state = run.site.journal.state
    return state.writer == run.site.name and state.operation == move


async def _first_writes(
    run: Run, survey: Survey, move: str, patience_s: float, *, ask_guards: bool = False
) -> list[Problem]:
    """Why some cell has not taken a write of each kind in that time. Nothing, if a later move has come first."""

    async def failures() -> list[Problem]:
        found = (await survey.ask(run.site.name, "write")).problems
        return found or (await survey.failing_guards(run.site.name) if ask_guards else [])

    problems = [readiness.unchecked(run.site.name, f"no write has ended in {patience_s:.0f} s")]
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(patience_s):
            while (problems := await failures()) and _moved_by(run, move):
                await asyncio.sleep(_AGAIN_S)
    if problems and _moved_by(run, move):
        # A write that hangs names no store, which the auditors' own trials do.
        return [
            found for found in (await survey.verdict(run.site.name)).problems if found.severity == "outage"
        ] or problems
    return []
