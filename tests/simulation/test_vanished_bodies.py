"""A store loses verified bodies and keeps its beacon, as when its nodes are wiped in turn. Nobody runs an audit."""

import asyncio
from functools import partial

import pytest

from siteswitch.payload import Payload
from siteswitch.protocol.cases import DAMAGE
from siteswitch.protocol.keys import key_hash
from siteswitch.protocol.messages.scrubbing import Suspect
from siteswitch.protocol.operations import Audit, Failover, Reconcile, Rejoin, Switch
from siteswitch.scrub import listing, pace, scrubber, walk
from siteswitch.scrub.scrubber import Scrubber
from siteswitch.stores.base import StoreError
from siteswitch.stores.cassandra.timestamps import PLAIN, removal_above
from siteswitch_lab.simulation.clients import FILES, PAGES, Change
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.stores import bodies as memory_bodies

KINDS = {"content": "page", "blobs": "media"}
MENDED_S = 25
MENDED_UNREAD_S = 70


def offences(script, layout=None, **arguments):
    return run_script(partial(script, **arguments), layout or Layout(), verbosity=0).offences


async def written(clients, keys):
    attempts = await asyncio.gather(*(clients.write(clients.new_put(key), "east") for key in keys))
    await asyncio.sleep(3)
    return [(attempt.change.key, attempt.version) for attempt in attempts]


def many(store, count=120):
    return [(KINDS[store], f"many-{number:03}") for number in range(count)]


def lines(world, site, operation):
    return {
        f.key: (f.finding, f.stores, f.state) for f in world.storage.sites[site].findings() if f.operation == operation
    }


async def no_walk(self, cell, store):
    await asyncio.Future()


async def is_verified(world, failover, within_s=2):
    await asyncio.sleep(within_s)
    return (await world.storage.sites[failover.order.to].casebook.operation(failover.id)).stores_verified


async def lose_a_third(world, clients, faults, operator, site, store):
    objects, bodies = await written(clients, many(store)), world.storage.sites[site].bodies[store]
    bodies.lose(objects[::3])
    await asyncio.sleep(10)
    assert set(objects) <= bodies.objects.keys()
    assert lines(world, site, DAMAGE) == {key: ("dangling", (store,), "restored") for key, _ in objects[::3]}


@pytest.mark.parametrize("store", KINDS)
@pytest.mark.parametrize("site", ["east", "west"])
def test_a_nodes_worth_is_noticed_and_copied_back_though_nobody_reads(site, store):
    assert offences(lose_a_third, Layout(shards=2, auditors=2), site=site, store=store) == []


async def lose_a_third_with_no_source(world, clients, faults, operator):
    objects = await written(clients, many("blobs"))
    with faults.hung(world.storage.sites["east"].servers["blobs"]):
        world.storage.sites["west"].bodies["blobs"].lose(objects[::3])
        await asyncio.sleep(8)
        status = await world.ask("east-controller-0", world.services["east-controller-0"].status(), 5)
        assert (status.at_risk_keys, status.sites["west"].stores["blobs"].behind_keys) == (None, None)
        assert "lost some of its blobs" in status.sites["west"].note
        switch = await operator.order(Switch("west"))
        assert switch.outcome == "refused"
        assert "lost some of its blobs" in switch.reason
        assert "lost some of its blobs" in (await operator.order(Failover("west", dry_run=True))).reason
    await asyncio.sleep(20)
    assert (await operator.order(Switch("west"))).outcome == "done"
    assert set(objects) <= world.storage.sites["west"].bodies["blobs"].objects.keys()


def test_status_and_a_switch_know_of_it_until_it_is_repaired():
    assert offences(lose_a_third_with_no_source) == []


