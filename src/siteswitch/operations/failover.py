"""A failover, as a controller runs it at the site that is to write. `protocol/steps/` orders its steps."""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Mapping
from functools import partial

from siteswitch.operations import trial
from siteswitch.operations.armed_failover import Firing, Hooks
from siteswitch.operations.backups import accept_old_databases, lost_journal, start_over_without_journal
from siteswitch.operations.moves import OPEN_S, await_scribe, expect_epoch, follow, start_over_if_unbegun
from siteswitch.operations.report import Reporting, await_report
from siteswitch.operations.run import Ended, Run, counted
from siteswitch.operations.status.gathering import Observer
from siteswitch.protocol import cases, operations, quorum
from siteswitch.protocol.election import Mandate, Refusal, Undecided
from siteswitch.protocol.journal import State
from siteswitch.protocol.messages.keepers import Peek, Tip
from siteswitch.protocol.messages.moves import Inquire, Progress, Seize
from siteswitch.protocol.messages.scribes import Reported
from siteswitch.protocol.steps import armed
from siteswitch.protocol.steps.failover import TABLE, Seen, Step
from siteswitch.protocol.tips import remembering
from siteswitch.protocol.versions import ORIGIN
from siteswitch.recovery.report.unchecked import Reports
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.retry import persist
from siteswitch.runtime.tasks import together
from siteswitch.scribe.election import look
from siteswitch.site import Site

_NOTICED_S = 1.5
_DEADLINE_S = 270.0
_LEAST_S = 20.0
"""For a failover that is taken over late."""
_LAST_WORDS_S = 10.0
_MOST_RESERVED_S = 180.0
"""The rest is for the `before` hooks and the failover itself."""
_WAITING_S = 10.0
"""How long a shard that is down may hold up the answer, and with it the hooks that move the other shards' traffic."""
_REPORT = "report"


async def failover(run: Run, order: operations.Failover, observer: Observer, before: Hooks) -> Ended:
    """It answers within five minutes of the order, its hooks included, whatever hangs. An armed one runs the hooks
    that come `before` it itself."""
    left_s = _DEADLINE_S - _reserved_for_hooks_s(run) - run.refresh().seconds
    reporting = Reporting(run.site, run.operation.id, partial(_show_progress, run))
    written = run.site.tasks.spawn(reporting.run())

    async def report() -> Ended:
        return await trial.after_failover(run, observer.survey, _report(run, reporting, written))

    try:
        async with asyncio.timeout(max(left_s, _LEAST_S)) as deadline:
            if run.operation.armed_by:
                with contextlib.closing(Firing(run, observer.survey, before, report)) as firing:
                    return await run.carry_out(armed.TABLE, firing.actions, firing.observe)
            failing = _FailingOver(run, order, observer, report)
            return await run.carry_out(TABLE, failing.actions, failing.observe)
    except TimeoutError:
        if not deadline.expired():
            raise
        return await _answer_early(run, reporting)
    finally:
        written.cancel()


def _reserved_for_hooks_s(run: Run) -> float:
    """Those of one `order` run together, and the orders in turn."""
    turns: dict[int, float] = {}
    for hook in run.site.config.hooks.values():
        if "after" in hook.when and "failover" in hook.operations:
            turns[hook.order] = max(turns.get(hook.order, 0), hook.timeout_s)
    return min(sum(turns.values()), _MOST_RESERVED_S)


def left_for_hooks_s(run: Run) -> float:
    """How long its `after` hooks may take together. One that was taken over late still gives them their time."""
    return max(_DEADLINE_S + _LAST_WORDS_S - run.refresh().seconds, _reserved_for_hooks_s(run))


def _show_progress(run: Run, done: int, total: int) -> None:
    if run.operation.steps[-1].name == _REPORT:
        run.advance(done, total)


