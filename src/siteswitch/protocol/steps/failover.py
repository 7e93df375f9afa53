"""A failover: check, have a scribe seize the epoch, report."""

from dataclasses import dataclass
from enum import Enum, auto

from siteswitch.protocol.messages.moves import Progress
from siteswitch.protocol.operations import Failover, Operation
from siteswitch.protocol.steps import Rule, Table


class Step(Enum):
    TAKE_OVER = auto()
    CHECK = auto()
    PREDICT = auto()
    HAND_OVER = auto()
    ASK_THE_SCRIBES = auto()
    CHECK_AGAIN = auto()
    FIND_THE_OUTCOME = auto()
    REPORT = auto()


@dataclass(frozen=True)
class Seen:
    resumed: bool
    """An earlier controller may have handed the order to a scribe, so this one may only follow it."""
    progress: Progress | None
    """The scribe's last word."""
    dropped: bool
    """No scribe is at work on the order, and it still holds."""
    has_moved: bool
    """Some keeper holds this failover's opening."""


def _is_from_backup(record: Operation) -> bool:
    """There is then no journal to ask."""
    return isinstance(record.order, Failover) and record.order.accept_backup


def _scribe_may_be_lost(record: Operation, seen: Seen) -> bool:
    unended = not seen.progress.outcome if seen.progress else seen.resumed
    return unended and not _is_from_backup(record)


def _scribe_refused(record: Operation, seen: Seen) -> bool:
    """The check knows better than the scribe what to advise."""
    refused = seen.progress is not None and seen.progress.outcome == "refused"
    return refused and not (seen.resumed or seen.has_moved or _is_from_backup(record))


TABLE: Table[Step, Seen] = Table(
    [
        Rule((None,), Step.TAKE_OVER, lambda _, seen: seen.resumed),
        Rule((None, Step.TAKE_OVER), Step.CHECK, lambda _, seen: not seen.resumed),
        Rule((Step.CHECK,), Step.PREDICT, lambda record, _: record.order.dry_run),
        Rule((Step.CHECK, Step.TAKE_OVER), Step.HAND_OVER),
        Rule((Step.HAND_OVER,), Step.ASK_THE_SCRIBES, _scribe_may_be_lost),
        Rule((Step.ASK_THE_SCRIBES,), Step.HAND_OVER, lambda _, seen: seen.dropped),
        Rule((Step.HAND_OVER,), Step.CHECK_AGAIN, _scribe_refused),
        Rule((Step.HAND_OVER, Step.ASK_THE_SCRIBES, Step.CHECK_AGAIN), Step.FIND_THE_OUTCOME),
        Rule((Step.FIND_THE_OUTCOME,), Step.REPORT),
    ]
)
