"""A move tries its new site: before a switch fences, and again once any move has opened writes.

A switch whose new site then takes no writes goes back (`way_back.py`). A failover is warned about, and never refused.
"""

import asyncio
import contextlib
import logging
from collections import Counter
from collections.abc import Awaitable
from functools import partial

from msgspec.structs import replace

from siteswitch.auditor.probes import LONGEST_S
from siteswitch.network.calls import Unreachable
from siteswitch.operations import evidence
from siteswitch.operations.moves import OPEN_S
from siteswitch.operations.run import Ended, Run
from siteswitch.operations.status.survey import Check, Survey
from siteswitch.operations.way_back import stuck
from siteswitch.protocol import needs, operations, readiness
from siteswitch.protocol.cases import Problem
from siteswitch.protocol.journal import State
from siteswitch.protocol.messages.moves import Inquire
from siteswitch.protocol.moves import FIRST_WRITE_S, JOB_START_S, SETTLING_S
from siteswitch.protocol.operations import TRY
from siteswitch.protocol.readiness import Verdict
from siteswitch.protocol.trust import recorded_through
from siteswitch.protocol.ways_in import WaysIn
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.stores.cell import Cell

log = logging.getLogger(__name__)
_AGAIN_S = 0.25
_WATCH_S = 0.5
_WANDERING_S = 30.0
"""Among many machines, some are slow at any moment. So a check goes on for so long while nothing fails twice."""


async def before_switch(run: Run, order: operations.Switch | operations.Rehearse, state: State, survey: Survey) -> str:
    """Refuses unless this site is ready. Returns what else is wrong with it, for a dry run to say."""
    site, began = run.site, clock.now()
    if state.failover or state.sites[site.name].standing != "member":
        why = f"{site.name} has not rejoined since the last failover."
        raise Ended("refused", why, f"Run `rejoin --site {site.name}` first.")
    writer = site.tasks.spawn(site.network.call(state.scribe, Inquire(""), 2.0))
    check, theirs = Check(f"{run.operation.id} {began}"), None

    async def ask_the_writer() -> None:
        nonlocal theirs
        if theirs is None and not order.accept_untried:
            theirs = await evidence.ways_in_at(site, state.writer, needs.NEEDS["switch"].writer, of_writer=True)

    async def try_site() -> Verdict:
        verdict, _ = await asyncio.gather(survey.try_site(site.name, check), ask_the_writer())
        slowest = dict(Counter(check.took_s).most_common(3))
        log.info("tried %s; slowest so far: %s. %s", site.name, slowest, readiness.summary(verdict.problems))
        if (
            not verdict.ready
            or order.accept_untried
            or (theirs and not (theirs.fronts or theirs.in_use or theirs.jobs))
        ):
            return verdict
        own = await evidence.ways_in_at(site, site.name, needs.NEEDS["switch"].standby, of_writer=False)
        return readiness.verdict([*unmet("switch", site, own, theirs), *verdict.warnings], writer=False)

    trying = site.tasks.spawn(try_site())
    try:
        await writer
    except Unreachable as error:
        trying.cancel()
        next_step = f"If {state.writer} is lost, use `failover`."
        raise Ended("refused", f"{state.writer}'s scribe does not answer.", next_step) from error
    verdict, patience_s = await trying, LONGEST_S  # One slow answer is no reason to refuse.
    while not verdict.ready and clock.now() - began < patience_s:
        await asyncio.sleep(2 * _AGAIN_S)
        failed, verdict = {found.where for found in verdict.problems}, await try_site()
        patience_s = SETTLING_S if any(found.where in failed for found in verdict.problems) else _WANDERING_S
    if not verdict.ready:
        why = f"{site.name} cannot take over. {readiness.summary(verdict.problems)}"
        raise Ended("refused", why, verdict.problems[0].fix)
    if (tables := site.stores.tables()) and not run.operation.order.dry_run:
        await tables.tend_sequences(site.config.parity_of(site.name))
    return f" Also note: {readiness.summary(verdict.warnings)}" if verdict.warnings else ""


def unmet(purpose: needs.Purpose, site: Site, own: WaysIn | None, theirs: WaysIn | None) -> list[Problem]:
    found = needs.unmet(purpose, site.name, own, site.peer_name, theirs)
    return [replace(problem, fix=f"{problem.fix} To go without, add --accept-untried.") for problem in found]


async def after_switch(site: Site, survey: Survey, switch: str, patience_s: float, *, patient: bool = False) -> str:
    """Why the site that this switch has made the writer, which may be the other one, takes no writes.

    If `patient`, no good news is taken from a controller that has only just started, and cannot miss a guard yet.
    """
    problems = await _first_writes(site, survey, switch, patience_s, ask_guards=True)
    if patient and not problems:
        ask = partial(evidence.ways_in_at, site, site.name, "last word", of_writer=True)
        if (ways := await ask(patient=False)) and ways.is_partial and not ways.has_guards:
            await ask()
            problems = await _first_writes(site, survey, switch, SETTLING_S, ask_guards=True)
    return failure(site.journal.state.writer, problems) if problems else ""


