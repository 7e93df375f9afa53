"""A guest is whole only by a comparison of its own, begun after whatever may have left it short."""

import asyncio
from contextlib import ExitStack

import pytest
from steps import FILE, PAGE, holds, until, write
from test_duties import problems
from test_seats import BARE, await_ready, done, fill, invite, play, refused, status

from siteswitch.config.settings import Bucket
from siteswitch.protocol import election
from siteswitch.protocol.cases import DAMAGE
from siteswitch.protocol.operations import Audit, Failover, PlaceReplace, Reconcile, Rejoin, Switch


def whole_at(world, site, key):
    stores = world.storage.sites[site]
    return (head := stores.shard(key).head(key)) and stores.is_whole(head) and head.version


def test_a_guest_fetches_the_body_that_a_lost_write_had_covered():
    async def script(world, clients, faults, operator):
        first = await write(clients)
        await until(lambda: whole_at(world, "west", FILE) == first)
        await asyncio.sleep(2)
        with faults.cut([("east", "west"), ("west", "east")]):
            await asyncio.sleep(3)
            await write(clients)
            await fill(world, operator, "north")
            (outage := ExitStack()).enter_context(faults.stopped("east"))
        with outage:
            await done(operator, Failover("west"))
            await done(operator, Reconcile(give_up_on="east"))
            await done(operator, PlaceReplace("east", "north"))
            assert whole_at(world, "north", FILE) == whole_at(world, "west", FILE) >= first

    play(script, BARE)


def test_the_writers_repair_of_its_own_file_does_not_make_a_guest_whole():
    async def script(world, clients, faults, operator):
        faults.loses_data, version = True, await write(clients)
        await asyncio.sleep(4)
        del world.storage.sites["east"].bodies["blobs"].objects[FILE, version]
        with faults.cut([("north", "west"), ("west", "north")]):
            await invite(world, operator, "north")
            await asyncio.sleep(15)
        await await_ready(world)
        await done(operator, PlaceReplace("west", "north"))
        assert whole_at(world, "north", FILE) == version

    play(script, BARE)


def test_a_guest_fetches_a_file_that_a_rejoin_has_restored():
    async def script(world, clients, faults, operator):
        await fill(world, operator, "north")
        with faults.lagging("blobs", 60):
            version = await write(clients)
            await asyncio.sleep(2)
            (outage := ExitStack()).enter_context(faults.stopped("east"))
        with outage:
            await done(operator, Failover("west"))
            await asyncio.sleep(10)
        await done(operator, Rejoin("east"))
        await await_ready(world, "west")
        await done(operator, PlaceReplace("east", "north"))
        assert whole_at(world, "north", FILE) == version
        assert not [line for line in world.storage.sites["north"].findings() if line.state == "open"]

    play(script, BARE)


def test_a_guest_takes_the_row_that_an_audit_has_mended():
    async def script(world, clients, faults, operator):
        faults.loses_data, version = True, await write(clients, PAGE)
        await asyncio.sleep(4)
        tables = world.storage.sites["east"].shard(PAGE).tables
        del tables.revisions[version], tables.versions[PAGE]
        await fill(world, operator, "north")
        assert not whole_at(world, "north", PAGE)
        await done(operator, Switch("west"))
        await done(operator, Audit())
        await done(operator, PlaceReplace("east", "north"))
        assert whole_at(world, "north", PAGE) == version

    play(script, BARE)


def test_a_guest_mends_a_body_that_its_store_loses_while_it_waits():
    async def script(world, clients, faults, operator):
        faults.loses_data, version = True, await write(clients)
        await fill(world, operator, "north")
        del world.storage.sites["north"].bodies["blobs"].objects[FILE, version]
        await asyncio.sleep(70)
        assert whole_at(world, "north", FILE) == version

    play(script, BARE)


def test_no_seat_or_switch_goes_to_a_site_that_has_no_record_of_a_first_copy():
    async def script(world, clients, faults, operator):
        await fill(world, operator, "north")
        world.config.adopt.buckets["media"] = Bucket(site="east", bucket="uploads")
        await asyncio.sleep(1)
        assert not (await status(world)).seats.guest_ready
        await refused(operator, PlaceReplace("west", "north"), "The first copy of media is not finished")
        await refused(operator, Switch("west"), "The first copy of media is not finished at west")
        assert "The first copy of media is not finished at west" in await problems(world)
        world.config.adopt.buckets.clear()

    play(script, BARE)


async def name_a_bucket_that_was_never_copied(world, clients, faults, operator):
    world.config.adopt.buckets["media"] = Bucket(site="east", bucket="uploads")
    await asyncio.sleep(8)
    is_ready = (await status(world)).sites["west"].ready
    world.config.adopt.buckets.clear()
    return not is_ready


def test_status_calls_no_standby_ready_that_has_no_record_of_a_first_copy():
    assert holds(name_a_bucket_that_was_never_copied, BARE)


@pytest.mark.parametrize("level", [1, 2])
def test_a_guest_lists_what_it_lacks_only_while_an_older_controller_may_judge_it(monkeypatch, level):
    async def script(world, clients, faults, operator):
        await fill(world, operator, "north")
        with faults.lagging("blobs", 60):
            await write(clients)
            await asyncio.sleep(2)
            (outage := ExitStack()).enter_context(faults.stopped("east"))
        with outage:
            await done(operator, Failover("west"))
            await asyncio.sleep(10)
            assert any(line.operation == DAMAGE for line in world.storage.sites["north"].findings()) == (level == 1)

    monkeypatch.setattr(election, "LEVEL", level)
    play(script, BARE)


async def seat_a_guest_after_an_incomplete_failover(world, clients, faults, operator):
    await fill(world, operator, "north")
    with faults.isolated("west"):
        await write(clients)
        await asyncio.sleep(2)
        (outage := ExitStack()).enter_context(faults.stopped(*(silent := ("east", "witness", "north", "observer"))))
    with outage:
        failover = await operator.order(Failover("west", confirm_down=silent, accept_missed_deletes=True))
        assert (failover.outcome, failover.writer) == ("needs_attention", "west")
    await asyncio.sleep(5)
    await done(operator, Rejoin("east"))
    await asyncio.sleep(60)
    replacement = await operator.order(PlaceReplace("east", "north"))
    return replacement.outcome == "done" and whole_at(world, "north", FILE) == whole_at(world, "west", FILE)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A rejoin does not cover a guest.")
def test_a_guest_need_not_be_filled_anew_after_an_incomplete_failover():
    assert holds(seat_a_guest_after_an_incomplete_failover, BARE)
