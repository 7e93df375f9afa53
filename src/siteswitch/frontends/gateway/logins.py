"""Which roles have logged in through this gateway."""

from siteswitch.protocol.ways_in import IN_USE_S, PROVEN_S, WaysIn
from siteswitch.runtime import clock


class Logins:
    def __init__(self) -> None:
        self._logged_in: dict[str, float] = {}
        self._connected: dict[str, float] = {}
        """By role, when it last did and when it last was."""

    def note(self, role: str, logged_in_at: float) -> None:
        """Of a session that is open, or has just ended."""
        self._logged_in[role] = max(logged_in_at, self._logged_in.get(role, logged_in_at))
        self._connected[role] = clock.now()

    def ways_in(self) -> WaysIn:
        now = clock.now()
        self._logged_in = {role: at for role, at in self._logged_in.items() if now - at < PROVEN_S}
        self._connected = {role: at for role, at in self._connected.items() if now - at < IN_USE_S}
        return WaysIn(in_use=frozenset(self._connected), proven=frozenset(self._logged_in))
