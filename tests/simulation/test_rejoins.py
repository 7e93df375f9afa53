"""What `rejoin` answers."""

import asyncio

from siteswitch.protocol.cases import Failover, Rejoin
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def strand(clients, faults, operator, keys, *, conflicting):
    old, new = operator.writer, operator.standby
    with faults.lagging("rows", 30):
        for key in keys:
            await clients.write(clients.new_put(key), old)
        await asyncio.sleep(1)
        with faults.stopped(old):
            await operator.order(Failover(new))
            for key in keys if conflicting else ():
                await clients.write(clients.new_put(key), new)
    await asyncio.sleep(4)


async def rejoin_after_two_failovers(world, clients, faults, operator):
    for keys, conflicts in ((PAGES[:3], 3), (PAGES[3:4], 4)):
        await strand(clients, faults, operator, keys, conflicting=True)
        rejoin = await operator.order(Rejoin(operator.standby))
        assert rejoin.counts["conflict"] == conflicts
        assert f"has {conflicts} conflicts" in rejoin.reason
        await asyncio.sleep(30)


def test_it_counts_the_conflicts_that_the_list_has():
    assert run_script(rejoin_after_two_failovers, Layout()).offences == []


async def leave_a_conflict_alone(world, clients, faults, operator):
    await strand(clients, faults, operator, PAGES[:1], conflicting=True)
    await operator.order(Rejoin("east"))
    await asyncio.sleep(10)
    calls = []

    async def note(label):
        calls.append(label)

    world.storage.weather.hold = note
    await asyncio.sleep(20)
    assert "rows.losses" not in calls


def test_the_losses_of_conflicts_that_wait_are_not_read_over_and_over():
    assert run_script(leave_a_conflict_alone, Layout()).offences == []


async def ask_the_site_that_is_just_back(world, clients, faults, operator):
    with faults.stopped("east"):
        await operator.order(Failover("west"))
    operator._choose_controller = lambda _: "east-controller-0"
    assert (await operator.order(Rejoin("east"))).outcome == "done"
    del operator._choose_controller


def test_the_old_sites_own_controller_passes_it_on_at_once():
    assert run_script(ask_the_site_that_is_just_back, Layout()).offences == []


async def rejoin_twice_at_once(world, clients, faults, operator):
    await strand(clients, faults, operator, PAGES[:3], conflicting=False)
    first = asyncio.create_task(operator.order(Rejoin("east")))
    await asyncio.sleep(0.3)
    second, first = await operator.order(Rejoin("east")), await first
    assert (second.outcome, second.counts) == (first.outcome, first.counts) == ("done", {"restored": 3})
    assert first.id in second.reason


def test_a_second_joins_the_first():
    assert run_script(rejoin_twice_at_once, Layout(controllers=2)).offences == []


async def rejoin_while_the_repairs_cannot_cross(world, clients, faults, operator):
    await strand(clients, faults, operator, FILES[:1], conflicting=False)
    east, stuck_until = world.storage.sites["east"], world.loop.now + 40

    async def hold(label):
        if label == "blobs.put" and world.loop.current.place == "east":
            await asyncio.sleep(stuck_until - world.loop.now)

    world.storage.weather.hold = hold
    assert (await operator.order(Rejoin("east"), 100)).outcome == "done"
    head = east.shard(FILES[0]).head(FILES[0])
    assert head == world.storage.sites["west"].shard(FILES[0]).head(FILES[0])
    assert east.is_whole(head)


def test_it_is_done_only_once_the_old_site_holds_the_repairs():
    assert run_script(rejoin_while_the_repairs_cannot_cross, Layout()).offences == []


async def void_a_failover_that_lost_a_replaced_write(world, clients, faults, operator):
    """West gets only the second of two writes, and takes over. East, which never hears of that, then goes on alone."""
    [theirs], key = world.storage.sites["west"].rows, PAGES[0]
    with faults.lagging("rows", 1000):
        first, second = [(await clients.write(clients.new_put(key), "east")).version for _ in range(2)]
        await theirs.copy_in(await world.storage.sites["east"].rows[0].revisions([second]))
        world.kill("west-auditor-0")
        await asyncio.sleep(1)
        with faults.isolated("east"):
            await operator.order(Failover("west"))
            world.start("west-auditor-0")
            assert first in theirs.tables.losses
            with faults.stopped("west", "witness"):
                await operator.order(Failover("east", ("west", "witness"), accept_missed_deletes=True))
    await asyncio.sleep(5)
    rejoin = await operator.order(Rejoin("west"))
    assert (rejoin.outcome, rejoin.counts) == ("done", {})


def test_a_write_that_was_replaced_is_not_listed_when_its_loss_is_disputed():
    assert run_script(void_a_failover_that_lost_a_replaced_write, Layout()).offences == []
