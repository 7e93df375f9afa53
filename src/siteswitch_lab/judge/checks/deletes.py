"""A read that begins after a delete was acknowledged never returns what was deleted. Nothing excuses it."""

from siteswitch_lab.judge.history import History, Staircase
from siteswitch_lab.judge.record import NO_VERSION, show_version
from siteswitch_lab.judge.verdicts import DELETES, Ledger


def check(history: History, ledger: Ledger) -> None:
    sites, answered = set(), 0
    for key, key_history in history.keys.items():
        deletes = [(call.end, call.version) for call in key_history.acknowledged if call.method == "DELETE"]
        if not deletes:
            continue
        ledger.evidence["acknowledged deletes"] += len(deletes)
        deleted = Staircase(deletes)
        for read in key_history.reads:
            if read.status not in (200, 404) or (tombstone := deleted.before(read.sent)) == NO_VERSION:
                continue
            sites.add(read.site)
            answered += 1
            if read.status == 200 and history.origin(key_history, read) < tombstone:
                why = f"{read.site} served {show_version(read.version)} at {read.sent:.3f} s, a body older than"
                when = f"acknowledged at {deleted.reached(tombstone):.3f} s"
                ledger.offend(DELETES, key, f"{why} the delete {show_version(tombstone)}, {when}")
    ledger.evidence["sites read after a delete"] = len(sites)
    ledger.note(DELETES, "reads after a delete", answered)
    stopped = sum(line.finding == "resurrected" for failover in history.failovers for line in failover.lines.values())
    ledger.note(DELETES, "deletes that would have come back", stopped)
