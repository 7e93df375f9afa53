"""The copy of its watermark that a body store keeps inside itself, and how far a restored one may be believed.

A watermark passes a body that has only a finding, and a repair later puts that body back beneath it. So a backup from
before the repair lacks bodies that its own copy speaks for. The cell's database keeps the copy that the store had at
its last such repair, and a store that goes back to that one is checked in full.
"""

from collections.abc import Iterable

from siteswitch.config import BodyStore
from siteswitch.protocol.keys import Head, Revision
from siteswitch.protocol.versions import Version
from siteswitch.stores.cell import Cell


def beacon_name(cell: Cell) -> str:
    return f"-shard-{cell.index + 1}"


async def stored_mark(cell: Cell, store: BodyStore) -> Version:
    """The watermark inside the store. Until the cell has its own, that of a bulk load for all cells counts."""
    return await cell.bodies[store].beacon(beacon_name(cell)) or await cell.bodies[store].beacon()


async def note_mended(cell: Cell, put_back: Iterable[Head | Revision]) -> None:
    """Once their bodies are back, and before their findings end."""
    bodies = [(row.body.store, row.version) for row in put_back if row.body]
    for store in sorted({store for store, _ in bodies}):
        stored = await stored_mark(cell, store)
        is_beneath = any(version <= stored for its, version in bodies if its == store)
        if is_beneath and not await may_lack_mended(cell, store, stored):
            await cell.rows.set_bookmark(f"mended {store}", str(stored))


async def may_lack_mended(cell: Cell, store: BodyStore, stored: Version) -> bool:
    """For a store that has gone back to that watermark."""
    return stored <= int((await cell.rows.bookmarks()).get(f"mended {store}", -1))
