"""The writes that a report must look at, by key."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import chain, islice
from typing import Self

from siteswitch.protocol.journal import Intent, Loss, PendingFailover
from siteswitch.protocol.keys import Key, key_hash
from siteswitch.protocol.ledger import Ledger
from siteswitch.protocol.messages.recovery import Examine
from siteswitch.protocol.transactions import is_left_out
from siteswitch.protocol.versions import Version, epoch_of, sequence_of
from siteswitch.site import Site

PAGE = 2_000
_VERSIONS_PER_PASS = 220_000
"""Bounds memory: a longer window is read several times, for a share of the keys each time."""


@dataclass
class Window:
    written: dict[Key, Intent] = field(default_factory=dict)
    """The newest for each key."""
    beneath: dict[Key, list[Intent]] = field(default_factory=dict)
    """Older ones for which the newest cannot vouch, being conditional or of another epoch."""
    lost: dict[Key, list[Loss]] = field(default_factory=dict)
    moot: list[Loss] = field(default_factory=list)
    """What this report has found not to matter."""

    def keys(self) -> Iterator[Key]:
        return chain(self.written, (key for key in self.lost if key not in self.written))

    def pages(self) -> Iterator[list[Key]]:
        keys = self.keys()
        while page := list(islice(keys, PAGE)):
            yield page

    def part(self, operation: str, keys: list[Key]) -> Examine:
        return Examine(
            operation,
            [self.written[key] for key in keys if key in self.written],
            [intent for key in keys for intent in self.beneath.get(key, ())],
            [loss for key in keys for loss in self.lost.get(key, ())],
        )

    @classmethod
    def of(cls, part: Examine) -> Self:
        window = cls({intent.key: intent for intent in part.written})
        for intent in part.beneath:
            window.beneath.setdefault(intent.key, []).append(intent)
        for loss in part.lost:
            window.add_loss(loss)
        return window

    def intents(self, key: Key) -> list[Intent]:
        return [loss.intent for loss in self.lost.get(key, ())] + ([self.written[key]] if key in self.written else [])

    def add_write(self, intent: Intent) -> None:
        older = self.written.setdefault(intent.key, intent)
        if older is not intent:
            older, newer = (older, intent) if older.version < intent.version else (intent, older)
            self.written[intent.key] = newer
            if newer.expected or epoch_of(newer.version) != epoch_of(older.version):
                self.beneath.setdefault(intent.key, []).append(older)

    def add_loss(self, loss: Loss) -> None:
        self.lost.setdefault(loss.intent.key, []).append(loss)

    def losses(self, key: Key) -> list[Loss]:
        """Newest first, less those that an earlier report found moot. One that was never acknowledged comes last."""
        settled = {loss.intent.version for loss in self.lost.get(key, ()) if loss.moot}
        losses = [loss for loss in self.lost.get(key, ()) if loss.intent.version not in settled]
        return sorted(losses, key=lambda loss: (not is_left_out(loss), loss.intent.version, loss.certain), reverse=True)


def passes(failover: PendingFailover) -> int:
    return max(1, math.ceil((sequence_of(failover.opened) - sequence_of(failover.since)) / _VERSIONS_PER_PASS))


@dataclass
class _Pass:
    failover: PendingFailover
    part: int
    ledger: Ledger
    window: Window = field(default_factory=Window)

    def is_for(self, failover: PendingFailover, part: int) -> bool:
        return (self.failover.opened, self.failover.since, self.part) == (failover.opened, failover.since, part)


class WindowReader:
    """Reads a report's windows. It can do most of the first while the scribe is still promoting."""

    def __init__(self, site: Site) -> None:
        self._site = site
        self._begun: _Pass | None = None

    async def read_ahead(self) -> None:
        state = self._site.journal.state
        if state.failover and state.writer == self._site.name:
            await self._read_journal(state.failover, self._site.journal.tip.safe, 0)

    async def read(self, failover: PendingFailover, through: Version, part: int) -> Window:
        window, parts = await self._read_journal(failover, through, part), passes(failover)
        self._begun = None
        # An earlier failover's report may never have been finished, or may be only at the site that is now lost.
        for rows in self._site.stores.rows:
            after = 0
            while after < failover.since and (losses := await rows.losses(after, PAGE, unreleased=True)):
                after = losses[-1].intent.version
                for loss in losses:
                    if key_hash(loss.intent.key) % parts == part:
                        window.add_loss(loss)
        return window

    async def _read_journal(self, failover: PendingFailover, through: Version, part: int) -> Window:
        journal, parts = self._site.journal, passes(failover)
        if not self._begun or not self._begun.is_for(failover, part):
            # What every keeper has collected since was verified here.
            start = min((tip.start for tip in journal.tips.values()), default=0)
            self._begun = _Pass(failover, part, Ledger(max(failover.since, start)))
        ledger, window = self._begun.ledger, self._begun.window
        try:
            async for batch in journal.replay(ledger, through):
                for intent in batch.committed:
                    if intent.version < failover.opened and (parts == 1 or key_hash(intent.key) % parts == part):
                        window.add_write(intent)
                for loss in batch.losses:
                    if parts == 1 or key_hash(loss.intent.key) % parts == part:
                        window.add_loss(loss)
        except Exception:
            self._begun = None  # A later epoch may have voided what it has read.
            raise
        return window
