"""Keeps all of a site's processes on the same server for each cache node, though the node's name may move.

An open connection stays with the old server while new ones reach the new. So the node's auditor claims a server in the
journal. Only that one is believed, and an eviction that reaches any other counts as failed.
"""

from collections.abc import Awaitable, Callable, Iterator
from functools import partial
from typing import Protocol, TypeGuard

from siteswitch.protocol import cache_lists
from siteswitch.protocol.messages.scribes import Distrust
from siteswitch.protocol.versions import Version
from siteswitch.site import Site
from siteswitch.stores.sharded import Stores, cache_name


class Movable(Protocol):
    """An adapter for a cache node that can tell one server from another."""

    claimed: Callable[[], str]
    """The server that the journal names, or an empty string."""
    is_informed: Callable[[Version], Awaitable[bool]] | None
    """Waits until `claimed` is recent enough to speak for a write of that version."""

    async def server(self) -> str:
        """The one that a new connection reaches."""


def _is_movable(cache: object) -> TypeGuard[Movable]:
    return hasattr(type(cache), "server")


def movable(stores: Stores) -> Iterator[tuple[str, Movable]]:
    return ((cache_name(index), cache) for index, cache in enumerate(stores.caches) if _is_movable(cache))


def expect_claimed_servers(site: Site, of: str) -> None:
    def claimed(node: str) -> str:
        state = site.journal.tip.state
        return cache_lists.servers(state.sites[of].required).get(node, "") if state else ""

    for node, cache in movable(site.stores_of(of)):
        cache.claimed = partial(claimed, node)


async def claim_server(site: Site, index: int) -> None:
    """The one that the node's name leads to now."""
    if _is_movable(cache := site.stores.caches[index]) and (server := await cache.server()) != cache.claimed():
        version = await site.journal.amend(Distrust(site.name, cache_lists.server_claim(cache_name(index), server)))
        await site.journal.changed.until(lambda: site.journal.tip.last >= version, 1.0)
