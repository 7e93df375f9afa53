"""Sequences that put the only copy of an acknowledged write at risk. Each returns that write.

They assert nothing, so a storm can draw them while its faults go on.
"""

import asyncio
import contextlib
import copy
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass

from siteswitch.protocol import operations
from siteswitch.protocol.keys import Key
from siteswitch_lab.simulation.clients import FILES, PAGES, Attempt, Clients
from siteswitch_lab.simulation.faults import Faults
from siteswitch_lab.simulation.operator import Operator
from siteswitch_lab.simulation.world import World

FILE, PAGE = FILES[-1], PAGES[-1]
"""The keys that the clients are least likely to write over."""
_PATIENCE_SECONDS = 25


@dataclass
class Stage:
    world: World
    clients: Clients
    faults: Faults
    operator: Operator

    def __post_init__(self) -> None:
        self.old, self.new = self.operator.writer, self.operator.standby

    async def put(self, key: Key, site: str) -> Attempt:
        return await self.clients.write(self.clients.new_put(key), site)

    async def order(
        self, order: operations.AnyOrder, seconds: float = _PATIENCE_SECONDS
    ) -> operations.Operation | None:
        return await self.operator.order(order, seconds)

    async def fail_over(self, to: str) -> operations.Operation | None:
        """The other site is stopped."""
        if self.world.layout.witness:
            first = await self.order(operations.Failover(to))
            if not (first and first.outcome == "refused" and "has restarted" in first.reason):
                return first
        return await self.order(operations.Failover(to, confirm_down=(self.world.peer_of(to),)))

    async def strand(self, key: Key) -> Attempt:
        """A failover loses a write of the key, and the old site starts again."""
        with self.faults.lagging("rows", 30):
            write = await self.put(key, self.old)
            await asyncio.sleep(0.5)
            with self.faults.stopped(self.old):
                await self.fail_over(self.new)
        return write

    async def conflict(self, key: Key) -> Attempt:
        write = await self.strand(key)
        await self.put(key, self.new)
        await self.order(operations.Rejoin(self.old))
        return write

    async def lose_power_under(self, key: Key, site: str) -> None:
        """A put of the file is between its intent and its row as the site's power fails and returns."""
        with self.faults.hung(self.world.storage.sites[site].servers["blobs"]):
            in_flight = asyncio.create_task(self.put(key, site))
            await asyncio.sleep(0.4)
            with self.faults.stopped(site):
                await asyncio.sleep(0.1)
        await in_flight

    def back_up(self, site: str) -> Callable[[], asyncio.Future[list[None]]]:
        """Returns what restores the site's databases, findings and operations included. A storm restores one site."""
        storage, faults = self.world.storage.sites[site], self.faults
        rows, books = [copy.deepcopy(r.tables) for r in storage.rows], [book.backup() for book in storage.casebooks]

        def restore() -> asyncio.Future[list[None]]:
            if faults.loses_data and faults.forgetful_site != site:
                return asyncio.gather(*list[asyncio.Future[None]]())
            faults.loses_data, faults.forgetful_site = True, site
            faults.announce_restore(site)
            for book, backup in zip(storage.casebooks, books, strict=True):
                book.restore(backup)
            return asyncio.gather(*map(faults.restore, storage.servers["rows"], rows))

        return restore

    @contextlib.contextmanager
    def without(self, site: str, role: str) -> Iterator[None]:
        for name in (names := self.world.named(site, role)):
            self.world.kill(name)
        yield
        for name in names:
            self.world.start(name)


async def close_a_later_put_and_fail_over(stage: Stage) -> Attempt:
    with stage.faults.lagging("rows", 90):
        write = await stage.put(FILE, stage.old)
        await asyncio.sleep(0.5)
        await stage.lose_power_under(FILE, stage.old)
        await asyncio.sleep(8)
        await stage.order(operations.Reconcile(), 5)
        with stage.faults.stopped(stage.old):
            await stage.fail_over(stage.new)
    await stage.order(operations.Rejoin(stage.old))
    return write


async def restore_between_a_failover_and_its_rejoin(stage: Stage) -> Attempt:
    restore = stage.back_up(stage.new)
    with stage.without(stage.old, "controller"):
        write = await stage.strand(PAGE)
        await restore()
        await asyncio.sleep(5)
    await stage.order(operations.Rejoin(stage.old))
    return write


async def fail_back_to_a_site_that_wrote_alone(stage: Stage) -> Attempt:
    """It needs a layout without a witness."""
    with stage.faults.lagging("rows", 60):
        with stage.faults.stopped(stage.new):
            await asyncio.sleep(2)
            await stage.fail_over(stage.old)
            write = await stage.put(PAGE, stage.old)
            stopped = contextlib.ExitStack()
            stopped.enter_context(stage.faults.stopped(stage.old))
        with stopped:
            await asyncio.sleep(2)
            await stage.fail_over(stage.new)
        await asyncio.sleep(5)
        await stage.order(operations.Failover(stage.old))
    await stage.order(operations.Rejoin(stage.new))
    return write


async def give_up_while_writes_are_refused(stage: Stage) -> Attempt:
    write = await stage.strand(PAGE)
    with stage.faults.stopped(stage.new):
        await asyncio.sleep(2)
        await stage.fail_over(stage.old)

        async def hiccup() -> None:
            with stage.without(stage.old, "scribe"):
                await asyncio.sleep(10)

        stage.world.events.tripwires["rows.stranded"] = lambda: stage.faults.begin(hiccup())
        for _ in range(2):
            await stage.order(operations.Reconcile(give_up_on=stage.new))
            await asyncio.sleep(5)
    return write


