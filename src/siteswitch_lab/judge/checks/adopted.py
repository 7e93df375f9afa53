"""Adopted tables lose no acknowledged transaction and give no number twice, and Django's cache outlives no move.

`freshness` finds a transaction that is lost, since no report excuses that, and an old bucket's file that is denied.
"""

from siteswitch_lab.judge.history import History
from siteswitch_lab.judge.record import Call, parse_version
from siteswitch_lab.judge.verdicts import FRESH_READS, ONCE, REPORT, Ledger


def check(history: History, ledger: Ledger) -> None:
    if not history.pages_are_adopted:
        return
    for failover in history.failovers:
        for key, line in failover.lines.items() if failover.step.result.get("complete") else ():
            acknowledged = history.is_journaled(key, parse_version(line.version))
            if key[0] != "media" and (line.finding == "lost" or (line.finding == "maybe_lost" and acknowledged)):
                ledger.offend(REPORT, key, f"`{failover.step}` lost {line.version}, whose transaction had committed")
    owners: dict[int, Call] = {}
    for call in history.first_acknowledgements:
        if call.serial is not None and (first := owners.setdefault(call.serial, call)) is not call:
            ledger.offend(ONCE, (call.kind, call.key), f"it got the number {call.serial}, as {first.key} had")
    ledger.note(ONCE, "numbers from a sequence", len(owners))
    _check_cache(history, ledger)


def _check_cache(history: History, ledger: Ledger) -> None:
    cached = [(call, call.cached_at) for call in history.record.calls if call.cached_at is not None]
    ledger.note(FRESH_READS, "answers from Django's cache", len(cached))
    for move in history.record.commands("switch") + history.record.commands("failover"):
        epoch, writer = move.result.get("epoch", 0), move.result.get("writer")
        if move.result.get("outcome") != "done" or history.claims[epoch][writer or ""] < move.start:
            continue
        for call, made in cached:
            # An old writer that is cut off may serve what it has until its lease ends.
            if made < move.start and move.end < call.sent and (move.name == "switch" or call.site == writer):
                why = f"{call.site} served an entry at {call.sent:.3f} s that was cached before `{move}`"
                ledger.offend(FRESH_READS, (call.kind, call.key), why)
