"""After `conflicts resolve`, both sites show what the operator chose. It never undoes a delete."""

import math

from siteswitch_lab.judge.checks.lost_keys import awaits_a_choice, listed_conflicts
from siteswitch_lab.judge.history import History, KeyHistory
from siteswitch_lab.judge.record import NO_VERSION, Call, Key, Step, parse_version, show_version
from siteswitch_lab.judge.verdicts import REPAIR, Ledger


def check(history: History, ledger: Ledger) -> None:
    for step in history.record.commands("conflicts"):
        if step.args[0] == "resolve":
            key_history = next(found for key, found in history.keys.items() if list(key) == step.args[1:3])
            ledger.note(REPAIR, "conflicts resolved", 1)
            if why := _wrong(history, key_history, step):
                ledger.offend(REPAIR, key_history.key, f"`{step}` ended as {step.result.get('outcome')}, and {why}")


def _left(history: History) -> dict[Key, set[int]]:
    left = listed_conflicts(history)
    for step in history.record.commands("conflicts"):
        if step.args[0] == "resolve" and step.result.get("outcome") == "done":
            for key in (key for key in left if list(key) == step.args[1:3]):
                left[key].discard(parse_version(step.args[step.args.index("--version") + 1]))
    return {key: versions for key, versions in left.items() if versions}


def _shown(read: Call) -> tuple[int, int, int]:
    return read.status, read.version, read.write


def _wrongly_uncovered(history: History, key_history: KeyHistory, after: Call, discarded: int) -> str:
    if (write := key_history.writes.get(after.write)) and discarded in write.versions:
        return "the key is the stranded write"
    key, opening = key_history.key, key_history.opening
    kept = [c.version for c in key_history.acknowledged if history.loss_admitted_from(key, c.version) == math.inf]
    floor = max(kept, default=opening.version if opening and opening.status == 200 else NO_VERSION)
    if after.version >= floor or (after.status == 404 and key_history.may_be_absent(floor, after.end)):
        return ""
    return f"the key is older than {show_version(floor)}, which was not lost"


def _wrong(history: History, key_history: KeyHistory, step: Step) -> str:
    options, outcome = dict(zip(step.args[3::2], step.args[4::2], strict=True)), step.result.get("outcome")
    before = max((read for read in key_history.reads if read.end < step.start), key=lambda read: read.sent)
    last = {read.site: read for read in sorted(key_history.resolved, key=lambda read: read.sent)}
    seated = min(len(history.sites), 2)  # A run that replaces a site has asked three.
    if len(last) < seated or len({*map(_shown, last.values())}) > 1:
        return "the sites then differ"
    after, stranded = next(iter(last.values())), parse_version(options["--version"])
    if options.get("--expect-version", show_version(before.version)) != show_version(before.version):
        allowed = {"refused"}
    elif options["--keep"] == "current":
        allowed = {"done"}
    elif before.status == 404 and any(c.method == "DELETE" and c.version > stranded for c in key_history.acknowledged):
        allowed = {"refused"}
    elif key_history.may_be_absent(stranded, math.inf) or history.gave_up(key_history.key):
        allowed = {"done", "refused"}
    else:
        allowed = {"done"}
    if outcome not in allowed:
        return f"should have been {' or '.join(sorted(allowed))}"
    if before.status == 503 and outcome == "done":
        if after.status == 503:
            return "" if awaits_a_choice(history, key_history.key, _left(history)) else "the key is still unavailable"
        if options["--keep"] == "current":
            return _wrongly_uncovered(history, key_history, after, stranded)
    if outcome == "refused" or options["--keep"] == "current":
        return "" if _shown(after) == _shown(before) else "the key changed"
    # A write that nobody saw under that version can only be told from those that were seen under others.
    writes = {number: write for number, write in key_history.writes.items() if not write.refused}
    chosen = [number for number, write in writes.items() if stranded in write.versions]
    chosen = chosen or [number for number, write in writes.items() if max(write.versions, default=0) < stranded]
    kept = after.status == 200 and after.write in chosen and after.version > before.version
    return "" if kept else "the key is not the stranded write"
