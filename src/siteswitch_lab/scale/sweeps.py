"""Has the readers make a large run's surveys, each of its own keys. One machine takes minutes over a million."""

import asyncio
import dataclasses
import itertools
import time
from collections import defaultdict
from collections.abc import Collection
from typing import Any

import aiohttp
import msgspec
import uvloop

from siteswitch_lab.folder import Folder
from siteswitch_lab.judge import clients
from siteswitch_lab.judge.client import Target
from siteswitch_lab.judge.record import Call, Key, Phase
from siteswitch_lab.scale import service

_KEYS_PER_CALL = 1000
_WIDTH = 20
"""The reads under way for each web process, which is serving the load meanwhile."""
_READING_S, _PATIENCE_S = 10, 30


class Order(msgspec.Struct):
    target: Target
    site: str
    phase: Phase
    keys: list[Key]
    width: int = _WIDTH


class _Answer(msgspec.Struct):
    """Its times count from when the order came."""

    calls: list[Call]
    seconds: float


async def obey(question: dict[str, Any]) -> _Answer:
    order = msgspec.convert(question, Order)
    target = dataclasses.replace(order.target, origin=time.monotonic())
    calls = await clients.read_each(target, order.site, order.phase, order.keys, _READING_S, order.width)
    return _Answer(calls, target.now())


def sweep(folder: Folder, order: Order, readers: Collection[tuple[Key, str]]) -> list[Call]:
    """Each key comes with its reader's address. This machine reads whatever a reader leaves unread."""
    shares, calls = defaultdict[str, list[Key]](list), list[Call]()
    for key, address in readers:
        shares[address].append(key)
    width = _WIDTH * max(1, len(order.target.urls[order.site]) // max(1, len(shares)))

    async def ask(session: aiohttp.ClientSession, address: str) -> None:
        waiting = dict.fromkeys(shares[address])
        while keys := list(itertools.islice(waiting, _KEYS_PER_CALL)):
            asked = order.target.now()
            part = msgspec.structs.replace(order, keys=keys, width=width)
            told = await service.ask(session, address, {"sweep": part})
            if not told or not (answer := msgspec.convert(told, _Answer)).calls:
                return
            # No clocks are compared. Each read is given the widest span in which it can have lain.
            latest = order.target.now() - answer.seconds
            for call in answer.calls:
                call.start, call.sent = round(asked + call.start, 6), round(asked + call.sent, 6)
                call.end = round(latest + call.end, 6)
                del waiting[call.kind, call.key]
            calls.extend(answer.calls)

    async def main() -> None:
        async with service.session(folder, _PATIENCE_S) as session:
            await asyncio.gather(*(ask(session, address) for address in shares))

    uvloop.run(main())
    read = {(call.kind, call.key) for call in calls}
    return calls + clients.sweep(order.target, order.site, order.phase, [key for key in order.keys if key not in read])
