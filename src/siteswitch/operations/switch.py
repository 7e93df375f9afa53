"""A planned switch, as a controller runs it at the site that is to write. `protocol/steps/` orders its steps."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack, suppress
from functools import partial

from siteswitch.network.calls import Unreachable
from siteswitch.operations import trial, way_back
from siteswitch.operations.jobs import JobPause
from siteswitch.operations.moves import await_scribe, expect_epoch, follow, start_over_if_unbegun
from siteswitch.operations.owed_bodies import await_bodies
from siteswitch.operations.pause import Fire, Pause
from siteswitch.operations.run import Ended, Run, counted
from siteswitch.operations.status.gathering import Observer
from siteswitch.operations.turns import await_switch_here, wait_for_moves_away
from siteswitch.protocol import cases, operations
from siteswitch.protocol.journal import DURABLE, State, Store
from siteswitch.protocol.messages.controllers import Sync
from siteswitch.protocol.messages.moves import Inquire, Progress
from siteswitch.protocol.moves import (
    FIRST_WRITE_S,
    JOB_START_S,
    MAX_PAUSE_S,
    Checked,
    bodies_s,
    release_s,
    trial_s,
    way_back_of,
)
from siteswitch.protocol.steps.switch import TABLE, Seen, Step, has_fenced, is_scribe_lost, may_start_way_back
from siteswitch.runtime import clock
from siteswitch.runtime.retry import persist
from siteswitch.scribe.drain import owes_bodies

_LEAST_ROUND_TRIPS = 4.5
"""See `_budget_s` in `scribe/handoff.py`."""


async def switch(run: Run, order: operations.Switch, observer: Observer, fire: Fire) -> Ended:
    async with AsyncExitStack() as finally_:
        switching = _Switching(run, order, observer, fire, finally_)
        return await run.carry_out(TABLE, switching.actions, switching.observe)


class _Switching:
    def __init__(
        self, run: Run, order: operations.Switch, observer: Observer, fire: Fire, finally_: AsyncExitStack
    ) -> None:
        self._run, self._site, self._operation, self._order = run, run.site, run.operation, order
        self._observer, self._fire, self._finally = observer, fire, finally_
        self._jobs = JobPause(run, observer.jobs)
        finally_.callback(self._jobs.release)
        self._allowed_s = min(order.max_pause_s, MAX_PAUSE_S)
        self._unattended_s: float | None = 0
        """How long it had no controller. None if it has lapsed."""
        self._state: State | None = None
        """The one that it was checked against."""
        self._warnings = ""
        self._pause: Pause | None = None
        self._progress: Progress | None = None
        self._ended: Ended | None = None
        """How the move of the epoch did."""
        self.actions: dict[Step, Callable[[], Awaitable[Ended | None]]] = {
            Step.TAKE_OVER: self._take_over,
            Step.CHECK: self._check,
            Step.STAY: self._stay,
            Step.TRY_THE_SITE: self._try_the_site,
            Step.PREDICT: self._predict,
            Step.RECORD: self._record,
            Step.HAND_OVER: self._hand_over,
            Step.WAIT_FOR_WRITES: self._wait_for_writes,
            Step.RELEASE: self._release,
            Step.AWAIT_THE_FIRST: partial(_as_the_first, run, observer),
            Step.TRY_WRITES: self._try_writes,
            Step.GO_BACK: self._go_back,
            Step.GIVE_UP: self._give_up,
            Step.END: self._end,
        }

    def observe(self) -> Seen:
        moved_by = None
        with suppress(Unreachable):
            moved_by = self._site.journal.state.operation
        return Seen(
            resumed=self._run.resumed,
            lapsed=self._unattended_s is None,
            writes_here=self._state is not None and self._state.writer == self._site.name,
            moved_here=moved_by == self._operation.id,
            moved_back=moved_by == way_back_of(self._operation.id),
            progress=self._progress,
            done=self._ended is not None and self._ended.outcome == "done",
        )

    async def _take_over(self) -> None:
        await start_over_if_unbegun(self._run)
        self._unattended_s = await self._run.unattended_s() if self._run.resumed else 0

    async def _check(self) -> None:
        run, order = self._run, self._order
        run.step(operations.CHECK)
        self._state = await _state_or_refuse(run, order)
        # A way back waits for no order: writes are down, and any other would wait for its switch.
        waited = not self._operation.part_of and await wait_for_moves_away(run, order)
        if waited:
            run.step(operations.CHECK)
        if waited or self._state.writer == self._site.name:
            self._state = await _state_or_refuse(run, order)

    async def _stay(self) -> Ended:
        self._operation.write_pause_seconds = 0
        return await _as_the_first(self._run, self._observer) or Ended("done", f"{self._site.name} already writes.")

    async def _try_the_site(self) -> None:
        assert self._state
        operation = self._operation
        self._warnings = await trial.before_switch(self._run, self._order, self._state, self._observer.survey)
        if operation.unprotected_tables and (tables := self._site.stores.tables()):
            # The survey's list may be from before an `adopt`. The check has shown that both sites protect the same.
            layout = await tables.layout()
            protected = {*layout.protected, *layout.kept_sequences}
            named = {*operation.unprotected_tables, *await tables.unprotected(self._site.config.adopt.leave_out)}
            operation.unprotected_tables = sorted(name for name in named if name not in protected)

    async def _predict(self) -> Ended:
        predicted = await _predict_pause(self._run, self._order, self._observer)
        disarms = " It would disarm the armed failover." if self._was_armed else ""
        return Ended(predicted.outcome, predicted.happened + self._warnings + disarms, predicted.next_step)

    @property
    def _was_armed(self) -> bool:
        return self._state is not None and self._state.arming.is_armed

    async def _record(self) -> None:
        assert self._state
        Checked(self._state.operation, self._state.epoch).note_in(self._operation)
        self._operation.may_owe = owes_bodies(self._site, self._state) or None
        await self._run.save()
        # Should this site be lost, the other ends the switch.
        self._site.tasks.spawn(self._run.colleagues.call_peer(Sync(), 5))

    async def _hand_over(self) -> None:
        """The scribe drains, has the old site fenced, drains the rest and opens the epoch: see `scribe/handoff.py`."""
        run, operation, timeout_s = self._run, self._operation, self._order.drain_timeout_s
        order = operations.Switch(self._order.to, self._allowed_s, timeout_s, operation.checked_in)
        self._pause = pause = Pause(run, order, self._fire, self._jobs)
        if operation.part_of:
            self._jobs.stop()
        self._finally.push_async_callback(pause.end)
        self._progress = progress = await follow(run, pause.call, timeout_s + self._allowed_s, pause.begin)
        if progress:
            self._jobs.note(progress)
        if progress and progress.outcome == "done":
            operation.write_pause_seconds, operation.held_s = progress.pause_s or 0, progress.held_s
            await self._site.journal.survey()
            behind = ", ".join(operation.unprotected_tables)
            told = f"but all that was written to {behind} has stayed behind" if behind else "and none was lost"
            notes = (
                progress.reason and f" {progress.reason}."
            ) + " It has disarmed the armed failover." * self._was_armed
            self._ended = _moved(run, f"Writes have moved, {told}.{notes}")
        elif not (has_fenced(operation) or is_scribe_lost(progress)):
            operation.write_pause_seconds, self._ended = 0, _aborted(progress)

    async def _wait_for_writes(self) -> None:
        checked, lost = Checked.of(self._operation), is_scribe_lost(self._progress)
        now, barred = await _await_either_site(self._run, fenced=has_fenced(self._operation))
        if now and now.writer == self._site.name:
            self._ended = _moved(self._run, "Writes have moved.")
        elif lost and now and checked.is_overtaken(now):
            overtaken = "A later move has overtaken the switch, which may have finished."
            self._ended = Ended("unknown", overtaken, "See `history`.")
        elif lost and not (barred or (now and checked.is_sealed(now))):
            self._ended = Ended("unknown", "Contact was lost in the middle of the switch.", "Ask `status`.")
        else:
            self._ended = _aborted(self._progress)

    async def _release(self) -> None:
        assert self._pause
        self._jobs.release()
        used_s = max(self._used_s, self._pause.seconds) + (self._unattended_s or 0)
        await self._pause.release(release_s(used_s) if self.observe().moved_here else None)

    @property
    def _paused_s(self) -> float:
        return (self._operation.held_s or 0) + (self._operation.write_pause_seconds or 0)

    @property
    def _tried_s(self) -> float:
        steps = self._run.refresh().steps
        return sum(step.seconds for step in steps if step.name in (operations.TRY, operations.RETURN))

    @property
    def _used_s(self) -> float:
        return max(self._paused_s + self._tried_s, self._jobs.seconds)

    async def _try_writes(self) -> Ended | None:
        site, used_s = self._site, self._used_s + (self._unattended_s or 0)
        patience_s = trial_s(used_s, self._allowed_s - self._paused_s)
        self._run.step(operations.TRY)
        owed = site.tasks.spawn(await_bodies(site, self._operation, bodies_s(used_s)))
        self._finally.callback(owed.cancel)
        unwritten, unmet = await asyncio.gather(
            trial.after_switch(site, self._observer.survey, self._operation.id, patience_s, patient=self._run.resumed),
            self._jobs.await_start(site.name, trial_s(used_s, MAX_PAUSE_S)),
        )
        if not (unwritten or unmet or owed.done()):
            self._run.step(operations.BODIES)
            unwritten = await trial.while_copying(self._run, self._observer.survey, owed, patience_s)
        if not (unwritten or (unmet and self.observe().moved_here)):
            if not (unmet := await owed):
                return self._ended
            if _is_overtaken(self._run, self._operation.id):
                return way_back.overtaken(unmet)
        owed.cancel()
        self._operation.trial_failure = unwritten or unmet
        return None

    async def _go_back(self) -> Ended:
        operation, before_s = self._operation, self._operation.write_pause_seconds or 0
        ending = await way_back.go_back(self._run, self._used_s, start=may_start_way_back(operation, self.observe()))
        down_s = before_s + self._tried_s + (self._unattended_s or 0)
        operation.write_pause_seconds = max(operation.write_pause_seconds or 0, down_s)
        return await self._once_the_jobs_are_back(ending)

    async def _once_the_jobs_are_back(self, ending: Ended) -> Ended:
        """A switch has aborted cleanly only once the old site's application runs again, and can write."""
        if ending.outcome != "aborted" or self._run.jobs_stopped_at is None:
            return ending
        unstarted, unwritten = await asyncio.gather(
            self._jobs.await_start(self._site.peer_name, FIRST_WRITE_S),
            trial.after_abort(self._run, self._observer.survey, max(MAX_PAUSE_S - self._used_s, FIRST_WRITE_S)),
        )
        if unstarted:
            return Ended("needs_attention", f"{ending.happened} {unstarted}", "See `status`, and the log of its `run`.")
        return Ended("needs_attention", f"{ending.happened} {unwritten}", "See `status`.") if unwritten else ending

    async def _give_up(self) -> Ended:
        return way_back.stuck(self._run, self._operation.trial_failure or "")

    async def _end(self) -> Ended | None:
        if self.observe().done and (why := await await_bodies(self._site, self._operation, bodies_s(0))):
            return way_back.overtaken(why)
        return self._ended and await self._once_the_jobs_are_back(self._ended)


