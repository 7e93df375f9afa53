"""Has a body that a read has missed fetched from the other site at once, by the auditor of its cell."""

import asyncio
from functools import partial

from siteswitch.network.calls import Unreachable
from siteswitch.protocol.journal import State
from siteswitch.protocol.keys import Head, Key
from siteswitch.protocol.messages.scrubbing import Suspect
from siteswitch.protocol.versions import ORIGIN
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import Batcher
from siteswitch.site import Site
from siteswitch.site.auditors import ask_auditor

_WAIT_S = {"member": 1.5, "rejoining": 1.5, "fenced": 0.5}
"""By the other site's standing. After a failover, the body may be rendered again."""
_CALL_S = 10.0
_AGAIN_S = 2.0
_MOST_KEYS = 1000
"""In each `_AGAIN_S`. A key that is left out is asked for when it is next read."""


class Misses:
    def __init__(self, site: Site) -> None:
        self._site = site
        self._calls = [
            Batcher(site.tasks, partial(self._ask, cell.index), at_once=4, size=100) for cell in site.stores.cells
        ]
        self._asked: dict[Key, tuple[float, asyncio.Future[bool]]] = {}
        """Oldest first. All the reads of a key share one answer, so a lost key that is popular costs little."""

    async def fetch(self, head: Head, state: State | None) -> bool:
        """Whether the body is back. It waits only briefly, and not at all once the other site is given up."""
        if not (state and (asked := self.ask(head, state))):
            return False
        asked_at, answer = asked
        if wait_s := _WAIT_S.get(state.sites[self._site.peer_name].standing):
            await asyncio.wait([answer], timeout=max(asked_at + wait_s - clock.now(), 0))
        return answer.done() and not answer.cancelled() and not answer.exception() and answer.result()

    def ask(self, head: Head, state: State | None) -> tuple[float, asyncio.Future[bool]] | None:
        """When the auditor was asked, and its answer."""
        site, now = self._site, clock.now()
        if not (state and head.body):
            return None
        mark = state.sites[site.name].marks.get(head.body.store, 0)
        if state.writer != site.name and ORIGIN <= mark < head.version:
            return None  # It is on its way.
        while self._asked and now - self._asked[oldest := next(iter(self._asked))][0] > _AGAIN_S:
            del self._asked[oldest]
        if head.key not in self._asked:
            if len(self._asked) >= _MOST_KEYS:
                return None
            self._asked[head.key] = now, self._calls[site.stores.shard_index(head.key)].submit(head.key)
        return self._asked[head.key]

    async def _ask(self, cell: int, keys: list[Key]) -> list[bool]:
        try:
            whole = set(await ask_auditor(self._site, self._site.name, cell, Suspect(keys), _CALL_S))
        except Unreachable:
            whole = set()
        return [key in whole for key in keys]
