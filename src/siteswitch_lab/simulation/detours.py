"""Short scripts that steer a storm toward the paths that chance alone seldom reaches. The faults go on meanwhile."""

import asyncio
import contextlib
import copy
from dataclasses import replace

from siteswitch.payload import Payload
from siteswitch.protocol import operations
from siteswitch.protocol.versions import ORIGIN
from siteswitch_lab.simulation.clients import FILES, KEYS, PAGES, Clients
from siteswitch_lab.simulation.faults import Faults
from siteswitch_lab.simulation.operator import Operator
from siteswitch_lab.simulation.servers import at_once
from siteswitch_lab.simulation.world import World


async def give_up_on_a_file(world: World, clients: Clients, faults: Faults, operator: Operator) -> None:
    """A page arrives without the newest write of a file that it lists, and the site that has it is given up on."""
    dice, old, new = world.dice("give up"), operator.writer, operator.standby
    file, page = FILES[-1], PAGES[-1]  # The keys that the clients are least likely to write over.
    if dice.random() < 0.7:
        await clients.write(clients.new_put(file), old)
        await asyncio.sleep(1)
    with contextlib.ExitStack() as disaster:
        for role in dice.choice([["blobs"], ["blobs", "rows"]]):
            disaster.enter_context(faults.lagging(role, 30))
        await clients.write(clients.new_put(file), old)
        listing = await clients.write(replace(clients.new_put(page), links=(file,)), old)
        if write := world.storage.committed.get(listing.version):
            # Rows may arrive in any order, as they do from different shards.
            at_once(world.storage.sites[new].shard(page).copy_in([write.revision]))
        await asyncio.sleep(0.3)
        disaster.enter_context(faults.stopped(old))
        await operator.order(operations.Failover(new, confirm_down=() if world.layout.witness else (old,)), 25)
        if dice.random() < 0.3:
            faults.ambush(dice.choice(["rows.commit", "blobs.put", "casebook.record"]))
        await operator.order(operations.Reconcile(give_up_on=old), 25)
    for key in (page, file):
        await clients.read(key, new)


async def overtake_a_move(world: World, clients: Clients, faults: Faults, operator: Operator) -> None:
    """A move's scribe is struck part way, and a second operator fails over meanwhile."""
    dice, old, new = world.dice("overtake"), operator.writer, operator.standby
    switching = dice.random() < 0.5
    moments = ["Inherit", "Yield"] if switching else ["Promise", "rows.fence", "rows.advance", "rows.sizes"]
    faults.ambush(dice.choice(moments))
    first = asyncio.create_task(
        operator.order(operations.Switch(new, 5, 5) if switching else operations.Failover(new), 25)
    )
    for site in dice.choice([[old], [new, old]]):
        await asyncio.sleep(dice.choice([0.5, 3]) * dice.random())
        await operator.order(operations.Failover(site), 15)
    await first


async def hang_the_writers_database(world: World, clients: Clients, faults: Faults, operator: Operator) -> None:
    """For longer than a draining switch will wait for it."""
    with faults.lagging("rows", 30):
        await clients.write(clients.new_put(PAGES[0]), operator.writer)
        with faults.hung(world.storage.sites[operator.writer].servers["rows"]):
            await operator.order(operations.Switch(operator.standby), 25)


async def give_mistaken_orders(world: World, clients: Clients, faults: Faults, operator: Operator) -> None:
    dice, writer, standby = world.dice("mistakes"), operator.writer, operator.standby
    orders: list[operations.AnyOrder] = [
        operations.Rejoin(writer),
        operations.Reconcile(give_up_on=writer),
        operations.Reconcile(give_up_on=standby, dry_run=True),
        operations.Failover(standby, confirm_down=(standby,)),
        operations.Failover(writer, dry_run=True),
        operations.Resolve(dice.choice(KEYS), "stranded"),
    ]
    for order in dice.sample(orders, 3):
        await operator.order(order, 4)
    if dice.random() < 0.3:
        with faults.stopped(standby):
            await asyncio.sleep(3)
            await operator.order(operations.Rejoin(standby), 20)


async def audit_a_stray_file(world: World, clients: Clients, faults: Faults, operator: Operator) -> None:
    """Someone puts an object straight into a blob store."""
    blobs = world.storage.sites[world.dice("stray").choice(world.sites)].bodies["blobs"]
    at_once(blobs.put((("media", "stray"), ORIGIN), Payload(b"stray")))
    await operator.order(operations.Audit(), 25)
    await operator.order(operations.Reconcile(), 25)


