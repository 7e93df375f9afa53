"""A new site or witness takes a seat. Each safeguard of that is then taken out, and its script must fail."""

import asyncio
import os
from contextlib import nullcontext
from copy import deepcopy
from dataclasses import replace

import msgspec
import pytest
from steps import FILE, PAGE, holds, refuse, until, write

from siteswitch.config.secrets import Secret
from siteswitch.payload import Payload
from siteswitch.protocol import quorum, seats
from siteswitch.protocol.election import Candidate
from siteswitch.protocol.journal import Intent, Loss
from siteswitch.protocol.levels import LEVEL
from siteswitch.protocol.messages.moves import Seize
from siteswitch.protocol.messages.parcels import FetchParcels
from siteswitch.protocol.messages.scribes import Lose
from siteswitch.protocol.messages.seats import RaiseLevel
from siteswitch.protocol.operations import (
    Abort,
    Arm,
    Failover,
    Operation,
    PlaceAdd,
    PlaceRemove,
    PlaceReplace,
    Reconcile,
    Rejoin,
    Rekey,
    Switch,
)
from siteswitch.protocol.versions import sequence_of
from siteswitch.runtime.sealing import generation, unseal_parcel
from siteswitch.scribe.seating import Usher
from siteswitch.scrub import copy, guest
from siteswitch_lab.simulation import newcomers
from siteswitch_lab.simulation.clients import FILES
from siteswitch_lab.simulation.layout import ALL, Layout
from siteswitch_lab.simulation.run import run_script, run_seeds

BARE = Layout(newcomers=True, replication="journal")
CARRIED = replace(BARE, carry_bytes=ALL)
SCRIPTS = []


async def done(operator, order):
    operation = await operator.order(order)
    assert operation.outcome == "done", operation.reason


async def refused(operator, order, why):
    operation = await operator.order(order)
    assert (operation.outcome, why in operation.reason) == ("refused", True), operation.reason


async def invite(world, operator, name, **limit):
    world.list_newcomers()
    await done(operator, PlaceAdd(name, **limit))


async def status(world, at="east"):
    return await world.ask(name := f"{at}-controller-0", world.services[name].status(), 5)


async def await_ready(world, at="east"):
    for _ in range(120):
        if (await status(world, at)).seats.guest_ready:
            return
        await asyncio.sleep(0.5)
    raise AssertionError("the guest never becomes ready")


async def fill(world, operator, name):
    await invite(world, operator, name)
    await await_ready(world)


def is_shared(world):
    return quorum.is_shared(world.state().voters)


async def latest_script(*cast):
    """A local function cannot be sent to the forked process, which inherits this list."""
    return await SCRIPTS[-1](*cast)


def play(script, layout=CARRIED):
    SCRIPTS.append(script)
    assert run_script(latest_script, layout).offences == []


@pytest.mark.parametrize("layout", [CARRIED, replace(BARE, replication="stores", relays=1, shards=2)])
def test_both_seats_change_hands_under_load_and_no_write_fails_or_opens_an_epoch(layout):
    async def script(world, clients, faults, operator):
        await write(clients)
        world.list_newcomers()

        async def keep_writing():
            while True:
                await write(clients, PAGE)
                assert (
                    await clients.write(replace(clients.new_put(PAGE), deleted=True), "east")
                ).outcome == "acknowledged"

        writing = asyncio.create_task(keep_writing())
        for old, new in (("west", "north"), ("witness", "observer")):
            await done(operator, PlaceAdd(new))
            await await_ready(world)
            await done(operator, PlaceReplace(old, new))
            await done(operator, PlaceRemove(old))
            await asyncio.sleep(2)
        assert not writing.done(), writing.exception()
        writing.cancel()
        assert (world.state().epoch, set(world.state().voters)) == (1, {"east", "north", "observer"})
        assert (await clients.read(FILE, "north")).outcome == "found"
        assert (await clients.read(FILE, "west")).outcome == "unavailable"

    play(script, layout)


