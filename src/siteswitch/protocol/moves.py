"""What a planned switch was checked against, and when it should fence.

Every writer pays for the pause, and only the operator for the wait. So it waits for a moment at which little is left,
and accepts a longer pause only as its drain timeout nears.
"""

import hashlib
import math
from bisect import bisect_left
from collections.abc import Mapping
from dataclasses import dataclass

from siteswitch.protocol.journal import State
from siteswitch.protocol.messages.moves import Progress
from siteswitch.protocol.messages.transfers import Copied, Left
from siteswitch.protocol.operations import Operation

SHORT_S = 1.0
"""The longest drain after the fence that is accepted without an apology."""
LONGEST_HANDOFF_S = 45.0
"""For held writes and the fence together. The rest of the promised minute is for the trial writes and the way back."""
MAX_PAUSE_S = 60.0
FIRST_WRITE_S = 10.0
SETTLING_S = 3.0
"""A store or a guard that has just been started gets this long."""
JOB_START_S = 1.5
"""From the moment at which a site may run its jobs until they have started."""
_TURNING_S = 1.5
"""For the way back's own check."""
_LEAST_WAY_BACK_S = 10.0
_MOST_RELEASE_S = 20.0
_MOST_OWED_S = 30.0
HUNG_S = 20.0
_QUICK_S = 0.08
"""Accepted at once. What is accepted then doubles in this time, or sooner under a short drain timeout:"""
_DOUBLING_S = 0.75
_BEARABLE_S, _SAMPLED_S = 2.5, 6.0
"""Among many machines some are always slow, and few rounds are short. After so long, a round among the best quarter so
far is accepted if it is bearable, and after twice as long one of the better half. A longer one may be a passing lag."""
_QUEUE_S, _QUEUE_AWAITED_S = 0.5, 4.0
_MARGIN = 1.5
_LAST_CHANCE = 0.9
"""The share of the drain timeout from which any pause that fits is accepted."""
_ASSUMED = 10_000, 12.5e6
"""Keys and bytes a second, until more have been seen. A round shows only what was asked of the link, not what it can
carry. A link that is slower than this shows in the rounds themselves."""
_LEAST_SPAN_S = 0.3
_FEW_VERSIONS, _FEW_BYTES = 8_000, 16 << 20
_MOST_SHARES = 5
"""Cells drain side by side, so more may be left among many. But each also reads past the others' records."""
_FEW_FILE_BYTES = 256 << 10
"""For each cell but one. Among many, some cell's files are always late, and so little may as well cross twice."""


@dataclass(frozen=True)
class Checked:
    """A switch holds only for the epoch that it was checked in. Both are None if its check never ended."""

    after: str | None
    """The operation that had last moved the writer."""
    epoch: int | None

    @classmethod
    def of(cls, switch: Operation) -> "Checked":
        return cls(switch.checked_after, switch.checked_in)

    def note_in(self, switch: Operation) -> None:
        switch.checked_after, switch.checked_in = self.after or "", self.epoch

    def is_overtaken(self, state: State) -> bool:
        return self.after not in (None, state.operation)

    def is_sealed(self, state: State) -> bool:
        return self.epoch is not None and state.epoch > self.epoch

    def is_barred(self, state: State, words: Mapping[str, Progress | None]) -> bool:
        """Whether nothing more will be handed over to it, given a state in which the old site is still writing.

        `words` are the scribes' earlier answers when told to end it. One that restarts forgets, but opens a new epoch.
        """
        return self.is_sealed(state) or bool((word := words.get(state.scribe)) and word.outcome)


def way_back_of(switch: str) -> str:
    """The id of a switch's way back."""
    return f"{switch[:40]}-{hashlib.sha256(switch.encode()).hexdigest()[:12]}-back"


def _spare_s(used_s: float) -> float:
    """What is left of the promised minute beside a way back, once writes have been down for `used_s`."""
    return MAX_PAUSE_S - used_s - _TURNING_S - _LEAST_WAY_BACK_S


def release_s(used_s: float) -> float:
    """How long the trial writes wait for the `resume` hooks, which they may need. Slower ones go on beside them."""
    return max(0, min(_MOST_RELEASE_S, _spare_s(used_s) - FIRST_WRITE_S))


def trial_s(used_s: float, allowed_s: float) -> float:
    """How long the new site has to take a write of each kind. `allowed_s` is what is left of the order's pause."""
    return max(SETTLING_S, min(FIRST_WRITE_S, allowed_s / 2, _spare_s(used_s)))


def bodies_s(used_s: float) -> float:
    """How long a cell of the new site may go without storing any of the bodies that it is owed."""
    return max(FIRST_WRITE_S, min(_MOST_OWED_S, _spare_s(used_s)))


