"""An auditor's duties for adopted tables. Each is apart, since a migration's lock can hold up any of them."""

from collections.abc import Awaitable, Callable, Iterator
from functools import partial

from siteswitch.replication import adoptions
from siteswitch.site import Site
from siteswitch.stores.postgres.tables import Tables


def duties(site: Site) -> Iterator[tuple[str, Callable[[], Awaitable[None]], float]]:
    """Each has a name, its work and the pause between rounds."""
    if tables := site.stores.tables():
        yield "marking the standby's tables", partial(_mark_standby, site, tables), 0.2
        yield "watching the tables' definitions", partial(_watch, site, tables), 0.5
        yield "catching up with adoptions", partial(adoptions.catch_up, site, tables), 0.5
        yield "following the other site's sequences", partial(adoptions.take_numbers, site), 2


async def _mark_standby(site: Site, tables: Tables) -> None:
    if site.journal.state.writer != site.name and await tables.is_upgraded():
        await tables.note_standby()


async def _watch(site: Site, tables: Tables) -> None:
    if await tables.is_upgraded():
        await tables.call("note_storage", timeout_s=30)
    elif await tables.installed():
        return
    if site.journal.state.writer == site.name and not (await tables.standing()).unfilled:
        await adoptions.announce(site, tables)
        if changed := list(site.journal.state.adoptions.changed):
            await tables.call("note_changes_at", changed, site.journal.tip.last)
