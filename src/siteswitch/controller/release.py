"""Drops the stranded writes that no finding needs any more, once both sites hold whatever replaced them."""

from collections.abc import Awaitable, Callable

from siteswitch.protocol.cases import LOST, newest_by_key
from siteswitch.protocol.journal import Intent, State
from siteswitch.protocol.keys import Key
from siteswitch.protocol.versions import Version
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
            intents = [loss.intent for loss in losses]
            kept = newest_by_key(await site.stores.findings_of(_keys(intents), "open", "conflict"))
            unlisted = await _unlisted(site, state, intents) if standing == "abandoned" else set()
            if settled := [i.version for i in intents if i.version > kept.get(i.key, 0) and i.version not in unlisted]:
                if not await _all_verified(site) or journal.state.operation != state.operation:
                    return
                await rows.release(settled)


def _keys(intents: list[Intent]) -> list[Key]:
    return list(dict.fromkeys(intent.key for intent in intents))


async def _unlisted(site: Site, state: State, intents: list[Intent]) -> set[Version]:
    """Rows that a failover could not know of, and that have trickled in since. Only a rejoin gives them findings."""
    voided = [i for i in intents if any(above < i.version < below for above, below in state.voids)]
    listed = newest_by_key(f for f in await site.stores.findings_of(_keys(voided)) if f.finding in LOST)
    return {intent.version for intent in voided if intent.version > listed.get(intent.key, 0)}


async def _all_verified(site: Site) -> bool:
    journal = site.journal
    await journal.survey()
    now = journal.tip.last
    return await journal.changed.until(lambda: journal.state.verified_everywhere() >= now, 10)