def way_back_s(used_s: float) -> float:
    """The order's limit is for its own fence. Staying would be a pause with no end, so the way back is always tried."""
    return _LEAST_WAY_BACK_S + max(_spare_s(used_s), 0)


def is_backlog_small(versions_behind: int, left: Mapping[Copied, Left], *, patient: bool, cells: int = 1) -> bool:
    """Until it is, the followers work it off. The rounds drop their copies of files, which would then cross twice."""
    files, shares = left.get("blobs", Left()), min(cells, _MOST_SHARES)
    files_near = files.seconds is not None and (files.seconds <= SHORT_S or files.bytes < (cells - 1) * _FEW_FILE_BYTES)
    few_bytes = sum(one.bytes for one in left.values()) < shares * _FEW_BYTES
    return (files_near or not patient) and versions_behind < shares * _FEW_VERSIONS and few_bytes


def is_held_up_by_writes(left: Mapping[Copied, Left], budget_s: float) -> bool:
    """Whether the backlog would be gone within the budget if no more were written. Not so at a stalled store."""
    return bool(left) and all(one.seconds is not None and _MARGIN * one.seconds < budget_s for one in left.values())


@dataclass(frozen=True)
class Round:
    """In a round, the new site comes to hold all that was committed when the round began."""

    seconds: float
    keys: int
    bytes: int
    keys_left: int
    """At its end: those that have committed since."""
    bytes_left: int
    queue_s: float = 0
    """The age of the writer's longest queue at its beginning, which includes a round trip."""


class Approach:
    def __init__(self, drain_timeout_s: float) -> None:
        self._timeout_s = drain_timeout_s
        self._keys_per_s, self._bytes_per_s = map(float, _ASSUMED)
        self._before_s = self._short_since_s = self._queued_since_s = self._began_s = math.inf
        self._earlier_s: list[float] = []
        self._was_short = False
        """The round before was accepted, and this one follows only so that large writes are held during it."""
        self.predicted_s = math.inf
        """How long the rest would take to drain after a fence."""
        self.is_late = False

    def may_fence(self, last: Round, waited_s: float, budget_s: float, round_trip_s: float) -> bool:
        """`budget_s` is the part of the allowed pause that draining may take."""
        self._keys_per_s = max(self._keys_per_s, last.keys / max(last.seconds, _LEAST_SPAN_S))
        self._bytes_per_s = max(self._bytes_per_s, last.bytes / max(last.seconds, _LEAST_SPAN_S))
        # A round begins by asking the old site where the journal ends, so the rest of it rehearses the last drain.
        lag_s = last.seconds - round_trip_s
        left_s = max(last.keys_left / self._keys_per_s, last.bytes_left / self._bytes_per_s)
        self.predicted_s = max(lag_s, left_s)
        shrinking, self._before_s = lag_s < 0.8 * self._before_s, lag_s
        is_good = self._rank(waited_s)
        late = min(1.0, waited_s / (_LAST_CHANCE * self._timeout_s))
        self.is_late = late == 1
        if max(_MARGIN * (self.predicted_s + round_trip_s), 2 * round_trip_s) > budget_s:
            return False
        if self._awaits_a_queue(last.queue_s - round_trip_s, waited_s) and not self.is_late:
            return False
        if self.is_long:
            if is_good and self.predicted_s <= _BEARABLE_S:
                return True
            return (self.is_late or not shrinking) and self.predicted_s <= SHORT_S + budget_s * late**2
        self._short_since_s = min(self._short_since_s, waited_s)
        doublings = (waited_s - self._short_since_s) / min(_DOUBLING_S, self._timeout_s / 20)
        self._was_short = self.is_late or self.predicted_s <= _QUICK_S * 2 ** min(doublings, 10)
        return self._was_short

    def _rank(self, waited_s: float) -> bool:
        """Notes the latest round. Returns whether a much better one is unlikely to come soon."""
        self._began_s, earlier = min(self._began_s, waited_s), self._earlier_s
        sampled, better = (waited_s - self._began_s) / _SAMPLED_S, bisect_left(earlier, self.predicted_s)
        is_improving = not earlier or self.predicted_s < 0.8 * earlier[0]
        is_good = sampled >= 1 and (self._was_short or (not is_improving and better <= len(earlier) * sampled / 4))
        earlier.insert(better, self.predicted_s)
        self._was_short = False
        return is_good

    def _awaits_a_queue(self, queue_s: float, waited_s: float) -> bool:
        """A fence would join one at a database. But its age does not say where it is, and some never end."""
        if queue_s <= _QUEUE_S:
            return False
        self._queued_since_s = min(self._queued_since_s, waited_s)
        return waited_s - self._queued_since_s < _QUEUE_AWAITED_S

    @property
    def is_long(self) -> bool:
        return self.predicted_s > SHORT_S
