"""Calls to an auditor's scrubber. Each is safe to repeat, at any auditor of the site."""

import math
from typing import Literal

from msgspec import Struct

from siteswitch.protocol.keys import Key
from siteswitch.protocol.messages import Call
from siteswitch.protocol.versions import Version

WalkName = Literal["rows", "names", "unstamped", "bytes", "links", "strays", "cache"]


class Suspect(Call[list[Key]]):
    """Reads have missed these keys' bodies. The reply has those that have been fetched from the other site."""

    keys: list[Key]


class Listing(Call[tuple[int, list[bytearray]]]):
    """The tokens of one cell's names, in the part of a shared store that falls to the cell `lister`.

    They are those from the range `low` on. The reply also has the range at which they stop.
    """

    store: Literal["content", "blobs"]
    lister: int
    cell: int
    low: int
    after: Version
    """The listing must have begun after this entry of the journal."""
    busy: float = math.inf
    """See `scrub/pace.py`."""
    piece: int = 0
    pieces: int = 1
    """A part that is late is also asked for in pieces, of other auditors."""


class Coverage(Struct, frozen=True):
    cursor: str | None
    """None once the walk has ended."""
    keys: int
    found: dict[str, int]
    """By finding."""
    unread: int
    """Bodies that could not be read, of which nothing is known."""
    compared: dict[str, int] = {}
    """How many bodies were compared by their `name`, their `size`, their `stamp` and their `bytes`. Those that
    were read for want of a stamp count as `stamping` in the walk of names, and as `unstamped` in their own."""


class Scrub(Call[Coverage]):
    """One step of a walk. Its findings go to the callee's casebook. The fields are those of a `scrub.walk.Job`."""

    walk: WalkName
    part: int
    """A cell, or a cache node."""
    store: Literal["content", "blobs"] | None
    operation: str
    horizon: Version
    listed_after: Version = 0
    keys_per_s: float | None = None
    audit: bool = False
    acting: bool = True
    cursor: str = ""
