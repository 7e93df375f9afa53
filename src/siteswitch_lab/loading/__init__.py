"""Puts the preloaded data into both sites. Each machine loads the databases and Garage nodes that it runs.

The watermarks are set last, so a load that fails leaves both sites saying that their first copy is not finished.
"""

import asyncio
import sys
from contextlib import nullcontext
from functools import partial

from siteswitch import config
from siteswitch.protocol.journal import LANES
from siteswitch.protocol.versions import ORIGIN
from siteswitch.runtime.tasks import together
from siteswitch.stores.base import Bodies, StoreError
from siteswitch.stores.connect import SiteStores
from siteswitch.stores.sharded import Stores
from siteswitch_lab.folder import Folder, run
from siteswitch_lab.loading import items, shares, uploads
from siteswitch_lab.loading.sites import both_sites
from siteswitch_lab.nodes import Nodes
from siteswitch_lab.plan import SITES, Node, Plan
from siteswitch_lab.processes import python_environment
from siteswitch_lab.progress import timed
from siteswitch_lab.servers.garage import Garage, cluster_of, loads_offline
from siteswitch_lab.servers.patroni import Patroni
from siteswitch_lab.waiting import PATIENCE_SECONDS, in_parallel, wait_for


def load(folder: Folder, *, leads: bool) -> None:
    """Do this machine's shares. The one that `leads` also makes the schema first, and sets the watermarks last."""
    plan = folder.plan
    seconds, pause_seconds = (plan.options.load_minutes * 60, 1.0) if plan.here else (PATIENCE_SECONDS, 0.1)
    wait = partial(wait_for, folder, retry=(StoreError,), seconds=seconds, pause_seconds=pause_seconds)
    if leads:
        wait("the stores to take the schema", lambda: asyncio.run(_install(folder)))
    else:
        wait("the schema", lambda: asyncio.run(_installed(folder)))

    def work(job: str, which: str) -> None:
        with timed(folder.timings, job):
            run([sys.executable, "-m", __name__, str(folder.path), job, which], environment=python_environment())

    def load_rows(node: Node) -> None:
        with Patroni(folder, node).patient() if plan.here and plan.has_patroni(node.place) else nullcontext():
            work("rows", node.name)

    def load_files(nodes: list[Node]) -> None:
        in_parallel(lambda node: work("files", node.name), nodes)
        if plan.here:  # A node that started on its index sooner would send every file to the others.
            peers = [peer for node in nodes for peer in plan.blob_clusters(node.place)[cluster_of(plan, node)]]
            wait("Garage to take a write", lambda: asyncio.run(_mark(folder, nodes, "built")))
            wait("the other Garage nodes' indexes", lambda: asyncio.run(_are_marked(folder, peers, "built")))
        Nodes(folder, nodes).kill()
        in_parallel(Garage.take_loaded_index, [Garage(folder, node) for node in nodes])
        Nodes(folder, nodes).start()
        wait("Garage to take writes again", lambda: asyncio.run(_mark(folder, nodes, "loaded")))

    jobs = [partial(work, "uploads", str(number)) for number in uploads.ours(plan)]
    if plan.options.pages or plan.options.media:
        jobs += [partial(load_rows, n) for n in plan.local if n.role == "rows" and _is_primary(folder, n)]
    if offline := [node for node in plan.local if loads_offline(plan, node)]:
        jobs.append(partial(load_files, offline))
    in_parallel(lambda job: job(), jobs)
    if leads:
        builders = [node for node in plan.select(role="blobs") if loads_offline(plan, node)]
        wait("every Garage node's files", lambda: asyncio.run(_are_marked(folder, builders, "loaded")))
        wait("every share", lambda: asyncio.run(_shares_are_done(folder)))
        if plan.here and is_loaded(folder):
            return  # Another host led while this one was late.
        wait("the stores to take the watermarks", lambda: asyncio.run(_finish(folder)))


def has_a_share(plan: Plan) -> bool:
    return any(node.role in ("rows", "blobs") for node in plan.local)


def is_loaded(folder: Folder) -> bool:
    """Whether either site shows that the load has ended."""

    async def ask() -> bool:
        async with both_sites(folder) as sites:
            marks = await asyncio.gather(*(site.rows[-1].marks() for site in sites), return_exceptions=True)
        return any(isinstance(lanes, dict) and min(lanes.get(LANES[-1], [0])) >= ORIGIN for lanes in marks)

    return asyncio.run(ask())


async def _install(folder: Folder) -> bool:
    async with both_sites(folder) as sites:
        slices = config.load(folder.config).slices
        await asyncio.gather(*(shard.install(slices) for site in sites for shard in site.rows))
        for site in sites:
            await site.install(slices)
            for store in site.bodies.values():
                await store.beacon()  # On many machines, one may not be up yet.
    return True


async def _installed(folder: Folder) -> bool:
    """Only where this machine loads: a large lab's databases could not take a connection from each machine."""
    plan = folder.plan
    async with both_sites(folder) as sites:
        for node in (node for node in plan.local if node.role == "rows"):
            await sites[SITES.index(node.place)].rows[plan.shard_of(node)].marks()
        for site in sites if uploads.ours(plan) else ():
            await site.bodies["blobs"].beacon()
    return True


async def _finish(folder: Folder) -> bool:
    async with both_sites(folder) as sites:
        await asyncio.gather(*(store.set_beacon(ORIGIN) for site in sites for store in site.bodies.values()))
        for lane in LANES:
            await asyncio.gather(*(shard.advance(lane, None, 0, ORIGIN) for site in sites for shard in site.rows))
    return True


def _is_primary(folder: Folder, node: Node) -> bool:
    plan = folder.plan
    first = plan.shard(node.place, plan.shard_of(node))[0]
    return node.name == (Patroni(folder, node).leader() if plan.has_patroni(node.place) else first.name)


async def _mark(folder: Folder, nodes: list[Node], stage: str) -> bool:
    """The other nodes of its cluster can answer for a Garage node, so each must say how far it has come."""
    async with both_sites(folder) as sites:
        for node in nodes:
            await _bucket_of(sites, folder.plan, node).set_beacon(ORIGIN, f"-{stage}-{node.name}")
    return True


async def _are_marked(folder: Folder, nodes: list[Node], stage: str) -> bool:
    async with both_sites(folder) as sites:
        marks = await together(_bucket_of(sites, folder.plan, n).beacon(f"-{stage}-{n.name}") for n in nodes)
    return all(mark or Garage(folder, node).is_late() for node, mark in zip(nodes, marks, strict=True))


def _bucket_of(sites: list[SiteStores], plan: Plan, node: Node) -> Bodies:
    return Stores(sites[SITES.index(node.place)]).cells[cluster_of(plan, node)].bodies["blobs"]


async def _shares_are_done(folder: Folder) -> bool:
    plan, shards = folder.plan, folder.plan.options.shards
    kinds = items.pages(plan), items.files(plan)
    # A shard's rows arrive in one transaction, so any key of it will do.
    rows = [
        kind.make(int(number))[0]
        for kind in kinds
        for shard in range(shards)
        for number in shares.owned(kind.prefix, min(kind.count, 10_000), shard, shards)[:1]
    ]
    async with both_sites(folder) as sites:
        for site in sites:
            if len(await Stores(site).holds([(row.key, row.version) for row in rows])) < len(rows):
                return False
        return not plan.here or await uploads.are_done(plan, sites)
