"""Calls to controllers."""

from siteswitch.protocol.cases import Finding
from siteswitch.protocol.messages import Call
from siteswitch.protocol.operations import AnyOrder, Operation


class Start(Call[Operation]):
    id: str
    order: AnyOrder
    who: str
    only_copy: bool = False
    part_of: str = ""
    """For a way back, the switch that it undoes."""


class Watch(Call[Operation | None]):
    id: str
    revision: int
    wait_s: float


class Changes(Call[tuple[str, list[Operation], list[Finding]]]):
    cursor: str


class Sync(Call[None]):
    """Returns once the callee's casebook has everything that the other site's had."""
