"""Calls that ask a scribe to move the writer."""

from typing import Literal

from msgspec import Struct

from siteswitch.protocol.cases import Switch
from siteswitch.protocol.journal import Entry
from siteswitch.protocol.messages import Call


class Progress(Struct):
    operation: str
    steps: list[str]
    behind: int = 0
    outcome: Literal["done", "refused", "aborted"] | None = None
    reason: str = ""
    pause_s: float | None = None

    @property
    def step(self) -> str:
        return self.steps[-1]


class Inherit(Call[Progress]):
    """Tells a standby's scribe to carry out a switch. Repeat it to follow the progress."""

    operation: str
    order: Switch
    seen_step: str = ""
    begun: bool = False
    """It may have begun already, so a scribe that has restarted must not begin it again."""


class Seize(Call[Progress]):
    """Tells a scribe to carry out a failover. Repeat it to follow the progress."""

    operation: str
    confirm_down: tuple[str, ...]
    expect_epoch: int | None
    seen_step: str = ""
    begun: bool = False
    accept_backup: bool = False


class Inquire(Call[Progress | None]):
    """Asks how a move stands. With `cancel`, ends a switch that has not fenced yet."""

    operation: str
    cancel: bool = False


class Handoff(Struct):
    """The old scribe's last entry, and with it the right to open the next epoch."""

    final: Entry
    fenced_s: float


class Yield(Call[Handoff | None]):
    operation: str
    epoch: int
    heir: str
    budget_s: float
    """How long the old scribe waits for the heir's opening."""
