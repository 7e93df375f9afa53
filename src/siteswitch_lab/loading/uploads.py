"""Puts bodies through the product's own adapters, where they are not written straight into a store's files."""

import asyncio
from functools import partial

from msgspec.structs import replace

from siteswitch import config
from siteswitch.runtime.retry import persist
from siteswitch.runtime.tasks import each, together
from siteswitch.stores.base import Bodies
from siteswitch.stores.cassandra.bodies import CassandraBodies
from siteswitch.stores.connect import SiteStores
from siteswitch_lab.configs import few_of
from siteswitch_lab.errors import LabError
from siteswitch_lab.folder import Folder
from siteswitch_lab.loading import items
from siteswitch_lab.loading.sites import both_sites
from siteswitch_lab.plan import SITES, Plan, cores
from siteswitch_lab.servers.garage import loads_offline

_BATCH = 500
_PUTS_PER_NODE = {"content": 256, "blobs": 128}
"""In flight from all the workers together, counting each of a body's three copies."""
_MOST_WORKERS = 8
_PATIENCE_S = 300
"""A server that has only just started, or is compacting, may miss deadlines."""


def _kinds(plan: Plan) -> list[items.Kind]:
    """On many machines, each Cassandra node builds its own share."""
    pages = [] if plan.here and plan.options.content else [items.pages(plan)]
    files = [] if loads_offline(plan, plan.select(role="blobs")[0]) else [items.files(plan)]
    return [kind for kind in pages + files if kind.count]


def _workers(plan: Plan) -> int:
    most = max((kind.count for kind in _kinds(plan)), default=0)
    return min(len(plan.select(role="blobs")) if plan.here else min(_MOST_WORKERS, cores()), -(-most // _BATCH))


def ours(plan: Plan) -> list[int]:
    """The workers that this machine runs. On many machines there is one for each blob node."""
    nodes = plan.select(role="blobs")
    return [number for number in range(_workers(plan)) if not plan.here or nodes[number].host == plan.here]


def _share(count: int, workers: int, number: int) -> list[range]:
    return [range(start, min(start + _BATCH, count)) for start in range(number * _BATCH, count, workers * _BATCH)]


async def are_done(plan: Plan, sites: list[SiteStores]) -> bool:
    """Going by each worker's last batches, since it takes its batches in order."""
    workers = _workers(plan)
    for kind in _kinds(plan):
        for batch in (batch for number in range(workers) for batch in _share(kind.count, workers, number)[-1:]):
            objects = [(row.key, row.version) for row, _ in map(kind.make, batch)]
            if not all([all(await site.bodies[kind.store].digests(objects)) for site in sites]):
                return False
    return True


async def work(folder: Folder, number: int) -> None:
    plan, workers = folder.plan, _workers(folder.plan)

    async def put(target: Bodies, item: items.Item) -> None:
        await persist(lambda: target.put((item[0].key, item[0].version), item[1]), _PATIENCE_S)

    async def put_kind(sites: list[SiteStores], kind: items.Kind) -> None:
        store = kind.store
        targets = [everywhere] if everywhere and store == "content" else [site.bodies[store] for site in sites]
        at_once = min(_BATCH, -(-_PUTS_PER_NODE[store] * max(1, len(plan.select(SITES[0], store)) // 3) // workers))
        for numbers in _share(kind.count, workers, number):
            if folder.stopped.exists():
                raise LabError("The lab was taken down meanwhile.")
            batch = [kind.make(i) for i in numbers]
            await together(each(batch, partial(put, target), at_once) for target in targets)

    # Where Cassandra is one cluster, a single write that both sites confirm does half the work of one at each.
    content = config.load(folder.config).places[SITES[number % 2]].content
    everywhere = None
    if content and plan.stores_can_replicate:
        everywhere = CassandraBodies(replace(content, hosts=few_of(content.hosts, number // 2)), "EACH_QUORUM")
    async with both_sites(folder) as sites:
        await asyncio.gather(*(put_kind(sites, kind) for kind in _kinds(plan)))
        if everywhere:
            await everywhere.close()
