"""Tells every reading process of a site that keys which were whole there may be so no longer.

A process holds rows that list keys of any cell, and cannot afford to ask about those for each read. So a notice goes
to every cache node, and comes back with the versions that readers ask for anyway.
"""

import asyncio
import secrets
from collections.abc import Sequence
from functools import partial

import msgspec
from msgspec import Struct

from siteswitch.protocol.keys import Key, key_hash
from siteswitch.runtime.batcher import batches
from siteswitch.runtime.retry import persist
from siteswitch.site import Site
from siteswitch.stores.base import NOTICE_ID_BYTES

_KEYS_IN_A_NOTICE = 1000
_WAIT_S = 0.5
_TRYING_S = 60.0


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
        await _post(site, Notice([key_hash(key) for key in part]), at or site.name)


async def doubt_cell(site: Site, cell: int) -> None:
    await _post(site, Notice([], cell), site.name)


async def _post(site: Site, notice: Notice, at: str) -> None:
    """A node that does not answer gets it later. Meanwhile it vouches for nothing to those who cannot reach it."""
    packed = secrets.token_bytes(NOTICE_ID_BYTES) + msgspec.msgpack.encode(notice)
    nodes = site.stores_of(at).caches
    if posts := [site.tasks.spawn(persist(partial(node.post, packed), _TRYING_S)) for node in nodes]:
        await asyncio.wait(posts, timeout=_WAIT_S)
