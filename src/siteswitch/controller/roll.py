"""The guards of a controller's own site. They listen on no port, so each checks in, and a roll call is the reply."""

from dataclasses import dataclass

from siteswitch.guard.health import CHECK_IN_S
from siteswitch.protocol.messages.readiness import CheckIn, Process
from siteswitch.runtime import clock
from siteswitch.runtime.tasks import Signal

_SILENT_S = 3 * CHECK_IN_S
_ROLL_CALL_S = 1.5


@dataclass
class _Entry:
    process: Process
    answered: int
    heard_at: float


class Roll:
    def __init__(self) -> None:
        self._entries: dict[str, _Entry] = {}
        self._roll_call = 0
        self._called, self._answered = Signal(), Signal()

    async def check_in(self, call: CheckIn) -> int:
        """Returns the number of the latest roll call."""
        name, now = call.guard.name, clock.now()
        if name not in self._entries:  # Those that fell silent matter only while nobody has taken their place.
            self._entries = {n: entry for n, entry in self._entries.items() if now - entry.heard_at < _SILENT_S}
        self._entries[name] = _Entry(call.guard, call.answered, now)
        if call.leaving:
            self._entries = {n: e for n, e in self._entries.items() if n != name and now - e.heard_at < _SILENT_S}
        self._answered.notify()
        await self._called.until(lambda: call.leaving or call.answered != self._roll_call, CHECK_IN_S)
        return self._roll_call

    async def guards(self, *, roll_call: bool) -> tuple[list[Process], list[str]]:
        """Those that are running, and the names of those that have fallen silent."""

        def heard() -> list[_Entry]:
            return [entry for entry in self._entries.values() if clock.now() - entry.heard_at < _SILENT_S]

        number = -1
        if roll_call:
            number = self._roll_call = self._roll_call + 1
            self._called.notify()
            await self._answered.until(lambda: all(entry.answered >= number for entry in heard()), _ROLL_CALL_S)
        running = {entry.process.name: entry.process for entry in heard() if entry.answered >= number}
        return list(running.values()), [name for name in self._entries if name not in running]
