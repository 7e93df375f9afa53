"""Which version of a key is current, by a look-up that begins after the read does.

The cache is asked first, and the primary if the cache has nothing. Nothing else vouches for a version. A store is
believed only if its answer shows that it has applied every delete that this process has forgotten; the deletes that it
still remembers are then laid over that answer. Only the primary's answer fills the cache, under a ticket taken before
the query and a lease that is still valid after it.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

from msgspec import Struct

from siteswitch.guard.errors import Missing, Unavailable
from siteswitch.guard.lease import Lease
from siteswitch.guard.read.doubts import Doubts, Moment
from siteswitch.guard.read.held import Copy
from siteswitch.guard.read.lately_lost import LatelyLost
from siteswitch.guard.read.lost import LOST
from siteswitch.payload import Payload
from siteswitch.protocol.journal import LATE_CELLS_S
from siteswitch.protocol.keys import Key, no_head
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import ANY_NUMBER, Batcher
from siteswitch.runtime.breaker import Breaker
from siteswitch.runtime.tasks import Signal, together
from siteswitch.site import Site
from siteswitch.site.lost_keys import Current, read_current
from siteswitch.site.notices import is_reset
from siteswitch.stores.base import NOTICE_ID_BYTES, Floors, StoreError
from siteswitch.stores.cached import CachedRow, encode, intact
from siteswitch.stores.sharded import Stores, cache_name

Then = Callable[[Copy[Any], bool], None]
_Ask = tuple[Copy[Any], Then]
_Confirm = Callable[[Copy[Any], Then], None]

_ROUND_S, _LONG_ROUND_S = 0.002, 0.01
_FULL_ROUND = 64
"""While reads overlap, a round waits this long after the last, or for so many keys. It costs as much as ten reads.
A cell's rounds are long: on a small machine each burst of packets, answers included, costs more than its reads."""
_FEW_READERS = 20
"""More processes than this could swamp the node of a very hot key, so they ask it more rarely, unless it is their
cell's own."""
_MOST_IN_A_ROUND = 1000
_JOINED_BYTES = 64 << 10
"""A row's data comes with its head if it is no larger, which bounds a batch."""
_ATTEMPTS = 4
_AWAITED_S = 5.0
"""How long a process that is filling waits for a key's first node, once its spare could take the entry."""

log = logging.getLogger(__name__)


class Pointer(Struct, gc=False):
    """A key's current row, and as much of its data and body as came with it."""

    row: CachedRow
    body: Payload | None = None
    cached: bool = False
    """It came from the cache, which has only rows whose bodies and files were whole."""
    ticket: "_Ticket | None" = None
    lost: Version = 0
    """If the key is lost, its newest lost put. It then has no ticket, so no cache ever vouches for its row."""
    node: "_CacheNode | None" = None
    """The one that gave the row or the ticket."""


