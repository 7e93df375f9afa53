"""A keeper takes every parcel that its peers have before it votes, and what it cannot get never keeps it out."""

import asyncio
from dataclasses import replace
from functools import partial

import pytest
from steps import FILE, PAGE, until
from test_carried import offences

from siteswitch.journal.depot import Depot
from siteswitch.network.calls import Unreachable
from siteswitch.protocol.messages.parcels import FetchParcels, Keep
from siteswitch.protocol.versions import NEWER_THAN_ANY
from siteswitch_lab.simulation.layout import ALL, Layout

CARRIED, WITNESS = Layout(carry_bytes=ALL), "witness-keeper-0"


async def empty_two_keepers_in_turn_above_a_parcel_that_none_has(scene):
    refusing, slow = [True], [True]

    async def keep(node, message, real):
        return [] if refusing else await real()

    async def fetch(node, message, real):
        if slow:
            raise Unreachable
        return await real()

    scene.world.kill("west-auditor-0")
    scene.ending.callback(scene.world.start, "west-auditor-0")
    scene.stall()
    scene.intercept(Keep, keep)
    bare = await scene.put(PAGE)
    refusing.clear()
    await asyncio.sleep(3)
    put = await scene.put()
    assert (bare.outcome, bare.carried, put.carried) == ("acknowledged", False, True)
    scene.intercept(FetchParcels, fetch)
    for keeper in ("witness-keeper-0", "west-keeper-0"):
        await scene.faults.replace_disk(keeper)
        await until(lambda: not scene.faults._mending_keeper)
    slow.clear()
    await asyncio.sleep(10)
    async with scene.failed_over():
        assert await scene.shown() == put.version


def test_a_parcel_that_no_keeper_has_does_not_hold_up_the_others():
    assert offences(empty_two_keepers_in_turn_above_a_parcel_that_none_has, Layout(carry_bytes=ALL)) == []


async def carry_past_the_standby(scene, keys):
    """Only east's keepers and the witness have these puts' parcels."""

    async def only_the_witness(node, message, real):
        return [] if node.startswith("west") else await real()

    scene.stall()
    scene.intercept(Keep, only_the_witness)
    scene.world.kill("west-auditor-0")
    scene.ending.callback(scene.world.start, "west-auditor-0")
    puts = [await scene.put(key) for key in keys]
    assert all(put.carried for put in puts)
    return puts


def slow_down_fetching(scene, seconds):
    async def slowly(node, message, real):
        await asyncio.sleep(seconds)
        return await real()

    scene.intercept(FetchParcels, slowly)


async def lose_the_writer_as_soon_as_a_replaced_keeper_counts(scene):
    [put] = await carry_past_the_standby(scene, [FILE])
    slow_down_fetching(scene, 10)
    await scene.faults.replace_disk(WITNESS)
    await asyncio.sleep(4)
    while "witness" not in (status := await scene.status()).places_answering:
        assert "does not vote yet" in " ".join(status.sites["east"].warnings)
        await asyncio.sleep(0.2)
    async with scene.failed_over():
        assert await scene.shown() == put.version, "the put is lost"


def test_a_replaced_keeper_counts_only_once_it_has_its_parcels(monkeypatch):
    assert offences(lose_the_writer_as_soon_as_a_replaced_keeper_counts, CARRIED) == []
    catch_up = Depot.catch_up
    monkeypatch.setattr(Depot, "catch_up", lambda depot, _: catch_up(depot, {}))
    with pytest.raises(AssertionError, match="the put is lost"):
        offences(lose_the_writer_as_soon_as_a_replaced_keeper_counts, CARRIED)


async def lose_the_writer_while_two_keepers_catch_up(scene):
    """Two of west's three. Each waits neither for the other nor for the dead site, and takes the witness's copy."""
    world, emptied = scene.world, ("west-keeper-0", "west-keeper-1")
    [put] = await carry_past_the_standby(scene, [FILE])
    slow_down_fetching(scene, 3)
    for keeper in emptied:
        await scene.faults.replace_disk(keeper)
    await until(lambda: all(world.services[keeper]._depot._lacking for keeper in emptied))
    with scene.faults.stopped("east"):
        await until(lambda: all(world.services[keeper]._counts for keeper in emptied))
        assert scene.held_by() >= {*emptied}
        async with scene.failed_over():
            assert await scene.shown() == put.version


def test_two_keepers_that_catch_up_as_a_site_dies_both_come_to_vote():
    assert offences(lose_the_writer_while_two_keepers_catch_up, replace(CARRIED, keepers=3)) == []


async def replace_a_keeper_that_cannot_get_its_parcels(why, scene):
    world = scene.world
    [put] = await carry_past_the_standby(scene, [FILE])

    async def unless_silent(node, message, real):
        if why and why[0] == "a silent keeper" and node.startswith("east"):
            raise Unreachable
        return await real()

    scene.intercept(FetchParcels, unless_silent)
    await scene.faults.replace_disk(WITNESS)
    disk = world.disks[WITNESS]
    room, disk.bytes_left = disk.bytes_left, 0 if why == ["a full shelf"] else disk.bytes_left
    await until(lambda: not scene.faults._mending_keeper)
    await asyncio.sleep(2)
    assert "is still fetching them" in " ".join((await scene.status()).sites["east"].warnings)
    kept = await world.ask(WITNESS, world.services[WITNESS].handle(FetchParcels([put.version])), 5)
    assert (kept.sealed, kept.forgot_through >= put.version) == ([None], True)
    why.clear()
    disk.bytes_left = room
    await asyncio.sleep(5)
    assert "is still fetching them" not in " ".join((await scene.status()).sites["east"].warnings)
    assert disk.shelf.size == len(disk.shelf.parcels[put.version]), "it has stored the parcel twice"


@pytest.mark.parametrize("why", ["a silent keeper", "a full shelf"])
def test_a_keeper_that_must_vote_without_a_parcel_says_so_and_does_not_deny_it(why):
    assert offences(partial(replace_a_keeper_that_cannot_get_its_parcels, [why]), CARRIED) == []


async def restart_a_keeper_that_has_found_damage(scene):
    world = scene.world
    [put] = await carry_past_the_standby(scene, [FILE])
    with scene.faults.stopped("east"):
        world.disks[WITNESS].shelf.damage(put.version)
        await asyncio.sleep(3)
        world.kill(WITNESS)
        world.start(WITNESS)
        await asyncio.sleep(3)
        kept = await world.ask(WITNESS, world.services[WITNESS].handle(FetchParcels([put.version])), 5)
        assert put.version <= kept.forgot_through < NEWER_THAN_ANY


def test_a_restart_does_not_make_a_keeper_deny_a_parcel_that_it_has_lost():
    assert offences(restart_a_keeper_that_has_found_damage, CARRIED) == []


async def reboot_the_standby_under_a_backlog(scene):
    scene.faults.reboots = True
    with scene.faults.stopped("west"):
        await asyncio.sleep(3)
        assert (await scene.put()).carried
        slow_down_fetching(scene, 60)
    await asyncio.sleep(3)
    assert "west" in (await scene.status()).places_answering


def test_a_keeper_that_has_only_rebooted_does_not_wait_for_parcels_that_it_never_held():
    assert offences(reboot_the_standby_under_a_backlog, CARRIED) == []
