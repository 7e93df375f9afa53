"""Compares the application's tables at the two sites."""

import asyncio

from siteswitch.network.calls import Unreachable
from siteswitch.protocol.layouts import Layout, divergences
from siteswitch.protocol.messages.readiness import DescribeTables
from siteswitch.protocol.transactions import TABLE, table_of
from siteswitch.runtime.retry import Headway
from siteswitch.runtime.tasks import together
from siteswitch.site import Site

_ANSWER_S = 10.0
_NAMED = 5


async def has_adopted(site: Site) -> bool:
    """Only a site that has adopted tables need pay for a look across the link."""
    tables = site.stores.tables()
    return bool(tables and (site.config.adopt.tables or await tables.in_use()))


async def table_divergences(site: Site, leaving: str = "") -> list[str]:
    """Sentences, each with its fix, for a site that `has_adopted`. It raises if either site cannot say."""
    tables, patterns = site.stores.tables(), site.config.adopt.patterns
    assert tables
    layouts = await together([tables.layout(), _layout_of_peer(site)])
    return divergences(dict(sorted(zip((site.name, site.peer_name), layouts, strict=True))), patterns, leaving)


async def untrue_tables(site: Site, rows_per_s: float) -> list[str]:
    """As `table_divergences`, for rows that were changed behind the triggers' back. It reads every row."""
    found, attempt = [], Headway().step
    for name in sorted((site.name, site.peer_name)):
        tables = site.stores_of(name).tables()
        assert tables
        for kind, adopted in (await attempt(tables.adopted)).items():
            if not (kind.startswith(TABLE) and adopted.enforced and adopted.whole):
                continue
            untrue = set[str]()
            async for rows, differing, headless in tables.compared(kind, attempt):
                untrue.update(differing + headless if len(untrue) < _NAMED else ())
                await asyncio.sleep(rows / rows_per_s)
            async for missing in tables.missing(kind, attempt):
                untrue.update(missing if len(untrue) < _NAMED else ())
            if untrue:
                names = ", ".join(map(repr, sorted(untrue)[:_NAMED]))
                found.append(f"At {name}, rows of {table_of(kind)} are not as committed, such as {names}. Run `adopt`.")
    return found


async def _layout_of_peer(site: Site) -> Layout:
    scribes = list(site.config.places[site.peer_name].scribes)
    for layout in (await site.journal.ask(DescribeTables(), _ANSWER_S, bool, scribes)).values():
        if layout:
            return layout
    raise Unreachable(f"no scribe at {site.peer_name} could describe its tables")
