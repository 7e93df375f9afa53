"""Drops the stranded writes that no finding needs any more, once both sites hold whatever replaced them."""

from collections.abc import Awaitable, Callable

from siteswitch.protocol.cases import newest_by_key
from siteswitch.site import Site
from siteswitch.stores.losses import pages_of_losses

_PAGE = 5_000


async def release_settled(site: Site, exchange: Callable[[], Awaitable[None]]) -> None:
    journal, state = site.journal, site.journal.state
    standing = state.sites[site.peer_name].standing
    if state.writer != site.name or state.failover or standing not in ("member", "abandoned"):
        return
    for rows in [*site.stores.rows, *(site.peer.rows if standing == "member" else ())]:
        async for losses in pages_of_losses(rows, _PAGE, unreleased=True):
            if standing == "member":
                await exchange()
            keys = list(dict.fromkeys(loss.intent.key for loss in losses))
            kept = newest_by_key(await site.stores.findings_of(keys, "open", "conflict"))
            if settled := [i.version for i in (loss.intent for loss in losses) if i.version > kept.get(i.key, 0)]:
                if not await _all_verified(site) or journal.state.operation != state.operation:
                    return
                await rows.release(settled)


async def _all_verified(site: Site) -> bool:
    journal = site.journal
    await journal.survey()
    now = journal.tip.last
    return await journal.changed.until(lambda: journal.state.verified_everywhere() >= now, 10)
