"""The end of a switch that has opened writes before every body was in its store. See `protocol/owed.py`."""

import logging

from siteswitch.protocol.operations import Operation, Switch
from siteswitch.runtime import clock
from siteswitch.runtime.tasks import Tasks
from siteswitch.scribe.drain import SiteDrain
from siteswitch.site import Site

log = logging.getLogger(__name__)
_LOOK_S = 0.25


async def await_bodies(site: Site, switch: Operation, patience_s: float) -> str:
    """Why this site, which has taken over, is not known to hold every body of the old one's, if it is not.

    It begins again from the watermarks, so it needs nothing of the scribe or the controller that opened the writes.
    A cell that is only slow has as long as the first drain had. One that gains nothing has `patience_s`, whatever the
    others gain. A later switch proves nothing of this site's stores, so the drain goes on. A failover ends it unproved.
    """
    if not (switch.may_owe and isinstance(switch.order, Switch)):
        return ""
    began, tasks, state = clock.now(), Tasks(), site.journal.state
    final = state.sites[site.peer_name].wrote_until if state.operation == switch.id else state.opened
    most = {cell.index: 0 for cell in site.stores.cells}
    gained_at = dict.fromkeys(most, began)
    drain = SiteDrain(site, f"{switch.id} bodies", tasks, "bodies")
    try:
        while not (site.journal.state_if_known() or state).failover:
            if await drain.reach(final, _LOOK_S):
                log.info("found the last bodies in %.3f s; %s", clock.now() - began, drain.describe())
                return ""
            now, unfinished = clock.now(), drain.unfinished_cells
            for cell in most if now - began < switch.order.drain_timeout_s else ():
                if cell not in unfinished or unfinished[cell] > most[cell]:
                    most[cell], gained_at[cell] = unfinished.get(cell, 0), now
            if any(now - gained_at[cell] > patience_s for cell in unfinished):
                late = f"{drain.laggards or 'stores'} did not catch up within {now - began:.0f} s"
                return f"{site.name} took over, but its {late}."
    finally:
        tasks.cancel()
    return f"{site.name} took over, but had yet to find the last bodies in its stores."
