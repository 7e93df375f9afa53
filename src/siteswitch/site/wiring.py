"""Connects a site to the real network and the real stores."""

from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from functools import partial

from siteswitch.config import Config, ConfigError
from siteswitch.config.exposure import exposures
from siteswitch.network.caller import TlsNetwork
from siteswitch.site import Site
from siteswitch.site.cache_servers import expect_claimed_servers
from siteswitch.site.ownership import expect_owners
from siteswitch.stores.connect import connect


@asynccontextmanager
async def open_site(config: Config, name: str) -> AsyncIterator[Site]:
    if exposed := list(exposures(config)):
        raise ConfigError("\n".join(exposed))
    network, own = TlsNetwork(config, name), connect(config.site(name))
    peer = connect(config.places[config.peer_of(name)], far=True)
    site = Site.assemble(config, name, network, own, peer)
    site.reconnect = partial(connect, config.site(name))
    expect_owners(site, name, site.stores)
    expect_owners(site, site.peer_name, site.peer)
    expect_claimed_servers(site)
    async with AsyncExitStack() as stack:
        for part in (network, own, peer):
            stack.push_async_callback(part.close)
        stack.callback(site.tasks.cancel)
        yield site
