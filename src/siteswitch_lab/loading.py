"""Puts the preloaded data into both sites, through the product's own store adapters.

The watermarks are set last, so a load that fails leaves both sites saying that their first copy is not finished.
"""

import asyncio
import sys
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

import uvloop

from lorewiki.render import render
from siteswitch import config
from siteswitch.payload import Payload
from siteswitch.protocol.journal import LANES
from siteswitch.protocol.keys import Body, Revision, key_hash
from siteswitch.protocol.versions import ORIGIN
from siteswitch.stores.base import StoreError
from siteswitch.stores.connect import SiteStores, connect
from siteswitch.stores.endpoints import each
from siteswitch_lab import seed
from siteswitch_lab.errors import LabError
from siteswitch_lab.folder import Folder, run
from siteswitch_lab.plan import SITES, cores
from siteswitch_lab.processes import python_environment
from siteswitch_lab.waiting import in_parallel, wait_for

_BATCH = 500
_PUTS_AT_ONCE = 32
_MOST_WORKERS = 8
_TRIES = 5


def load(folder: Folder) -> None:
    options = folder.plan.options
    wait_for(folder, "the stores to take the schema", lambda: asyncio.run(_install(folder)), retry=(StoreError,))
    workers = min(_MOST_WORKERS, cores(), -(-max(options.pages, options.media) // _BATCH))
    worker = [sys.executable, "-m", __name__, str(folder.path), str(workers)]
    in_parallel(lambda number: run([*worker, str(number)], environment=python_environment()), list(range(workers)))
    wait_for(folder, "the stores to take the watermarks", lambda: asyncio.run(_finish(folder)), retry=(StoreError,))


def is_loaded(folder: Folder) -> bool:
    """Whether either site shows that the load has ended."""

    async def ask() -> bool:
        async with _sites(folder) as sites:
            marks = await asyncio.gather(*(site.rows[-1].marks() for site in sites), return_exceptions=True)
        return any(isinstance(lanes, dict) and min(lanes.get(LANES[-1], [0])) >= ORIGIN for lanes in marks)

    return asyncio.run(ask())


@asynccontextmanager
async def _sites(folder: Folder) -> AsyncIterator[list[SiteStores]]:
    places = config.load(folder.config).places
    sites = [connect(places[site]) for site in SITES]
    try:
        yield sites
    finally:
        await asyncio.gather(*(site.close() for site in sites))


async def _install(folder: Folder) -> bool:
    async with _sites(folder) as sites:
        for site in sites:
            await site.install(config.load(folder.config).slices)
            for store in site.bodies.values():
                await store.beacon()  # On many machines, one may not be up yet.
    return True


async def _finish(folder: Folder) -> bool:
    async with _sites(folder) as sites:
        await asyncio.gather(*(store.set_beacon(ORIGIN) for site in sites for store in site.bodies.values()))
        for lane in LANES:
            await asyncio.gather(*(shard.advance(lane, None, 0, ORIGIN) for site in sites for shard in site.rows))
    return True


def _page(i: int) -> tuple[Revision, Payload]:
    text = seed.page_text(i).encode()
    payload = Payload(render(text))
    body = Body("content", payload.size, payload.digest)
    return Revision(("page", f"Page-{i}"), seed.page_version(i), data=text, body=body), payload


def _file(i: int) -> tuple[Revision, Payload]:
    payload = Payload(seed.file_bytes(i))
    body = Body("blobs", payload.size, payload.digest)
    return Revision(("media", f"File-{i}"), seed.file_version(i), body=body), payload


async def _put(site: SiteStores, store: config.BodyStore, batch: list[tuple[Revision, Payload]]) -> None:
    bodies, shards = site.bodies[store], len(site.rows)
    for tries_left in reversed(range(_TRIES)):
        try:
            await each(batch, lambda item: bodies.put((item[0].key, item[0].version), item[1]), _PUTS_AT_ONCE)
            for number, shard in enumerate(site.rows):
                await shard.copy_in([row for row, _ in batch if key_hash(row.key) % shards == number])
            return
        except StoreError:  # A server that has only just started may miss a deadline.
            if not tries_left:
                raise


async def _work(folder: Folder, workers: int, number: int) -> None:
    """Load every `workers`-th batch, starting with batch `number`."""

    async def load_kind(sites: list[SiteStores], store: config.BodyStore, count: int) -> None:
        make = _page if store == "content" else _file
        for start in range(number * _BATCH, count, workers * _BATCH):
            if folder.stopped.exists():
                raise LabError("The lab was taken down meanwhile.")
            batch = [make(i) for i in range(start, min(start + _BATCH, count))]
            await asyncio.gather(*(_put(site, store, batch) for site in sites))

    options = folder.plan.options
    async with _sites(folder) as sites:
        await asyncio.gather(load_kind(sites, "content", options.pages), load_kind(sites, "blobs", options.media))


if __name__ == "__main__":
    uvloop.run(_work(Folder(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])))