async def restore_a_backup(world, clients, faults, operator, only):
    await written(clients, FILES)
    blobs = world.storage.sites["west"].bodies["blobs"]
    beacons, objects = dict(blobs._beacons), await written(clients, many("blobs"))
    current = await blobs.beacon("-shard-1")
    while await blobs.beacon("-shard-1") == current:  # So that the alarms come a second before the next look at it.
        await asyncio.sleep(0.01)
    blobs.lose(objects)
    if only:
        await blobs.set_beacon(beacons[only], only)
    else:
        blobs._beacons = beacons
    alarm = world.services["west-auditor-0"].handle(Suspect([key for key, _ in objects]))
    await world.ask("west-auditor-0", alarm, 5)
    await asyncio.sleep(5)
    assert set(objects) <= blobs.objects.keys()
    assert not any("checked in full" in path for path in world.events.reached)


@pytest.mark.parametrize("only", ["", "-shard-1"], ids=["all beacons", "the shared beacon"])
def test_what_the_beacon_accounts_for_needs_no_full_check(only):
    assert offences(restore_a_backup, only=only) == []


async def remove_by_hand(world, clients, faults, operator, count):
    objects, content = await written(clients, many("content")), world.storage.sites["west"].content
    for object_ in objects[:count]:
        content.receive(object_, removal_above(PLAIN), None)
    await asyncio.sleep(10 if count > 25 else MENDED_UNREAD_S)
    assert set(objects) <= content.objects.keys()
    assert not any(path.startswith("log: checking all") for path in world.events.reached)


@pytest.mark.parametrize("count", [3, 120])
def test_a_copy_wins_over_a_removal_by_hand_and_voids_no_watermark(count):
    assert offences(remove_by_hand, count=count) == []


async def read_a_page_whose_file_is_gone(world, clients, faults, operator):
    [file] = await written(clients, FILES[:1])
    await clients.write(Change(1000, PAGES[0], links=(FILES[0],)), "east")
    await asyncio.sleep(3)
    world.storage.sites["west"].bodies["blobs"].lose([file])
    await asyncio.sleep(MENDED_S)
    reads = await asyncio.gather(*(clients.read(PAGES[0], "west") for _ in range(200)))
    assert {read.outcome for read in reads} == {"found"}


def test_a_read_starts_the_repair_of_what_the_walk_has_not_reached(monkeypatch):
    monkeypatch.setattr(Scrubber, "read_slowly", no_walk)
    assert offences(read_a_page_whose_file_is_gone) == []


async def delete_what_the_standby_has_lost(world, clients, faults, operator, after_s):
    [page], west = await written(clients, PAGES[:1]), world.storage.sites["west"]
    west.content.lose([page])
    reading = asyncio.create_task(clients.read(PAGES[0], "west"))
    await asyncio.sleep(after_s)
    assert (await clients.write(Change(1000, PAGES[0], deleted=True), "east")).outcome == "acknowledged"
    await asyncio.sleep(MENDED_S)
    assert all(page not in site.content.objects for site in world.storage.sites.values())
    assert {line.state for line in west.findings()} <= {"restored"}
    await reading


@pytest.mark.parametrize("after_s", [0, 0.03, 0.06, 0.1, 0.15, 0.2, 0.3])
def test_a_delete_at_any_moment_of_the_repair_leaves_no_bytes(after_s):
    assert offences(delete_what_the_standby_has_lost, after_s=after_s) == []


async def suspect_a_key_whose_newest_body_is_on_its_way(world, clients, faults, operator):
    """As a read does that began at an older version, whose body was then deleted or skipped."""
    await asyncio.sleep(3)
    with faults.lagging("blobs", 1):
        await clients.write(clients.new_put(FILES[0]), "east")
        await asyncio.sleep(0.2)
        await world.ask("west-auditor-0", world.services["west-auditor-0"].handle(Suspect([FILES[0]])), 10)
    await asyncio.sleep(10)
    assert [finding for site in world.storage.sites.values() for finding in site.findings()] == []


def test_a_body_that_had_yet_to_arrive_is_not_reported_as_damage():
    assert offences(suspect_a_key_whose_newest_body_is_on_its_way) == []


async def lose_at_both_sites(world, clients, faults, operator):
    faults.loses_data = True
    [file] = await written(clients, FILES[:1])
    for site in world.storage.sites.values():
        site.bodies["blobs"].lose([file])
    await asyncio.sleep(MENDED_UNREAD_S)
    assert lines(world, "east", DAMAGE) == {FILES[0]: ("dangling", ("blobs",), "open")}


