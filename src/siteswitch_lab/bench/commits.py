"""Commits a second on one database, through the gateways, a switch and a failover."""

import math
import time
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from itertools import pairwise

import click
import msgspec
from psycopg.conninfo import conninfo_to_dict

from siteswitch.guard import connect_sync
from siteswitch_lab import configs, gateways
from siteswitch_lab.bench.adopt import Bench
from siteswitch_lab.bench.base import Benchmark, Figures, benchmark, percentiles_ms
from siteswitch_lab.bench.editors import COLUMNS, TABLE, Load, editing
from siteswitch_lab.bench.usage import cpu_seconds
from siteswitch_lab.judge.edits import Edit, breaches
from siteswitch_lab.judge.pauses import Span
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import Workload

_ROWS_PER_CLIENT = 40
_CLIENT_S = 0.16
"""Each client commits once in so long, which is twice the round trip."""
_COMMITS_PER_WORKER = 250
_WARMING_S = 3


def _cpu_seconds(trial: Trial, gateway: int) -> dict[str, float]:
    used = defaultdict(float, gateway=cpu_seconds(gateway))
    for node in trial.lab.nodes():
        if node.role in ("rows", "keeper", "scribe", "auditor") and (pid := trial.lab.pid(node.name)):
            side = "writer" if node.place == trial.writer else "standby"
            used[f"{side}_database" if node.role == "rows" else "journal_and_auditors"] += cpu_seconds(pid)
    return used


def _steady(seconds: float) -> Span:
    """A new writer's sessions have yet to plan their statements, so its first seconds are left out."""
    time.sleep(_WARMING_S)
    began = time.monotonic()
    time.sleep(seconds)
    return began, time.monotonic()


def _rate(edits: Sequence[Edit], span: Span) -> Figures:
    taken = [edit.end - edit.start for edit in edits if span[0] <= edit.end < span[1]]
    return {"per_second": round(len(taken) / (span[1] - span[0])), "ms": percentiles_ms(taken)}


def _gap_s(edits: Sequence[Edit], before: Span, after: Span) -> float:
    ends = sorted(edit.end for edit in edits if before[1] < edit.end < after[0])
    return round(max(later - earlier for earlier, later in pairwise([before[1], *ends, after[0]])), 2)


def _judge(trial: Trial, bench: Bench, load: Load, edits: Sequence[Edit]) -> None:
    (trial.folder / "edits.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(edits))
    trial.settle(drained=True)
    for site in load.logins:
        with bench.connect(site) as connection:
            table = dict[int, str](connection.execute(f"SELECT id, edits FROM {TABLE}").fetchall())
        for promise, broken in breaches(edits, range(1, load.rows + 1), table).items():
            trial.expect(not broken, f"at {site}, {promise}", broken[:5])
    trial.expect(len(bench.digests(TABLE)) == 1, "both sites have the same rows")


def _measure(trial: Trial, bench: Bench, load: Load, pids: Mapping[str, int], seconds: float) -> Figures:
    with editing(load) as edits:
        time.sleep(_WARMING_S)
        began, before = time.monotonic(), _cpu_seconds(trial, pids[trial.writer])
        time.sleep(seconds)
        first, after = (began, time.monotonic()), _cpu_seconds(trial, pids[trial.writer])
        trial.switch()
        second = _steady(seconds)
        trial.fault("kill", trial.writer)
        failover = trial.failover()
        third = _steady(seconds)
    trial.expect(failover.result["complete"], "the failover's report is complete")
    trial.fault("start", trial.standby)
    trial.rejoin()
    _judge(trial, bench, load, edits)
    acknowledged = [edit for edit in edits if edit.outcome == "acknowledged"]
    spans = {"at_first": first, "after_the_switch": second, "after_the_failover": third}
    figures = {name: _rate(acknowledged, span) for name, span in spans.items()}
    trial.premise(all(figures[name]["per_second"] for name in spans), "each writer took commits")
    commits = max(1, figures["at_first"]["per_second"] * (first[1] - first[0]))
    return figures | {
        "throughout": _rate(acknowledged, (first[0], third[1])),
        "gap_seconds": {"switch": _gap_s(acknowledged, first, second), "failover": _gap_s(acknowledged, second, third)},
        "outcomes": dict(Counter(edit.outcome for edit in edits)),
        "cpu_ms_per_commit": {name: round(1000 * (after[name] - before[name]) / commits, 2) for name in after},
    }


@benchmark
@click.option("--seconds", type=click.IntRange(1, 600), default=10, show_default=True, help="At each of three writers.")
def commits(rate: float, seconds: int) -> Benchmark:
    """Commit one row at a time through `siteswitch gateway`, across a switch and a failover, and check every commit."""
    clients, workers = math.ceil(rate * _CLIENT_S), math.ceil(rate / _COMMITS_PER_WORKER)

    def script(trial: Trial) -> Figures:
        lab, logins, pids = trial.lab, {}, {}
        with ExitStack() as stack:
            bench = Bench(trial, stack.enter_context(connect_sync(lab.config(trial.writer), trial.writer)))
            bench.create(TABLE, rows := _ROWS_PER_CLIENT * clients, COLUMNS, "SELECT FROM generate_series(1, {})")
            bench.adopt()
        with ExitStack() as stack:
            for site in (trial.writer, trial.standby):
                pids[site] = stack.enter_context(gateways.serving_plainly(lab, site, workers=workers)).pid
                shard = lab.config().places[site].rows[0]
                logins[site] = {"host": gateways.host_of(lab, site), "port": gateways.SQL_PORT, "ssl": False}
                logins[site] |= {"user": conninfo_to_dict(shard.primary)["user"], "database": configs.DATABASE}
                logins[site] |= {"password": shard.password.reveal()}
            return _measure(trial, bench, Load(logins, rows, clients, rate), pids, seconds)

    options = {"content": False, "web": 1, "sql_connections": clients + 10 * workers}
    return Benchmark(Workload(range(0), range(0)), script, checks_itself=True, lab_options=options)
