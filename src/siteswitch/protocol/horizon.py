"""How far anything may be erased: parcels, transactions' values, the journal, old revisions and stray bodies.

A watermark means "accounted for". It passes a write that has only a finding, and it stands while its store is down.
So nothing is erased on the word of watermarks from a failover or a give-up until that recovery has ended, since the
keepers may then hold the only copy. model/erasing.pml checks this.
"""

from typing import NamedTuple

from msgspec.structs import replace

from siteswitch.protocol import quorum
from siteswitch.protocol.journal import SiteState, State
from siteswitch.protocol.versions import Version

_RECORDED_FROM_LEVEL = 2


class Horizon(NamedTuple):
    """The versions up to which each thing may go."""

    parcels: Version = 0
    values: Version = 0
    journal: Version = 0
    """A guest and `retention.journal_records` may keep more."""
    revisions: Version = 0
    """Those that have been replaced, and their bodies."""


def horizon(state: State, start: Version) -> Horizon:
    """`start` is where the journal begins. A site that was given up on can still take over for as long as the journal
    reaches back to its marks. So can a guest once it shares a seat, and no parcel waits for it before that."""
    if is_retaining(state):
        return Horizon()
    members, guests = list(state.sites.values()), [guest.site] if (guest := state.filling) else []
    seated = members + guests if quorum.is_shared(state.voters) else members
    verified = state.verified_everywhere()
    # The writes that such a site lacks are then undone here, and each must uncover the revision that it replaced.
    returning = (site.verified for site in members if site.accounted_for >= start)
    # A guest copies rows as they were at its mark. The journal's start bounds what that keeps.
    copying = (max(site.verified, start) for site in guests)
    return Horizon(
        parcels=max(start, min(state.settled, *(site.verified for site in seated))),
        values=max(start, min(state.settled, *map(_rows_verified, members + guests))),
        journal=min(state.settled, verified),
        revisions=min([verified, *returning, *copying]),
    )


def _rows_verified(site: SiteState) -> Version:
    return 0 if site.has_stale_marks else min(site.marks.get("rows", 0), site.marks.get("tombstones", 0))


def is_retaining(state: State) -> bool:
    """A give-up also lasts until each of the writer's stores has answered since, and been found whole."""
    writer = state.sites[state.writer]
    return bool(state.retained_at or state.failover) or any(
        site.standing != "member" and (site.standing != "abandoned" or writer.verified < site.given_up_at)
        for site in state.sites.values()
    )


def retaining(state: State, at: Version) -> State:
    """For the entry that begins a recovery."""
    return replace(state, retained_at=at) if state.level >= _RECORDED_FROM_LEVEL else state
