"""Content in one Cassandra cluster that spans both sites, read and written at LOCAL_QUORUM.

Each configured host gets a session that may use that host alone. The driver would otherwise dial the peers that it
discovers, going around whatever route the configuration names.

A body is a partition of parts, and exists once part 0 does, which is written last.
"""

import asyncio
import contextlib
import ctypes
import hashlib
import math
import os
import uuid
from collections import deque
from collections.abc import AsyncIterator, Callable, Sequence
from functools import partial
from typing import Any

import acsylla  # type: ignore[import-untyped]
from acsylla.errors import (  # type: ignore[import-untyped]
    CassErrorLibNoHostsAvailable,
    CassErrorServerInvalidQuery,
    CassErrorServerOverloaded,
    CassErrorServerReadTimeout,
    CassErrorServerUnavailable,
    CassErrorServerWriteTimeout,
    CassException,
)

from siteswitch.config import Authority, ContentConfig, split_address
from siteswitch.payload import Payload
from siteswitch.protocol.cases import Problem
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import Batcher, batches
from siteswitch.runtime.names import addresses_of
from siteswitch.runtime.tasks import Tasks, each, together
from siteswitch.stores.base import Busy, ObjectId, StoreError
from siteswitch.stores.cassandra import checks as cassandra_checks
from siteswitch.stores.cassandra.checks import GRACE_S, has_neighbours
from siteswitch.stores.cassandra.ring import Ring
from siteswitch.stores.cassandra.timestamps import PLAIN, removal_above
from siteswitch.stores.endpoints import DEADLINE_SECONDS, Connection, Endpoints
from siteswitch.stores.object_names import name_of, object_of
from siteswitch.stores.ownership import VETTED_S, Ownership
from siteswitch.stores.quickest import Quickest

_PART_BYTES = 256 << 10
_PARTS_AT_ONCE = 8
_NAMES_PER_READ = 50
_READS_AT_ONCE = 16
_GETS_PER_READ = 16
_BULK_READS_AT_ONCE = 4
"""Every web process of a site may be filling itself at the same time."""
_NAME_WEIGHT_BYTES = 20_000
"""A read of many bodies gets as long as a write of so much for each, before another host is asked too."""
_PUTS_PER_BATCH = 24
_BATCHED_BYTES, _FULL_BATCH_BYTES = 12 << 10, 32 << 10
"""The largest body that joins a batch, and what fills one. By default a node refuses a batch of over 50 KiB."""
_ROW_OVERHEAD_BYTES = 100
_INSERT = "INSERT INTO {keyspace}.bodies_v1 (name, part, parts, bytes) VALUES (?, ?, ?, ?) USING TIMESTAMP ?"
_REMOVALS_AT_ONCE = 2
_TIMESTAMP_READS_AT_ONCE = 6
_LEAST_PAGE, _PAGE = 16, 1000
_LISTING_WEIGHT_BYTES = 3 << 20
"""A page of a listing gets as long as a write of so much, which is over a second, before another host is asked too."""
_LOWEST_TOKEN = -(1 << 63)
_REOPEN_AFTER_SECONDS = 5.0
_UNUSED_SECONDS = 60.0
"""A session takes two threads and 18 descriptors, so one that has had no request for this long is closed."""
_LINGER_SECONDS = 5.0
"""Longer than the driver waits for a connection."""
_BUSY = (CassErrorServerOverloaded, CassErrorServerReadTimeout, CassErrorServerWriteTimeout)
_REFUSED_WHOLE = (CassErrorServerInvalidQuery, CassErrorServerUnavailable)

TABLES = {
    "bodies_v1": "name text, part int, parts int, bytes blob, PRIMARY KEY (name, part)",
    "owners_v1": "datacenter text PRIMARY KEY, owner text",
    "beacons_v1": "datacenter text PRIMARY KEY, version bigint",
}

_LONE_GRACE_S = 300
"""With one replica in each site nothing rests on hints: the auditors copy and remove each site's bodies themselves."""


