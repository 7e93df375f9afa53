"""What the API sends. These names are public: the commands print them as they are."""

from datetime import UTC, datetime
from functools import lru_cache
from typing import Any, Self

import msgspec
from msgspec import Struct

from siteswitch.protocol import cases, operations
from siteswitch.protocol.cases import FindingName, FindingState, SiteStatus
from siteswitch.protocol.journal import Store
from siteswitch.protocol.operations import HookResult, Outcome, Step
from siteswitch.protocol.versions import show


class Operation(Struct):
    """`outcome` is null while it runs. In a dry run, `write_pause_seconds` and `counts` are predictions."""

    operation: str
    type: str
    outcome: Outcome | None
    reason: str
    epoch: int | None
    writer: str | None
    write_pause_seconds: float | None
    writes_open_seconds: float | None
    complete: bool | None
    stores_verified: bool | None
    counts: dict[str, int]
    dry_run: bool
    order: dict[str, Any]
    who: str
    why: str
    started: datetime
    seconds: float
    steps: list[Step]
    hooks: list[HookResult]
    controller: str
    fired: bool
    """It is an armed failover, and `who` armed it."""
    revision: int
    unprotected_tables: list[str]
    site_silent: bool | msgspec.UnsetType = msgspec.UNSET
    held_seconds: float | None = None
    """For a switch, how long it held the largest writes back before its fence. That counts toward its limit."""

    @classmethod
    def of(cls, operation: operations.Operation) -> Self:
        fields = msgspec.structs.asdict(operation)
        del fields["resume"]
        order = msgspec.to_builtins(operation.order)
        if isinstance(operation.order, operations.Resolve):
            order["kind"], order["key"] = operation.order.key
            order["version"] = operation.order.version and show(operation.order.version)
            order["expect_version"] = show(order["expect_version"]) if "expect_version" in order else None
        fields |= {name: order.pop(name) for name in ("type", "why", "dry_run")}
        fields["fired"] = bool(operation.armed_by)
        fields |= {"operation": fields.pop("id"), "order": order, "held_seconds": operation.held_s}
        fields["started"] = datetime.fromtimestamp(operation.started, UTC)
        return cls(**{name: fields[name] for name in cls.__struct_fields__})


class Status(Struct):
    """Null means unknown, except that `operation`, `armed` and `disarmed` are null when there is none."""

    epoch: int | None
    writer: str | None
    at_risk_keys: int | None
    open_findings: int | None
    conflicts: int | None
    operation: Operation | None
    sites: dict[str, SiteStatus]
    places_answering: list[str]
    seen_from: str
    writes: cases.Writes | None
    carried_share: float | None
    advice: cases.Advice | None
    failing_kinds: list[str]
    seats: cases.SeatsStatus | None
    level: int | None
    unprotected_tables: list[str]
    armed: cases.Armed | None
    disarmed: cases.Disarmed | None

    @classmethod
    def of(cls, status: cases.Status, site: str) -> Self:
        fields = msgspec.structs.asdict(status)
        fields |= {"operation": status.operation and Operation.of(status.operation), "seen_from": site}
        return cls(**{name: fields[name] for name in cls.__struct_fields__})


class LaggingWrite(Struct):
    """`stores` lack it. It is not `committed` if the journal does not yet say how it ended."""

    kind: str
    key: str
    version: str
    stores: tuple[Store, ...]
    committed: bool


class Lagging(Struct):
    """`reason` says why the list is not `complete`."""

    site: str
    complete: bool
    reason: str
    writes: list[LaggingWrite]

    @classmethod
    def of(cls, lagging: cases.Lagging, site: str) -> Self:
        writes = [LaggingWrite(*w.key, show(w.version), w.stores, w.committed) for w in lagging.writes]
        return cls(site, not lagging.doubt, lagging.doubt, writes)


class Finding(Struct):
    """`time`, `action` and `actor` are the write's, from the journal. They are null where only a store was seen."""

    kind: str
    key: str
    version: str
    stores: tuple[Store, ...]
    finding: FindingName
    state: FindingState
    note: str
    time: str | None
    action: cases.Action | None
    actor: str | None

    @classmethod
    def of(cls, line: cases.Finding) -> Self:
        written = _timestamp(line.written_at) if line.written_at else None
        return cls(
            *line.key,
            show(line.version),
            line.stores,
            line.finding,
            line.state,
            line.note,
            written,
            line.action,
            line.actor,
        )


@lru_cache(1000)
def _timestamp(seconds: int) -> str:
    return f"{datetime.fromtimestamp(seconds, UTC):%Y-%m-%dT%H:%M:%SZ}"
