"""The one action that would help most, given a status. Each problem also has a fix of its own."""

from siteswitch.protocol.cases import Advice, Status
from siteswitch.protocol.journal import DURABLE

_CAUGHT_UP_S = 3.0


def advise(status: Status, *, given_up: bool = False) -> Advice | None:
    """`given_up` says that the site which does not write was given up on."""
    if not status.writer or status.operation:
        return None
    writer = status.sites[status.writer]
    [(name, other)] = [(name, site) for name, site in status.sites.items() if name != status.writer]
    if status.writes in ("down", "partial"):
        if other.state != "standby" or not (other.ready or writer.state == "unreachable"):
            return None
        lags = (other.stores[store].behind_seconds for store in DURABLE)
        can_fence = writer.state == "writer" and not writer.failing_databases
        if can_fence and all(lag is not None and lag < _CAUGHT_UP_S for lag in lags):
            why = f"Writes fail at {status.writer}, and {name} is ready. A switch loses nothing."
            return Advice("switch", name, f"switch --to {name}", why)
        why = (
            f"Writes fail at {status.writer}, and it may be unable to hand over. "
            f"Unless that is soon mended, a failover reopens them at {name}, and strands whatever has not been copied."
        )
        return Advice("failover", name, f"failover --to {name}", why)
    if other.state in ("fenced", "rejoining"):
        why = f"{name} answers again. A rejoin recovers the writes that only it has, and makes it the standby."
        if given_up:
            why = f"{name} answers again. A rejoin makes it the standby. What was given up stays lost."
        return Advice("rejoin", name, f"rejoin --site {name}", why)
    if status.open_findings and other.state == "standby" and status.writes == "up":
        return Advice("reconcile", None, "reconcile", "Findings are open, and both sites can be asked for their data.")
    return None
