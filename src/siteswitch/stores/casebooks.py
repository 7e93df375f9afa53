"""The casebooks of a site's shards as one, so that no shard's database is needed for another's keys.

A finding lives in its key's cell. An operation lives in each of the first few, and any one of them is enough.
"""

import asyncio
import copy
import itertools
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Iterable, Sequence
from operator import attrgetter
from typing import TypeVar

from siteswitch.protocol.cases import Finding, FindingState
from siteswitch.protocol.keys import Key, key_hash
from siteswitch.protocol.naming import shard_name
from siteswitch.protocol.operations import Audit, Operation
from siteswitch.runtime.breaker import Breaker
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.tasks import Tasks, regardless, together
from siteswitch.stores.base import Casebook, ObjectId, StoreError

T = TypeVar("T")
_OPERATION_COPIES = 3
_STRAGGLER_S = 0.3
"""Once one casebook has answered, how long another is waited for that the answer can do without."""
_PAGE, _SLOW_PAGE_S = 10_000, 3.0
_SPARE_LINES = 30
_WHOLE = Operation("casebook/whole", Audit(), "", 0, outcome="done")
"""Release 0.3.0 kept all findings in the first shard. This record says that a cell has been given its own."""
_PARTIAL, _SKIP = "!", "-"


def passed_over(cursor: str) -> set[int]:
    """The shards that the call of `changes` which gave this cursor had to pass over."""
    return set(map(int, cursor.partition(_PARTIAL)[2].split()))


def skipping(cursor: str, shards: Collection[int], count: int) -> str:
    """A cursor that has `changes` pass over these shards."""
    return (
        " ".join(_SKIP if n in shards else one for n, one in enumerate(_by_shard(cursor, count))) if shards else cursor
    )


def held_back(cursor: str, earlier: str, shards: Collection[int]) -> str:
    """The cursor, but with these shards where the earlier one had them."""
    now = cursor.partition(_PARTIAL)[0].split(" ")
    return " ".join(old if n in shards else now[n] for n, old in enumerate(_by_shard(earlier, len(now))))


def _by_shard(cursor: str, count: int) -> list[str]:
    cursors = cursor.partition(_PARTIAL)[0].split(" ")
    return cursors if len(cursors) == count else [""] * count


def first_lines(findings: Iterable[Finding], limit: int) -> list[Finding]:
    """So many, and the rest of the last one's line. They are in the order of `identity`."""
    taken: list[Finding] = []
    for _, of_line in itertools.groupby(findings, lambda finding: (finding.key, finding.operation)):
        if len(taken) >= limit:
            break
        taken += of_line
    return taken


def _merged(parts: Iterable[list[Finding]], limit: int) -> list[Finding]:
    identity = attrgetter("key", "operation", "version")
    return first_lines(sorted(itertools.chain.from_iterable(parts), key=identity), limit)


def as_one(by_shard: Sequence[Casebook]) -> Casebook:
    return Casebooks(by_shard) if len(by_shard) > 1 else by_shard[0]


async def hand_out(casebook: Casebook) -> None:
    if isinstance(casebook, Casebooks):
        await casebook.hand_out()


def only(casebook: Casebook, cells: Collection[int]) -> Casebook:
    """A view that installs and reads the findings of these cells alone."""
    if isinstance(casebook, Casebooks):
        casebook = copy.copy(casebook)
        casebook.cells = cells
    return casebook


