"""One process's calls for parcels, and how long it waits for each."""

import asyncio
from collections import Counter

from siteswitch.network.calls import Network, Unreachable
from siteswitch.protocol.messages.parcels import FetchParcels, Kept
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock
from siteswitch.runtime.tasks import Tasks

_ANSWER_S, _LONGEST_ANSWER_S, _QUEUED_S = 15.0, 120.0, 600.0


class ParcelCalls:
    """A reply that is given up on still fills the link, so a link that is only thin must not pass for a silent keeper.

    A process's replies queue on one connection, and it waits until they have all stopped coming. Other processes'
    replies share the link too, which it can tell only from a reply that comes too late.
    """

    def __init__(self, network: Network, tasks: Tasks) -> None:
        self._network, self._tasks = network, tasks
        self._replies = Counter[str]()
        self._patient_until = 0.0

    async def ask(self, keeper: str, versions: list[Version]) -> Kept:
        given_up = False

        async def call() -> Kept:
            kept = await self._network.call(keeper, FetchParcels(versions), _QUEUED_S)
            self._replies[keeper] += 1
            if given_up:
                self._patient_until = clock.now() + _QUEUED_S
            return kept

        asking, replies, heard_at = self._tasks.spawn(call()), self._replies[keeper], clock.now()
        try:
            while not (await asyncio.wait([asking], timeout=_ANSWER_S))[0]:
                if replies != (replies := self._replies[keeper]):
                    heard_at = clock.now()
                elif clock.now() >= min(self._patient_until, heard_at + _LONGEST_ANSWER_S):
                    given_up = True
                    raise Unreachable(f"{keeper}: no answer in time")
            return asking.result()
        finally:
            if not given_up:
                asking.cancel()
