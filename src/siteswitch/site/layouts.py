"""Compares the application's tables at the two sites."""

from siteswitch.network.calls import Unreachable
from siteswitch.protocol.layouts import Layout, divergences
from siteswitch.protocol.messages.readiness import DescribeTables
from siteswitch.runtime.tasks import together
from siteswitch.site import Site

_ANSWER_S = 10.0


async def has_adopted(site: Site) -> bool:
    """Only a site that has adopted tables need pay for a look across the link."""
    tables = site.stores.tables()
    return bool(tables and (site.config.adopt.tables or await tables.in_use()))


async def table_divergences(site: Site, leaving: str = "") -> list[str]:
    """Sentences, each with its fix, for a site that `has_adopted`. It raises if either site cannot say."""
    tables, patterns = site.stores.tables(), site.config.adopt.tables
    assert tables
    layouts = await together([tables.layout(), _layout_of_peer(site)])
    return divergences(dict(sorted(zip((site.name, site.peer_name), layouts, strict=True))), patterns, leaving)


async def _layout_of_peer(site: Site) -> Layout:
    scribes = list(site.config.places[site.peer_name].scribes)
    for layout in (await site.journal.ask(DescribeTables(), _ANSWER_S, bool, scribes)).values():
        if layout:
            return layout
    raise Unreachable(f"no scribe at {site.peer_name} could describe its tables")
