"""Compares the application's tables at the two sites."""

from siteswitch.protocol.layouts import divergences
from siteswitch.runtime.tasks import together
from siteswitch.site import Site


async def table_divergences(site: Site, leaving: str = "") -> list[str]:
    """Sentences, each with its fix. It raises if a database that it must ask does not answer."""
    here, there, patterns = site.stores.tables(), site.peer.tables(), site.config.adopt.tables
    if not here or not there:
        return []
    if not patterns and not any(await together([here.in_use(), there.in_use()])):
        return []
    layouts = await together([here.layout(), there.layout()])
    return divergences(dict(sorted(zip((site.name, site.peer_name), layouts, strict=True))), patterns, leaving)
