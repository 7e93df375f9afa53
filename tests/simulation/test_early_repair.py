"""After its report, a failover repairs whatever needs no rejoin."""

import asyncio
import contextlib
from functools import partial
from unittest import mock

import pytest
from steps import FILE, PAGE, beneath_the_loss, until, write
from test_unseen_tries import west_unaware_of

from siteswitch.operations import early_repair
from siteswitch.protocol.operations import Failover, Reconcile, Rejoin
from siteswitch.recovery.repair.early import ReadRepair
from siteswitch.replication import rendering
from siteswitch_lab.simulation.clients import PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.sequences import Stage
from siteswitch_lab.simulation.servers import at_once


def check(script, **layout):
    assert run_script(script, Layout(**layout)).offences == []


def states(world):
    return {line.key: line.state for line in world.storage.sites["west"].findings()}


async def served(clients, key):
    read = await clients.read(key, "west")
    return read.found.version if read.found else read.outcome


@contextlib.asynccontextmanager
async def dangling(world, clients, faults, operator, gone=True, **order):
    """West takes over with the rows of a page and a file, and neither body. It yields their versions."""
    operator.repairs_at_once = True
    await asyncio.sleep(2)
    with contextlib.ExitStack() as disaster:
        with contextlib.ExitStack() as silent:
            for store in ("content", "blobs"):
                silent.enter_context(faults.lagging(store, 300))
            for name in (auditors := world.named("west", "auditor")):
                world.kill(name)
            versions = {key: await write(clients, key) for key in (PAGE, FILE)}
            await asyncio.sleep(1)
            (disaster if gone else silent).enter_context(faults.stopped("east"))
            for name in auditors:
                world.start(name)
            assert (await operator.order(Failover("west", **order))).counts == {"dangling": 2}
        yield versions


def hold_puts(world):
    """The page falls to the controller's own share. Its body is not stored until the second event is set."""
    storing, stored = asyncio.Event(), asyncio.Event()

    async def hold(label):
        if label == "content.put" and world.loop.current.name == "west-controller-0":
            storing.set()
            await stored.wait()

    world.storage.weather.hold = hold
    return storing, stored


async def lose_the_old_site(world, clients, *cast):
    async with dangling(world, clients, *cast) as versions:
        await asyncio.sleep(3)
        assert states(world) == {PAGE: "restored", FILE: "open"}
        await asyncio.sleep(20)
        assert [await served(clients, key) for key in versions] == [versions[PAGE], "unavailable"]
        assert states(world)[FILE] == "open"
        assert world.state().sites["east"].standing == "fenced"


@pytest.mark.parametrize("shards", [1, 2])
def test_a_page_is_rendered_unasked_and_a_file_is_not_given_up(shards):
    check(lose_the_old_site, shards=shards)


async def start_the_old_stores(world, clients, *cast):
    async with dangling(world, clients, *cast, gone=False) as versions:
        await until(lambda: states(world) == {PAGE: "restored", FILE: "restored"})
        assert await served(clients, FILE) == versions[FILE]
        assert world.state().sites["east"].standing == "fenced"


def test_a_file_is_taken_from_a_site_that_has_not_rejoined():
    check(start_the_old_stores)


async def turn_it_off(world, clients, *cast):
    async with dangling(world, clients, *cast, no_repair=True):
        assert await served(clients, PAGE) == "unavailable"
        await asyncio.sleep(10)
        assert states(world) == {PAGE: "open", FILE: "open"}


def test_no_repair_leaves_every_line_open():
    check(turn_it_off)


async def read_first(world, clients, *cast):
    async with dangling(world, clients, *cast) as versions:
        assert await served(clients, PAGE) == versions[PAGE]


def test_a_page_that_a_reader_asks_for_does_not_wait_for_the_pass(monkeypatch):
    monkeypatch.setattr(early_repair._CellRepair, "look", lambda _: asyncio.sleep(60))
    check(read_first)


async def delete_meanwhile(world, clients, *cast):
    storing, stored = hold_puts(world)
    async with dangling(world, clients, *cast) as versions:
        await until(storing.is_set)
        await write(clients, PAGE, "west", deleted=True)
        stored.set()
        await until(lambda: states(world)[PAGE] == "removed")
        assert await served(clients, PAGE) == "absent"
        await until(lambda: (PAGE, versions[PAGE]) not in world.storage.sites["west"].bodies["content"].objects)


