"""`status` never counts fewer keys than the standby lacks, and never calls a site ready that cannot serve."""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator

from siteswitch_lab.judge import availability
from siteswitch_lab.judge.history import History
from siteswitch_lab.judge.record import Call, Step, parse_version
from siteswitch_lab.judge.verdicts import INTERFACE, Ledger

NOTICED_SECONDS = 15
"""The manual gives a verdict 2 s of age, and a store that hangs about 7 s."""

Lack = tuple[Call, float]
"""A put, and until when the other site cannot have had it."""


def check(history: History, ledger: Ledger) -> None:
    samples = [step for step in history.record.steps if step.name == "status" and step.result.get("sites")]
    for store in ("rows", "blobs"):
        _check_counts(samples, store, _stalled(history, store), ledger)
    _check_counts(samples, "rows", _lost(history), ledger)
    for site in history.sites:
        for since, until in availability.crippled(history.record, site):
            late = [step for step in samples if since + NOTICED_SECONDS < step.start and step.end < until]
            ledger.note(INTERFACE, "statuses of a site that could not serve", len(late))
            if content := next((step for step in late if step.result["sites"].get(site, {}).get("ready")), None):
                why = f"`status` called {site} ready at {content.start:.1f} s, though it was broken from {since:.1f} s"
                ledger.offend(INTERFACE, None, why)


def _stalled(history: History, store: str) -> Iterator[Lack]:
    """Each key's first put in each stall."""
    steps = history.record.steps
    kinds = {"media"} if store == "blobs" or history.pages_are_adopted else {"page", "media"}
    ends = [s.start for s in steps if s.name in ("failover", "wipe", "restore") and "--dry-run" not in s.args]
    turns = [step for step in steps if step.name in ("stall", "unstall") and step.args == [store]]
    for stall, following in zip(turns, [*turns[1:], None], strict=False):
        if stall.name != "stall":
            continue
        until = min([following.start if following else math.inf, *(end for end in ends if end > stall.start)])
        for (kind, _), key_history in history.keys.items():
            puts = (c for c in key_history.acknowledged if c.method == "PUT" and not c.attempt and stall.end < c.start)
            if kind in kinds and (put := next(puts, None)) and put.end < until and not history.may_have_a_parcel(put):
                # A delete reaches the standby through the journal, and makes the put moot.
                deleted = key_history.deletes.reached(put.version) if key_history.deletes else math.inf
                yield put, min(until, deleted)


def _lost(history: History) -> Iterator[Lack]:
    for failover in history.failovers:
        for key, line in failover.lines.items() if not history.rows_went_back else ():
            if line.finding == "lost" and key in history.keys:
                version, calls = parse_version(line.version), history.keys[key].acknowledged
                puts = (call for call in calls if call.version == version and call.method == "PUT" and not call.attempt)
                yield from ((put, failover.step.start) for put in puts)


def _check_counts(samples: list[Step], store: str, lacks: Iterable[Lack], ledger: Ledger) -> None:
    began: defaultdict[str, list[float]] = defaultdict(list)
    ended: defaultdict[str, list[float]] = defaultdict(list)
    for put, until in lacks:
        began[put.site].append(put.end)
        ended[put.site].append(max(put.end, until))
    for moments in (*began.values(), *ended.values()):
        moments.sort()
    for step in samples:
        status, writer = step.result, step.result.get("writer", "")
        lacking = bisect_left(began[writer], step.start) - bisect_right(ended[writer], step.end)
        if lacking <= 0:
            continue
        ledger.note(INTERFACE, "statuses held against known lags", 1)
        standby = next(site for name, site in status["sites"].items() if name != writer)
        counts = status.get("at_risk_keys"), standby.get("stores", {}).get(store, {}).get("behind_keys")
        if any(count is not None and count < lacking for count in counts):
            said = "`status` had {} keys at risk and {} behind".format(*counts)
            ledger.offend(INTERFACE, None, f"at {step.start:.1f} s {said}, while {store} lacked {lacking}")
