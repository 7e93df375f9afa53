"""The read check: bytes that match the row's digest, "not found", or "unavailable", and never anything else."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any, TypeVar

from siteswitch.guard.errors import Missing, NotFound, Unavailable
from siteswitch.guard.found import Found
from siteswitch.guard.freshness import Freshness, Pointer
from siteswitch.guard.held import Copy, Form, Held
from siteswitch.guard.lease import Lease
from siteswitch.guard.loading import Loader, Parts
from siteswitch.guard.transit import Transit
from siteswitch.protocol.keys import Head, Key, Link
from siteswitch.replication.misses import Misses
from siteswitch.runtime.tasks import each
from siteswitch.site import Site
from siteswitch.stores.base import StoreError
from siteswitch.stores.cached import CachedRow
from siteswitch.stores.wholeness import broken_links

T = TypeVar("T")

_CACHED_BYTES = {"content": 256 << 10, "blobs": 64 << 10}
_CACHED_DATA_BYTES = 256 << 10
MOST_HELD_BYTES = 512 << 10
"""Of a row's data and body together."""
_TINY_BYTES = 4 << 10
"""To fetch so small a body costs no more than to ask whether it is there."""
_EARLIER_S = 0.05
"""How long a read waits for an earlier one of its key, which will most likely bring what it needs."""
_UNDECIDED_S = 0.5
_ATTEMPTS = 4

AS_FOUND = Form[Found](lambda _, found: found, lambda found: 300 + len(found.data) + found.size)


