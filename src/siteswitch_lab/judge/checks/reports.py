"""A failover's report is timely, complete and mostly right.

Its omissions of lost writes are found by `freshness`. This module adds keys that are unavailable, or cannot have
arrived, with no line to say so, and lines that the clients' record shows to be false.
"""

import math

from siteswitch_lab.judge.history import Failover, History, KeyHistory
from siteswitch_lab.judge.record import NO_ANSWER, Call, Finding, Key, Step, epoch_of, parse_version, show_version
from siteswitch_lab.judge.verdicts import INTERFACE, PRECISE, REPORT, Ledger

MAX_REPORT_SECONDS = 300
MAX_FALSE_SHARE = 0.02


def check(history: History, ledger: Ledger) -> None:
    for failover in history.failovers:
        step = failover.step
        # Going on with too few places, a site cannot know what the other did alone, and must say so. No run here lets
        # a site write alone and then loses it, so even that report is held to omitting nothing.
        owned_up = "--confirm-down" in step.args and step.result["outcome"] == "needs_attention"
        if not failover.reports or not (step.result.get("complete") or owned_up):
            ledger.offend(REPORT, None, f"`{step}` gave no complete report: {step.result.get('reason')}")
            continue
        if (seconds := step.end - step.start) > MAX_REPORT_SECONDS:
            ledger.offend(REPORT, None, f"`{step}` took {seconds:.0f} s to finish its report")
        if len(failover.lines) != len(failover.reports[0].findings):
            ledger.offend(INTERFACE, None, f"the report of `{step}` has several lines for one key")
        for key in failover.lines.keys() - failover.last_lines.keys():
            ledger.offend(REPORT, key, f"its line vanished from the report of `{step}`")
        ledger.note(REPORT, "keys reported", len(failover.lines))
        _check_stalled_writes(history, failover, ledger)
        surveys = (s for s in history.record.steps if s.name == "survey" and s.args == [failover.site])
        if survey := next((s for s in surveys if s.result["epoch"] == failover.epoch), None):
            _check_survey(history, failover, survey, ledger)
        else:
            ledger.doubt(REPORT, f"the keys were not read after `{step}`")


def _stalls(history: History, moment: float) -> dict[str, float]:
    """The stores that are stalled at that moment, and since when."""
    stalled = {}
    for step in history.record.steps:
        if step.role == "fault" and step.name in ("stall", "unstall") and step.start < moment:
            stalled[step.args[0]] = step.end if step.name == "stall" else math.inf
    return {store: since for store, since in stalled.items() if since < math.inf}


def _nothing_can_arrive(history: History, failover: Failover, survey: Step) -> set[str]:
    """The kinds of key whose bodies cannot have landed between the report and the survey."""
    turns = [s for s in history.record.steps if s.name in ("kill", "start") and s.start < survey.end]
    last = next(
        (s for s in reversed(turns) if any(site != failover.site and site in s.args for site in history.sites)), None
    )
    if last and last.name == "kill" and last.end < failover.step.start:
        return {"page", "media"}
    stalled = {store for store, since in _stalls(history, survey.end).items() if since < failover.step.start}
    # A page may be dangling for want of its content, or of a file that it lists.
    return {kind for kind, stores in (("page", {"content", "blobs"}), ("media", {"blobs"})) if stores <= stalled}


def _was_replaced(history: History, failover: Failover, key: Key, version: int) -> bool:
    """By a carried put that took effect unanswered. The new site served it under the old epoch, so it arrived."""
    writes = history.keys[key].writes
    return any(
        (read.status, read.site, epoch_of(read.version)) == (200, failover.site, epoch_of(version))
        and read.version > version
        and read.sent > failover.step.end
        and read.write in writes
        and history.may_have_a_parcel(writes[read.write].calls[0])
        and any(
            not (call.acknowledged or call.refused) and read.version <= history.highest_version(call)
            for call in writes[read.write].calls
        )
        for read in history.keys[key].reads
    )


def _check_stalled_writes(history: History, failover: Failover, ledger: Ledger) -> None:
    """What was written while its store was stalled cannot have arrived, even if a later write now hides the loss.

    Content is left out, since a site may render it again from the row. So is a put that the journal may have carried.
    """
    stalled = _stalls(history, failover.step.end)
    rows = stalled.get("rows", math.inf)
    since = {
        "page": math.inf if history.pages_are_adopted else rows,
        "media": min(rows, stalled.get("blobs", math.inf)),
    }
    known = 0
    for key, key_history in history.keys.items():
        last = next((c for c in reversed(key_history.acknowledged) if failover.exposes(c.version)), None)
        if last is None or last.method != "PUT" or history.writer_of(epoch_of(last.version)) == failover.site:
            continue
        if _was_replaced(history, failover, key, last.version):
            continue
        began = -math.inf if history.may_have_a_parcel(last) else key_history.writes[last.write].began
        if began > since[last.kind] and not key_history.may_be_absent(last.version, failover.step.end):
            known += 1
            if key not in failover.lines or parse_version(failover.lines[key].version) < last.version:
                ledger.offend(
                    REPORT, key, f"{show_version(last.version)} was written during a stall, and is not listed"
                )
    ledger.note(REPORT, "keys known not to have arrived", known)


