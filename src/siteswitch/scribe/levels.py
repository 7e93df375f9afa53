"""The scribe's part in `upgrade --finish`. `protocol/levels.py` has the rules."""

from msgspec.structs import replace

from siteswitch.protocol.levels import LEVEL
from siteswitch.protocol.versions import Version
from siteswitch.scribe.term import Term
from siteswitch.site import Site

_WAIT_S = 2.0


async def raise_level(site: Site, term: Term, level: int) -> Version:
    """0 if this release cannot. A call that is cut short is made again, and then repeats what it must."""
    if level > LEVEL:
        return 0
    least, arming = max(term.state.least_level, level), term.state.arming.ended_by("upgrade")
    shut_at = term.reseat(lambda state, _: replace(state, least_level=least, arming=arming))
    await term.make_safe(shut_at, _WAIT_S)
    # From here on no older scribe finds a quorum, and no older reader holds a lease without having heard of this.
    await site.journal.await_cleared(shut_at, term.state.voters, _WAIT_S)
    await term.make_safe(raised_at := term.amend(urgent=True, level=max(term.state.level, level)), _WAIT_S)
    return raised_at
