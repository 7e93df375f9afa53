"""Calls that move the writer: from a controller to a scribe, and from that scribe to the old one and to auditors."""

from collections.abc import Iterable
from typing import Literal, Self

from msgspec import Struct, field

from siteswitch.protocol.arming import Arming
from siteswitch.protocol.journal import Entry, Hold, Intent, Lane, Store
from siteswitch.protocol.messages import Call
from siteswitch.protocol.messages.recovery import Share
from siteswitch.protocol.operations import Switch
from siteswitch.protocol.versions import Version


class Progress(Struct):
    operation: str
    steps: list[str]
    behind: int = 0
    outcome: Literal["done", "refused", "aborted"] | None = None
    reason: str = ""
    pause_s: float | None = None
    waiting_for: str = ""
    """The stores that hold up a drain."""
    held_s: float = 0
    """For how long some writes had been held back by the time of the fence."""
    stopped_s: float = 0
    """How long before the fence, or before it gave up, it asked for the jobs to be stopped."""

    @property
    def step(self) -> str:
        return self.steps[-1]


Gate = Literal["open", "wait", "shut"]
"""Whether a switch that has drained may fence. It waits while the operator's `pause` hooks have yet to end."""


class Inherit(Call[Progress]):
    """Tells a standby's scribe to carry out a switch. Repeat it to follow the progress."""

    operation: str
    order: Switch
    seen_step: str = ""
    begun: bool = False
    """It may have begun already, so a scribe that has restarted must not begin it again."""
    gate: Gate = "open"
    has_jobs: bool = False
    """Once it has drained, the scribe asks for the old site's jobs to be stopped, and drains on until they have."""
    may_owe: bool = False
    """It may open writes before the carried bodies are in their stores. The controller then sees to those."""


class Practise(Call[Progress]):
    """Tells a standby's scribe to drain as it would for this switch, and to stop short of the fence."""

    operation: str
    order: Switch
    seen_step: str = ""
    begun: bool = False


class Seize(Call[Progress]):
    """Tells a scribe to carry out a failover. Repeat it to follow the progress."""

    operation: str
    confirm_down: tuple[str, ...]
    expect_epoch: int | None
    seen_step: str = ""
    begun: bool = False
    accept_backup: bool = False
    arming: Arming | None = None
    """If no operator has ordered it. Its first write then waits at the `gate` for the `before` hooks."""
    gate: Gate = "open"


class Inquire(Call[Progress | None]):
    """Asks how a move stands. With `cancel`, ends a switch that has not fenced yet."""

    operation: str
    cancel: bool = False
    jobs_stopped: bool = False
    """Tells a switch that the old site's jobs have stopped."""


class Amount(Struct, frozen=True, array_like=True):
    keys: int = 0
    bytes: int = 0
    """Of their bodies."""

    @classmethod
    def of(cls, writes: Iterable[Intent]) -> Self:
        sizes = [write.body.size if write.body else 0 for write in writes]
        return cls(len(sizes), sum(sizes))

    def __add__(self, other: "Amount") -> "Amount":
        return Amount(self.keys + other.keys, self.bytes + other.bytes)


class Reached(Struct, array_like=True):
    done: bool
    doubt: str
    """Why what was checked cannot be relied on. It ends the switch, unless `again` names a store."""
    verified: Amount
    left: Amount
    """The writes that are known to have committed, and not to be here."""
    waiting_for: list[str]
    slowest_s: dict[str, float]
    failed_caches: set[str]
    again: tuple[Store, ...] = ()
    """Every share that uses one of these stores of the cell's must begin again."""
    old_marks: dict[Lane, Version] = field(default_factory=dict)
    """The body stores' watermarks from before any outage that the share may yet find."""


Scope = Literal["all", "opening", "bodies"]
"""What a drain proves: everything; all but the bodies that may be owed; or only the bodies. See `owed`."""


class Reach(Call[Reached]):
    """Has an auditor make a cell hold every write that was known to be committed at this entry. Repeat it."""

    operation: str
    share: Share
    version: Version
    final: bool
    attempt: int = 0
    """What an earlier one has checked is forgotten."""
    scope: Scope = "all"
    """The same in all the calls of one operation."""
    ceilings: dict[Lane, Version] = field(default_factory=dict)
    """The share's last `old_marks`. An auditor that takes it over believes no higher watermark."""


class Prepared(Struct):
    end: Version
    """Of the journal."""
    obstacle: str
    """Why it could not fence now."""
    queue_s: float = 0
    """For how long several writes to one of its databases have been open."""
    lent_s: float = 0
    """For how much longer its guards may count on its leader lease."""


class Prepare(Call[Prepared | None]):
    """Has the old site's scribe hold back these writes for a moment, and try its databases as a fence would."""

    epoch: int
    hold: Hold


class Handoff(Struct):
    """The old scribe's last entry, and with it the right to open the next epoch."""

    final: Entry
    fenced_s: float
    numbers: str | None = None
    """Those of the adopted tables' sequences, read after that entry. Without them the heir asks the database itself."""


class Yield(Call[Handoff | None]):
    operation: str
    epoch: int
    heir: str
    budget_s: float
    """How long the old scribe waits for the heir's opening."""
    grace_s: float = 0
    """How much of that it may give to the writes that it has admitted, before it fences."""