class _FailingOver:
    def __init__(
        self, run: Run, order: operations.Failover, observer: Observer, report: Callable[[], Awaitable[Ended]]
    ) -> None:
        self._run, self._order = run, order
        self._progress: Progress | None = None
        self._dropped = False
        self.actions: dict[Step, Callable[[], Awaitable[Ended | None]]] = {
            Step.TAKE_OVER: self._take_over,
            Step.CHECK: self._check,
            Step.PREDICT: partial(_rehearse, run, order, observer),
            Step.HAND_OVER: self._hand_over,
            Step.ASK_THE_SCRIBES: self._ask_the_scribes,
            Step.CHECK_AGAIN: partial(_check_failover, run, order),
            Step.FIND_THE_OUTCOME: lambda: _failure(run, self._progress),
            Step.REPORT: report,
        }

    def observe(self) -> Seen:
        return Seen(self._run.resumed, self._progress, self._dropped, _has_moved(self._run))

    async def _take_over(self) -> None:
        if self._order.accept_backup and await lost_journal(self._run.site):
            start_over_without_journal(self._run)
        await start_over_if_unbegun(self._run)

    async def _check(self) -> Ended | None:
        run, order, site, operation = self._run, self._order, self._run.site, self._run.operation
        run.step(operations.CHECK)
        if not order.no_repair:
            operation.repairs_at_once = True
        if order.accept_backup and await _goes_on_from_backup(run, order):
            if order.dry_run:
                return Ended("done", f"{site.name} would go on from its data. Later writes and deletes would be lost.")
            operation.checked_after = ""
        else:
            await _check_failover(run, order, trusting=not (order.dry_run or order.confirm_down))
            if order.dry_run:
                return None
            operation.checked_after = site.journal.state.operation
        await run.save()
        return None

    async def _hand_over(self) -> None:
        run, order, earlier = self._run, self._order, self._progress
        seize = partial(Seize, run.operation.id, order.confirm_down, order.expect_epoch)
        try:
            self._progress = await follow(run, partial(seize, accept_backup=order.accept_backup), OPEN_S) or earlier
        except Ended:
            if not earlier:
                raise
        # A keeper may hold an earlier scribe's opening, so nobody can say any more that nothing has changed.
        if earlier and self._progress and self._progress.outcome == "refused":
            self._progress.outcome = "aborted"

    async def _ask_the_scribes(self) -> None:
        run = self._run
        self._dropped = await (_still_holds(run) if run.resumed else _is_dropped(run))
        if self._dropped and run.resumed:  # It starts over.
            run.resumed, run.has_rival, self._progress = False, True, None


async def _still_holds(run: Run) -> bool:
    """Its scribe has ended as well as its first controller, and the order has not lapsed, even while this waited."""
    return await run.unattended_s() is not None and await _is_dropped(run) and await run.unattended_s() is not None


async def _is_dropped(run: Run) -> bool:
    """Its scribe has ended before it opened an epoch. No other takes it up unasked, since the journal still names the
    old site. This waits while no scribe answers, or one may still be at work on it."""
    site, journal = run.site, run.site.journal
    scribes = list(site.config.places[site.name].scribes)
    while not await await_scribe(site, 1):
        told = await journal.ask(Inquire(run.operation.id), 1.5, nodes=scribes)
        if journal.decisive(await journal.survey()):
            if journal.state.writer == site.name or journal.state.operation != run.operation.checked_after:
                break
            if told and not any(told.values()):
                return True
    return False


def _has_moved(run: Run) -> bool:
    return any(tip.state and tip.state.operation == run.operation.id for tip in run.site.journal.tips.values())


async def _failure(run: Run, progress: Progress | None) -> Ended | None:
    """How it ended, unless this site now writes."""
    site, operation = run.site, run.operation
    if progress and progress.outcome == "refused" and not _has_moved(run):
        return Ended("refused", f"The failover was refused: {progress.reason}.", "See `status`.")
    silent = not (progress and progress.outcome)
    if progress and progress.outcome == "done":
        operation.writes_open_seconds = run.refresh().seconds
    elif (state := await await_scribe(site, OPEN_S if silent and progress else 10)) is None or (
        silent and state.writer != site.name  # The scribe may only be frozen, and carry on when it wakes.
    ):
        next_step = "Ask `status`. If it has, its report is written once two places answer."
        return Ended("unknown", "Contact was lost, and the failover may or may not have taken effect.", next_step)
    elif state.writer != site.name:
        if state.operation != operation.checked_after:
            overtaken = "A later move has overtaken the failover, which may have taken effect."
            return Ended("unknown", overtaken, "See `history` and `report`.")
        return Ended("refused", "The failover did not take effect.", "See `status`.")
    return None


