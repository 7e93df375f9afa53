"""How long each operator's command takes on an idle lab, from the start of its process to its exit."""

from collections import defaultdict

import click

from siteswitch_lab.bench.base import Benchmark, Figures, benchmark, spread
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import Workload
from siteswitch_lab.plan import BARE


@benchmark
@click.option("--keys", type=click.IntRange(0, 10_000_000), default=20_000, show_default=True, help="Pages, for audit.")
@click.option("--rounds", type=click.IntRange(1, 20), default=3, show_default=True)
def commands(keys: int, rounds: int) -> Benchmark:
    """Time every command, on a lab that holds so many pages and a tenth as many files."""

    def script(trial: Trial) -> Figures:
        times = defaultdict[str, list[float]](list)

        def timed(words: str, *arguments: str) -> None:
            step = trial.command(*words.split(), *arguments)
            trial.expect(step.exit_code == 0, f"`{step}` exits with 0", step.exit_code)
            times[words].append(round(step.end - step.start, 3))

        for _ in range(rounds):
            for words in ("status", "check", "audit", "report", "history", "conflicts list", "reconcile"):
                timed(words)
            for words in ("switch --dry-run", "failover --dry-run", "switch", "failover"):
                trial.settle(drained=True)
                timed(words, "--to", trial.standby)
            timed("rejoin", "--site", trial.standby)
        return {"seconds": {words: spread(taken) for words, taken in times.items()}}

    return Benchmark(Workload(range(keys), range(keys // 10)), script, checks_itself=True, lab_options=BARE)
