"""The one way to put a body back: find its flaw, copy it, check for a delete, and read it back.

A copy that replaces a body also wins over that body's removal. So a delete that overtakes the copy would leave its
bytes in the store, unless the key is looked at again afterwards.
"""

from collections.abc import Container, Sequence

from siteswitch.payload import Payload
from siteswitch.protocol.keys import Head, Revision
from siteswitch.protocol.versions import Version
from siteswitch.replication.pace import Pace
from siteswitch.replication.source import Source
from siteswitch.replication.tombstones import W, undeleted
from siteswitch.replication.transfer import OnFailure, Wanted, copy
from siteswitch.replication.trust.beacons import note_mended
from siteswitch.runtime.tasks import together
from siteswitch.site.wholeness import flaws
from siteswitch.stores.base import Bodies
from siteswitch.stores.cell import Cell
from siteswitch.stores.sharded import Stores


async def restore_bodies(
    source: Source,
    stores: Stores,
    cell: Cell,
    rows: Sequence[Head | Revision],
    *,
    pace: Pace | None = None,
    stranded: bool = False,
    on_failure: OnFailure | None = None,
) -> set[Version]:
    """Puts back those of these rows' bodies that are not whole in this cell. Returns the versions that still lack one.

    A `stranded` write's body is kept for its conflict, and may rightly lie beneath a delete.
    """

    async def left_flawed(bodies: Bodies, of_store: list[Head | Revision]) -> set[Version]:
        found = await flaws(bodies, of_store)
        absent = {version for version, flaw in found.items() if flaw == "absent"}
        flawed = [row for row in of_store if row.version in found]
        copied = await copy_back(
            source, stores, cell, flawed, absent=absent, pace=pace, stranded=stranded, on_failure=on_failure
        )
        return found.keys() - copied

    parts = {store: [row for row in rows if row.body and row.body.store == store] for store in cell.bodies}
    return set[Version]().union(*await together(left_flawed(cell.bodies[store], parts[store]) for store in parts))


async def copy_back(
    source: Source,
    stores: Stores,
    cell: Cell,
    flawed: Sequence[Head | Revision],
    *,
    absent: Container[Version] = (),
    pace: Pace | None = None,
    stranded: bool = False,
    on_failure: OnFailure | None = None,
) -> set[Version]:
    """For a caller that has found the flaws itself. Returns the versions whose bodies are back.

    An `absent` body gets a plain write, which is cheaper. In the content store that loses to an earlier removal, which
    only a read shows, and the body is then written again.
    """
    copied = await copy_bodies(
        source, stores, cell, flawed, absent=absent, pace=pace, stranded=stranded, on_failure=on_failure
    )
    await note_mended(cell, () if stranded else copied)
    plain = [row for row in copied if row.version in absent and row.body and row.body.store == "content"]
    if not (plain and (beaten := await flaws(cell.bodies["content"], plain))):
        return {row.version for row in copied}
    again = [row for row in plain if row.version in beaten]
    replaced = await copy_back(source, stores, cell, again, pace=pace, stranded=stranded, on_failure=on_failure)
    return {row.version for row in copied if row.version not in beaten} | replaced


async def copy_bodies(
    source: Source,
    stores: Stores,
    cell: Cell,
    writes: Sequence[W],
    *,
    absent: Container[Version],
    pace: Pace | None = None,
    stranded: bool = False,
    on_failure: OnFailure | None = None,
) -> list[W]:
    """It reads nothing back, which is enough for a body that has never been in this store. Returns those copied."""
    wanted = [Wanted.body(write, replace=write.version not in absent) for write in writes]
    arrived = {item.version for item in (await copy(source, cell, wanted, on_failure, pace)).copied}
    copied = [write for write in writes if write.version in arrived]
    return copied if stranded else await undeleted(stores, copied)


async def put_back(stores: Stores, cell: Cell, row: Head | Revision, body: Payload) -> None:
    """For a caller that has the bytes in hand. It owes `note_mended`, which it may give for many at once."""
    assert row.body
    await cell.bodies[row.body.store].put((row.key, row.version), body, replace=True)
    await undeleted(stores, [row])
