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
    A store that is only slow has as long as the first drain had. One that gains nothing has `patience_s`.
    """
    if not (switch.may_owe and isinstance(switch.order, Switch)):
        return ""
    began = gained_at = clock.now()
    most, tasks, final = 0, Tasks(), site.journal.state.sites[site.peer_name].wrote_until
    drain = SiteDrain(site, f"{switch.id} bodies", tasks, "bodies")
    try:
        while not (_is_overtaken(site, switch) or await drain.reach(final, _LOOK_S)):
            if drain.verified.keys > most and clock.now() - began < switch.order.drain_timeout_s:
                most, gained_at = drain.verified.keys, clock.now()
            if clock.now() - gained_at > patience_s:
                late = f"{drain.laggards or 'stores'} did not catch up within {clock.now() - began:.0f} s"
                return f"{site.name} took over, but its {late}."
    finally:
        tasks.cancel()
    log.info("found the last bodies in %.3f s; %s", clock.now() - began, drain.describe())
    return ""


def _is_overtaken(site: Site, switch: Operation) -> bool:
    """A later move answers for the bodies then."""
    state = site.journal.state_if_known()
    return state is not None and state.operation != switch.id
