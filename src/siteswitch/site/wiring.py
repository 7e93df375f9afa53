"""Connects a site to the real network and the real stores."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from functools import partial

from siteswitch.config import Config, ConfigError
from siteswitch.config.exposure import exposures
from siteswitch.journal.members import first_view, follow_file
from siteswitch.network.caller import TlsNetwork
from siteswitch.site import Site
from siteswitch.site.cache_servers import expect_claimed_servers
from siteswitch.site.ownership import expect_owners
from siteswitch.site.reseating import follow_seats
from siteswitch.stores.connect import SiteStores, connect

_LINGER_S = 30.0
"""The calls that are under way to a site that is no longer the peer get this long."""


@asynccontextmanager
async def open_site(config: Config, name: str, *, follows_seats: bool = True) -> AsyncIterator[Site]:
    """Unless it `follows_seats`, it keeps the peer that `config` is narrowed to."""
    if exposed := list(exposures(config.whole)):
        raise ConfigError("\n".join(exposed))
    network, own = TlsNetwork(config, name), connect(config.site(name))
    view = first_view(config, name) if config.whole is config else config
    peers = [connect(view.places[view.peer_of(name)], far=True)]
    site = Site.assemble(view, name, network, own, peers[0])
    site.reconnect = partial(connect, config.site(name))
    site.visit = lambda other: connect(config.whole.places[other], far=True)

    def expect(of: str) -> None:
        expect_owners(site, of, site.stores_of(of))
        expect_claimed_servers(site, of)

    async def let_go(stores: SiteStores) -> None:
        await asyncio.sleep(_LINGER_S)
        peers.remove(stores)
        await stores.close()

    def change_peer() -> None:
        site.tasks.spawn(let_go(peers[-1]))
        peers.append(connect(site.config.places[site.peer_name], far=True))
        site.connect_peer(peers[-1])
        expect(site.peer_name)

    async def close_peers() -> None:
        await asyncio.gather(*(stores.close() for stores in peers))

    expect(name)
    expect(site.peer_name)
    if follows_seats:
        follow_seats(site, change_peer)
    site.tasks.spawn(follow_file(config, name, site.journal.members))
    async with AsyncExitStack() as stack:
        for close in (network.close, own.close, close_peers):
            stack.push_async_callback(close)
        stack.callback(site.tasks.cancel)
        yield site
