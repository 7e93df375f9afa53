"""The only loop that copies rows and bodies from one site to the other.

Batches are asked for in the order given, and as soon as the window has room, so the link does not wait for a round trip
or for the target's writes. A large body goes in pieces, which take turns with the batches behind it.

A transfer keeps nothing of its own. Its caller resumes by wanting again whatever has not been reported.
"""

import asyncio
from collections import deque
from collections.abc import AsyncGenerator, AsyncIterable, AsyncIterator, Callable, Coroutine, Sequence
from contextlib import aclosing
from dataclasses import dataclass, field
from typing import Any, cast

from msgspec.structs import replace

from siteswitch.config import BodyStore
from siteswitch.payload import Payload
from siteswitch.protocol.keys import Revision
from siteswitch.protocol.messages.transfers import Absent, Part, Wanted
from siteswitch.replication.pace import Pace
from siteswitch.replication.source import Source
from siteswitch.runtime import metrics
from siteswitch.runtime.batcher import runs_of
from siteswitch.runtime.faults import FAULTS, Busy, Fault, no_room
from siteswitch.runtime.limiter import Priority
from siteswitch.runtime.tasks import Tasks, together
from siteswitch.runtime.window import Window
from siteswitch.stores.cell import Cell

__all__ = ["Progress", "Wanted", "copy", "transfer"]

_BATCH_BYTES = 512 << 10
_PIECE_BYTES = 1 << 20
_OVERHEAD_BYTES = {"rows": 1 << 10, "content": 4 << 10, "blobs": 16 << 10}
"""What each item counts for besides its size, since a store's work goes by the item too."""
_LARGE_BYTES = 1 << 30
"""Large bodies wait in temporary files at both ends. From 2 to 32 of them share so many bytes."""
_ROW_BATCHES_AT_ONCE = 2
"""More would wait for each other's locks, and take all of the process's connections."""

OnFailure = Callable[[Sequence[Wanted], Exception], None]


@dataclass(slots=True)
class Progress:
    copied: list[Wanted] = field(default_factory=list)
    """They are durable in the target."""
    absent: list[Wanted] = field(default_factory=list)
    """The source has no good copy."""
    bytes: int = 0


class _Gone(Exception):
    """The source has no good copy of a body that goes in pieces."""


async def transfer(
    source: Source,
    target: Cell,
    wanted: AsyncIterable[Sequence[Wanted]],
    on_failure: OnFailure | None = None,
    pace: Pace | None = None,
) -> AsyncGenerator[Progress]:
    """Copy these pages of rows and bodies. The next page is asked for once all of the last one is on its way.

    It has the priority of recovery, unless the target is at another. Each item is reported once.
    A fault ends the transfer, unless `on_failure` is there to be told what it struck.
    Transfers that follow each other may share a `pace`, so that only the first starts slowly.
    A caller that may leave early must close the generator, as with `contextlib.aclosing`.
    """
    run = _Transfer(source, target, on_failure, pace or Pace())
    try:
        run.start(run.ask_for(wanted))
        while run.running or not run.news.empty():
            if isinstance(news := await run.news.get(), BaseException):
                raise news
            if news:
                yield news
    finally:
        run.tasks.cancel()


async def copy(
    source: Source,
    target: Cell,
    wanted: Sequence[Wanted],
    on_failure: OnFailure | None = None,
    pace: Pace | None = None,
) -> Progress:
    """One whole transfer."""

    async def one_page() -> AsyncIterator[Sequence[Wanted]]:
        yield wanted

    total = Progress()
    if wanted:
        async with aclosing(transfer(source, target, one_page(), on_failure, pace)) as steps:
            async for step in steps:
                total.copied += step.copied
                total.absent += step.absent
                total.bytes += step.bytes
    return total


def _weight(item: Wanted) -> int:
    return item.size + _OVERHEAD_BYTES[item.store]


