"""A rejoin: have the old site set its stranded writes aside, repair beside its catching up, and let it serve."""

from dataclasses import dataclass
from enum import Enum, auto

from siteswitch.protocol.steps import Rule, Table


class Step(Enum):
    CHECK = auto()
    PREDICT = auto()
    REWIND = auto()
    SAVE = auto()
    REPAIR_IN_PART = auto()
    BEGIN_ADMITTING = auto()
    REPAIR_EARLY = auto()
    CATCH_UP = auto()
    REPAIR = auto()


@dataclass(frozen=True)
class Seen:
    is_out: bool = False
    """The old site is fenced, or was given up on."""
    unreported: bool = False
    """Some shard has not been promoted and reported on. The old site cannot catch up with that."""
    losses_are_final: bool = False
    """Otherwise admitting the old site has yet to settle which writes are lost, and what lies beneath them."""


TABLE: Table[Step, Seen] = Table(
    [
        Rule((None,), Step.CHECK),
        Rule((Step.CHECK,), Step.PREDICT, lambda record, _: record.order.dry_run),
        Rule((Step.CHECK,), Step.REWIND, lambda _, seen: seen.is_out),
        Rule((Step.CHECK, Step.REWIND), Step.SAVE),
        Rule((Step.SAVE,), Step.REPAIR_IN_PART, lambda _, seen: seen.unreported),
        Rule((Step.SAVE,), Step.BEGIN_ADMITTING),
        Rule((Step.BEGIN_ADMITTING,), Step.REPAIR_EARLY, lambda _, seen: seen.losses_are_final),
        Rule((Step.BEGIN_ADMITTING, Step.REPAIR_EARLY), Step.CATCH_UP),
        Rule((Step.CATCH_UP,), Step.REPAIR),
    ]
)