def test_a_body_that_no_site_has_becomes_a_finding():
    assert offences(lose_at_both_sites) == []


async def lose_with_the_writer(world, clients, faults, operator):
    faults.loses_data = True
    objects = await written(clients, many("blobs", 300))
    await clients.write(Change(1000, PAGES[0], links=(objects[-3][0],)), "east")
    await asyncio.sleep(3)
    with faults.stopped("east"):
        world.storage.sites["west"].bodies["blobs"].lose(objects[::3])
        failover = await operator.order(Failover("west"))
        assert failover.complete and await is_verified(world, failover)
        lost = [PAGES[0], *(key for key, _ in objects[::3])]
        assert lines(world, "west", failover.id) == dict.fromkeys(lost, ("dangling", ("blobs",), "open"))
    assert (await operator.order(Rejoin("east"))).outcome == "done"
    assert set(objects) <= world.storage.sites["west"].bodies["blobs"].objects.keys()


def test_a_failovers_report_lists_what_vanished_a_moment_before():
    assert offences(lose_with_the_writer, Layout(shards=2)) == []


async def lose_the_writer_during_the_repair(world, clients, faults, operator):
    faults.loses_data = True
    objects, west = await written(clients, many("blobs", 300)), world.storage.sites["west"].bodies["blobs"]
    with faults.hung(world.storage.sites["east"].servers["blobs"]):
        west.lose(objects[-40:])
        await asyncio.sleep(15)
        with faults.stopped("east"):
            await asyncio.sleep(1)
            failover = await operator.order(Failover("west"))
            assert (failover.outcome, failover.complete) == ("needs_attention", False)
            assert await is_verified(world, failover)
            assert lines(world, "west", failover.id).keys() == {key for key, _ in objects[-40:]}
            assert (await clients.write(clients.new_put(FILES[0]), "west")).outcome == "acknowledged"
    assert (await operator.order(Rejoin("east"))).outcome == "done"
    assert set(objects) <= west.objects.keys()


def test_a_site_with_holes_still_takes_over_from_a_lost_writer_and_lists_them():
    assert offences(lose_the_writer_during_the_repair, Layout(journal_records=10)) == []


async def lose_a_few_of_many(world, clients, faults, operator, store, move):
    faults.loses_data = True
    objects, west = await written(clients, many(store, 900)), world.storage.sites["west"].bodies[store]
    west.lose(lost := objects[150::150])
    if move is Switch:
        assert (await operator.order(Switch("west"))).outcome == "done"
        await asyncio.sleep(3)
        report, counts = await world.ask("west-controller-0", world.services["west-controller-0"].report(DAMAGE), 5)
        assert (report.stores_verified, counts) == (True, {("dangling", "restored"): 5})
    else:
        with faults.stopped("east"):
            failover = await operator.order(Failover("west"))
            assert failover.complete and await is_verified(world, failover)
            assert lines(world, "west", failover.id) == {key: ("dangling", (store,), "open") for key, _ in lost}
            again = await operator.order(Failover("west"))
            assert (again.stores_verified, again.counts) == (True, {"dangling": 5})
        assert (await operator.order(Rejoin("east"))).counts == {"restored": 5}
    assert set(objects) <= west.objects.keys()


@pytest.mark.parametrize("shards", [1, 3])
@pytest.mark.parametrize("move", [Switch, Failover])
@pytest.mark.parametrize("store", KINDS)
def test_any_five_are_found_at_once_after_a_move(monkeypatch, store, move, shards):
    monkeypatch.setattr(Scrubber, "read_slowly", no_walk)
    assert offences(lose_a_few_of_many, Layout(shards=shards, auditors=2), store=store, move=move) == []


def test_a_listing_too_large_for_memory_takes_several_rounds(monkeypatch):
    monkeypatch.setattr(Scrubber, "read_slowly", no_walk)
    monkeypatch.setattr(listing, "_MOST_TOKENS", 150)
    assert offences(lose_a_few_of_many, Layout(shards=2, auditors=2), store="blobs", move=Failover) == []


