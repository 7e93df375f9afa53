"""Switch and failover, as a controller runs them at the site that is to write.

The controller checks, hands the move to a scribe, and follows it. The scribes finish or abort it by themselves, so the
controller may die at any point. One that takes the operation over only follows: it never starts a move afresh, since
the operator may have changed their mind long ago.
"""

import asyncio
import contextlib
from collections.abc import Callable

from siteswitch import clock
from siteswitch.calls import NotDelivered, Unreachable
from siteswitch.operations.report import write_report
from siteswitch.operations.run import Ended, Run, counted
from siteswitch.operations.status import Observer
from siteswitch.protocol import cases, quorum
from siteswitch.protocol import messages as m
from siteswitch.protocol.journal import STORES, State, whole_through
from siteswitch.waiting import FAULTS, persist

MAX_PAUSE_S = 60.0
_SCRIBE_SILENT_S = 3.0
_OPEN_S = 240.0


async def switch(run: Run, order: cases.Switch, observer: Observer) -> Ended:
    site, operation = run.site, run.operation
    if not run.resumed:
        run.step("check")
        state = await _state_or_refuse(run)
        _expect_epoch(state, order.expect_epoch)
        if state.writer == site.name:
            operation.write_pause_seconds = 0
            return Ended("done", f"{site.name} already writes.")
        await _check_standby(run, state)
        if order.dry_run:
            return await _predict_pause(run, order, observer)
        await run.save()
    order = cases.Switch(order.to, min(order.max_pause_s, MAX_PAUSE_S), order.drain_timeout_s)
    patience_s = order.drain_timeout_s + order.max_pause_s
    progress = await _follow(run, lambda step: m.Inherit(operation.id, order, step), patience_s)
    fenced = any(step.name == "fence" for step in operation.steps)
    if progress and progress.outcome == "done":
        operation.write_pause_seconds = progress.pause_s or 0
        await site.journal.survey()
        return Ended("done", "Writes have moved, and none was lost.")
    if fenced or not progress:
        # The old site either sees our opening or opens a later epoch itself. Say which.
        run.step("wait for writes to reopen")
        fenced_at = clock.now() - sum(step.seconds for step in operation.steps if step.name not in ("check", "drain"))
        after = await _await_scribe(run, MAX_PAUSE_S - (clock.now() - fenced_at) - 2)
        operation.write_pause_seconds = clock.now() - fenced_at if fenced else 0
        if after and after.writer == site.name:
            return Ended("done", "Writes have moved.")
        if not after and not (progress and progress.outcome):
            return Ended("unknown", "Contact was lost in the middle of the switch.", "Ask `status`.")
    else:
        operation.write_pause_seconds = 0
    why = progress.reason if progress and progress.outcome else "its scribe was lost"
    return Ended("aborted", f"The switch was aborted: {why}.", "See `status`, then run the same command again.")


async def failover(run: Run, order: cases.Failover, observer: Observer) -> Ended:
    site, operation = run.site, run.operation
    if not run.resumed:
        run.step("check")
        await _check_failover(run, order)
        if order.dry_run:
            return await _predict_loss(run, observer)
        await run.save()
    call = lambda step: m.Seize(operation.id, order.confirm_down, order.expect_epoch, step)  # noqa: E731
    progress = await _follow(run, call, _OPEN_S)
    if progress and progress.outcome == "refused" and site.journal.state.operation != operation.id:
        return Ended("refused", f"The failover was refused: {progress.reason}.", "See `status`.")
    if progress and progress.outcome == "done":
        operation.writes_open_seconds = run.refresh().seconds
    elif (state := await _await_scribe(run, _OPEN_S if progress and not progress.outcome else 10)) is None:
        next_step = "Ask `status`. If it has, its report is written once two places answer."
        return Ended("unknown", "Contact was lost, and the failover may or may not have taken effect.", next_step)
    elif state.writer != site.name:
        return Ended("refused", "The failover did not take effect.", "See `status`.")
    return await finish_failover(run)


