"""One try of a write, from its intent to its outcome, as a state machine. `guard/write/waves.py` takes the steps.

The order is that of `Step`: the intent is made safe; then the body is stored, a large one at both sites; then the
row commits. A try that has a version ends with one `fate` for the journal, whether it commits, fails or is given up.

Until its outcome is safe, only this site knows that a write has committed, and a restore could leave no trace of it. So
a write is acknowledged only if the journal's safe outcome is the database's verdict. An early put need not wait for
that, since a recovery would apply it: see `early`. In return its refusal must wait, as a delete's does.
"""

from collections.abc import Callable, Sequence
from enum import Enum, Flag, IntEnum, auto
from typing import NamedTuple

from msgspec.structs import replace

from siteswitch.protocol.early import is_early
from siteswitch.protocol.journal import Carriage, Fate, Intent, State
from siteswitch.protocol.keys import TRIAL, Condition, Head, Key, Result, Verdict, Write, key_hash
from siteswitch.protocol.leases import Holder
from siteswitch.protocol.versions import Version, epoch_of


class Step(IntEnum):
    INTEND = auto()
    """The scribe gives it a version. Unless the put is carried, its intent is then safe."""
    DATE = auto()
    PIN = auto()
    """The versions of the keys that it lists are looked up, for its parcel."""
    FORESEE = auto()
    """Its key's head is read, since no parcel of an early put may leave unless its condition holds for good."""
    SHIP = auto()
    """Its parcel leaves, and its intent becomes safe."""
    VET = auto()
    """A failover may have left this site unable to judge its condition or its idempotency key."""
    LOOK = auto()
    """Its key's head is read, so that no body is stored for a condition that is bound to fail."""
    RECALL = auto()
    """Its key is lost, so only the resend of the lost write goes on."""
    STORE = auto()
    FORWARD = auto()
    """Its body is too large for its parcel, and becomes durable at the standby instead."""
    COMMIT = auto()
    QUEUE = auto()
    """The commit again, which now waits for the one that has its key."""
    WITHDRAW = auto()
    """A recovery could still apply it, until its refusal is safe."""
    DONE = auto()


class Wait(Flag):
    """What the answer to a committed write waits for, besides its key's eviction from the caches."""

    OTHER_CACHES = auto()
    """No reader believes a cache node that the eviction did not reach."""
    READERS = auto()
    """Every reader at both sites knows of it."""
    OUTCOME = auto()
    """The journal safely has its commit."""


class Safety(Enum):
    """What a put that has a parcel needs in another place before it commits."""

    IF_IN_TIME = auto()
    """Nothing. If its parcel is late, it goes on as a bare put."""
    PARCEL = auto()
    FORWARDED = auto()
    """Its parcel, which has only its row, and its body at the standby. So whoever finds that it has committed may count
    on both. A try that gets less is refused, and the next may be bare from the start."""


def waits_for(write: Write, *, early: bool = False) -> Wait:
    return _DELETE_WAITS if write.revision.deleted else Wait.OTHER_CACHES if early else _PUT_WAITS


_DELETE_WAITS, _PUT_WAITS = Wait.READERS | Wait.OUTCOME, Wait.OTHER_CACHES | Wait.OUTCOME
_NEVER = Condition(one_of=())


class Author(NamedTuple):
    """All that the steps do differently for a client and for a repair."""

    is_told_of_losses: bool
    """A lost key's head settles none of its conditions."""
    may_well_fail: bool
    """Its conditions are looked at first. Replays come by the thousand and seldom fail."""
    takes_turns: bool
    """Its bodies wait while their store is congested. A repair has a window of its own for replays."""


CLIENT = Author(is_told_of_losses=True, may_well_fail=True, takes_turns=True)
REPAIR = Author(is_told_of_losses=False, may_well_fail=True, takes_turns=True)
REPLAY = Author(is_told_of_losses=False, may_well_fail=False, takes_turns=False)


def is_repair(write: Write) -> bool:
    return bool(write.origin or write.basis or (write.condition and write.condition.below))


def author_of(write: Write) -> Author:
    return REPLAY if write.origin else REPAIR if is_repair(write) else CLIENT


def minds_losses(sent: Write) -> bool:
    return bool(sent.condition) and not sent.knows_losses and author_of(sent).is_told_of_losses


