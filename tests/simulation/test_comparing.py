"""A failover's comparison of the stores goes on from where it was, and does not wait for a slow auditor."""

import asyncio
import math
from types import SimpleNamespace

import pytest
from test_vanished_bodies import is_verified, lines, many, no_walk, offences, written

from siteswitch.operations.scrubbing import Walks
from siteswitch.operations.walkers import Walker, Walkers
from siteswitch.payload import Payload
from siteswitch.protocol.cases import DAMAGE
from siteswitch.protocol.keys import key_hash
from siteswitch.protocol.operations import Failover, Rejoin, Switch
from siteswitch.runtime import clock
from siteswitch.scrub import by_rows, links, scrubber, walk
from siteswitch.scrub.scrubber import Scrubber
from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.clients import Change
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.servers import Remote
from siteswitch_lab.simulation.stores import bodies as memory_bodies

FILES, PAGE, PAGE_S = 900, 10, 1.0
"""With 10 pages at once, nine rounds of them compare all."""
asked = []
"""Each simulation is a forked process, with a list of its own."""


@pytest.fixture
def buckets(monkeypatch):
    """Has the blob stores show where given bodies lie, as a bucket does, and notes each that they are asked about."""

    async def listed(store, wanted, rest):
        asked.extend(wanted)
        await asyncio.sleep(PAGE_S * (1 + wanted[0][1] % 3))  # So pages end out of their order.
        held = store._server.store.objects
        return [(held[object_].size, b"") if object_ in held else None for object_ in wanted]

    def of_blobs(store):
        return listed.__get__(store) if store._server.role == "blobs" else None

    monkeypatch.setattr(Remote, "listed", property(of_blobs))
    monkeypatch.setattr(Scrubber, "read_slowly", no_walk)
    monkeypatch.setattr(walk, "_PAGE", PAGE)
    monkeypatch.setattr(by_rows, "_LISTED_AHEAD", 10)


async def until_asked(count):
    async with asyncio.timeout(30):
        while len(asked) < count:
            await asyncio.sleep(0.01)


async def interrupt(world, clients, faults, operator, victim, after):
    faults.loses_data = True
    objects, west = await written(clients, many("blobs", FILES)), world.storage.sites["west"].bodies["blobs"]
    with faults.stopped("east"):
        west.lose(lost := objects[::7])
        failover = await operator.order(Failover("west"))
        await until_asked(after)
        world.kill(victim)
        world.start(victim)
        assert await is_verified(world, failover, 40)
        assert lines(world, "west", failover.id).keys() == {key for key, _ in lost}
    assert set(asked) == set(objects)
    if "controller" in victim:
        assert len(asked) == FILES, "the auditor has gone on by itself"
    else:
        assert FILES < len(asked) <= FILES + 30 * PAGE, "only the pages in hand are done again"


