"""What has become of a request's writes so far. Its answer is decided from this, whoever caught which exception."""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass, field

from siteswitch.guard import GuardError, OutcomeUnknown, Unavailable

_view: ContextVar["Outcome | None"] = ContextVar("siteswitch view", default=None)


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
    _saving: int = 0
    _saved: threading.Condition = field(default_factory=threading.Condition)

    @contextmanager
    def in_view(self) -> Iterator[None]:
        """The tasks and threads that the view starts inherit this, and may outlive it."""
        reset = _view.set(self)
        try:
            yield
        finally:
            _view.reset(reset)

    def expect_not_undone(self, *, in_any_thread: bool = False) -> None:
        """Refuses what the view has left running. With `in_any_thread`, also the request's other threads."""
        elsewhere = in_any_thread and threading.current_thread() is not self.thread
        if self.undone and (elsewhere or _view.get() is self):
            raise Unavailable("The request that began this work has been undone.")

    @contextmanager
    def saving(self) -> Iterator[None]:
        """If the view is undone meanwhile, the file goes with its others, and so the save must not succeed."""
        with self._saved:
            self._saving += 1
        try:
            self.expect_not_undone()
            yield
            self.expect_not_undone()
        finally:
            with self._saved:
                self._saving -= 1
                self._saved.notify_all()

    def await_saves(self) -> None:
        with self._saved:
            self._saved.wait_for(lambda: not (self.undone and self._saving))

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
