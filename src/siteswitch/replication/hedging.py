"""Which late writes a switch takes from the journal, without waiting to see whether their store's stream brings them.

A pause lasts until the last write is here, and among many machines some write is always late. The journal has a carried
one at this site already. But if the whole stream is late, copying it all would only add to the stores' work.
"""

from siteswitch.runtime import clock

_LATE_S = 0.1
_MOST_SAVED, _EARNED = 32.0, 0.25


class Hedges:
    def __init__(self) -> None:
        self.is_fenced = False
        """No more writes will come, and every client waits for those that are left."""
        self._left = _MOST_SAVED

    def note_arrivals(self, count: int) -> None:
        self._left = min(self._left + count * _EARNED, _MOST_SAVED)

    def take(self, made_at: float) -> bool:
        """Whether to copy a write that has just been looked for in vain."""
        if taken := clock.now() - made_at > _LATE_S and (self.is_fenced or self._left >= 1):
            self._left = max(self._left - 1, 0)
        return taken
