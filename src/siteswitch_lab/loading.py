"""Puts the preloaded data into both sites, through the product's own store adapters.

The watermarks are set last, so a load that fails leaves both sites saying that their first copy is not finished.
"""

import asyncio
import math
import sys
import threading
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from functools import partial
from typing import Any

import uvloop
from msgspec.structs import replace

from lorewiki.render import render
from siteswitch import config
from siteswitch.payload import Payload
from siteswitch.protocol.journal import LANES
from siteswitch.protocol.keys import Body, Revision
from siteswitch.protocol.versions import ORIGIN
from siteswitch.runtime.retry import persist
from siteswitch.runtime.tasks import each, together
from siteswitch.stores.base import Bodies, StoreError
from siteswitch.stores.cassandra import CassandraBodies
from siteswitch.stores.connect import SiteStores, connect
from siteswitch.stores.sharded import Stores
from siteswitch_lab import seed
from siteswitch_lab.configs import few_of, page_store
from siteswitch_lab.errors import LabError
from siteswitch_lab.folder import Folder, run
from siteswitch_lab.plan import SITES, cores
from siteswitch_lab.processes import python_environment
from siteswitch_lab.progress import console
from siteswitch_lab.waiting import in_parallel, wait_for

_BATCH = 500
_PUTS_PER_NODE = {"content": 256, "blobs": 128}
"""In flight from all the workers together, counting each of a body's three copies."""
_MOST_WORKERS = 8
_PROGRESS_S = 30
_PATIENCE_S = 300
"""A server that has only just started, or is compacting, may miss deadlines."""

_Item = tuple[Revision, Payload]
_Maker = Callable[[config.BodyStore, int], _Item]


