"""Page reads through one web process, which has one core: first from the stores, and then from the cache."""

from collections import Counter

import click

from siteswitch_lab.bench.base import Benchmark, Figures, benchmark, latency_ms
from siteswitch_lab.bench.usage import cpu_seconds
from siteswitch_lab.errors import LabError
from siteswitch_lab.judge import clients
from siteswitch_lab.judge.client import Target
from siteswitch_lab.judge.record import Key
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import Workload


def _read(trial: Trial, keys: list[Key]) -> Figures:
    site = trial.writer
    web = trial.lab.nodes(site, "web")[0]
    if (pid := trial.lab.pid(web.name)) is None:
        raise LabError(f"{web.name} is not running.")
    before = cpu_seconds(pid)
    reads = clients.sweep(Target({site: [f"http://{web.address}"]}, trial.target.origin), site, "load", keys)
    used = cpu_seconds(pid) - before
    right = sum(read.status == 200 and not read.flaw for read in reads)
    answers = Counter(read.flaw or read.status for read in reads)
    trial.expect(right == len(keys), f"each of {len(keys)} reads gives its page", dict(answers))
    seconds = max(read.end for read in reads) - min(read.start for read in reads)
    return {
        "per_second": round(right / seconds),
        "per_web_core_second": round(right / used),
        "latency_ms": latency_ms(reads),
    }


@benchmark
@click.option("--pages", type=click.IntRange(100, 1_000_000), default=20_000, show_default=True)
@click.option("--rounds", type=click.IntRange(1, 100), default=5, show_default=True, help="Cached reads of each.")
def reads(pages: int, rounds: int) -> Benchmark:
    """Read pages as fast as one web process serves them. The first round is uncached only on a fresh lab."""
    workload = Workload(range(pages), range(0))

    def script(trial: Trial) -> Figures:
        return {"uncached": _read(trial, workload.keys()), "cached": _read(trial, workload.keys() * rounds)}

    return Benchmark(workload, script, checks_itself=True)
