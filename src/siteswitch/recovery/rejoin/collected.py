"""A site collects a revision once both have the write above it. If that write is then lost, the key needs it back."""

from siteswitch.protocol.journal import Loss
from siteswitch.protocol.messages.scribes import Uncovered
from siteswitch.protocol.trust import Verified, is_admitted
from siteswitch.protocol.versions import NEWER_THAN_ANY
from siteswitch.replication.evict import evicting_or_distrusting
from siteswitch.replication.restore import restore_bodies
from siteswitch.replication.source import CellSource
from siteswitch.replication.transfer import Wanted, copy
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.site.losses import pages_of_losses
from siteswitch.stores.sharded import Stores

_PAGE = 1_000
_CLEARED_S = 10.0


async def exchange_collected(site: Site) -> None:
    """Each site gets them from the other. Readers are told of each shard in which neither may have had them."""
    overcollected = {name for name, one in site.journal.state.sites.items() if one.overcollected}
    if not overcollected:
        return
    whole = await _whole_lives(site)
    if site.peer_name in overcollected:
        await _return_collected(site)
    if site.name in overcollected:
        await _take_back_collected(site)
        whole.clear()
    returned = {shard for shard, _ in whole & await _whole_lives(site)}
    lacking, state = [cell.index for cell in site.stores.cells if cell.index not in returned], site.journal.state
    if lacking or state.collected:
        version = await site.journal.amend(Uncovered(site.name, lacking))
        await site.journal.await_cleared(version, state.voters, _CLEARED_S)


async def _whole_lives(site: Site) -> set[tuple[int, str]]:
    """Each of this site's shards that is whole, with its database's life."""
    state, records = site.journal.state, await together(rows.record() for rows in site.stores.rows)
    return {
        (shard, record.life)
        for shard, record in enumerate(records)
        if is_admitted(record, state, site.name, shard)
        and isinstance(record.state("rows", site.journal.tip.start), Verified)
    }


async def _return_collected(site: Site) -> None:
    """Undoing a lost write uncovers the revision beneath it, which the old site must have before it serves."""
    for theirs in site.peer.cells:
        async for losses in pages_of_losses(theirs.rows, _PAGE):
            await copy_beneath(losses, site.stores, site.peer, theirs.index)


async def _take_back_collected(site: Site) -> None:
    """This site took over without the rejoin that would have returned them. No repair covers a write given up since."""
    async with evicting_or_distrusting(site) as evict:
        for cell in site.stores.cells:
            async for losses in pages_of_losses(cell.rows, _PAGE):
                keys = list({loss.intent.key: None for loss in losses})
                ours, theirs = await site.stores.heads(keys), await site.peer.heads(keys)
                behind = {key for key, head in theirs.items() if key not in ours or ours[key].version < head.version}
                if uncovered := [loss for loss in losses if loss.intent.key in behind]:
                    await copy_beneath(uncovered, site.peer, site.stores, cell.index)
                # An earlier try may have copied them, and failed here.
                await evict([(key, NEWER_THAN_ANY) for key in keys])


async def copy_beneath(losses: list[Loss], source: Stores, target: Stores, cell: int) -> None:
    lost = {loss.intent.key: loss.intent.version for loss in losses}
    beneath = [h for h in (await source.heads(lost)).values() if h.version < lost[h.key] and not h.deleted]
    theirs = CellSource(source.cells[cell])
    await copy(theirs, target.cells[cell], [Wanted.row(head) for head in beneath])
    await restore_bodies(theirs, target, target.cells[cell], beneath)
