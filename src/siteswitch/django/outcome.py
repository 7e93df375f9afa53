"""What has become of a request's writes so far. Its answer is decided from this, whoever caught which exception."""

import threading
from collections.abc import Callable
from dataclasses import dataclass, field

from siteswitch.guard import GuardError, OutcomeUnknown


@dataclass
class Outcome:
    committed: bool = False
    """Something has certainly taken effect."""
    unknown: OutcomeUnknown | None = None
    """Something may have. No later refusal changes that."""
    error: GuardError | None = None
    """The latest error of the guard."""
    failed_write: bool = False
    """A write has ended in one."""
    files: list[Callable[[], None]] = field(default_factory=list)
    """Each removes a file that was saved since the last commit, and that nobody else has found."""
    entries: list[Callable[[bool], None]] = field(default_factory=list)
    """Each takes an entry out of the cache. It is told whether the request was refused whole."""
    commits: int = 0
    undone: bool = False
    """The view's work is. A thread that it has started may not know."""
    thread: threading.Thread = field(default_factory=threading.current_thread)

    @property
    def took_effect(self) -> bool:
        return self.committed or self.unknown is not None

    def note_commit(self) -> None:
        self.committed = True
        self.commits += 1
        self.files.clear()

    def note(self, error: GuardError) -> None:
        self.error = error
        if isinstance(error, OutcomeUnknown):
            self.unknown = error
            self.files.clear()
