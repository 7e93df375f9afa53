"""The call that has a cell promoted, reported on or repaired."""

from msgspec import Struct, field

from siteswitch.protocol.journal import State, Store
from siteswitch.protocol.keys import Cells, Head, Key, key_hash
from siteswitch.protocol.messages import Call
from siteswitch.protocol.versions import Version


class Share(Struct, frozen=True, array_like=True):
    """A cell's keys, or one part of them where a site has more auditors than cells."""

    cell: int
    cells: int
    part: int = 0
    parts: int = 1

    @property
    def turn(self) -> int:
        """Its number among the site's shares, which chooses its auditor."""
        return self.part * self.cells + self.cell

    @property
    def whole_cell(self) -> Cells | None:
        return Cells.some([self.cell], self.cells)

    def has(self, key: Key) -> bool:
        whole = self.cells * self.parts
        return whole == 1 or key_hash(key) % whole == self.turn

    def split(self, ways: int) -> list["Share"]:
        return [Share(self.cell, self.cells, self.part + n * self.parts, self.parts * ways) for n in range(ways)]


class Promote(Struct, tag=True):
    state: State
    through: Version
    """A safe entry. An earlier try's losses lie at or before it."""


class Forecast(Struct, tag=True):
    """Counts, in `Tally.total`, the writes that may have been acknowledged and that this failover would lose."""

    state: State
    """What it would open with."""
    end: Version
    holders: tuple[str, ...]
    """The keepers whose chains end there."""


class Report(Struct, tag=True):
    """It may be asked for while the cell is still being promoted, and then reads ahead."""

    state: State


class Vouch(Struct, tag=True):
    """Once every part of a cell's report has ended, moves its body stores' watermarks up to the failover's opening."""

    opened: Version
    checked: dict[Store, tuple[str, Version]]
    """What the parts' `Tally.checked` have in common."""


class Repair(Struct, tag=True):
    """One pass over the open findings."""

    with_peer: bool
    give_up: bool
    seen: Version
    """How far the caller knows the journal."""
    unlink: bool = False
    """The last pass, which writes again each row that lists a key that was given up on."""
    early_from: tuple[str, ...] | None = None
    """Set if no operator has asked for the pass. The other site has not rejoined, but these stores of it answer."""


class Tally(Struct):
    """How a piece of work stands."""

    finished: bool = False
    failed: bool = False
    obstacle: str = ""
    """What it is waiting for, or why it failed."""
    done: int = 0
    total: int = 0
    ended: int = 0
    """Of the findings that a repair is `done` with, those that are open no more."""
    failed_caches: set[str] = field(default_factory=set)
    """For a promotion, the cache nodes that it could not bring up to date."""
    doubt: str = ""
    """What a report cannot know."""
    passed_over: bool = False
    """The report could not look at the files in cells that are not promoted yet."""
    checked: dict[Store, tuple[str, Version]] = field(default_factory=dict)
    """For each body store, the incarnation that a report checked, and the version from which."""
    operations: set[str] = field(default_factory=set)
    """Those whose findings a repair has worked on."""
    written_through: Version = 0
    """The other site can serve the repaired keys once it holds every write up to here."""
    peer_behind: bool = False
    """The other site has not set its stranded writes aside, so the findings that need them were left open."""
    note: str = ""
    """Why a repair has left some findings open."""


Task = Forecast | Promote | Report | Vouch | Repair


class Work(Call[Tally]):
    """Starts the task, or asks how it stands. It is dropped once nobody asks. Each task is safe to do twice."""

    attempt: str
    share: Share
    task: Task


class LookAtListed(Call[list[Version]]):
    """For another cell's part of a failover's report: which of these heads' bodies cannot be served."""

    opened: Version
    heads: list[Head]