async def _report(run: Run, reporting: Reporting, written: asyncio.Task[str | None]) -> Ended:
    site, operation = run.site, run.operation
    state = await persist(run.state, 30)
    await site.journal.changed.until(lambda: site.journal.state.promoted, math.inf)
    if state.writer != site.name:
        return _overtaken()
    if state.operation != operation.id:
        return await _already_the_writer(run, state)
    _note_report(operation, state)
    operation.stores_verified = bool(operation.stores_verified)
    run.step(_REPORT)
    began = clock.now()
    while not (await asyncio.wait([written], timeout=0.25))[0]:
        if (state := site.journal.state).operation != operation.id:
            return _overtaken()
        operation.leave_unchecked(state.waiting)
        if state.waiting and reporting.unchecked <= set(state.waiting) and clock.now() - began > _WAITING_S:
            return await _answer_early(run, reporting)
    # Each of these waits for the slowest cell, so they are asked at once.
    counting = site.tasks.spawn(run.count([operation.id], by="finding"))
    unsettled = site.tasks.spawn(site.stores.casebook.unsettled())
    if (doubt := written.result()) is not None:
        operation.leave_unchecked(())
        operation.complete = not doubt
        operation.doubt = doubt
        await run.save()
        await persist(lambda: site.journal.amend(Reported(site.name, operation.id)), 60)
    lines = sum((await counting).values())
    next_step = f"Comparing the stores with the rows may add more. {_after_the_report(site)}"
    if lines and operation.repairs_at_once:
        next_step = f"Whatever needs no rejoin is being repaired now. {next_step}"
    for id_ in sorted(await unsettled - {operation.id}):
        if any(state == "open" for _, state in await site.stores.casebook.counts(id_)):
            next_step += f" Findings of {id_} are still open too: see `report --operation {id_}`."
    if not operation.complete:
        return Ended("needs_attention", f"The report is incomplete: {operation.doubt}.", next_step)
    return Ended("done", f"Writes have moved. The report is complete, and lists {counted(lines, 'key')}.", next_step)


def _note_report(failover: operations.Operation, state: State) -> None:
    """It comes after whatever the old site began, which this one may not have heard of when it was ordered."""
    if failover.report is None:
        failover.report = failover.id
        failover.move_to(max(failover.position, state.opened))


def _overtaken() -> Ended:
    overtaken = "A later failover has overtaken this one, and its report covers both."
    return Ended("needs_attention", overtaken, "Read `report`.")


async def _count(run: Run, failover: operations.Operation) -> None:
    run.operation.counts = dict(cases.by_finding(await Reports(run.site).counts(failover)))


async def _answer_early(run: Run, reporting: Reporting) -> Ended:
    """The scribes and the leading controller carry on. It waits for no store."""
    site, operation = run.site, run.operation
    state = site.journal.state
    if state.operation != operation.id or state.writer != site.name:
        next_step = "Ask `status`. If it has, its report is written once two places answer."
        return Ended("unknown", "The failover has run out of time, and may or may not have taken effect.", next_step)
    if operation.complete is not None:
        return Ended("needs_attention", "Writes have moved, but the failover has run out of time.", "Run `check`.")
    operation.leave_unchecked(reporting.unchecked)
    _note_report(operation, state)
    operation.late, operation.doubt = True, "it is not finished"
    operation.complete = operation.stores_verified = False
    obstacles = await reporting.obstacles()
    with contextlib.suppress(*FAULTS):
        async with asyncio.timeout(_LAST_WORDS_S):
            await _count(run, operation)
    happened = f"{site.name} has not opened writes."
    if state.promoted:
        but = f", but for {counted(len(state.waiting), 'shard')} that cannot be promoted" if state.waiting else ""
        happened = f"Writes have moved{but}."
    left = f"The report is incomplete: {counted(len(reporting.unchecked), 'shard')} could not be checked, so every key"
    happened += f" {left} written there since the last watermark is listed as maybe lost. {obstacles}"
    return Ended(
        "needs_attention", happened.strip(), "Mend that, and the failover and its `report` finish by themselves."
    )


async def _already_the_writer(run: Run, state: State) -> Ended:
    """Until the old site is back, this repeats the failover that moved the writes here, and has its report."""
    site, operation = run.site, run.operation
    happened = f"{site.name} was already the writer."
    if state.alone:
        happened += " It writes alone, and takes no deletes until a second place is back."
    await await_report(site, OPEN_S)
    standing = state.sites[site.peer_name].standing
    earlier = None if standing == "member" else await site.stores.casebook.operation(state.operation)
    if earlier and isinstance(earlier.order, operations.Failover):
        operation.same_as = earlier.id
        operation.stores_verified = bool(earlier.stores_verified)
        await _count(run, earlier)
        doubt = "" if earlier.complete else earlier.doubt or "it is not finished"
    else:  # Only a failover fences a site.
        doubt = f"{site.name}'s database has lost its record" if standing == "fenced" else ""
        operation.stores_verified = not doubt
    operation.complete = not doubt
    if doubt:
        incomplete = f"The report of failover {state.operation} is incomplete: {doubt}."
        return Ended("needs_attention", f"{happened} {incomplete}", _after_the_report(site))
    return Ended("done", happened)


def _after_the_report(site: Site) -> str:
    return f"Read `report`, and run `rejoin --site {site.peer_name}` when it is back."


