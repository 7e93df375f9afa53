"""Which writes a planned switch holds back at the old site, so that what is left to drain shrinks.

A held write has made no intent. It waits in its guard, and is sent on to the new site at the fence. Its wait counts
toward the allowed pause, until writes have gone on for long enough to show that they can.
journal/holding-writes.md compares this with making each write wait for both sites.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Literal

from siteswitch.protocol.journal import Hold
from siteswitch.protocol.messages.transfers import Copied, Left
from siteswitch.protocol.moves import SHORT_S

LARGE_BYTES = 1 << 20
"""A larger body is not fetched ahead, so one that committed just before the fence would hold up every writer."""
_LAST_ROUNDS_S = 2.0
_STALL_S = 1.0
_IN_FLIGHT_S = 0.25
"""From the start of a hold until the small writes that it just missed have committed."""
_WATCH_S = 5.0
"""A backlog is watched for this long before it is judged not to shrink."""
_EFFECT_S = 1.5
_CAUGHT_UP_S = 5.0
"""If no fence follows so soon after the store has caught up, something else is in the way."""
_LEAST_BYTES = {"content": 4 << 10, "blobs": 0}
"""Small pages cost by the key and not by the byte, so holding them would be a fence by another name."""
_REST = 4
"""After a hold that did not end in a fence, writes go on for so many times as long."""
_RELIEF_S = 10.0
"""An upload takes time to be sent again and stored. A shorter break between two holds, or between a hold and the fence,
may let none through, so it counts as part of one wait."""


@dataclass
class _Squeeze:
    store: Literal["content", "blobs"]
    above: int
    until: float


class Holds:
    """Times are in seconds since the drain began."""

    def __init__(self, drain_timeout_s: float) -> None:
        self._timeout_s = drain_timeout_s
        self._last_rounds_until = self._rest_until = -math.inf
        self._squeeze: _Squeeze | None = None
        self._began, self._held_at = math.inf, -math.inf
        self._files_done, self._files_moved_at = -1, 0.0
        self._files_have_stalled = False
        """They may do so again just after the fence, so the last rounds leave none to copy."""
        self._watched: tuple[float, Mapping[Copied, Left]] | None = None

    def at(self, now: float) -> Hold:
        squeeze, hold = self._squeeze, Hold()
        if now < self._last_rounds_until:
            hold = {"content": LARGE_BYTES, "blobs": 0 if self._files_have_stalled else LARGE_BYTES}
        if squeeze:
            hold[squeeze.store] = min(squeeze.above, hold.get(squeeze.store, LARGE_BYTES))
        return hold

    def held_s(self, now: float) -> float:
        """How long a write may have been waiting."""
        return max(0, now - self._began)

    def hold_large_writes(self, now: float) -> None:
        """For the last rounds before the fence."""
        if now >= self._last_rounds_until:
            self._last_rounds_until, self._began = now + _LAST_ROUNDS_S, min(self._began, now)

    def cover(self, began: float, now: float) -> bool:
        """Whether a round between these times has seen the last of the writes that must not be left for the pause."""
        held_from = self._last_rounds_until - _LAST_ROUNDS_S + _IN_FLIGHT_S * self._files_have_stalled
        return held_from <= began and now < self._last_rounds_until

    def describe(self, now: float) -> str:
        """For the operator. The last rounds' hold is too brief to mention."""
        if not self._squeeze:
            return ""
        store, above = self._squeeze.store, self._squeeze.above
        return (
            f"Writes of over {above:,} bytes to {store} waited for up to {self.held_s(now):.1f} s, so that it caught up"
        )

    def observe(self, left: Mapping[Copied, Left], now: float, budget_s: float) -> None:
        """`left` is what each store of the new site has yet to receive. A write may wait for `budget_s`."""
        files = left.get("blobs", Left())
        if not files.keys or files.done != self._files_done:
            self._files_done, self._files_moved_at = files.done, now
        self._files_have_stalled |= now - self._files_moved_at > _STALL_S
        if self._squeeze and self._squeeze.store in left and left[self._squeeze.store].bytes <= self._squeeze.above:
            self._squeeze.until = min(self._squeeze.until, now + _CAUGHT_UP_S)
        if self.at(now):
            self._held_at = now
        if self._squeeze and now > self._squeeze.until:
            self._squeeze, self._watched, self._rest_until = None, None, now + _REST * self.held_s(now)
        if self.held_s(now) > budget_s and not self._squeeze:
            self._last_rounds_until = -math.inf
        if now - max(self._held_at, self._last_rounds_until) > _RELIEF_S:
            self._began = math.inf
        if not self._watched or now < self._rest_until:
            self._watched = now, left
        elif now - self._watched[0] >= (_EFFECT_S if self._squeeze else _WATCH_S):
            self._judge(*self._watched, now, left, budget_s)
            self._watched = now, left

    def _judge(
        self, then: float, before: Mapping[Copied, Left], now: float, left: Mapping[Copied, Left], budget_s: float
    ) -> None:
        seconds = {store: one.seconds for store, one in left.items() if one.seconds is not None}
        if not left or len(seconds) < len(left):
            return  # Holding writes does nothing for a store that has stalled.
        slowest = max(seconds, key=seconds.__getitem__)
        backlog, squeeze = left[slowest], self._squeeze
        shrunk = (before.get(slowest, Left()).bytes - backlog.bytes) / (now - then)
        time_s = squeeze.until - now if squeeze else (self._timeout_s - now) / 2
        if seconds[slowest] <= SHORT_S or shrunk * time_s >= backlog.bytes:
            return
        store: Literal["content", "blobs"] = "blobs" if slowest == "blobs" else "content"
        # The writes above the mean size are at most all of them, and in real traffic a quarter with most of the bytes.
        above, most_s = int(0.9 * backlog.bytes / backlog.keys), budget_s - self.held_s(now)
        if squeeze and seconds[slowest] > 2 * time_s:
            squeeze.until = now  # It would not catch up in time even with no new writes.
        elif squeeze and squeeze.store == store:
            squeeze.above = max(squeeze.above // 4, _LEAST_BYTES[store])
        elif not squeeze and above >= _LEAST_BYTES[store] and 1.2 * seconds[slowest] < most_s:
            self._squeeze = _Squeeze(store, above, now + min(3 * (seconds[slowest] + 1), most_s))
            self._began, self._held_at = min(self._began, now), now
