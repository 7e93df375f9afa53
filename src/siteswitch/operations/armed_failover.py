"""The steps in which an armed failover differs from an operator's. It never passes an operator's word.

Whatever goes wrong before its opening, it only stops. Promises move nothing, so the old site resumes by a takeover.
A hook may stop that site, so none runs until the opening is safe, and nothing stops the failover from then on.
"""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Coroutine
from functools import partial

from siteswitch.operations import evidence
from siteswitch.operations.arming import is_held_back, other_release
from siteswitch.operations.moves import OPEN_S, await_scribe, follow
from siteswitch.operations.run import Ended, Run, amend_record
from siteswitch.operations.status.survey import Survey
from siteswitch.protocol import operations, readiness
from siteswitch.protocol.arming import Arming, obstacle
from siteswitch.protocol.cases import Problem
from siteswitch.protocol.messages.moves import Gate, Inquire, Progress, Seize
from siteswitch.protocol.steps.armed import Seen, Step
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS

_READY_S = 5.0
"""The loss of the other site can make one of this site's checks slow."""
_ENDING_S, _ASK_S, _AGAIN_S = 6.0, 1.5, 0.1
_NEXT = "It is disarmed. The old site resumes by itself if it can. If it is lost, run `failover --to {} --dry-run`."
Hooks = Callable[[], Coroutine[None, None, object]]


async def run_before_hooks(run: Run, before: Hooks) -> None:
    """They are told to act on the old site, so a controller that wakes late must see that it is still out."""
    with contextlib.suppress(*FAULTS):  # The journal decides that, so the database need not answer.
        if not run.operation.outcome:
            await run.save()
    state = await run.state(math.inf)
    if state.operation == run.operation.id and state.sites[run.site.peer_name].standing != "member":
        await before()
    run.operation.owes_before = None

    def note(record: operations.Operation) -> None:
        record.hooks, record.owes_before = run.operation.hooks, None

    if run.operation.outcome:
        await amend_record(run.site, run.operation.id, note)


class Firing:
    def __init__(self, run: Run, survey: Survey, before: Hooks, report: Callable[[], Awaitable[Ended]]) -> None:
        """`before` runs the hooks."""
        self._run, self._site, self._survey, self._before = run, run.site, survey, before
        self._arming = Arming()
        self._progress: Progress | None = None
        hooks = run.site.config.hooks.values()
        self._is_hooked = any("before" in hook.when and "failover" in hook.operations for hook in hooks)
        self._hooks: asyncio.Future[object] | None = None
        self.actions: dict[Step, Callable[[], Awaitable[Ended | None]]] = {
            Step.CHECK: self._check,
            Step.HAND_OVER: self._hand_over,
            Step.CALL_OFF: self._call_off,
            Step.REPORT: partial(self._report, report),
        }

    def observe(self) -> Seen:
        return Seen(self._run.resumed, self._progress)

    def _declined(self, why: str) -> Ended:
        return Ended("refused", f"The armed failover declined: {why.rstrip('.')}.", _NEXT.format(self._site.name))

    async def _check(self) -> Ended | None:
        run, site, state = self._run, self._site, self._site.journal.state
        run.step(operations.CHECK)
        self._arming = arming = state.arming
        if not arming.is_armed or arming.operation != run.operation.armed_by or await is_held_back(site, arming):
            return self._declined("it had just been disarmed")
        if why := obstacle(state, site.name):
            return self._declined(why)
        if release := other_release(self._survey, arming.release):
            return self._declined(f"an upgrade to release {release} has begun")
        if tables := sorted(set(self._survey.unprotected_tables()).difference(arming.leaves_behind)):
            return self._declined(f"it would leave behind all that was written to {', '.join(tables)}")
        deadline = clock.now() + _READY_S
        while problems := await self._unfitness():
            if clock.now() > deadline:
                return self._declined(f"{site.name} is not ready. {readiness.summary(problems)}")
            await asyncio.sleep(_AGAIN_S)
        run.operation.repairs_at_once, run.operation.checked_after = True, state.operation
        run.operation.owes_before = self._is_hooked or None
        await run.save()
        return None

    async def _unfitness(self) -> list[Problem]:
        """Nothing here asks the lost site, as a switch's comparison of the tables would."""
        site = self._site
        unmet, verdict = await asyncio.gather(
            evidence.unmet_by_arming(site, self._arming), self._survey.verdict(site.name)
        )
        return [*verdict.problems, *unmet]

    async def _hand_over(self) -> None:
        run = self._run

        def seize(seen_step: str, begun: bool) -> Seize:
            is_waiting = self._is_hooked and not (self._hooks and self._hooks.done())
            gate: Gate = "wait" if is_waiting else "open"
            return Seize(run.operation.id, (), None, seen_step, begun, arming=self._arming, gate=gate)

        async def at_gate(_step: str) -> None:
            self._begin_hooks()

        try:
            self._progress = await follow(run, seize, OPEN_S, at_gate)
        except Ended as ending:
            raise self._declined(ending.happened) if ending.outcome == "refused" else ending from None
        if self._progress and self._progress.outcome == "done":
            run.operation.writes_open_seconds = run.refresh().seconds

    def _begin_hooks(self) -> asyncio.Future[object]:
        """They run while the scribe is followed, so that it can tell slow hooks from a dead controller."""
        self._hooks = self._hooks or self._site.tasks.spawn(run_before_hooks(self._run, self._before))
        return self._hooks

    def close(self) -> None:
        """Hooks that have yet to end stay owed."""
        if self._hooks:
            self._hooks.cancel()

    async def _report(self, report: Callable[[], Awaitable[Ended]]) -> Ended:
        await self._begin_hooks()  # The scribe or the controller may have changed before they had all run.
        return await report()

    async def _call_off(self) -> Ended | None:
        """None if it is too late for that, and this site writes."""
        run, site, id_ = self._run, self._site, self._run.operation.id
        if self._progress and self._progress.outcome == "refused":
            return self._declined(self._progress.reason)
        scribes, deadline = list(site.config.places[site.name].scribes), clock.now() + _ENDING_S
        while True:
            told = await site.journal.ask(Inquire(id_, cancel=True), _ASK_S, nodes=scribes)
            await site.journal.survey()
            has_opened = site.journal.state.operation == id_
            if has_opened or all(one and one.outcome for one in told.values()) or clock.now() > deadline:
                break
            await asyncio.sleep(_AGAIN_S)
        if has_opened and (state := await await_scribe(site, OPEN_S)) and state.operation == id_:
            if not run.operation.has_step(operations.CONSENTED):
                run.step(operations.CONSENTED)
            return None
        # A silent keeper may hold its opening, so nobody can say that nothing has changed.
        why = "The armed failover was broken off, and no epoch of its own is open."
        return Ended("needs_attention", why, _NEXT.format(site.name))
