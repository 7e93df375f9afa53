"""The slowest requests while a node dies under load."""

import time

import click

from siteswitch_lab.bench.base import Benchmark, Figures, benchmark, is_error, latency_ms, load_writes, pages_to_edit
from siteswitch_lab.bench.pause import WARM_UP_SECONDS
from siteswitch_lab.drills.base import NO_MOVE, expect_writes
from siteswitch_lab.judge.options import Finite
from siteswitch_lab.judge.pauses import Pauses, Span
from siteswitch_lab.judge.record import Record
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import named_load
from siteswitch_lab.plan import SITE_ROLES
from siteswitch_lab.servers import server_for
from siteswitch_lab.servers.patroni import Patroni

IN_FLIGHT_SECONDS = 0.5  # A request that began so shortly before the death may be caught by it.


@benchmark
@click.option(
    "--role", "roles", type=click.Choice(SITE_ROLES), multiple=True, default=SITE_ROLES, help="By default, each."
)
@click.option("--down-s", type=Finite(1, 120), default=5.0, show_default=True, help="Until the node is started again.")
@pages_to_edit
def death(load: str, rate: float, roles: tuple[str, ...], down_s: float, pages: int) -> Benchmark:
    """Kill one node of each role at the writing site in turn. Only `--size ha` has a spare for every one.

    There `rows` is the primary, and `--down-s` counts from when its replica has taken over.
    """
    spans: dict[str, Span] = {}

    def script(trial: Trial) -> None:
        with trial.load():
            time.sleep(2 * WARM_UP_SECONDS)
            start = trial.now()
            time.sleep(down_s)
            spans["nothing"] = start, trial.now() - IN_FLIGHT_SECONDS
            for role in roles:
                nodes = trial.lab.nodes(trial.writer, role)
                server = server_for(trial.lab.folder, nodes[0])
                name, start = server.leader() if isinstance(server, Patroni) else nodes[0].name, trial.now()
                trial.fault("kill", name)
                if isinstance(server, Patroni):
                    expect_writes(trial, f"without {name}")  # Its lease outlasts `down_s`.
                time.sleep(down_s)
                spans[role] = start - IN_FLIGHT_SECONDS, trial.now()
                trial.fault("start", name)
                trial.wait_for_stores(trial.writer)
                expect_writes(trial, f"once {name} is back")
                server.settle()
                trial.settle()
                time.sleep(down_s)

    def figures(record: Record) -> Figures:
        return {"without": {role: _span_figures(record, span) for role, span in spans.items()}}

    workload = named_load(load, pages, pages // 10, rate)
    return Benchmark(workload, script, figures, untested=NO_MOVE)


def _span_figures(record: Record, span: Span) -> Figures:
    """The latencies are those of successes, so they mean little without the counts of failures."""
    writes = [call for call in load_writes(record) if span[0] <= call.start < span[1]]
    reads = [call for call in record.calls if call.method == "GET" and span[0] <= call.start < span[1]]
    return {
        "writes": len(writes),
        "writes_failed": sum(map(is_error, writes)),
        "write_latency_ms": latency_ms(writes),
        "pause_seconds": Pauses(record.calls).worst_kind(span),
        "reads": len(reads),
        "reads_failed": sum(call.status not in (200, 404) for call in reads),
        "read_latency_ms": latency_ms(reads),
    }
