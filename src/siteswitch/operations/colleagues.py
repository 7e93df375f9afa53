"""The other controllers: which of them answer, and the swapping of casebooks with the other site."""

import asyncio
import contextlib
import math
from functools import partial

from siteswitch.network.calls import WHILE_ALIVE_S, NotDelivered, Unreachable
from siteswitch.protocol.cases import Finding
from siteswitch.protocol.messages import Call, Reply
from siteswitch.protocol.messages.auditors import Ping
from siteswitch.protocol.messages.controllers import Changes, Sync
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.retry import repeat
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.stores.base import StoreError
from siteswitch.stores.casebooks import held_back, passed_over, skipping

CHANGES = 10_000
_SILENT_S = 2.0
_UNREAD_S = 5.0


class Partly(StoreError):
    """The other site's findings are known here, but for these cells'."""

    def __init__(self, message: str, cells: set[int]) -> None:
        super().__init__(message)
        self.cells = cells


class Colleagues:
    def __init__(self, site: Site, name: str) -> None:
        self._site, self._name, self._casebook = site, name, site.stores.casebook
        self._heard: dict[str, tuple[float, list[str]]] = {}
        """When each controller last answered, and what operations it was running."""
        self._pulling = asyncio.Lock()
        self._cursor = ""
        self._distrusted: Version = 0
        self._pulled_at, self._read_at = -math.inf, clock.now()
        """When all the other site's records were last copied, and when any were."""

    def start(self) -> None:
        for place in self._site.config.places.values():
            for name in place.controllers:
                self._site.tasks.spawn(repeat(f"calling {name}", partial(self._ping, name), 0.3))
        self._site.tasks.spawn(self._site.journal.rest.repeat("copying the other casebook", self._pull_if_leading, 0.3))

    async def _ping(self, name: str) -> None:
        asked_at = clock.now()
        with self._site.journal.rest.expecting():
            running = await self._site.network.call(name, Ping(), _SILENT_S)
        if not (self.answers(name) and self.leads()):  # Nobody has tried to read the records so far.
            self._read_at = clock.now()
        self._heard[name] = asked_at, running

    def answers(self, controller: str) -> bool:
        return controller in self._heard and clock.now() - self._heard[controller][0] < _SILENT_S

    def runs(self, controller: str, operation: str) -> bool:
        return self.answers(controller) and operation in self._heard[controller][1]

    def peer_can_act(self) -> bool:
        """One of its controllers runs an operation, or can read the records from which it would take one over."""
        theirs = filter(self.answers, self._site.config.places[self._site.peer_name].controllers)
        return any(self._heard[name][1] or clock.now() - self._read_at < _UNREAD_S for name in theirs)

    def reachable(self, site: str) -> bool:
        if not (place := self._site.config.places.get(site)):  # It has lost its seat, and runs nothing.
            return False
        tips = self._site.journal.tips
        return any(map(self.answers, place.controllers)) or any(name in tips for name in place.keepers)

    def leads(self) -> bool:
        """Whether the site's background work falls to this controller. No harm is done if two think so."""
        here = self._site.config.places[self._site.name].controllers
        return next(name for name in here if name == self._name or self.answers(name)) == self._name

    async def await_peer(self) -> None:
        """Just after a start or a cut, no call to the other site's controllers has had time to be answered."""
        place, deadline = self._site.config.places[self._site.peer_name], clock.now() + 1.5 * _SILENT_S
        while not any(map(self.answers, place.controllers)) and clock.now() < deadline:
            await asyncio.sleep(0.05)

    async def call_peer(self, call: Call[Reply], timeout_s: float, again: Call[Reply] | None = None) -> Reply:
        """`again` is sent in place of `call` once that may have been delivered."""
        error: Unreachable = NotDelivered(f"no controller at {self._site.peer_name} answers")
        for name in filter(self.answers, self._site.config.places[self._site.peer_name].controllers):
            try:
                return await self._site.network.call(name, call, timeout_s)
            except Unreachable as failure:
                if not isinstance(failure, NotDelivered):
                    error, call = failure, again or call
        raise error

    async def _pull_if_leading(self) -> None:
        if self.leads() and self.reachable(self._site.peer_name):
            await self.pull()

    async def pull(self) -> None:
        async with self._pulling:
            # Our own copy has lost what we pulled if the database has gone backwards since.
            if (distrusted := self._site.journal.state.sites[self._site.name].rolled_back) != self._distrusted:
                self._cursor, self._distrusted = "", distrusted
            unstored: set[int] = set()
            while True:
                asked = skipping(self._cursor, unstored, len(self._site.stores.cells))
                cursor, operations, findings = await self.call_peer(Changes(asked), WHILE_ALIVE_S)
                self._read_at = clock.now()
                for operation in operations:
                    await self._casebook.save(operation)
                unstored |= await self._record(findings)
                self._cursor = held_back(cursor, self._cursor, unstored)
                if len(operations) + len(findings) < CHANGES // 2:
                    break
        if cells := unstored | passed_over(cursor):
            raise Partly(
                f"one of {self._site.name if unstored else self._site.peer_name}'s databases does not answer", cells
            )
        self._pulled_at = clock.now()

    async def has_peers_records(self) -> bool:
        """Whether they were copied just now. A controller that answers may be unable to read them."""
        if clock.now() - self._pulled_at > _SILENT_S:
            with contextlib.suppress(*FAULTS):
                async with asyncio.timeout(_SILENT_S / 2):
                    await asyncio.shield(self._site.tasks.spawn(self._pull_unless_busy()))
        return clock.now() - self._pulled_at <= _SILENT_S

    async def _pull_unless_busy(self) -> None:
        if not self._pulling.locked():
            with contextlib.suppress(*FAULTS):
                await self.pull()

    async def _record(self, findings: list[Finding]) -> set[int]:
        """Returns the cells that failed to."""
        stores, by_cell, failed = self._site.stores, dict[int, list[Finding]](), set[int]()
        for finding in findings:
            by_cell.setdefault(stores.shard_index(finding.key), []).append(finding)

        async def record(cell: int) -> None:
            try:
                await self._casebook.record(by_cell[cell])
            except StoreError:
                if len(stores.cells) == 1:
                    raise
                failed.add(cell)

        await together(map(record, by_cell))
        return failed

    async def exchange(self) -> None:
        await self.pull()
        await self.call_peer(Sync(), 120.0)
