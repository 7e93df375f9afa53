"""The read check: bytes that match the row's digest, "not found", or "unavailable", and never anything else."""

import asyncio
import sys
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

from siteswitch.guard import counting
from siteswitch.guard.errors import Missing, NotFound, Unavailable
from siteswitch.guard.lease import Lease
from siteswitch.guard.read.collected import expect_known
from siteswitch.guard.read.doubts import HASH_BITS, UNCHECKED, Moment
from siteswitch.guard.read.found import Found
from siteswitch.guard.read.freshness import Freshness, Pointer
from siteswitch.guard.read.giving_way import GivingWay
from siteswitch.guard.read.held import Copy, Form, Held
from siteswitch.guard.read.loading import Loader, Parts
from siteswitch.guard.read.lost import LOST
from siteswitch.guard.read.transit import ON_WAIT, Transit
from siteswitch.protocol.keys import MAX_NAME_BYTES, Head, Key, Link, key_hash
from siteswitch.protocol.links import is_on_its_way, may_have_passed_a_loss
from siteswitch.replication.evict import evict_if_possible
from siteswitch.replication.misses import Misses
from siteswitch.runtime.batcher import Batcher
from siteswitch.runtime.faults import NoRoom
from siteswitch.runtime.tasks import each
from siteswitch.site import Site
from siteswitch.site.links import judge_links, no_look
from siteswitch.site.notices import Notice, doubt_keys
from siteswitch.site.wholeness import is_whole
from siteswitch.stores.base import NEAREST_BYTES, StoreError
from siteswitch.stores.cached import CachedRow

T = TypeVar("T")
R = TypeVar("R")

_CACHED_BYTES = {"content": 256 << 10, "blobs": 64 << 10}
_CACHED_DATA_BYTES = 256 << 10
MOST_HELD_BYTES = 512 << 10
"""Of a row's data and body together."""
_TINY_BYTES = 4 << 10
"""So small a body goes into the cache when a row that lists it is checked."""
_NOTICE_S = 0.002
"""For each cache node, how long a process gathers the keys that it has missed before it tells all the nodes."""
_EARLIER_S = 0.05
"""How long a read waits for an earlier one of its key, which will most likely bring what it needs."""
_UNDECIDED_S = 0.5
_ATTEMPTS = 4
_LINK_BYTES = 80
"""What each link of a `Found` takes besides its two strings, whether or not its key exists."""


def _size_of(found: Found) -> int:
    links = sum(_LINK_BYTES + sys.getsizeof(kind) + sys.getsizeof(name) for kind, name in found.links)
    return 300 + len(found.data) + found.size + links + (len(str(found.original)) + 900 if found.original else 0)


AS_FOUND = Form[Found](lambda _, found: found, _size_of)
ABSENT = Form[None](lambda *_: None, lambda _: 0, share=0.02)
"""That a key is deleted, or was never written. It has its tombstone's version, or 0, and is confirmed like any copy."""
NO_SUCH_KEY = "There is no such key."