async def while_copying(run: Run, survey: Survey, copying: asyncio.Task[str], patience_s: float) -> str:
    """Why the new site has stopped taking writes, if it does before `copying` ends.

    The time since the last good trial began then counts as trial writes, and so as part of the switch's pause.
    """
    site, switch, well_at = run.site, run.operation.id, clock.now()

    async def watch() -> str:
        nonlocal well_at
        while moved_here(site, switch):
            await asyncio.sleep(_WATCH_S)
            began = clock.now()
            if problems := await _first_writes(site, survey, switch, patience_s):
                return failure(site.name, problems)
            well_at = began
        return ""

    watching = site.tasks.spawn(watch())
    try:
        await asyncio.wait([copying, watching], return_when=asyncio.FIRST_COMPLETED)
        unwritten = watching.result() if watching.done() else ""
    finally:
        watching.cancel()
    if unwritten or (copying.done() and copying.result()):
        run.backdate_step(TRY, clock.now() - well_at)
    return unwritten


async def after_abort(run: Run, survey: Survey, patience_s: float) -> str:
    """Why the old site takes no writes, for a switch that has stopped its jobs. If it took none at first, they were
    down until it did."""
    site, began = run.site, clock.now()
    problems = await _first_writes(site, survey, site.journal.state.operation, patience_s)
    if problems or clock.now() - began > JOB_START_S:
        run.count_job_pause()
    return f"{site.journal.state.writer} takes no writes yet. {readiness.summary(problems)}" if problems else ""


async def after_stuck_switch(run: Run, survey: Survey, switch: str) -> Ended | None:
    """For an order that repeats one which left the writes here, though they failed. None if that has been mended."""
    if run.operation.order.dry_run:
        problems = (await survey.try_site(run.site.name)).problems
    else:
        run.step(TRY)
        problems = await _first_writes(run.site, survey, switch, FIRST_WRITE_S, ask_guards=True)
    return stuck(run, failure(run.site.name, problems)) if problems else None


def failure(writer: str, problems: list[Problem]) -> str:
    return f"{writer} took over, but cannot take every kind of write. {readiness.summary(problems)}"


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
    site = run.site
    verdict, (own, theirs) = await asyncio.gather(survey.verdict(site.name), evidence.of_both(site, "failover"))
    problems = verdict.problems
    if site.journal.state.writer != site.name:
        problems = [*problems, *needs.unmet("failover", site.name, own, site.peer_name, theirs)]
    return f" Warning: {run.site.name} is not ready. {readiness.summary(problems)}" if problems else ""


async def after_failover(run: Run, survey: Survey, reporting: Awaitable[Ended]) -> Ended:
    """The site is tried while the report is written. A repeated failover tries it too, and so ends as the first did."""
    site = run.site

    async def problems() -> list[Problem]:
        if not await site.journal.changed.until(lambda: site.journal.state.promoted, OPEN_S):
            return []
        state = site.journal.state
        found = await _first_writes(site, survey, state.operation, FIRST_WRITE_S) if state.writer == site.name else []
        return found or await survey.hindrances(site.name)

    trying = site.tasks.spawn(problems())
    try:
        ended = await reporting
        move = run.operation.same_as or run.operation.id
        if not (moved_here(site, move) and site.journal.state.promoted):
            return ended
        run.step(TRY)
        found = await trying
    finally:
        trying.cancel()
    if not found:
        return ended
    happened = f"{ended.happened} But {site.name} cannot serve in full. {readiness.summary(found)}"
    return Ended("needs_attention", happened, f"{found[0].fix} {ended.next_step}".strip())


def moved_here(site: Site, move: str) -> bool:
    state = site.journal.state
    return state.writer == site.name and state.operation == move


async def _first_writes(
    site: Site, survey: Survey, move: str, patience_s: float, *, ask_guards: bool = False
) -> list[Problem]:
    """Why some cell of the writer has not taken a write of each kind in that time. Nothing, after a later move."""
    writer, check = site.journal.state.writer, Check()

    async def failures() -> list[Problem]:
        found = (await survey.ask(writer, "write", check)).problems
        return found or (await survey.failing_guards(writer) if ask_guards and writer == site.name else [])

    problems = [readiness.unchecked(writer, f"no write has ended in {patience_s:.0f} s")]
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(patience_s):
            while (problems := await failures()) and site.journal.state.operation == move:
                await asyncio.sleep(_AGAIN_S)
    if problems and site.journal.state.operation == move:
        # A write that hangs names no store, which the auditors' own trials do.
        return [found for found in (await survey.verdict(writer)).problems if found.severity == "outage"] or problems
    return []