def test_orders_that_would_be_unsafe_are_refused_and_repeated_ones_are_done():
    async def script(world, clients, faults, operator):
        await refused(operator, PlaceAdd("north"), "does not list north")
        with faults.hung(world.storage.sites["north"].servers["blobs"]):
            await invite(world, operator, "north")
            await refused(operator, PlaceReplace("west", "north"), "north is not ready")
        await done(operator, PlaceAdd("north"))
        await refused(operator, PlaceAdd("observer"), "north is the guest already")
        await refused(operator, PlaceReplace("east", "north"), "east is the writer")
        await refused(operator, PlaceReplace("witness", "north"), "only a site")
        await refused(operator, PlaceRemove("west"), "west has a seat")
        for order in (Switch("north"), Failover("north"), Rejoin("north")):
            await refused(operator, order, "north has no seat")
        await await_ready(world)
        for order in (PlaceReplace("west", "north"), PlaceRemove("west")):
            await done(operator, order)
            await done(operator, order)
        await refused(operator, PlaceAdd("west"), "never used twice")

    play(script)


def test_a_guest_serves_nothing_decides_nothing_and_holds_nothing_up():
    async def script(world, clients, faults, operator):
        version = await write(clients)
        await fill(world, operator, "north")
        assert (await clients.read(FILE, "north")).outcome == "unavailable"
        lose = Lose("north", [Loss(Intent(FILE, version), certain=True)], "")
        assert await world.ask("north-scribe-0", world.network.call("east-scribe-0", lose, 2), 3) is None
        seizing = world.network.call("north-scribe-0", Seize("seizure", (), None), 5)
        await world.ask("north-controller-0", seizing, 6)
        await asyncio.sleep(2)
        with faults.stopped("north"):
            delete = await clients.write(replace(clients.new_put(FILE), deleted=True), "east")
            assert (delete.outcome, delete.end - delete.start < 0.5) == ("acknowledged", True)
        assert (world.state().writer, world.state().epoch) == ("east", 1)

    play(script)


def test_a_retired_place_that_comes_back_unaware_gets_no_vote_lease_or_data():
    async def script(world, clients, faults, operator):
        await write(clients)
        await fill(world, operator, "north")
        await asyncio.sleep(1)
        with faults.stopped("west"):
            await done(operator, PlaceReplace("west", "north"))
            await done(operator, PlaceRemove("west"))
            end = world.disks["west-keeper-0"].last().version
            later = await write(clients, PAGE)
            await asyncio.sleep(1)
        with faults.stopped("east", "north"):
            await asyncio.sleep(5)
            assert (await clients.read(FILE, "west")).outcome == "unavailable"
            await world.ask("west-web-0", world.network.call("west-scribe-0", Seize("seizure", (), None), 8), 9)
            await asyncio.sleep(6)
        await asyncio.sleep(5)
        assert world.state().writer == "east"
        assert world.disks["west-keeper-0"].last().version == end
        assert later not in world.storage.sites["west"].shard(PAGE).tables.revisions

    play(script)


def test_a_new_scribe_gives_a_shared_seat_back():
    async def script(world, clients, faults, operator):
        await fill(world, operator, "north")
        replacing = asyncio.create_task(operator.order(PlaceReplace("west", "north")))
        await until(lambda: is_shared(world))
        world.kill("east-scribe-0")
        world.start("east-scribe-0")
        assert (await replacing).outcome == "aborted"
        assert set(world.state().voters) == {"east", "west", "witness"}

    play(script)


def test_a_trade_that_is_taken_over_and_cannot_begin_again_is_aborted_and_not_refused():
    async def script(world, clients, faults, operator):
        await fill(world, operator, "north")
        with faults.lagging("blobs", 5):
            await write(clients)
            replacing = asyncio.create_task(operator.order(PlaceReplace("west", "north"), 60))
            await until(lambda: is_shared(world))
            await asyncio.sleep(0.3)
        with faults.stopped("north"):
            with faults.stopped("east"):
                await asyncio.sleep(1)
            operation = await replacing
        assert (operation.outcome, "do not follow" in operation.reason) == ("aborted", True), operation.reason
        assert set(world.state().voters) == {"east", "west", "witness"}

    play(script, BARE)


def test_a_standby_that_is_gone_for_good_is_replaced_once_it_is_given_up():
    async def script(world, clients, faults, operator):
        await write(clients)
        with faults.stopped("east"):
            await done(operator, Failover("west"))
            await invite(world, operator, "north")
            await await_ready(world, "west")
            await refused(operator, PlaceReplace("east", "north"), "give-up-on east")
            await done(operator, Reconcile(give_up_on="east"))
            await done(operator, PlaceReplace("east", "north"))
            await asyncio.sleep(2)
            await refused(operator, PlaceReplace("north", "east"), "given up")

    play(script)


