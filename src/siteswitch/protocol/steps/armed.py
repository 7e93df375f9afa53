"""An armed failover: check, have a scribe seal and count, report. It is never begun a second time."""

from dataclasses import dataclass
from enum import Enum, auto

from siteswitch.protocol.messages.moves import Progress
from siteswitch.protocol.steps import Rule, Table


class Step(Enum):
    CHECK = auto()
    HAND_OVER = auto()
    CALL_OFF = auto()
    REPORT = auto()


@dataclass(frozen=True)
class Seen:
    resumed: bool
    progress: Progress | None
    """The scribe's last word."""


TABLE: Table[Step, Seen] = Table(
    [
        Rule((None,), Step.CHECK, lambda _, seen: not seen.resumed),
        Rule((Step.CHECK,), Step.HAND_OVER),
        Rule((Step.HAND_OVER,), Step.REPORT, lambda _, seen: bool(seen.progress and seen.progress.outcome == "done")),
        Rule((None, Step.HAND_OVER), Step.CALL_OFF),
        Rule((Step.CALL_OFF,), Step.REPORT),
    ]
)