async def _goes_on_from_backup(run: Run, order: operations.Failover) -> bool:
    """False if this site writes already, as when the command is given again."""
    site = run.site
    if not await lost_journal(site):
        if (await run.state()).writer != site.name:
            raise Ended("refused", "The keepers hold a journal.", "Leave out --accept-backup, or name the writer.")
        if ended := await accept_old_databases(run, order):
            raise ended
        return False
    if min(record.mark("rows") for record in await together(rows.record() for rows in site.stores.rows)) < ORIGIN:
        raise Ended("refused", f"One of {site.name}'s databases is empty.", "Restore it, or name the other site.")
    return True


async def _check_failover(run: Run, order: operations.Failover, *, trusting: bool = False) -> None:
    """If `trusting`, what the keepers said a moment ago will do, which saves a round trip. The scribe asks again."""
    site, journal = run.site, run.site.journal
    if site.name in order.confirm_down:
        raise Ended("refused", f"{site.name} cannot both be down and take over.")

    def enough(tips: Mapping[str, Tip]) -> bool:
        return quorum.is_quorum(journal.places, tuple(journal.places), tips)

    tips = {keeper: tip for keeper, tip in journal.tips.items() if keeper not in journal.roster[site.peer_name]}
    if not (trusting and enough(remembering(tips))):
        tips = await journal.ask(Peek(), 1.5, enough)
    answering = quorum.holding(journal.places, remembering(tips))
    silent = [place for place in journal.places if place not in (*answering, *order.confirm_down)]
    if len(answering) < 2 and site.name not in answering:
        why = f"{site.name}'s own keepers are stopped, or have yet to refill their disks from both other places."
        raise Ended("refused", why, "Start them, then run the same command again.")
    if len(answering) < 2 and silent:
        flags = " ".join(f"--confirm-down {place}" for place in silent)
        why = f"Too few places answer: {', '.join(silent)} may still be running."
        if refilling := sorted(tips.keys() - remembering(tips).keys()):
            why += f" {' and '.join(refilling)} lost a disk, and may vote again in a moment."
        raise Ended("refused", why, f"Only once you have made sure that they are stopped, add {flags}.")
    await journal.changed.until(lambda: any(tip.state for tip in journal.tips.values()), 1)
    expect_epoch(journal.state, order.expect_epoch)
    if len(answering) < 2 and not order.accept_missed_deletes:
        await _check_missed_deletes(run)
    if journal.state.writer != site.name:
        await trial.before_failover(run)


async def _check_missed_deletes(run: Run) -> None:
    """The other two places can acknowledge a delete without this one, and nothing here shows that they have not: a
    firewall turns a connection down just as a stopped keeper's machine does."""
    site, journal = run.site, run.site.journal

    def is_alone_already() -> bool:
        own = (tip for keeper, tip in journal.tips.items() if keeper in journal.places[site.name])
        return any(tip.attentive and tip.state and tip.state.alone for tip in own)

    if len(journal.places) > 2 and not await journal.changed.until(is_alone_already, _NOTICED_S):
        others = " and ".join(place for place in journal.places if place != site.name)
        why = f"{site.name} may serve keys that {others} have deleted without it, or older versions of others."
        next_step = "Start the keepers of either one. To take that risk, add --accept-missed-deletes."
        raise Ended("refused", why, next_step)


async def _rehearse(run: Run, order: operations.Failover, observer: Observer) -> Ended:
    doubt = ""
    if order.confirm_down:  # Without that, a failover whose election has a doubt is refused.
        with contextlib.suppress(Refusal, Undecided, *FAULTS):
            doubt = (await look(run.site, Mandate(run.operation.id, order.confirm_down))).doubt
    predicted = "".join(await together([_predict_loss(run, observer), trial.warning(run, observer.survey)]))
    if run.site.config.at_risk_seconds is not None:
        predicted += " Until the rejoin, `at_risk_seconds` would refuse every put that the journal does not carry."
    if not doubt:
        return Ended("done", predicted)
    run.operation.complete = False
    return Ended("done", f"{predicted} The report would be incomplete: {doubt}.")


async def _predict_loss(run: Run, observer: Observer) -> str:
    status = await observer.status()
    if status.writer == run.site.name:
        return f"{run.site.name} already writes."
    if status.at_risk_keys is None:
        return "How many keys a failover would lose is not known yet."
    lost = min(status.sites[run.site.name].stores["rows"].behind_keys or 0, status.at_risk_keys)
    run.operation.counts = {"lost": lost, "dangling": max(0, status.at_risk_keys - lost)}
    cost = f"A failover now would leave up to {counted(status.at_risk_keys, 'key')} lost or unavailable."
    if status.unprotected_tables:
        cost += f" It would also leave behind all that was written to {', '.join(status.unprotected_tables)}."
    writing = status.writer and status.sites[status.writer].takes_writes
    return f"{cost} If {status.writer} is still taking writes, that can grow." if writing else cost
