"""How an application reaches a site. The harness's own trials say nothing of that, so a switch compares the sites'."""

from collections.abc import Iterable, Iterator

from msgspec import Struct

from siteswitch.protocol.cases import Problem

IN_USE_S, PROVEN_S = 300.0, 3600.0
"""For so long after a role has logged in, the other site must admit it, and this site counts as admitting it."""


class WaysIn(Struct, frozen=True):
    """Of one guard, or of all at a site."""

    fronts: frozenset[str] = frozenset()
    """Such as `SQL gateway`."""
    in_use: frozenset[str] = frozenset()
    """The roles that have a session through a gateway, or have just had one."""
    proven: frozenset[str] = frozenset()
    """Those that have lately logged in through one. The harness has no password of theirs to try."""


def joined(ways: Iterable[WaysIn]) -> WaysIn:
    whole = WaysIn()
    for one in set(ways):
        whole = WaysIn(whole.fronts | one.fronts, whole.in_use | one.in_use, whole.proven | one.proven)
    return whole


def untried(site: str, own: WaysIn, writer: str, theirs: WaysIn) -> Iterator[Problem]:
    for front in sorted(theirs.fronts - own.fronts):
        fix = "Start it, and have the load balancer probe it."
        yield Problem(f"{site} guards", f"No {front} is running, though {writer} has one.", fix, "blocker")
    for role in sorted(theirs.in_use - own.proven):
        why = f"The role {role} uses {writer}'s gateway, and has not logged in through {site}'s in the last hour."
        yield Problem(f"{site} guards", why, "Log in there once as the application would, as with psql.", "blocker")
