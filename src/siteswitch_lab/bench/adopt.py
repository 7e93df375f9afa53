"""`siteswitch adopt` on a small table and a large one, transactions of few rows and many, and a failover."""

import asyncio
import statistics
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

import asyncpg
import click
import psycopg
import uvloop

from siteswitch.guard import Config, SyncGuard, connect, connect_sync
from siteswitch_lab.bench.base import Benchmark, Figures, benchmark, percentiles_ms
from siteswitch_lab.drills.base import cut_off
from siteswitch_lab.folder import write_private
from siteswitch_lab.judge.operator import Operator
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import Workload

_COLUMNS = "id bigserial PRIMARY KEY, email text UNIQUE, about text, visits integer DEFAULT 0, joined timestamptz"
_ROWS = "(email, about, joined) SELECT md5(n::text), repeat(md5(n::text), 6), now() FROM generate_series(1, {}) n"
_DIGEST = "SELECT count(*), sum(hashtext(t::text)) FROM {} t"
_CLIENTS = 64
_LOAD_S = 5
_LARGE = 200_000


def _seconds(work: Callable[[], object]) -> float:
    start = time.perf_counter()
    work()
    return time.perf_counter() - start


class Bench:
    def __init__(self, trial: Trial, guard: SyncGuard) -> None:
        self._trial, self._guard, self._config = trial, guard, trial.lab.config()

    def connect(self, site: str) -> psycopg.Connection:
        shard = self._config.places[site].rows[0]
        options = "-c search_path=public"
        return psycopg.connect(shard.primary, password=shard.password.reveal(), autocommit=True, options=options)

    def create(self, table: str, rows: int, columns: str = _COLUMNS, filling: str = _ROWS) -> None:
        for site in (self._trial.standby, self._trial.writer):
            with self.connect(site) as connection:
                connection.execute(f"CREATE TABLE {table} ({columns})")
        with self.connect(self._trial.writer) as connection:
            connection.execute(f"INSERT INTO {table} {filling.format(rows)}")

    def adopt(self, *arguments: str) -> float:
        path = self._trial.lab.config_path
        config = write_private(path.with_name("bench.toml"), f'{path.read_text()}\n[adopt]\ntables = ["bench_*"]\n')
        step = self._trial.require(self._trial.note(Operator(config, self._trial.now).run("adopt", *arguments)), "done")
        return round(step.end - step.start, 2)

    def commit(self, connection: psycopg.Connection, statement: str) -> None:
        with self._guard.transaction(connection):
            connection.execute(statement)

    def median_ms(self, statements: list[str]) -> float:
        with self.connect(self._trial.writer) as connection:
            return round(1000 * statistics.median(_seconds(partial(self.commit, connection, s)) for s in statements), 1)

    @contextmanager
    def editing(self, table: str, clients: int) -> Iterator[list[float]]:
        """Each client edits a row of its own, again and again. Gives each commit's seconds."""
        taken: list[float] = []
        connected, done = threading.Barrier(clients + 1), threading.Event()

        def edit(row: int) -> None:
            with self.connect(self._trial.writer) as connection:
                statement = f"UPDATE {table} SET visits = visits + 1 WHERE id = {row + 1}"
                connected.wait(60)
                while not done.is_set():
                    taken.append(_seconds(partial(self.commit, connection, statement)))

        with ThreadPoolExecutor(clients) as pool:
            editors = pool.map(edit, range(clients))
            try:
                connected.wait(60)
                yield taken
            finally:
                done.set()
            list(editors)

    def large(self, statement: str, arrived: str) -> Figures:
        """One commit, until the standby shows it, and the commits of four other writers meanwhile."""
        with self.editing("bench_small", 4) as taken, self.connect(self._trial.standby) as standby:
            commit_s, began = self.median_ms([statement]) / 1000, time.perf_counter()
            while not standby.execute(arrived).rowcount:
                time.sleep(0.05)
            standby_s = time.perf_counter() - began
        others_ms = percentiles_ms(taken) | {"max": round(1000 * max(taken))}
        return {"commit_s": round(commit_s, 1), "then_standby_s": round(standby_s, 1), "others_ms": others_ms}

    def digests(self, table: str = "bench_large") -> set[object]:
        self._trial.settle(drained=True)
        found: set[object] = set()
        for site in self._trial.target.urls:
            with self.connect(site) as connection:
                found.add(connection.execute(_DIGEST.format(table)).fetchone())
        return found