async def lose_some_under_a_slow_listing(world, clients, faults, operator, spoiled):
    faults.loses_data = True
    objects, west = await written(clients, many("blobs", 300)), world.storage.sites["west"].bodies["blobs"]
    west.lose(lost := [] if spoiled else [objects[0], objects[139], objects[140], objects[-1]])
    west.lose(objects[:200] if spoiled else [])
    west.objects |= dict.fromkeys(objects[:200] if spoiled else [], Payload(b"other bytes"))
    calls = []

    async def slowly(label):
        calls.append(label)
        await asyncio.sleep(0.5 if label == "bodies.scan" else 0)

    with faults.stopped("east"):
        world.storage.weather.hold = slowly
        failover = await operator.order(Failover("west"))
        assert await is_verified(world, failover, within_s=15)
        world.storage.weather.hold = None
        assert lines(world, "west", failover.id).keys() == {key for key, _ in lost or objects[:200]}
    last_listed = max(at for at, label in enumerate(calls) if label == "bodies.scan")
    assert spoiled or calls[last_listed:].count("rows.outlines") < calls[:last_listed].count("rows.outlines")
    assert (await operator.order(Rejoin("east"))).outcome == "done"


@pytest.mark.parametrize("spoiled", [False, True])
def test_rows_that_are_read_beside_a_listing_hide_no_loss_and_no_failed_sample(monkeypatch, spoiled):
    monkeypatch.setattr(Scrubber, "read_slowly", no_walk)
    monkeypatch.setattr(walk, "_PAGE", 20)
    monkeypatch.setattr(walk, "_MOST_PASSED_OVER", 20)
    assert offences(lose_some_under_a_slow_listing, spoiled=spoiled) == []


async def count_what_is_listed(world, clients, faults, operator):
    objects, west, listed = await written(clients, many("content", 600)), world.storage.sites["west"].content, []
    scan_part = west.scan_part

    async def counting(*part):
        async for cursor, page in scan_part(*part):
            listed.extend(page)
            yield cursor, page

    with faults.stopped("east"):
        west.scan_part = counting
        assert await is_verified(world, await operator.order(Failover("west")))
        assert sorted(item for item in listed if item[0][1].startswith("many")) == sorted(objects)


def test_cells_that_share_a_store_list_each_name_once_between_them():
    assert offences(count_what_is_listed, Layout(shards=5, auditors=3)) == []


async def fail_in_the_middle_of_a_listing(world, clients, faults, operator):
    objects, west, listed = await written(clients, many("content", 600)), world.storage.sites["west"].content, []
    scan_part, fails_until = west.scan_part, []

    async def failing(*part):
        if len(listed) >= 400 and not fails_until:
            fails_until.append(world.loop.now + 25)
        if fails_until and world.loop.now < fails_until[0] and part[0] == 0:
            raise StoreError("Request timed out")
        async for cursor, page in scan_part(*part):
            listed.extend(page)
            yield cursor, page
            return

    async def slowly(label):
        await asyncio.sleep(2 if label == "bodies.scan" else 0)

    with faults.stopped("east"):
        west.scan_part, world.storage.weather.hold = failing, slowly
        assert await is_verified(world, await operator.order(Failover("west")), within_s=100)
        assert sorted(item for item in listed if item[0][1].startswith("many")) == sorted(objects)
        world.storage.weather.hold = None


def test_a_listing_that_has_come_far_outlasts_a_store_that_times_out(monkeypatch):
    monkeypatch.setattr(memory_bodies, "_PAGE", 20)
    assert offences(fail_in_the_middle_of_a_listing, Layout(shards=2)) == []