def test_the_journal_is_kept_for_a_guest_up_to_a_bound_and_beyond_that_it_copies_again():
    async def script(world, clients, faults, operator):
        msgspec.structs.force_setattr(world.config.retention, "guest_records", 1_500)
        await fill(world, operator, "north")
        with faults.stopped("north"):
            await asyncio.sleep(1)
            left_at = world.state().seats.guest.site.verified
            while sequence_of(world.journal_end()) < sequence_of(left_at) + 1_200:
                await write(clients)
            assert world.journal_start() <= left_at
            while sequence_of(world.journal_end()) < sequence_of(left_at) + 2_500:
                await write(clients)
            assert sequence_of(world.journal_end()) - sequence_of(world.journal_start()) < 1_800

    play(script, replace(BARE, journal_records=400))


def test_the_copy_keeps_to_its_limit_and_uses_it():
    size, mbit = 400_000, 0.4

    async def script(world, clients, faults, operator):
        noise = world.dice("noise")
        for number in range(12):
            await world.ask(
                "east-web-0",
                world.services["east-web-0"].put("media", f"{number}", body=Payload(noise.randbytes(size))),
                5,
            )
        await asyncio.sleep(2)
        began, blobs = world.loop.now, world.storage.sites["north"].bodies["blobs"]
        await invite(world, operator, "north", mbit=mbit)
        while len(blobs.objects) < 12:
            await asyncio.sleep(0.5)
        # The last batch, of two, is paid for after it has come, and a simulated clock may be 2% fast.
        assert 0.8 < 10 * size / (world.loop.now - began) / (mbit * 125_000) <= 1.02

    play(script, BARE)


def test_once_the_keys_are_replaced_no_earlier_one_opens_a_new_put_and_a_failover_loses_nothing():
    async def script(world, clients, faults, operator):
        await asyncio.sleep(3)
        await write(clients)
        earlier = {key for rows in world.storage.sites["west"].rows for key in rows.tables.sealing_keys}
        world.kill("west-auditor-0")
        before = await write(clients, PAGE)
        await done(operator, Rekey())
        after = await write(clients)

        async def parcel(version):
            kept = await world.ask("east-web-0", world.network.call("witness-keeper-0", FetchParcels([version]), 2), 3)
            return kept.sealed[0]

        assert unseal_parcel(earlier, before, await parcel(before))
        assert await parcel(after)
        assert not unseal_parcel(earlier, after, await parcel(after))
        with faults.stopped("east"):
            world.start("west-auditor-0")
            await done(operator, Failover("west"))
            assert [(await clients.read(key, "west")).found.version for key in (PAGE, FILE)] == [before, after]
            await refused(operator, Rekey(), "both sites")

    play(script, replace(CARRIED, newcomers=False, shards=2))


def test_removing_a_site_replaces_the_keys_and_it_never_gets_the_new_ones():
    async def script(world, clients, faults, operator):
        await fill(world, operator, "north")
        await done(operator, PlaceReplace("west", "north"))
        await done(operator, PlaceRemove("west"))
        await asyncio.sleep(10)
        held = {name: generation(site.rows[0].tables.sealing_keys) for name, site in world.storage.sites.items()}
        assert (held, world.state().keys) == ({"east": 1, "north": 1, "west": 0}, 1)

    play(script)


@pytest.mark.parametrize("records", [50, 100_000], ids=["in a full copy", "by the journal"])
@pytest.mark.parametrize("standby_answers", [True, False])
@pytest.mark.parametrize("how", ["lost", "garbled"])
def test_a_body_that_only_the_standby_still_has_does_not_leave_with_it(how, standby_answers, records):
    async def script(world, clients, faults, operator):
        faults.loses_data = True
        object_, blobs = (FILE, await write(clients)), world.storage.sites["east"].bodies["blobs"]
        await asyncio.sleep(30)
        blobs.lose([object_]) if how == "lost" else blobs.garble(object_)
        with nullcontext() if standby_answers else faults.hung(world.storage.sites["west"].servers["blobs"]):
            await invite(world, operator, "north")
            await asyncio.sleep(40)
            if not standby_answers:
                assert not (await status(world)).seats.guest_ready
                await refused(operator, PlaceReplace("west", "north"), "The standby may hold the only data")
        await await_ready(world)
        await done(operator, PlaceReplace("west", "north"))
        await done(operator, PlaceRemove("west"))
        await asyncio.sleep(5)
        assert [(await clients.read(FILE, site)).outcome for site in ("north", "east")] == ["found", "found"]

    play(script, replace(CARRIED, journal_records=records))


