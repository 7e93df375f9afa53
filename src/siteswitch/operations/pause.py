"""What a switch has its controller do when it has drained: stop the jobs, and run the hooks that hold requests."""

import asyncio
import contextlib
from itertools import dropwhile
from typing import Protocol

from siteswitch.operations.jobs import JobPause
from siteswitch.operations.run import Run
from siteswitch.protocol.messages.moves import Gate, Inherit
from siteswitch.protocol.moves import LONGEST_HANDOFF_S
from siteswitch.protocol.operations import HOLD, Moment, Switch
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS


class Fire(Protocol):
    async def __call__(self, run: Run, moments: tuple[Moment, ...], *, limit_s: float = ...) -> bool:
        """Runs the hooks that are due. Returns whether all succeeded."""


class Pause:
    def __init__(self, run: Run, order: Switch, fire: Fire, jobs: JobPause) -> None:
        self._run, self._order, self._fire, self._jobs = run, order, fire, jobs
        moments = {when for hook in run.site.config.hooks.values() if "switch" in hook.operations for when in hook.when}
        self._hooked = bool(moments & {"pause", "resume"}) and not run.operation.part_of
        # A scribe of release 0.7.0 knows nothing of jobs, and waits for them only at its gate.
        state = run.site.journal.state_if_known()
        jobs_at_gate = self._has_jobs and state is not None and state.level < 2
        self._gate: Gate = "wait" if self._hooked or jobs_at_gate else "open"
        self._began: float | None = None
        self._releasing: asyncio.Task[None] | None = None
        held = [step.seconds for step in dropwhile(lambda step: step.name != HOLD, run.refresh().steps)]
        if held and not any(hook.when == "resume" and hook.succeeded for hook in run.operation.hooks):
            self._began = clock.now() - (run.left_for_s() or 0) - sum(held)  # An earlier controller left them held.

    def call(self, seen_step: str, begun: bool) -> Inherit:
        switch = self._run.operation
        return Inherit(switch.id, self._order, seen_step, begun, self._gate, self._has_jobs, bool(switch.may_owe))

    @property
    def _has_jobs(self) -> bool:
        """A way back waits for none, since writes are down."""
        return self._jobs.has_jobs and not self._run.operation.part_of

    async def begin(self, step: str) -> None:
        self._jobs.stop()
        if step != HOLD or self._gate != "wait":
            return
        if not await self._jobs.await_stop(min(self._order.max_pause_s / 2, LONGEST_HANDOFF_S)):
            return  # The scribe gives up by itself.
        if not self._hooked:
            self._gate = "open"
        else:
            self._began = clock.now() if self._began is None else self._began
            with contextlib.suppress(*FAULTS):
                await self._run.save()  # So that a successor counts the hold.
            held = await self._fire(self._run, ("pause",), limit_s=self._order.max_pause_s / 2)
            self._gate = "open" if held else "shut"

    @property
    def seconds(self) -> float:
        return 0 if self._began is None else clock.now() - self._began

    async def release(self, patience_s: float | None) -> None:
        """Hooks that take longer than this go on. So do their requests' waits, which are counted when they end."""
        # A controller that has taken over cannot know whether the first one held requests.
        if not self._releasing and (self._began is not None or (self._hooked and self._run.resumed)):
            self._releasing = self._run.site.tasks.spawn(self._resume())
        if self._releasing and not (await asyncio.wait([self._releasing], timeout=patience_s))[0]:
            self._count()

    async def end(self) -> None:
        await self.release(0)
        if self._releasing:
            await self._releasing

    async def _resume(self) -> None:
        await self._fire(self._run, ("resume",))
        self._count()

    def _count(self) -> None:
        if self._began is not None:
            operation = self._run.operation
            operation.write_pause_seconds = max(operation.write_pause_seconds or 0, self.seconds)
