"""Repairs one page of findings. A finding ends only once its key is fit to serve at each site that answers."""

from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from siteswitch.protocol.cases import Finding
from siteswitch.protocol.findings import OPEN, Ending, end
from siteswitch.protocol.lost_writes import REPLACED, left_at
from siteswitch.protocol.messages.scribes import Distrust
from siteswitch.protocol.operations import Failover
from siteswitch.recovery.losses.accounts import expect_whole
from siteswitch.recovery.repair.dangling import Mended, make_whole, put_back_beneath
from siteswitch.recovery.repair.listing import Listing, with_whole_links
from siteswitch.recovery.repair.means import Means
from siteswitch.recovery.repair.removals import remove_given_up
from siteswitch.recovery.repair.stranded import Replay, replay_write, settle_lost
from siteswitch.site import Site
from siteswitch.site.snapshot import Snapshot

_RESTORED = Ending("restored")
_BULK_FROM = 20

Mend = Callable[[Sequence[Finding], bool], Awaitable[Mended]]
"""Takes the findings, and whether to look at the other site too."""


@dataclass
class Repaired:
    ended: list[Finding] = field(default_factory=list)
    """In their new states."""
    listing: list[Listing] = field(default_factory=list)


async def repair_keys(means: Means, findings: Sequence[Finding]) -> list[Finding]:
    """The findings that have ended, in their new states. It waits for no key that a row lists."""
    repaired = await restore_keys(means, findings)
    return repaired.ended + await with_whole_links(means.site.stores, repaired.listing)


async def restore_keys(means: Means, findings: Sequence[Finding]) -> Repaired:
    """`repair_page`, for keys that are not rows of adopted tables."""
    replay = partial(replay_write, means, in_bulk=len(findings) >= _BULK_FROM)
    repaired = await repair_page(means, replay, partial(make_whole, means), findings)
    whole = {finding.key for finding in repaired.ended} | {listing.finding.key for listing in repaired.listing}
    left = [finding for finding in findings if finding.is_loss and finding.key not in whole]
    if left and (means.peer or means.early_from is not None):
        await put_back_beneath(means, left)
    return repaired


async def repair_page(means: Means, replay: Replay, mend: Mend, findings: Sequence[Finding]) -> Repaired:
    """In a database that is being made whole, a key may be absent or show an older tombstone."""
    site = means.site
    cells = [site.stores.cells[index] for index in sorted({site.stores.shard_index(f.key) for f in findings})]
    snapshot = await Snapshot.take(partial(expect_whole, site, cell) for cell in cells)
    settled = await settle_lost(means, [finding for finding in findings if finding.is_loss], replay)
    settled = await remove_given_up(means, settled)
    settled += [finding for finding in findings if not finding.is_loss]
    theirs = await found_elsewhere(means.site, settled)
    mended = await mend(settled, bool(theirs))
    settled = await _say_what_is_left(means, settled, mended)
    await snapshot.confirm()
    return conclude(settled if means.peer else await _without_peer(means, settled, theirs), mended)


async def _say_what_is_left(means: Means, findings: list[Finding], mended: Mended) -> list[Finding]:
    """For the lost writes that have just been given up, now that their keys have been made whole."""
    given_up = {finding for finding in findings if finding.state == "given_up"}
    heads = await means.site.stores.heads(finding.key for finding in given_up)

    def noted(finding: Finding) -> Finding:
        remedy = mended.remedies.get(finding.key, OPEN)
        return replace(finding, note=remedy.note if remedy.state == "given_up" else left_at(heads.get(finding.key)))

    return [noted(finding) if finding in given_up else finding for finding in findings]


def conclude(findings: Sequence[Finding], mended: Mended) -> Repaired:
    """Those of lost writes have their new states already."""
    repaired = Repaired()
    for finding in findings:
        if (remedy := mended.remedies.get(finding.key, _RESTORED)) != OPEN:
            remedy = _RESTORED if finding.version in mended.spared else remedy
            replaced = finding.version in mended.replaced and remedy.state == "restored"
            ended = finding if finding.is_loss else end(finding, REPLACED if replaced else remedy)
            if finding.key in mended.links:
                repaired.listing.append(Listing(ended, mended.links[finding.key]))
            else:
                repaired.ended.append(ended)
    return repaired


async def found_elsewhere(site: Site, findings: list[Finding]) -> set[str]:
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
