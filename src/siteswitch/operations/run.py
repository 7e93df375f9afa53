"""One operation as it runs: its steps, its outcome, and the record of both that outlives the controller."""

import asyncio
import contextlib
import logging
import math
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Mapping
from typing import Literal

from msgspec.structs import replace

from siteswitch.network.calls import Unreachable
from siteswitch.operations.colleagues import Colleagues
from siteswitch.protocol import steps
from siteswitch.protocol.journal import State
from siteswitch.protocol.messages.scribes import Standing
from siteswitch.protocol.operations import Failover, Operation, Outcome, Rehearse, Step, Switch
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS, Fault
from siteswitch.runtime.tasks import Signal
from siteswitch.site import Site
from siteswitch.stores.base import StoreError

log = logging.getLogger(__name__)
LAPSE_S = 300.0
_RECORD_S = 5.0


def counted(number: int, noun: str) -> str:
    return f"{number:,} {noun}{'' if number == 1 else 's'}"


class Ended(Exception):
    """Ends an operation early. The reason says what happened and the next step; the state now is added to it."""

    def __init__(self, outcome: Outcome, happened: str, next_step: str = "") -> None:
        super().__init__(happened)
        self.outcome, self.happened, self.next_step = outcome, happened, next_step


class Run:
    def __init__(self, site: Site, operation: Operation, colleagues: Colleagues) -> None:
        self.site, self.operation, self.colleagues = site, operation, colleagues
        self.resumed = bool(operation.steps)
        self.has_rival = False
        """It started over after its first controller had passed the check. If that one wakes, it begins the move."""
        self._left_at = -math.inf if operation.tended_s is None else operation.tended_s
        self.holder = operation if operation.revision or operation.order.dry_run else None
        """The record that has this id in the casebook, once that is known: this one, or another copy's."""
        self.jobs_stopped_at: float | None = None
        self.changed = Signal()
        self._started = clock.now() - operation.seconds
        self._step_started = clock.now() - (operation.steps[-1].seconds if operation.steps else 0)
        self._step_closed = self._decided = False
        self._refuted: Version | None = None
        """Where the journal stood when a quorum last failed to answer, unless one has answered since."""
        self._saving = asyncio.Lock()

    @property
    def claimed(self) -> bool:
        return self.holder is self.operation

    async def carry_out(
        self,
        table: steps.Table[steps.Step, steps.Seen],
        actions: Mapping[steps.Step, Callable[[], Awaitable[Ended | None]]],
        observe: Callable[[], steps.Seen],
    ) -> Ended:
        """Takes the steps that the table names, until one of them ends the operation."""
        step = table.next_step(None, self.operation, observe())
        while (ended := await actions[step]()) is None:
            step = table.next_step(step, self.operation, observe())
        return ended

    def step(self, name: str, total: int | None = None) -> None:
        taken = self.refresh().steps
        if not taken or taken[-1].name != name:
            log.info("step: %s", name, extra={"operation": self.operation.id})
            for step in taken[-1:]:
                step.waiting_for = ""
            taken.append(Step(name, total=total))
            self._step_started = clock.now()
            self.touch()

    def backdate_step(self, name: str, seconds: float) -> None:
        """Begins another step, to which the last one's final `seconds` turn out to belong."""
        last = self.refresh().steps[-1]
        self.step(name)
        last.seconds = max(0, last.seconds - seconds)
        self._step_started -= seconds

    def advance(self, done: int, total: int | None = None) -> None:
        step = self.refresh().steps[-1]
        if done != step.done:
            step.advanced_at = step.seconds
        step.done, step.total = done, step.total if total is None else total

    def wait_for(self, what: str) -> None:
        self.operation.steps[-1].waiting_for = what

    def close_step(self) -> None:
        """Stop the last step's clock, for an operation whose own work is over."""
        self.refresh()
        self._step_closed = True

    def count_job_pause(self, until: float | None = None) -> None:
        """The application has been down until then, or until now, if this switch has stopped its jobs."""
        if self.jobs_stopped_at is not None:
            operation, down_s = self.operation, (until or clock.now()) - self.jobs_stopped_at
            operation.write_pause_seconds = max(operation.write_pause_seconds or 0, down_s)

    def touch(self) -> None:
        self.operation.revision += 1
        self.changed.notify()

    def refresh(self) -> Operation:
        operation = self.operation
        if operation.outcome is None:
            operation.seconds = clock.now() - self._started
            if operation.steps and not self._step_closed:
                operation.steps[-1].seconds = clock.now() - self._step_started
        return operation

    async def claim(self) -> None:
        """An order may reach several controllers. Only the copy that is first in the casebook acts or speaks for it."""
        if not self.holder:
            casebook, mine = self.site.stores.casebook, self.operation
            if mine.ordered_at is None:
                # The journal stands still while no site writes, and orders go on coming.
                latest = [other.position + 1 for other in await casebook.operations(1)]
                mine.move_to(max([0, *latest, *(tip.last for tip in self.site.journal.tips.values())]))
            first = mine if await casebook.save(replace(mine, revision=0)) else await casebook.operation(mine.id)
            if not first:
                raise StoreError("the casebook has gone back")
            # An earlier try of our own may have been saved without an answer.
            self.holder = mine if (first.controller, first.started) == (mine.controller, mine.started) else first
            self.changed.notify()
        if not self.claimed:
            raise Ended("unknown", "Another controller has this operation.", "Ask `status`.")

    async def save(self) -> None:
        """Raises `Ended` if another controller has the operation. A dry run leaves no record."""
        async with self._saving:
            await self.claim()
            if not self.operation.order.dry_run:
                self.operation.revision += 1
                self._note_tended()
                if not await self.site.stores.casebook.save(self.refresh()):
                    raise Ended("unknown", "Another controller has taken this operation over.", "Ask `status`.")

    def _journal_s(self) -> float:
        tip = self.site.journal.tip
        return tip.elapsed_ms / 1000 + tip.silent_s

    def _note_tended(self) -> None:
        with contextlib.suppress(Unreachable):
            if not (self.resumed or self._decided):
                self.operation.tended_s = self._journal_s()

    async def stand_by(self, ending: Ended) -> Ended:
        """Nobody may hear that a move will not happen while its record would let another controller start it."""
        operation, order, self._decided = self.operation, self.operation.order, True
        startable = isinstance(order, Failover) or (isinstance(order, Switch) and not operation.begun)
        if startable and ending.outcome in ("refused", "aborted") and operation.tended_s is not None:
            operation.tended_s = None
            try:
                await asyncio.wait_for(self.save(), _RECORD_S)
            except Ended as taken_over:
                return taken_over
            except FAULTS:
                unsure = "That could not be recorded, so another controller may yet carry the order out."
                return Ended("unknown", f"{ending.happened} {unsure}", "Ask `status`.")
        if self.has_rival and ending.outcome == "refused":
            unsure = "But the controller that first had the order may only be frozen, and carry it out when it wakes."
            return Ended("unknown", f"{ending.happened} {unsure}", f"Ask `status`. {ending.next_step}".rstrip())
        return ending

    async def unattended_s(self) -> float | None:
        """How long ago its first controller left it, by the journal's clock.

        None if that is so long that the operator may have changed their mind, and it must start no move.
        """
        await self.site.journal.survey()
        return seconds if (seconds := self.left_for_s()) is not None and seconds < LAPSE_S else None

    def left_for_s(self) -> float | None:
        with contextlib.suppress(Unreachable):
            if math.isfinite(seconds := self._journal_s() - self._left_at):
                return max(seconds, 0)
        return None

    async def reaches_quorum(self) -> bool:
        reached = self.site.journal.decisive(await self.site.journal.survey())
        self._refuted = None if reached else self._safe()
        return reached

    def _safe(self) -> Version:
        return max((tip.safe for tip in self.site.journal.tips.values()), default=0)

    @property
    def confirmed_state(self) -> State | None:
        """A site that is cut off still takes itself for the writer, so nobody is told of one without a quorum."""
        journal = self.site.journal
        with contextlib.suppress(Unreachable):
            if journal.decisive(journal.tips) and self._refuted != self._safe():
                return journal.state
        return None

    async def state(self, timeout_s: float = 3.0) -> State:
        """As a quorum of keepers has it now."""
        deadline = clock.now() + timeout_s
        while not await self.reaches_quorum():
            if clock.now() > deadline:
                raise Unreachable("fewer than two places answer")
            await asyncio.sleep(0.1)
        return self.site.journal.state

    async def set_peer_standing(
        self, standing: Literal["member", "rejoining", "abandoned"], seen: State, told: tuple[Version, ...] = ()
    ) -> Version:
        """The scribe ignores this if the writer has moved since the state was `seen`."""
        version = await self.site.journal.amend(Standing(self.site.peer_name, standing, seen.operation, told))
        if (await self.state()).operation != seen.operation:
            raise Ended("needs_attention", "Writes moved meanwhile.", "See `status` before you run it again.")
        return version

    async def count(self, operations: Iterable[str], by: Literal["finding", "state"]) -> dict[str, int]:
        counts: Counter[str] = Counter()
        for operation in operations:
            for (finding, state), lines in (await self.site.stores.casebook.counts(operation)).items():
                counts[finding if by == "finding" else state] += lines
        self.operation.counts = dict(+counts)
        return self.operation.counts

    def end(self, ending: Ended) -> None:
        operation, now = self.refresh(), "The epoch and the writer are not known here."
        operation.epoch = operation.writer = None
        if state := self.confirmed_state:
            operation.epoch, operation.writer = state.epoch, state.writer
            now = f"{state.writer} is the writer, in epoch {state.epoch}."
        elif operation.order.dry_run:  # The order that follows is bound to this epoch, and refused in any other.
            with contextlib.suppress(Unreachable):
                operation.epoch = self.site.journal.state.epoch
        unchanged = "Nothing changed: " if ending.outcome == "refused" or operation.order.dry_run else ""
        operation.reason = " ".join(filter(None, [ending.happened, unchanged + now, ending.next_step]))
        operation.outcome = ending.outcome
        log.info(
            "%s: %s", ending.outcome, operation.reason, extra={"operation": operation.id, "epoch": operation.epoch}
        )


async def amend_record(site: Site, id_: str, change: Callable[[Operation], None]) -> None:
    """For an operation that has ended. Several duties may add to its record, so each changes only its own part."""
    if operation := await site.stores.casebook.operation(id_):
        change(operation)
        operation.revision += 1
        if not await site.stores.casebook.save(operation):
            raise Fault("another controller has changed the operation's record")


async def notable(site: Site) -> list[Operation]:
    """The operations that are running or have a report, newest first, however many others have ended since."""
    return await site.stores.casebook.operations(200, routine=False)


def site_running(site: Site, operation: Operation) -> str:
    """Its controller may have been renamed or removed since. Then it falls to the site that would get the order now."""
    for name in site.config.sites:
        if operation.controller in site.config.places[name].controllers:
            return name
    if isinstance(operation.order, Switch | Rehearse | Failover):
        return operation.order.to
    with contextlib.suppress(Unreachable):
        return site.journal.state.writer
    return site.peer_name
