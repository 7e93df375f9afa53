import time
from collections import Counter

import click

from siteswitch_lab.plan import WAYS, Way
from siteswitch_lab.simulation.layout import ALL, MIXED
from siteswitch_lab.simulation.paths import declared
from siteswitch_lab.simulation.run import run_armed, run_bursts, run_seeds

_CARRY = {"none": 0, "some": MIXED, "all": ALL}


def _seeds(text: str) -> range:
    first, colon, end = text.partition(":")
    return range(int(first), int(end) if colon else int(first) + 1)


@click.command()
@click.option("--seeds", type=_seeds, required=True, metavar="A[:B]", help="One seed, or those from A up to B.")
@click.option("--jobs", type=click.IntRange(1), default=1, help="How many to run at once.")
@click.option("-v", "--trace", count=True, help="Print what happens. Twice adds every call.")
@click.option("--paths", is_flag=True, help="End with how often each path was reached, and by how many seeds.")
@click.option("--lose-data", is_flag=True, help="Have stores lose data in every seed, not only in one of five.")
@click.option("--carry", type=click.Choice(list(_CARRY)), default="none", help="Which puts ride in the journal.")
@click.option("--replication", type=click.Choice(list(WAYS)), default="stores", help="As in the lab.")
@click.option("--repair", is_flag=True, help="Repair at once in every seed, not only in half of those from 200 on.")
@click.option("--bursts", is_flag=True, help="In place of the storm, end bursts of resends with disasters.")
@click.option("--armed", is_flag=True, help="In place of the storm, keep a failover armed and lose the writer.")
@click.option("--newcomers", is_flag=True, help="Also replace the standby and the witness during the storm.")
def main(
    seeds: range,
    jobs: int,
    trace: int,
    paths: bool,
    lose_data: bool,
    carry: str,
    repair: bool,
    bursts: bool,
    armed: bool,
    newcomers: bool,
    replication: Way,
) -> None:
    """Run the harness under simulated faults, and exit 1 if a promise was broken."""
    started, simulated_seconds, failed = time.monotonic(), 0.0, 0
    times: Counter[str] = Counter()
    runs: Counter[str] = Counter()
    jobs = 1 if trace else jobs
    if bursts:
        outcomes = run_bursts(seeds, jobs, trace, _CARRY[carry], replication)
    elif armed:
        outcomes = run_armed(seeds, jobs, trace, _CARRY[carry])
    else:
        outcomes = run_seeds(seeds, jobs, trace, lose_data, _CARRY[carry], repair, replication, newcomers)
    for outcome in outcomes:
        times += outcome.reached
        runs.update(outcome.reached.keys())
        simulated_seconds += outcome.simulated_seconds
        failed += bool(outcome.offences)
        for promise, why in dict(reversed(outcome.offences)).items():
            click.echo(f"seed {outcome.seed}: {promise}: {why}")
    if paths:
        expected = declared()
        for path in sorted({*times, *expected}):
            click.echo(f"{times[path]:10,} {runs[path]:7,}  {path} {expected.get(path, '')}".rstrip())
        click.echo(f"{len(expected.keys() - times.keys())} of {len(expected)} declared paths were never reached.")
    seconds = time.monotonic() - started
    click.echo(f"{failed:,} of {len(seeds):,} seeds failed. {simulated_seconds:,.0f} s simulated in {seconds:,.0f} s.")
    raise SystemExit(bool(failed))


if __name__ == "__main__":
    main()