def intent_for(write: Write, links: Sequence[Key], carriage: Carriage, safety: Safety) -> Intent:
    revision, listed = write.revision, links or [link.key for link in write.revision.links]
    return Intent(
        revision.key,
        deleted=revision.deleted,
        body=revision.body,
        request=write.request,
        expected=write.basis if revision.deleted else 0,
        origin=write.origin,
        passed_over=write.passed_over if write.basis else (),
        basis=max([write.basis, *write.waived]) if revision.deleted else write.basis,
        carriage=carriage,
        sealed_actor=write.sealed_actor,
        lists=tuple(sorted(set(map(key_hash, listed)))) if listed else (),
        conditional=carriage == Carriage.EARLY and write.condition is not None,
        forwarded=safety == Safety.FORWARDED and revision.body is not None,
    )


class Try:
    """Each method takes the result of the current `step`, and moves on to the next."""

    def __init__(
        self,
        sent: Write,
        write: Write,
        links: Sequence[Key],
        carriage: Carriage,
        holder: Holder,
        safety: Safety = Safety.IF_IN_TIME,
    ) -> None:
        """`write` is the one that was `sent`, but that a delete has been given its basis."""
        self.safety = safety
        self.sent, self.write, self.links, self._holder = sent, write, links, holder
        self.author, self.intent = author_of(sent), intent_for(write, links, carriage, safety)
        self.step = Step.INTEND
        self.version: Version = 0
        self.at = 0
        """The scribe's date for it."""
        self.carriage = carriage
        """What was asked for, until `SHIP` says what has come of that."""
        self.row = write
        """What the database is to judge."""
        self.state: State | None = None
        """The one by which it was vetted."""
        self.lost: Sequence[Intent] = ()
        self.verdict: Verdict | None = None
        self.fate: Fate | None = None
        self.is_harmless = True
        """If it goes no further, nothing can make it take effect. Only then may it be called refused."""
        self.was_withdrawn = False
        """`WITHDRAW` has sent the journal its fate."""
        self.shadow: Version = 0
        """A recovery may yet apply this earlier try of its request, so the failure of its condition is no answer."""
        self.is_doubted = False
        """The next try is to wait for the database's verdict."""
        self.fell_short = False
        """It was refused for want of its `safety`."""
        self._is_doomed = self._is_given_up = self._is_awaited = False

    def leaves(self, step: Step) -> bool:
        """Just before the call for a step. False if it has been given up while it waited, and must be left out."""
        if self.step != step:
            return False
        self._is_awaited = step in (Step.INTEND, Step.COMMIT, Step.QUEUE)
        if step >= Step.COMMIT or self.intent.deleted or (step == Step.SHIP and self._may_be_applied):
            self.is_harmless = False
        return True

    def numbered(self, version: Version, at: int, shadow: Version = 0) -> None:
        self.version, self.at, self.shadow, self._is_awaited = version, at, shadow, False
        self._go_on()

    def dated(self, write: Write) -> None:
        self.write = self.row = write
        self._go_on()

    def prepared(self, row: Write) -> None:
        """For `PIN`, `RECALL` and `STORE`."""
        self.row = row
        self._go_on()

    def foreseen(self, *, holds: bool) -> None:
        if holds:
            self._go_on()
        else:  # With no parcel, no recovery can apply it.
            self.fate, self.is_doubted, self.step = Fate.REFUSED, True, Step.DONE

    def shipped(self, carriage: Carriage) -> None:
        self.carriage = carriage
        self._go_on_if(carriage >= Carriage.CARRIED or self.safety == Safety.IF_IN_TIME)

    def forwarded(self, *, has_arrived: bool) -> None:
        self._go_on_if(has_arrived)

    def vetted(self, state: State, safe_condition: Condition | None) -> None:
        self.state = state
        self.prepared(replace(self.row, condition=safe_condition) if safe_condition else self.row)

    def looked(self, head: Head | None, lost: Sequence[Intent]) -> None:
        assert self.row.condition
        self._is_doomed, self.lost = not self.row.condition.holds(head), lost
        self._go_on()

    def judged(self, verdict: Verdict) -> None:
        self._is_awaited = False
        if verdict.result == Result.CONTENDED:  # No call is ever repeated, so the write has not been judged.
            self._go_on()
            return
        self.verdict = verdict
        if verdict.committed:
            self.fate, self.step = Fate.COMMITTED, Step.DONE
        else:
            self._refuse()

    def failed(self, *, surely: bool) -> None:
        """`surely` is whether the step is known to have had no effect, which matters for a commit."""
        self._is_awaited = False
        if not self.version:
            self.is_harmless, self.step = self.is_harmless or surely, Step.DONE
        elif self.step == Step.WITHDRAW:
            self.step = Step.DONE
        elif self.step >= Step.COMMIT and not surely:
            self.fate, self.step = Fate.UNKNOWN, Step.DONE
        else:
            self._refuse()

    def withdrawn(self, *, safely: bool) -> None:
        self.was_withdrawn, self.is_harmless, self.step = True, safely, Step.DONE

    def give_up(self) -> bool:
        """Nobody waits for it any more, so it begins no further step. The result is whether it has left the current
        one. The answers of the scribe and of the database are still awaited, since the journal needs its fate."""
        self._is_given_up = True
        if leaves := not self._is_awaited and self.step < Step.WITHDRAW:
            self.failed(surely=True)
        return leaves

    @property
    def waits(self) -> Wait:
        assert self.verdict
        return waits_for(self.write, early=is_early(self.carriage, self.verdict))

    @property
    def to_commit(self) -> Write:
        """Nothing is stored for one that is bound to fail. The database still gives the verdict, but can no longer let
        it commit."""
        revision = replace(self.row.revision, version=self.version, conditional=self.row.condition is not None)
        if self._is_doomed:
            return replace(self.row, revision=replace(revision, data=b""), condition=_NEVER)
        return replace(self.row, revision=revision)

    @property
    def _may_be_applied(self) -> bool:
        return self.intent.deleted or self.intent.carriage == Carriage.EARLY

    def _refuse(self) -> None:
        self.fate, self.is_harmless = Fate.REFUSED, not self._may_be_applied
        self.step = Step.DONE if self.is_harmless else Step.WITHDRAW

    def _go_on_if(self, is_safe: bool) -> None:
        self.fell_short = not is_safe
        (self._go_on if is_safe else self._refuse)()

    def _go_on(self) -> None:
        if self._is_given_up:
            self._refuse()
            return
        for step, is_needed in _ROUTE[self.step - 1 :]:
            if is_needed(self):
                self.step = step
                return
        raise AssertionError("a patient commit gives a verdict")

    def _needs_vetting(self) -> bool:
        """It may have been admitted under a failover that this process has yet to hear of."""
        state = self._holder.state
        if not (self.write.request or self.write.condition):
            return False
        if state and state.epoch >= epoch_of(self.version) and not state.unseen_tries:
            self.state = state
        return not self.state or self._holder.may_lack_revisions

    def _needs_a_look(self) -> bool:
        """A trial must go the whole way."""
        is_conditional_put = self.row.condition is not None and not self.intent.deleted
        if self.intent.conditional and self.row.condition == self.sent.condition:
            return False
        return is_conditional_put and self.author.may_well_fail and self.write.request != TRIAL

    def _needs_storing(self) -> bool:
        """A put with no parcel has its links pinned meanwhile."""
        return not self._is_doomed and bool(self.intent.body or (self.links and not self.intent.carriage))


_ROUTE: tuple[tuple[Step, Callable[[Try], object]], ...] = (
    (Step.DATE, lambda it: it.write.dated),
    (Step.PIN, lambda it: it.intent.carriage and it.links),
    (Step.FORESEE, lambda it: it.intent.conditional),
    (Step.SHIP, lambda it: it.intent.carriage),
    (Step.VET, lambda it: it._needs_vetting()),
    (Step.LOOK, lambda it: it._needs_a_look()),
    (Step.RECALL, lambda it: it.lost and minds_losses(it.sent)),
    (Step.STORE, lambda it: it._needs_storing()),
    (Step.FORWARD, lambda it: it.intent.forwarded and not it._is_doomed),
    (Step.COMMIT, lambda _: True),
    (Step.QUEUE, lambda _: True),
)
"""The steps after `INTEND`, each with when it is taken."""
