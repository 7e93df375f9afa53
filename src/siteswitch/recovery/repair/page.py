"""Repairs one page of findings. A finding ends only once its key is fit to serve at each site that answers."""

from collections.abc import Awaitable, Callable, Sequence
from functools import partial

from siteswitch.protocol.cases import LOST, Failover, Finding, newest_by_key
from siteswitch.protocol.findings import OPEN, Ending, end
from siteswitch.protocol.keys import Key
from siteswitch.protocol.messages.scribes import Distrust
from siteswitch.protocol.versions import Version
from siteswitch.recovery.repair.dangling import make_whole
from siteswitch.recovery.repair.means import Means
from siteswitch.recovery.repair.stranded import Replay, replay_write, settle_lost
from siteswitch.site import Site

Mend = Callable[[dict[Key, Version], bool], Awaitable[dict[Key, Ending]]]
"""Takes each key's finding's version, and whether to look at the other site too. Says what became of those that were
not whole."""


async def repair_keys(means: Means, findings: Sequence[Finding]) -> list[Finding]:
    """`repair_page`, for keys that are not rows of adopted tables."""
    return await repair_page(means, partial(replay_write, means), partial(make_whole, means), findings)


async def repair_page(means: Means, replay: Replay, mend: Mend, findings: Sequence[Finding]) -> list[Finding]:
    """The findings that have ended, in their new states."""
    ended = await settle_lost(means, [finding for finding in findings if finding.finding in LOST], replay)
    ended += [finding for finding in findings if finding.finding not in LOST]
    theirs = await _found_elsewhere(means.site, ended)
    remedies = await mend(newest_by_key(ended), bool(theirs))
    if not means.peer:
        ended = await _without_peer(means, ended, theirs)
    return [
        finding if finding.finding in LOST else end(finding, remedy)
        for finding in ended
        if (remedy := remedies.get(finding.key, Ending("restored"))) != OPEN
    ]


async def _found_elsewhere(site: Site, findings: list[Finding]) -> set[str]:
    """Their operations, but for failovers to this site, which found only what this site lacks."""
    theirs = set()
    for id_ in dict.fromkeys(finding.operation for finding in findings):
        operation = await site.stores.casebook.operation(id_)
        if not (operation and isinstance(operation.order, Failover) and operation.order.to == site.name):
            theirs.add(id_)
    return theirs


async def _without_peer(means: Means, findings: list[Finding], theirs: set[str]) -> list[Finding]:
    """A finding of the other site's is the only record of what that site lacks.

    So it stays open until that site can be checked, or else that site must check all its bodies if it returns.
    """
    site = means.site
    if not means.give_up and site.journal.state.sites[site.peer_name].standing != "abandoned":
        return [finding for finding in findings if finding.operation not in theirs]
    for store in site.stores.bodies if theirs else ():
        await site.journal.amend(Distrust(site.peer_name, store))
    return findings