@pytest.mark.parametrize("after", [FILES // 2, FILES - 5 * PAGE])
@pytest.mark.parametrize("victim", ["west-auditor-0", "west-controller-0"])
def test_a_death_costs_one_stretch_and_hides_no_loss(buckets, victim, after):
    assert offences(interrupt, Layout(auditors=2), victim=victim, after=after) == []


async def go_backwards(world, clients, faults, operator):
    faults.loses_data = True
    objects, west = await written(clients, many("blobs", FILES)), world.storage.sites["west"]
    with faults.stopped("east"):
        failover = await operator.order(Failover("west"))
        await until_asked(FILES // 2)
        west.bodies["blobs"].lose(objects[:1])
        await west.rows[0].rewind("blobs", (await west.rows[0].record()).mark("blobs"), world.state().opened)
        assert await is_verified(world, failover, 40)
        assert lines(world, "west", failover.id).keys() == {objects[0][0]}


def test_a_store_that_goes_backwards_is_compared_from_the_start(buckets):
    assert offences(go_backwards) == []


async def spoil_the_last(world, clients, faults, operator):
    faults.loses_data = True
    objects, west = await written(clients, many("blobs", FILES)), world.storage.sites["west"].bodies["blobs"]
    with faults.stopped("east"):
        spoiled = {object_: Payload(bytes(west.objects[object_].size)) for object_ in objects[140:]}
        west.lose(list(spoiled))
        west.objects |= spoiled
        failover = await operator.order(Failover("west"))
        assert await is_verified(world, failover, 40)
        assert lines(world, "west", failover.id).keys() == {key for key, _ in spoiled}


def test_everything_is_read_when_a_later_stretchs_sample_fails(buckets):
    assert offences(spoil_the_last) == []


async def list_slowly(world, clients, faults, operator, slow):
    faults.loses_data = True
    objects, west, listed = await written(clients, many("content", 800)), world.storage.sites["west"].content, []
    scan_part, digests, read = west.scan_part, west.digests, []

    async def counting(*part):
        async for cursor, page in scan_part(*part):
            listed.extend(page)
            yield cursor, page
            return

    async def reading(wanted):
        read.extend(wanted)
        return await digests(wanted)

    async def slowly(label):
        if label == "bodies.scan":
            await asyncio.sleep(5 if world.loop.current.name in slow else 0.2)

    with faults.stopped("east"):
        west.lose(lost := objects[::40])
        west.scan_part, west.digests, world.storage.weather.hold = counting, reading, slowly
        failover = await operator.order(Failover("west"))
        assert await is_verified(world, failover, 20 if len(slow) < 2 else 90)  # A whole slow part takes over 200 s.
        world.storage.weather.hold = None
        assert lines(world, "west", failover.id).keys() == {key for key, _ in lost}
    assert len(listed) < (1 + len(slow) / 8) * len(objects), "all cells share each piece"
    assert len(set(read)) <= len(lost) + 8 * 3, (
        "the pieces make up the part, so only the sample and the losses are read"
    )


@pytest.mark.parametrize("slow", [[], ["west-auditor-2"], ["west-auditor-7"], ["west-auditor-0", "west-auditor-5"]])
def test_a_slow_auditors_part_of_a_shared_store_is_listed_by_others(monkeypatch, slow):
    monkeypatch.setattr(Scrubber, "read_slowly", no_walk)
    monkeypatch.setattr(memory_bodies, "_PAGE", 5)
    monkeypatch.setattr("siteswitch.scrub.compare._LEAST_SAMPLE", 2)
    assert offences(list_slowly, Layout(shards=8, auditors=8), slow=slow) == []


async def unverified_shards(world, failover):
    desk = world.services["west-controller-0"]
    return (await world.ask("west-controller-0", desk.report(failover.id), 10))[0].unverified


async def fail_beside_a_slow_cell(world, clients, faults, operator):
    faults.loses_data = True
    objects, west = await written(clients, many("blobs", 20)), world.storage.sites["west"].bodies["blobs"]
    compare_names, began = scrubber.compare_names, world.loop.now

    async def troubled(job, *terms):
        if job.cell.index == 1:
            await asyncio.sleep(60)
        elif world.loop.now < began + 40:
            await asyncio.sleep(5)
            raise StoreError("its nodes do not answer")
        async for step in compare_names(job, *terms):
            yield step

    with faults.stopped("east"):
        west.lose(objects)
        scrubber.compare_names = troubled
        failover = await operator.order(Failover("west"))
        assert await unverified_shards(world, failover) == [0, 1]
        assert not await is_verified(world, failover, 50)
        assert lines(world, "west", failover.id).keys() == {key for key, _ in objects if key_hash(key) % 2 == 0}
        assert await unverified_shards(world, failover) == [1]
        assert await is_verified(world, failover, 15)
        assert await unverified_shards(world, failover) == []
        assert lines(world, "west", failover.id).keys() == {key for key, _ in objects}
        scrubber.compare_names = compare_names


def test_a_cell_whose_store_is_back_goes_on_before_the_others_have_ended(monkeypatch):
    monkeypatch.setattr(Scrubber, "read_slowly", no_walk)
    monkeypatch.setattr("siteswitch.operations.scrubbing._RETRY_S", 10)
    assert offences(fail_beside_a_slow_cell, Layout(shards=2, auditors=2)) == []


async def compare_beside(world, clients, faults, operator, trouble):
    """With nothing in its way, it takes 27 s."""
    faults.loses_data = True
    objects, west = await written(clients, many("blobs", FILES)), world.storage.sites["west"]
    with faults.stopped("east"):
        west.bodies["blobs"].lose(lost := objects[::70])
        failover = await operator.order(Failover("west"))
        for name in ("west-auditor-0", "west-controller-0"):
            world.services[name]._site.repaired_at = math.inf if trouble == "a repair" else -math.inf
        if trouble == "a record that cannot be saved":
            await until_asked(FILES // 4)
            save, west.casebook.save = west.casebook.save, refuse
            await until_asked(FILES)
            west.casebook.save = save
    if trouble == "a rejoin and a switch":
        assert (await operator.order(Rejoin("east"))).outcome == "done"
        assert (await operator.order(Switch("east"))).outcome == "done"
        assert len(asked) < FILES
    assert await is_verified(world, failover, 30)
    # Once the other site is back, another auditor's own comparison may come upon a loss first.
    assert (lines(world, "west", failover.id) | lines(world, "west", DAMAGE)).keys() == {key for key, _ in lost}
    assert len(asked) == FILES


async def refuse(*_):
    raise StoreError("the database does not answer")


@pytest.mark.parametrize("trouble", ["a repair", "a record that cannot be saved", "a rejoin and a switch"])
def test_it_neither_waits_nor_repeats_itself_for(buckets, trouble):
    assert offences(compare_beside, Layout(auditors=2), trouble=trouble) == []


async def count_unstamped(world, clients, faults, operator):
    def cells(**counts):
        cursors = {f"scrub {name.replace('_', ' ')}": str(count) for name, count in counts.items()}
        return Walks(world.services["west-controller-0"]._site, None, cursors, None).with_unstamped()

    assert cells(size=100, stamp=90, stamping=10) == set()
    assert cells(size=100, stamp=50, stamping=10, unstamped_in_1=40) == {1}
    assert cells(size=100, stamp=50, stamping=10, unstamped_in_1=30) == cells() == {0, 1}


def test_only_the_cells_with_unstamped_files_are_walked_again():
    assert offences(count_unstamped, Layout(shards=2)) == []


async def starve_an_auditor(world, clients, faults, operator):
    """Its machine has half of its time stolen, which is too little for it to give up its duties."""
    faults.loses_data = True
    clock.machine_ticks = lambda: (
        round(50 * world.loop.now) * (world.loop.current.name == "west-auditor-0"),
        round(100 * world.loop.now),
    )
    objects, west, readers = await written(clients, many("blobs", FILES)), world.storage.sites["west"], []
    await asyncio.sleep(31)

    async def note(label):
        if label == "rows.outlines":
            readers.append(world.loop.current.name)

    with faults.stopped("east"):
        west.bodies["blobs"].lose(lost := objects[::70])
        failover = await operator.order(Failover("west"))
        await asyncio.sleep(12)
        world.storage.weather.hold = note
        assert await is_verified(world, failover, 25)
        world.storage.weather.hold = None
        assert lines(world, "west", failover.id).keys() == {key for key, _ in lost}
    assert set(readers) == {"west-auditor-1"}
    assert len(asked) <= FILES + 40 * PAGE


def test_a_walk_leaves_a_starved_auditor_and_goes_on_from_its_cursor(buckets):
    assert offences(starve_an_auditor, Layout(auditors=2)) == []


async def lose_listed_files(world, clients, faults, operator, notes):
    faults.loses_data = True
    objects, west = await written(clients, many("blobs", 300)), world.storage.sites["west"]
    pages = dict(zip(many("content", 30), objects[9::10], strict=True))
    for number, (page, (file, _)) in enumerate(pages.items()):
        await clients.write(Change(10_000 + number, page, links=(file,)), "east")
    await asyncio.sleep(3)
    check, checked, holds_s = links._check, [], iter([0, 0, 60])  # Before a call, and after.

    async def counting(job, heads):
        checked.extend(heads)
        await check(job, heads)

    async def hold_the_notes(label):
        if label == "rows.linking" and notes == "half" and len(asked) < len(objects):
            await asyncio.sleep(next(holds_s))

    with faults.stopped("east"):
        west.bodies["blobs"].lose(lost := objects[9::50])
        links._check, world.storage.weather.hold = counting, hold_the_notes
        failover = await operator.order(Failover("west"))
        assert await is_verified(world, failover, 15)
        world.storage.weather.hold = None
        listers = {page for page, file in pages.items() if file in lost}
        assert lines(world, "west", failover.id).keys() == {key for key, _ in lost} | listers
    assert len(checked) == len(listers) if notes == "all" else len(listers) < len(checked) < len(pages)


@pytest.mark.parametrize("notes", ["all", "half"])
def test_links_that_were_noted_meanwhile_are_read_again_only_if_they_may_be_at_fault(buckets, monkeypatch, notes):
    monkeypatch.setattr(scrubber, "_FORESEEN_AFTER_S", 0.5)
    monkeypatch.setattr(walk, "_HURRIED_LINKS_PAGE", 315)
    assert offences(lose_listed_files, Layout(auditors=2), notes=notes) == []


async def share_out(world, clients, faults, operator):
    """Auditors 0 and 1 are starved until their walks have left, and 2 then ends its own."""
    site, starved = world.services["west-controller-0"]._site, {"west-auditor-0", "west-auditor-1"}
    site = SimpleNamespace(config=site.config, auditors=site.auditors, journal=SimpleNamespace())
    site.journal.ask = lambda call, timeout_s, nodes: asyncio.sleep(0, {name: name not in starved for name in nodes})
    among = Walkers()
    walkers = [Walker(site, "west", turn, among) for turn in range(5)]

    async def turns():
        for walker in walkers:
            await walker._look(SimpleNamespace(part=0, walk="names"))
        return [walker.turn % 5 for walker in walkers]

    assert await turns() == [2, 3, 2, 3, 4]
    starved.clear()
    assert await turns() == [2, 3, 2, 3, 4]
    walkers.pop().close()
    assert await turns() == [4, 3, 2, 3]


def test_walks_spread_over_the_healthy_auditors_and_none_goes_back_to_a_starved_one():
    assert offences(share_out, Layout(auditors=5)) == []
