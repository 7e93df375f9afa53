"""Tells from the journal whether the writer's databases answer, so that both sites' controllers can say."""

from siteswitch.journal.client import Journal
from siteswitch.protocol.versions import Version

_STOPPED_MS = 5_000
"""As long as a guard waits for a commit. A slow disk or a scribe's search may hold the pulse up for less."""


class Pulses:
    def __init__(self, journal: Journal) -> None:
        self._journal = journal
        self._first_seen: dict[tuple[int, Version], int] = {}
        """When each shard's last pulse appeared, in the journal's elapsed time."""

    async def note(self) -> None:
        now_ms = self._journal.tip.elapsed_ms
        self._first_seen = {pulse: self._first_seen.get(pulse, now_ms) for pulse in self._journal.state.pulses.items()}

    def stopped(self) -> bool:
        now_ms = self._journal.tip.elapsed_ms
        pulses = self._journal.state.pulses.items()
        return any(now_ms - self._first_seen.get(pulse, now_ms) > _STOPPED_MS for pulse in pulses)
