"""Every body served is the whole body of the write that its version names, and a page never hides a lost file."""

import math
from collections import defaultdict
from collections.abc import Iterator

from siteswitch_lab.judge.history import Failover, History, KeyHistory, Staircase
from siteswitch_lab.judge.record import Call, epoch_of, show_version
from siteswitch_lab.judge.verdicts import INTERFACE, NO_WRONG_DATA, Ledger

_READ_STATUSES = (200, 404, 503)


def check(history: History, ledger: Ledger) -> None:
    for call in history.record.calls:
        if call.flaw:
            promise = NO_WRONG_DATA if call.method == "GET" and call.status == 200 else INTERFACE
            ledger.offend(promise, (call.kind, call.key), f"{call.site} at {call.sent:.3f} s: {call.flaw}")
        elif call.method == "GET" and call.status > 0 and call.status not in _READ_STATUSES:
            why = f"{call.site} answered a read with {call.status} at {call.sent:.3f} s"
            ledger.offend(INTERFACE, (call.kind, call.key), why)
    unavailable = 0
    for key, key_history in history.keys.items():
        owners = {call.version: call.write for call in key_history.acknowledged}
        if key_history.opening:
            owners[key_history.opening.version] = key_history.opening.write
        else:
            ledger.doubt(NO_WRONG_DATA, f"{key[1]} could not be read before the load")
        for read in key_history.reads:
            unavailable += read.status == 503
            if read.status == 200 and not read.flaw:
                ledger.evidence["bodies traced to their write"] += 1
                if why := _wrong(key_history, read, owners):
                    served = f"{read.site} served {show_version(read.version)} at {read.sent:.3f} s"
                    ledger.offend(NO_WRONG_DATA, key, f"{served} {why}")
    ledger.note(NO_WRONG_DATA, "reads answered as unavailable", unavailable)
    _check_listed_files(history, ledger)


def _wrong(key_history: KeyHistory, read: Call, owners: dict[int, int]) -> str:
    if owners.setdefault(read.version, read.write) != read.write:
        return "with the body of another version"
    write, opening = key_history.writes.get(read.write), key_history.opening
    source = write.calls[0] if write else opening
    if source is None:
        return ""
    if source.write != read.write or (write and write.began > read.end):
        return "with a body that nobody had sent"
    if None not in (read.media, source.media) and read.media != source.media:
        return "with another list of files"
    return ""


def _check_listed_files(history: History, ledger: Ledger) -> None:
    """A site that served a page holds the files that had been uploaded before that page was written."""
    shown: defaultdict[tuple[str, str], list[Call]] = defaultdict(list)
    for key_history in history.keys.values():
        for read in key_history.reads:
            if read.status == 200 and read.media and read.write in key_history.writes:
                for name in read.media:
                    shown[read.site, name].append(read)
    tenures = [(failover.site, *_unrepaired(history, failover)) for failover in history.failovers]
    for (site, name), pages in shown.items():
        if (file := history.keys.get(("media", name))) is None:
            continue
        needs = list(_needs(history, file, pages))
        reads = [read for read in file.reads if read.site == site and read.status in (200, 404)]
        # A standby's cache may trail with an older file, but it must not deny one that nobody has lost or deleted.
        kept = [need for need in needs if history.loss_admitted_from(file.key, need[1]) == math.inf]
        _hold(file, kept, [read for read in reads if read.status == 404 and not history.gave_up(file.key)], ledger)
        for since, until in (span for writer, *span in tenures if writer == site):
            within = [read for read in reads if read.end <= until]
            _hold(file, [need for need in needs if need[0].sent > since], within, ledger)


def _unrepaired(history: History, failover: Failover) -> tuple[float, float]:
    """From when the new site is first seen to write until the next repair or move, no file can read as older."""
    since = history.claims[failover.epoch][failover.site]
    changes = (s for name in ("switch", "failover", "reconcile") for s in history.record.commands(name))
    return since, min((step.start for step in changes if step.start > since), default=math.inf)


def _needs(history: History, file: KeyHistory, pages: list[Call]) -> Iterator[tuple[Call, int]]:
    """Each read of a page, with the version of the file that the page must have recorded."""
    uploaded = Staircase((call.end, call.version) for call in file.acknowledged)
    for page in pages:
        put = history.keys["page", page.key].writes[page.write].calls[0]
        version = uploaded.before(put.sent)
        if put.version == page.version and not put.attempt and epoch_of(version) == epoch_of(put.version):
            yield page, version


def _hold(file: KeyHistory, needs: list[tuple[Call, int]], reads: list[Call], ledger: Ledger) -> None:
    needed = Staircase((page.end, version) for page, version in needs)
    for read in reads:
        version = needed.before(read.sent)
        if read.version < version and not file.may_be_absent(version, read.end):
            title = next(page.key for page, needs_version in needs if needs_version == version)
            why = f"{read.site} served it, though it lacks {read.key} at {show_version(version)}, which the page lists"
            ledger.offend(NO_WRONG_DATA, ("page", title), why)
            break