def table_id(keyspace: str, table: str) -> uuid.UUID:
    """Two nodes that create one table at once would otherwise each pick an id, and then disagree for good."""
    return uuid.uuid5(uuid.NAMESPACE_OID, f"siteswitch.{keyspace}.{table}")


def _weight(body: tuple[str, bytes]) -> int:
    return len(body[0]) + len(body[1]) + _ROW_OVERHEAD_BYTES


_closed: deque[tuple[float, Any]] = deque()
_unfreed: dict[int, Any] = {}
"""Every session, open or closed, by its id."""


async def _close(session: Any) -> None:
    """The driver aborts the process if a session is freed while it is still giving up a reconnection. Until it is
    freed it keeps its threads and descriptors."""
    try:
        await session.close()
    finally:
        _free_closed()
        _closed.append((clock.now() + _LINGER_SECONDS, session))
        asyncio.get_running_loop().call_later(_LINGER_SECONDS + 0.1, _free_closed)


def _free_closed() -> None:
    with contextlib.suppress(IndexError):
        while _closed[0][0] < clock.now():
            _unfreed.pop(id(_closed.popleft()[1]), None)


def _disown() -> None:
    """Freeing a session waits for its threads, which a forked child lacks. So there none is freed, even at exit."""
    for session in _unfreed.values():
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(session))


os.register_at_fork(after_in_child=_disown)


class _Connecting(asyncio.Task[Any]):
    """It always runs to its end, even when the event loop is ending. The driver frees a cancelled session at once, and
    if that is still connecting, it waits for ever with the interpreter's lock held."""

    def cancel(self, msg: object = None) -> bool:
        return False


