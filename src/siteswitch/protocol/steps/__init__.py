"""The order of an operation's steps, as a table. A controller takes a step, observes, and asks the table for the next.

Any step may end its operation early. These steps are finer than those that an operation's record shows to operators.
"""

from collections.abc import Callable
from dataclasses import dataclass
from enum import Enum
from typing import Generic, TypeVar

from siteswitch.protocol.operations import Operation

Step = TypeVar("Step", bound=Enum)
Seen = TypeVar("Seen")


@dataclass(frozen=True)
class Rule(Generic[Step, Seen]):
    after: tuple[Step | None, ...]
    """None is the moment at which a controller is given the operation, or takes it over."""
    then: Step
    when: Callable[[Operation, Seen], object] = lambda _record, _seen: True


@dataclass(frozen=True)
class Table(Generic[Step, Seen]):
    rules: list[Rule[Step, Seen]]
    """The first that fits decides. A step that no rule follows always ends the operation."""

    def next_step(self, last: Step | None, record: Operation, seen: Seen) -> Step:
        return next(rule.then for rule in self.rules if last in rule.after and rule.when(record, seen))
