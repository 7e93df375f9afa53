"""A report's lines while some cells are unchecked: all their keys above the last known watermark are maybe lost.

Those lines come from the journal alone, which is kept until the report is whole. So they need no store that may be
down, and nothing has to be taken back when the exact lines replace them.
"""

import heapq
from bisect import bisect_right
from collections import Counter
from collections.abc import Collection, Sequence

from msgspec.structs import replace

from siteswitch.protocol.cases import Finding, FindingState
from siteswitch.protocol.findings import by_key, naming_given_up
from siteswitch.protocol.journal import DURABLE, Intent
from siteswitch.protocol.keys import Key
from siteswitch.protocol.ledger import Ledger
from siteswitch.protocol.operations import Operation
from siteswitch.protocol.transactions import rows_of
from siteswitch.protocol.versions import Version
from siteswitch.recovery.report.actors import with_actors
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.stores.base import Casebook
from siteswitch.stores.casebooks import first_lines, only

_NOTE = "its shard has not been checked yet"


def _line(operation: str, write: Intent) -> Finding:
    """Only its shard could say whether a put created or changed the key."""
    line = Finding(operation, write.key, write.version, "maybe_lost", DURABLE, note=_NOTE, written_at=write.at)
    return replace(line, action="deleted" if write.deleted else None, sealed_actor=write.sealed_actor)


def _place(line: Finding) -> tuple[Key, str]:
    return line.key, line.operation


async def _with_given_up(stored: Casebook, lines: list[Finding]) -> list[Finding]:
    if not (keys := [line.key for line in lines if line.state != "given_up"]):
        return lines
    hidden, after = dict[Key, list[Finding]](), None
    while page := await stored.findings(lines[0].operation, ["given_up"], keys=keys, after=after, each=True):
        hidden, after = hidden | by_key(page), _place(page[-1])
    return [naming_given_up(line, hidden[line.key]) if line.key in hidden else line for line in lines]


class Reports:
    """Reads any report, as `Casebook` would."""

    def __init__(self, site: Site) -> None:
        self._site = site
        self._read: tuple[object, list[Finding]] = None, []

    async def silent_cells(self) -> list[int]:
        async def answers(cell: int) -> bool:
            try:
                await only(self._site.stores.casebook, [cell]).unsettled()
            except FAULTS:
                return False
            return True

        if len(cells := range(len(self._site.stores.cells))) == 1:
            return []
        answered = await together(map(answers, cells))
        return [cell for cell in cells if not answered[cell]] if any(answered) else []

    def book(self, without: Collection[int]) -> Casebook:
        return only(self._site.stores.casebook, set(range(len(self._site.stores.cells))).difference(without))

    async def counts(self, operation: Operation, without: Collection[int] = ()) -> dict[tuple[str, FindingState], int]:
        stored, unchecked = await self._sources(operation, without)
        counts = Counter(await stored.counts(operation.id) if stored else {})
        return dict(counts + Counter({("maybe_lost", "open"): len(unchecked)}))

    async def findings(
        self,
        id_: str | None,
        states: Sequence[FindingState],
        after: tuple[Key, str] | None,
        limit: int,
        *,
        each: bool = False,
        without: Collection[int] = (),
    ) -> list[Finding]:
        each = each or id_ is None
        operation = await self._site.stores.casebook.operation(id_) if id_ else None
        stored, unchecked = await self._sources(operation, without)
        lines = await stored.findings(id_, states, after=after, limit=limit, each=each) if stored else []
        if stored and not each:
            lines = await _with_given_up(stored, lines)
        if unchecked:
            start = bisect_right(unchecked, after, key=_place) if after else 0
            wanted = (line for line in unchecked[start:] if not states or line.state in states)
            lines = first_lines(heapq.merge(lines, wanted, key=_place), limit)
        # The first shard has the actors' key, and must not hide the report while it is down.
        is_down = 0 in without or (operation and 0 in operation.unchecked)
        return lines if is_down else await with_actors(self._site.stores, lines)

    async def _sources(
        self, operation: Operation | None, without: Collection[int]
    ) -> tuple[Casebook | None, list[Finding]]:
        stores = self._site.stores
        if not (operation and operation.unchecked and (pending := self._site.journal.state.failover)):
            return self.book(without), []
        if pending.operation != operation.id:
            return self.book(without), []
        if self._read[0] != (name := (pending.opened, pending.since, operation.unchecked)):
            state = self._site.journal.state  # A write may have arrived and yet be hidden by a stale cache entry.
            since = min(pending.since, state.sites[state.writer].marks.get("cache", 0))
            newest = await self._newest(since, pending.opened, operation.unchecked)
            self._read = name, [_line(operation.id, newest[key]) for key in sorted(newest)]
        checked = set(range(len(stores.cells))) - operation.unchecked - set(without)
        return only(stores.casebook, checked) if checked else None, self._read[1]

    async def _newest(self, since: Version, opened: Version, cells: set[int]) -> dict[Key, Intent]:
        journal, shard_index = self._site.journal, self._site.stores.shard_index
        ledger, newest = Ledger(max(since, journal.tip.start)), dict[Key, Intent]()
        async for batch in journal.replay(ledger, opened):
            writes = [*batch.committed, *(loss.intent for loss in batch.losses)]
            for write in [*writes, *(ledger.open.values() if ledger.read >= opened else ())]:
                for one in rows_of(write) if write.names else [write]:
                    if newest.get(one.key, one).version <= one.version < opened and shard_index(one.key) in cells:
                        newest[one.key] = one
        return newest
