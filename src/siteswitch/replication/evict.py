"""What to do about a cache node that does not answer an eviction. Each of the two answers has a name here."""

from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import asynccontextmanager
from functools import partial

from siteswitch.protocol.keys import Key
from siteswitch.protocol.messages.scribes import Distrust
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.stores.base import ObjectId
from siteswitch.stores.sharded import Stores

_CLEARED_S = 10.0


@asynccontextmanager
async def evicting_or_distrusting(site: Site) -> AsyncIterator[Callable[[Sequence[ObjectId]], Awaitable[object]]]:
    """Gives a function that evicts. Once the block has ended, no reader can get the entries that it was given."""
    failed: set[str] = set()
    yield partial(site.stores.evict, failed=failed)
    await distrust_caches(site, failed)


async def distrust_caches(site: Site, nodes: set[str]) -> None:
    """Returns once every reader passes these nodes over, as it will until they have been emptied."""
    if versions := await together(site.journal.amend(Distrust(site.name, name)) for name in sorted(nodes)):
        await site.journal.await_cleared(max(versions), site.journal.state.voters, _CLEARED_S)


async def evict_if_possible(stores: Stores, objects: Sequence[ObjectId]) -> list[Key]:
    """For entries that can give no wrong data, or that an auditor evicts too. Returns the keys that were dropped."""
    return await stores.evict(objects, failed=set())
