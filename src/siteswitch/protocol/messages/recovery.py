"""Calls that report on a failover, and repair after it."""

from siteswitch.protocol.cases import Finding
from siteswitch.protocol.journal import Intent, Loss
from siteswitch.protocol.messages import Call
from siteswitch.protocol.versions import Version


class Examine(Call[tuple[list[Finding], list[Loss]]]):
    """One page of a failover's report. The reply has its lines, and the losses that turn out to be moot."""

    operation: str
    written: list[Intent]
    beneath: list[Intent]
    lost: list[Loss]


class Repair(Call[list[Finding]]):
    """One page of open findings. The reply has those that have ended, for the caller to record."""

    findings: list[Finding]
    with_peer: bool
    give_up: bool
    seen: Version
    """How far the caller knows the journal."""
