"""A planned switch: check, have a scribe take the writes over, try them, and go back if they fail."""

from dataclasses import dataclass
from enum import Enum, auto

from siteswitch.protocol.messages.moves import Progress
from siteswitch.protocol.operations import CHECK, FENCE, RETURN, Operation
from siteswitch.protocol.steps import Rule, Table


class Step(Enum):
    TAKE_OVER = auto()
    CHECK = auto()
    STAY = auto()
    TRY_THE_SITE = auto()
    PREDICT = auto()
    RECORD = auto()
    HAND_OVER = auto()
    WAIT_FOR_WRITES = auto()
    RELEASE = auto()
    AWAIT_THE_FIRST = auto()
    TRY_WRITES = auto()
    GO_BACK = auto()
    GIVE_UP = auto()
    END = auto()


@dataclass(frozen=True)
class Seen:
    resumed: bool
    """An earlier controller may have handed the order to a scribe, so this one may only follow it."""
    lapsed: bool
    """It has been unattended for so long that it must start no move."""
    writes_here: bool
    moved_here: bool
    """By this switch, and by no move since."""
    moved_back: bool
    """By its way back, which the other site's controller may have ordered."""
    progress: Progress | None
    """The scribe's last word."""
    done: bool
    """The move of the epoch has ended well, whoever made it."""


def has_fenced(record: Operation) -> bool:
    return record.has_step(FENCE)


def is_scribe_lost(progress: Progress | None) -> bool:
    """A scribe that was told to end a switch before it began may have carried it out in an earlier life."""
    return not (progress and progress.outcome and progress.step != CHECK)


def _writes_may_be_down(record: Operation, seen: Seen) -> bool:
    return not seen.done and (has_fenced(record) or is_scribe_lost(seen.progress))


def may_start_way_back(record: Operation, seen: Seen) -> bool:
    """A way back has none of its own, or the writes could go to and fro for ever."""
    return seen.moved_here and not (seen.lapsed or record.part_of)


_SETTLED = Step.RELEASE, Step.AWAIT_THE_FIRST
TABLE: Table[Step, Seen] = Table(
    [
        Rule((None,), Step.TAKE_OVER, lambda _, seen: seen.resumed),
        Rule((None, Step.TAKE_OVER), Step.CHECK, lambda _, seen: not seen.resumed),
        Rule((Step.CHECK,), Step.STAY, lambda _, seen: seen.writes_here),
        Rule((Step.CHECK,), Step.TRY_THE_SITE),
        Rule((Step.TRY_THE_SITE,), Step.PREDICT, lambda record, _: record.order.dry_run),
        Rule((Step.TRY_THE_SITE,), Step.RECORD),
        Rule((Step.RECORD, Step.TAKE_OVER), Step.HAND_OVER),
        Rule((Step.HAND_OVER,), Step.WAIT_FOR_WRITES, _writes_may_be_down),
        Rule((Step.HAND_OVER, Step.WAIT_FOR_WRITES), Step.RELEASE),
        Rule((Step.RELEASE,), Step.AWAIT_THE_FIRST, lambda record, seen: seen.done and not record.part_of),
        Rule(_SETTLED, Step.GO_BACK, lambda record, seen: seen.moved_back or record.has_step(RETURN)),
        Rule(_SETTLED, Step.TRY_WRITES, lambda _, seen: seen.done and seen.moved_here),
        Rule(_SETTLED, Step.END),
        Rule((Step.TRY_WRITES,), Step.GO_BACK, may_start_way_back),
        Rule((Step.TRY_WRITES,), Step.GIVE_UP),
    ]
)
