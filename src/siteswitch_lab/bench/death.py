"""What clients behind the shipped balancer see while one node is killed, frozen or slow."""

import dataclasses
import itertools
import re
import ssl
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext

import click

from siteswitch.protocol.shares import homes
from siteswitch_lab import http
from siteswitch_lab.bench.base import Benchmark, Figures, benchmark, is_error, latency_ms
from siteswitch_lab.bench.haproxy import balancers, dropped
from siteswitch_lab.drills.base import NO_FAILOVER, NO_MOVE, expect_writes
from siteswitch_lab.judge.options import Finite
from siteswitch_lab.judge.pauses import Span, gaps, kind_of
from siteswitch_lab.judge.record import Call, Record, Step
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.verdicts import PLANNED
from siteswitch_lab.judge.workload import named_load
from siteswitch_lab.plan import SITE_ROLES, Node
from siteswitch_lab.processes import is_paused
from siteswitch_lab.servers import server_for
from siteswitch_lab.servers.patroni import Patroni

PROMPT_RESENDS = 20
ROLES = (*SITE_ROLES, "replica", "relay", "etcd", "witness")
FAULTS = ("killed", "frozen", "slow")
_STOPS = {"slow": (0.45, 0.05), "hiccups": (0.3, 0.7)}
"""For how many seconds the node is stopped, and then runs, in turn."""
_AROUND_SECONDS = 1.5
_NOTICED_SECONDS = 2.0
_IN_FLIGHT_SECONDS = 0.5  # A request that began so shortly before the fault may be caught by it.


@dataclasses.dataclass
class _Episode:
    row: str
    span: Span
    node: str = ""
    replaced: list[str] = dataclasses.field(default_factory=list)
    move: Step | None = None
    dropped: list[str] = dataclasses.field(default_factory=list)
    """The servers that a balancer took out because they refused its check, or did not answer it."""