async def fail_over_around_a_restore(world: World, clients: Clients, faults: Faults, operator: Operator) -> None:
    """One site's rows have just gone back as the writer is lost."""
    dice, old, new = world.dice("restore"), operator.writer, operator.standby
    faults.loses_data = True
    await asyncio.sleep(3 * dice.random())
    faults.begin(faults.rows_restored())
    await asyncio.sleep(8 * dice.random())
    with faults.stopped(old) if (stopped := dice.random() < 0.7) else faults.isolated(old):
        await asyncio.sleep(4 * dice.random())
        await operator.order(operations.Failover(new, confirm_down=(old,) if stopped else ()), 15)
    await operator.order(operations.Rejoin(operator.standby), 25)


async def restore_past_an_answer(world: World, clients: Clients, faults: Faults, operator: Operator) -> None:
    """The guards die with fates untold, and the writer's rows go back a short way, while its marks stand still."""
    dice, site = world.dice("answer"), faults.forgetful_site
    faults.loses_data = True
    if operator.writer != site:
        await operator.order(operations.Switch(site, drain_timeout_s=5), 10)
    for name in (auditors := world.named(site, "auditor")):
        world.kill(name)
    await asyncio.sleep(0.1)
    server = dice.choice(world.storage.sites[site].servers["rows"])
    backup = copy.deepcopy(server.store.tables)
    await asyncio.sleep(0.5 + dice.random())

    def restart_the_guards() -> None:
        for name in world.named(site, "web"):
            world.kill(name)
            world.start(name)

    def strike() -> None:
        world.loop.after(0, world.loop.outside, restart_the_guards)

    world.events.tripwires["rows.commit"] = strike
    changes = [replace(clients.new_put(key), idempotent=True) for key in dice.sample(KEYS, 3)]
    for resend in (False, True):
        await asyncio.gather(*(clients.write(change, site, resend=resend) for change in changes))
        await asyncio.sleep(0.3)
    for name in world.named(site, "scribe") if dice.random() < 0.4 else ():
        faults.begin(faults.kill(name))
    faults.begin(faults.restore(server, backup))
    await asyncio.sleep(2 * dice.random())
    for name in auditors:
        world.start(name)


_CHECKS_AND_ACTS = (
    *(f"rows.{call}" for call in ("revisions", "heads", "holds", "lost", "copy_in", "apply", "strand", "advance")),
    *(f"rows.{call}" for call in ("retire", "garbage", "discard", "claims", "stranded", "release", "fence")),
    *(f"{store}.{call}" for store in ("content", "blobs") for call in ("get", "digests", "put", "remove")),
    *("cache.evict", "casebook.record", "casebook.findings"),
)


async def hold_calls_across_a_move(world: World, clients: Clients, faults: Faults, operator: Operator) -> None:
    """Auditors and controllers stand between a check and what they do about it, for a whole failover and rejoin."""
    dice, weather, released = world.dice("hold"), world.storage.weather, asyncio.Event()
    labels, chance = dice.sample(_CHECKS_AND_ACTS, 5), dice.choice([0.1, 0.5])
    victims = {name for role in ("auditor", "controller") for name in world.named(role=role)}

    async def hold(label: str) -> None:
        if label in labels and world.loop.current.name in victims and dice.random() < chance:
            world.events.reach("a call held across a move", label)
            await released.wait()

    if repairing := dice.random() < 0.4:
        with faults.lagging("rows", 30), faults.lagging("blobs", 30):
            await asyncio.sleep(1.5)
            await operator.order(operations.Failover(operator.standby), 15)
    with faults.lagging("rows", dice.choice([0.4, 30])), faults.lagging("content", dice.choice([0.4, 30])):
        weather.hold = hold
        if repairing or dice.random() < 0.3:
            await operator.order(operations.Rejoin(operator.standby) if repairing else operations.Audit(), 2)
        await asyncio.sleep(2 * dice.random())
        weather.hold = None
        await operator.order(operations.Failover(operator.standby), 8)
    if dice.random() < 0.8:
        await operator.order(operations.Rejoin(operator.standby), 8)
        if dice.random() < 0.3:
            await operator.order(operations.Switch(operator.standby, 5, 5), 8)
    released.set()


async def restart_behind_a_cut(world: World, clients: Clients, faults: Faults, operator: Operator) -> None:
    """A site goes on alone, perhaps just after it was fenced, and the others return where they cannot reach it."""
    dice = world.dice("rival")
    if dice.random() < 0.5:
        await operator.order(operations.Failover(operator.standby), 15)
    with contextlib.ExitStack() as later:
        await operator.go_alone(dice.choice(world.sites), later)
        await asyncio.sleep(10 * dice.random())


DETOURS = {
    give_up_on_a_file: 5,
    overtake_a_move: 4,
    fail_over_around_a_restore: 4,
    restore_past_an_answer: 4,
    hold_calls_across_a_move: 5,
    restart_behind_a_cut: 3,
    give_mistaken_orders: 2,
    hang_the_writers_database: 1,
    audit_a_stray_file: 1,
}
"""With their weights."""
