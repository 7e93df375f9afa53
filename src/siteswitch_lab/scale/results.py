"""A large run's figures beside their targets, from its record alone."""

from collections import Counter
from pathlib import Path
from typing import Any

import msgspec

from siteswitch_lab.bench.base import Figures, is_error, load_writes
from siteswitch_lab.bench.emergency import emergency_figures
from siteswitch_lab.bench.pause import switch_figures
from siteswitch_lab.judge.record import Call, Record
from siteswitch_lab.scale.account import Account, Link, Machines
from siteswitch_lab.scale.phases import write_figures
from siteswitch_lab.scale.steps import PLANTED, SKEWS

_WHOLE_RATE = 0.999
"""Reads are counted by whole seconds on many machines, so the count of a wholly served load varies this much."""
_ALONE = "survivor", "survey", "restart", "rejoin"
"""The phases in which one site takes every read."""
LINK = Link(0.08, 125e6)
"""The target's link: 80 ms and 1,000 Mbit/s."""


def figures(folder: Path, record: Record, link: Link = LINK) -> Figures:
    facts: Figures = msgspec.json.decode((folder / "run.json").read_bytes())
    writes, phases = load_writes(record), {line.pop("phase"): line for line in _lines(folder / "phases.jsonl")}
    for name, phase in phases.items():
        start, end = phase["span"]
        phase["writes"] = write_figures(writes, phase)  # Now with the slowest.
        if name.startswith("switch"):
            phase |= switch_figures(Record(writes, [step for step in record.steps if start <= step.start < end]))
        elif name == "lost_machines":
            phase |= _other_cells(phase, [call for call in writes if start <= call.start < end], facts["cells"])
    emergency = emergency_figures(record)
    if emergency:
        failover = next(step for step in record.commands("failover") if step.result.get("outcome") == "done")
        puts = (c for c in writes if c.method == "PUT" and c.acknowledged and c.epoch == failover.result["epoch"])
        emergency["open_puts_seconds"] = min((round(put.end - failover.start, 3) for put in puts), default=None)
        emergency["reported_keys"] = sum(emergency["findings"].values())
    account = Account(facts, record, writes, Machines(facts, _lines(folder / "machines.jsonl")), link)
    tables = {"table": _table(phases, emergency, facts), "where_the_time_goes": account.rows(phases)}
    return tables | facts | {"phases": phases, "emergency": emergency}


def _lines(path: Path) -> list[Figures]:
    return msgspec.json.Decoder().decode_lines(path.read_bytes()) if path.exists() else []


def _other_cells(phase: Figures, writes: list[Call], cells: int) -> Figures:
    """The cells that lost no machine. Their reads are taken to be their even share of all."""
    hit, reads = phase["cells_hit"], phase["reads"]
    others = [call for call in writes if call.cell(cells) not in hit]
    due = (reads["answered"] + reads["errors"]) * (1 - len(hit) / cells)
    failed = max(0, reads["errors"] - sum(reads["errors_by_cell"].get(str(cell), 0) for cell in hit))
    return {
        "other_cells_reads_served": _served(failed, due),
        "other_cells_writes_served": _served(sum(map(is_error, others)), len(others)),
    }


def _served(failed: float, due: float) -> float | None:
    return round(1 - failed / due, 6) if due else None


def _at(tree: Any, *path: str) -> Any:
    """None for a figure that the run did not get to."""
    for name in path:
        tree = (tree or {}).get(name)
    return tree


def _table(phases: Figures, emergency: Figures, facts: Figures) -> Figures:
    table: Figures = {}
    course, tries = facts["course"], facts.get("switch_tries", [])

    def at_most(name: str, target: float, value: float | None) -> None:
        table[name] = {"value": value, "at_most": target, "met": value is not None and value <= target}

    def at_least(name: str, target: float, value: float | None) -> None:
        table[name] = {"value": value, "at_least": target, "met": value is not None and value >= target}

    rate = int(course["reads"] * _WHOLE_RATE)
    for skew in SKEWS:
        steady = phases.get(f"steady_{skew}")
        at_least(f"reads_per_second_at_zipf_{skew}", rate, _at(steady, "reads", "per_second"))
        at_most(f"read_p99_ms_at_zipf_{skew}", 100, _at(steady, "reads", "p99_ms"))
        at_most(f"page_put_p99_ms_at_zipf_{skew}", 250, _at(steady, "writes", "latency_ms", "page", "p99"))
    switches, reads = phases.get("switches"), _at(phases, "switches", "reads")
    planned = Counter(one["outcome"] for one in tries if one["phase"] != "lost_machines")
    done = [one for one in tries if (one["phase"], one["outcome"]) == ("switches", "done")]
    at_least("switches_done", course["switches"], len(done))
    at_most("switch_tries_not_done", 0, planned.total() - planned["done"] if planned else None)
    amid_losses = Counter(one["outcome"] for one in tries if one["phase"] == "lost_machines")
    at_least("switch_tries_as_machines_were_lost", 1, amid_losses.total() if "lost_machines" in phases else None)
    table["switch_tries_as_machines_were_lost"]["outcomes"] = dict(amid_losses)
    at_most("worst_pause_seconds", 0.5, _at(switches, "pause", "worst"))
    at_most("failed_writes_in_switches", 0, _at(switches, "writes", "errors"))
    at_least(
        "reads_served_in_switches", 0.9999, reads and _served(reads["errors"], reads["errors"] + reads["answered"])
    )
    at_most("puts_open_seconds", 1.5, emergency.get("open_puts_seconds"))
    at_most("report_seconds", 4, emergency.get("report_seconds"))
    table["reported_keys"] = {"value": emergency.get("reported_keys")}
    at_least("survivor_reads_per_second", rate, _at(phases, "survivor", "reads", "per_second"))
    at_most("survivor_read_p99_ms", 100, _at(phases, "survivor", "reads", "p99_ms"))
    survivor = [phases[name]["reads"] for name in _ALONE if name in phases]
    failed, answered = (sum(reads[count] for reads in survivor) for count in ("errors", "answered"))
    at_least("survivor_reads_served", 0.995, _served(failed, failed + answered))
    at_most("rejoin_and_repair_seconds", 60, emergency.get("repair_seconds"))
    at_most("stores_compared_seconds", 300, _at(phases, "compared", "compared_after_seconds"))
    table["stores_compared_seconds"]["met"] &= bool(_at(phases, "compared", "under_load_throughout"))
    at_least("planted_losses_found", PLANTED, _at(phases, "compared", "planted_found"))
    for kind in ("reads", "writes"):
        at_least(name := f"other_cells_{kind}_served", 0.999, _at(phases, "lost_machines", name))
    return table
