"""What many cells cost the roles that do not spread: the keepers, the scribe and the relays."""

import multiprocessing
import time
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from tempfile import TemporaryDirectory

import click

from siteswitch_lab import configs, lifecycle
from siteswitch_lab.bench import storeless
from siteswitch_lab.bench.base import Figures, percentiles_ms
from siteswitch_lab.bench.usage import cpu_seconds
from siteswitch_lab.errors import LabError
from siteswitch_lab.judge import options
from siteswitch_lab.judge.options import Finite
from siteswitch_lab.lab import Lab
from siteswitch_lab.link.conditions import Conditions
from siteswitch_lab.plan import SITES, Options, Plan, Role, name_nodes

_CENTRAL: tuple[Role, ...] = ("keeper", "scribe", "relay")
_GUARDS_PER_CELL, _CELLS_PER_RELAY, _CELLS_PER_PROCESS = 3, 4, 10
_MOST_RELAYS = 16
_START_S, _WARM_UP_S = 12, 3


def _plan(relays: int) -> Plan:
    """The stores are there for the first epoch to open on."""
    site: list[Role] = ["keeper"] * 3
    site += ["scribe", "scribe", "auditor", "controller", "blobs", "cache", "rows", "web"]
    site += ["relay"] * relays
    roles: list[tuple[str, Role]] = [*((place, role) for place in SITES for role in site), ("witness", "keeper")]
    block = lifecycle.free_block()
    nodes = name_nodes([(*one, "127.{}.{}.{}".format(*block, 2 + n)) for n, one in enumerate(roles)])
    return Plan(options=Options(content=False, relays=relays), nodes=nodes, block=block)


@click.command()
@click.option("--cells", type=click.IntRange(1, 400), default=40, show_default=True, help="Each writes 50 a second.")
@click.option("--seconds", type=Finite(1, 600), default=10, show_default=True, help="Measured, after a warm-up.")
@options.as_json
def centre(cells: int, seconds: float, as_json: bool) -> None:
    """Measure the cores of the keepers, the scribe and the relays, 80 ms apart, under the writes of many cells.

    Each cell has three guards, whose write path is the real one but stores nothing, and a reader of the journal at each
    site. It passes if every write is acknowledged, and the journal at the standby holds each under its version.
    """
    relays = min(max(2, cells // _CELLS_PER_RELAY), _MOST_RELAYS)
    with options.inconclusive_on_error(as_json=as_json), TemporaryDirectory(prefix="siteswitch-") as at, Lab(at) as lab:
        lifecycle.up(lab.folder, lambda: _plan(relays), lambda _: False, link=Conditions(rtt_ms=80, mbit=1000))
        lab.kill(*(n.name for n in lab.nodes() if n.role not in _CENTRAL or (n.role, n.place) == ("relay", SITES[1])))
        result = {"cells": cells, **_measure(lab, cells, relays, seconds)}
    if not as_json:
        click.echo("\n".join(f"{name}: {value}" for name, value in result.items()))
    options.finish(result, as_json=as_json)


def _measure(lab: Lab, cells: int, relays: int, seconds: float) -> Figures:
    processes, begin = -(-cells // _CELLS_PER_PROCESS), time.monotonic() + _START_S
    since, end = begin + _WARM_UP_S, begin + _WARM_UP_S + seconds
    east, west = (configs.path_of(lab.folder, site) for site in SITES)
    with ProcessPoolExecutor(processes + 2, multiprocessing.get_context("spawn")) as pool:
        shares = (len(range(n, cells, processes)) * _GUARDS_PER_CELL for n in range(processes))
        guards = [pool.submit(storeless.write, east, count, begin, end) for count in shares]
        following = pool.submit(storeless.follow, east, SITES[0], cells, 0, end)
        at_standby = pool.submit(storeless.follow, west, SITES[1], cells, relays, end)
        time.sleep(since - time.monotonic())
        cores = _cores(lab, seconds)
        writes = [write for part in guards for write in part.result()]
        following.result()
        journal = at_standby.result()
        last = max(journal, default=0)
        if unseen := [write.version for write in writes if not write.error and write.version > last]:
            journal |= pool.submit(storeless.read_back, west, SITES[1], min(unseen), max(unseen)).result()
    errors = Counter(write.error for write in writes if write.error)
    missing = sum(journal.get(write.version) != write.key for write in writes if not write.error)
    timed = [write for write in writes if write.due >= since and not write.error]
    return {
        "verdict": "fail" if errors or missing or not timed else "pass",
        "errors": dict(errors),
        "acknowledged_and_not_in_the_journal": missing,
        "writes_per_second": round(len(timed) / seconds),
        "put_ms": percentiles_ms([write.seconds for write in timed if not write.deleted]),
        "delete_ms": percentiles_ms([write.seconds for write in timed if write.deleted]),
        "cores": cores,
        "busiest_cores": max(max(used) for role, used in cores.items() if role != "link"),
    }


def _cores(lab: Lab, seconds: float) -> dict[str, list[float]]:
    """The lab's link is listed too, since the figures mean little once it is full."""
    nodes = (n for n in lab.nodes() if n.role in _CENTRAL and (n.role, n.place) != ("relay", SITES[1]))
    roles = {node.name: f"{node.place} {node.role}" for node in nodes} | {"link": "link"}

    def used(name: str) -> tuple[float, float]:
        if not (pid := lab.pid(name)):
            raise LabError(f"{name} has ended.")
        return cpu_seconds(pid), time.monotonic()

    before, cores = {name: used(name) for name in roles}, defaultdict(list)
    time.sleep(max(0.5, min(at for _, at in before.values()) + seconds - 1 - time.monotonic()))
    for name, (earlier, then) in before.items():
        later, now = used(name)
        cores[roles[name]].append(round((later - earlier) / (now - then), 2))
    return dict(cores)