class _CacheNode:
    """Batches the calls to one node, and passes it over after a failure."""

    def __init__(self, site: Site, lease: Lease, doubts: Doubts, index: int, lacking: _Confirm) -> None:
        self._name, self.cache, self._tasks = cache_name(index), site.stores.caches[index], site.tasks
        self._lease, self._holder, self._doubts = lease, lease.holder, doubts
        self._lacking = lacking
        self._last_notice: bytes | None = None
        self._heard_since: Moment = 0
        self._reset_at: Moment = 0
        """Its entries are all newer than this, so each still vouches for its links. Its silence does not."""
        self.breaker = Breaker(1.0)
        self.own = False
        self.trusted = True
        """It answered last time, and had caught up."""
        self.get = Batcher(site.tasks, self._get, at_once=4)
        self.fill = Batcher(site.tasks, self._fill, at_once=2, weigh=lambda entry: len(entry[3]))
        self.hearing = Batcher(site.tasks, self._hear_for, at_once=2, size=ANY_NUMBER)
        self._asks: list[_Ask] = []
        self._asking = False
        self._joined = Signal()
        self._riders: asyncio.Event | None = None
        self._next_round_at, self._enough = 0.0, _FULL_ROUND
        self._awaited_until: float | None = None

    def is_awaited(self) -> bool:
        """Ask it when the node gave no tickets. It may only be starting, and would then lack what its spare took."""
        self._awaited_until = self._awaited_until or clock.now() + _AWAITED_S
        return clock.now() < self._awaited_until

    def believes(self, mark: Version) -> bool:
        holder = self._holder
        self.trusted = mark >= max(holder.floor, holder.required.get(self._name, 0), self._lease.cache_floor)
        return self.trusted

    def ask(self, ask: _Ask) -> None:
        """It joins only a round that has not begun."""
        self._asks.append(ask)
        if not self._asking:
            self._asking = True
            self._tasks.spawn(self._run_rounds())
        elif len(self._asks) == self._enough:
            self._joined.notify()

    async def _next_round(self) -> None:
        """If one is about to begin, another call can share its packets."""
        if self._asks and self._next_round_at > clock.now():
            self._riders = self._riders or asyncio.Event()
            await self._riders.wait()

    async def _run_rounds(self) -> None:
        try:
            while self._asks:
                await self._joined.until(lambda: len(self._asks) >= self._enough, self._next_round_at - clock.now())
                # Taken first, or a call that came during the next pause would wait for a round that may never be.
                asks, self._asks = self._asks[:_MOST_IN_A_ROUND], self._asks[_MOST_IN_A_ROUND:]
                if self._riders:
                    self._riders.set()
                    self._riders = None
                    await asyncio.sleep(0)
                began = clock.now()
                self._tell(asks, await self._versions(list({copy.key: None for copy, _ in asks})))
                shared = self._lease.readers > _FEW_READERS and not self.own
                if shared or self._asks or asks[0][1] is not asks[-1][1]:
                    # If none came meanwhile, these may be all the callers that there are, and no more would join them.
                    self._enough = _FULL_ROUND if shared or self._asks else min(max(len(asks), 4), _FULL_ROUND)
                    self._next_round_at = began + (_LONG_ROUND_S if shared or self.own else _ROUND_S)
        finally:
            self._asking = False

    async def _versions(self, keys: list[Key]) -> dict[Key, Version | None]:
        """Nothing, if the node cannot be believed at the moment of returning."""
        if self.breaker.is_open:
            return {}
        try:
            mark, versions = await self._hear(keys)
        except Exception as error:  # Whatever it is, these reads must go on.
            if not isinstance(error, StoreError):
                log.exception("%s failed", self._name)
            self._failed()
            return {}
        return dict(zip(keys, versions, strict=True)) if self.believes(mark) and self._lease.valid else {}

    async def _hear(self, keys: list[Key]) -> tuple[Version, list[Version | None]]:
        heard = self._last_notice
        mark, versions, notices = await self.cache.versions(keys, heard or b"")
        self._last_notice = notices[0][:NOTICE_ID_BYTES] if notices else heard or b""
        if notices:
            self._heard_since = self._doubts.hear(notices, first=heard is None) or self._heard_since
            if is_reset(notices[-1]):
                self._reset_at = self._doubts.begin_anew()
        return mark, versions

    def _tell(self, asks: list[_Ask], current: dict[Key, Version | None]) -> None:
        judge, clears, now, since = self._holder.judge, self._doubts.clears, self._doubts.now, self._heard_since
        for copy, then in asks:
            key, version = copy.key, copy.version
            if (found := current.get(key)) is None:
                self._lacking(copy, then)
                continue
            is_current = found == version and judge(key, version) == "live"
            if copy.checked != now and clears(copy, since):
                copy.checked = now
            if is_current and copy.checked != now:  # Its links are in doubt, as may be those of every copy.
                self._lacking(copy, then)
            else:
                then(copy, is_current)

    async def hear(self) -> Moment | None:
        """Since when it has told of every notice. None if it does not answer, or is not believed."""
        if not self.breaker.is_open:
            with contextlib.suppress(StoreError):
                mark, _ = await self._hear([])
                return max(self._heard_since, self._reset_at) if self.believes(mark) else None
            self._failed()
        return None

    async def _hear_for(self, waiting: list[None]) -> list[Moment | None]:
        return [await self.hear()] * len(waiting)

    async def tickets(self, keys: list[Key]) -> dict[Key, "_Ticket"]:
        """None, if the node cannot be believed."""
        try:
            if not self.breaker.allows():
                return {}
            (mark, _), numbers = await self._hear([]), await self.cache.tickets(keys)
        except StoreError:
            self._failed()
            return {}
        self.breaker.succeeded()
        if not self.believes(mark):
            return {}
        self._awaited_until = None
        return {key: (self, number) for key, number in zip(keys, numbers, strict=True)}

    async def _get(self, keys: list[Key]) -> list[tuple[Version, bytes | None, bytes]]:
        """The tickets travel with the question, since a process that holds what it reads asks mostly in vain."""
        distinct = list(dict.fromkeys(keys))
        await self._next_round()
        try:
            if both := getattr(self.cache, "get_and_tickets", None):
                answers: Sequence[Any] = await both(distinct)
            else:
                answers = await together([self.cache.get(distinct), self.cache.tickets(distinct)])
        except StoreError:
            self._failed()
            raise
        self.breaker.succeeded()
        (mark, entries), tickets = answers
        by_key = {key: (mark, entry, ticket) for key, entry, ticket in zip(distinct, entries, tickets, strict=True)}
        return [by_key[key] for key in keys]

    async def _fill(self, entries: list[tuple[Key, bytes, Version, bytes]]) -> list[None]:
        await self._next_round()
        with contextlib.suppress(StoreError):
            await self.cache.fill(entries)
        return [None] * len(entries)

    def _failed(self) -> None:
        self.trusted = False
        self.breaker.failed()


