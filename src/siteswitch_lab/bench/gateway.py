"""What `siteswitch gateway` adds to a read and to a commit, with pgbench as the client."""

import asyncio
import re
import time
from concurrent.futures import ThreadPoolExecutor

import click
import psutil
from psycopg.conninfo import make_conninfo

from siteswitch.guard import connect_sync
from siteswitch_lab import gateways
from siteswitch_lab.bench import gateway_files
from siteswitch_lab.bench.adopt import Bench
from siteswitch_lab.bench.base import Benchmark, Figures, benchmark
from siteswitch_lab.bench.usage import cpu_seconds
from siteswitch_lab.binaries import program
from siteswitch_lab.folder import run
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import Workload

_ROWS = 10_000
_READ = rf"""\set id random_zipfian(1, {_ROWS}, 1.1)
SELECT id AS found, about FROM bench_large WHERE id = :id \gset
\set wrong_answers_stop_the_run 1 / CASE WHEN :found = :id THEN 1 ELSE 0 END
"""
_UPDATE = "UPDATE bench_large SET visits = visits + 1 WHERE id = 1 + {}"
_BUSY_RATE, _BUSY_CLIENTS, _WARMING_S = 200, 40, 2
_SLOW = "--latency-limit=20"
"""In ms. A read that had waited for the other site would mostly take longer."""


def _measure(trial: Trial, bench: Bench, process: psutil.Process, seconds: int, clients: int) -> Figures:
    bench.create("bench_large", _ROWS)
    bench.adopt()
    shard, figures = trial.lab.config().places[trial.writer].rows[0], Figures()
    environment = {"PGPASSWORD": shard.password.reveal(), "PGOPTIONS": "-c search_path=public"}

    def pgbench(url: str, script: str, mode: str, clients: int, *more: str) -> dict[str, float]:
        command = [program("pgbench"), "-n", "-f-", f"-M{mode}", f"-c{clients}", f"-T{seconds}", *more]
        before_s = cpu_seconds(process.pid)
        printed = run([*command, f"-j{1 + len(process.children())}", url], feed=script, environment=environment)
        names = ("processed:", "average[ =:]*", "tps =")
        count, ms, rate = (float(re.findall(f"{name} ([0-9.]+)", printed)[0]) for name in names)
        found = {"count": count, "per_second": round(rate), "mean_ms": ms}
        if slow := re.search("latency limit: ([0-9]+)", printed):
            found["slow"] = int(slow[1])
        if url != shard.primary:
            found["gateway_cpu_us"] = round(1e6 * (cpu_seconds(process.pid) - before_s) / count, 1)
        return found

    host = gateways.host_of(trial.lab, trial.writer)
    url = make_conninfo(shard.primary, host=host, port=gateways.SQL_PORT, sslmode="disable")
    for mode in ("simple", "extended", "prepared"):
        figures[f"{mode}_reads"] = pgbench(url, _READ, mode, clients)
    figures["direct_reads"] = pgbench(shard.primary, _READ, "prepared", clients)
    figures["lone_reads"] = pgbench(url, _READ, "prepared", 1, _SLOW)
    figures["lone_direct_reads"] = pgbench(shard.primary, _READ, "prepared", 1)
    update = _UPDATE.format(":client_id;\n")
    many, lone = (pgbench(url, update, "prepared", count) for count in (4 * clients, 1))
    steadily = (f"--rate={_BUSY_RATE}", f"-T{seconds + 2 * _WARMING_S}")
    with ThreadPoolExecutor(1) as pool:  # They change the very rows that are read most, through the same process.
        writing = pool.submit(pgbench, url, update, "prepared", _BUSY_CLIENTS, *steadily)
        time.sleep(_WARMING_S)
        beside, busy = pgbench(url, _READ, "prepared", 1, _SLOW), writing.result()
    figures["lone_reads_beside_commits"] = beside | {"commits_per_second": busy["per_second"]}
    with bench.connect(trial.writer) as connection:
        visits = connection.execute("SELECT sum(visits) FROM bench_large").fetchone()
    trial.expect(visits == (many["count"] + lone["count"] + busy["count"],), "each commit took effect once")
    figures |= {"commits": many, "lone_commits": lone, "library_commit_ms": bench.median_ms([_UPDATE.format(0)] * 9)}
    trial.expect(len(bench.digests()) == 1, "both sites have the same rows")
    bench.adopt("--remove")
    for site in trial.target.urls:
        with bench.connect(site) as connection:
            connection.execute("DROP TABLE bench_large")
    return figures


@benchmark
@click.option("--seconds", type=click.IntRange(1, 600), default=5, show_default=True, help="For each figure.")
@click.option("--clients", type=click.IntRange(1, 20), default=8, show_default=True, help="Four times as many commit.")
@click.option("--files", type=click.IntRange(0), default=1000, show_default=True, help="Of 16 KB. With 0, only SQL.")
@click.option("--large-mib", type=click.IntRange(1, 1024), default=1024, show_default=True, help="One large file's.")
@click.option("--workers", type=click.IntRange(1, 8), default=1, show_default=True, help="The gateway's processes.")
def gateway(seconds: int, clients: int, workers: int, files: int, large_mib: int) -> Benchmark:
    """Time reads, one-row commits and files through `siteswitch gateway`, beside the stores' and the library's own."""

    def script(trial: Trial) -> Figures:
        lab, site = trial.lab, trial.writer
        with gateways.serving_plainly(lab, site, workers=workers) as started:
            process = psutil.Process(started.pid)
            with connect_sync(lab.config(site), site) as guard:
                figures = _measure(trial, Bench(trial, guard), process, seconds, clients)
            return figures | (asyncio.run(gateway_files.measure(trial, process, files, large_mib)) if files else {})

    return Benchmark(Workload(range(0), range(0)), script, checks_itself=True, lab_options={"content": False})