async def finish_failover(run: Run) -> Ended:
    site, operation = run.site, run.operation
    state = await persist(run.state, 30)
    await site.journal.changed.until(lambda: not (f := site.journal.state.failover) or f.promoted, _OPEN_S)
    pending = site.journal.state.failover
    if state.operation != operation.id:
        await site.journal.changed.until(lambda: not site.journal.state.failover, _OPEN_S)
        earlier = await site.stores.casebook.operation(state.operation)
        operation.complete = not earlier or earlier.complete is not False
        await run.count([state.operation], by="finding")
        alone = " alone, and takes no deletes until a second place is back" if len(state.voters) < 2 else ""
        return Ended("done", f"{site.name} was already the writer, and writes{alone}.")
    operation.resume["report"] = operation.id
    if pending and not pending.promoted:
        return Ended("needs_attention", f"{site.name} has not managed to open writes.", "Run `check`.")
    if pending:
        doubt = await write_report(run, pending)
        operation.complete = not doubt
        operation.resume["doubt"] = doubt
        await run.save()
        await persist(lambda: site.journal.amend(m.Reported(site.name, operation.id)), 60)
    lines = sum((await run.count([operation.id], by="finding")).values())
    next_step = f"Read `report`, and run `rejoin --site {site.peer_name}` when it is back."
    if not operation.complete:
        return Ended("needs_attention", f"The report is incomplete: {operation.resume.get('doubt')}.", next_step)
    return Ended("done", f"Writes have moved. The report is complete, and lists {counted(lines, 'key')}.", next_step)


async def abort(run: Run) -> Ended:
    run.step("end the drain")
    for operation in await run.site.stores.casebook.operations(100):
        if isinstance(operation.order, cases.Switch) and operation.outcome is None:
            for scribe in run.site.config.places[operation.order.to].scribes:
                with contextlib.suppress(Unreachable):
                    call = m.Inquire(operation.id, cancel=not run.operation.order.dry_run)
                    if (progress := await run.site.network.call(scribe, call, 1.5)) and not progress.outcome:
                        if progress.step in ("check", "drain"):
                            return Ended("done", f"Switch {operation.id} is being aborted, before any fence.")
                        return Ended("refused", "The switch has fenced, and will finish or abort by itself.")
    return Ended("done", "No switch is draining.")


async def _state_or_refuse(run: Run) -> State:
    try:
        return await run.state(1.0)
    except Unreachable as error:
        raise Ended("refused", f"From {run.site.name}, {error}.", "See `status`.") from error


def _expect_epoch(state: State, expected: int | None) -> None:
    if expected not in (None, state.epoch):
        raise Ended("refused", f"The epoch is {state.epoch}, not {expected}.", "See `status` before you decide again.")


async def _check_whole(run: Run) -> None:
    site = run.site
    try:
        async with asyncio.timeout(5):
            marks = await site.stores.proven_marks()
    except FAULTS as error:
        raise Ended("refused", f"{site.name}'s database does not answer.", "Run `check`.") from error
    if partial := [store for store in STORES[:3] if marks[store] < site.journal.tip.start]:
        why = f"{site.name} has not finished its first copy of {' and '.join(partial)}."
        raise Ended("refused", why, f"Run `rejoin --site {site.name}`, which waits for it.")
    if whole_through(marks) < site.journal.tip.start:
        raise Ended("refused", f"{site.name} has not applied the deletes yet.", "Try again in a moment.")


async def _check_standby(run: Run, state: State) -> None:
    site = run.site
    if state.failover or state.sites[site.name].standing != "member":
        why = f"{site.name} has not rejoined since the last failover."
        raise Ended("refused", why, f"Run `rejoin --site {site.name}` first.")
    await _check_whole(run)
    try:
        await site.network.call(state.scribe, m.Inquire(""), 2.0)
        async with asyncio.timeout(3):
            for bodies in site.stores.bodies.values():
                await bodies.beacon()
    except FAULTS as error:
        at_fault = f"{state.writer}'s scribe" if isinstance(error, Unreachable) else f"One of {site.name}'s stores"
        raise Ended("refused", f"{at_fault} does not answer.", f"If {state.writer} is lost, use `failover`.") from error


async def _check_failover(run: Run, order: cases.Failover) -> None:
    site, journal = run.site, run.site.journal
    if site.name in order.confirm_down:
        raise Ended("refused", f"{site.name} cannot both be down and take over.")
    tips = await journal.ask(m.Peek(), 1.5, lambda tips: quorum.is_quorum(journal.places, tuple(journal.places), tips))
    answering = quorum.holding(journal.places, {keeper for keeper, tip in tips.items() if tip.health != "amnesiac"})
    silent = [place for place in journal.places if place not in (*answering, *order.confirm_down)]
    if len(answering) < 2 and silent:
        flags = " ".join(f"--confirm-down {place}" for place in silent)
        why = f"Too few places answer: {', '.join(silent)} may still be running."
        raise Ended("refused", why, f"Only once you have made sure that they are stopped, add {flags}.")
    await journal.changed.until(lambda: any(tip.state for tip in journal.tips.values()), 1)
    _expect_epoch(journal.state, order.expect_epoch)
    if journal.state.writer != site.name:
        await _check_whole(run)


