"""A planned switch, as a controller runs it at the site that is to write: check, hand it to a scribe, and follow."""

import asyncio

from siteswitch.network.calls import Unreachable
from siteswitch.operations import trial
from siteswitch.operations.moves import MAX_PAUSE_S, await_scribe, expect_epoch, follow, start_over_if_unbegun
from siteswitch.operations.pause import Fire, Pause
from siteswitch.operations.run import Ended, Run, counted
from siteswitch.operations.status.gathering import Observer
from siteswitch.operations.turns import await_switch_here, wait_for_moves_away
from siteswitch.protocol import cases, operations
from siteswitch.protocol.journal import DURABLE, State, Store
from siteswitch.protocol.messages.controllers import Sync
from siteswitch.protocol.messages.moves import Inquire, Progress
from siteswitch.protocol.moves import Checked
from siteswitch.runtime import clock
from siteswitch.runtime.retry import persist

_LEAST_ROUND_TRIPS = 4.5
"""See `_budget_s` in `scribe/handoff.py`."""


async def switch(run: Run, order: operations.Switch, observer: Observer, fire: Fire) -> Ended:
    await start_over_if_unbegun(run)
    unattended_s = await run.unattended_s() if run.resumed else 0
    if not run.resumed and (ended := await _check(run, order, observer)):
        return ended
    checked = Checked.of(run.operation)
    order = operations.Switch(order.to, min(order.max_pause_s, MAX_PAUSE_S), order.drain_timeout_s, checked.epoch)
    with observer.jobs.stopped(run.site.peer_name):
        if not (run.resumed or run.operation.part_of):  # During a way back, writes are down.
            await observer.jobs.await_stop(run, run.site.peer_name)
        # The scribe drains, has the old site fenced, drains the rest and opens the new epoch: see `scribe/handoff.py`.
        pause = Pause(run, order, fire)
        try:
            progress = await follow(run, pause.call, order.drain_timeout_s + order.max_pause_s, pause.begin)
            ended = await _how_it_ended(run, progress, checked)
        finally:
            await pause.end()
    if ended.outcome == "done" and not run.operation.part_of and (ending := await _as_the_first(run, observer)):
        return ending
    return await trial.after_switch(run, order, observer.survey, ended, unattended_s)


async def _as_the_first(run: Run, observer: Observer) -> Ended | None:
    """If another switch has moved the writes here and did not end well, neither does this one."""
    first = await await_switch_here(run)
    if not first or first.outcome in (None, "done"):
        return None
    if (await run.state()).writer != run.site.name:
        happened = f"Switch {first.id} came first, and the writes have gone back."
        return Ended("aborted", happened, "`history` says why.")
    return await trial.after_stuck_switch(run, observer.survey, first.id)


async def _check(run: Run, order: operations.Switch, observer: Observer) -> Ended | None:
    """None if the switch is to go ahead. That is then on record."""
    site, operation = run.site, run.operation
    run.step(operations.CHECK)
    state = await _state_or_refuse(run, order)
    # A way back waits for no order: writes are down, and any other would wait for its switch.
    waited = not operation.part_of and await wait_for_moves_away(run, order)
    if waited:
        run.step(operations.CHECK)
    if waited or state.writer == site.name:
        state = await _state_or_refuse(run, order)
    if state.writer == site.name:
        operation.write_pause_seconds = 0
        return await _as_the_first(run, observer) or Ended("done", f"{site.name} already writes.")
    warnings = await trial.before_switch(run, order, state, observer.survey)
    if operation.unprotected_tables and (tables := site.stores.tables()):
        # The survey's list may be from before an `adopt`. The check has shown that both sites protect the same tables.
        protected = (await tables.layout()).protected
        operation.unprotected_tables = [name for name in operation.unprotected_tables if name not in protected]
    if order.dry_run:
        predicted = await _predict_pause(run, order, observer)
        return Ended(predicted.outcome, predicted.happened + warnings, predicted.next_step)
    Checked(state.operation, state.epoch).note_in(operation)
    await run.save()
    site.tasks.spawn(run.colleagues.call_peer(Sync(), 5))  # Should this site be lost, the other ends the switch.
    return None


async def _how_it_ended(run: Run, progress: Progress | None, checked: Checked) -> Ended:
    site, operation = run.site, run.operation
    if progress and progress.outcome == "done":
        operation.write_pause_seconds, operation.held_s = progress.pause_s or 0, progress.held_s
        await site.journal.survey()
        behind = ", ".join(operation.unprotected_tables)
        told = f"but all that was written to {behind} has stayed behind" if behind else "and none was lost"
        return _moved(run, f"Writes have moved, {told}.{progress.reason and f' {progress.reason}.'}")
    fenced = any(step.name == operations.FENCE for step in operation.steps)
    # A scribe that was told to end a switch before it began may have carried it out in an earlier life.
    lost = not (progress and progress.outcome and progress.step != operations.CHECK)
    if fenced or lost:
        now, barred = await _wait_for_writes(run, fenced=fenced)
        if now and now.writer == site.name:
            return _moved(run, "Writes have moved.")
        if lost and now and checked.is_overtaken(now):
            return Ended("unknown", "A later move has overtaken the switch, which may have finished.", "See `history`.")
        if lost and not (barred or (now and checked.is_sealed(now))):
            return Ended("unknown", "Contact was lost in the middle of the switch.", "Ask `status`.")
    else:
        operation.write_pause_seconds = 0
    why = progress.reason if progress and progress.outcome else "its scribe was lost"
    return Ended("aborted", f"The switch was aborted: {why}.", "See `status`, then run the same command again.")


