"""Sorts a cell's rows by what its own bucket lists where their bodies should be.

That is nearly all the computing in a failover's comparison, and it reads only the database and the bucket. So past a
small cell's worth of rows a child process does it, which runs this module. The auditor's event loop stays free for
copying, and an auditor that stands in for another has a processor for each cell. The child only says what is to be
read. Its parent reads and judges that.
"""

import asyncio
import contextlib
import gc
import math
import pickle
import socket
import sys
from collections import defaultdict
from collections.abc import AsyncGenerator, Sequence

import uvloop
from msgspec import Struct, msgpack

from siteswitch.config import BodyStore, Place
from siteswitch.protocol.keys import Key
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import batches
from siteswitch.runtime.faults import FAULTS, Fault, in_plain_words
from siteswitch.runtime.retry import Headway
from siteswitch.runtime.tasks import worked_ahead
from siteswitch.scrub.compare import Doubts, Progress, Sorted, sort_listed
from siteswitch.stores.base import Bodies, Outline, Rows, pages_by_node
from siteswitch.stores.connect import connect
from siteswitch.stores.sharded import Stores

_LISTED_AHEAD = 64
"""Pages of rows, which are about 3 s of work. The store stays busy while one of them is late, or a sample is read."""
_READ_TOGETHER = 4
"""Pages of rows in one query. Each query needs the last one's answer, and several turns of a busy event loop."""
_BEFORE_A_CHILD = 100_000
"""Rows. They take about as long as a child takes to start, and a walk gets on by so many even if every child fails."""
_CHILD_S, _LENGTH_BYTES = 60.0, 4


class Terms(Struct):
    cell: int
    store: BodyStore
    horizon: Version
    page_size: int
    progress: Progress


class Run(Struct):
    """Some pages of rows, in their order."""

    doubts: Doubts
    progress: Progress
    """Just behind them."""
    waited: dict[str, float]
    """Seconds since the last run, by what for."""
    account: str


class _Sorter:
    def __init__(self, rows: Rows, bodies: Bodies, terms: Terms, most_rows: float = math.inf) -> None:
        self._rows, self._bodies, self._terms, self._most_rows = rows, bodies, terms, most_rows
        self._waited, self._listed = defaultdict[str, float](float), 0
        self.is_cut_short = False

    async def runs(self) -> AsyncGenerator[Run]:
        """A run ends early once it has a page's worth of doubts."""
        progress, asked_at = self._terms.progress, clock.now()
        async with contextlib.aclosing(worked_ahead(self._pages(), self._sort, _LISTED_AHEAD)) as ready:
            async for pages in ready:
                self._waited["the next page"] += clock.now() - asked_at
                doubts = Doubts()
                for last, sorted_ in pages:
                    progress.after = last
                    progress.note(doubts, progress.sampler.pick(sorted_[0]), sorted_)
                    if last == pages[-1][0] or len(doubts.absent + doubts.changed) >= self._terms.page_size:
                        account = f"; {self._listed} listed{pages_by_node(self._bodies)}"
                        waited, self._waited = self._waited, defaultdict(float)
                        yield Run(doubts, progress, waited, account)
                        doubts = Doubts()
                asked_at = clock.now()

    async def _pages(self) -> AsyncGenerator[tuple[Key, Sequence[Outline]]]:
        terms, after, headway, read = self._terms, self._terms.progress.after, Headway(), 0
        while read < self._most_rows:
            began, size = clock.now(), _READ_TOGETHER * terms.page_size
            after, outlines = await headway.step(self._rows.outlines, after, size, terms.store)
            self._waited["rows"] += clock.now() - began
            if after is None:
                return
            read += len(outlines)
            *earlier, final = [*batches([one for one in outlines if one[1] <= terms.horizon], terms.page_size)] or [[]]
            for page in earlier:
                yield page[-1][0], page
            yield after, final
        self.is_cut_short = True

    async def _sort(self, page: tuple[Key, Sequence[Outline]]) -> tuple[Key, Sorted]:
        last, outlines = page
        objects = [outline[:2] for outline in outlines]
        listed = await self._bodies.listed(objects, self._count) if objects else []  # type: ignore[attr-defined]
        return last, sort_listed(outlines, listed)

    async def _count(self, names: int) -> None:
        self._listed += names


async def sorted_runs(rows: Rows, bodies: Bodies, terms: Terms, place: Place | None) -> AsyncGenerator[Run]:
    """Each run's progress holds only until the next is asked for. With no `place` to connect to, there is no child."""
    sorter = _Sorter(rows, bodies, terms, _BEFORE_A_CHILD if place else math.inf)
    async with contextlib.aclosing(sorter.runs()) as runs:
        async for run in runs:
            yield run
    if place and sorter.is_cut_short:
        async with contextlib.aclosing(_from_a_child(place, terms)) as runs:
            async for run in runs:
                yield run


async def _from_a_child(place: Place, terms: Terms) -> AsyncGenerator[Run]:
    """Only the child's own word ends the rows. Whatever else becomes of it is a fault."""
    decode = msgpack.Decoder(Run | str | None).decode
    try:
        with contextlib.ExitStack() as stack:
            ours, theirs = map(stack.enter_context, socket.socketpair())
            child = await asyncio.create_subprocess_exec(sys.executable, "-P", "-m", __name__, stdin=theirs.fileno())
            stack.callback(_kill, child)
            theirs.close()
            reader, writer = await asyncio.open_connection(sock=ours.dup())
            stack.callback(writer.close)
            _send(writer, pickle.dumps((place, terms)))
            while True:
                _send(writer, b"")
                if (answer := decode(await asyncio.wait_for(_receive(reader), _CHILD_S))) is None:
                    return
                if isinstance(answer, str):
                    raise Fault(answer)
                yield answer
    except (OSError, EOFError) as error:
        raise Fault(f"the process that compares the {terms.store} has failed: {error!r}") from error


def _kill(child: asyncio.subprocess.Process) -> None:
    with contextlib.suppress(ProcessLookupError):
        child.kill()


def _send(writer: asyncio.StreamWriter, message: bytes) -> None:
    writer.write(len(message).to_bytes(_LENGTH_BYTES) + message)


async def _receive(reader: asyncio.StreamReader) -> bytes:
    return await reader.readexactly(int.from_bytes(await reader.readexactly(_LENGTH_BYTES)))


async def _serve() -> None:
    """It gives a run for each request, and ends with its parent."""
    reader, writer = await asyncio.open_connection(sock=socket.socket(fileno=sys.stdin.fileno()))
    place, terms = pickle.loads(await _receive(reader))
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((stores := connect(place)).close)
        cell = Stores(stores).cells[terms.cell]
        runs = _Sorter(cell.rows, cell.bodies[terms.store], terms).runs()
        stack.push_async_callback(runs.aclose)
        gc.freeze()
        while True:
            await _receive(reader)
            try:
                if run := await anext(runs, None):
                    run.account += f"; its child has computed for {clock.processor_s():.1f} s"
                _send(writer, msgpack.encode(run))
            except FAULTS as error:
                _send(writer, msgpack.encode(in_plain_words(error)))
                await reader.read()  # The runs have ended with it, which must not pass for the end of the rows.
                return


if __name__ == "__main__":
    gc.set_threshold(1_000_000)  # More than the pages in hand, which it would otherwise walk again and again.
    with contextlib.suppress(EOFError, ConnectionError, KeyboardInterrupt):
        uvloop.run(_serve())