@benchmark
@click.option(
    "--role", "roles", type=click.Choice(ROLES), multiple=True, help="`rows` is a primary. By default, each in the lab."
)
@click.option(
    "--fault",
    "faults",
    type=click.Choice([*FAULTS, "hiccups"]),
    multiple=True,
    default=FAULTS,
    show_default=True,
    help="A slow node is stopped for 450 ms in every 500, and one with hiccups for 300 in every 1,000.",
)
@click.option("--at", type=click.Choice(["writer", "standby"]), default="writer", show_default=True, help="Its site.")
@click.option("--move", type=click.Choice(["switch", "failover"]), help="Move to the standby during each fault.")
@click.option("--repeats", type=click.IntRange(1, 100), default=1, show_default=True, help="Of each row.")
@click.option("--down-s", type=Finite(1, 1500), default=4.0, show_default=True, help="How long each fault lasts.")
@click.option("--warm-s", type=Finite(0, 600), default=20.0, show_default=True, help="Of load before the first row.")
@click.option("--pages", type=click.IntRange(100, 1_000_000), default=2000, show_default=True, help="To edit.")
def death(
    load: str,
    rate: float,
    roles: tuple[str, ...],
    faults: tuple[str, ...],
    at: str,
    move: str | None,
    repeats: int,
    down_s: float,
    warm_s: float,
    pages: int,
) -> Benchmark:
    """Kill, freeze and slow one node of each role in turn, behind HAProxy, with clients that resend.

    Its own lab has two cells and two relays. Only `--size ha` has a spare for every role.
    """
    if move == "failover" and at != "standby":
        raise click.UsageError("A failover kills the whole writing site, so give `--at standby`.")
    episodes: list[_Episode] = []

    def script(trial: Trial) -> None:
        direct = trial.target
        with balancers(trial.lab.folder.plan, trial.folder) as urls:

            @contextmanager
            def balanced_load() -> Iterator[None]:
                trial.target = dataclasses.replace(direct, balancers=urls)
                with trial.load():
                    trial.target = direct  # The script's own requests are each meant for one site.
                    time.sleep(_AROUND_SECONDS)
                    yield
                    time.sleep(_AROUND_SECONDS)

            with balanced_load():
                time.sleep(warm_s + min(down_s, 4))
                episodes.append(_Episode("nothing", (trial.now() - min(down_s, 4), trial.now())))
            for role, fault, _ in itertools.product(roles or ROLES, faults, range(repeats)):
                with balanced_load():
                    if not (node := _victim(trial, trial.writer if at == "writer" else trial.standby, role)):
                        trial.premise(not roles, f"a lab that has a {role}")
                        continue
                    before = dropped(trial.folder)
                    episodes.append(_go_without(trial, f"{role} {fault}", node, fault, down_s, move))
                episodes[-1].dropped = sorted(dropped(trial.folder) - before)
                _mend(trial, node, fault, episodes[-1].move)

    def figures(record: Record) -> Figures:
        rows = defaultdict(list)
        for episode in episodes:
            rows[episode.row].append(_figures(record, episode))
        return {"without": dict(rows)}

    # With fewer uploads and deletes, the spaces between them would be measured as gaps.
    mix = {"file_share": 0.15, "delete_share": 0.15, "reads_per_write": 2.5, "stray_share": 0}
    workload = named_load(load, pages, pages // 10, rate, idempotent_share=1, prompt_resends=PROMPT_RESENDS, **mix)
    untested = {None: NO_MOVE, "switch": NO_FAILOVER, "failover": (PLANNED,)}[move]
    return Benchmark(workload, script, figures, untested, lab_options={"shards": 2, "cells": True, "relays": 2})


def _victim(trial: Trial, site: str, role: str) -> Node | None:
    plan = trial.lab.folder.plan
    if role in ("rows", "replica"):
        primary = _primaries(trial, site)[0]
        return next((node for node in plan.shard(site, 0) if (node.name == primary) == (role == "rows")), None)
    nodes = trial.lab.nodes("witness") if role == "witness" else trial.lab.nodes(site, role)
    if role == "scribe":  # The one in office.
        before = {node.name: _intents(trial, node) for node in nodes}
        time.sleep(0.3)
        return max(nodes, key=lambda node: _intents(trial, node) - before[node.name])
    return next(iter(nodes), None)


def _intents(trial: Trial, scribe: Node) -> float:
    tls = ssl.create_default_context(cafile=trial.lab.folder.ca_file)
    metrics = http.get(f"https://{scribe.at('http')}/metrics", tls)
    return sum(map(float, re.findall(rb"(?m)^siteswitch_scribe_intents_total (\S+)", metrics)))


def _primaries(trial: Trial, site: str) -> list[str]:
    folder = trial.lab.folder
    firsts = [folder.plan.shard(site, shard)[0] for shard in range(folder.plan.options.shards)]
    if not folder.plan.has_patroni(site):
        return [node.name for node in firsts]
    return [(patroni := Patroni(folder, node)).wait("to know its leader", patroni.leader) for node in firsts]


def _go_without(trial: Trial, row: str, node: Node, fault: str, down_s: float, move: str | None) -> _Episode:
    primaries, epoch, start, moved = _primaries(trial, trial.writer), trial.status().get("epoch"), trial.now(), None
    trial.premise(bool(trial.lab.pid(node.name)), f"{node.name} running before its fault")
    if fault in _STOPS:
        trial.note(Step("fault", "pause", [node.name], start, start))
    else:
        trial.fault("kill" if fault == "killed" else "pause", node.name)
    with trial.lab.fitful(node.name, *_STOPS[fault]) if fault in _STOPS else nullcontext():
        time.sleep(down_s)
        if fault not in _STOPS:
            pid = trial.lab.pid(node.name)
            trial.premise(not pid if fault == "killed" else bool(pid and is_paused(pid)), f"{node.name} {fault}")
        if move == "switch":
            moved = trial.command("switch", "--to", trial.standby)
        elif move:
            trial.fault("kill", trial.writer)
            moved = trial.failover()
        time.sleep(_AROUND_SECONDS if move else 0)
    span = start - _IN_FLIGHT_SECONDS, trial.now()
    if move != "failover":
        _cure(trial, node, fault)
    elif fault in _STOPS:
        trial.fault("pause", node.name)
    replaced = []
    if not move:
        replaced = sorted({*primaries} - {*_primaries(trial, trial.writer)})
        replaced += ["the scribe"] * (trial.status().get("epoch") != epoch)
    return _Episode(row, span, node.name, replaced, moved)


def _cure(trial: Trial, node: Node, fault: str) -> None:
    trial.fault("start" if fault == "killed" else "resume", node.name)


def _mend(trial: Trial, node: Node, fault: str, moved: Step | None) -> None:
    if moved and moved.name == "failover":
        trial.survey(moved)  # First, since an auditor that wakes may yet store a body that the report lists.
        _cure(trial, node, fault)
        trial.fault("start", trial.standby)
        trial.rejoin()
    for site in trial.target.urls:
        trial.wait_for_stores(site)
    expect_writes(trial, f"once {node.name} is back")
    for each in (node, *trial.lab.nodes(role="rows")):
        server_for(trial.lab.folder, each).settle()
    trial.settle()


def _figures(record: Record, episode: _Episode) -> Figures:
    """A request has failed if its last try did. Each list has a figure for each cell."""
    start, end = episode.span
    tries = defaultdict[int, list[Call]](list)
    for call in sorted(record.calls, key=lambda call: call.start):
        if call.method != "GET":
            tries[call.write].append(call)
    writes = [each for each in tries.values() if start <= each[0].start < end]
    reads = [call for call in record.calls if call.method == "GET" and start <= call.start < end]
    later_reads = [call for call in reads if call.start > start + _IN_FLIGHT_SECONDS + _NOTICED_SECONDS]
    acknowledged = sorted((each[-1] for each in tries.values() if each[-1].acknowledged), key=lambda call: call.end)
    plan = next(step.result["quorums"] for step in record.steps if step.role == "plan")
    cells = sum(quorum["role"] == "rows" for quorum in plan) // 2

    def by_cell(calls: list[Call]) -> list[list[Call]]:
        return [[c for c in calls if homes((c.kind, c.key), cells, 1)[0] == cell] for cell in range(cells)]

    def longest_gap(calls: list[Call], kind: str, span: Span) -> float:
        return round(max(b - a for a, b in gaps([call.end for call in calls if kind_of(call) == kind], span)), 2)

    kinds = "page", "media", "delete"
    found: Figures = {
        "node": episode.node,
        "dropped_by_balancer": episode.dropped,
        "gap_seconds": {kind: [longest_gap(c, kind, episode.span) for c in by_cell(acknowledged)] for kind in kinds},
        "writes": len(writes),
        "writes_resent": sum(len(each) > 1 for each in writes),
        "writes_failed": sum(is_error(each[-1]) for each in writes),
        "slowest_write_seconds": round(max((each[-1].end - each[0].start for each in writes), default=0), 2),
        "reads": sum(not call.attempt for call in reads),
        "reads_resent": sum(call.attempt == 1 for call in reads),
        "reads_failed": sum(call.attempt == PROMPT_RESENDS and call.status not in (200, 404) for call in reads),
        "read_p99_ms": [latency_ms(calls).get("p99") for calls in by_cell(reads)],
        "read_p99_ms_after_2_s": [latency_ms(calls).get("p99") for calls in by_cell(later_reads)],
    }
    if not (moved := episode.move):
        return found | {"replaced": episode.replaced}
    found |= {"outcome": moved.result.get("outcome"), "command_seconds": round(moved.end - moved.start, 2)}
    if moved.name == "switch":
        return found | {"pause_seconds": max(longest_gap(acknowledged, k, (moved.start, moved.end)) for k in kinds)}
    opened = (c.end for c in acknowledged if c.site == moved.result["writer"] and moved.start < c.end < end)
    return found | {"open_writes_seconds": next((round(at - moved.start, 2) for at in opened), None)}
