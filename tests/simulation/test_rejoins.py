"""What `rejoin` answers."""

import asyncio
import contextlib
from dataclasses import replace
from functools import partial

import pytest
from steps import open_as_an_earlier_release, refuse, until

from siteswitch.protocol.election import Ballot
from siteswitch.protocol.operations import Failover, Reconcile, Rejoin
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.sequences import Stage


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


async def lose_the_old_site_before_it_has_the_replay(world, clients, faults, operator):
    await strand(clients, faults, operator, PAGES[:1], conflicting=False)
    rows = world.storage.sites["east"].shard(PAGES[0])
    rows.replicate, rows.copy_in = lambda *_: None, refuse
    rejoin = asyncio.create_task(operator.order(Rejoin("east"), 60))
    await until(lambda: world.state().sites["east"].standing == "member")
    await until(lambda: all(line.state != "open" for line in world.storage.sites["west"].findings()))
    with faults.stopped("east"):
        assert [line.state for line in world.storage.sites["west"].findings()] == ["restored"]
        assert not rows.head(PAGES[0])
        assert (await rejoin).outcome == "needs_attention"
        del rows.replicate, rows.copy_in


def test_it_is_not_done_while_the_old_site_lacks_a_replay():
    assert run_script(lose_the_old_site_before_it_has_the_replay, Layout()).offences == []


async def save_the_lost_text_again(world, clients, faults, operator):
    change = replace(clients.new_put(PAGES[0]), idempotent=True)
    with faults.lagging("rows", 30):
        await clients.write(change, "east")
        with faults.stopped("east"):
            await operator.order(Failover("west"))
            assert (await clients.write(change, "west", resend=True)).outcome == "acknowledged"
            await asyncio.sleep(2)
            world.storage.sites["west"].shard(change.key).tables.requests.clear()  # As after two hours.
    assert (await operator.order(Rejoin("east"))).counts == {"restored": 1}


def test_a_stranded_write_is_no_conflict_with_its_own_resend():
    assert run_script(save_the_lost_text_again, Layout()).offences == []


async def strand_a_put_beneath_one_that_nobody_can_vouch_for(emptied, world, clients, faults, operator):
    stage = Stage(world, clients, faults, operator)
    with faults.lagging("rows", 30), contextlib.ExitStack() as disaster:
        acknowledged = await stage.put(FILES[0], "east")
        disaster.enter_context(faults.hung(world.storage.sites["east"].servers["blobs"]))
        in_flight = asyncio.create_task(stage.put(FILES[0], "east"))
        await asyncio.sleep(0.4)
        disaster.enter_context(faults.stopped("east"))
        if emptied:
            world.disks["east-keeper-0"] = world.new_disk()
        await stage.fail_over("west")
    await in_flight
    assert (await operator.order(Rejoin("east"))).outcome == "needs_attention"
    assert [line.state for line in world.storage.sites["west"].findings(each=True)] == ["restored", "open"]
    assert (await clients.read(FILES[0], "west")).found.data == acknowledged.change.data
    assert (await operator.order(Reconcile(give_up_on="east"))).outcome == "done"


@pytest.mark.parametrize("emptied", [False, True])
def test_a_put_that_no_site_has_holds_up_no_replay_beneath_it(monkeypatch, emptied):
    monkeypatch.setattr(Ballot, "opening_state", open_as_an_earlier_release)
    assert run_script(partial(strand_a_put_beneath_one_that_nobody_can_vouch_for, emptied), Layout()).offences == []