def test_a_large_put_that_was_on_its_way_to_the_old_standby_does_not_count_as_forwarded():
    async def script(world, clients, faults, operator):
        await fill(world, operator, "north")
        guard, body = world.services["east-web-0"], Payload(bytes(400_000))

        assert (await world.ask("east-web-0", guard.put("media", "before", body=body), 5)).forwarded
        replacing = asyncio.create_task(done(operator, PlaceReplace("west", "north")))
        ahead = guard._writer.uploads.begin(("media", "during"), "blobs")
        await replacing
        assert not ahead.is_for(ahead._lane)
        await asyncio.sleep(2)
        assert (await world.ask("east-web-0", guard.put("media", "after", body=body), 5)).forwarded
        assert any(key == ("media", "after") for key, _ in world.storage.sites["north"].bodies["blobs"].objects)

    play(script)


@pytest.mark.parametrize("cause", ["seats", "upgrade"])
def test_a_change_of_seats_or_of_the_level_disarms_a_failover_and_a_guest_does_not(cause):
    async def script(world, clients, faults, operator):
        await fill(world, operator, "observer")
        with faults.stopped("observer"):
            await done(operator, Arm("west"))
        await await_ready(world)
        assert world.state().arming.is_armed
        if cause == "seats":
            await done(operator, PlaceReplace("witness", "observer"))
        else:
            assert await world.ask("east-web-0", world.network.call("east-scribe-0", RaiseLevel("east", LEVEL), 5), 6)
        assert world.state().arming.ended == cause

    play(script)


@pytest.mark.parametrize("is_used", [True, False])
def test_no_site_gets_a_seat_while_the_writer_lacks_a_secret_of_its_stores_that_it_will_use(is_used):
    async def script(world, clients, faults, operator):
        await fill(world, operator, "north")
        for name in ("north",) if is_used else ("north", "west"):
            shard = world.config.places[name].rows[0]
            msgspec.structs.force_setattr(shard, "password", Secret(f"env:ROWS_OF_{name.upper()}"))
        await asyncio.sleep(3)
        if is_used:
            await refused(operator, PlaceReplace("west", "north"), "lacks env:ROWS_OF_NORTH, for `places.north.rows`")
            os.environ["ROWS_OF_NORTH"] = "given"  # The script has a process of its own.
            await asyncio.sleep(3)
        await done(operator, PlaceReplace("west", "north"))

    play(script)


def test_a_guest_that_was_seeded_in_bulk_is_sent_only_what_it_lacks():
    async def script(world, clients, faults, operator):
        for number in range(4):
            body = Payload(world.dice(f"noise {number}").randbytes(400_000))
            await world.ask("east-web-0", world.services["east-web-0"].put("media", f"{number}", body=body), 5)
        await write(clients)
        await asyncio.sleep(2)
        west, north = (world.storage.sites[name] for name in ("west", "north"))
        backup, files = deepcopy(west.rows[0].tables), dict(west.bodies["blobs"].objects)
        await clients.write(replace(clients.new_put(FILE), deleted=True), "east")
        later = await write(clients, PAGE)
        north.rows[0].restore(backup)
        north.bodies["blobs"].objects.update(files)
        await invite(world, operator, "north", mbit=0.01)  # The files would take twenty minutes.
        await await_ready(world)
        await done(operator, PlaceReplace("west", "north"))
        await asyncio.sleep(2)
        assert (await clients.read(FILE, "north")).outcome == "absent"
        assert (await clients.read(PAGE, "north")).found.version == later

    play(script, BARE)


# The safeguards.