def _room(item: Wanted) -> int:
    return min(max(item.size, _LARGE_BYTES // 32), _LARGE_BYTES // 2)


class _Transfer:
    def __init__(self, source: Source, target: Cell, on_failure: OnFailure | None, pace: Pace) -> None:
        self._source, self._target, self._on_failure = (
            source,
            target if target.unlimited else target.at(Priority.RECOVERY),
            on_failure,
        )
        self.tasks = Tasks()
        self.running = 0
        self.news: asyncio.Queue[Progress | BaseException | None] = asyncio.Queue()
        self._window = pace
        self._large = Window(_LARGE_BYTES)
        self._writing = asyncio.Semaphore(_ROW_BATCHES_AT_ONCE)

    def start(self, work: Coroutine[Any, Any, None]) -> None:
        def ended(task: asyncio.Task[None]) -> None:
            self.running -= 1
            self.news.put_nowait(Fault("a store's driver gave up a copy") if task.cancelled() else task.exception())

        self.running += 1
        self.tasks.spawn(work).add_done_callback(ended)

    async def ask_for(self, pages: AsyncIterable[Sequence[Wanted]]) -> None:
        async for page in pages:
            large = [item for item in page if item.store != "rows" and item.size > _PIECE_BYTES]
            small = [item for item in page if item.store == "rows" or item.size <= _PIECE_BYTES]
            runs = [[item] for item in large]
            for store in dict.fromkeys(item.store for item in small):
                runs += runs_of((item for item in small if item.store == store), _weight, _BATCH_BYTES)
            place = {id(item): index for index, item in enumerate(page)}
            for run in sorted(runs, key=lambda run: place[id(run[0])]):
                if run[0].store != "rows" and run[0].size > _PIECE_BYTES:
                    await self._large.acquire(_room(run[0]))
                    self.start(self._copy_large(run[0]))
                else:
                    await self._window.acquire(sum(map(_weight, run)))
                    self.start(self._copy_batch(run))

    async def _copy_batch(self, batch: list[Wanted]) -> None:
        weight, rest = sum(map(_weight, batch)), batch
        try:
            while rest:
                parts = await self._read(rest, max(2 * weight, _PIECE_BYTES))
                await self._store(list(zip(rest, parts, strict=False)))
                rest = rest[len(parts) :]
            self._window.widen(weight)
        except FAULTS as error:
            self._fail(rest, error)
        finally:
            self._window.release(weight)

    async def _read(self, wanted: list[Wanted], max_bytes: int) -> list[Part | Absent]:
        return await self._window.timed(self._source.read(wanted, max_bytes))

    async def _store(self, answers: list[tuple[Wanted, Part | Absent]]) -> None:
        progress = Progress(absent=[item for item, part in answers if isinstance(part, Absent)])
        if rows := [(item, part) for item, part in answers if isinstance(part, Revision)]:
            async with self._writing:
                await self._target.rows.copy_in([revision for _, revision in rows])
            progress.copied, progress.bytes = [item for item, _ in rows], sum(len(row.data) for _, row in rows)
        bodies = [(item, Payload(part)) for item, part in answers if isinstance(part, bytes)]
        if len(bodies) > 1 and self._takes_many(bodies[0][0]):
            plain = [(item, payload) for item, payload in bodies if payload.digest == item.digest and not item.replace]
            await self._put_all(plain, progress)
            bodies = [(item, payload) for item, payload in bodies if payload.digest != item.digest or item.replace]
        await together(self._put(item, payload, progress) for item, payload in bodies)
        self._report(progress)

    def _takes_many(self, item: Wanted) -> bool:
        assert item.store != "rows"
        return getattr(self._target.bodies[item.store], "put_all", None) is not None

    async def _put_all(self, bodies: list[tuple[Wanted, Payload]], progress: Progress) -> None:
        if not (items := [item for item, _ in bodies]):
            return
        store: Any = self._target.bodies[cast(BodyStore, items[0].store)]
        try:
            await store.put_all([((item.key, item.version), payload) for item, payload in bodies])
        except FAULTS as error:
            self._fail(items, error)
        else:
            progress.copied += items
            progress.bytes += sum(item.size for item in items)

    async def _put(self, item: Wanted, payload: Payload, progress: Progress) -> None:
        assert item.store != "rows"
        try:
            if payload.digest != item.digest:
                raise Fault(f"the body of {item.key[0]} {item.key[1]!r} was changed on its way")
            await self._target.bodies[item.store].put((item.key, item.version), payload, replace=item.replace)
        except FAULTS as error:
            self._fail([item], error)
        else:
            progress.copied.append(item)
            progress.bytes += item.size

    async def _copy_large(self, item: Wanted) -> None:
        progress = Progress()
        try:
            async with aclosing(self._pieces(item)) as pieces:
                payload = await Payload.gather(pieces)
        except _Gone:
            progress.absent.append(item)
        except FAULTS as error:
            self._fail([item], error)
        except OSError as error:
            self._fail([item], no_room(error))
        else:
            await self._put(item, payload, progress)
        finally:
            self._large.release(_room(item))
        self._report(progress)

    async def _pieces(self, item: Wanted) -> AsyncGenerator[bytes]:
        asked: deque[asyncio.Task[list[Part | Absent]]] = deque()

        def arrived(read: asyncio.Task[list[Part | Absent]]) -> None:
            if not read.cancelled() and not read.exception():
                self._window.widen(_PIECE_BYTES)
            self._window.release(_PIECE_BYTES)

        async def oldest() -> bytes:
            [piece] = await asked.popleft()
            if not isinstance(piece, bytes):
                raise _Gone
            return piece

        try:
            for offset in range(0, item.size, _PIECE_BYTES):
                # Half of the window stays free for others, even while the source is slow to load this body.
                while asked and (asked[0].done() or 2 * len(asked) * _PIECE_BYTES >= self._window.limit):
                    yield await oldest()
                await self._window.acquire(_PIECE_BYTES)
                piece = replace(item, span=(offset, _PIECE_BYTES))
                asked.append(self.tasks.spawn(self._read([piece], _PIECE_BYTES)))
                asked[-1].add_done_callback(arrived)
            while asked:
                yield await oldest()
        finally:
            for task in asked:
                task.cancel()

    def _report(self, progress: Progress) -> None:
        if progress.copied:
            metrics.COPIED.labels(progress.copied[0].store).inc(len(progress.copied))
        if progress.copied or progress.absent:
            self.news.put_nowait(progress)

    def _fail(self, items: Sequence[Wanted], error: Exception) -> None:
        if self._on_failure is None:
            raise error
        if isinstance(error, Busy):
            self._window.narrow()
        self._on_failure(items, error)