class _Host:
    def __init__(self, address: str, config: ContentConfig, consistency: str) -> None:
        self._consistency = consistency
        self._address = address
        self._config = config
        self._authority = Authority(config.ca_file)
        self._clusters: dict[tuple[str, str | None], Any] = {}
        """By IP address and authority. Each holds four descriptors until it is destroyed, so sessions share them."""
        self._session = self._new_session()
        self._dropped: dict[Connection[Any], asyncio.Task[None]] = {}
        self._prepared: dict[str, Any] = {}
        self._down_since: float | None = None
        self._unsafe, self._looked_at = "", -math.inf
        self._looking: asyncio.Task[None] | None = None
        self._reached_at = ""
        """Which of the name's addresses last took a connection."""
        self.is_spare = False
        self._unused: asyncio.TimerHandle | None = None
        self._is_closed = False

    def __str__(self) -> str:
        return self._address

    def _new_session(self) -> Connection[Any]:
        return Connection(self._open, _close)

    async def _open(self) -> Any:
        host, port = split_address(self._address)
        *earlier, last = sorted(await addresses_of(host), key=lambda ip: ip != self._reached_at)
        for ip in earlier:
            with contextlib.suppress(CassException, OSError):
                return await self._open_at(ip, port)
        return await self._open_at(last, port)

    async def _open_at(self, ip: str, port: int) -> Any:
        authority = self._authority.get()
        if (ip, authority) not in self._clusters:
            self._clusters[ip, authority] = self._cluster(ip, port, authority)
        session = await _Connecting(self._clusters[ip, authority].create_session())
        _unfreed[id(session)] = session
        try:
            # LOCAL_QUORUM means the coordinator's datacenter, so a host of the other site would verify the wrong copy.
            local = await session.execute(acsylla.create_statement("SELECT data_center FROM system.local"))
            if (datacenter := local.first().as_tuple()[0]) != self._config.datacenter:
                raise StoreError(f"{self._address} is in datacenter {datacenter!r}, not {self._config.datacenter!r}")
        except Exception:
            await _close(session)
            raise
        self._reached_at = ip
        return session

    def _cluster(self, ip: str, port: int, authority: str | None) -> Any:
        return acsylla.create_cluster(
            [ip],
            port,
            whitelist_hosts=ip,
            load_balance_round_robin=True,
            token_aware_routing=False,
            use_schema=False,
            coalesce_delay_us=0,  # Otherwise its thread wakes six more times after each request.
            username=self._config.user,
            password=self._config.password.reveal(),
            ssl_enabled=authority is not None,
            ssl_trusted_cert=authority,
            ssl_verify_flags="PEER_IDENTITY",
            protocol_version=4,
            consistency=self._consistency,
            retry_policy="fallthrough",  # The default looks for another host, and calls too few replicas "no hosts".
            connect_timeout=3,
            request_timeout=DEADLINE_SECONDS,
            constant_reconnect_delay_ms=500,
            exponential_reconnect_base_delay_ms=None,
            exponential_reconnect_max_delay_ms=None,
            heartbeat_interval_sec=2,
            idle_timeout_sec=15,
            max_schema_wait_time_ms=3000,
            log_level="disabled",
        )

    async def execute(self, query: str, values: Sequence[Any], consistency: Any = None) -> list[tuple[Any, ...]]:
        if self._is_closed:  # No session begins on a cluster that is being destroyed, since it would get no answer.
            raise StoreError("the store has been closed")
        if self.is_spare:
            if self._unused:
                self._unused.cancel()
            self._unused = asyncio.get_running_loop().call_later(_UNUSED_SECONDS, self._drop)
        session, prepared = await self._session.get(), self._prepared
        try:
            if query not in prepared:
                prepared[query] = await session.create_prepared(query.format(keyspace=f'"{self._config.keyspace}"'))
            result = await session.execute(prepared[query].bind(list(values), consistency=consistency))
        except CassErrorLibNoHostsAvailable:
            self._drop_if_dead()
            raise
        except RuntimeError as error:  # The session has been closed.
            raise StoreError(str(error)) from error
        self._down_since = None
        return [row.as_tuple() for row in result]

    def look(self) -> asyncio.Task[None]:
        """At whether its writes last. That changes only at a restart, which takes longer than a look counts."""

        async def ask() -> None:
            self._unsafe = await cassandra_checks.why_writes_may_not_last(self._config, self.execute)
            self._looked_at = clock.now()

        if not self._looking or (self._looking.done() and clock.now() - self._looked_at > VETTED_S / 2):
            self._looking = asyncio.create_task(ask())
            self._looking.add_done_callback(lambda looking: looking.cancelled() or looking.exception())
        return self._looking

    @property
    def unsafe(self) -> str | None:
        """Why its writes may not last, if so. None unless it has said lately."""
        return self._unsafe if clock.now() - self._looked_at < VETTED_S else None

    async def tokens(self) -> list[int]:
        try:
            return [int(token) for (own,) in await self.execute("SELECT tokens FROM system.local", []) for token in own]
        except (CassException, OSError, StoreError):
            return []

    def _drop_if_dead(self) -> None:
        """The driver gives a host up for good once it has refused a login, as one that is starting may. Nor does it
        look a name up again."""
        now = asyncio.get_running_loop().time()
        if self._down_since is None:
            self._down_since = now
        elif now - self._down_since > _REOPEN_AFTER_SECONDS:
            self._drop()

    def _drop(self) -> None:
        self._dropped[self._session] = asyncio.create_task(self._close_when_idle(self._session))
        self._session, self._down_since, self._prepared = self._new_session(), None, {}

    async def _close_when_idle(self, session: Connection[Any]) -> None:
        """The driver crashes the process if a request finds no host while its session is closing."""
        await asyncio.sleep(2 * DEADLINE_SECONDS)
        del self._dropped[session]
        await session.close()

    async def close(self) -> None:
        self._is_closed = True
        dropped, self._dropped, self._prepared = self._dropped, {}, {}  # A statement keeps its session.
        for closing in filter(None, (*dropped.values(), self._looking, self._unused)):
            closing.cancel()
        for session in (self._session, *dropped):
            await session.close()
        while self._clusters:
            self._clusters.popitem()[1].destroy()


