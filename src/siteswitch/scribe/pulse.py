"""Notices that one of the writer's databases has gone backwards, even while its watermarks stand still.

They do stand still behind an open intent, which is just when the scribe must know whether a missing row proves a
refusal. So it keeps writing a rising number to each shard, and notes the last one in the journal's state.
"""

import logging
import math

from msgspec.structs import replace

from siteswitch.scribe.term import Term
from siteswitch.site import Site

log = logging.getLogger(__name__)
PULSE_S = 0.1
_CLEARED_S = 5.0


async def take_pulse(site: Site, term: Term, shard: int) -> None:
    """If the shard may have lost a commit since the last time, the site's rows are distrusted when this returns."""
    last = term.state.pulses.get(shard, 0)
    beat = max(term.last.version, last + 1)  # A scribe that is cut off makes no entries, but admitted writes commit.
    if not last and (distrusted := term.state.sites[site.name].required.get("rows")):
        # Beginning again wipes out the evidence, and lets the shard answer guards that have not heard.
        await term.make_safe(distrusted, math.inf)
        await site.journal.await_cleared(distrusted, term.state.voters, _CLEARED_S)
    intact = await site.stores.rows[shard].pulse(last, beat)
    if not intact:
        log.warning("shard %d has gone backwards, or a replica that is not synchronous has taken over", shard + 1)
        term.distrust(site.name, "rows")
    # The next heartbeat carries it.
    term.state = replace(term.state, pulses=term.state.pulses | {shard: beat if intact else 0})