async def _async_commits(config: Config, site: str) -> Figures:
    shard, taken = config.places[site].rows[0], list[float]()

    async def edit(row: int, connection: asyncpg.Connection, until: float) -> None:
        while (start := time.perf_counter()) < until:
            async with guard.transaction(connection):
                await connection.execute("UPDATE public.bench_large SET visits = visits + 1 WHERE id = $1", row)
            taken.append(time.perf_counter() - start)
        await connection.close()

    async with connect(config, site) as guard:
        connections = [await asyncpg.connect(shard.primary, password=shard.password.reveal()) for _ in range(_CLIENTS)]
        until = time.perf_counter() + _LOAD_S
        await asyncio.gather(*(edit(row, connection, until) for row, connection in enumerate(connections, 1)))
    return _rate(taken)


def _rate(taken: list[float]) -> Figures:
    return {"per_second": len(taken) // _LOAD_S, "ms": percentiles_ms(taken)}


def _measure(trial: Trial, guard: SyncGuard, rows: int) -> Figures:
    bench, figures = Bench(trial, guard), Figures()
    bench.create("bench_small", 100)
    figures["adopt_small_s"] = bench.adopt()
    bench.create("bench_large", rows)
    with bench.editing("bench_small", 4) as taken:
        figures["adopt_large_s"] = bench.adopt()
    figures["commit_ms_during_adopt"] = percentiles_ms(taken)
    figures["adopt_again_s"] = bench.adopt()

    update = "UPDATE bench_large SET visits = visits + 1 WHERE id <= {}".format
    figures["commit_ms"] = {size: bench.median_ms([update(size)] * 9) for size in (0, 1, 100, 10_000)}
    figures["delete_ms"] = bench.median_ms([f"DELETE FROM bench_large WHERE id = {rows - n}" for n in range(9)])
    with bench.connect(trial.writer) as connection:
        check = partial(guard.expect_read, connection)
        figures["expect_read_ms"] = round(1000 * statistics.median(_seconds(check) for _ in range(999)), 2)
    with bench.editing("bench_large", _CLIENTS) as taken:
        time.sleep(_LOAD_S)
    figures["commits_from_threads"] = _rate(taken)
    figures["commits_from_tasks"] = uvloop.run(_async_commits(trial.lab.config(trial.writer), trial.writer))
    trial.expect(len(bench.digests()) == 1, "both sites have the same rows")

    most = min(_LARGE, rows // 2)
    figures["large_update"] = bench.large(update(most), f"SELECT FROM bench_large WHERE id = {most} AND visits > 0")
    delete = f"DELETE FROM bench_large WHERE id > {rows - most}"
    figures["large_delete"] = bench.large(delete, f"SELECT WHERE (SELECT max(id) FROM bench_large) = {rows - most}")

    auditors = [node.name for node in trial.lab.nodes(trial.standby, "auditor")]
    trial.lab.pause(*auditors)
    bench.median_ms(
        [f"UPDATE bench_large SET visits = -1 WHERE id > {n} AND id <= {n + 500}" for n in range(0, 20_000, 500)]
    )
    with bench.connect(trial.writer) as connection:
        expected = connection.execute(_DIGEST.format("bench_large")).fetchone()
    cut_off(trial, trial.writer)
    failover = trial.require(trial.command("failover", "--to", trial.standby, "--via", trial.standby), "done")
    trial.fault("heal")
    trial.lab.resume(*auditors)
    rejoin = trial.rejoin()
    trial.expect(not failover.result["counts"], "the failover lost nothing")
    figures["failover_s"], figures["rejoin_s"] = (round(step.end - step.start, 2) for step in (failover, rejoin))
    trial.expect(bench.digests() == {expected}, "both sites have every row as it was last written")
    figures["remove_s"] = bench.adopt("--remove")
    for site in trial.target.urls:
        with bench.connect(site) as connection:
            connection.execute("DROP TABLE bench_small, bench_large")
    return figures


@benchmark
@click.option("--rows", type=click.IntRange(30_000, 10_000_000), default=1_000_000, show_default=True)
def adopt(rows: int) -> Benchmark:
    """Time `adopt` on 100 rows and on so many, of 250 bytes each; then transactions, and a failover with a backlog."""

    def script(trial: Trial) -> Figures:
        with connect_sync(trial.lab.config(trial.writer), trial.writer) as guard:
            return _measure(trial, guard, rows)

    return Benchmark(Workload(range(0), range(0)), script, checks_itself=True)
