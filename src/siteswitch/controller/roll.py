"""The guards of a controller's own site. They listen on no port, so each checks in, and a roll call is the reply."""

from dataclasses import dataclass

from msgspec.structs import replace

from siteswitch.guard.health import CHECK_IN_S
from siteswitch.protocol import readiness
from siteswitch.protocol.levels import LEVEL
from siteswitch.protocol.messages.readiness import ALL_HEARD_S, CheckIn, Process
from siteswitch.protocol.ways_in import WaysIn, joined
from siteswitch.runtime import clock
from siteswitch.runtime.tasks import Signal
from siteswitch.stores.base import Rows

_SILENT_S = 3 * CHECK_IN_S
_ROLL_CALL_S = 1.5
_FIRST_HEARD_S = 0.75 * CHECK_IN_S
"""For a controller that had no guards when it last ran. No call to it hangs, and a refused one is soon repeated."""
_OLDER_S = 30.0
"""For so long, a guard of an earlier release that has fallen silent may only be frozen."""


@dataclass
class _Entry:
    process: Process
    answered: int
    heard_at: float
    trying: bool
    is_new: bool
    """It has connected since the last roll call, and so tried nothing for it."""

    @property
    def needs_another_call(self) -> bool:
        return self.is_new or (bool(self.process.problems) and not self.trying)


def _unchecked(guard: Process) -> Process:
    slow = readiness.unchecked(f"{guard.place} guards", "the stores are slow to answer")
    return replace(guard, problems=[*guard.problems, slow])


class Roll:
    def __init__(self, rows: Rows, controller: str) -> None:
        self._rows, self._bookmark = rows, f"a guard of {controller}"
        self._stored: str | None = None
        self._inherited: list[str] | None = []
        """A guard that was running when this controller last ran. None once any has checked in."""
        self._started_at, self._all_heard_s = clock.now(), ALL_HEARD_S
        self._older: dict[str, _Entry] = {}
        self._entries: dict[str, _Entry] = {}
        self._roll_call = self._everyone_called = 0
        self._called_again: dict[str, int] = {}
        self._check = ""
        self._called, self._answered = Signal(), Signal()

    async def remember(self) -> None:
        """Keeps one guard's name in the database, or a restart would hide that they have all died."""
        if self._stored is None:
            self._stored = (await self._rows.bookmarks()).get(self._bookmark, "")
            self._all_heard_s = ALL_HEARD_S if self._stored else _FIRST_HEARD_S
            self._inherited = [self._stored] if self._stored and self._inherited is not None else None
        name = next(iter(self._entries or self._inherited or ()), "")
        if name != self._stored and self._stored not in self._entries:
            await self._rows.set_bookmark(self._bookmark, name)
            self._stored = name

    async def check_in(self, call: CheckIn) -> int:
        """Returns the number of the latest roll call that was for this guard."""
        name, now, self._inherited = call.guard.name, clock.now(), None
        if name not in self._entries:  # Those that fell silent matter only while nobody has taken their place.
            self._entries = {n: entry for n, entry in self._entries.items() if now - entry.heard_at < _SILENT_S}
        is_new = call.answered < 0 or name not in self._entries or self._entries[name].is_new
        self._entries[name] = _Entry(call.guard, call.answered, now, call.trying, is_new)
        if call.guard.level < LEVEL:
            self._older[name] = self._entries[name]
        if call.leaving:
            self._older.pop(name, None)
            self._entries = {n: e for n, e in self._entries.items() if n != name and now - e.heard_at < _SILENT_S}
        self._answered.notify()
        await self._called.until(lambda: call.leaving or call.trying or call.answered != self._due(name), CHECK_IN_S)
        return self._due(name)

    def _due(self, guard: str) -> int:
        return self._called_again.get(guard, self._everyone_called)

    def _call(self, check: str) -> None:
        """A check's later tries call only the guards that have yet to pass, or all would have to be well at once."""
        self._roll_call += 1
        if check and check == self._check:
            failed = (name for name, entry in self._entries.items() if entry.needs_another_call)
            self._called_again |= dict.fromkeys(failed, self._roll_call)
        else:
            self._everyone_called, self._called_again, self._check = self._roll_call, {}, check
        for entry in self._entries.values():
            entry.is_new = False
        self._called.notify()

    def has_heard_all(self, uptime_s: float = 0) -> bool:
        return clock.now() - self._started_at >= max(self._all_heard_s, uptime_s)

    def silent_older(self) -> list[Process]:
        self._older = {name: one for name, one in self._older.items() if clock.now() - one.heard_at < _OLDER_S}
        silent = (one.process for one in self._older.values() if clock.now() - one.heard_at >= _SILENT_S)
        return [replace(guard, name=f"{guard.name} (silent for under {_OLDER_S:g} s)") for guard in silent]

    def ways_in(self, *, answered: bool) -> WaysIn:
        heard = (entry for entry in self._entries.values() if clock.now() - entry.heard_at < _SILENT_S)
        guards = [entry.process for entry in heard if not answered or entry.answered >= self._due(entry.process.name)]
        ways = joined(guard.ways_in for guard in guards)
        return replace(ways, has_guards=bool(guards), is_partial=not self.has_heard_all())

    async def guards(self, *, roll_call: bool, patience_s: float, check: str = "") -> tuple[list[Process], list[str]]:
        """Those that are running, and the names of those that have fallen silent."""

        def heard() -> list[_Entry]:
            return [entry for entry in self._entries.values() if clock.now() - entry.heard_at < _SILENT_S]

        def has_answered(entry: _Entry) -> bool:
            return not roll_call or entry.answered >= again.get(entry.process.name, number)

        if roll_call:
            self._call(check)
        number, again = self._everyone_called, dict(self._called_again)
        await self._answered.until(lambda: all(map(has_answered, heard())), _ROLL_CALL_S)
        if patience_s:
            await self._answered.until(lambda: not any(entry.trying for entry in heard()), patience_s)
        running = {
            entry.process.name: _unchecked(entry.process) if patience_s and entry.trying else entry.process
            for entry in heard()
            if has_answered(entry)
        }
        inherited = self._inherited if self._inherited and clock.now() - self._started_at > _SILENT_S else []
        return list(running.values()), inherited + [name for name in self._entries if name not in running]
