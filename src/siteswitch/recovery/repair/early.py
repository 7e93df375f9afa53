"""What a repair can take from a site that has not rejoined, and the keys that it takes first.

That site's rows prove nothing, since it has not set its lost writes aside. Its bodies can be taken all the same, since
each is checked against a digest that this site holds.
"""

import asyncio
import contextlib
import math

from siteswitch.config import BodyStore
from siteswitch.protocol.cases import newest_by_key
from siteswitch.protocol.keys import Key
from siteswitch.protocol.operations import Operation
from siteswitch.recovery.repair.bulk import source_for, take_arriving
from siteswitch.replication.restore import restore_bodies
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import ANY_NUMBER, Batcher
from siteswitch.runtime.faults import FAULTS
from siteswitch.site import Site
from siteswitch.stores.base import Rows

_PROBE_S = 3.0
_ANSWER_S = 0.3


def is_awaiting_rejoin(site: Site) -> bool:
    state = site.journal.state
    return state.writer == site.name and state.sites[site.peer_name].standing == "fenced"


async def failover_to_repair(site: Site) -> Operation | None:
    """The failover that fenced the other site, if it is to be repaired at once and has its report or has answered."""
    state = site.journal.state
    failover = await site.stores.casebook.operation(state.operation) if is_awaiting_rejoin(site) else None
    reported = not state.failover or (state.promoted and failover and failover.complete is not None)
    return failover if failover and failover.repairs_at_once and reported else None


class Survivors:
    """Which of one cell's body stores still answer at the other site."""

    def __init__(self, site: Site, cell: int) -> None:
        self._site, self._cell = site, cell
        self._probes: dict[BodyStore, asyncio.Task[None]] = {}
        self._probed_at: dict[BodyStore, float] = {}
        self._answering: frozenset[BodyStore] = frozenset()

    async def stores(self) -> frozenset[BodyStore]:
        """It waits only briefly, and only for a probe that it has just sent. A later answer counts the next time."""
        sent = []
        for store in self._site.stores.bodies:
            idle = store not in self._probes or self._probes[store].done()
            if idle and clock.now() - self._probed_at.get(store, -math.inf) > _PROBE_S:
                self._probes[store] = self._site.tasks.spawn(self._probe(store))
                sent.append(self._probes[store])
        if sent:
            await asyncio.wait(sent, timeout=_ANSWER_S)
        return self._answering

    async def _probe(self, store: BodyStore) -> None:
        try:
            await self._site.peer.cells[self._cell].bodies[store].beacon()
            self._answering |= {store}
        except FAULTS:
            self._answering -= {store}
        self._probed_at[store] = clock.now()


class ReadRepair:
    """Puts back the listed bodies that reads have just missed, ahead of the pass that will end their findings."""

    def __init__(self, site: Site) -> None:
        self._site = site
        self._survivors = [Survivors(site, cell.index) for cell in site.stores.cells]
        # Reads miss by the hundred after a failover, and the report needs the casebook's connections.
        self._is_due = Batcher(site.tasks, self._ask_if_due, at_once=1, size=ANY_NUMBER)

    async def _ask_if_due(self, waiting: list[None]) -> list[bool]:
        return [bool(await failover_to_repair(self._site))] * len(waiting)

    async def restore(self, keys: list[Key]) -> list[Key]:
        """Returns those that are back."""
        with contextlib.suppress(*FAULTS):
            if is_awaiting_rejoin(self._site) and await self._is_due.submit(None):
                parts = await self._site.stores.by_shard(keys, lambda key: key, self._in_cell)
                return [key for part in parts for key in part]
        return []

    async def _in_cell(self, _: Rows, keys: list[Key]) -> list[Key]:
        site, cell = self._site, self._site.stores.cell(keys[0])
        listed = newest_by_key(await site.stores.findings_of(keys, "open"))
        # The line of a lost write also stands for the older revision that a give-up would leave.
        heads = [head for key, head in (await site.stores.heads(listed)).items() if head.version <= listed[key]]
        if not (heads := [head for head in heads if head.body]):
            return []
        source = source_for(site, cell, await self._survivors[cell.index].stores())
        flawed = await restore_bodies(source, site.stores, cell, heads, on_failure=lambda *_: None)
        arrived = await take_arriving(site, cell, (head for head in heads if head.version in flawed))
        return [head.key for head in heads if head.version not in flawed or head.version in arrived]
