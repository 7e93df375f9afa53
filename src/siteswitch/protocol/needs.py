"""What each operation needs to know before it goes ahead, from whom, and how fresh.

`readiness.py` judges a site by itself: its nodes, stores, schemas and buckets. The table here adds what only the writer
can show to be needed. Evidence that is missing counts as a need that is not met. `operations/evidence.py` gathers it.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Literal

from siteswitch.protocol import ways_in
from siteswitch.protocol.cases import Problem
from siteswitch.protocol.ways_in import WaysIn

Purpose = Literal["switch", "arm", "fire", "failover"]
"""A rehearsal needs what a switch does, and `fire` is an armed failover."""
Source = Literal["roll call", "last word", "arming"]
"""Every guard and runner is asked now; a controller says what it last heard; or the arming's record says."""


@dataclass(frozen=True)
class Needs:
    writer: Source
    """How it learns what the writer runs."""
    standby: Source
    logins: bool
    """A login at the standby proves a password for an hour, and an arming lasts longer."""
    refuses: bool
    """Otherwise it only warns."""


NEEDS: dict[Purpose, Needs] = {
    "switch": Needs(writer="roll call", standby="roll call", logins=True, refuses=True),
    "arm": Needs(writer="roll call", standby="roll call", logins=True, refuses=True),
    "fire": Needs(writer="arming", standby="roll call", logins=False, refuses=True),  # The writer is lost.
    "failover": Needs(writer="last word", standby="last word", logins=False, refuses=False),
}


def unmet(purpose: Purpose, site: str, own: WaysIn | None, writer: str, theirs: WaysIn | None) -> Iterator[Problem]:
    """None is a site of which nothing could be learned."""
    needs = NEEDS[purpose]
    for name, known in ((writer, theirs), (site, own)):
        if known is None and needs.refuses:
            why = (
                "the arming's record is gone"
                if name == writer and needs.writer == "arming"
                else "no controller can say"
            )
            problem = f"It is not known which guards, jobs and roles {name} has, since {why}."
            yield Problem(f"{name} guards", problem, f"Start a controller at {name}.", "blocker")
    if own is not None and theirs is not None:
        yield from ways_in.unserved(site, own, writer, theirs)
        yield from ways_in.unproven(site, own, writer, theirs) if needs.logins else ()


def recorded(own: WaysIn, theirs: WaysIn) -> WaysIn:
    """What an arming keeps: whatever both sites run. A program that uses the library may run at the writer alone."""
    has_guards = own.has_guards and theirs.has_guards
    return WaysIn(own.fronts & theirs.fronts, jobs=own.jobs & theirs.jobs, has_guards=has_guards)
