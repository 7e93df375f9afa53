"""Operations, their findings and the status, as controllers store them and operators see them."""

from collections import Counter
from collections.abc import Iterable, Mapping
from typing import Literal

from msgspec import UNSET, Struct, UnsetType, field

from siteswitch.protocol.journal import Store
from siteswitch.protocol.keys import Key
from siteswitch.protocol.versions import Version, pack

FindingName = Literal["lost", "maybe_lost", "stale", "dangling", "resurrected", "orphan"]
FindingState = Literal["open", "restored", "conflict", "removed", "given_up", "discarded"]
Action = Literal["created", "changed", "deleted"]
Outcome = Literal["done", "refused", "aborted", "needs_attention", "unknown"]

MAX_WAIT_S = 86_400
"""The longest time that an order may allow for anything."""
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


class Order(Struct, frozen=True, tag_field="type", tag=str.lower, kw_only=True, forbid_unknown_fields=True):
    """What an operator asked for."""

    why: str = ""
    dry_run: bool = False


class Switch(Order, frozen=True):
    to: str
    max_pause_s: float = 60
    drain_timeout_s: float = 300
    expect_epoch: int | None = None


class Failover(Order, frozen=True):
    to: str
    confirm_down: tuple[str, ...] = ()
    expect_epoch: int | None = None
    accept_missed_deletes: bool = False
    accept_backup: bool | UnsetType = UNSET
    """The journal is gone. Whatever was written or deleted since the site's backup is given up. It is left out unless
    given, so that a controller of 0.3.0 can read the order."""


class Rejoin(Order, frozen=True):
    site: str


class Reconcile(Order, frozen=True):
    give_up_on: str | None = None
    expect_epoch: int | UnsetType = UNSET
    """It is left out unless given, so that a controller of 0.4.0 can read the order."""


class Resolve(Order, frozen=True):
    key: Key
    keep: Literal["current", "stranded"]
    version: Version | None = None
    expect_version: Version | UnsetType = UNSET
    """The key's current version, as the operator saw it. A key that has no row here is at 0."""


class Audit(Order, frozen=True):
    keys_per_s: float = 20_000


class Abort(Order, frozen=True):
    """Ends a switch that is still draining."""


AnyOrder = Switch | Failover | Rejoin | Reconcile | Resolve | Audit | Abort


CHECK, DRAIN, FENCE, DRAIN_THE_REST, OPEN = "check", "drain", "fence", "drain the rest", "open the new epoch"
"""The steps that another process acts on."""
TURN = "wait for an earlier operation"
SAVE, REPAIR = "save the stranded writes", "repair"


class Step(Struct):
    name: str
    seconds: float = 0
    done: int = 0
    total: int | None = None


Moment = Literal["before", "after", "abort"]


class HookResult(Struct):
    name: str
    when: Moment
    succeeded: bool | None = None
    """None while it runs."""
    seconds: float = 0
    detail: str = ""


class Operation(Struct):
    id: str
    """Chosen by the caller, so that asking twice starts it once."""
    order: AnyOrder
    who: str
    started: float
    """Unix time, for display."""
    controller: str = ""
    revision: int = 0
    steps: list[Step] = field(default_factory=list)
    outcome: Outcome | None = None
    """None while it runs."""
    reason: str = ""
    """What happened, the state now and the next step."""
    seconds: float = 0
    epoch: int | None = None
    writer: str | None = None
    write_pause_seconds: float | None = None
    """For a switch, how long neither site took new writes. In a dry run, the prediction."""
    writes_open_seconds: float | None = None
    """For a failover, the time from the order to open writes."""
    complete: bool | None = None
    stores_verified: bool | None = None
    """For a failover or an audit, whether the stores have since been compared with the rows, to the end."""
    counts: dict[str, int] = field(default_factory=dict)
    """By finding for a failover or an audit, by state for a repair. In a dry run, the prediction."""
    resume: dict[str, str] = field(default_factory=dict)
    """For the controller that takes it over: where an audit had got to, the operation `after` which and the `epoch` in
    which a move was checked, the `home` site that must run it, and its `report`, the `doubt` on that, or the operation
    whose report it is the `same_as`. Earlier releases keep what they do not know of here, and drop other new fields."""
    hooks: list[HookResult] = field(default_factory=list)

    @property
    def position(self) -> Version:
        """Where the journal stood when it was ordered, or what a failover opened. Release 0.4.0 kept only an epoch."""
        return int(self.resume.get("position", pack(self.epoch or 0, 0)))

    def move_to(self, position: Version) -> None:
        self.resume["position"] = str(position)

    @property
    def rank(self) -> tuple[Version, float, str]:
        """Operations are ordered by this. No two machines need agree on the time, so that only breaks a tie."""
        return self.position, self.started, self.id

    @property
    def part_of(self) -> str | None:
        """For a way back, the switch that it undoes."""
        return self.resume.get("part_of")

    @property
    def routine(self) -> bool:
        """It has ended and has no report, so only the history shows it."""
        return self.outcome is not None and "report" not in self.resume

    @property
    def unchecked(self) -> set[int]:
        """The shards whose part of a failover's report is still missing."""
        return set(map(int, self.resume.get("unchecked", "").split()))

    def leave_unchecked(self, shards: Iterable[int]) -> None:
        self.resume["unchecked"] = " ".join(map(str, sorted(shards)))

    @property
    def begun(self) -> bool:
        return any(step.name not in (CHECK, TURN) for step in self.steps)


class StoreLag(Struct):
    behind_keys: int | None = None
    behind_seconds: float | None = None
    behind_bytes: int | None = None
    """As the site's auditors last counted, before compression."""
    seconds_left: float | None = None
    """How long that takes at the rate of the last seconds."""


class SiteStatus(Struct):
    state: Literal["writer", "standby", "fenced", "rejoining", "unreachable"]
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


Writes = Literal["up", "partial", "down", "unseen"]
"""Whether the writer takes all writes, some or none. It is `unseen` if it does not answer, but the journal hears it."""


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
