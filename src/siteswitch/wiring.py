"""Connects a site to the real network and the real stores."""

from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager

from siteswitch.config import Config, ConfigError
from siteswitch.network import TlsNetwork
from siteswitch.site import Site
from siteswitch.stores.connect import connect


@asynccontextmanager
async def open_site(config: Config, name: str) -> AsyncIterator[Site]:
    if name not in config.sites:
        raise ConfigError(f"There is no site {name!r}. The sites are {' and '.join(config.sites)}.")
    network, own, peer = TlsNetwork(config), connect(config.places[name]), connect(config.places[config.peer_of(name)])
    site = Site.assemble(config, name, network, own, peer)
    async with AsyncExitStack() as stack:
        for part in (network, own, peer):
            stack.push_async_callback(part.close)
        stack.callback(site.tasks.cancel)
        yield site
