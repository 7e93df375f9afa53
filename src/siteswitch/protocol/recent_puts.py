"""Keeps a delete from removing a put that its client made after hanging up on it.

A failover applies a delete that has no outcome, so a guard cannot count on withdrawing one. Instead it notes the newest
put that it has heard of, then sees that the client still waits, and sends both. The scribe numbers the delete only if
no put of its key has been numbered since. Any put that the client makes afterwards therefore lies above the delete.
"""

from collections.abc import Iterable

from siteswitch.protocol.journal import Intent
from siteswitch.protocol.keys import Key
from siteswitch.protocol.versions import Version

_KEYS_KEPT = 10_000


class RecentPuts:
    def __init__(self, opened: Version) -> None:
        self.newest = self._forgotten = self._earlier_through = opened
        self._latest: dict[Key, Version] = {}
        self._earlier: dict[Key, Version] = {}

    def note(self, first: Version, intents: Iterable[Intent]) -> None:
        for version, intent in enumerate(intents, first):
            if not (intent.deleted or intent.names):
                self.newest = self._latest[intent.key] = version
        if len(self._latest) > _KEYS_KEPT:
            self._forgotten, self._earlier_through = self._earlier_through, self.newest
            self._earlier, self._latest = self._latest, {}

    def since(self, seen: Version, keys: Iterable[Key]) -> tuple[Key, ...]:
        """Those of the keys that may have a put above that version. What this scribe cannot know counts as one."""
        return tuple(key for key in keys if (self._latest.get(key) or self._earlier.get(key, self._forgotten)) > seen)
