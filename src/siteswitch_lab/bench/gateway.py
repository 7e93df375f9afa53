"""What `siteswitch gateway` adds to a read and to a commit, with pgbench as the client."""

import re
import socket
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager

import click
import psutil
from psycopg.conninfo import make_conninfo

from siteswitch.guard import connect_sync
from siteswitch_lab import configs
from siteswitch_lab.bench.adopt import Bench
from siteswitch_lab.bench.base import Benchmark, Figures, benchmark
from siteswitch_lab.binaries import program
from siteswitch_lab.folder import run
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import Workload
from siteswitch_lab.waiting import wait_for

_ROWS, _PORT = 10_000, 6432
_READ = rf"""\set id random_zipfian(1, {_ROWS}, 1.1)
SELECT id AS found, about FROM bench_large WHERE id = :id \gset
\set wrong_answers_stop_the_run 1 / CASE WHEN :found = :id THEN 1 ELSE 0 END
"""
_UPDATE = "UPDATE bench_large SET visits = visits + 1 WHERE id = 1 + {}"


@contextmanager
def _serving(trial: Trial) -> Iterator[tuple[str, psutil.Process]]:
    lab, site = trial.lab, trial.writer
    host, config = lab.nodes(site, "web")[0].host, str(configs.path_of(lab.folder, site))
    command = [sys.executable, "-m", "siteswitch", "-c", config, "gateway", f"--site={site}", f"--sql={host}:{_PORT}"]

    def listens() -> bool:
        with socket.create_connection((host, _PORT)):
            return True

    with lab.log("gateway").open("ab") as log, subprocess.Popen(command, stderr=log) as process:
        try:
            wait_for(lab.folder, "the gateway", listens, retry=(OSError,))
            url = make_conninfo(lab.config().places[site].rows[0].primary, host=host, port=_PORT, sslmode="disable")
            yield url, psutil.Process(process.pid)
        finally:
            process.terminate()


def _measure(trial: Trial, bench: Bench, seconds: int, clients: int) -> Figures:
    bench.create("bench_large", _ROWS)
    bench.adopt()
    shard, figures = trial.lab.config().places[trial.writer].rows[0], Figures()
    environment = {"PGPASSWORD": shard.password.reveal(), "PGOPTIONS": "-c search_path=public"}

    def pgbench(url: str, script: str, mode: str, clients: int) -> dict[str, float]:
        command = [program("pgbench"), "-n", "-f-", f"-M{mode}", f"-c{clients}", f"-T{seconds}", url]
        before_s = sum(process.cpu_times()[:2])
        printed = run(command, feed=script, environment=environment)
        count, ms = (float(re.findall(f"{name} ([0-9.]+)", printed)[0]) for name in ("processed:", "average ="))
        cpu_us = round(1e6 * (sum(process.cpu_times()[:2]) - before_s) / count, 1)
        return {"count": count, "mean_ms": ms} | ({"gateway_cpu_us": cpu_us} if url != shard.primary else {})

    with _serving(trial) as (url, process):
        for mode in ("simple", "extended", "prepared"):
            figures[f"{mode}_reads"] = pgbench(url, _READ, mode, clients)
        figures["direct_reads"] = pgbench(shard.primary, _READ, "prepared", clients)
        figures["lone_reads"] = pgbench(url, _READ, "prepared", 1)
        figures["lone_direct_reads"] = pgbench(shard.primary, _READ, "prepared", 1)
        many, lone = (pgbench(url, _UPDATE.format(":client_id;\n"), "prepared", count) for count in (4 * clients, 1))
    with bench.connect(trial.writer) as connection:
        visits = connection.execute("SELECT sum(visits) FROM bench_large").fetchone()
    trial.expect(visits == (many["count"] + lone["count"],), "each commit took effect once")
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
def gateway(seconds: int, clients: int) -> Benchmark:
    """Time reads and one-row commits through `siteswitch gateway`, beside the database's and the library's own."""

    def script(trial: Trial) -> Figures:
        with connect_sync(trial.lab.config(trial.writer), trial.writer) as guard:
            return _measure(trial, Bench(trial, guard), seconds, clients)

    return Benchmark(Workload(range(0), range(0)), script, checks_itself=True, lab_options={"content": False})