async def _predict_pause(run: Run, order: cases.Switch, observer: Observer) -> Ended:
    status = await observer.status()
    lags = {store: lag for store, lag in status.sites[order.to].stores.items() if store != "cache"}
    store = max(lags, key=lambda name: lags[name].behind_seconds or 0)
    behind_s = lags[store].behind_seconds or 0
    # The handoff crosses the link once. Under load, the last writes must also commit, and their files be fetched.
    round_trips = 2.5 if any(lag.behind_keys for lag in lags.values()) else 0.6
    # Under a second is the auditors' own delay, which a switch does not wait for.
    run.operation.write_pause_seconds = pause_s = round_trips * run.site.journal.round_trip_s + (
        behind_s if behind_s > 1 else 0
    )
    if behind_s > 1:
        keys = counted(lags[store].behind_keys or 0, "key")
        lag = f"{order.to} is not caught up: {store} is {keys} and {behind_s:.1f} s behind."
        if pause_s > order.max_pause_s or observer.stuck(order.to, store):
            return Ended("refused", lag, "A switch would wait for it, and abort if it did not catch up.")
        return Ended("done", f"{lag} A switch would drain first, then pause writes for up to {pause_s:.1f} s.")
    return Ended("done", f"{order.to} is caught up. A switch would pause writes for about {pause_s:.2f} s.")


async def _predict_loss(run: Run, observer: Observer) -> Ended:
    status = await observer.status()
    if status.writer == run.site.name:
        return Ended("done", f"{run.site.name} already writes.")
    if status.at_risk_keys is None:
        return Ended("done", "How many keys a failover would lose is not known yet.")
    lost = status.sites[run.site.name].stores["rows"].behind_keys or 0
    run.operation.counts = {"lost": lost, "dangling": max(0, status.at_risk_keys - lost)}
    return Ended("done", f"A failover now would leave up to {counted(status.at_risk_keys, 'key')} lost or unavailable.")


async def _choose_scribe(run: Run) -> str | None:
    """The one that already has this move; else, unless resuming, the one in office or the first that answers."""
    site = run.site
    scribes = list(site.config.places[site.name].scribes)
    replies = await site.journal.ask(m.Inquire(run.operation.id), 0.5, keepers=scribes)
    if knows := [scribe for scribe in scribes if replies.get(scribe)]:
        return knows[0]
    if run.resumed:
        return None
    if not replies:
        raise Ended("refused", f"No scribe at {site.name} answers.", "Start one, then run the same command again.")
    return site.journal.state.scribe if site.journal.state.scribe in replies else min(replies, key=scribes.index)


async def _follow(run: Run, call: Callable[[str], m.Call[m.Progress]], patience_s: float) -> m.Progress | None:
    """The move's end; or the last word of it, if the scribe falls silent or takes too long."""
    scribe, progress = await _choose_scribe(run), None
    started = heard_at = clock.now()
    while scribe and clock.now() - heard_at < _SCRIBE_SILENT_S and clock.now() - started < patience_s + 5:
        try:
            progress = await run.site.network.call(scribe, call(progress.step if progress else "check"), 1.5)
        except NotDelivered:
            break
        except Unreachable:
            # A scribe that has restarted must not be told to begin again.
            with contextlib.suppress(Unreachable):
                if not await run.site.network.call(scribe, m.Inquire(run.operation.id), 1.5):
                    break
            continue
        heard_at = clock.now()
        for step in progress.steps:
            if all(step != known.name for known in run.operation.steps):
                run.step(step)
        run.advance(0, progress.behind or None)
        if progress.outcome:
            break
        if progress.step == "open the new epoch" and run.refresh().steps[-1].seconds > MAX_PAUSE_S / 2:
            break
    return progress


async def _await_scribe(run: Run, timeout_s: float) -> State | None:
    """The state, once some scribe is making records safe again."""
    journal, deadline = run.site.journal, clock.now() + max(timeout_s, 1)
    first = None
    while clock.now() < deadline:
        tips = await journal.survey()
        if journal.decisive(tips):
            first = first or journal.tip.last
            if max(tip.safe for tip in tips.values()) > first:
                return journal.state
        await asyncio.sleep(0.05)
    return None
