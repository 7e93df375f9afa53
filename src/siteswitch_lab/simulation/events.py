"""What a run leaves behind: counts of the paths it reached, what went wrong, and on request a line for each event."""

import logging
import traceback
from collections import Counter
from collections.abc import Callable
from typing import Any

from siteswitch.journal.client import Collected
from siteswitch.runtime.faults import FAULTS
from siteswitch_lab.simulation.loop import VirtualLoop


class Events(logging.Handler):
    def __init__(self, loop: VirtualLoop, verbosity: int) -> None:
        super().__init__()
        self._loop = loop
        self.verbosity = verbosity
        """1 prints faults, operations, requests and the harness's log. 2 adds every call."""
        self.reached: Counter[str] = Counter()
        self.offences: list[tuple[str, str]] = []
        self.tripwires: dict[str, Callable[[], None]] = {}
        """Each fires once, in the process that next makes the call of that name."""
        loop.on_error = self._note_error

    def say(self, text: str) -> None:
        if self.verbosity:
            print(f"{self._loop.now:9.4f} {self._loop.current.name:18} {text}")

    def reach(self, path: str, detail: str = "") -> None:
        self.reached[path] += 1
        self.say(f"{path} {detail}")

    def offend(self, promise: str, why: str) -> None:
        self.offences.append((promise, f"at {self._loop.now:.3f} s: {why}"))
        self.say(f"BROKEN {promise}: {why}")

    def trip(self, call: str) -> None:
        if self.tripwires and call in self.tripwires:
            self.tripwires.pop(call)()

    def crashed(self, error: BaseException) -> None:
        """Faults are expected anywhere. Any other exception that reaches the top of a task is a bug."""
        if not isinstance(error, (*FAULTS, Collected)):
            frames = traceback.extract_tb(error.__traceback__)[-1:]
            where = "".join(f" in {frame.name}, {frame.filename.rpartition('/')[2]}:{frame.lineno}" for frame in frames)
            self.offend("no_crash", f"{error!r}{where}")
            self.say("".join(traceback.format_exception(error)))

    def emit(self, record: logging.LogRecord) -> None:
        if record.exc_info and record.exc_info[1]:
            self.crashed(record.exc_info[1])
        self.reached[f"log: {record.msg}"] += 1
        self.say(record.getMessage())

    def _note_error(self, context: dict[str, Any]) -> None:
        self.crashed(context.get("exception") or RuntimeError(context["message"]))
