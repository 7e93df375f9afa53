"""Hashes bytes as they pass, without holding up the event loop."""

import asyncio
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import product

_BATCH_BYTES = 512 << 10
_HASHERS = ThreadPoolExecutor(8)


async def watched(pieces: AsyncIterator[bytes], *watchers: Callable[[bytes], None]) -> AsyncIterator[bytes]:
    """By its end, the watchers have had every piece. They get a large body's in a thread, a batch behind."""

    def show(batch: list[bytes]) -> None:
        for watch, piece in product(watchers, batch):
            watch(piece)

    batch, size, showing = list[bytes](), 0, None
    async for piece in pieces:
        batch.append(piece)
        if (size := size + len(piece)) >= _BATCH_BYTES:
            if showing:
                await showing
            batch, size, showing = [], 0, asyncio.get_running_loop().run_in_executor(_HASHERS, show, batch)
        yield piece
    if showing:
        await showing
    show(batch)
