"""Calls to auditors. Controllers answer `Ping` too."""

from msgspec import Struct

from siteswitch.protocol.journal import Lane
from siteswitch.protocol.messages import Call


class Ping(Call[list[str]]):
    """The reply names the operations that a controller is running, or the duties that an auditor sees to."""


class StandAside(Call[None]):
    """Asks an auditor to sweep nothing for a moment, and to leave the copying to a switch."""

    seconds: float
    keep_copying: bool = False


class Trouble(Struct):
    lane: Lane
    why: str


class Troubles(Call[list[Trouble]]):
    """Asks an auditor why each of its lanes that stands still does so, or a scribe why a shard is not promoted."""
