"""The guards of a controller's own site. They listen on no port, so each checks in, and a roll call is the reply."""

from dataclasses import dataclass

from msgspec.structs import replace

from siteswitch.guard.health import CHECK_IN_S
from siteswitch.protocol import readiness
from siteswitch.protocol.messages.readiness import CheckIn, Process
from siteswitch.protocol.ways_in import WaysIn, joined
from siteswitch.runtime import clock
from siteswitch.runtime.tasks import Signal
from siteswitch.stores.base import Rows

_SILENT_S = 3 * CHECK_IN_S
_ROLL_CALL_S = 1.5


@dataclass
class _Entry:
    process: Process
    answered: int
    heard_at: float
    trying: bool


def _unchecked(guard: Process) -> Process:
    slow = readiness.unchecked(f"{guard.place} guards", "the stores are slow to answer")
    return replace(guard, problems=[*guard.problems, slow])


class Roll:
    def __init__(self, rows: Rows, controller: str) -> None:
        self._rows, self._bookmark = rows, f"a guard of {controller}"
        self._stored: str | None = None
        self._inherited: list[str] | None = []
        """A guard that was running when this controller last ran. None once any has checked in."""
        self._started_at = clock.now()
        self._entries: dict[str, _Entry] = {}
        self._roll_call = 0
        self._called, self._answered = Signal(), Signal()

    async def remember(self) -> None:
        """Keeps one guard's name in the database, or a restart would hide that they have all died."""
        if self._stored is None:
            self._stored = (await self._rows.bookmarks()).get(self._bookmark, "")
            self._inherited = [self._stored] if self._stored and self._inherited is not None else None
        name = next(iter(self._entries or self._inherited or ()), "")
        if name != self._stored and self._stored not in self._entries:
            await self._rows.set_bookmark(self._bookmark, name)
            self._stored = name

    async def check_in(self, call: CheckIn) -> int:
        """Returns the number of the latest roll call."""
        name, now, self._inherited = call.guard.name, clock.now(), None
        if name not in self._entries:  # Those that fell silent matter only while nobody has taken their place.
            self._entries = {n: entry for n, entry in self._entries.items() if now - entry.heard_at < _SILENT_S}
        self._entries[name] = _Entry(call.guard, call.answered, now, call.trying)
        if call.leaving:
            self._entries = {n: e for n, e in self._entries.items() if n != name and now - e.heard_at < _SILENT_S}
        self._answered.notify()
        await self._called.until(lambda: call.leaving or call.trying or call.answered != self._roll_call, CHECK_IN_S)
        return self._roll_call

    def ways_in(self, *, answered: bool) -> WaysIn:
        heard = (entry for entry in self._entries.values() if clock.now() - entry.heard_at < _SILENT_S)
        return joined(entry.process.ways_in for entry in heard if not answered or entry.answered >= self._roll_call)

    async def guards(self, *, roll_call: bool, patience_s: float) -> tuple[list[Process], list[str]]:
        """Those that are running, and the names of those that have fallen silent."""

        def heard() -> list[_Entry]:
            return [entry for entry in self._entries.values() if clock.now() - entry.heard_at < _SILENT_S]

        number = -1
        if roll_call:
            number = self._roll_call = self._roll_call + 1
            self._called.notify()
            await self._answered.until(lambda: all(entry.answered >= number for entry in heard()), _ROLL_CALL_S)
        if patience_s:
            await self._answered.until(lambda: not any(entry.trying for entry in heard()), patience_s)
        running = {
            entry.process.name: _unchecked(entry.process) if patience_s and entry.trying else entry.process
            for entry in heard()
            if entry.answered >= number
        }
        inherited = self._inherited if self._inherited and clock.now() - self._started_at > _SILENT_S else []
        return list(running.values()), inherited + [name for name in self._entries if name not in running]