def _check_survey(history: History, failover: Failover, survey: Step, ledger: Ledger) -> None:
    later = [report for report in failover.reports if report.start >= survey.end]
    sealed = _nothing_can_arrive(history, failover, survey)
    lines = later[0].findings if later else []
    untouched = {(line.kind, line.key) for line in lines if line.state == "open" and line.kind in sealed}
    reported = {key for other in history.failovers if other.epoch <= failover.epoch for key in other.lines}
    surveyed = unread = 0
    unused = {key: line for key, line in failover.lines.items() if key not in history.keys and key[0] != "row"}
    alarms = [key for key, line in unused.items() if not _was_planted(history, failover, line)]
    for key, key_history in history.keys.items():
        reads = [r for r in key_history.reads if r.phase == "survey" and survey.start <= r.sent <= survey.end]
        read = max(reads, key=lambda r: r.sent, default=None)
        line = failover.lines.get(key)
        if line and _false_alarm(history, failover, key_history, line, read, untouched=key in untouched):
            alarms.append(key)
        if read is None or read.status not in (200, 404, 503):
            unread += any(write.began < failover.step.end for write in key_history.writes.values())
            continue
        surveyed += 1
        if read.status == 503 and key not in reported and not _lists_one_of(key_history, reported):
            ledger.offend(REPORT, key, f"it stays unavailable at {read.site} ({read.sent:.3f} s), and is in no report")
    ledger.evidence["failovers surveyed"] += 1
    ledger.evidence["keys surveyed"] += surveyed
    ledger.note(PRECISE, "keys reported", 0)
    ledger.note(PRECISE, "false alarms", len(alarms))
    if unread:
        ledger.doubt(REPORT, f"{unread} written keys got no answer after `{failover.step}`")
    if len(alarms) > MAX_FALSE_SHARE * len(failover.lines):
        for key in alarms:
            line = failover.lines[key]
            ledger.offend(PRECISE, key, f"`{failover.step}` reported {line.version} as {line.finding}, and it is not")


def _was_planted(history: History, failover: Failover, line: Finding) -> bool:
    """Did the run itself take this body out of the new site's store?"""
    steps = (step for step in history.record.steps if step.role == "planted" and step.start < failover.step.end)
    return line.finding == "dangling" and any(step.args == [failover.site, line.kind, line.key] for step in steps)


def _lists_one_of(key_history: KeyHistory, reported: set[Key]) -> bool:
    sources = [write.calls[0] for write in key_history.writes.values() if not write.refused]
    sources += [key_history.opening] if key_history.opening else []
    return any(("media", name) in reported for call in sources for name in call.media or ())


def _false_alarm(
    history: History, failover: Failover, key_history: KeyHistory, line: Finding, read: Call | None, *, untouched: bool
) -> bool:
    version = parse_version(line.version)
    if not any(call.version == version for call in key_history.acknowledged):
        # Writes that the old site refused or left unanswered do not count, nor do an earlier repair's own.
        since = history.last_sent_before_epoch(epoch_of(version))
        calls = (call for write in key_history.writes.values() for call in write.calls)
        repaired = any(key_history.key in other.lines for other in history.failovers if other.epoch < failover.epoch)
        return not repaired and not any(_left_an_intent(call, failover, since) for call in calls)
    if read is None or read.status != 200 or read.version != version:
        return False
    if line.finding == "dangling" and any(_mended(history, failover, name, read.end) for name in read.media or ()):
        return False
    resends = (c for c in key_history.acknowledged if c.attempt and c.version == version and c.site == failover.site)
    if line.finding == "dangling" and any(failover.step.start < c.end and c.sent < read.end for c in resends):
        return False  # A resend brings the body with it.
    # A repair gives a lost write a new version, so this one was never lost. A missing body may have come since.
    return line.finding in ("lost", "maybe_lost") or (line.finding == "dangling" and untouched)


def _left_an_intent(call: Call, failover: Failover, since: float) -> bool:
    """Could the old site have begun this call after `since`, and not acknowledged it? A redirect is a refusal too."""
    if call.site == failover.site:
        turned_away = call.redirects >= 1
    else:
        turned_away = call.redirects >= 2 or (call.status >= NO_ANSWER and not call.acknowledged)
    # A frozen server may still take up a request that its client has given up on.
    return turned_away and call.start < failover.step.end and (call.end > since or call.status == NO_ANSWER)


def _mended(history: History, failover: Failover, file: str, moment: float) -> bool:
    """Was the file reported, and then written or deleted by a client, which makes the pages that list it whole?"""
    key: Key = ("media", file)
    if key not in failover.lines or key not in history.keys:
        return False
    calls = (call for write in history.keys[key].writes.values() for call in write.calls)
    return any(
        call.site == failover.site and not call.refused and failover.step.start < call.end and call.sent < moment
        for call in calls
    )
