"""One cache node, on Valkey or Redis. The harness owns one of the node's databases, and never claims one in use.

Entries and tickets expire, so a server that runs `volatile-lru` may evict them but never the mark. Versions are stored
as fixed-width decimal strings, because Lua's numbers cannot hold them.

The mark speaks only for the keys that this node was home to. So it is stored with the node's place in `cache.nodes`,
and a process whose list puts the node elsewhere sees no mark.

A node may start from an older copy, which lacks evictions. So its data is stored with the id of the server's run, and
counts only on a connection to that run. That id also names the server, for site/cache_servers.py.
"""

import asyncio
import math
import os
import random
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from typing import Any, cast

from siteswitch.config import CacheConfig
from siteswitch.protocol.cases import Problem
from siteswitch.protocol.keys import Key
from siteswitch.protocol.versions import Version
from siteswitch.runtime.batcher import batches
from siteswitch.stores.base import NOTICE_ID_BYTES, NOTICES_KEPT, ObjectId, StoreError
from siteswitch.stores.endpoints import Connection, failed
from siteswitch.stores.ownership import Ownership
from siteswitch.stores.valkey.pipeline import Pipeline, Refusal

_TIMEOUT_SECONDS = 0.45
_FAR_TIMEOUT_SECONDS = 5.0
"""For the other site's nodes. No reader waits for those, and a first call takes seven round trips."""
_RECONNECT_AFTER_SECONDS = 2.0
_EVICTION_TRIES = 3
"""A node that misses one eviction is emptied, and all its reads then go to the databases. So one that took the last
eviction is tried again: either it or this process may only have stood still for a moment."""
_ENTRY_SECONDS = 43_200, 86_400
"""Each fill draws from this range, or all that a new process has filled would expire at once."""
_TICKET_SECONDS = 30
_BATCH = 500
_WIDTH = 19
_ENTRY = "v1:e:"
_SHARED = "INUSE"
_MARK = b"v1:mark"
_RUN = b"v1:run"
_PLACE = b"v1:place"
_RULES = b", with a notice of each reset"
"""It is part of the place. A node that was filled under other rules has no mark, so it is emptied before it is used."""
_OWNER = b"v1:owner"
_NOTICES = b"v1:notices"
_LAST_NOTICE = b"v1:notice"

_THIS_RUN = "string.match(redis.call('INFO', 'server'), 'run_id:(%x+)')"

_TICKETS = f"""
local tickets = {{}}
for i, ticket in ipairs(KEYS) do
    tickets[i] = redis.call('SET', ticket, ARGV[1], 'NX', 'GET', 'EX', {_TICKET_SECONDS}) or ARGV[1]
end
return tickets
"""

# KEYS are pairs of entry and ticket, and then the run. ARGV are pairs of the reader's ticket and the stamped value,
# and then the seconds for which the entries last.
_FILL = f"""
if redis.call('EXISTS', KEYS[#KEYS]) == 0 then redis.call('SET', KEYS[#KEYS], {_THIS_RUN}) end
for i = 1, #KEYS - 1, 2 do
    if redis.call('GET', KEYS[i + 1]) == ARGV[i]
        and redis.call('GETRANGE', KEYS[i], 0, {_WIDTH - 1}) <= string.sub(ARGV[i + 1], 1, {_WIDTH}) then
        redis.call('SET', KEYS[i], ARGV[i + 1], 'EX', ARGV[#ARGV])
    end
end
"""

# KEYS are the entries and then their tickets.
_EVICT = f"""
local dropped = {{}}
redis.call('DEL', unpack(KEYS, #ARGV + 1))
for i, version in ipairs(ARGV) do
    local cached = redis.call('GETRANGE', KEYS[i], '0', '{_WIDTH - 1}')
    if cached ~= '' and cached < version then
        redis.call('DEL', KEYS[i])
        table.insert(dropped, i - 1)
    end
end
return dropped
"""