def test_a_delete_that_overtakes_the_repair_stands():
    check(delete_meanwhile)


async def restart_meanwhile(world, clients, *cast):
    storing, stored = hold_puts(world)
    async with dangling(world, clients, *cast):
        await until(storing.is_set)
        for name in (*world.named("west", "controller"), *world.named("west", "auditor")):
            world.kill(name)
            world.start(name)
        stored.set()
        await until(lambda: states(world)[PAGE] == "restored")


def test_a_restarted_controller_carries_it_on():
    check(restart_meanwhile)


async def order_meanwhile(order, world, clients, faults, operator):
    async with dangling(world, clients, faults, operator, gone=isinstance(order, Reconcile)):
        await write(clients, PAGES[2], "west")
        if isinstance(order, Reconcile):
            assert (await operator.order(order)).outcome == "done"
    assert (await operator.order(Rejoin("east"))).outcome == "done"


@pytest.mark.parametrize("order", [Rejoin("east"), Reconcile(give_up_on="east")], ids=["rejoin", "reconcile"])
def test_no_command_waits_for_a_pass_that_hangs(order, monkeypatch):
    monkeypatch.setattr(early_repair._CellRepair, "look", lambda _: asyncio.sleep(3600))
    check(partial(order_meanwhile, order))


async def compare_meanwhile(world, clients, faults, operator):
    def is_verified():
        return at_once(world.storage.sites["west"].casebook.operation(world.state().operation)).stores_verified

    storing, stored = hold_puts(world)
    async with dangling(world, clients, faults, operator):
        await until(storing.is_set)
        await asyncio.sleep(1.5)
        assert is_verified()
        stored.set()


def test_the_comparison_of_the_stores_does_not_wait_for_a_repair():
    check(compare_meanwhile)


async def change_the_renderer_beneath_an_unseen_edit(world, clients, faults, operator):
    operator.repairs_at_once = True
    await asyncio.sleep(2)
    world.kill("west-auditor-0")
    with faults.lagging("content", 300), mock.patch.object(rendering, "_renderer", lambda _: bytes.upper):
        await write(clients, PAGE)
        await asyncio.sleep(1)
        (rows := world.storage.sites["west"].shard(PAGE)).replicate = lambda *_: None  # The edit does not cross.
        editing = partial(clients.write, clients.new_put(PAGE), "east")
        async with west_unaware_of(editing, Stage(world, clients, faults, operator)) as edit:
            world.start("west-auditor-0")
            await asyncio.sleep(5)
            assert states(world) == {PAGE: "open"}
            del rows.replicate
            world.storage.weather.lag_seconds.clear()
    assert (await clients.read(PAGE, "west")).found.data == edit.change.data


def test_it_writes_nothing_that_would_turn_an_unseen_edit_into_a_conflict():
    check(change_the_renderer_beneath_an_unseen_edit, witness=False)


async def lose_an_edit_above_a_dangling_page(by_read, world, clients, faults, operator):
    operator.repairs_at_once = True
    await asyncio.sleep(2)
    world.kill("west-auditor-0")
    with faults.lagging("content", 300):
        older = await write(clients, PAGE)
        await asyncio.sleep(1)
        with faults.lagging("rows", 300):
            await write(clients, PAGE)
            with faults.stopped("east"):
                world.start("west-auditor-0")
                await operator.order(Failover("west"))
                await asyncio.sleep(3)
                assert await served(clients, PAGE) == "unavailable"
                if by_read:
                    await asyncio.sleep(0.5)  # As long as a read would wait for a body that it can serve.
                assert beneath_the_loss(world, "west", PAGE) == older
                assert states(world) == {PAGE: "open"}


@pytest.mark.parametrize("without", [(early_repair._CellRepair, "look"), (ReadRepair, "restore")], ids=["read", "pass"])
def test_a_key_whose_newest_edit_is_lost_gets_back_the_body_of_the_one_before(without, monkeypatch):
    monkeypatch.setattr(*without, lambda *_: asyncio.sleep(0, []))
    check(partial(lose_an_edit_above_a_dangling_page, ReadRepair not in without))
