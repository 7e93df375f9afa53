"""The end of a switch that has opened writes before every body was in its store. See `protocol/owed.py`."""

import asyncio

from siteswitch.protocol.operations import Operation
from siteswitch.runtime.tasks import Tasks
from siteswitch.scribe.drain import SiteDrain
from siteswitch.site import Site


async def await_bodies(site: Site, switch: Operation, patience_s: float) -> str:
    """Why this site, which has taken over, is not known to hold every body of the old one's, if it is not.

    It begins again from the watermarks, so it needs nothing of the scribe or the controller that opened the writes.
    """
    if not switch.may_owe:
        return ""
    journal, tasks = site.journal, Tasks()
    drain = SiteDrain(site, f"{switch.id} bodies", tasks, "bodies")
    try:
        reaching = tasks.spawn(drain.reach(journal.state.sites[site.peer_name].wrote_until, patience_s))
        overtaken = tasks.spawn(journal.changed.until(lambda: _is_overtaken(site, switch), 2 * patience_s))
        await asyncio.wait([reaching, overtaken], return_when=asyncio.FIRST_COMPLETED)
        if _is_overtaken(site, switch) or await reaching:
            return ""
    finally:
        tasks.cancel()
    return f"{site.name} took over, but its {drain.laggards or 'stores'} did not catch up within {patience_s:.0f} s."


def _is_overtaken(site: Site, switch: Operation) -> bool:
    """A later move answers for the bodies then."""
    state = site.journal.state_if_known()
    return state is not None and state.operation != switch.id
