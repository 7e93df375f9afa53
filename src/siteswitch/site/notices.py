"""Tells every reading process of a site that keys which were whole there may be so no longer.

A process holds rows that list keys of any cell, and cannot afford to ask about those for each read. So a notice goes
to every cache node, and comes back with the versions that readers ask for anyway.

Among many nodes, one auditor posts for everybody, and joins the notices that come together. Otherwise a failover would
have every cell connect to every node while writes are waiting.
"""

import asyncio
import contextlib
import secrets
from collections.abc import Iterable, Sequence
from functools import partial

import msgspec
from msgspec import Struct

from siteswitch.config.fingerprint import cache_claim
from siteswitch.network.calls import Unreachable
from siteswitch.protocol.keys import Key, key_hash
from siteswitch.protocol.messages.auditors import Doubt
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import Batcher, batches
from siteswitch.runtime.retry import persist
from siteswitch.site import Site
from siteswitch.stores.base import NOTICE_ID_BYTES

_KEYS_IN_A_NOTICE, _KEYS_JOINED = 1000, 4000
_FEW_NODES = 4
_WAIT_S = 0.5
_TRYING_S = 60.0
_APART_S = 0.02
_POSTERS_TURN = 1
"""That auditor watches the cache, so it is connected to every node."""


class Notice(Struct, array_like=True, gc=False):
    hashes: list[int]
    """The `key_hash` of each key."""
    cell: int | None = None
    """Every key of this cell, one of whose stores has gone backwards."""


_decode = msgspec.msgpack.Decoder(Notice).decode


def is_reset(packed: bytes) -> bool:
    """Whether it only says that its node was emptied, of the notices before it too."""
    return len(packed) == NOTICE_ID_BYTES


def read_notice(packed: bytes) -> Notice:
    return _decode(packed[NOTICE_ID_BYTES:])


async def doubt_keys(site: Site, keys: Sequence[Key], at: str = "") -> None:
    """Each row that lists one of them has it read again before it is next served, at this site or the one named."""
    for part in batches(list(dict.fromkeys(keys)), _KEYS_IN_A_NOTICE):
        await _tell(site, Notice([key_hash(key) for key in part]), at or site.name)


async def doubt_cell(site: Site, cell: int) -> None:
    await _post(site, Notice([], cell), site.name, range(len(site.stores.caches)), _WAIT_S)


async def _tell(site: Site, notice: Notice, at: str) -> None:
    """A notice that is posted twice does no harm, so the caller itself posts it wherever it may not have come."""
    began, lacking = clock.now(), list(range(len(site.stores_of(at).caches)))
    if len(lacking) > _FEW_NODES and at == site.name:
        with contextlib.suppress(Unreachable):
            for name in site.auditors[at].able(_POSTERS_TURN)[:1]:
                answer = await site.auditors[at].call(name, Doubt(notice.hashes, _nodes_of(site)), _WAIT_S / 2)
                lacking = lacking if answer is None else answer
    await _post(site, notice, at, lacking, max(began + _WAIT_S - clock.now(), _WAIT_S / 2))


async def _post(site: Site, notice: Notice, at: str, nodes: Iterable[int], wait_s: float) -> list[int]:
    """Returns those that have not answered. Each gets it later, and meanwhile vouches for nothing to those who cannot
    reach it."""
    packed, caches = secrets.token_bytes(NOTICE_ID_BYTES) + msgspec.msgpack.encode(notice), site.stores_of(at).caches
    posts = {node: site.tasks.spawn(persist(partial(caches[node].post, packed), _TRYING_S)) for node in nodes}
    if posts:
        await asyncio.wait(posts.values(), timeout=wait_s)
    return [node for node, post in posts.items() if not post.done() or post.cancelled() or post.exception()]


def _nodes_of(site: Site) -> str:
    return cache_claim(site.config, site.name, "auditors")


class Poster:
    def __init__(self, site: Site) -> None:
        self._site, self._nodes = site, range(len(site.stores.caches))
        self._joined = Batcher(site.tasks, self._post, at_once=4, apart_s=_APART_S, weigh=len, max_bytes=_KEYS_JOINED)

    async def answer(self, call: Doubt) -> list[int] | None:
        return await self._joined.submit(call.hashes) if call.nodes == _nodes_of(self._site) else None

    async def _post(self, notices: list[list[int]]) -> list[list[int]]:
        joined = Notice([hashed for hashes in notices for hashed in hashes])
        return [await _post(self._site, joined, self._site.name, self._nodes, _WAIT_S / 5)] * len(notices)