async def lose_a_replay(stage: Stage, lagging: str = "blobs") -> Attempt:
    """The site that replayed a write is lost before the replay has reached the site that had stranded it."""
    write = await stage.strand(FILE)
    with contextlib.ExitStack() as lag:
        stage.world.events.tripwires["rows.commit"] = lambda: (
            lag.enter_context(stage.faults.lagging(lagging, 60)) or None
        )
        await stage.order(operations.Rejoin(stage.old), 8)
        stage.world.events.tripwires.pop("rows.commit", None)
        with stage.faults.stopped(stage.new):
            await stage.fail_over(stage.old)
            await stage.order(operations.Reconcile(give_up_on=stage.new))
    return write


async def restore_beneath_a_conflict(stage: Stage) -> Attempt:
    restore = stage.back_up(stage.new)
    write = await stage.conflict(PAGE)
    await asyncio.sleep(3)
    with stage.without(stage.new, "auditor"), stage.without(stage.new, "scribe"):
        await restore()
        await asyncio.sleep(3)
    await asyncio.sleep(15)
    await stage.order(operations.Resolve(PAGE, "stranded"))
    return write


async def choose_both_writes_at_once(stage: Stage) -> Attempt:
    write = await stage.conflict(PAGE)
    first = asyncio.create_task(stage.order(operations.Resolve(PAGE, "stranded")))
    await asyncio.sleep(stage.world.layout.round_trip_seconds / 2)
    await stage.order(operations.Resolve(PAGE, "current"))
    await first
    return write


async def give_up_on_a_standby_without_its_controller(stage: Stage) -> Attempt:
    write = await stage.put(FILE, stage.old)
    with stage.without(stage.new, "controller"):
        await asyncio.sleep(3)
        await stage.order(operations.Reconcile(give_up_on=stage.new))
    return write


async def lose_power_above_a_lost_write(stage: Stage) -> Attempt:
    """A restore loses a write, and then a put of its key is in flight in a power cut."""
    restore = stage.back_up(stage.old)
    with stage.faults.lagging("rows", 2), stage.without(stage.new, "auditor"):
        write = await stage.put(FILE, stage.old)
        await asyncio.sleep(0.5)
        await restore()
    await asyncio.sleep(8)
    await stage.lose_power_under(FILE, stage.old)
    await asyncio.sleep(8)
    await stage.order(operations.Reconcile())
    return write


async def restore_a_backup_from_amid_giving_up(stage: Stage) -> Attempt:
    """The order has long ended, and the restore loses a write that it would give up."""
    restores = []
    order = asyncio.create_task(stage.order(operations.Reconcile(give_up_on=stage.new)))
    while not order.done():
        restores.append(stage.back_up(stage.old))
        await asyncio.sleep(0.1)
    await asyncio.sleep(1.5)
    with stage.without(stage.new, "controller"):
        with stage.faults.lagging("rows", 2), stage.without(stage.new, "auditor"):
            write = await stage.put(FILE, stage.old)
            await asyncio.sleep(0.5)
            await restores[len(restores) // 2]()
        await asyncio.sleep(25)
    await asyncio.sleep(3)
    return write


async def replace_both_buckets_in_turn(stage: Stage) -> Attempt:
    write = await stage.conflict(FILE)
    stage.faults.loses_data = True
    for site in (stage.old, stage.new):
        await asyncio.sleep(3)
        stage.world.storage.sites[site].bodies["blobs"].wipe()
        await asyncio.sleep(10)
    await stage.order(operations.Resolve(FILE, "stranded"))
    return write


async def return_on_a_backup_from_before_the_commit(stage: Stage) -> Attempt:
    """The site is cut off as it commits the put, so its outcome never gets out."""
    with contextlib.ExitStack() as disaster:
        with stage.faults.hung(stage.world.storage.sites[stage.old].servers["blobs"]):
            put = asyncio.create_task(stage.put(FILE, stage.old))
            await asyncio.sleep(0.8)
            restore = stage.back_up(stage.old)
            disaster.enter_context(stage.faults.isolated(stage.old))
        write = await put
        disaster.enter_context(stage.faults.stopped(stage.old))
        await restore()
        await stage.fail_over(stage.new)
    await stage.order(operations.Rejoin(stage.old))
    return write


async def restore_the_only_rows(stage: Stage) -> Attempt:
    """The standby has been given up on, and comes back afterwards."""
    with stage.faults.stopped(stage.new):
        if not stage.world.layout.witness:
            await stage.fail_over(stage.old)
        await stage.order(operations.Reconcile(give_up_on=stage.new))
        restore = stage.back_up(stage.old)
        write = await stage.put(PAGE, stage.old)
        await asyncio.sleep(1)
        await restore()
        await asyncio.sleep(3)
    await stage.order(operations.Rejoin(stage.new))
    return write


SEQUENCES: tuple[Callable[[Stage], Awaitable[Attempt]], ...] = (
    close_a_later_put_and_fail_over,
    restore_between_a_failover_and_its_rejoin,
    fail_back_to_a_site_that_wrote_alone,
    give_up_while_writes_are_refused,
    lose_a_replay,
    restore_beneath_a_conflict,
    choose_both_writes_at_once,
    give_up_on_a_standby_without_its_controller,
    lose_power_above_a_lost_write,
    restore_a_backup_from_amid_giving_up,
    replace_both_buckets_in_turn,
    return_on_a_backup_from_before_the_commit,
    restore_the_only_rows,
)