_Ticket = tuple[_CacheNode, bytes]


async def _rows(stores: Stores, shard: int, keys: list[Key]) -> list[Current]:
    return [await read_current(stores, shard, keys, _JOINED_BYTES, newest_only=True)] * len(keys)


def _pointer(current: Current, key: Key, ticket: _Ticket | None) -> Pointer:
    row, lost = CachedRow(current.heads.get(key) or no_head(key), current.data.get(key)), current.lost.get(key)
    node = ticket[0] if ticket else None
    return Pointer(row, lost=lost[-1].version) if lost else Pointer(row, ticket=ticket, node=node)


class Freshness:
    def __init__(self, site: Site, lease: Lease) -> None:
        self._stores, self._lease, self._holder = site.stores, lease, lease.holder
        self.doubts = Doubts(lease.holder, len(site.stores.rows))
        self._lately_lost = LatelyLost(lease.holder)
        self._renewers: dict[int, _Confirm] = {}
        self._alike: dict[tuple[int, ...], tuple[int, ...]] = {}
        self._nodes = [
            _CacheNode(site, lease, self.doubts, index, self._lacking) for index in range(len(site.stores.caches))
        ]
        self._rows = [
            Batcher(site.tasks, partial(_rows, site.stores, cell.index), at_once=2, size=200, sheds=True)
            for cell in site.stores.cells
        ]

    def favour(self, cell: int, renew: _Confirm) -> None:
        """Most of this process's reads are of that cell's keys. `renew` is asked about those for which the cache cannot
        vouch."""
        self._renewers[cell] = renew
        if favour := getattr(self._stores.rows[cell], "favour", None):
            favour()
        for index in self._stores.caches_of(cell):
            self._nodes[index].own = True

    def confirm(self, copy: Copy[Any], then: Then) -> None:
        """Tell `then` whether the cache vouches for the copy. If it does not, only `look_up` can say more.

        Nearly every read takes this path, so it has no task and no future for each. `then` must not raise.
        """
        if copy.value is None and self._holder.may_lack_revisions:  # An absence. See `collected.py`.
            return then(copy, False)
        if not copy.homes:
            homes = self._stores.cache_homes(copy.key)
            copy.homes = self._alike.setdefault(homes, homes)
        for index in self._homes(copy.key) if self._holder.closed_shards else copy.homes:
            if (node := self._nodes[index]).trusted:
                return node.ask((copy, then))
        return self._lacking(copy, then)

    def _lacking(self, copy: Copy[Any], then: Then) -> None:
        renew = self._renewers.get(self._stores.shard_index(copy.key))
        return renew(copy, then) if renew else then(copy, False)

    async def hear_all(self, keys: Sequence[Key]) -> Moment | None:
        """Take the notices of all these keys' cache nodes, since one that was emptied has lost its own. Returns since
        when none has been missed, or None if no node can say. Each notice goes to every node."""
        nodes = [self._nodes[index] for index in sorted({index for key in keys for index in self._homes(key)})]
        moments = await together(node.hear() for node in nodes)
        return min((moment for moment in moments if moment is not None), default=None)

    async def links_stand(self, copy: Copy[Any], pointer: Pointer) -> bool:
        """Whether the last check of its links still holds. Only a node that has kept every notice since can say."""
        if not (copy.links and pointer.node and self.doubts.clears(copy)):
            return False
        since = await pointer.node.hearing.submit(None)
        return since is not None and self.doubts.clears(copy, since)

    async def confirm_all(self, copies: Sequence[Copy[Any]]) -> set[Key]:
        """Those that the cache vouches for."""
        answers: dict[Key, bool] = {}
        answered = asyncio.Event()

        def note(copy: Copy[Any], yes: bool) -> None:
            answers[copy.key] = yes
            if len(answers) == len(copies):
                answered.set()

        for copy in copies:
            self.confirm(copy, note)
        if copies:
            await answered.wait()
        return {key for key, yes in answers.items() if yes}

    def _homes(self, key: Key) -> tuple[int, ...]:
        """None for a shard that a failover has left behind, since it has evicted nothing of that shard's."""
        if (closed := self._holder.closed_shards) and self._stores.shard_index(key) in closed:
            return ()
        return self._stores.cache_homes(key)

    async def look_up(self, key: Key, *, use_cache: bool = True, to_serve: bool = False) -> Pointer:
        """As of a store that is up to the holder's floor at the moment of returning. Judge it before any wait.

        If the caller is `to_serve` this very key, it may raise `Missing` for a lost one.
        """
        if self._holder.closed_shards:
            await self._lease.await_promotion(self._stores.shard_index(key), LATE_CELLS_S)
        ticket = None
        for index in self._homes(key) if use_cache else ():
            if (node := self._nodes[index]).breaker.allows():
                with contextlib.suppress(StoreError):
                    mark, entry, number = await node.get.submit(key)
                    if node.believes(mark):
                        if entry and (cached := intact(key, entry)):
                            return Pointer(*cached, cached=True, node=node)
                        ticket = node, number
                        break
        if to_serve and self._lately_lost.is_still_lost(key, ticket):
            raise Missing(LOST)
        shard = self._stores.shard_index(key)
        for _ in range(_ATTEMPTS):
            current = await self._rows[shard].submit(key)
            if self._believes(shard, current.floors):
                if to_serve and ticket and current.states.get(key) == "open":
                    self._lately_lost.note(key, ticket, current.lost[key][-1].version)
                return _pointer(current, key, ticket if self._may_fill(current.floors) else None)
        raise Unavailable("This site's database is still catching up.")

    async def look_up_all(self, shard: int, keys: list[Key], *, with_data: bool, insist: bool) -> list[Pointer]:
        """As `look_up`, for many keys of one shard that the cache is thought to lack. It may `insist` on tickets."""
        tickets: dict[Key, _Ticket] = {}
        homes = {key: self._homes(key) for key in keys}
        for turn in range(2):
            by_node: dict[int, list[Key]] = {}
            for key, indexes in homes.items():
                if turn < len(indexes) and key not in tickets:
                    by_node.setdefault(indexes[turn], []).append(key)
            for taken in await together(self._nodes[index].tickets(part) for index, part in by_node.items()):
                tickets |= taken
        if insist and self._nodes:
            passed_over = {
                first for key, (node, _) in tickets.items() if node is not (first := self._nodes[homes[key][0]])
            }
            if len(tickets) < len(keys) or sum(node.is_awaited() for node in passed_over):
                raise Unavailable("This site's cache does not answer, or is still catching up.")
        current = await self.read_all(shard, keys, with_data=with_data)
        if not self._lease.valid:
            raise Unavailable("This process has lost its lease.")
        tickets = tickets if self._may_fill(current.floors) else {}
        return [_pointer(current, key, tickets.get(key)) for key in keys]

    async def read_all(self, shard: int, keys: list[Key], *, with_data: bool) -> Current:
        current = await read_current(self._stores, shard, keys, _JOINED_BYTES if with_data else None, newest_only=True)
        if not self._believes(shard, current.floors):
            raise Unavailable("This site's database is still catching up.")
        return current

    def _may_fill(self, floors: Floors) -> bool:
        return self._lease.valid and floors.tombstones >= self._holder.fills_from

    def _believes(self, shard: int, floors: Floors) -> bool:
        return floors.rows >= self._holder.rows_floor(shard) and floors.tombstones >= self._holder.floor

    async def fill_all(self, pointers: Sequence[Pointer]) -> None:
        """As `fill`, with nothing but their heads. It raises if a node fails."""
        by_node: dict[_CacheNode, list[tuple[Key, bytes, Version, bytes]]] = {}
        for pointer in pointers:
            if pointer.ticket:
                (node, ticket), head = pointer.ticket, pointer.row.head
                by_node.setdefault(node, []).append((head.key, ticket, head.version, encode(CachedRow(head))))
        await together(node.cache.fill(entries) for node, entries in by_node.items())

    def fill(self, pointer: Pointer, row: CachedRow) -> None:
        """Call it once the row's body and files have been found whole."""
        if pointer.ticket:
            node, ticket = pointer.ticket
            node.fill.submit((row.head.key, ticket, row.head.version, encode(row)))
