"""Puts the preloaded data into both sites. Each machine loads the databases and Garage nodes that it runs.

The watermarks are set last, so a load that fails leaves both sites saying that their first copy is not finished.
"""

import asyncio
import math
import sys
from functools import partial

from siteswitch import config
from siteswitch.protocol.journal import LANES
from siteswitch.protocol.versions import ORIGIN
from siteswitch.stores.base import Bodies, StoreError
from siteswitch.stores.connect import SiteStores
from siteswitch.stores.sharded import Stores
from siteswitch_lab.folder import Folder, run
from siteswitch_lab.loading import items, shares, uploads
from siteswitch_lab.loading.sites import both_sites
from siteswitch_lab.nodes import Nodes
from siteswitch_lab.plan import SITES, Node, Plan
from siteswitch_lab.processes import python_environment
from siteswitch_lab.servers import server_for
from siteswitch_lab.servers.garage import Garage, cluster_of, loads_offline
from siteswitch_lab.servers.patroni import Patroni
from siteswitch_lab.waiting import PATIENCE_SECONDS, in_parallel, wait_for


def load(folder: Folder, *, leads: bool) -> None:
    """Do this machine's shares. The one that `leads` also makes the schema first, and sets the watermarks last."""
    plan = folder.plan
    seconds, pause_seconds = (math.inf, 1.0) if plan.here else (PATIENCE_SECONDS, 0.1)
    wait = partial(wait_for, folder, retry=(StoreError,), seconds=seconds, pause_seconds=pause_seconds)
    if leads:
        wait("the stores to take the schema", lambda: asyncio.run(_install(folder)))
    else:
        wait("the schema", lambda: asyncio.run(_installed(folder)))
    offline = [node for node in plan.local if loads_offline(plan, node)]
    jobs = [("files", node.name) for node in offline] + [("uploads", str(number)) for number in uploads.ours(plan)]
    if plan.options.pages or plan.options.media:
        jobs += [("rows", node.name) for node in plan.local if node.role == "rows" and _loads_rows(folder, node)]
    worker = [sys.executable, "-m", __name__, str(folder.path)]
    in_parallel(lambda job: run([*worker, *job], environment=python_environment()), jobs)
    if offline:
        Nodes(folder, offline).kill()
        in_parallel(Garage.take_loaded_index, [Garage(folder, node) for node in offline])
        Nodes(folder, offline).start()
        wait("Garage to take writes again", lambda: asyncio.run(_mark_loaded(folder, offline)))
    if leads:
        wait("every share", lambda: asyncio.run(_shares_are_done(folder)))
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


def _loads_rows(folder: Folder, node: Node) -> bool:
    """A replica's machine makes the rows, since the primary's has enough to do in storing them, unless it is late."""
    plan = folder.plan
    members = plan.shard(node.place, plan.shard_of(node))
    primary = Patroni(folder, node).leader() if plan.has_patroni(node.place) else members[0].name
    maker = server_for(folder, next((member for member in members if member.name != primary), node))
    if node.name == primary and maker.node not in plan.local:
        wait_for(folder, maker.node.name, lambda: maker.is_late() or maker.listens())
        return maker.is_late()
    return node == maker.node


async def _mark_loaded(folder: Folder, nodes: list[Node]) -> bool:
    """The other nodes of its cluster can answer for a node, so each must say that it has its own copy."""
    async with both_sites(folder) as sites:
        for node in nodes:
            await _bucket_of(sites, folder.plan, node).set_beacon(ORIGIN, f"-loaded-{node.name}")
    return True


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
        for node in (node for node in plan.nodes if loads_offline(plan, node)):
            if not await _bucket_of(sites, plan, node).beacon(f"-loaded-{node.name}"):
                return False
        return not plan.here or await uploads.are_done(plan, sites)