async def _wait_for_writes(run: Run, *, fenced: bool) -> tuple[State | None, bool]:
    """The old site either sees our opening or opens a later epoch itself. Notes how long writes paused.

    Returns the state by then, and whether its scribe has said that it will not hand over.
    """
    operation = run.operation
    run.step("wait for writes to reopen")
    paused = [step for step in operation.steps if step.name not in (*operations.PRELUDE, operations.DRAIN)]
    fenced_at = clock.now() - sum(step.seconds for step in paused)
    deadline = fenced_at + MAX_PAUSE_S - 2
    words = await _bar(run, deadline)
    state = await await_scribe(run.site, deadline - clock.now())
    word = words.get(state.scribe) if state else None
    if word and word.pause_s is not None:
        operation.write_pause_seconds = word.pause_s
    else:
        operation.write_pause_seconds = clock.now() - fenced_at if fenced else 0
    return state, word is not None


def _moved(run: Run, happened: str) -> Ended:
    state = run.site.journal.state
    if state.writer == run.site.name and state.operation != run.operation.id:
        return Ended(
            "done", f"{run.site.name} already writes: operation {state.operation} came first.", "Read `report`."
        )
    return Ended("done", happened)


async def _bar(run: Run, deadline: float) -> dict[str, Progress]:
    """Our scribe may only be frozen, and carry on when it wakes. So tell the old site's not to hand over to it.

    Returns the word of each that will not, or has done with it. One that restarts forgets, but it then opens a new
    epoch, and a switch holds only for the epoch that it was checked in.
    """
    site, call = run.site, Inquire(run.operation.id, cancel=True)
    scribes = [name for place in site.config.places.values() for name in place.scribes]
    while True:
        told = await site.journal.ask(call, 1.5, lambda told: site.journal.state.scribe in told, scribes)
        old = {name: word for name in site.config.places[site.peer_name].scribes if (word := told.get(name))}
        if all(word.outcome for word in old.values()) or clock.now() > deadline:
            return {name: word for name, word in old.items() if word.outcome}
        await asyncio.sleep(0.05)


async def _state_or_refuse(run: Run, order: operations.Switch) -> State:
    try:
        state = await run.state(1.0)
    except Unreachable as error:
        raise Ended("refused", f"From {run.site.name}, {error}.", "See `status`.") from error
    expect_epoch(state, order.expect_epoch)
    return state


def _expect_fence(run: Run, writer: cases.SiteStatus) -> None:
    """A database that only refuses writes can still be fenced, and goes on reporting its watermarks."""
    if writer.stores["rows"].behind_keys is None and (failing := writer.failing_databases):
        why = f"A switch would abort: {run.site.peer_name} could not fence {failing[0]}, which does not answer."
        raise Ended("refused", why, f"Mend that, or run `failover --to {run.site.name}`.")


async def _predict_pause(run: Run, order: operations.Switch, observer: Observer) -> Ended:
    async def known_lags() -> dict[Store, cases.StoreLag]:
        sites = (await observer.status()).sites
        stores = sites[order.to].stores
        if any(stores[store].behind_keys is None for store in DURABLE):
            raise Unreachable(f"How far {order.to} trails is not known.")
        _expect_fence(run, sites[run.site.peer_name])
        return {store: stores[store] for store in DURABLE}

    try:
        lags = await persist(known_lags, 3)
    except Unreachable as error:
        return Ended("refused", str(error), "See `status`.")
    store = max(lags, key=lambda name: lags[name].behind_seconds or 0)
    behind_s = lags[store].behind_seconds or 0
    # The handoff crosses the link once. Under load, the last writes must also commit, and their files be stored.
    round_trips = 1.5 if any(lag.behind_keys for lag in lags.values()) else 0.6
    # Under a second is the auditors' own delay, which a switch does not wait for.
    run.operation.write_pause_seconds = pause_s = round_trips * run.site.journal.round_trip_s + (
        behind_s if behind_s > 1 else 0
    )
    if behind_s > 1:
        keys = counted(lags[store].behind_keys or 0, "key")
        lag = f"{order.to} is not caught up: {store} is {keys} and {behind_s:.1f} s behind."
        if pause_s > order.max_pause_s or observer.stuck(order.to, store):
            run.wait_for(f"{order.to}'s {store}")
            return Ended("refused", lag, "A switch would wait for it, and abort if it did not catch up.")
        return Ended("done", f"{lag} A switch would drain first, then pause writes for up to {pause_s:.1f} s.")
    if order.max_pause_s < (least_s := _LEAST_ROUND_TRIPS * run.site.journal.round_trip_s):
        why = f"A pause of {order.max_pause_s:g} s is too short to cross the link and, if need be, go back."
        return Ended("refused", why, f"Allow more than {least_s:.2f} s, or the switch would abort.")
    return Ended("done", f"{order.to} is caught up. A switch would pause writes for about {pause_s:.2f} s.")