# A sample finds another program's keys for certain only before the harness has added its own, so that is when it looks.
_UNSHARED = f"""
for _, name in ipairs(redis.call('SCAN', 0, 'COUNT', {_BATCH})[2]) do
    if not string.match(name, '^v%d+:[et]:.*%z') and not string.match(name, '^v%d+:%l+$') then
        return redis.error_reply('{_SHARED} the database holds keys of another program')
    end
end
"""

# KEYS are the run, the mark, the place, the last notice's id, the notices and the entries. ARGV are the connection's
# run, and the last id that the caller has heard. The reply has the mark, the place, the news and each version.
_VERSIONS = f"""
local found, news = redis.call('MGET', KEYS[2], KEYS[3], KEYS[4]), {{}}
if (redis.call('GET', KEYS[1]) or ARGV[1]) ~= ARGV[1] then return {{false, false, {{}}}} end
while found[3] and found[3] ~= ARGV[2] do
    local notice = redis.call('LINDEX', KEYS[5], #news)
    if not notice or string.sub(notice, 1, {NOTICE_ID_BYTES}) == ARGV[2] then break end
    news[#news + 1] = notice
end
found[3] = news
for i = 6, #KEYS do found[i - 2] = redis.call('GETRANGE', KEYS[i], '0', '{_WIDTH - 1}') end
return found
"""

# A second copy of a notice would hide those between the two from whoever had heard the first.
_POST = f"""
if not redis.call('LPOS', KEYS[2], ARGV[1]) then
    redis.call('LPUSH', KEYS[2], ARGV[1])
    redis.call('LTRIM', KEYS[2], 0, {NOTICES_KEPT - 1})
    redis.call('SET', KEYS[1], string.sub(ARGV[1], 1, {NOTICE_ID_BYTES}))
end
"""

_ADVANCE = f"""
if redis.call('EXISTS', KEYS[1]) == 0 then {_UNSHARED} end
local run = {_THIS_RUN}
if (redis.call('SET', KEYS[2], run, 'NX', 'GET') or run) ~= run then
    redis.call('DEL', KEYS[1])
    return 0
end
if (redis.call('SET', KEYS[3], ARGV[3], 'NX', 'GET') or ARGV[3]) ~= ARGV[3] then return 0 end
local mark = redis.call('GET', KEYS[1]) or '{0:0{_WIDTH}}'
if mark < ARGV[1] then return 0 end
if mark < ARGV[2] then redis.call('SET', KEYS[1], ARGV[2]) end
return 1
"""

# A reset removes the harness's own keys by name, so it takes many steps. Meanwhile the node's place is one that no list
# gives it, so nobody believes it. KEYS are the mark, the place, the run and the notices' two. ARGV is that place.
_BEGIN_RESET = f"""
{_UNSHARED}
local notice = string.sub(ARGV[1], 1, {NOTICE_ID_BYTES})
redis.call('DEL', KEYS[1], KEYS[4])
redis.call('LPUSH', KEYS[4], notice)
redis.call('MSET', KEYS[2], ARGV[1], KEYS[3], {_THIS_RUN}, KEYS[5], notice)
"""

_REMOVE_PAGE = f"""
local page = redis.call('SCAN', ARGV[1], 'MATCH', 'v1:[et]:*', 'COUNT', {4 * _BATCH})
for _, name in ipairs(page[2]) do
    if string.find(name, '%z') then redis.call('UNLINK', name) end
end
return page[1]
"""

# ARGV are the place during the reset, the true one and the mark.
_END_RESET = f"""
if redis.call('GET', KEYS[2]) ~= ARGV[1] or redis.call('GET', KEYS[3]) ~= {_THIS_RUN} then
    return redis.error_reply('it restarted, or another process emptied it, during a reset')
end
redis.call('MSET', KEYS[1], ARGV[3], KEYS[2], ARGV[2])
"""

# These run only in a reset or for a notice, so `check` asks whether they may.
_MAY_RUN_THE_RARE = """
local rare = {{'UNLINK'}, {'MSET', 0}, {'LPUSH', 0}, {'LPOS', 0}, {'LINDEX', 0}, {'LTRIM', 0, 0}}
for _, words in ipairs(rare) do
    local known, allowed = pcall(redis.acl_check_cmd, words[1], KEYS[1], unpack(words, 2))
    if not (known and allowed) then return redis.error_reply('NOPERM it denies ' .. words[1]) end
end
"""


