"""Work that follows a commit, and that a planned switch waits for."""

from siteswitch.runtime import clock
from siteswitch.runtime.tasks import Signal

_SEQUEL_S = 5.0
_LOOK_S = 0.1
SEQUELS_AT_WORK = "an application has not finished the work that follows a commit, such as Django's `on_commit`"


class Sequels:
    """Work that follows a commit, such as deleting a deleted row's file. A fence between the two would leave half of a
    save, so a switch first refuses the commits that have such work, and lets that of the others finish."""

    def __init__(self) -> None:
        self.closed = False
        self._until: dict[str, float] = {}
        self._changed = Signal()

    def begin(self, name: str) -> bool:
        if not self.closed:
            self.keep(name)
        return not self.closed

    def keep(self, name: str) -> None:
        self._forget()
        self._until[name] = clock.now() + _SEQUEL_S

    def end(self, name: str) -> None:
        self._until.pop(name, None)
        self._changed.notify()

    def _forget(self) -> None:
        self._until = {name: until for name, until in self._until.items() if until > clock.now()}

    async def wind_down(self, most_s: float) -> bool:
        """False if some are still at work after that long."""
        self.closed, deadline = True, clock.now() + most_s
        self._forget()
        while self._until and clock.now() < deadline:
            await self._changed.until(lambda: not self._until, min(_LOOK_S, deadline - clock.now()))
            self._forget()
        return not self._until
