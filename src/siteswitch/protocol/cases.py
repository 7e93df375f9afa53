"""Findings and the status, as controllers store them and operators see them."""

from collections import Counter
from collections.abc import Iterable, Mapping
from typing import Literal

from msgspec import Struct, field

from siteswitch.protocol.arming import Cause
from siteswitch.protocol.journal import Store
from siteswitch.protocol.keys import Key
from siteswitch.protocol.operations import Operation
from siteswitch.protocol.versions import Version

FindingName = Literal["lost", "maybe_lost", "stale", "dangling", "resurrected", "orphan"]
FindingState = Literal["open", "restored", "conflict", "removed", "given_up", "discarded"]
Reason = Literal["replaced", "superseded", "uncommitted"]
"""Why a lost write was `removed`, where a later decision depends on that. See `loss_states`."""
Action = Literal["created", "changed", "deleted"]

LOST: tuple[FindingName, ...] = ("lost", "maybe_lost")
DAMAGE = "damage"
"""The `operation` of findings that auditors make in passing: a write of which no site has a good copy."""


def promotion_notes(operation: str) -> str:
    """The `operation` under which a promotion notes what it put right, for the report to take up."""
    return f"{operation}/promotion"


class Finding(Struct, frozen=True, array_like=True, gc=False):
    operation: str
    key: Key
    version: Version
    finding: FindingName
    stores: tuple[Store, ...]
    state: FindingState = "open"
    note: str = ""
    """How it ended, such as the earlier revision that the key was left at."""
    stranded: Version = 0
    """For a conflict, the write that waits. It is older than `version` if that one never committed."""
    reopened: int = 0
    """It rises when this version is found damaged again after a repair, or its conflict is claimed or settled."""
    written_at: int = 0
    action: Action | None = None
    """When the write was made, in Unix time, and what it did to the key. Only the journal knows, so audits do not."""
    claim: str = ""
    """For a conflict, the operation that is settling it."""
    restored_at: Version = 0
    """That of its loss, if the journal said."""
    sealed_actor: bytes = b""
    actor: str | None = None
    """The same, once it has been opened for an operator. It is never stored."""
    not_early: bool = False
    """It had no outcome, and its intent showed that it would have waited for one. The intent may be collected."""
    reason: Reason | None = None

    @property
    def identity(self) -> tuple[Key, str, Version]:
        return self.key, self.operation, self.version

    @property
    def is_loss(self) -> bool:
        return self.finding in LOST

    @property
    def rank(self) -> tuple[Version, int]:
        """A finding only moves forward, by one of the transitions in findings.py."""
        return self.version, 3 * self.reopened + {"open": 0, "conflict": 1}.get(self.state, 2)


def newest_by_key(findings: Iterable[Finding]) -> dict[Key, Version]:
    return {finding.key: finding.version for finding in sorted(findings, key=lambda finding: finding.version)}


def by_finding(counts: Mapping[tuple[str, FindingState], int]) -> Counter[str]:
    total = Counter[str]()
    for (finding, _), lines in counts.items():
        total[finding] += lines
    return total


class StoreLag(Struct):
    behind_keys: int | None = None
    behind_seconds: float | None = None
    behind_bytes: int | None = None
    """As the site's auditors last counted, before compression."""
    seconds_left: float | None = None
    """How long that takes at the rate of the last seconds."""


NodeState = Literal["ok", "warning", "unknown", "failing"]


class CellStatus(Struct):
    cell: int
    ready: bool
    problems: list[str]
    """Its own, and those of the whole site."""
    behind_keys: int | None
    nodes: dict[str, NodeState] = field(default_factory=dict)
    """Its own stores and auditors."""


class SiteStatus(Struct):
    state: Literal["writer", "standby", "fenced", "rejoining", "unreachable", "guest"]
    stores: dict[Store, StoreLag]
    note: str = ""
    takes_writes: bool = False
    """A writer does not while it lacks a scribe, any of its stores, or room at the keepers."""
    ready: bool = False
    """It could take every kind of write and read now."""
    problems: list[str] = field(default_factory=list)
    """Why it is not ready, in sentences."""
    warnings: list[str] = field(default_factory=list)
    """What else is wrong there, such as a dead node that others stand in for."""
    fixes: dict[str, str] = field(default_factory=dict)
    """For each sentence of `problems` and `warnings`."""
    cells: list[CellStatus] = field(default_factory=list)
    nodes: dict[str, NodeState] = field(default_factory=dict)
    """Those that serve every cell."""
    jobs: dict[str, bool] = field(default_factory=dict)
    """Each `siteswitch run` there, and whether its job is running."""

    @property
    def failing_databases(self) -> list[str]:
        return [name for cell in self.cells if cell.nodes[name := f"rows {cell.cell}"] == "failing"]


Writes = Literal["up", "partial", "down", "unseen"]
"""Whether the writer takes all writes, some or none. It is `unseen` if it does not answer, but the journal hears it."""


class Advice(Struct):
    """The one action that would help most. An operator decides."""

    action: Literal["failover", "switch", "rejoin", "reconcile"]
    site: str | None
    command: str
    why: str


class Armed(Struct):
    to: str
    after_s: float
    lose_at_most: int
    leaves_behind: tuple[str, ...]
    who: str
    operation: str
    obstacle: str = ""
    """Why it would not fire, or would decline, if the writer were lost now. Empty if nothing is known to stop it."""


class Disarmed(Struct):
    """An arming has ended by itself. This stays until the next `arm` or `disarm`."""

    cause: Cause
    operation: str | None
    """The failover that it fired."""
    reason: str


class SeatsStatus(Struct):
    witness: str | None
    guest: str | None
    guest_ready: bool
    """It follows the journal and, if it is a site, is whole."""
    shared: str | None
    """The place whose seat the guest shares just now."""
    retired: list[str]


class Status(Struct):
    epoch: int | None
    writer: str | None
    at_risk_keys: int | None
    open_findings: int | None
    operation: Operation | None
    sites: dict[str, SiteStatus]
    places_answering: list[str]
    conflicts: int | None = None
    writes: Writes | None = None
    unprotected_tables: list[str] = field(default_factory=list)
    """Nothing copies their rows, and `at_risk_keys` does not count them."""
    carried_share: float | None = None
    """Of the puts of the last ten seconds, those whose data was safe in the journal. None if there were none."""
    advice: Advice | None = None
    failing_kinds: list[str] = field(default_factory=list)
    """Those of which the writer takes no put at all."""
    armed: Armed | None = None
    disarmed: Disarmed | None = None
    seats: SeatsStatus | None = None
    level: int | None = None


class LaggingWrite(Struct, gc=False):
    key: Key
    version: Version
    stores: tuple[Store, ...]
    committed: bool
    """Otherwise the journal does not yet say how it ended."""


class Lagging(Struct):
    writes: list[LaggingWrite]
    doubt: str
    """What the list cannot know. Empty if it omits nothing."""


class Problem(Struct):
    where: str
    problem: str
    fix: str
    severity: Literal["warning", "blocker", "degraded", "outage"] = "warning"
    """Any problem fails `check`. A blocker makes the site unfit to take over. A site that is degraded may fail some
    requests now, and in an outage it fails some kind of write."""
