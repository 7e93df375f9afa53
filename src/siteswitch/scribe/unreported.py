"""Records the puts that have committed, and whose guards have not said so.

A put is acknowledged before its outcome is in the journal. Until it is there, a backup from just before the commit
shows no sign of a restore, and a repair would believe that the put never happened. So the scribe does not wait until
it may refuse such a put: it looks for the row early, which holds up no commit.
"""

import asyncio
from itertools import takewhile

from siteswitch.protocol.journal import Fate, Intent
from siteswitch.replication.tombstones import objects_of
from siteswitch.runtime import clock
from siteswitch.scribe.term import Term
from siteswitch.site import Site

LOOK_S = 0.1
_OVERDUE_S = 0.25
"""A guard usually reports within a round trip and 60 ms of the intent, so most shards are never asked."""
_MOST = 2_000


class Unreported:
    def __init__(self, site: Site, term: Term) -> None:
        self._site, self._term = site, term
        self._looking: dict[int, asyncio.Task[None]] = {}

    async def look(self) -> None:
        term, made_by = self._term, clock.now() - _OVERDUE_S
        puts: dict[int, list[Intent]] = {}
        for intent, _ in takewhile(lambda one: one[1] < made_by and one[0].version <= term.safe, term.open.values()):
            if not (intent.deleted or intent.part):  # Those are acknowledged only once their outcome is safe.
                puts.setdefault(self._site.stores.shard_index(intent.key), []).append(intent)
        for shard, some in puts.items():
            if term.state.is_promoted(shard) and (shard not in self._looking or self._looking[shard].done()):
                self._looking[shard] = term.tasks.spawn(self._look_in(shard, some[:_MOST]))

    async def _look_in(self, shard: int, puts: list[Intent]) -> None:
        rows = self._site.stores.rows[shard]
        here = await rows.sizes([put.version for put in puts])
        if found := [put for put in puts if put.version in here and put.version in self._term.open]:
            durable = await rows.holds(objects_of(found))
            self._term.decide((version, Fate.COMMITTED) for version in sorted(durable))
