"""Keeps a write from replacing one that its client made after giving up on it. model/hang_ups.pml checks this.

The guard sends a version from before the client can have given up, and the scribe numbers the write only if its key has
not been written since. Any write that the client makes afterwards therefore lies above this one.

A delete always does so, since a failover applies one that has no outcome, and so a guard cannot count on withdrawing
it. The guard notes the newest put that it has heard of, and then sees that the client still waits.

Any write does so if its request has lain unread, since a proxy may hide a hang-up. See `Unread`.
"""

import math
from bisect import bisect_right
from collections import deque
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from siteswitch.protocol.journal import Intent
from siteswitch.protocol.keys import Key
from siteswitch.protocol.versions import Version

_KEYS_KEPT = 10_000
PATIENCE_S = 0.8
"""No client is taken to give up sooner after its request has come. That allows for a timeout of one second."""
_APART_S, _HEARD_KEPT = 0.1, 1000


@dataclass(slots=True)
class Unread:
    """A write whose request lay unread for longer than `PATIENCE_S`."""

    came_at: float
    seen: Version
    """No write that its client has made in its place is numbered this low."""


class Heard:
    """How far a guard had heard of the journal, and when. A frozen one hears of later writes as soon as it wakes."""

    def __init__(self) -> None:
        self._moments: deque[tuple[float, Version]] = deque(maxlen=_HEARD_KEPT)

    def note(self, now: float, version: Version) -> None:
        if not self._moments or now >= self._moments[-1][0] + _APART_S:
            self._moments.append((now, version))

    def unread(self, came_at: float) -> Unread:
        earlier = bisect_right(self._moments, (came_at + PATIENCE_S, math.inf))
        return Unread(came_at, self._moments[earlier - 1][1] if earlier else 0)


class _Latest:
    """Each key's newest version, for as many keys as fit."""

    def __init__(self, opened: Version) -> None:
        self.newest = self._forgotten = self._earlier_through = opened
        self._latest: dict[Key, Version] = {}
        self._earlier: dict[Key, Version] = {}

    def note(self, key: Key, version: Version) -> None:
        self.newest = self._latest[key] = version
        if len(self._latest) > _KEYS_KEPT:
            self._forgotten, self._earlier_through = self._earlier_through, self.newest
            self._earlier, self._latest = self._latest, {}

    def may_be_above(self, seen: Version, key: Key) -> bool:
        """What this scribe cannot know counts as a write."""
        return (self._latest.get(key) or self._earlier.get(key, self._forgotten)) > seen


class RecentPuts:
    def __init__(self, opened: Version) -> None:
        self._puts, self._deletes = _Latest(opened), _Latest(opened)

    @property
    def newest(self) -> Version:
        return self._puts.newest

    def note(self, first: Version, intents: Iterable[Intent]) -> None:
        for version, intent in enumerate(intents, first):
            if not intent.names:
                (self._deletes if intent.deleted else self._puts).note(intent.key, version)

    def since(self, seen: Version, intents: Sequence[Intent]) -> tuple[Key, ...]:
        """The keys of those that could undo a write above that version. One delete does not undo another."""
        return tuple(
            intent.key
            for intent in intents
            if self._puts.may_be_above(seen, intent.key)
            or (not intent.deleted and self._deletes.may_be_above(seen, intent.key))
        )
