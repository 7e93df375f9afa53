"""Drops the stranded writes that no finding needs any more, once both sites hold whatever replaced them."""

from collections.abc import Awaitable, Callable

from siteswitch.protocol.cases import LOST, newest_by_key
from siteswitch.protocol.journal import Intent, State
from siteswitch.protocol.keys import Key
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock
from siteswitch.site import Site
from siteswitch.stores.losses import pages_of_losses

_PAGE = 5_000
_UNPROMPTED_S = 300.0
"""For a loss that has no finding, or that reaches the other site after its finding has ended."""


class Releaser:
    """A conflict's stranded write may wait for months, so losses are read only once a finding or a site changes."""

    def __init__(self, site: Site, exchange: Callable[[], Awaitable[None]]) -> None:
        self._site, self._exchange = site, exchange
        self._done_for: object = None
        self._done_at = 0.0

    async def release(self) -> None:
        site, state = self._site, self._site.journal.state
        if state.writer != site.name:
            return
        sites = [(one.standing, one.rolled_back) for one in state.sites.values()]
        now = state.operation, state.failover, sites, await site.stores.casebook.counts()
        due = now != self._done_for or clock.now() - self._done_at > _UNPROMPTED_S
        if due and await _release_settled(site, self._exchange):
            self._done_for, self._done_at = now, clock.now()


async def _release_settled(site: Site, exchange: Callable[[], Awaitable[None]]) -> bool:
    """Returns whether it went through them all."""
    journal, state = site.journal, site.journal.state
    standing = state.sites[site.peer_name].standing
    if state.writer != site.name or state.failover or standing not in ("member", "abandoned"):
        return False
    for rows in [*site.stores.rows, *(site.peer.rows if standing == "member" else ())]:
        async for losses in pages_of_losses(rows, _PAGE, unreleased=True):
            if standing == "member":
                await exchange()
            intents = [loss.intent for loss in losses]
            kept = newest_by_key(await site.stores.findings_of(_keys(intents), "open", "conflict"))
            unlisted = await _unlisted(site, state, intents) if standing == "abandoned" else set()
            if settled := [i.version for i in intents if i.version > kept.get(i.key, 0) and i.version not in unlisted]:
                if not await _all_verified(site) or journal.state.operation != state.operation:
                    return False
                await rows.release(settled)
    return True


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
