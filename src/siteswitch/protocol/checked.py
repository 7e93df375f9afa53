"""What a follower has checked above its watermark, which one open upload or one late row holds still.

It is as good as the watermark that the follower would raise from it, and under the same conditions: the database is in
the same life, and nobody has taken the watermark back. A body store gives no sign of having gone back, except in the
watermark that it keeps. So nothing here speaks for one, and all above that watermark is always looked for again.
"""

from collections import deque
from collections.abc import Container, Sequence

from siteswitch.protocol.journal import State
from siteswitch.protocol.versions import Version

_MOST = 500_000
"""Older ones are forgotten, and so checked again."""


class Checked:
    def __init__(self, life: str = "", mark: Version = 0, lacking: Container[Version] = ()) -> None:
        """`lacking` has the writes that the follower has taken in, and has yet to see in the store."""
        self._life, self._mark, self._lacking = life, mark, lacking
        self._batches: deque[list[Version]] = deque()
        self._count = 0

    def add(self, committed: list[Version]) -> None:
        """The follower has done its lane's work for these, or listed them as lacking."""
        if committed:
            self._batches.append(committed)
            self._count += len(committed)
        while self._count > _MOST:
            self._count -= len(self._batches.popleft())

    def advance(self, mark: Version) -> None:
        self._mark = mark
        while self._batches and max(self._batches[0]) <= mark:
            self._count -= len(self._batches.popleft())

    def done(self, life: str, stored_mark: Version) -> set[Version]:
        if life != self._life or stored_mark < self._mark:
            return set()
        return {version for batch in self._batches for version in batch if version not in self._lacking}


def vouched(slices: Sequence[Checked | None], life: str, marks: Sequence[Version], state: State) -> set[Version]:
    """The writes for which a lane's work is done. None, if its followers may have read a history that is now void."""
    if any(below > min(marks) for _, below in state.voids) or (state.failover and state.failover.doubt):
        return set()
    return set().union(*(one.done(life, mark) for one, mark in zip(slices, marks, strict=True) if one))
