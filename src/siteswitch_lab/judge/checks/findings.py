"""Each finding has a cause, each loss has one finding, and nothing is given up but on the operator's word."""

from collections import Counter

from siteswitch_lab.judge.history import Failover, History, KeyHistory
from siteswitch_lab.judge.record import Finding, Key, parse_version
from siteswitch_lab.judge.verdicts import INTERFACE, REPAIR, TRUE_FINDINGS, Ledger

LOSSES = ("lost", "maybe_lost")


def check(history: History, ledger: Ledger) -> None:
    orders = [step.start for step in history.record.commands("reconcile") if "--give-up-on" in step.args]
    for failover in history.failovers:
        _check_counts(failover, ledger)
        ledger.note(TRUE_FINDINGS, "findings examined", len(failover.last_lines))
        for key, line in failover.last_lines.items():
            if line.state == "given_up" and not any(start < failover.reports[-1].end for start in orders):
                ledger.offend(REPAIR, key, f"{line.version} was given up, and nobody had ordered that")
            # Giving up writes versions of its own, which no client has seen.
            judged = key in history.keys and not history.gave_up(key)
            if judged and (why := _false(history, failover, history.keys[key], line)):
                ledger.offend(TRUE_FINDINGS, key, f"`{failover.step}` has {line.version} as {why}")
    _check_damage(history, ledger)


def _check_counts(failover: Failover, ledger: Ledger) -> None:
    """Until the stores have been compared, the report may have grown since the command counted it."""
    result = failover.step.result
    if failover.reports and result.get("complete") and "counts" in result:
        said, listed = +Counter(result["counts"]), Counter(line.finding for line in failover.reports[0].findings)
        if said != listed and (result.get("stores_verified", True) or said.total() > listed.total()):
            ledger.offend(INTERFACE, None, f"`{failover.step}` counted {dict(said)}, and its report has {dict(listed)}")


def _false(history: History, failover: Failover, key_history: KeyHistory, line: Finding) -> str:
    version = parse_version(line.version)
    if line.finding == "lost":
        if all(write.refused for write in key_history.writes.values()):
            return "lost, though every write to the key was refused"
        # A repair gives a lost write a new version.
        reads = (read for read in key_history.reads if read.site == failover.site and read.sent > failover.step.end)
        if any(read.status == 200 and read.version == version for read in reads):
            return "lost, though the new writer served it"
    # After an incomplete failover, nothing may be left to say whether a put that was in flight was acknowledged.
    incomplete = failover.step.result.get("complete") is False
    in_doubt = line.finding == "maybe_lost" and incomplete and _may_be_a_parcel(history, failover, key_history, version)
    if line.state == "conflict" and not in_doubt and not _may_have_a_rival(history, key_history, version):
        return "a conflict, though nothing was written above it"
    return ""


def _may_be_a_parcel(history: History, failover: Failover, key_history: KeyHistory, version: int) -> bool:
    """Of a put that was small enough to carry, and whose client never learned how it ended."""
    if any(call.version == version for call in key_history.acknowledged):
        return False
    puts = (call for write in key_history.writes.values() for call in write.calls if call.method == "PUT")
    unanswered = (put for put in puts if not (put.acknowledged or put.refused) and put.start < failover.step.end)
    return any(map(history.may_be_carried, unanswered))


def _may_have_a_rival(history: History, key_history: KeyHistory, version: int) -> bool:
    writes = [write for write in key_history.writes.values() if not write.refused]
    others = [write for write in writes if version not in write.versions]
    if len(writes) < 2:
        return False
    # A write that nobody saw may have any version, and one that was lost may have been replayed unseen.
    replayed = sum(key_history.key in failover.lines for failover in history.failovers) > 1
    return replayed or any(max(write.versions, default=version + 1) > version for write in others)


def _check_damage(history: History, ledger: Ledger) -> None:
    """Only this run's writes are judged, since a lab may have had earlier runs."""
    reported = {(key, line.version) for failover in history.failovers for key, line in _losses(failover.last_lines)}
    readings = [step for step in history.record.commands("report") if "damage" in step.args]
    lines = {(line.kind, line.key): line for step in readings for line in step.findings}
    for key, line in _losses(lines):
        writes = list(history.keys[key].writes.values()) if key in history.keys else []
        if line.finding == "maybe_lost":
            writes = [w for w in writes if any(c.acknowledged for c in w.calls) or not history.takeovers_over(w.calls)]
        if (key, line.version) in reported:
            ledger.offend(TRUE_FINDINGS, key, f"{line.version} is lost in a failover's report, and again as damage")
        elif any(parse_version(line.version) in write.versions for write in writes) and not history.rows_went_back:
            ledger.offend(
                TRUE_FINDINGS, key, f"{line.version} is {line.finding} as damage, and no database lost a disk"
            )


def _losses(lines: dict[Key, Finding]) -> list[tuple[Key, Finding]]:
    return [(key, line) for key, line in lines.items() if line.finding in LOSSES]
