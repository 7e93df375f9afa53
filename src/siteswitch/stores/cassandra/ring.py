"""Which host holds a body. Any host answers for any body, so this affects only speed.

A host that is asked for fifty bodies of other hosts sends fifty messages, which cost several times the reads.
"""

import asyncio
import math
import random
import struct
from bisect import bisect_left
from collections.abc import Awaitable, Callable, Sequence
from typing import Generic, TypeVar

from siteswitch.runtime import clock
from siteswitch.runtime.tasks import each

Host = TypeVar("Host")

_USUAL_REPLICAS = 3
"""With no more hosts than this, each is taken to hold everything."""
_ASKED_AT_ONCE = 4
_MANY, _WORTH_LEARNING = 500, 10_000
"""To go by the ring takes a session with every host. So it serves only reads of many names, once those add up."""
_FIRST_LEARNING_S, _AGAIN_SOON_S, _AGAIN_S = 10.0, 5.0, 600.0
_MASK = (1 << 64) - 1
_C1, _C2 = 0x87C37B91114253D5, 0x4CF5AD432745937F
_blocks = struct.Struct("<QQ").iter_unpack


def token_of(name: str) -> int:
    """The first half of MurmurHash3's 128 bits. Cassandra's own differs from that only for bytes beyond ASCII."""
    data = name.encode()
    size, h1, h2 = len(data), 0, 0
    for number, (k1, k2) in enumerate(_blocks(data + bytes(16 - size % 16))):
        k1, k2 = k1 * _C1 & _MASK, k2 * _C2 & _MASK
        h1 ^= (k1 << 31 | k1 >> 33) * _C2 & _MASK
        k2 = (k2 << 33 | k2 >> 31) * _C1 & _MASK
        if number < size >> 4:
            h1 = ((h1 << 27 | h1 >> 37) + h2) * 5 + 0x52DCE729 & _MASK
            h2 ^= k2
            h2 = ((h2 << 31 | h2 >> 33) + h1) * 5 + 0x38495AB5 & _MASK
        else:
            h2 ^= k2
    h1 = (h1 ^ size) + (h2 := h2 ^ size) & _MASK
    token = _mixed(h1) + _mixed(h1 + h2 & _MASK) & _MASK
    return token - (token >> 63 << 64)


def _mixed(k: int) -> int:
    k = (k ^ k >> 33) * 0xFF51AFD7ED558CCD & _MASK
    k = (k ^ k >> 33) * 0xC4CEB9FE1A85EC53 & _MASK
    return k ^ k >> 33


class Ring(Generic[Host]):
    """A datacenter's first host at or after a body's token is always one of its replicas.

    It asks each host for its own tokens, in the background.
    """

    def __init__(self, hosts: Sequence[Host], ask: Callable[[Host], Awaitable[list[int]]]) -> None:
        """`ask` gives no tokens for a host that does not answer."""
        self._listed, self._ask = list(hosts), ask
        self._known: dict[Host, list[int]] = {}
        self._tokens: list[int] = []
        self._hosts: list[Host] = []
        self._named = 0
        self._learning: asyncio.Task[None] | None = None
        self._due_at = -math.inf if len(hosts) > _USUAL_REPLICAS else math.inf

    def host_of(self, name: str) -> Host | None:
        return self._host_at(token_of(name)) if self._hosts else None

    def hosts_after(self, token: int, names: int) -> list[Host]:
        """The usual replicas, for a listing of so many names. Any other host would be sent each of their bodies."""
        if len(self._listed) <= _USUAL_REPLICAS:
            return self._listed
        self._named += names
        self._learn_if_due()
        first, replicas = bisect_left(self._tokens, token + 1), dict[Host, None]()
        for at in range(first, first + len(self._hosts)):
            replicas[self._hosts[at % len(self._hosts)]] = None
            if len(replicas) == _USUAL_REPLICAS:
                break
        return list(replicas)

    def _host_at(self, token: int) -> Host:
        return self._hosts[bisect_left(self._tokens, token) % len(self._hosts)]

    async def split(self, names: Sequence[str], most: int) -> list[tuple[Host | None, Sequence[str]]]:
        """In parts of like size, in an order that spreads them over the hosts."""
        if many := len(names) >= _MANY:
            self._named += len(names)
            self._learn_if_due()
            if self._learning and not self._hosts:
                await asyncio.wait([self._learning], timeout=_FIRST_LEARNING_S)
        by_host: dict[Host | None, list[str]] = {}
        for name in names:
            by_host.setdefault(self.host_of(name) if many else None, []).append(name)
        parts: list[tuple[Host | None, Sequence[str]]] = []
        for host, own in by_host.items():
            count = math.ceil(len(own) / most)
            parts += [(host, own[start::count]) for start in range(count)]
        random.shuffle(parts)
        return parts

    async def close(self) -> None:
        if self._learning:
            self._learning.cancel()
            await asyncio.wait([self._learning])

    def _learn_if_due(self) -> None:
        if clock.now() > self._due_at and self._named >= _WORTH_LEARNING:
            self._due_at = math.inf
            self._learning = asyncio.create_task(self._learn())

    async def _learn(self) -> None:
        """A few at a time, since each needs a login, and a site's processes may all start together."""
        random.shuffle(self._listed)
        answers = await each(self._listed, self._ask, _ASKED_AT_ONCE)
        self._known |= {host: tokens for host, tokens in zip(self._listed, answers, strict=True) if tokens}
        owners = {token: host for host, tokens in self._known.items() for token in tokens}
        self._tokens = sorted(owners)
        self._hosts = [owners[token] for token in self._tokens]
        self._due_at = clock.now() + (_AGAIN_S if len(self._known) == len(self._listed) else _AGAIN_SOON_S)
