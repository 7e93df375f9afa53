"""Clients that commit one row at a time through the sites' gateways, and record each try."""

import asyncio
import itertools
import multiprocessing
import random
import signal
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from multiprocessing.connection import Connection
from typing import Any

import asyncpg
import uvloop

from siteswitch_lab.errors import LabError
from siteswitch_lab.judge.edits import Edit
from siteswitch_lab.judge.zipf import Zipf

TABLE = "public.bench_notes"
COLUMNS = "id bigserial PRIMARY KEY, edits text NOT NULL DEFAULT '', about text DEFAULT repeat(md5(random()::text), 6)"

_STATEMENTS = {
    "insert": f"INSERT INTO {TABLE} (edits) VALUES ($1) RETURNING id, edits",
    "update": f"UPDATE {TABLE} SET edits = edits || ' ' || $1 WHERE id = $2 RETURNING id, edits",
    "delete": f"DELETE FROM {TABLE} WHERE id = $1 RETURNING id, edits",
}
_REFUSALS = ("25006", "40001", "57P03")
_FAILURES = (asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError, OSError)
_SKEW = 0.5
"""A row is locked for its commit's round trip, so the busiest one cannot take more than a dozen a second."""
_CLIENTS_PER_PROCESS = 100
_PATIENCE_S, _AGAIN_S = 30.0, 0.05
_SPAWN = multiprocessing.get_context("spawn")


@dataclass(frozen=True)
class Load:
    logins: Mapping[str, Mapping[str, Any]]
    """For each site's gateway. The writer's comes first."""
    rows: int
    clients: int
    rate: float


class _Editor:
    """It has a connection to each site, and turns to the other after any failure."""

    def __init__(self, load: Load, number: int, rows: Zipf) -> None:
        self._load, self._number, self._rows = load, number, rows
        self._dice, self._sites = random.Random(number), itertools.cycle(load.logins)
        self._connections: dict[str, asyncpg.Connection] = {}
        self._inserted: list[int] = []
        self.edits: list[Edit] = []

    async def connect(self, site: str) -> asyncpg.Connection:
        if site not in self._connections:
            self._connections[site] = await asyncpg.connect(**self._load.logins[site], timeout=_PATIENCE_S)
        return self._connections[site]

    async def run(self, is_over: Callable[[], bool]) -> None:
        """One that falls behind makes up for no more than a second, so the load is never far above its rate."""
        site, every_s = next(self._sites), self._load.clients / self._load.rate
        due = time.monotonic() + self._number / self._load.rate
        while not is_over():
            await asyncio.sleep(due - time.monotonic())
            due = max(due + every_s, time.monotonic() - 1)
            if not await self._commit(site):
                site, due = next(self._sites), time.monotonic() + _AGAIN_S
        for connection in self._connections.values():
            connection.terminate()

    def _choose(self, site: str) -> tuple[Edit, tuple[object, ...]]:
        word, luck, now = f"{self._number}.{len(self.edits)}", self._dice.random(), time.monotonic()
        if luck < 0.5:
            row = 1 + self._rows.rank(self._dice.random())
            return Edit("update", word, row, site, now), (word, row)
        if luck < 0.55 and self._inserted:
            row = self._inserted.pop()
            return Edit("delete", word, row, site, now), (row,)
        return Edit("insert", word, 0, site, now), (word,)

    async def _commit(self, site: str) -> bool:
        try:
            connection = await self.connect(site)
        except _FAILURES:
            return False
        edit, values = self._choose(site)
        self.edits.append(edit)
        try:
            rows = await connection.fetch(_STATEMENTS[edit.verb], *values, timeout=_PATIENCE_S)
        except _FAILURES as error:
            edit.outcome = "refused" if getattr(error, "sqlstate", "") in _REFUSALS else "unknown"
            if edit.outcome == "unknown" or connection.is_closed():
                self._connections.pop(site).terminate()
        else:
            edit.outcome, (edit.row, edit.text) = "acknowledged", rows[0] if rows else (edit.row, None)
            if edit.verb == "insert":
                self._inserted.append(edit.row)
        edit.end = time.monotonic()
        return edit.outcome == "acknowledged"


def _work(parent: Connection, load: Load, numbers: range) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent ends the load, so that the record is whole.

    async def main() -> None:
        rows, over = Zipf(load.rows, _SKEW), asyncio.Event()
        editors = [_Editor(load, number, rows) for number in numbers]
        for editor in editors:
            await asyncio.gather(*map(editor.connect, load.logins))
        parent.send("ready")
        parent.recv()
        running = asyncio.gather(*(editor.run(over.is_set) for editor in editors))
        await asyncio.to_thread(parent.poll, None)  # The parent says stop, or dies.
        over.set()
        await running
        parent.send([edit for editor in editors for edit in editor.edits])

    uvloop.run(main())


@contextmanager
def editing(load: Load) -> Iterator[list[Edit]]:
    """Keeps the load on for the length of the block. On leaving it, the list has every try."""
    count, edits = -(-load.clients // _CLIENTS_PER_PROCESS), list[Edit]()
    pipes, processes = [], []
    try:
        for index in range(count):
            ours, theirs = _SPAWN.Pipe()
            process = _SPAWN.Process(target=_work, args=(theirs, load, range(index, load.clients, count)), daemon=True)
            process.start()
            theirs.close()
            pipes.append(ours)
            processes.append(process)
        for pipe in pipes:
            pipe.recv()
        for pipe in pipes:
            pipe.send("go")
        yield edits
        for pipe in pipes:
            pipe.send("stop")
        for pipe in pipes:
            edits += pipe.recv()
    except EOFError as error:
        raise LabError("A load process failed, so the record is not whole and cannot be judged.") from error
    finally:
        for process in processes:
            with suppress(OSError):
                process.kill()
            process.join()
