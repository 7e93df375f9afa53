"""When a deployment may rest. Resting only makes loops rarer, so no promise depends on these rules, but speed does.

The scribe decides, and tells the keepers with each entry. They tell everyone else, whose calls they hold meanwhile. So
the first intent ends the rest at every process as it reaches the keepers. So does the scribe's silence, and any process
that finds work or a fault by itself tells the keepers. Heartbeats, leases, the watermarks and the watch for rollbacks
go on as before.
"""

from collections.abc import Iterable
from typing import Any

from siteswitch.protocol.journal import Entry, State, whole_through
from siteswitch.protocol.messages import Call
from siteswitch.protocol.messages.auditors import CountListers, Ping, Troubles
from siteswitch.protocol.messages.controllers import Changes, JobCheckIn
from siteswitch.protocol.messages.keepers import Renew
from siteswitch.protocol.messages.readiness import AskWaysIn, CheckIn, DescribeTables, Guards, Probe
from siteswitch.protocol.messages.scribes import Intend, Lead, Marks
from siteswitch.protocol.messages.transfers import WhatIsLeft
from siteswitch.protocol.versions import Version

UNHEARD_S = 0.2
"""A keeper that has had no heartbeat for so long lets nobody rest."""
_UNREPORTED_MS = 1_500
_UNHELD, _UNVERIFIED = 6, 40
"""In versions, of which heartbeats take ten a second."""
_ROUTINE = (
    *(Ping, Troubles, WhatIsLeft, CountListers, Renew, Lead, Marks),
    *(CheckIn, JobCheckIn, Changes, DescribeTables),
)


def is_routine(call: Call[Any]) -> bool:
    """Whether it goes on at rest too. Any other call ends the rest."""
    match call:
        case Probe(_, depth):
            return depth == "routine"
        case Guards(roll_call) | AskWaysIn(_, roll_call):
            return not roll_call
        case Intend(intents):
            return not intents
    return isinstance(call, _ROUTINE)


def is_all_well(state: State, last: Entry, eventful: Version, safe: Version, held: Iterable[Version]) -> bool:
    """Every keeper follows, and both sites have verified the last entry that was `eventful`, and go on verifying."""
    if state.is_recovering or state.voids or state.hold or state.seats.guest or min(held) < safe - _UNHELD:
        return False
    return all(
        site.standing == "member"
        and last.elapsed_ms - site.reported_ms < _UNREPORTED_MS
        and whole_through(site.marks) >= max(eventful, last.version - _UNVERIFIED)
        for site in state.sites.values()
    )