class Reader:
    def __init__(self, site: Site, lease: Lease, held_bytes: int) -> None:
        self._tasks, self._stores, self._lease, self._holder = site.tasks, site.stores, lease, lease.holder
        self.held = Held(held_bytes)
        self.freshness = Freshness(site, lease)
        self._loader, self._misses, self._transit = Loader(site, lease), Misses(site), Transit(site, lease.holder)
        self._reads: dict[tuple[Key, Form[Any]], asyncio.Future[Copy[Any]]] = {}
        self._next_reads: dict[tuple[Key, Form[Any]], asyncio.Future[Copy[Any]]] = {}
        lease.on_deletes = self.held.drop

    async def read(self, key: Key, form: Form[T], *, filling: bool = False) -> T:
        """When `filling`, no client waits, and a great many keys are read. So the cache gets only their pointers,
        the bodies of the keys that they list are not looked for, and nothing that is missing is waited for."""
        copy = self.held.peek(key, form) if filling else self.held.use(key, form)
        if copy and await self._is_confirmed(copy):
            return copy.value
        if filling:
            return (await self._try(key, partial(self._copy, key, form, self.held.drops, True))).value
        return (await asyncio.shield(self.refresh(key, form))).value

    def refresh(self, key: Key, form: Form[T]) -> asyncio.Future[Copy[T]]:
        """The key's current copy, by a read that has not begun. All who find a busy key edited share one or two."""
        if not (next_read := self._next_reads.get((key, form))):
            next_read = self._next_reads[key, form] = asyncio.get_running_loop().create_future()
            next_read.add_done_callback(asyncio.Future.exception)  # All who waited for it may have gone.
            self._tasks.spawn(self._refresh(key, form, next_read))
        return next_read

    async def _refresh(self, key: Key, form: Form[T], read: asyncio.Future[Copy[T]]) -> None:
        if earlier := self._reads.get((key, form)):
            await asyncio.wait([earlier], timeout=_EARLIER_S)
        self._reads[key, form] = self._next_reads.pop((key, form))
        try:
            if not (earlier and (copy := self.held.peek(key, form)) and await self._is_confirmed(copy)):
                copy = await self._try(key, partial(self._copy, key, form, self.held.drops, False))
            read.set_result(copy)
        except Exception as error:
            read.set_exception(error)
        finally:
            if not read.done():
                read.set_exception(Unavailable("The read was broken off."))
            if self._reads.get((key, form)) is read:
                del self._reads[key, form]

    def _is_confirmed(self, copy: Copy[Any]) -> asyncio.Future[bool]:
        confirmed: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        self.freshness.confirm(copy, lambda yes: None if confirmed.done() else confirmed.set_result(yes))
        return confirmed

    async def size(self, key: Key) -> int:
        async def whole(pointer: Pointer) -> Head | None:
            head = pointer.row.head
            if not await self._check_links(pointer, filling=False):
                pointer.ticket = None
            if not await self._is_whole(pointer) and not await self._wait_for(head, partial(self._is_whole, pointer)):
                return None
            return head

        return body.size if (body := (await self._try(key, whole)).body) else 0

    async def _try(self, key: Key, complete: Callable[[Pointer], Awaitable[T | None]]) -> T:
        """What `complete` makes of the key's live row. A part may be missing just because a newer write has replaced
        it, so after None this looks again."""
        if not self._lease.valid:
            await self._lease.regain()
        try:
            for attempt in range(_ATTEMPTS):
                pointer = await self.freshness.look_up(key, use_cache=attempt == 0)
                # What was live after the read began may be returned, whatever is deleted or forgotten later.
                if await self._is_live(pointer) and (result := await complete(pointer)) is not None:
                    return result
        except StoreError as error:
            raise Unavailable("A store at this site does not answer.") from error
        raise Missing("Its content or file is missing at this site.")

    async def _is_live(self, pointer: Pointer) -> bool:
        """False if only a fresh look at the stores can say."""
        head, holder = pointer.row.head, self._holder
        verdict = holder.judge(head.key, head.version)
        if head.deleted and verdict == "live":
            self.freshness.fill(pointer, pointer.row)
        if verdict == "undecided" and not head.deleted:
            floor = holder.floor
            if not await self._lease.changed.until(
                lambda: holder.judge(head.key, head.version) != verdict, _UNDECIDED_S
            ):
                raise Unavailable("It is being deleted.")
            verdict = holder.judge(head.key, head.version)
            if verdict == "live" and holder.floor != floor:  # The delete may have been forgotten during the wait.
                return False
        if verdict == "deleted" or head.deleted:
            self.held.drop_others(head.key, 0)
            raise NotFound("There is no such key.")
        return True

    async def _copy(self, key: Key, form: Form[T], drops: int, filling: bool, pointer: Pointer) -> Copy[T] | None:
        head, era = pointer.row.head, self._holder.era
        if not await self._check_links(pointer, filling):
            era, pointer.ticket = -1, None
        if (copy := self.held.peek(key, form)) and copy.version == head.version:
            copy.era = era
            if pointer.ticket:
                self._tasks.spawn(self._is_whole(pointer, ask_store=False))
            return copy
        if not (parts := await self._parts(pointer, filling)):
            return None
        self.freshness.fill(pointer, CachedRow(head) if filling else _entry(head, parts))
        self.held.drop_others(key, head.version)
        found = Found.of(head, parts.data, parts.body)
        value = form.make(key[1], found)
        copy = Copy(key, form, head.version, value, tuple(link for link in head.links if link.version), era, 0)
        if len(parts.data) + found.size <= MOST_HELD_BYTES:
            copy.size = form.size(value)
            self.held.keep(copy, drops)
        return copy

    async def _parts(self, pointer: Pointer, filling: bool) -> Parts | None:
        head, data = pointer.row.head, pointer.row.data
        if pointer.body or not head.body:
            data = await self._loader.data(head) if data is None else data
            if data is not None:
                return Parts(data, pointer.body)
        elif parts := await self._loader.load(head, data):
            return parts
        if pointer.cached:  # Its cache entry says that it is whole, and the rows that list it believe that.
            await self._stores.evict([(head.key, head.version + 1)], failed=set())
        if filling:
            raise Missing("Its content or file is missing at this site.")
        return await self._wait_for(head, partial(self._loader.load, head, data))

    async def _wait_for(self, head: Head, look: Callable[[], Awaitable[T | None]]) -> T | None:
        """For this very version, which may be on its way or may be fetched. A busy key's newest is always ahead."""
        if arrived := await self._transit.arrival(head.version, look):
            return arrived
        return await look() if await self._misses.fetch(head, self._holder.state) else None

    async def _is_whole(self, pointer: Pointer, *, ask_store: bool = True) -> bool:
        """Whether the row's body is here. If so, the cache then says so too."""
        head, row = pointer.row.head, pointer.row
        if pointer.cached:
            return True
        if ask_store and head.body and head.body.size <= _TINY_BYTES:
            if not (parts := await self._loader.load(head, row.data)):
                return False
            row = _entry(head, parts)
        elif await self._loader.has_body(head, ask_store=ask_store):
            row = CachedRow(head, None if row.data else row.data)
        else:
            return False
        self.freshness.fill(pointer, row)
        return True

    async def _check_links(self, pointer: Pointer, filling: bool) -> bool:
        """Raises if a key that it lists is missing. False if one was excused by a delete that may yet be refused."""
        head = pointer.row.head
        if not (links := [link for link in head.links if link.version]):
            return True
        check = partial(self._check_link, filling)
        try:
            await (check(links[0]) if len(links) == 1 else each(links, check, at_once=64))
        except Missing:
            if pointer.cached:  # Other processes hold it, and check its files again only if the pointer goes.
                await self._stores.evict([(head.key, head.version + 1)], failed=set())
            raise
        return all(self._holder.judge(link.key, link.version) != "undecided" for link in links)

    async def _check_link(self, filling: bool, link: Link) -> None:
        pointer = await self.freshness.look_up(link.key)
        head, judge = pointer.row.head, self._holder.judge
        if judge(link.key, link.version) != "live":
            return
        if judge(link.key, head.version) != "live" or any(inner.version for inner in head.links):
            pointer.ticket = None  # An entry would also vouch for the keys that it lists, which nobody has checked.
        if head.version >= link.version and await self._is_whole(pointer, ask_store=not filling):
            return

        async def holds() -> bool:
            return judge(link.key, link.version) != "live" or not await broken_links(self._stores, [link])

        if not await holds() and (filling or not await self._wait_for_link(link, head, holds)):
            raise Missing("A file that it lists is missing at this site.")
        if head.version < link.version:  # The cache trails, and would go on hiding the file from this reader.
            await self._stores.evict([(link.key, link.version)], failed=set())

    async def _wait_for_link(self, link: Link, head: Head, holds: Callable[[], Awaitable[bool]]) -> bool:
        if await self._transit.arrival(link.version, holds):
            return True
        return await self._misses.fetch(head, self._holder.state) and await holds()


def _entry(head: Head, parts: Parts) -> CachedRow:
    """With the parts that are small enough to cache."""
    small = parts.body and head.body and head.body.size <= _CACHED_BYTES[head.body.store]
    data = parts.data if len(parts.data) <= _CACHED_DATA_BYTES else None
    return CachedRow(head, data, parts.body.read() if parts.body and small else None)