async def compare_a_large_site_after_a_switch(world, clients, faults, operator, then):
    faults.loses_data = True
    objects, west = await written(clients, many("content", 600)), world.storage.sites["west"]
    listing_s = 0

    async def slowly(label):
        nonlocal listing_s
        if label == "bodies.scan" and world.loop.current.place == "west":
            await asyncio.sleep(0.1)
            listing_s += 0.1

    world.storage.weather.hold = slowly
    assert (await operator.order(Switch("west"))).outcome == "done"
    await asyncio.sleep(5)
    listing_s = 0
    await asyncio.sleep(30)
    assert 0 < listing_s / 30 < 4 * 2 * pace.GENTLE  # Two cells, of two stores each.
    if then == "a read misses":
        west.content.lose(objects[:12])
        await clients.read(objects[0][0], "west")
        await asyncio.sleep(40)
    else:
        assert (await operator.order(Failover("east"))).outcome == "done"
        west.content.lose(objects[:12])
        with faults.stopped("east"):
            assert await is_verified(world, await operator.order(Failover("west")), within_s=10)
    assert {key for key, _ in objects[:12]} <= {finding.key for finding in west.findings()}
    world.storage.weather.hold = None


@pytest.mark.parametrize("then", ["a read misses", "a failover"])
def test_a_large_site_is_compared_gently_after_a_switch_until_there_is_reason_to_hurry(then, monkeypatch):
    monkeypatch.setattr(Scrubber, "read_slowly", no_walk)
    monkeypatch.setattr(pace, "SMALL_SITE", 0)
    monkeypatch.setattr(memory_bodies, "_PAGE", 20)
    assert offences(compare_a_large_site_after_a_switch, Layout(shards=2), then=then) == []


async def spoil_what_is_still_listed(world, clients, faults, operator):
    faults.loses_data = True
    objects, west = await written(clients, many("blobs", 900)), world.storage.sites["west"].bodies["blobs"]
    with faults.stopped("east"):
        for object_ in (spoiled := objects[::4] + objects[1::4]):
            west.garble(object_)
        failover = await operator.order(Failover("west"))
        assert await is_verified(world, failover)
        assert lines(world, "west", failover.id).keys() == {key for key, _ in spoiled}


def test_everything_is_read_when_a_sample_fails(monkeypatch):
    monkeypatch.setattr(Scrubber, "read_slowly", no_walk)
    assert offences(spoil_what_is_still_listed) == []


async def fail_over_while_one_waits_for_its_repair(world, clients, faults, operator):
    faults.loses_data = True
    objects, west = await written(clients, many("blobs", 900)), world.storage.sites["west"].bodies["blobs"]
    west.garble(objects[-1])
    await asyncio.sleep(45)
    with faults.stopped("east"):
        failover = await operator.order(Failover("west"))
        assert await is_verified(world, failover)
        assert lines(world, "west", failover.id).keys() == {objects[-1][0]}


def test_a_report_lists_what_the_auditors_know_of_and_its_sample_misses():
    assert offences(fail_over_while_one_waits_for_its_repair) == []


async def give_up_at_once(world, clients, faults, operator):
    faults.loses_data = True
    objects = await written(clients, many("blobs", 300))
    await clients.write(Change(1000, PAGES[0], links=(objects[-1][0],)), "east")
    await asyncio.sleep(3)
    with faults.stopped("east"):
        world.storage.sites["west"].bodies["blobs"].lose(objects[-1:])
        world.kill("west-auditor-0")
        failover = await operator.order(Failover("west"))
        assert (failover.complete, failover.stores_verified) == (True, False)
        giving_up = asyncio.create_task(operator.order(Reconcile(give_up_on="east")))
        assert not await is_verified(world, failover, 5) and not giving_up.done()
        world.start("west-auditor-0")
        assert (await giving_up).outcome == "done" and await is_verified(world, failover, 0)
        assert (await clients.read(objects[-1][0], "west")).outcome == "absent"
        assert (await clients.read(PAGES[0], "west")).outcome == "found"


def test_giving_up_first_waits_until_the_stores_are_verified():
    assert offences(give_up_at_once) == []


async def lose_twice(world, clients, faults, operator):
    faults.loses_data = True
    [file], sites = await written(clients, FILES[:1]), world.storage.sites
    body = sites["east"].bodies["blobs"].objects[file]
    for _ in range(2):
        for site in sites.values():
            site.bodies["blobs"].lose([file])
        await asyncio.sleep(MENDED_UNREAD_S)
        assert lines(world, "east", DAMAGE) == {FILES[0]: ("dangling", ("blobs",), "open")}
        sites["west"].bodies["blobs"].objects[file] = body
        await asyncio.sleep(MENDED_UNREAD_S)
        assert lines(world, "east", DAMAGE) == {FILES[0]: ("dangling", ("blobs",), "restored")}
        assert file in sites["east"].bodies["blobs"].objects