def load(folder: Folder, *, leads: bool) -> None:
    """Do this machine's shares. The one that `leads` also makes the schema first, and sets the watermarks last."""
    plan, retry = folder.plan, (StoreError,)
    if leads:
        wait: dict[str, Any] = {"seconds": math.inf, "pause_seconds": 3.0} if plan.here else {}
        wait_for(folder, "the stores to take the schema", lambda: asyncio.run(_install(folder)), retry=retry, **wait)
    else:
        wait_for(folder, "the schema", lambda: asyncio.run(_installed(folder)), retry=retry, pause_seconds=3)
    if plan.here:
        webs = plan.select(role="web")
        workers, ours = len(webs), [number for number, node in enumerate(webs) if node.host == plan.here]
    else:
        workers = min(_MOST_WORKERS, cores(), -(-max(plan.options.pages, plan.options.media) // _BATCH))
        ours = list(range(workers))
    worker = [sys.executable, "-m", __name__, str(folder.path), str(workers)]
    with _telling_progress(folder):
        in_parallel(lambda number: run([*worker, str(number)], environment=python_environment()), ours)
    if leads:
        others = [number for number in range(workers) if number not in ours]
        done = partial(_shares_are_done, folder, workers, others)
        wait_for(
            folder, "the other shares", lambda: asyncio.run(done()), retry=retry, seconds=math.inf, pause_seconds=1
        )
        wait_for(folder, "the stores to take the watermarks", lambda: asyncio.run(_finish(folder)), retry=retry)


def is_loaded(folder: Folder) -> bool:
    """Whether either site shows that the load has ended."""

    async def ask() -> bool:
        async with _sites(folder) as sites:
            marks = await asyncio.gather(*(site.rows[-1].marks() for site in sites), return_exceptions=True)
        return any(isinstance(lanes, dict) and min(lanes.get(LANES[-1], [0])) >= ORIGIN for lanes in marks)

    return asyncio.run(ask())


@contextmanager
def _telling_progress(folder: Folder) -> Iterator[None]:
    """Going by how many of a hundred evenly spaced keys of each kind have their rows."""
    options, ended = folder.plan.options, threading.Event()
    kinds = ((seed.page_name, options.pages), (seed.file_name, options.media))
    sample = {name(count * share // 100) for name, count in kinds if count for share in range(100)}

    async def loaded() -> float:
        async with _sites(folder) as sites:
            return len(await Stores(sites[0]).holds(sample)) / len(sample)

    def tell() -> None:
        while sample and not ended.wait(_PROGRESS_S):
            with suppress(StoreError):
                console.print(f"Loaded {asyncio.run(loaded()):.0%}")

    threading.Thread(target=tell, daemon=True).start()
    try:
        yield
    finally:
        ended.set()


@asynccontextmanager
async def _sites(folder: Folder) -> AsyncIterator[list[SiteStores]]:
    places = config.load(folder.config).places
    sites = [connect(places[site]) for site in SITES]
    try:
        yield sites
    finally:
        await asyncio.sleep(0.1)  # For connections that a failed query left closing, which complain if cut short.
        await asyncio.gather(*(site.close() for site in sites))


async def _install(folder: Folder) -> bool:
    async with _sites(folder) as sites:
        slices = config.load(folder.config).slices
        await asyncio.gather(*(shard.install(slices) for site in sites for shard in site.rows))
        for site in sites:
            await site.install(slices)
            for store in site.bodies.values():
                await store.beacon()  # On many machines, one may not be up yet.
    return True


async def _installed(folder: Folder) -> bool:
    """All but Cassandra, whose nodes may still be building their files."""
    async with _sites(folder) as sites:
        for site in sites:
            await asyncio.gather(site.bodies["blobs"].beacon(), *(shard.marks() for shard in site.rows))
    return True


async def _finish(folder: Folder) -> bool:
    async with _sites(folder) as sites:
        await asyncio.gather(*(store.set_beacon(ORIGIN) for site in sites for store in site.bodies.values()))
        for lane in LANES:
            await asyncio.gather(*(shard.advance(lane, None, 0, ORIGIN) for site in sites for shard in site.rows))
    return True


def _page(store: config.BodyStore, i: int) -> _Item:
    text = seed.page_text(i).encode()
    payload = Payload(render(text))
    body = Body(store, payload.size, payload.digest)
    return Revision(*seed.page_name(i), data=text, body=body), payload


def _file(store: config.BodyStore, i: int) -> _Item:
    payload = Payload(seed.file_bytes(i))
    body = Body(store, payload.size, payload.digest)
    return Revision(*seed.file_name(i), body=body), payload


def _share(count: int, workers: int, number: int) -> list[range]:
    """A worker's batches. A very large load has larger ones, since each is split over many shards."""
    size = _BATCH * (8 if count > 1_000_000 else 1)
    return [range(start, min(start + size, count)) for start in range(number * size, count, workers * size)]


async def _shares_are_done(folder: Folder, workers: int, waiting: list[int]) -> bool:
    """Going by the rows of each one's last batches, since a worker takes its batches in order."""
    options = folder.plan.options
    async with _sites(folder) as sites:
        while waiting:
            last = [
                name(i)
                for name, count in ((seed.page_name, options.pages), (seed.file_name, options.media))
                for batch in _share(count, workers, waiting[-1])[-1:]
                for i in batch
            ]
            for site in sites:
                if len(await Stores(site).holds(last)) < len(last):
                    return False
            waiting.pop()
    return True


async def _work(folder: Folder, workers: int, number: int) -> None:
    plan = folder.plan

    async def put_batch(sites: list[SiteStores], targets: list[Bodies], at_once: int, batch: list[_Item]) -> None:
        async def put(target: Bodies, item: _Item) -> None:
            await persist(lambda: target.put((item[0].key, item[0].version), item[1]), _PATIENCE_S)

        await together(each(batch, partial(put, target), at_once) for target in targets)
        rows = [row for row, _ in batch]
        await together(persist(partial(Stores(site).copy_in, rows), _PATIENCE_S) for site in sites)

    async def load_kind(sites: list[SiteStores], store: config.BodyStore, make: _Maker, count: int) -> None:
        targets = [site.bodies[store] for site in sites]
        if everywhere and store == "content":
            targets = [] if plan.here else [everywhere]  # On many machines, each Cassandra node builds its own share.
        at_once = min(_BATCH, -(-_PUTS_PER_NODE[store] * max(1, len(plan.select(SITES[0], store)) // 3) // workers))
        for batch in _share(count, workers, number):
            if folder.stopped.exists():
                raise LabError("The lab was taken down meanwhile.")
            await put_batch(sites, targets, at_once, [make(store, i) for i in batch])

    # Cassandra is one cluster, so a single write that both sites confirm does half the work of one at each.
    content = config.load(folder.config).places[SITES[number % 2]].content
    everywhere = None
    if content:
        everywhere = CassandraBodies(replace(content, hosts=few_of(content.hosts, number // 2)), "EACH_QUORUM")
    async with _sites(folder) as sites:
        await asyncio.gather(
            load_kind(sites, page_store(plan), _page, plan.options.pages),
            load_kind(sites, "blobs", _file, plan.options.media),
        )
        if everywhere:
            await everywhere.close()


if __name__ == "__main__":
    uvloop.run(_work(Folder(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])))
