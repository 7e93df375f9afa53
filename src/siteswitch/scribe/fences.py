"""A scribe keeps trying each of its site's databases.

A switch moves every shard's fence at once, and logging in to forty databases then would stall it. And a scribe that
cannot reach one must give way to a spare that can, since no transaction commits and no write is settled without that.
"""

import asyncio
from collections.abc import Collection

from siteswitch.protocol.naming import shard_name
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.stores.base import Rows

_IDLE_S, _FOR_TABLES_S, _AGAIN_S = 10.0, 2.0, 0.5
_FAILURES = 3
_PROOF_S = 8.0
"""By then a scribe has noticed that a database is back, even if one of its calls had to time out first."""


async def try_fence(rows: Rows) -> None:
    """It moves nothing, since no fence goes back. It leaves a connection open, with that statement prepared."""
    await rows.fence(0, writable=False)


class Reach:
    def __init__(self, site: Site) -> None:
        self._site = site
        self._failures: dict[str, int] = {}
        """In a row, by shard."""
        self._theirs: dict[str, float] = {}
        """The shards that the scribe in office cannot reach, and since when this one has reached each."""
        self._reached_at: dict[str, float] = {}

    async def run(self) -> None:
        await together(self._keep_trying(shard) for shard in range(len(self._site.stores.rows)))

    async def _keep_trying(self, shard: int) -> None:
        name, rows = shard_name(shard), self._site.stores.rows
        await asyncio.sleep(_IDLE_S * (shard + 1) / len(rows))
        while True:
            began = clock.now()
            try:
                await try_fence(rows[shard])
            except FAULTS:
                self._failures[name] = self._failures.get(name, 0) + 1
                self._theirs.pop(name, None)
            else:
                self._failures.pop(name, None)
                self._reached_at[name] = began
            idle_s = _FOR_TABLES_S if not shard and self._has_tables else _IDLE_S
            await asyncio.sleep(_AGAIN_S if name in self._failures or name in self._theirs else idle_s)

    @property
    def unreachable(self) -> list[str]:
        return [name for name, failures in self._failures.items() if failures >= _FAILURES]

    @property
    def _has_tables(self) -> bool:
        """A node's own file need not list them."""
        return bool((state := self._site.journal.state_if_known()) and state.adoptions.generation)

    @property
    def lacks_tables(self) -> bool:
        return self._has_tables and shard_name(0) in self.unreachable

    def hear(self, unreachable: Collection[str]) -> None:
        """What the scribe in office says of itself."""
        self._theirs = {name: self._theirs.get(name, clock.now()) for name in unreachable}

    @property
    def would_do_better(self) -> bool:
        """It must lack no shard that the other has, or the two would take turns."""
        proved = any(self._reached_at.get(name, since) - since > _PROOF_S for name, since in self._theirs.items())
        return proved and self._failures.keys() <= self._theirs.keys()
