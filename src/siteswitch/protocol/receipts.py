"""What a keeper remembers of the puts that its own site has acknowledged.

A put is acknowledged before its outcome has left the site. If the site is then lost, and its database comes back
without the row, either the put never committed or the database is a backup from just before. Nothing in the database
can tell which. So most of the site's own keepers take a receipt before the put is acknowledged, and keep it until the
outcome is safe in the journal. A put that most of them vouch to have no receipt was acknowledged to nobody.
"""

from collections.abc import Iterable

from msgspec import Struct, field

from siteswitch.protocol.journal import Entry, Fate
from siteswitch.protocol.versions import NEWER_THAN_ANY, Version, epoch_of

_MOST_KEPT = 2_000


class Receipts(Struct):
    since: Version = NEWER_THAN_ANY
    """It may have forgotten a receipt up to here, or never have been offered one."""
    read: Version = 0
    """How far it has looked for outcomes."""
    waiting: set[Version] = field(default_factory=set)
    kept: set[Version] = field(default_factory=set)
    """Those whose outcome the journal does not know, or may not."""

    def begin(self, last: Version, *, forgotten: bool) -> None:
        """As the keeper starts to vote, with a chain up to `last`."""
        if forgotten or self.since == NEWER_THAN_ANY:
            self.since = last

    def take(self, versions: Iterable[Version], promised: int) -> None:
        for version in versions:
            if epoch_of(version) < promised:  # A later epoch may have given it an outcome already.
                self._keep([version])
            else:
                self.waiting.add(version)

    def follow(self, entries: Iterable[Entry]) -> None:
        """The next safe ones."""
        for entry in entries:
            if entry.previous > self.read:  # Some were collected unread.
                self._keep([version for version in self.waiting if version <= entry.previous])
            for version, fate in entry.records().fates:
                if fate == Fate.UNKNOWN and version in self.waiting:
                    self._keep([version])
                self.waiting.discard(version)
            if entry.state:
                self.waiting = {version for version in self.waiting if version > entry.state.settled}
            self.read = entry.version

    def undo(self, entries: Iterable[Entry], base: Version) -> None:
        """A failover that too few places answered has voided these entries, which were safe, and builds on `base`. So
        the journal has forgotten the outcomes in them, for which the receipts were dropped."""
        for entry in entries:
            self._keep([v for v, fate in entry.records().fates if v <= base and fate == Fate.COMMITTED])
            if entry.state and entry.state.settled >= base:
                break
        self.read = min(self.read, base)

    def keep_above(self, base: Version) -> None:
        """The entries above `base` have left the chain, so no outcome will come for their puts."""
        self._keep([version for version in self.waiting if version > base])

    def unacknowledged(self, versions: Iterable[Version]) -> list[Version]:
        return [v for v in versions if v > self.since and v not in self.waiting and v not in self.kept]

    def _keep(self, versions: list[Version]) -> None:
        self.waiting.difference_update(versions)
        self.kept.update(versions)
        if len(self.kept) > _MOST_KEPT:
            forgotten = sorted(self.kept)[: -_MOST_KEPT // 2]
            self.kept.difference_update(forgotten)
            self.since = max(self.since, forgotten[-1])
