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
    jobs: frozenset[str] = frozenset()
    """The programs that have a `run` there."""
    has_guards: bool = False
    is_partial: bool = False
    """The controller that says so has only just started."""


def joined(ways: Iterable[WaysIn]) -> WaysIn:
    whole = WaysIn()
    for one in set(ways):
        whole = WaysIn(whole.fronts | one.fronts, whole.in_use | one.in_use, whole.proven | one.proven)
    return whole


def unserved(site: str, own: WaysIn, writer: str, theirs: WaysIn) -> Iterator[Problem]:
    for front in sorted(theirs.fronts - own.fronts):
        fix = "Start it, and have the load balancer probe it."
        yield Problem(f"{site} guards", f"No {front} is running, though {writer} has one.", fix, "blocker")
    yield from missing_jobs(site, own.jobs, writer, theirs.jobs)


def missing_jobs(site: str, own: frozenset[str], writer: str, theirs: frozenset[str]) -> Iterator[Problem]:
    for program in sorted(theirs - own):
        why = f"{writer} runs the job {program}, and none would take over at {site}."
        yield Problem(f"{site} jobs", why, f"Start it there with `run --site {site}`.", "blocker")


def unproven(site: str, own: WaysIn, writer: str, theirs: WaysIn) -> Iterator[Problem]:
    for role in sorted(theirs.in_use - own.proven):
        why = f"The role {role} uses {writer}'s gateway, and has not logged in through {site}'s in the last hour."
        yield Problem(f"{site} guards", why, "Log in there once as the application would, as with psql.", "blocker")