def _entry(key: Key) -> bytes:
    return f"{_ENTRY}{key[0]}\0{key[1]}".encode()


def _ticket(key: Key) -> bytes:
    return f"v1:t:{key[0]}\0{key[1]}".encode()


def _stamp(version: Version) -> bytes:
    return b"%0*d" % (_WIDTH, version)


def _read(node: Pipeline, keys: Sequence[Key]) -> asyncio.Future[Any]:
    return node.call(b"MGET", _RUN, _MARK, _PLACE, *map(_entry, keys))


def _fields(info: bytes) -> dict[str, str]:
    return dict(line.partition(":")[::2] for line in info.decode(errors="replace").splitlines())


class ValkeyCache:
    def __init__(self, config: CacheConfig, address: str, far: bool = False) -> None:
        self._config, self._address = config, address
        self._timeout_s = _FAR_TIMEOUT_SECONDS if far else _TIMEOUT_SECONDS
        self._name = f"cache {address}"
        self.ownership = Ownership(self._name, f"empty its database {config.database}")
        self._place = b"%d of %d" % (config.nodes.index(address) + 1, len(config.nodes))
        self._place += (b" by shard" if config.by_shard else b"") + _RULES
        self._connection = Connection(lambda: Pipeline.open(config, address), Pipeline.close)
        self._failing_since: float | None = None
        self._asked: tuple[Pipeline | None, bytes] = None, b""
        """A connection, and the run of the server that it leads to."""
        self.claimed: Callable[[], str] = str
        self.is_informed: Callable[[Version], Awaitable[bool]] | None = None
        self._left_at = -math.inf
        self._eviction_tries, self._took_eviction = 1 if far else _EVICTION_TRIES, True

    async def server(self) -> str:
        try:
            async with asyncio.timeout(_FAR_TIMEOUT_SECONDS):
                node = await Pipeline.open(self._config, self._address)
                try:
                    return _fields(await node.call("INFO", "server"))["run_id"]
                finally:
                    await node.close()
        except (Refusal, OSError) as error:
            raise failed(self._name, error) from error

    async def problems(self) -> list[Problem]:
        try:
            info = _fields(await self._call(lambda node: node.call("INFO")))
        except StoreError as error:
            fix = "Start the node, and check its address and password."
            return [Problem(self._name, str(error), fix)]
        found = []
        if int(info["redis_version"].partition(".")[0]) < 7:
            found.append((f"It is at version {info['redis_version']}.", "Upgrade to Valkey, or Redis 7 or later."))
        if info.get("cluster_enabled") == "1":
            found.append(("It is in cluster mode.", "Use separate nodes, and list each in `cache.nodes`."))
        if info["role"] != "master":
            found.append(("It is a replica.", "List only primaries in `cache.nodes`."))
        if not info["maxmemory_policy"].startswith("volatile-"):
            problem = "When its memory is full it will refuse writes, or evict its own watermark."
            found.append((problem, "Set `maxmemory-policy volatile-lru`."))
        try:
            await self._run_anywhere(_UNSHARED, [], [])
            if not found:
                await self._run_anywhere(_EVICT, [_entry(("", "check")), _ticket(("", "check"))], [_stamp(0)])
                await self._run_anywhere(_MAY_RUN_THE_RARE, [_NOTICES], [])
        except StoreError as error:
            if _SHARED in str(error):
                problem = f"Its database {self._config.database} holds keys of another program, so it is not used."
                found.append((problem, "Set `cache.database` to the number of an empty one."))
            else:
                found.append((str(error), "Let the default user run scripts, and read and write every key."))
        if info.get("aof_enabled") == "1" or await self._saves_snapshots():
            problem = "It saves its entries to disk, where the bytes of a deleted key would stay."
            found.append((problem, 'Set `save ""` and `appendonly no`, and remove the files that it has written.'))
        return [Problem(self._name, problem, fix) for problem, fix in found]

    async def _saves_snapshots(self) -> bool:
        """A managed service may hide `CONFIG`. Then only a snapshot that it has made shows this."""
        with suppress(StoreError):
            return bool((await self._call(lambda node: node.call("CONFIG", "GET", "save")))[1])
        with suppress(StoreError):
            return _fields(await self._call(lambda node: node.call("INFO", "persistence"))).get("rdb_saves", "0") != "0"
        return False

    async def get(self, keys: Sequence[Key]) -> tuple[Version, list[bytes | None]]:
        async def ask(node: Pipeline) -> tuple[Version, list[bytes | None]]:
            return self._entries(await self._run_id(node), await _read(node, keys))

        return cast(tuple[Version, list[bytes | None]], await self._call(ask))

    async def get_and_tickets(self, keys: Sequence[Key]) -> tuple[tuple[Version, list[bytes | None]], list[bytes]]:
        async def ask(node: Pipeline) -> list[Any]:
            run, read = await self._run_id(node), _read(node, keys)
            tickets = node.call(b"EVAL", _TICKETS, len(keys), *map(_ticket, keys), os.urandom(16))
            read.add_done_callback(lambda _: read.cancelled() or read.exception())  # In case the other fails first.
            return [await tickets, self._entries(run, await read)]

        tickets, found = await self._call(ask)
        return found, tickets

    def _entries(self, this_run: bytes, found: list[Any]) -> tuple[Version, list[bytes | None]]:
        run, mark, place, *entries = found
        if (run and run != this_run) or (place and place != self._place) or self._is_astray(this_run):
            return 0, [None] * len(entries)
        return int(mark or 0), [entry and entry[_WIDTH:] for entry in entries]

    async def versions(self, keys: Sequence[Key], heard: bytes) -> tuple[Version, list[Version | None], list[bytes]]:
        async def ask(node: Pipeline) -> Any:
            run = await self._run_id(node)
            names = _RUN, _MARK, _PLACE, _LAST_NOTICE, _NOTICES, *map(_entry, keys)
            return run, await node.call(b"EVAL", _VERSIONS, len(names), *names, run, heard)

        run, (mark, place, notices, *stamps) = await self._call(ask)
        if (place and place != self._place) or len(stamps) < len(keys) or self._is_astray(run):
            return 0, [None] * len(keys), notices
        return int(mark or 0), [int(stamp) if stamp else None for stamp in stamps], notices

    async def post(self, notice: bytes) -> None:
        await self._run(_POST, [_LAST_NOTICE, _NOTICES], [notice])

    async def keys(self, cursor: str) -> tuple[str, list[Key]]:
        page = await self._call(lambda node: node.call("SCAN", cursor or "0", "MATCH", f"{_ENTRY}*", "COUNT", _BATCH))
        parts = (name.decode(errors="replace").removeprefix(_ENTRY).partition("\0") for name in page[1])
        return "" if page[0] == b"0" else page[0].decode(), [(kind, name) for kind, _, name in parts if name]

    async def tickets(self, keys: Sequence[Key]) -> list[bytes]:
        tickets: list[bytes] = []
        for batch in batches(keys, _BATCH):
            tickets += await self._run(_TICKETS, [_ticket(key) for key in batch], [os.urandom(16)])
        return tickets

    async def fill(self, entries: Sequence[tuple[Key, bytes, Version, bytes]]) -> None:
        for batch in batches(entries, _BATCH):
            names = [name for key, *_ in batch for name in (_entry(key), _ticket(key))]
            values = [item for _, ticket, version, value in batch for item in (ticket, _stamp(version) + value)]
            await self._run(_FILL, [*names, _RUN], [*values, b"%d" % random.randint(*_ENTRY_SECONDS)])

    async def evict(self, objects: Sequence[ObjectId]) -> list[Key]:
        if objects and self.is_informed and not await self.is_informed(max(version for _, version in objects)):
            raise StoreError(f"{self._name}: this process has no lease, and cannot tell which server its site uses")
        dropped: list[Key] = []
        for batch in batches(objects, _BATCH):
            names = [_entry(key) for key, _ in batch] + [_ticket(key) for key, _ in batch]
            indexes = await self._run_eviction(names, [_stamp(version) for _, version in batch])
            dropped += [batch[index][0] for index in indexes]
        return dropped

    async def _run_eviction(self, names: list[bytes], stamps: list[bytes]) -> Any:
        tries_left = self._eviction_tries if self._took_eviction else 1
        while True:
            try:
                indexes = await self._run(_EVICT, names, stamps)
            except StoreError:
                if not (tries_left := tries_left - 1):
                    self._took_eviction = False
                    raise
            else:
                self._took_eviction = True
                return indexes

    async def advance(self, since: Version, to: Version) -> bool:
        return bool(await self._run(_ADVANCE, [_MARK, _RUN, _PLACE], [_stamp(since), _stamp(to), self._place]))

    async def reset(self, mark: Version) -> None:
        names, nowhere = [_MARK, _PLACE, _RUN, _NOTICES, _LAST_NOTICE], os.urandom(16).hex().encode()
        await self._run(_BEGIN_RESET, names, [nowhere])
        for _ in range(2):  # A slow reader can fill an entry behind the first pass, until that has removed its ticket.
            cursor = b"0"
            while (cursor := await self._run(_REMOVE_PAGE, [], [cursor])) != b"0":
                pass
        await self._run(_END_RESET, names, [nowhere, self._place, _stamp(mark)])

    async def owner(self) -> str:
        record: bytes | None = await self._send(lambda node: node.call("GET", _OWNER))
        return (record or b"").decode(errors="replace")

    async def set_owner(self, record: str) -> None:
        await self._run_anywhere(f"{_UNSHARED} redis.call('SET', KEYS[1], ARGV[1], 'NX')", [_OWNER], [record.encode()])

    async def close(self) -> None:
        await self._connection.close()

    async def _run_id(self, node: Pipeline) -> bytes:
        if self._asked[0] is not node:
            self._asked = node, _fields(await node.call("INFO", "server"))["run_id"].encode()
        return self._asked[1]

    async def _run_anywhere(self, script: str, keys: Sequence[bytes], arguments: Sequence[bytes]) -> Any:
        return await self._call(lambda node: node.call(b"EVAL", script, len(keys), *keys, *arguments))

    async def _run(self, script: str, keys: Sequence[bytes], arguments: Sequence[bytes]) -> Any:
        async def ask(node: Pipeline) -> Any:
            if self._is_astray(await self._run_id(node)):
                raise StoreError(f"{self._name}: this process has reached another server than its site uses")
            return await node.call(b"EVAL", script, len(keys), *keys, *arguments)

        return await self._call(ask)

    def _is_astray(self, run: bytes) -> bool:
        """Whether the journal names another server. If so it closes the connection, and the next follows the name."""
        if self.claimed() in ("", run.decode()):
            return False
        if (now := asyncio.get_running_loop().time()) - self._left_at > _RECONNECT_AFTER_SECONDS:
            self._left_at, self._closing = now, asyncio.create_task(self._connection.close())
        return True

    async def _call(self, request: Callable[[Pipeline], Awaitable[Any]]) -> Any:
        await self.ownership.vet(self.owner)
        return await self._send(request)

    async def _send(self, request: Callable[[Pipeline], Awaitable[Any]]) -> Any:
        try:
            async with asyncio.timeout(self._timeout_s):
                if (node := await self._connection.get()).broken:
                    await self._connection.close()
                    node = await self._connection.get()
                answer = await request(node)
        except (Refusal, OSError) as error:
            self._drop_if_dead()
            raise failed(self._name, error) from error
        self._failing_since = None
        return answer

    def _drop_if_dead(self) -> None:
        """A connection's far end may vanish without a word, so replace one that only fails."""
        now = asyncio.get_running_loop().time()
        if self._failing_since is None:
            self._failing_since = now
        elif now - self._failing_since > _RECONNECT_AFTER_SECONDS:
            self._failing_since = None
            self._closing = asyncio.create_task(self._connection.close())