class Reader:
    def __init__(self, site: Site, lease: Lease, held_bytes: int) -> None:
        self._tasks, self._stores, self._lease, self._holder = site.tasks, site.stores, lease, lease.holder
        self._site = site
        self.held = Held(held_bytes)
        counting.HELD_KEYS.set_function(self.held.__len__)
        counting.HELD_BYTES.set_function(lambda held=self.held: held.size)  # type: ignore[misc]
        self.freshness = Freshness(site, lease)
        self.loader, self._misses, self._transit = Loader(site, lease), Misses(site), Transit(site, lease.holder)
        self.giving_way = GivingWay(site, lease.holder)
        self._notices = Batcher(site.tasks, self._post, at_once=1, linger_s=_NOTICE_S * len(site.stores.caches))
        self._lost_links = [Batcher(site.tasks, self._are_lost, at_once=2, size=200) for _ in site.stores.rows]
        self._reads: dict[tuple[Key, Form[Any]], asyncio.Future[Copy[Any]]] = {}
        self._next_reads: dict[tuple[Key, Form[Any]], asyncio.Future[Copy[Any]]] = {}
        self._impatient: dict[asyncio.Future[Copy[Any]], list[Callable[[], None]]] = {}
        lease.on_deletes = self.held.drop

    async def read(self, key: Key, form: Form[T], *, filling: bool = False) -> T:
        """When `filling`, no client waits, and a great many keys are read. So the cache gets only their pointers,
        the records are believed about the keys that they list, and nothing that is missing is waited for."""
        copy = self.held.peek(key, form) if filling else self.held.use(key, form)
        if copy and await self._is_confirmed(copy):
            return copy.value
        if not copy and (absent := self.held.use(key, ABSENT)) and await self._is_confirmed(absent):
            raise NotFound(NO_SUCH_KEY)
        if filling:
            return (await self._try(key, partial(self._copy, key, form, self.held.drops, True))).value
        return (await asyncio.shield(self.refresh(key, form))).value

    def may_refresh(self, key: Key) -> bool:
        """For a key that has not been through the guard: it is well formed, and no adopted bucket may have it."""
        config = self._site.config
        is_own = key[0] in config.kinds and key[0] not in config.adopt.buckets
        with suppress(UnicodeEncodeError):
            return is_own and 1 <= len(key[1].encode()) <= MAX_NAME_BYTES
        return False

    def has_next_read(self, key: Key, form: Form[Any]) -> bool:
        return (key, form) in self._next_reads

    def refresh(self, key: Key, form: Form[T], on_wait: Callable[[], None] | None = None) -> asyncio.Future[Copy[T]]:
        """The key's current copy, by a read that has not begun. All who find a busy key edited share one or two.

        `on_wait` is called, once, if the read has to wait for a body that is on its way to the standby.
        """
        if not (next_read := self._next_reads.get((key, form))):
            next_read = self._next_reads[key, form] = asyncio.get_running_loop().create_future()
            next_read.add_done_callback(asyncio.Future.exception)  # All who waited for it may have gone.
            self._tasks.spawn(self._refresh(key, form, next_read))
        if on_wait:
            self._impatient.setdefault(next_read, []).append(on_wait)
        return next_read

    def _tell_the_impatient(self, read: asyncio.Future[Copy[Any]]) -> None:
        for on_wait in self._impatient.pop(read, ()):
            on_wait()

    async def _refresh(self, key: Key, form: Form[T], read: asyncio.Future[Copy[T]]) -> None:
        if earlier := self._reads.get((key, form)):
            await asyncio.wait([earlier], timeout=_EARLIER_S)
        self._reads[key, form] = self._next_reads.pop((key, form))
        if read in self._impatient:
            ON_WAIT.set(partial(self._tell_the_impatient, read))
        try:
            if not (earlier and (copy := self.held.peek(key, form)) and await self._is_confirmed(copy)):
                copy = await self._try(key, partial(self._copy, key, form, self.held.drops, False))
            read.set_result(copy)
        except Exception as error:
            read.set_exception(error)
        finally:
            self._impatient.pop(read, None)
            if not read.done():
                read.set_exception(Unavailable("The read was broken off."))
            if self._reads.get((key, form)) is read:
                del self._reads[key, form]

    def _is_confirmed(self, copy: Copy[Any]) -> asyncio.Future[bool]:
        confirmed: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        self.freshness.confirm(copy, lambda _, yes: None if confirmed.done() else confirmed.set_result(yes))
        return confirmed

    async def size(self, key: Key) -> int:
        async def whole(pointer: Pointer) -> Head | None:
            head = pointer.row.head
            if not await self._check_links(pointer, seen=False, wait=True):
                pointer.ticket = None
            is_here = partial(self._is_whole, pointer)
            return head if await is_here() or await self._wait_for(head, is_here) else None

        return body.size if (body := (await self._try(key, whole)).body) else 0

    async def read_unless_large(
        self, key: Key, form: Form[T], look: Callable[[Head, bytes], Awaitable[R | None]]
    ) -> T | R:
        """As `read`, but a body that is too large to hold is left to `look`, which gets the head and the row's data,
        and returns None if the body is missing."""

        async def complete(pointer: Pointer) -> T | R | None:
            if not (head := pointer.row.head).body or head.body.size <= MOST_HELD_BYTES:
                copy = await self._copy(key, form, drops, False, pointer)
                return copy.value if copy else None

            async def look_now() -> R | None:
                data = await self.loader.data(head) if pointer.row.data is None else pointer.row.data
                return None if data is None else await look(head, data)

            await self._check_links(pointer, seen=False, wait=True)
            if found := await look_now():
                return found
            await self._missed(pointer)
            return await self._wait_for(head, look_now)

        if (held := self.held.use(key, form)) and await self._is_confirmed(held):
            return held.value
        drops = self.held.drops
        return await self._try(key, complete)

    async def _try(self, key: Key, complete: Callable[[Pointer], Awaitable[T | None]]) -> T:
        """What `complete` makes of the key's live row. A part may be missing just because a newer write has replaced
        it, so after None this tries any other version."""
        if not self._lease.valid:
            await self._lease.regain()
        failed = None
        try:
            for attempt in range(_ATTEMPTS):
                pointer = await self.freshness.look_up(key, use_cache=attempt == 0, to_serve=True)
                # What was live after the read began may be returned, whatever is deleted or forgotten later.
                if await self._is_live(pointer):
                    if pointer.row.head.version == failed:
                        break
                    if (result := await complete(pointer)) is not None:
                        return result
                    failed = pointer.row.head.version
        except (NoRoom, OSError) as error:  # A large body passes through the temporary directory.
            raise Unavailable(f"This process cannot hold the body: {error}") from error
        except StoreError as error:
            raise Unavailable("A store at this site does not answer.") from error
        raise Missing("Its content or file is missing at this site.")

    async def _is_live(self, pointer: Pointer) -> bool:
        """False if only a fresh look at the stores can say."""
        head, holder = pointer.row.head, self._holder
        if holder.may_lack_revisions:
            await expect_known(self._stores, holder, head)
        if pointer.lost:
            if holder.judge(head.key, pointer.lost) == "deleted":
                raise NotFound(NO_SUCH_KEY)
            self._misses.ask(head, holder.state)  # A give-up falls back on its body, which the old site may yet give.
            raise Missing(LOST)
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
            self.held.drop_others(head.key, head.version if head.deleted else 0)
            if verdict == "live":
                self.held.keep(Copy(head.key, ABSENT, head.version, None, (), 0, 0), self.held.drops)
            counting.misses(head.key[0], "not_found").inc()
            raise NotFound(NO_SUCH_KEY)
        return True

    async def _copy(self, key: Key, form: Form[T], drops: int, filling: bool, pointer: Pointer) -> Copy[T] | None:
        head, checked = pointer.row.head, self.freshness.doubts.now
        older = self.held.peek(key, form)
        copy = older if older and older.version == head.version else None
        if not filling:
            counting.misses(key[0], "unconfirmed" if copy else "edited" if older else "not_held").inc()
        if older and not copy and older.links == _marks(head) and await self.freshness.links_stand(older, pointer):
            checked = older.checked  # An edit seldom changes what a row lists.
        elif head.links:
            seen = filling or bool(copy and self._stores.caches)
            if not await self._check_links(pointer, seen=seen, wait=not filling):
                checked, pointer.ticket = UNCHECKED, None
        if copy:
            copy.checked = checked
            if pointer.ticket:
                self._tasks.spawn(self._vouch(pointer))
            return copy
        if not (parts := await self._parts(pointer, form, filling)):
            return None
        if parts.stored:
            self.freshness.fill(pointer, CachedRow(head) if filling else _entry(head, parts))
        return self.keep(head, parts, form, checked, drops)

    def keep(self, head: Head, parts: Parts, form: Form[T], checked: Moment, drops: int) -> Copy[T]:
        """`checked` and `drops` are from before the row and its links were read."""
        kind, name = head.key
        found = Found.of(head, parts.data, parts.body)
        value = form.make(name, found)
        copy = Copy((sys.intern(kind), name), form, head.version, value, _marks(head), checked, 0)
        if parts.stored and len(parts.data) + found.size <= MOST_HELD_BYTES:
            copy.size = form.size(value)
            self.held.keep(copy, drops)
        self.held.drop_others(copy.key, head.version)
        return copy

    async def _parts(self, pointer: Pointer, form: Form[Any], filling: bool) -> Parts | None:
        head, data = pointer.row.head, pointer.row.data
        if pointer.body or not head.body:
            data = await self.loader.data(head) if data is None else data
            if data is not None:
                return Parts(data, pointer.body)
        elif parts := await self.loader.load(head, data):
            return parts
        await self._missed(pointer)
        if filling:
            raise Missing("Its content or file is missing at this site.")

        def render() -> Parts | None:
            """A busy key's newest row is always ahead of its body, so its readers would all wait, all the time."""
            busy = self._transit.is_busy(head.key, head.version, overlapping=self.has_next_read(head.key, form))
            if busy and data is not None and (body := self.loader.render(head, data)):
                return Parts(data, body, stored=False)
            return None

        async def look() -> Parts | None:
            return render() or await self.loader.load(head, data)

        return render() or await self._wait_for(head, look)

    async def _missed(self, pointer: Pointer) -> None:
        """If it may have been whole here, other processes may hold rows that list it, and have to be told.

        A failover can leave thousands of keys that never were, so their readers must stay quiet.
        """
        head, state, doubts = pointer.row.head, self._holder.state, self.freshness.doubts
        if pointer.cached:
            await evict_if_possible(self._stores, [(head.key, head.version + 1)])
        elif state and head.body and not doubts.has_heard_of(head.key):
            written_here = state.writer == self._site.name and head.version > state.opened
            verified = head.version <= state.sites[self._site.name].marks.get(head.body.store, 0)
            with suppress(StoreError):
                if not (written_here or verified) or await self.loader.with_findings([head.key]):
                    return
        else:
            return
        doubts.note(Notice([key_hash(head.key)]))
        await self._notices.submit(head.key)

    async def _post(self, keys: list[Key]) -> list[None]:
        await doubt_keys(self._site, keys)
        return [None] * len(keys)

    async def _wait_for(self, head: Head, look: Callable[[], Awaitable[T | None]]) -> T | None:
        """For this very version, which may be on its way or may be fetched."""
        if arrived := await self._transit.arrival(head.version, look):
            return arrived
        return await look() if await self._misses.fetch(head, self._holder.state) else None

    async def _vouch(self, pointer: Pointer) -> None:
        """Put a held key's pointer back in the cache, where it says that the key is whole."""
        head = pointer.row.head
        if not self.freshness.doubts.is_open(head.key) and await self.loader.is_on_record(head):
            self.freshness.fill(pointer, CachedRow(head))
        else:
            await self._is_whole(pointer)

    async def _is_whole(self, pointer: Pointer, *, seen: bool = False) -> bool:
        """Whether the row's body is here. It is read, unless the cache says that somebody has, or it has been `seen`
        before and the records say that nothing has happened to it."""
        head, row, doubts = pointer.row.head, pointer.row, self.freshness.doubts
        began, doubted = doubts.now, doubts.is_open(head.key)
        if not doubted and (pointer.cached or (seen and await self.loader.is_on_record(head))):
            return True
        if head.body and head.body.size <= _TINY_BYTES:
            whole = bool(parts := await self.loader.load(head, row.data))
            row = _entry(head, parts) if parts else row
        else:
            if head.body and head.body.size <= NEAREST_BYTES:
                whole = await self.loader.body((head.key, head.version), head.body) is not None
            else:
                whole = await is_whole(self._stores, (head.key, head.version), head.body)
            row = CachedRow(head, None if row.data else row.data)
        if not whole:
            await self._missed(pointer)
            pointer.cached = False
            return False
        if doubted:
            doubts.prove(head.key, began)
        self.freshness.fill(pointer, row)
        return True

    async def _check_links(self, pointer: Pointer, *, seen: bool, wait: bool) -> bool:
        """Raises if a key that it lists is missing. False if the answer may not last: one was excused by a delete that
        may yet be refused, or only the cache vouches for it, since its database has gone backwards and may lose it."""
        if not (links := pointer.row.head.links):
            return True
        check, lasting = partial(self.check_link, seen=seen, wait=wait), not self._any_rolled_back(links)
        await (check(links[0]) if len(links) == 1 else each(links, check, at_once=64))
        return lasting and all(self._holder.judge(link.key, link.version) != "undecided" for link in links)

    def _any_rolled_back(self, links: Sequence[Link]) -> bool:
        if not (state := self._holder.state) or not (site := state.sites[self._site.name]).rolled_back:
            return False
        reached = min(site.marks.get("rows", 0), site.marks.get("tombstones", 0))
        return any(site.owed(self._stores.shard_index(link.key)) > reached for link in links)

    async def check_link(self, link: Link, *, seen: bool, wait: bool) -> int:
        """Raises unless it is met. The cache can show that of a usual one.

        Returns about how many bytes it may have had to read.
        """
        doubts = self.freshness.doubts
        noticed = doubts.has_heard_of(link.key) and doubts.is_open(link.key)  # Its loss may come before its eviction.
        pointer = await self.freshness.look_up(link.key, use_cache=not noticed)
        head, judge = pointer.row.head, self._holder.judge

        def is_excused() -> bool:
            """A delete that may yet be refused excuses no lost key, and no version that has never been here."""
            verdict = judge(link.key, max(link.version, head.version, pointer.lost))
            return verdict == "deleted" or (
                verdict == "undecided" and head.version >= link.version and not pointer.lost
            )

        if is_excused():
            return 0
        if judge(link.key, link.version) == "deleted":  # The stores may lack that delete, and the key is in use again.
            link = Link(link.key, 0)
        may_be_lost = pointer.lost or may_have_passed_a_loss(self._holder.state, link, head)
        if may_be_lost and await self._lost_links[self._stores.shard_index(link.key)].submit(link):
            raise Missing("A write of a file that it lists was lost, and has not been repaired or settled yet.")
        if judge(link.key, head.version) != "live" or head.links:
            pointer.ticket = None  # An entry would also vouch for the keys that it lists, which nobody has checked.
        size = head.body.size if head.body and not pointer.cached else 0
        if head.version >= link.version and await self._is_whole(pointer, seen=seen):
            return size

        async def holds() -> bool:
            return is_excused() or (await judge_links(self._stores, [link], is_arriving=self._is_arriving))[link].is_met

        if not await holds() and not (wait and await self._wait_for_link(link, head, holds)):
            raise Missing("A file that it lists is missing at this site.")
        if head.version < link.version:  # The cache trails, and would go on hiding the file from this reader.
            await evict_if_possible(self._stores, [(link.key, link.version)])
        return size

    async def _are_lost(self, links: list[Link]) -> list[bool]:
        verdicts = await judge_links(self._stores, links, no_look)
        return [bool(verdicts[link].awaits) for link in links]

    def _is_arriving(self, head: Head) -> bool:
        """A notice may tell of a failover before the lease does."""
        return is_on_its_way(self._holder.state, self._site.name, head) and not self.freshness.doubts.is_open(head.key)

    async def _wait_for_link(self, link: Link, head: Head, holds: Callable[[], Awaitable[bool]]) -> bool:
        if await self._transit.arrival(max(link.version, head.version), holds):
            return True
        return await self._misses.fetch(head, self._holder.state) and await holds()


def _marks(head: Head) -> tuple[int, ...]:
    return tuple([link.version << HASH_BITS | key_hash(link.key) for link in head.links])


def _entry(head: Head, parts: Parts) -> CachedRow:
    """With the parts that are small enough to cache."""
    small = parts.body and head.body and head.body.size <= _CACHED_BYTES[head.body.store]
    data = parts.data if len(parts.data) <= _CACHED_DATA_BYTES else None
    return CachedRow(head, data, parts.body.read() if parts.body and small else None)
