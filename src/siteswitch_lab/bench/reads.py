"""What a read costs one web process, which has one core, and what it costs the whole site."""

import time
from collections.abc import Callable, Sequence

import click

from siteswitch_lab.bench import checked_reads
from siteswitch_lab.bench.base import Benchmark, Figures, benchmark, percentiles_ms
from siteswitch_lab.bench.checked_reads import Keys
from siteswitch_lab.bench.usage import cpu_seconds
from siteswitch_lab.errors import UsageError
from siteswitch_lab.judge.options import Finite
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import Workload

_CONNECTIONS = 256
_PROCESSES = 4
_REST_S = 3.0
_SINGLY_PER_S = 200
"""So few that misses seldom share a call, as at a web machine that holds most of what it is asked for."""
_STEADY_PER_S, _STEADY_EDITS_PER_S = 3300, 17
"""The share of each of 120 web processes in 400,000 reads and 2,000 edits a second."""


class _Meter:
    """Measures reads at the writer's first web process. Edits go to its second."""

    def __init__(self, trial: Trial, keys: Keys) -> None:
        self._trial, self._keys, self._nodes = trial, keys, trial.lab.nodes(trial.writer)
        webs = trial.lab.nodes(trial.writer, "web")
        if len(webs) < 2:
            raise UsageError("This needs two web processes in each site.")
        self._web, self.editors_url = webs[0], f"http://{webs[1].address}"
        self._resting: dict[str, float] = {}

    def rest(self) -> None:
        """Note what each node uses with no reads."""
        time.sleep(_REST_S / 3)
        seconds, used = self._used(lambda: time.sleep(_REST_S))
        self._resting = {name: cpu / seconds for name, cpu in used.items()}

    def read(self, wanted: Sequence[int], rate: float | None = None) -> Figures:
        tallies, options = [], {"processes": _PROCESSES, "connections": _CONNECTIONS}
        seconds, used = self._used(
            lambda: tallies.append(checked_reads.read(self._web.address, self._keys, wanted, rate=rate, **options))
        )
        answers, count = tallies[0].answers, len(wanted)
        self._trial.expect(answers["right"] == count, f"each of {count} reads is right and fresh", dict(answers))
        added = dict.fromkeys(("web", "cache", "rows", "content", "blobs", "relay"), 0.0)
        for node in self._nodes:
            if node.role in added and (node.role != "web" or node == self._web):
                added[node.role] += used[node.name] - self._resting.get(node.name, 0) * seconds
        return {
            "per_second": round(count / seconds),
            "per_web_core_second": round(count / used[self._web.name]),
            "web_busy": round(used[self._web.name] / seconds, 2),
            "site_cpu_us": round(sum(added.values()) / count * 1e6, 1),
            "cpu_us": {role: round(cpu / count * 1e6, 1) for role, cpu in added.items() if cpu},
            "latency_ms": percentiles_ms(tallies[0].seconds),
        }

    def _used(self, work: Callable[[], object]) -> tuple[float, dict[str, float]]:
        pids = {node.name: pid for node in self._nodes if (pid := self._trial.lab.pid(node.name))}
        before, began = {name: cpu_seconds(pid) for name, pid in pids.items()}, time.monotonic()
        work()
        return time.monotonic() - began, {name: cpu_seconds(pid) - before[name] for name, pid in pids.items()}


@benchmark
@click.option("--pages", type=click.IntRange(100, 50_000), default=20_000, show_default=True, help="And as many files.")
@click.option("--rounds", type=click.IntRange(1, 100), default=10, show_default=True, help="Held reads for each page.")
@click.option("--edits", type=Finite(1, 2000), default=100, show_default=True, help="A second, beside the held reads.")
def reads(pages: int, rounds: int, edits: float) -> Benchmark:
    """Read through one web process: first misses and cold files, then held pages, under Zipf 0.8 and 1.0 while edited.

    Four pages in five list a file of their own, which is cold only on a fresh lab. 5% of the held reads are of files.
    """

    def script(trial: Trial) -> Figures:
        meter = _Meter(trial, keys := Keys(pages, pages))
        checked_reads.edit_all(meter.editors_url, keys, range(pages))
        trial.settle(drained=True)
        meter.rest()
        few, warming = pages // 10, pages // 4  # Cassandra's reads are slow until its compiler has seen some.
        meter.read(range(warming))
        figures = {"misses_singly": meter.read(range(warming, warming + few), _SINGLY_PER_S)}
        figures["misses"] = meter.read(range(warming + few, pages))
        unlisted = [~file for file in range(0, pages, checked_reads.LISTING)]
        figures["cold_files_singly"] = meter.read(unlisted, _SINGLY_PER_S)
        meter.read([~file for file in range(pages)])
        meter.rest()
        figures["held_unedited"] = meter.read(keys.draw(pages * rounds, 0.8))
        for zipf in (0.8, 1.0):
            wanted = keys.draw(pages * rounds, zipf)
            phases = {"held": (wanted, None, edits), "steady": (wanted[:pages], _STEADY_PER_S, _STEADY_EDITS_PER_S)}
            for name, (part, rate, edit_rate) in phases.items():
                editor = checked_reads.start_editing(meter.editors_url, keys, edit_rate, zipf)
                try:
                    meter.rest()
                    figures[f"{name}_zipf_{zipf}"] = meter.read(part, rate)
                finally:
                    editor.terminate()
        return figures

    return Benchmark(Workload(range(pages), range(pages)), script, checks_itself=True)
