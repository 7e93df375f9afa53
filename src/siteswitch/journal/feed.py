"""The journal as the lanes see it. One reader serves all those of a process that are at its head.

A lane that is further back reads for itself until it has caught up.
"""

from collections import deque
from collections.abc import AsyncIterator
from dataclasses import dataclass, replace
from itertools import takewhile

from siteswitch.journal.client import Journal
from siteswitch.protocol.keys import key_hash
from siteswitch.protocol.ledger import Batch, Ledger
from siteswitch.protocol.versions import Version, epoch_of, sequence_of
from siteswitch.runtime.tasks import Signal

PACE_S = 0.05
_KEPT_BATCHES = 200
_KEPT_VERSIONS = 20_000


@dataclass(frozen=True)
class _Read:
    end: Version
    parts: list[Batch]
    """The batch, split by slice and shard."""


class Feed:
    def __init__(self, journal: Journal, shards: int, slices: int) -> None:
        self._journal, self._shards, self._parts = journal, shards, shards * slices
        self._start: Version = 0
        self._recent: deque[_Read] = deque()
        self._changed = Signal()

    async def run(self) -> None:
        self._start, self._recent = self._journal.tip.safe, deque(maxlen=_KEPT_BATCHES)
        try:
            async for batch in self._journal.follow(ledger := Ledger(self._start), pace_s=PACE_S):
                if ledger.read > batch.since:
                    self._recent.append(_Read(ledger.read, self.split(batch, ledger)))
                    while sequence_of(ledger.read) - sequence_of(self._recent[0].end) > _KEPT_VERSIONS:
                        self._recent.popleft()
                    self._changed.notify()
        finally:
            self._recent.clear()
            self._changed.notify()

    async def follow(self, mark: Version, part: int) -> AsyncIterator[Batch]:
        """Like `Journal.follow`, for one part's keys. A record may come twice.

        It ends if the shared reader fails, or leaves the caller far behind.
        """
        async for batch in self._journal.follow(ledger := Ledger(mark), pace_s=PACE_S):
            yield (own := self.split(batch, ledger)[part])
            mark = max(mark, own.through)
            if self._can_join(mark, ledger.read):
                break
        recent, read = self._recent, ledger.read
        while True:
            await self._changed.until(lambda: not recent or recent[-1].end > read, 0.5)  # noqa: B023
            if not recent or recent[0].parts[part].since > read:
                return
            batch = Batch(since=read, through=mark)
            for news in reversed(list(takewhile(lambda news: news.end > read, reversed(recent)))):  # noqa: B023
                _extend(batch, news.parts[part], mark)
            read, mark = recent[-1].end, max(mark, batch.through)
            yield batch

    def _can_join(self, mark: Version, read: Version) -> bool:
        """The shared reader must know every intent that is open here, and be on the same chain."""
        recent = self._recent
        return (
            bool(recent)
            and self._start <= mark
            and recent[0].parts[0].since <= read <= recent[-1].end
            and epoch_of(read) == epoch_of(recent[-1].end)
        )

    def split(self, batch: Batch, ledger: Ledger) -> list[Batch]:
        """The ledger has just read the batch. One shard's open intents do not hold back another's watermarks."""
        through = ledger.through_by_shard(self._shards)
        parts = [
            replace(batch, committed=[], refused=[], losses=[], through=through[part % self._shards])
            for part in range(self._parts)
        ]
        for intent in batch.committed:
            parts[key_hash(intent.key) % self._parts].committed.append(intent)
        for intent in batch.refused:
            parts[key_hash(intent.key) % self._parts].refused.append(intent)
        for loss in batch.losses:
            parts[key_hash(loss.intent.key) % self._parts].losses.append(loss)
        return parts


def _extend(batch: Batch, later: Batch, mark: Version) -> None:
    batch.committed += [intent for intent in later.committed if intent.version > mark]
    batch.refused += [intent for intent in later.refused if intent.version > mark]
    batch.losses += later.losses
    batch.transactions += [one for one in later.transactions if one.intent.version > mark]
    batch.through, batch.state = later.through, later.state or batch.state
    batch.elapsed_ms = batch.elapsed_ms or later.elapsed_ms