async def split_as_the_seat_changes(world, clients, faults, operator):
    """East and north would be a quorum of the new seats, and west and the witness are one of the old."""
    await fill(world, operator, "north")
    cuts = [pair for a in ("east", "north", "observer") for b in ("west", "witness") for pair in ((a, b), (b, a))]
    change, apart = Usher._change, faults.cut(cuts)

    def cut_first(usher, how):
        Usher._change = change
        apart.__enter__()
        return change(usher, how)

    Usher._change = cut_first
    replacing = asyncio.create_task(operator.order(PlaceReplace("west", "north"), 10))
    await until(lambda: Usher._change is change)
    await asyncio.sleep(0.5)
    await clients.write(clients.new_put(FILE), "east")
    await asyncio.sleep(3)
    await operator.order(Failover("west"), 15)
    await clients.read(FILE, "west")
    await write(clients, PAGE, "west")
    await replacing
    apart.__exit__(None, None, None)


def in_one_entry(patch):
    shared = seats.shared

    def at_once(state, old, at):
        state = shared(state, old, at)
        return seats.handed_over(state, seats.seating(state, seats.Listed([], ["witness"])), at)

    patch(seats, "shared", at_once)


async def lose_the_writer_after_a_put_that_only_the_old_witness_has(world, clients, faults, operator):
    await fill(world, operator, "observer")
    world.kill("west-auditor-0")
    with faults.cut([("east", "west"), ("west", "east")]):
        await asyncio.sleep(3)
        version = await write(clients)
    await asyncio.sleep(3)
    replaced = (await operator.order(PlaceReplace("witness", "observer"))).outcome == "done"
    with faults.stopped("east", "witness" if replaced else "observer"):
        world.start("west-auditor-0")
        await operator.order(Failover("west"))
        found = (await clients.read(FILE, "west")).found
        assert found and found.version == version


def no_wait_for_the_marks(patch):
    patch(seats, "is_caught_up", lambda *_: True)


async def fail_over_while_the_guest_is_ahead_of_the_standby(world, clients, faults, operator):
    first = await write(clients)
    await asyncio.sleep(2)
    world.kill("west-auditor-0")
    await write(clients)
    await asyncio.sleep(2)
    await fill(world, operator, "north")
    with faults.stopped("east"):
        world.start("west-auditor-0")
        await done(operator, Failover("west"))
        await asyncio.sleep(5)
        head = world.storage.sites["north"].shard(FILE).head(FILE)
        assert head and head.version == first


def test_the_copy_itself_brings_what_lies_beneath_an_undecided_write(monkeypatch):
    async def no_rows(*_):
        """The guest's own comparison would make up for it."""
        yield None, 0

    play(script := fail_over_while_the_guest_is_ahead_of_the_standby, BARE)
    monkeypatch.setattr(guest, "compare_rows", no_rows)
    play(script, BARE)
    monkeypatch.setattr(copy, "_decided", lambda _, mark: mark)
    monkeypatch.setattr(newcomers, "finish_moving", lambda *_: asyncio.sleep(0))
    with pytest.raises(AssertionError):
        play(script, BARE)


async def void_what_the_guest_has(world, clients, faults, operator):
    await fill(world, operator, "north")
    with faults.isolated("west"):
        await write(clients, FILES[2])
        await asyncio.sleep(2)
    with faults.stopped("east", "witness", "north", "observer"):
        order = Failover("west", confirm_down=("east", "witness"), accept_missed_deletes=True)
        await refused(operator, order, "--confirm-down north")
        await operator.order(msgspec.structs.replace(order, confirm_down=("east", "witness", "north", "observer")))
    await asyncio.sleep(8)
    await done(operator, Rejoin("east"))
    await asyncio.sleep(5)
    await refused(operator, PlaceReplace("east", "north"), "voided")


def no_guest_goes_astray(patch):
    patch(seats, "astray", lambda state: state)


def no_word_on_silent_guests(patch):
    patch(Candidate, "_expect_no_stranger", lambda *_: None)


@pytest.mark.parametrize(
    ("remove", "script", "layout"),
    [
        (in_one_entry, split_as_the_seat_changes, CARRIED),
        (no_wait_for_the_marks, lose_the_writer_after_a_put_that_only_the_old_witness_has, CARRIED),
        (no_guest_goes_astray, void_what_the_guest_has, BARE),
        (no_word_on_silent_guests, void_what_the_guest_has, BARE),
    ],
)
def test_a_script_passes_with_its_safeguard_and_fails_without(monkeypatch, remove, script, layout):
    play(script, layout)
    remove(monkeypatch.setattr)
    monkeypatch.setattr(newcomers, "finish_moving", lambda *_: asyncio.sleep(0))
    with pytest.raises(AssertionError):
        play(script, layout)


