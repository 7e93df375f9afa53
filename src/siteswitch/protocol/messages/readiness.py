"""Calls by which controllers learn whether a site is ready."""

from typing import Literal

from msgspec import Struct

from siteswitch.protocol.cases import Problem
from siteswitch.protocol.journal import Store
from siteswitch.protocol.layouts import Layout
from siteswitch.protocol.messages import Call
from siteswitch.protocol.versions import Version
from siteswitch.protocol.ways_in import WaysIn

ALL_HEARD_S = 6.0
"""Every guard and runner checks in with a controller within this time, even if its last call hung."""


class Process(Struct):
    """A node or a guard, in its own words."""

    name: str
    place: str
    role: str
    version: str
    shared: dict[str, str] = {}
    local: dict[str, str] = {}
    """Digests of the configuration that it has loaded. See `config.fingerprint`."""
    not_loaded: str = ""
    """What has changed in its file since."""
    unreachable: dict[str, str] = {}
    """The nodes that it knows by other addresses than its controller does, and cannot reach there."""
    problems: list[Problem] = []
    """What a guard has found in its stores, with its own credentials."""
    days_left: int | None = None
    """Until the certificate that it uses expires."""
    own_problems: list[Problem] = []
    """With what its own machine gives it: its certificate's files, its hooks and its renderers."""
    ways_in: WaysIn = WaysIn()
    level: int = 1
    """Its release's. See `protocol/levels.py`."""
    lacks: dict[str, dict[str, str]] = {}
    """While a third site is listed: by site and store, a secret that this process has not been given."""


class Describe(Call[Process]):
    """Any node answers this. A controller of the node's own place gives its `local` digests to compare."""

    local: dict[str, str]


class CheckIn(Call[tuple[int, dict[str, str]]]):
    """From a guard to each controller of its site. The reply has the latest roll call and the `local` digests. It is
    held for a while, unless there has been a roll call since the one that the guard has `answered`."""

    guard: Process
    answered: int
    leaving: bool = False
    trying: bool = False
    """It is still trying its stores for a roll call, so its problems are earlier ones. The reply is not held."""


class Guards(Call[tuple[list[Problem], list[Process]]]):
    """Asks a controller about the guards of its site. With a roll call, each first tries its stores again."""

    roll_call: bool = False
    listed: bool = False
    """Otherwise the reply has only their problems."""
    patience_s: float = 0
    """How long to wait for the guards that have answered the roll call and are still trying."""
    check: str = ""
    """If it is that of the last roll call, the guards that passed that one are not called again."""
    uptime_s: float | None = None
    """If given, the list is to be complete. The reply has only one problem, if any: that it cannot be yet, since the
    controller has run for less than this, or than its guards need to find it. It also lists each guard of an earlier
    release that has just fallen silent."""


class AskWaysIn(Call[WaysIn]):
    """Asks a controller about all the guards of its site."""

    answered: bool = False
    """Only those that have answered its latest roll call, and so are certainly running."""
    roll_call: bool = False
    """It first holds one, of the guards and of the runners of jobs."""


class Probed(Struct):
    problems: list[Problem]
    shape: dict[str, str] = {}
    """Of a database, for `check`."""
    unprotected: list[str] | None = None
    """A database's tables that nothing copies, once they are known."""
    marks: dict[Store, Version] = {}
    """Those of a database's cell, if it passed its last trial."""


Depth = Literal["routine", "switch", "check", "write"]
"""`routine` takes what was found in the last seconds. `switch` tries a write now, on new connections. `check` also
waits for a new look at every node and setting. `write` sends a write of each kind through a guard."""


class Probe(Call[dict[str, Probed]]):
    """Asks an auditor, or failing that a controller, about some of its site's stores. One left out is not checked."""

    stores: list[str]
    depth: Depth


class DescribeTables(Call[Layout | None]):
    """Asks a scribe about its site's tables. A switch needs the scribe anyway, and may not need the link for rows."""
