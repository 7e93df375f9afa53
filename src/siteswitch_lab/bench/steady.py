"""Write latency while nothing is moving: under load, and then with every write on one page."""

import time
from collections import Counter

import click
from prometheus_client.parser import text_string_to_metric_families

from siteswitch_lab import http
from siteswitch_lab.bench.base import Benchmark, Figures, benchmark, is_error, latency_by_kind_ms, pages_to_edit
from siteswitch_lab.bench.usage import cpu_seconds
from siteswitch_lab.drills.base import NO_MOVE
from siteswitch_lab.judge.options import Finite
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import named_load

WARM_UP_SECONDS = 10


def _stage_counts(trial: Trial) -> Counter[tuple[str, str]]:
    """The guards' own histograms, added up: by stage, and then by a bucket's bound, `sum` or `count`."""
    counts = Counter[tuple[str, str]]()
    for url in trial.target.urls[trial.writer]:
        families = text_string_to_metric_families(http.get(f"{url}/metrics").decode())
        for family in (family for family in families if family.name == "siteswitch_write_stage_seconds"):
            for name, labels, value, *_ in family.samples:
                part = labels.get("le") or name.rpartition("_")[2]
                counts[labels["stage"], part] += round(value * 1e6) if part == "sum" else int(value)
    return counts


def _stage_figures(counts: Counter[tuple[str, str]]) -> Figures:
    def figures(stage: str, total: int) -> Figures:
        bounds = (le for (of, le), count in counts.items() if of == stage and le[0].isdigit() and count >= 0.99 * total)
        p99_below = min((1000 * float(bound) for bound in bounds), default=None)
        return {"mean": round(counts[stage, "sum"] / total / 1000, 1), "p99_below": p99_below}

    return {stage: figures(stage, total) for (stage, part), total in counts.items() if part == "count"}


def _cpu_by_role(trial: Trial) -> Counter[str]:
    """In microseconds, of every node at every place. The link and the clients do not count."""
    used = Counter[str]()
    for node in trial.lab.nodes():
        if pid := trial.lab.pid(node.name):
            used[node.role] += round(1e6 * cpu_seconds(pid))
    return used


@benchmark
@click.option("--seconds", type=Finite(1, 600), default=20.0, show_default=True, help="Of each part, once warm.")
@click.option("--hot-rate", type=Finite(1, 5000), default=200.0, show_default=True, help="Writes a second to one page.")
@pages_to_edit
def steady(load: str, rate: float, seconds: float, hot_rate: float, pages: int) -> Benchmark:
    """Measure the latency of page writes, uploads and deletes, and of writes to one hot page."""

    def part(trial: Trial, **changes: object) -> Figures:
        with trial.load(stray_share=0, **changes):
            time.sleep(WARM_UP_SECONDS)
            start, before, used = trial.now(), _stage_counts(trial), _cpu_by_role(trial)
            time.sleep(seconds)
            end, used = trial.now(), _cpu_by_role(trial) - used
            stages = _stage_figures(_stage_counts(trial) - before)
        writes = [call for call in trial.calls() if call.method != "GET" and call.start >= start]
        counts = {"writes": len(writes), "errors": sum(map(is_error, writes))}
        sent = sum(call.start < end for call in writes)
        cpu = {role: round(us / 1000 / sent, 2) for role, us in (("all", used.total()), *used.items())}
        return {"latency_ms": latency_by_kind_ms(writes), "stages_ms": stages, "cpu_ms_per_write": cpu, **counts}

    def script(trial: Trial) -> Figures:
        usual = part(trial)
        hot = part(trial, pages=range(1), writes_per_second=hot_rate, file_share=0, delete_share=0, conditional_share=0)
        return {load: usual, "hot_page": hot}

    return Benchmark(named_load(load, pages, pages // 10, rate), script, untested=NO_MOVE)
