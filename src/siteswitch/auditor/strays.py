"""Which stored bodies no row at either site needs. An audit asks it, and so does a full copy."""

from collections.abc import AsyncIterator, Sequence

from siteswitch.config import BodyStore
from siteswitch.runtime.tasks import each_streamed
from siteswitch.stores.base import Claim, Garbage, ObjectId, Rows
from siteswitch.stores.sharded import Stores

_MOST_LEFT = 1000


async def unclaimed(
    here: Stores, there: Stores, store: BodyStore, objects: Sequence[ObjectId], *, acting: bool = True
) -> list[ObjectId]:
    """The objects are in the store `here`, and their intents are settled."""
    claims = await _claims(here, store, objects)
    strays = [object_ for object_ in objects if claims[object_] is None]
    claims = await _claims(there, store, strays)
    if acting:
        # A full copy brings only the newest rows. Without its own, an older body would outlive a delete.
        await here.copy_in(await there.revisions(object_ for object_ in strays if claims[object_] == "named"))
    return [object_ for object_ in strays if claims[object_] != "named"]


async def sift(stores: Stores, store: BodyStore, after: str, count: int) -> tuple[str, int, list[ObjectId | str]]:
    """See `messages.Sift`. Nearly every body is claimed at its own site, so few names need leave it."""
    cursor, listed, left = "", 0, list[ObjectId | str]()

    async def pages() -> AsyncIterator[list[ObjectId | str]]:
        nonlocal cursor, listed
        async for reached, page in stores.bodies[store].scan(after):
            listed += len(page)
            yield page
            if listed >= count or len(left) >= _MOST_LEFT:
                cursor = reached
                return

    async def ask(page: list[ObjectId | str]) -> None:
        claims = await _claims(stores, store, [item for item in page if not isinstance(item, str)])
        left.extend(item for item in page if isinstance(item, str) or claims[item] is None)

    await each_streamed(pages(), ask, at_once=3)
    return cursor, listed, left


async def _claims(stores: Stores, store: BodyStore, objects: Sequence[ObjectId]) -> dict[ObjectId, Claim | None]:
    async def ask(rows: Rows, part: list[ObjectId]) -> list[tuple[ObjectId, Claim | None]]:
        return list(zip(part, await rows.claims([Garbage(store, o) for o in part]), strict=True))

    return dict(pair for part in await stores.by_shard(objects, lambda o: o[0], ask) for pair in part)
