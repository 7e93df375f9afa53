"""A put that was acknowledged as carried, or as forwarded, outlasts a failover, however far the stores lag.

`freshness` finds a loss that the report omits. This module finds one that the report lists.
"""

import math

from siteswitch_lab.judge.history import Failover, History
from siteswitch_lab.judge.record import parse_version
from siteswitch_lab.judge.verdicts import FRESH_READS, Ledger


def check(history: History, ledger: Ledger) -> None:
    for failover in history.failovers:
        if failover.step.result.get("complete"):
            _check(history, failover, ledger)


def _exempt_until(history: History, failover: Failover) -> float:
    """A put may be lost if a report was incomplete, or a database went backwards, after it."""
    incomplete = [other.step for other in history.failovers if not other.step.result.get("complete")]
    disks = (step for step in history.record.steps if step.name in ("wipe", "restore"))
    rows = [step for step in disks if any("-rows-" in name or "-" not in name for name in step.args)]
    return max((step.end for step in (*incomplete, *rows) if step.start < failover.step.end), default=-math.inf)


def _check(history: History, failover: Failover, ledger: Ledger) -> None:
    since = _exempt_until(history, failover)
    for key, key_history in history.keys.items():
        puts = (put for put in key_history.acknowledged if (put.carried or put.forwarded) and put.sent > since)
        carried = {put.version for put in puts if failover.exposes(put.version)}
        line = failover.lines.get(key)
        # A page also dangles for want of a file that it lists, which may be bare.
        losses = ("lost", "maybe_lost") if key[0] == "page" else ("lost", "maybe_lost", "dangling")
        if line and line.finding in losses and parse_version(line.version) in carried:
            ledger.offend(
                FRESH_READS, key, f"{line.version} was carried, and `{failover.step}` lists it as {line.finding}"
            )
        later = (r.version for r in key_history.reads if r.site == failover.site and r.sent > failover.step.end)
        if carried:
            ledger.note(FRESH_READS, "carried puts read after a failover", len(carried.intersection(later)))
