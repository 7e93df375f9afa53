"""Reaching the auditor that works for a cell."""

from siteswitch.network.calls import Failed, Unreachable
from siteswitch.protocol.messages import Call, Reply
from siteswitch.site import Site


async def ask_auditor(site: Site, place: str, cell: int, call: Call[Reply], timeout_s: float) -> Reply:
    """Any auditor may answer. All callers try them in one order, so that a cell's calls meet at the same one."""
    auditors = list(site.config.places[place].auditors)
    turn = cell % len(auditors)
    *first, last = auditors[turn:] + auditors[:turn]
    for auditor in first:
        try:
            return await site.network.call(auditor, call, timeout_s)
        except Failed:
            raise  # It tried, and the next would only meet the same stores.
        except Unreachable:
            continue
    return await site.network.call(last, call, timeout_s)