def test_a_body_that_is_lost_again_after_its_repair_is_reported_again():
    assert offences(lose_twice) == []


async def lose_a_third_behind_tombstones(world, clients, faults, operator, failover):
    faults.loses_data = True
    for start in range(0, 640, 160):
        old = [("media", f"2019-{number:03}") for number in range(start, start + 160)]
        await written(clients, old)
        deletes = [Change(5000 + start + number, key, deleted=True) for number, key in enumerate(old)]
        await asyncio.gather(*(clients.write(delete, "east") for delete in deletes))
    objects, west = await written(clients, many("blobs")), world.storage.sites["west"].bodies["blobs"]
    world.kill("west-auditor-0")
    west.lose(objects[::3])
    if failover:
        with faults.stopped("east"):
            report = await operator.order(Failover("west"))
            world.start("west-auditor-0")
            assert await is_verified(world, report)
            assert lines(world, "west", report.id).keys() == {key for key, _ in objects[::3]}
    else:
        world.start("west-auditor-0")
    await asyncio.sleep(10)
    assert failover or set(objects) <= west.objects.keys()


@pytest.mark.parametrize("failover", [False, True])
def test_the_keys_of_deleted_files_are_no_sample(failover):
    assert offences(lose_a_third_behind_tombstones, failover=failover) == []


async def list_a_file_that_the_sample_misses(world, clients, faults, operator):
    file = (await written(clients, many("blobs", 300)))[-1]
    world.kill("west-auditor-0")
    await clients.write(Change(1000, PAGES[0], links=(file[0],)), "east")
    await asyncio.sleep(2)
    with faults.stopped("east"):
        world.storage.sites["west"].bodies["blobs"].lose([file])
        failover = await operator.order(Failover("west"))
        assert lines(world, "west", failover.id).keys() == {PAGES[0], file[0]}
    world.start("west-auditor-0")
    assert (await operator.order(Rejoin("east"))).counts == {"restored": 2}
    assert (await clients.read(PAGES[0], "west")).outcome == "found"


def test_a_report_that_lists_a_page_for_its_file_lists_the_file_too():
    assert offences(list_a_file_that_the_sample_misses) == []


async def keep_one_body_unreadable(world, clients, faults, operator):
    west, objects = world.storage.sites["west"].bodies["blobs"], await written(clients, [FILES[0], *many("blobs")])
    digests = west.digests

    async def unless_broken(asked):
        if objects[0] in asked:
            raise StoreError("its table is damaged")
        return await digests(asked)

    west.digests = unless_broken
    west.lose(objects[-1:])
    await asyncio.sleep(20)
    deletes = [Change(5000 + number, key, deleted=True) for number, (key, _) in enumerate(objects[1:-1])]
    await asyncio.gather(*(clients.write(delete, "east") for delete in deletes))
    await asyncio.sleep(10)
    assert not west.objects.keys() & set(objects[1:-1])
    await asyncio.sleep(60)
    assert objects[-1] in west.objects
    west.digests = digests


def test_a_body_that_always_fails_stops_neither_removals_nor_the_walk():
    assert offences(keep_one_body_unreadable) == []


async def fail_every_read_of_one_body(world, clients, faults, operator):
    [file, *_] = await written(clients, many("blobs", 20))
    stores = [site.bodies["blobs"] for site in world.storage.sites.values()]
    for store in stores:

        async def digests(asked, digests=store.digests):
            if file in asked:
                raise StoreError("the download broke off")
            return await digests(asked)

        store.digests = digests
    await asyncio.sleep(2 * MENDED_UNREAD_S)
    audit = await operator.order(Audit())
    assert (audit.outcome, audit.complete, audit.counts) == ("needs_attention", False, {"dangling": 1})
    assert "could not be read" in audit.reason
    assert (await operator.order(Reconcile(give_up_on="west"))).outcome == "done"
    assert {line.state for site in world.storage.sites.values() for line in site.findings()} == {"restored"}
    for store in stores:
        del store.digests
    assert (await operator.order(Reconcile())).outcome == "done"
    assert (await clients.read(file[0], "east")).outcome == "found"


