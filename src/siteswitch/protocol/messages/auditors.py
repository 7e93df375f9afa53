"""Calls to auditors. Controllers answer `Ping` too."""

from msgspec import Struct

from siteswitch.protocol.journal import Lane
from siteswitch.protocol.keys import Key
from siteswitch.protocol.messages import Call
from siteswitch.protocol.versions import Version


class Ping(Call[list[str]]):
    """The reply names the operations that a controller is running, or the duties that an auditor sees to."""


class IsHealthy(Call[bool]):
    """Asks an auditor whether its machine is fit to take a starved one's work."""


class StandAside(Call[None]):
    """Asks an auditor to sweep nothing for a moment, and to leave the copying to a switch."""

    seconds: float
    keep_copying: bool = False


class Doubt(Call[list[int] | None]):
    """Has a notice of these keys posted at every cache node of the site. The reply has the nodes that may lack it."""

    hashes: list[int]
    nodes: str
    """Stands for the caller's list of them. An auditor with another list answers None."""


class Listed(Struct, array_like=True):
    rows: int
    recent: list[Key]
    """Further rows, which the caller may have counted already."""


class CountListers(Call[Listed | None]):
    """How many of a cell's rows list one of these keys. None if the auditor cannot say yet."""

    cell: int
    hashes: list[int] | None
    """The `key_hash` of each. With None, any key will do."""
    read: Version
    """The count must take in the journal up to here."""


class Trouble(Struct):
    lane: Lane
    why: str
    is_failing: bool = False
    """The lane's work fails, and is not only slow."""
    stops_writes: bool = False


class Troubles(Call[list[Trouble]]):
    """Asks an auditor why each of its lanes that stands still does so, or a scribe what is in its way."""
