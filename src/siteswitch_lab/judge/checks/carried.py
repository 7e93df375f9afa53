"""A put that was acknowledged as carried outlasts a failover, however far the stores lag.

`freshness` finds a loss that the report omits. This module finds one that the report lists.
"""

from siteswitch_lab.judge.history import Failover, History
from siteswitch_lab.judge.record import parse_version
from siteswitch_lab.judge.verdicts import FRESH_READS, Ledger


def check(history: History, ledger: Ledger) -> None:
    if history.rows_went_back:
        return
    for failover in history.failovers:
        if not failover.step.result.get("complete"):
            return  # Any later report may list again what this one lost.
        _check(history, failover, ledger)


def _check(history: History, failover: Failover, ledger: Ledger) -> None:
    for key, key_history in history.keys.items():
        carried = {put.version for put in key_history.acknowledged if put.carried and failover.exposes(put.version)}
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
