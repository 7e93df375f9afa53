"""What is promised, how much evidence a pass needs, and the verdicts."""

from collections import Counter, defaultdict
from collections.abc import Collection
from dataclasses import dataclass
from typing import Literal

import msgspec

from siteswitch_lab.judge.record import Key

MAX_OFFENCES_SHOWN = 100

Outcome = Literal["pass", "fail", "inconclusive"]


@dataclass(frozen=True)
class Promise:
    name: str
    text: str
    needs: tuple[tuple[str, int], ...]  # The least evidence on which it may pass.


ONE_WRITER = Promise(
    "one_writer",
    "One site accepts writes per epoch, and a write that comes after the fence is refused, never kept.",
    (("acknowledged writes", 100), ("epochs with writes", 2), ("writes turned away", 1)),
)
PLANNED = Promise(
    "planned_switch",
    "A planned switch loses no acknowledged write, and refuses writes for at most 60 s.",
    (("switches under load", 1), ("earlier writes read after a switch", 10)),
)
REPORT = Promise(
    "complete_report",
    "An emergency failover reports every lost or divergent key within 5 minutes.",
    (("failovers surveyed", 1), ("keys surveyed", 50)),
)
DELETES = Promise(
    "deletes_last",
    "An acknowledged delete never reappears, at either site.",
    (("acknowledged deletes", 5), ("sites read after a delete", 2)),
)
NO_WRONG_DATA = Promise(
    "no_wrong_data",
    "A row whose content or file is missing is unavailable, never wrong.",
    (("bodies traced to their write", 100),),
)
FRESH_READS = Promise(
    "fresh_reads",
    "The writing site shows every write that it has acknowledged.",
    (("reads after a write", 10),),
)
ONCE = Promise(
    "writes_once",
    "A write takes effect at most once, in order, and only if its condition holds.",
    (("acknowledged writes", 100),),
)
PRECISE = Promise(
    "few_false_alarms",
    "At most 2% of a report's keys are false alarms.",
    (("failovers surveyed", 1),),
)
TRUE_FINDINGS = Promise(
    "true_findings",
    "No write is called lost that was refused or kept, no loss is listed twice, and every conflict has a rival.",
    (("acknowledged writes", 100),),
)
WRITES_GO_ON = Promise(
    "writes_go_on",
    "Writes are never refused for over 60 s while the writing site has the nodes that it needs.",
    (("acknowledged writes", 100),),
)
REPAIR = Promise(
    "sites_agree",
    "In the end both sites agree with the clients' record, and every lost write is restored or kept as a conflict.",
    (("keys compared at both sites", 50),),
)
INTERFACE = Promise(
    "interface",
    "Answers, outcomes and exit codes are the documented ones.",
    (("acknowledged writes", 100),),
)
SCENARIO = Promise("scenario", "Each step of this run ends as it should.", ())
CELLS_GO_ON = Promise(
    "cells_go_on",
    "No one cell's writes are refused for over 60 s while the writing site has the nodes that it needs.",
    (("acknowledged writes", 100),),
)
COMPARED = Promise(
    "stores_compared",
    "Within 5 minutes of a failover, and under load, the survivor's stores have been compared with its rows.",
    (("comparisons watched", 1),),
)

FIVE = (ONE_WRITER, PLANNED, REPORT, DELETES, NO_WRONG_DATA)
PROMISES = (*FIVE, FRESH_READS, ONCE, WRITES_GO_ON, PRECISE, TRUE_FINDINGS, REPAIR, INTERFACE, SCENARIO)
OF_LARGE_RUNS = (CELLS_GO_ON, COMPARED)


class Offence(msgspec.Struct):
    kind: str | None
    key: str | None
    why: str


class Verdict(msgspec.Struct):
    name: str
    promise: str
    verdict: Outcome | Literal["not_tested"]
    evidence: dict[str, int]
    doubts: list[str] = []
    offence_count: int = 0
    offending_keys: list[str] = []
    offences: list[Offence] = []


def overall(verdicts: Collection[Verdict]) -> Outcome:
    found = {verdict.verdict for verdict in verdicts}
    return "fail" if "fail" in found else "pass" if "pass" in found and "inconclusive" not in found else "inconclusive"


class Ledger:
    def __init__(self) -> None:
        self.evidence: Counter[str] = Counter()
        self._shown: defaultdict[Promise, list[str]] = defaultdict(list)
        self._offences: defaultdict[Promise, list[Offence]] = defaultdict(list)
        self._doubts: defaultdict[Promise, list[str]] = defaultdict(list)

    def note(self, promise: Promise, name: str, count: int) -> None:
        """Evidence that is worth showing, though a pass does not need it."""
        self.evidence[name] += count
        self._shown[promise].append(name)

    def offend(self, promise: Promise, key: Key | None, why: str) -> None:
        self._offences[promise].append(Offence(*key, why) if key else Offence(None, None, why))

    def doubt(self, promise: Promise, why: str) -> None:
        self._doubts[promise].append(why)

    def verdict(self, promise: Promise, *, tested: bool) -> Verdict:
        """An offence fails a promise even in a run that did not set out to test it."""
        offences = self._offences[promise]
        doubts = self._doubts[promise] + [
            f"{name}: {self.evidence[name]}, and a pass needs {least}"
            for name, least in promise.needs
            if self.evidence[name] < least
        ]
        return Verdict(
            promise.name,
            promise.text,
            "fail" if offences else "not_tested" if not tested else "inconclusive" if doubts else "pass",
            {name: self.evidence[name] for name in [*dict(promise.needs), *self._shown[promise]]},
            doubts[:MAX_OFFENCES_SHOWN] if tested else [],
            len(offences),
            sorted({f"{offence.kind}/{offence.key}" for offence in offences if offence.key is not None}),
            offences[:MAX_OFFENCES_SHOWN],
        )
