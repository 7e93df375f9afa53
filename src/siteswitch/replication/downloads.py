"""The other site's bodies in hand, for a repair that stores them under new versions."""

from dataclasses import replace
from functools import partial
from typing import cast

from siteswitch.payload import Payload
from siteswitch.protocol.keys import Revision
from siteswitch.replication.source import peer_source
from siteswitch.replication.transfer import Wanted, copy
from siteswitch.runtime.batcher import Batcher
from siteswitch.runtime.faults import FAULTS
from siteswitch.site import Site
from siteswitch.stores.base import Bodies, ObjectId
from siteswitch.stores.cell import Cell

_LINGER_S = 0.01


class _Inbox(dict[ObjectId, Payload]):
    """It stands in for the store that a transfer writes to."""

    async def put(self, object_: ObjectId, payload: Payload, *, replace: bool = False) -> None:
        self[object_] = payload


class Downloads:
    """Bodies that are asked for at about the same time share a transfer. The caller bounds how many it asks for."""

    def __init__(self, site: Site) -> None:
        self._site = site
        self._batchers = [
            Batcher(site.tasks, partial(self._download, cell), at_once=1_000, linger_s=_LINGER_S, weigh=_size)
            for cell in site.stores.cells
        ]

    async def get(self, revision: Revision) -> Payload | None:
        """None if the other site has no good copy."""
        cell, wanted = self._site.stores.cell(revision.key), Wanted.body(revision)
        try:
            return await self._batchers[cell.index].submit(wanted)
        except FAULTS:  # The fault may be another body's.
            return (await self._download(cell, [wanted]))[0]

    async def _download(self, cell: Cell, wanted: list[Wanted]) -> list[Payload | None]:
        inbox = _Inbox()
        target = replace(cell, bodies=dict.fromkeys(cell.bodies, cast(Bodies, inbox)), unlimited=cell)
        await copy(peer_source(self._site, cell), target, list(dict.fromkeys(wanted)))
        return [inbox.get((item.key, item.version)) for item in wanted]


def _size(item: Wanted) -> int:
    return item.size