class Casebooks:
    def __init__(self, by_shard: Sequence[Casebook]) -> None:
        self._books, self._tasks = by_shard, Tasks()
        self._breakers = [Breaker() for _ in by_shard]
        self._whole = {0}
        self._handed_out = ""
        self.cells: Collection[int] = range(len(by_shard))

    async def install(self) -> None:
        await regardless(self._books[cell].install() for cell in self.cells)
        if len(self.cells) == len(self._books):
            await self.hand_out()

    async def hand_out(self) -> None:
        """Give each cell the findings that are in the first one's book."""
        while True:
            cursor, operations, findings = await self._books[0].changes(self._handed_out, _PAGE)
            if strays := [finding for finding in findings if self._cell_of(finding.key)]:
                await self.record(strays)
                await self._books[0].forget(strays)
            self._handed_out = cursor
            if len(operations) + len(findings) < _PAGE // 2:
                break
        await regardless(_call_whole(book) for book in self._books[1:])

    async def close(self) -> None:
        self._tasks.cancel()
        await asyncio.gather(*(book.close() for book in self._books))

    # Operations.

    async def save(self, operation: Operation) -> bool:
        """A copy may refuse because it has this very record already, by way of the other site."""
        operation = copy.deepcopy(operation)  # Its run goes on changing it.
        taken = (await self._from_any(_OPERATION_COPIES, lambda _, book: book.save(operation))).values()
        if all(taken) or not any(taken):
            return all(taken)
        mine, stored = (operation.revision, operation.controller), await self.operation(operation.id)
        return stored is not None and (stored.revision, stored.controller) == mine

    async def operation(self, id_: str) -> Operation | None:
        copies = await self._from_any(_OPERATION_COPIES, lambda _, book: book.operation(id_))
        return next(iter(_newest(one for one in copies.values() if one)), None)

    async def operations(self, limit: int, *, routine: bool = True) -> list[Operation]:
        lists = await self._from_any(_OPERATION_COPIES, lambda _, book: book.operations(limit + 1, routine=routine))
        found = _newest(itertools.chain(*lists.values()))
        # One that looks unfinished in one copy may have ended in another, which then left it out.
        for index, one in enumerate(found):
            if not routine and any(all(other.id != one.id for other in some) for some in lists.values()):
                found[index] = await self.operation(one.id) or one
        return sorted(found, key=lambda operation: operation.rank, reverse=True)[:limit]

    async def _from_any(
        self, first: int, work: Callable[[int, Casebook], Awaitable[T]], straggler_s: float = _STRAGGLER_S
    ) -> dict[int, T]:
        """The answers of the first few shards, in their order, less those that fail or are slow. It needs one."""

        async def ask(cell: int) -> T:
            try:
                answer = await work(cell, self._books[cell])
            except FAULTS:
                self._breakers[cell].failed()
                raise
            self._breakers[cell].succeeded()
            return answer

        def answers() -> dict[int, T]:
            return {cell: task.result() for cell, task in asked.items() if task.done() and not task.exception()}

        cells = range(min(first, len(self._books)))
        asked = {
            cell: self._tasks.spawn(ask(cell)) for cell in [c for c in cells if self._breakers[c].allows()] or cells
        }
        while not answers() and (pending := [task for task in asked.values() if not task.done()]):
            await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        if expected := [task for cell, task in asked.items() if not (task.done() or self._breakers[cell].is_open)]:
            await asyncio.wait(expected, timeout=straggler_s)
        for cell, task in asked.items():
            if not task.done():
                self._breakers[cell].failed()
        return answers() or {cell: task.result() for cell, task in asked.items()}

    # Findings.

    def _cell_of(self, key: Key) -> int:
        return key_hash(key) % len(self._books)

    def _split(self, items: Iterable[T], key_of: Callable[[T], Key]) -> dict[int, list[T]]:
        parts: dict[int, list[T]] = {}
        for item in items:
            parts.setdefault(self._cell_of(key_of(item)), []).append(item)
        return parts

    async def _book(self, cell: int) -> Casebook:
        if cell not in self._whole:
            if not await self._books[cell].operation(_WHOLE.id):
                raise StoreError(f"{shard_name(cell)} has yet to be given its findings, which an auditor does")
            self._whole.add(cell)
        return self._books[cell]

    async def record(self, findings: Sequence[Finding]) -> None:
        await regardless(self._books[c].record(part) for c, part in self._split(findings, lambda f: f.key).items())

    async def forget(self, findings: Sequence[Finding]) -> None:
        await regardless(self._books[c].forget(part) for c, part in self._split(findings, lambda f: f.key).items())

    async def findings(
        self,
        operation: str | None = None,
        states: Sequence[FindingState] = (),
        *,
        keys: Sequence[Key] | None = None,
        after: tuple[Key, str] | None = None,
        limit: int = 10_000,
        each: bool = False,
    ) -> list[Finding]:
        by_cell = dict.fromkeys(self.cells) if keys is None else self._split(keys, lambda key: key)

        async def read(most: int, cell: int) -> list[Finding]:
            book = await self._book(cell)
            return await book.findings(operation, states, keys=by_cell[cell], after=after, limit=most, each=each)

        # Keys are spread evenly, so each cell is first asked for little more than its share of a long page.
        share = min(limit, round(1.3 * limit / len(by_cell)) + _SPARE_LINES) if keys is None else limit
        parts = dict(zip(by_cell, await together(read(share, cell) for cell in by_cell), strict=True))
        page = _merged(parts.values(), limit)
        if share < limit:
            # A cell that gave all it was asked for may have more that belong before the end of the page.
            full = [cell for cell, part in parts.items() if len(part) >= share]
            if short := [cell for cell in full if len(page) < limit or parts[cell][-1].identity < page[-1].identity]:
                parts.update(zip(short, await together(read(limit, cell) for cell in short), strict=True))
                page = _merged(parts.values(), limit)
        return page

    async def findings_from(self, objects: Sequence[ObjectId]) -> list[Finding]:
        async def read(cell: int, part: list[ObjectId]) -> list[Finding]:
            return await (await self._book(cell)).findings_from(part)

        parts = await together(read(*part) for part in self._split(objects, lambda object_: object_[0]).items())
        return sorted((finding for part in parts for finding in part), key=lambda finding: finding.identity)

    async def counts(self, operation: str | None = None) -> dict[tuple[str, FindingState], int]:
        async def read(cell: int) -> Counter[tuple[str, FindingState]]:
            return Counter(await (await self._book(cell)).counts(operation))

        return dict(sum(await together(map(read, self.cells)), Counter()))

    async def writes(self, operation: str) -> dict[FindingState, int]:
        async def read(cell: int) -> Counter[FindingState]:
            return Counter(await (await self._book(cell)).writes(operation))

        return dict(sum(await together(map(read, self.cells)), Counter()))

    async def conflicts(self) -> int:
        async def read(cell: int) -> int:
            return await (await self._book(cell)).conflicts()

        return sum(await together(map(read, self.cells)))

    async def unsettled(self) -> set[str]:
        async def read(cell: int) -> set[str]:
            return await (await self._book(cell)).unsettled()

        return set[str]().union(*await together(map(read, self.cells)))

    async def changes(self, cursor: str, limit: int) -> tuple[str, list[Operation], list[Finding]]:
        """A shard that does not answer keeps its place in the cursor."""
        count, cursors = len(self._books), _by_shard(cursor, len(self._books))

        async def page_of(cell: int, book: Casebook) -> tuple[str, list[Operation], list[Finding]]:
            return (_SKIP, [], []) if cursors[cell] == _SKIP else await book.changes(cursors[cell], limit)

        pages = await self._from_any(count, page_of, _SLOW_PAGE_S)
        taken, size = [], 0
        for cell, page in pages.items():
            if size < limit:
                cursors[cell] = page[0]
                size += len(page[1]) + len(page[2])
                taken.append(page)
        operations = _newest(operation for page in taken for operation in page[1])
        silent = " ".join(str(cell) for cell in range(count) if cell not in pages)
        return " ".join(cursors) + (silent and _PARTIAL + silent), operations, [f for page in taken for f in page[2]]


async def _call_whole(book: Casebook) -> None:
    if not await book.operation(_WHOLE.id):
        await book.save(_WHOLE)


def _newest(copies: Iterable[Operation]) -> list[Operation]:
    """Of each operation, the first copy that has its highest revision."""
    newest: dict[str, Operation] = {}
    for one in copies:
        if one.id != _WHOLE.id and (one.id not in newest or one.revision > newest[one.id].revision):
            newest[one.id] = one
    return list(newest.values())
