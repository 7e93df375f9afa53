"""A record, indexed for judging: what each key went through, who wrote in each epoch, and what was reported."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cache

import msgspec

from siteswitch_lab.judge import pauses
from siteswitch_lab.judge.loaded import as_loaded
from siteswitch_lab.judge.record import (
    EPOCH_STRIDE,
    NO_VERSION,
    Call,
    Finding,
    Key,
    Record,
    Step,
    epoch_of,
    parse_version,
)
from siteswitch_lab.judge.takeovers import stalled_takeovers

ANY_VERSION = 2**63
LATE_SECONDS = 10  # How long after its answer, or its client's timeout, a write may still be given its version.
MOVED = ("done", "needs_attention")  # The outcomes whose `epoch` and `writer` are the state that the command left.


class Staircase:
    """The highest of some values, as of any moment."""

    def __init__(self, points: Iterable[tuple[float, int]]) -> None:
        self._times: list[float] = []
        self._values: list[int] = []
        for moment, value in sorted(points):
            if not self._values or value > self._values[-1]:
                self._times.append(moment)
                self._values.append(value)

    def before(self, moment: float) -> int:
        index = bisect_left(self._times, moment)
        return self._values[index - 1] if index else NO_VERSION

    def reached(self, value: int) -> float:
        index = bisect_left(self._values, value)
        return self._times[index] if index < len(self._times) else math.inf


@dataclass(slots=True)
class Write:
    """One write, with all its resends."""

    calls: list[Call]
    began: float
    refused: bool  # Every try was.
    versions: set[int] = field(default_factory=set)  # Each under which it was acknowledged or read.


@dataclass(slots=True)
class KeyHistory:
    key: Key
    opening: Call | None = None  # How the key was found before the load.
    writes: dict[int, Write] = field(default_factory=dict)
    acknowledged: list[Call] = field(default_factory=list)
    reads: list[Call] = field(default_factory=list)
    resolved: list[Call] = field(default_factory=list)  # The reads after an operator had settled its conflict.
    # By when each began. One of unknown outcome has the highest version that it can have.
    deletes: Staircase | None = None

    def may_be_absent(self, at_least: int, moment: float) -> bool:
        """Could a delete at or above that version have taken effect by then?"""
        return self.deletes is not None and self.deletes.before(moment) >= at_least


@dataclass
class Failover:
    step: Step
    site: str
    epoch: int
    first_exposed_epoch: int  # Writes of earlier epochs were drained by a planned switch, and cannot be lost now.
    reports: list[Step]  # In order of time. The first is the one that the promise is about.
    lines: dict[Key, Finding]
    last_lines: dict[Key, Finding]

    def exposes(self, version: int) -> bool:
        return self.first_exposed_epoch <= epoch_of(version) < self.epoch

    def admits_loss(self, key: Key, version: int) -> bool:
        """Whether the report allows the key to read as older than this version."""
        line = self.lines.get(key)
        if line is None or not self.exposes(version) or parse_version(line.version) < version:
            return False
        # A dangling or stale key has its row, so it is current or unavailable, unless an operator rolls it back.
        return line.finding not in ("dangling", "stale") or self.gave_up(key)

    def gave_up(self, key: Key) -> bool:
        return key in self.last_lines and self.last_lines[key].state == "given_up"


def _lines(report: Step) -> dict[Key, Finding]:
    return {(line.kind, line.key): line for line in report.findings}


class History:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.pages_are_adopted = any(step.result.get("page_table") for step in record.steps if step.role == "plan")
        given = next((step.result.get("carry_bytes", 0) for step in record.steps if step.role == "plan"), 0)
        self._carry_bytes: int = 256 << 10 if given is None else given  # The manual's default.
        self.keys: dict[Key, KeyHistory] = {}
        # For each epoch, when each site was first seen to write in it.
        self.claims: defaultdict[int, dict[str, float]] = defaultdict(dict)
        self.first_acknowledgements: list[Call] = []
        for call in record.calls:
            self._add(call)
        self._take_the_unread_as_loaded()
        self._outages = pauses.outages(record.steps)
        # Read backwards: the lowest version that was given to a write sent after any moment.
        self._later_versions = Staircase((-c.sent, ANY_VERSION - c.version) for c in self.first_acknowledgements)
        for history in self.keys.values():
            self._link(history)
        self.caches_planted = {site for step in record.steps if step.name == "plant" for site in step.args}
        disks = (name for step in record.steps if step.name in ("wipe", "restore") for name in step.args)
        self.rows_went_back = {name.partition("-")[0] for name in disks if "-rows-" in name or "-" not in name}
        self._stalled_takeovers = list(stalled_takeovers(record))
        for step in record.steps:
            epoch, writer = step.result.get("epoch"), step.result.get("writer")
            if step.name in ("switch", "failover") and step.result.get("outcome") in MOVED and epoch and writer:
                self._claim(epoch, writer, step.end)
        self.sites = sorted({call.site for call in record.calls})
        self.tenure = {
            site: Staircase((claim[site], epoch) for epoch, claim in self.claims.items() if site in claim)
            for site in self.sites
        }
        self.failovers = self._failovers()
        self.writer_of = cache(self._writer_of)
        self.last_sent_before_epoch = cache(self._last_sent_before_epoch)

    def takeovers_over(self, calls: list[Call]) -> list[Step]:
        """The kills after which a stalled replica may have lacked one of these tries."""
        return [one.kill for one in self._stalled_takeovers if any(map(one.may_undo, calls))]

    def may_be_carried(self, put: Call) -> bool:
        return not put.bare and max(put.size, 1) <= self._carry_bytes

    def may_have_a_parcel(self, put: Call) -> bool:
        """A larger put's has only its row, and counts only if the standby has its body."""
        answered = put.acknowledged and not put.attempt and not self.pages_are_adopted
        return self.may_be_carried(put) or put.forwarded or bool(self._carry_bytes and not (put.bare or answered))

    def _take_the_unread_as_loaded(self) -> None:
        plan = next((step.result for step in self.record.steps if step.role == "plan"), {})
        if "listable_files" in plan:
            for key in self.keys.keys() - {(c.kind, c.key) for c in self.record.calls if c.phase == "opening"}:
                self.keys[key].opening = as_loaded(key, plan["listable_files"])

    def _link(self, history: KeyHistory) -> None:
        history.acknowledged.sort(key=lambda call: call.version)
        for call in history.acknowledged:
            history.writes[call.write].versions.add(call.version)
        for read in history.reads:
            if read.status == 200 and read.write in history.writes:
                history.writes[read.write].versions.add(read.version)
        deletes = [
            (write.began, max(write.versions) if write.versions else self.highest_version(call))
            for write in history.writes.values()
            for call in write.calls
            if call.method == "DELETE" and not call.refused
        ]
        history.deletes = Staircase(deletes) if deletes else None

    def highest_version(self, unanswered: Call) -> int:
        """It lies below every write sent after it must have arrived. A frozen node or a cut link may hold it."""
        moment = unanswered.end + LATE_SECONDS
        for start, end in self._outages:
            if start < moment and unanswered.sent < end:
                moment = max(moment, end + LATE_SECONDS)
        return ANY_VERSION - self._later_versions.before(-moment) - 1

    def _last_sent_before_epoch(self, epoch: int) -> float:
        """A moment at which that epoch was not yet open."""
        return max((c.sent for c in self.first_acknowledgements if epoch_of(c.version) < epoch), default=-math.inf)

    def _add(self, call: Call) -> None:
        key = (call.kind, call.key)
        history = self.keys.get(key) or self.keys.setdefault(key, KeyHistory(key))
        if call.method != "GET":
            if write := history.writes.get(call.write):
                write.calls.append(call)  # A client records a resend after the try before it.
                write.refused &= call.refused
            else:
                history.writes[call.write] = Write([call], call.start, call.refused)
            if call.acknowledged and call.version != NO_VERSION:
                history.acknowledged.append(call)
                if not call.attempt:  # A resend is answered with the first success, whoever gave that.
                    self.first_acknowledgements.append(call)
                    self._claim(epoch_of(call.version), call.site, call.end)
        elif call.phase == "resolved":
            history.resolved.append(call)
        elif call.phase != "opening":
            history.reads.append(call)
        elif call.status in (200, 404):
            history.opening = call

    def _claim(self, epoch: int, site: str, moment: float) -> None:
        claim = self.claims[epoch]
        claim[site] = min(moment, claim.get(site, math.inf))

    def _writer_of(self, epoch: int) -> str | None:
        return next(iter(self.claims.get(epoch, ())), None)

    def _failovers(self) -> list[Failover]:
        moves = sorted(self.record.commands("switch") + self.record.commands("failover"), key=lambda step: step.end)
        # One failover may take several commands: some lose contact, and others find the work done.
        tries: dict[int, list[Step]] = {}
        unheard: list[Step] = []
        exposed_at, exposed, writer = {}, 0, self._writer_of(min(self.claims, default=0))
        for step in moves:
            outcome, epoch, site = (step.result.get(name) for name in ("outcome", "epoch", "writer"))
            if step.name == "failover" and outcome == "unknown":
                unheard.append(step)
            if outcome not in MOVED or not epoch or not site:
                continue
            if step.name == "switch" and site != writer:
                exposed = self._tenure_began(site, epoch)
            elif step.name == "failover":
                tries.setdefault(epoch, []).extend([step, *unheard])
                exposed_at[epoch], unheard = exposed, []
            writer = site
        return [self._failover(steps, exposed_at[epoch]) for epoch, steps in tries.items()]

    def _failover(self, tries: list[Step], exposed: int) -> Failover:
        step = msgspec.structs.replace(tries[0], start=min(one.start for one in tries))
        operations = {str(one.result.get("operation")) for one in tries}
        reports = [s for s in self.record.commands("report") if operations & {*s.args} and s.exit_code in (0, 5)]
        first, last = (_lines(reports[0]), _lines(reports[-1])) if reports else ({}, {})
        return Failover(step, step.result["writer"], step.result["epoch"], exposed, reports, first, last)

    def _tenure_began(self, site: str, epoch: int) -> int:
        return 1 + max((e for e, claim in self.claims.items() if e < epoch and site not in claim), default=0)

    def is_journaled(self, key: Key, version: int) -> bool:
        """Whether it is an acknowledged transaction of adopted tables, which travels whole in the journal."""
        adopted = self.pages_are_adopted and key[0] == "page" and key in self.keys
        return adopted and any(call.version == version for call in self.keys[key].acknowledged)

    def loss_admitted_from(self, key: Key, version: int) -> float:
        """When the first failover began whose report lists this version as gone; infinity if none does."""
        for failover in self.failovers:
            if failover.admits_loss(key, version) and not (
                failover.step.result.get("complete") and self.is_journaled(key, version)
            ):
                return failover.step.start
        return math.inf

    def gave_up(self, key: Key) -> bool:
        return any(failover.gave_up(key) for failover in self.failovers)

    def origin(self, history: KeyHistory, read: Call) -> int:
        """The version, at most, that a body first had. A repair writes an old body again under a new one."""
        write = history.writes.get(read.write)
        if write is None:
            return history.opening.version if history.opening and history.opening.write == read.write else read.version
        first = min(write.versions)
        writer = self.writer_of(epoch_of(first))
        if writer is None or any(call.site == writer and not call.refused for call in write.calls):
            return first
        # It was never answered, and is now seen under an epoch of a site that it was not sent to.
        return epoch_of(first) * EPOCH_STRIDE - 1