def test_a_failed_read_is_listed_but_not_given_up_and_is_no_clean_audit():
    assert offences(fail_every_read_of_one_body) == []


async def fail_over_with_a_silent_store(world, clients, faults, operator):
    faults.loses_data = True
    objects = await written(clients, many("blobs"))
    with faults.stopped("east"):
        failover = asyncio.create_task(operator.order(Failover("west"), 300))
        while not (world.state().writer == "west" and not world.state().failover):
            await asyncio.sleep(0.001)
        with faults.hung(world.storage.sites["west"].servers["blobs"]):
            world.storage.sites["west"].bodies["blobs"].lose(objects[::3])
            failover = await failover
            assert not await is_verified(world, failover, 60)
            assert not lines(world, "west", failover.id)
        assert await is_verified(world, failover, 15)
        assert lines(world, "west", failover.id).keys() == {key for key, _ in objects[::3]}


def test_a_store_that_does_not_answer_is_not_verified():
    assert offences(fail_over_with_a_silent_store) == []


async def lose_files_and_a_shard(world, clients, faults, operator):
    faults.loses_data = True
    objects, west = await written(clients, many("blobs", 900)), world.storage.sites["west"]
    lost = [object_ for object_ in objects if key_hash(object_[0]) % 3 != 2][100::100]
    with faults.stopped("east"):
        west.bodies["blobs"].lose(lost)
        with faults.hung([west.servers["rows"][2], *west.servers["casebook"][2:]]):
            failover = await operator.order(Failover("west"), 60)
            assert not await is_verified(world, failover, 10)
            assert lines(world, "west", failover.id).keys() == {key for key, _ in lost}
        assert await is_verified(world, failover, 20)
        assert lines(world, "west", failover.id).keys() == {key for key, _ in lost}


def test_a_shard_that_is_down_does_not_keep_the_others_from_being_compared(monkeypatch):
    monkeypatch.setattr(Scrubber, "read_slowly", no_walk)
    assert offences(lose_files_and_a_shard, Layout(shards=3, auditors=2)) == []


async def rest(world, clients, faults, operator):
    await written(clients, many("blobs", 300))
    west, read = world.storage.sites["west"].bodies["blobs"], []
    digests = west.digests

    async def counting(asked):
        read.extend(asked)
        return await digests(asked)

    west.digests = counting
    await asyncio.sleep(70)
    assert 100 < len(read) < 300
    world.kill("west-auditor-0")
    before = list(read)
    world.start("west-auditor-0")
    await asyncio.sleep(3)
    assert before[len(before) // 2] < read[len(before)] <= before[-1]


def test_the_slow_walk_keeps_to_its_bytes_and_resumes_from_its_bookmark(monkeypatch):
    monkeypatch.setattr(scrubber, "_size", lambda head: 16 << 10)
    assert offences(rest) == []


@pytest.mark.parametrize(("streams", "slowdown"), [(1, 1), (4, 1), (4, 4)])
def test_a_pace_keeps_a_store_as_busy_as_it_says_and_less_once_the_store_slows_down(streams, slowdown):
    assert offences(list_at_a_pace, streams=streams, slowdown=slowdown) == []


async def list_at_a_pace(world, clients, faults, operator, streams, slowdown):
    paced, began, busy_s = pace.Pace(0.4, pace.SMALL_SITE, streams), world.loop.now, []

    async def stream():
        while (elapsed_s := world.loop.now - began) < 12:
            await asyncio.sleep(took_s := 0.02 * (slowdown if elapsed_s > 2 else 1))
            busy_s.append(took_s if 4 < elapsed_s < 12 else 0)
            await paced.rest(1000)

    await asyncio.gather(*(stream() for _ in range(streams)))
    assert sum(busy_s) / 8 == pytest.approx(0.4 * min(1, 2 / slowdown), rel=0.15)
