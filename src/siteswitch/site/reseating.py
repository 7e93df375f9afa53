"""Keeps a process working with the right peer when a seat changes hands, or when the writer of a guest's does."""

import asyncio
from collections.abc import Callable

from siteswitch.config import Config
from siteswitch.site import Site


def is_alike(one: Config, other: Config) -> bool:
    return (one.sites, one.places, one.replication) == (other.sites, other.places, other.replication)


async def until_reseated(site: Site, *, on_news: Callable[[], None]) -> None:
    """For auditors and controllers, which are made anew. `on_news` is called before any task can act on that news."""
    members, news = site.journal.members, asyncio.Event()

    def part() -> tuple[bool, bool]:
        return site.name in members.seating.sites, site.name == members.seating.guest

    def look() -> None:
        if members.is_known and not (news.is_set() or (is_alike(members.view(), site.config) and part() == before)):
            news.set()
            on_news()

    before, members.on_change = part(), look
    await news.wait()


def follow_seats(site: Site, change_peer: Callable[[], None]) -> None:
    """For guards, scribes and relays, which keep nothing of the other site but their connections to it.

    `change_peer` connects to the one that the site's configuration names by then.
    """

    def reseat() -> None:
        if not is_alike(view := site.journal.members.view(), site.config):
            before, site.config = (site.peer_name, site.config.places[site.peer_name]), view
            if (site.peer_name, view.places[site.peer_name]) != before:
                change_peer()
            for tell in site.on_reseating:
                tell()

    site.journal.members.on_change = reseat