async def _as_the_first(run: Run, observer: Observer) -> Ended | None:
    """If another switch has moved the writes here and did not end well, neither does this one."""
    first = await await_switch_here(run)
    if not first or first.outcome in (None, "done"):
        return None
    if (await run.state()).writer != run.site.name:
        happened = f"Switch {first.id} came first, and the writes have gone back."
        return Ended("aborted", happened, "`history` says why.")
    if (ended := await trial.after_stuck_switch(run, observer.survey, first.id)) or run.operation.order.dry_run:
        return ended
    if not (why := await await_bodies(run.site, first, bodies_s(0))):
        return None
    return way_back.overtaken(why) if _is_overtaken(run, first.id) else way_back.stuck(run, why)


def _is_overtaken(run: Run, switch: str) -> bool:
    state = run.site.journal.state_if_known()
    return state is not None and state.operation != switch


def _aborted(progress: Progress | None) -> Ended:
    why = progress.reason if progress and progress.outcome else "its scribe was lost"
    return Ended("aborted", f"The switch was aborted: {why}.", "See `status`, then run the same command again.")


async def _await_either_site(run: Run, *, fenced: bool) -> tuple[State | None, bool]:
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
    if observer.jobs.at(run.site.peer_name):  # How long they take to stop is not known.
        run.operation.write_pause_seconds = pause_s = pause_s + JOB_START_S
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
    jobs = ", and for as long as the jobs take to stop" if observer.jobs.at(run.site.peer_name) else ""
    return Ended("done", f"{order.to} is caught up. A switch would pause writes for about {pause_s:.2f} s{jobs}.")