@pytest.mark.parametrize("moment", ["before it is safe", "as the guest catches up"])
def test_two_sites_with_no_witness_go_on_if_the_guest_is_lost_as_it_shares_a_seat(moment):
    async def script(world, clients, faults, operator):
        await fill(world, operator, "north")
        order = asyncio.create_task(operator.order(PlaceReplace("west", "north")))
        await until(lambda: is_shared(world))
        await asyncio.sleep(0 if moment == "before it is safe" else 0.25)
        with faults.stopped("north"):
            assert (await order).outcome == "aborted"
            await asyncio.sleep(2)
            await write(clients)
            assert ((await status(world)).seats.witness or "", world.state().seats.witness) == ("", "")

    play(script, replace(BARE, witness=False))


def test_an_epoch_that_opens_while_a_seat_is_shared_makes_no_witness_of_the_guest():
    """As in seeds 7340019 and 7340078."""

    async def script(world, clients, faults, operator):
        await fill(world, operator, "north")
        order = asyncio.create_task(operator.order(PlaceReplace("west", "north")))
        await until(lambda: is_shared(world))
        world.kill("east-scribe-0")
        world.start("east-scribe-0")
        await order
        await asyncio.sleep(5)
        assert world.state().seats.witness == ""

    play(script, replace(BARE, witness=False))


def test_abort_passes_over_a_switch_to_a_site_that_has_lost_its_seat():
    """As in seeds 7340095 and 7380084."""

    async def script(world, clients, faults, operator):
        await fill(world, operator, "north")
        await done(operator, PlaceReplace("west", "north"))
        await asyncio.sleep(4)
        casebook = world.storage.sites["north"].casebook
        await casebook.save(switch := Operation("left", Switch("west"), "", 0, "west-controller-0", revision=1))
        await done(operator, Abort())
        await casebook.save(msgspec.structs.replace(switch, outcome="aborted", revision=10**9))

    play(script)


def test_no_site_gets_a_seat_while_the_writer_cannot_log_in_to_its_stores():
    async def script(world, clients, faults, operator):
        await fill(world, operator, "north")
        theirs = world.storage.connect("north")
        world.services["east-controller-0"]._site.visit = lambda _: theirs
        theirs.rows[0].heads = refuse
        await refused(operator, PlaceReplace("west", "north"), "east cannot use the stores of north")
        del theirs.rows[0].heads
        await done(operator, PlaceReplace("west", "north"))

    play(script)


def test_a_lost_guest_blocks_neither_a_switch_nor_an_arming():
    async def script(world, clients, faults, operator):
        await fill(world, operator, "north")
        with faults.stopped("north"):
            await asyncio.sleep(10)
            await done(operator, Arm("west"))
            await done(operator, Switch("west"))

    play(script)


def test_check_says_why_no_first_epoch_opens_while_the_file_lists_spares():
    """As in seed 7400274."""

    async def script(world, clients, faults, operator):
        with faults.stopped("east"):
            world.list_newcomers()
        await asyncio.sleep(10)
        problems, _ = await world.ask(name := "east-controller-0", world.services[name].check(), 10)
        assert not world.state()
        await refused(operator, Switch("north"), "nothing says who has a seat")
        return any("list only two sites" in problem.fix for problem in problems)

    SCRIPTS.append(script)
    assert holds(latest_script, replace(BARE, round_trip_seconds=0.25))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/spares-stop-the-first-start-unexplained.md")
def test_a_first_epoch_opens_though_the_file_lists_spares():
    async def script(world, clients, faults, operator):
        with faults.stopped("east"):
            world.list_newcomers()
        await asyncio.sleep(10)
        return world.state()

    SCRIPTS.append(script)
    assert holds(latest_script, replace(BARE, round_trip_seconds=0.25))


@pytest.mark.parametrize(("seed", "carry_bytes"), [(seed, ALL * (seed % 2)) for seed in range(12)])
def test_storms_in_which_seats_are_traded_break_no_promise(seed, carry_bytes):
    [outcome] = run_seeds([seed], carry_bytes=carry_bytes, with_newcomers=True)
    assert outcome.offences == []