class CassandraBodies:
    def __init__(self, config: ContentConfig, consistency: str = "LOCAL_QUORUM") -> None:
        self._config = config
        self._name = f"keyspace {config.keyspace} in {config.datacenter}"
        self._hosts = [_Host(address, config, consistency) for address in config.hosts]
        self._nodes = Endpoints(self._name, self._hosts, (CassException, OSError, StoreError))
        for host in self._hosts:
            host.is_spare = host not in self._nodes.usual
        removal = f"run `TRUNCATE {config.keyspace}.owners_v1`"
        self.ownership = Ownership(self._name, removal)
        self._scanned_at_once = _PAGE
        # A request costs far more than the page that it brings, so the gets of one turn of the event loop share one.
        self._gets = Batcher(Tasks(), self._first_parts, at_once=1_000, size=_GETS_PER_READ)
        self._ring = Ring(self._hosts, _Host.tokens)
        self.nodes, self._listers = len(self._hosts), Quickest[_Host]()
        self._nearest_gets = Batcher(Tasks(), partial(self._from_one, None), at_once=1_000, size=_GETS_PER_READ)
        self._bulk_reading = asyncio.Semaphore(_BULK_READS_AT_ONCE)
        self._puts = Batcher(
            Tasks(), self._write_small, at_once=1_000, size=_PUTS_PER_BATCH, weigh=_weight, max_bytes=_FULL_BATCH_BYTES
        )
        # For all callers together. With a limit each, many shards' lanes swamp the nodes, time out and start over.
        self._checking = asyncio.Semaphore(_READS_AT_ONCE)
        self._timing = asyncio.Semaphore(_TIMESTAMP_READS_AT_ONCE)

    async def install(self) -> None:
        """The keyspace is the operator's to create, since its replication depends on the cluster."""
        replication = await self._replication()
        grace_s = GRACE_S if not replication or has_neighbours(replication) else _LONE_GRACE_S
        for table, columns in TABLES.items():
            id_ = table_id(self._config.keyspace, table)
            await self._execute(
                f"CREATE TABLE IF NOT EXISTS {{keyspace}}.{table} ({columns})"
                f" WITH ID = '{id_}' AND speculative_retry = 'MIN(99p,50ms)' AND gc_grace_seconds = {grace_s}"
                # Otherwise a large file keeps its tombstones until three more of its size have been written.
                " AND compaction = {{'class': 'SizeTieredCompactionStrategy', 'unchecked_tombstone_compaction': true,"
                f" 'tombstone_compaction_interval': {grace_s}}}}}",
                sent_bytes=4 << 20,
            )

    async def problems(self) -> list[Problem]:
        return await cassandra_checks.problems(self._config, [host.execute for host in self._hosts])

    async def problems_without_replication(self) -> list[Problem]:
        return await cassandra_checks.problems(self._config, [host.execute for host in self._hosts], replicates=False)

    async def problems_beside(self, datacenter: str) -> list[Problem]:
        """For a site that shares its keyspace as the file says, though a change of seats has left it to the journal."""
        hosts = [host.execute for host in self._hosts]
        return await cassandra_checks.problems(self._config, hosts, replicates=False, beside=datacenter)

    async def stop_replicating_to(self, datacenter: str) -> None:
        """For a site that has been retired, and whose nodes may still be in this cluster."""
        replication = await self._replication()
        if datacenter != self._config.datacenter and replication.pop(datacenter, ""):
            quoted = (
                ": ".join("'{}'".format(word.replace("'", "''")) for word in pair) for pair in replication.items()
            )
            settings = ", ".join(quoted).replace("{", "{{").replace("}", "}}")
            await self._execute("ALTER KEYSPACE {keyspace} WITH replication = {{" + settings + "}}", sent_bytes=4 << 20)

    async def try_write(self, name: str) -> None:
        """A removal takes the same path as a write, to the same quorum, and leaves nothing for a scan to find."""
        await self._expect_lasting_writes()
        stored = f"trial-v1/{self._config.datacenter}/{name}"
        await self._execute("DELETE FROM {keyspace}.bodies_v1 USING TIMESTAMP ? WHERE name = ?", PLAIN, stored)
        await self._part(stored, 0)

    async def put(self, object_: ObjectId, payload: Payload, *, replace: bool = False) -> None:
        await self._expect_lasting_writes()
        name, data = name_of(object_), payload.read()
        if not replace:
            # It joins no batch, since a node syncs a batch's bodies one after another, and a writer is waiting.
            await (self._write(name, data, PLAIN) if len(data) > _BATCHED_BYTES else self._write_small([(name, data)]))
            return
        # A tombstone's timestamp cannot be read, so climb until the write shows.
        timestamp = (await self._timestamps([name])).get(name, PLAIN) + 1
        while timestamp < 1 << 62:
            await self._write(name, data, timestamp)
            if await self._read([name]) == [data]:
                return
            timestamp = removal_above(timestamp) + 1
        raise StoreError(f"{self._name}: {name} cannot be replaced, because something wrote it at the last timestamp")

    async def put_all(self, bodies: Sequence[tuple[ObjectId, Payload]]) -> None:
        named = [(name_of(object_), payload.read()) for object_, payload in bodies]
        small = [body for body in named if _weight(body) <= _BATCHED_BYTES]
        written = await asyncio.gather(*map(self._puts.submit, small))
        batched = {name for (name, _), done in zip(small, written, strict=True) if done}
        await together(self._write(name, data, PLAIN) for name, data in named if name not in batched)

    async def get(self, object_: ObjectId) -> Payload | None:
        first = await self._gets.submit(name := name_of(object_))
        return None if first is None else Payload(await self._whole(name, *first))

    async def get_nearest(self, objects: Sequence[ObjectId]) -> list[Payload | None]:
        names = [name_of(object_) for object_ in objects]
        if len(names) == 1:
            firsts = [await self._nearest_gets.submit(names[0])]
        else:
            found: dict[str, tuple[int, bytes] | None] = {}

            async def read(part: tuple[_Host | None, Sequence[str]]) -> None:
                async with self._bulk_reading:
                    found.update(zip(part[1], await self._from_one(*part), strict=True))

            await each(await self._ring.split(names, _NAMES_PER_READ), read, _BULK_READS_AT_ONCE)
            firsts = [found[name] for name in names]
        return [Payload(first[1]) if first else None for first in firsts]

    async def size(self, object_: ObjectId) -> int | None:
        name = name_of(object_)
        for (parts,) in await self._execute("SELECT parts FROM {keyspace}.bodies_v1 WHERE name = ? AND part = 0", name):
            last = (parts or 1) - 1
            return last * _PART_BYTES + len(await self._part(name, last))
        return None

    async def digests(self, objects: Sequence[ObjectId]) -> list[bytes | None]:
        async def digest_batch(batch: Sequence[ObjectId]) -> list[bytes | None]:
            async with self._checking:
                return await self._read(list(map(name_of, batch)), lambda data: hashlib.sha256(data).digest())

        found = await each(batches(objects, _NAMES_PER_READ), digest_batch, _READS_AT_ONCE)
        return [digest for batch in found for digest in batch]

    async def remove(self, objects: Sequence[ObjectId]) -> None:
        names = [name_of(object_) for object_ in objects]
        stored = await self._timestamps(names)
        by_timestamp: dict[int, list[str]] = {}
        for name in names:
            by_timestamp.setdefault(removal_above(stored.get(name, 0)), []).append(name)
        removals = [(at, part) for at, alike in by_timestamp.items() for part in batches(alike, _NAMES_PER_READ)]
        query = "DELETE FROM {keyspace}.bodies_v1 USING TIMESTAMP ? WHERE name IN ?"
        await each(removals, lambda removal: self._execute(query, *removal), _REMOVALS_AT_ONCE)

    def scan(self, after: str = "") -> AsyncIterator[tuple[str, list[ObjectId | str]]]:
        return self.scan_part(0, 1, after)

    def skim_part(self, part: int, parts: int, after: str) -> AsyncIterator[tuple[str, list[ObjectId | str]]]:
        """A quorum's scan reads every body's first part at two replicas, and sends it to the coordinator."""
        return self.scan_part(part, parts, after, acsylla.Consistency.LOCAL_ONE)

    async def scan_part(
        self, part: int, parts: int, after: str, consistency: Any = None
    ) -> AsyncIterator[tuple[str, list[ObjectId | str]]]:
        """A part is a range of tokens. No name has the lowest token."""
        above, through = (_LOWEST_TOKEN + ((1 << 64) - 1) * edge // parts for edge in (part, part + 1))
        query = (
            "SELECT DISTINCT token(name), name FROM {keyspace}.bodies_v1"
            " WHERE token(name) > ? AND token(name) <= ? LIMIT ?"
        )
        while True:
            values = int(after or above), through, self._scanned_at_once
            replicas = self._ring.hosts_after(values[0], self._scanned_at_once)
            try:
                with self._listers.turn(replicas, self._scanned_at_once / _PAGE) as host:
                    rows = await self._execute(
                        query, *values, sent_bytes=_LISTING_WEIGHT_BYTES, consistency=consistency, first=host
                    )
            except StoreError:  # A node reads each body that it lists, so a page of large ones can time out.
                self._scanned_at_once = max(self._scanned_at_once // 4, _LEAST_PAGE)
                raise
            self._scanned_at_once = min(self._scanned_at_once + _LEAST_PAGE, _PAGE)
            if not rows:
                return
            after = str(rows[-1][0])
            yield after, [object_of(name) or name for _, name in rows]

    def pages_by_node(self) -> str:
        return self._listers.account()

    async def beacon(self, name: str = "") -> Version:
        return (await self._beacon(name))[0]

    async def set_beacon(self, version: Version, name: str = "") -> None:
        timestamp = max(version, (await self._beacon(name))[1] + 1)
        query = "UPDATE {keyspace}.beacons_v1 USING TIMESTAMP ? SET version = ? WHERE datacenter = ?"
        await self._execute(query, timestamp, version, self._config.datacenter + name)

    async def owner(self) -> str:
        async def read(host: _Host) -> str:
            query = "SELECT id FROM system_schema.tables WHERE keyspace_name = ? AND table_name = 'owners_v1'"
            if not await host.execute(query, [self._config.keyspace]):
                return ""
            rows = await host.execute(
                "SELECT owner FROM {keyspace}.owners_v1 WHERE datacenter = ?", [self._config.datacenter]
            )
            return str(rows[0][0]) if rows else ""

        return await self._nodes.call(read)

    async def set_owner(self, record: str) -> None:
        await self._execute(
            "UPDATE {keyspace}.owners_v1 SET owner = ? WHERE datacenter = ?", record, self._config.datacenter
        )

    async def close(self) -> None:
        await self._ring.close()
        await asyncio.gather(*(host.close() for host in self._hosts))

    async def _execute(
        self, query: str, *values: Any, sent_bytes: int = 0, consistency: Any = None, first: _Host | None = None
    ) -> list[tuple[Any, ...]]:
        try:
            await self.ownership.vet(self.owner)
            return await self._nodes.call(lambda host: host.execute(query, values, consistency), sent_bytes, first)
        except StoreError as error:
            if isinstance(error.__cause__, _BUSY):
                raise Busy(str(error)) from error
            raise

    async def _expect_lasting_writes(self) -> None:
        """It asks the nodes that this process uses, and does not wait for a silent one. `problems` asks them all."""
        for host in self._nodes.usual:
            host.look()
        if all(host.unsafe is None for host in self._hosts):
            await self._nodes.call(lambda host: asyncio.shield(host.look()))
        if why := next(filter(None, (host.unsafe for host in self._hosts)), ""):
            raise StoreError(f"{self._name}: {why}")

    async def _replication(self) -> dict[str, str]:
        query = "SELECT replication FROM system_schema.keyspaces WHERE keyspace_name = ?"
        rows = await self._execute(query, self._config.keyspace)
        return rows[0][0] if rows else {}

    async def _beacon(self, name: str) -> tuple[Version, int]:
        query = "SELECT version, writetime(version) FROM {keyspace}.beacons_v1 WHERE datacenter = ?"
        rows = await self._execute(query, self._config.datacenter + name)
        return rows[0] if rows else (0, 0)

    async def _write_small(self, bodies: list[tuple[str, bytes]]) -> list[bool]:
        """Whether each was written. A node refuses the whole batch if one body's replicas are down, or if its limit
        on batches has been lowered."""
        query = _INSERT if len(bodies) == 1 else f"BEGIN UNLOGGED BATCH {f'{_INSERT}; ' * len(bodies)}APPLY BATCH"
        try:
            values = (value for name, data in bodies for value in (name, 0, 1, data, PLAIN))
            await self._execute(query, *values)
        except StoreError as error:
            if len(bodies) == 1 or not isinstance(error.__cause__, _REFUSED_WHOLE):
                raise
            return [False] * len(bodies)
        return [True] * len(bodies)

    async def _write(self, name: str, data: bytes, timestamp: int) -> None:
        parts = max(1, -(-len(data) // _PART_BYTES))

        async def write_part(part: int) -> None:
            piece = data[part * _PART_BYTES : (part + 1) * _PART_BYTES]
            await self._execute(_INSERT, name, part, parts, piece, timestamp, sent_bytes=len(piece))

        if parts > 1:
            await each(range(1, parts), write_part, _PARTS_AT_ONCE)
        await write_part(0)

    async def _read(self, names: list[str], keep: Callable[[bytes], bytes] = bytes) -> list[bytes | None]:
        """What `keep` makes of each body. Only one large body is held at a time."""
        firsts = zip(names, await self._first_parts(names), strict=True)
        return [None if first is None else keep(await self._whole(name, *first)) for name, first in firsts]

    async def _from_one(self, host: _Host | None, names: Sequence[str]) -> list[tuple[int, bytes] | None]:
        one, weight = acsylla.Consistency.LOCAL_ONE, _NAME_WEIGHT_BYTES * (len(names) - 1)
        return await self._first_parts(list(names), consistency=one, first=host, sent_bytes=weight)

    async def _first_parts(self, names: list[str], **options: Any) -> list[tuple[int, bytes] | None]:
        """Each with the number of parts that its body has."""
        query = "SELECT name, parts, bytes FROM {keyspace}.bodies_v1 WHERE name IN ? AND part = 0"
        rows = await self._execute(query, names, **options)
        found = {name: (parts or 1, first or b"") for name, parts, first in rows}
        return [found.get(name) for name in names]

    async def _whole(self, name: str, parts: int, first: bytes) -> bytes:
        rest = await each(range(1, parts), partial(self._part, name), _PARTS_AT_ONCE) if parts > 1 else []
        return b"".join([first, *rest])

    async def _part(self, name: str, part: int) -> bytes:
        """A part that is missing leaves the body short, so that it fails its digest like any other damage."""
        rows = await self._execute("SELECT bytes FROM {keyspace}.bodies_v1 WHERE name = ? AND part = ?", name, part)
        return b"".join(piece or b"" for (piece,) in rows)

    async def _timestamps(self, names: list[str]) -> dict[str, int]:
        """The highest write timestamp of each body that has any part stored.

        A node loads a part's bytes to tell their timestamp, so no query may cover more than a few parts.
        """
        columns = "SELECT name, part, parts, writetime(bytes) FROM {keyspace}.bodies_v1"  # `max` would log a warning.
        highest: dict[str, int] = {}

        async def first_parts(batch: Sequence[str]) -> None:
            async with self._timing:
                rows = await self._execute(f"{columns} WHERE name IN ? PER PARTITION LIMIT 1", batch)
            for name, part, parts, timestamp in rows:
                highest[name] = timestamp or 0
                if parts != 1:
                    await later_parts(name, part)

        async def later_parts(name: str, after: int) -> None:
            while True:
                async with self._timing:
                    rows = await self._execute(
                        f"{columns} WHERE name = ? AND part > ? LIMIT {_PARTS_AT_ONCE}", name, after
                    )
                highest[name] = max([highest[name], *(timestamp or 0 for *_, timestamp in rows)])
                if len(rows) < _PARTS_AT_ONCE:
                    return
                after = rows[-1][1]

        await each(batches(names, _NAMES_PER_READ), first_parts, _TIMESTAMP_READS_AT_ONCE)
        return highest
