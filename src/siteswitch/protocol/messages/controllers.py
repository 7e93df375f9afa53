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


class HoldSwitches(Call[bool]):
    """From a spare that means to relieve a starved scribe. The reply is whether no operation is under way. If none is,
    a switch that is ordered within these seconds begins only after them."""

    seconds: float


class JobCheckIn(Call[bool]):
    """From a `siteswitch run` to each controller of both sites. The reply says whether a switch wants its job stopped,
    and is held for a while unless that is news."""

    name: str
    site: str
    grace_s: float
    running: bool
    stopping: bool
    """It has asked its job to stop, and starts none."""
    level: int = 1
    """Its release's. See `protocol/levels.py`."""
    failed: bool = False
    """Its job last ended unasked, and not with code 0."""
    running_s: float | None = None
    stopped_s: float | None = None
    """How long ago its job began, or a switch had it stop its last one. A controller that comes late learns it so."""

    @property
    def program(self) -> str:
        """The rest of its name says where it runs."""
        return self.name.rsplit(" on ", 1)[0]
