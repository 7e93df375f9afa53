"""Each site is told to go on while the other is stopped, and then they meet."""

import asyncio
import contextlib
from dataclasses import replace
from functools import partial
from unittest import mock

import pytest
from steps import refuse, until, write

from siteswitch.protocol.operations import Failover, Rejoin, Switch
from siteswitch.protocol.versions import NEWER_THAN_ANY
from siteswitch.scribe.term import Term
from siteswitch_lab.simulation.application import transact
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.layout import SITES, Layout
from siteswitch_lab.simulation.run import run_script

SHARED, DELETED, *OWN = FILES[1], FILES[2], *PAGES[1:5]


async def take_turns(turns, world, clients, faults, operator, restart=False):
    """Only the places of one turn run at a time. Returns each turn's writes, once all are running again."""
    places, written = set(world.config.places), []
    await write(clients, DELETED)
    await asyncio.sleep(1)
    for number, (site, *with_it) in enumerate(turns):
        down = tuple(sorted(places - {site, *with_it}))
        if restart and not number:
            with faults.stopped(*places):
                await asyncio.sleep(1)
        with faults.stopped(*down):
            await asyncio.sleep(3)
            order = Failover(site, confirm_down=down, accept_missed_deletes=len(down) > 1)
            assert (await operator.order(order)).outcome == "needs_attention"
            await asyncio.sleep(1)
            written.append({key: await write(clients, key, site) for key in (SHARED, OWN[number])})
            await write(clients, DELETED, site, deleted=bool(with_it))
            await asyncio.sleep(2)
    await asyncio.sleep(8)
    return written


async def expect_every_write_accounted_for(written, world, clients, operator):
    await operator.order(Rejoin(operator.standby))
    await asyncio.sleep(2)
    findings = world.storage.sites[operator.writer].findings()
    for turn, own in zip(written, OWN, strict=False):
        for site in SITES:
            found = (await clients.read(own, site)).found
            assert found and found.data == world.storage.committed[turn[own]].revision.data, (own, site)
    last = written[-1][SHARED]
    for site in SITES:
        served = (await clients.read(SHARED, site)).found.data == world.storage.committed[last].revision.data
        assert served or any((f.state, f.stranded) == ("conflict", last) for f in findings)


async def later_order(turns, world, clients, faults, operator):
    written = await take_turns(turns, world, clients, faults, operator)
    assert operator.writer == turns[-1][0]
    if "witness" in turns[-1]:
        assert (await clients.read(DELETED, operator.writer)).outcome == "absent"
    await expect_every_write_accounted_for(written, world, clients, operator)


@pytest.mark.parametrize("witness", [False, True], ids=["no witness", "the later has the witness"])
def test_the_site_that_was_told_later_goes_on_writing(witness):
    """West's epochs are the higher, all else being equal. Seen in seed 10000385."""
    turns = [("west",), ("east", "witness") if witness else ("east",)]
    assert run_script(partial(later_order, turns), Layout(witness=witness)).offences == []


async def after_a_power_cut(turns, world, clients, faults, operator):
    written = await take_turns(turns, world, clients, faults, operator, restart=True)
    await expect_every_write_accounted_for(written, world, clients, operator)


@pytest.mark.parametrize("order", ["we", "wew", "ewew"])
def test_where_nobody_can_tell_which_order_came_later_no_write_vanishes(order):
    turns = [({"e": "east", "w": "west"}[letter],) for letter in order]
    assert run_script(partial(after_a_power_cut, turns), Layout(witness=False)).offences == []


async def fail_over_to_the_loser(world, clients, faults, operator):
    written = await take_turns([("east",), ("west",), ("east",)], world, clients, faults, operator, restart=True)
    assert operator.writer == "east"
    assert (await operator.order(Failover("west"))).complete is False
    await expect_every_write_accounted_for(written, world, clients, operator)


def test_a_failover_to_the_loser_before_it_has_rejoined_loses_no_write_unlisted():
    assert run_script(fail_over_to_the_loser, Layout(witness=False)).offences == []


async def fail_back_to_the_earlier_site(world, clients, faults, operator):
    with faults.lagging("rows", 600):  # Or replication would bring them to the other site, which lists them too.
        written = await take_turns([("west",), ("east",)], world, clients, faults, operator)
        await operator.order(Failover("west"))
        world.storage.sites["west"].rows[0].outbox = []
    await expect_every_write_accounted_for(written, world, clients, operator)


def test_what_the_earlier_site_wrote_alone_is_listed_though_it_takes_over_before_it_has_rejoined():
    assert run_script(fail_back_to_the_earlier_site, Layout(witness=False)).offences == []


async def commit_a_transaction_that_only_one_site_hears_of(placed, world, clients, faults, operator):
    await asyncio.sleep(2)
    with contextlib.ExitStack() as later:
        if not placed:  # As under release 0.6.1.
            later.enter_context(mock.patch.object(Term, "place", lambda term, *_: term.amend()))
        world.events.tripwires["rows.commit_whole"] = lambda: later.enter_context(faults.stopped("west"))
        transaction = asyncio.create_task(transact(world, "east-web-0", ["row-0"]))
        await asyncio.sleep(1)
        await operator.order(Failover("east", confirm_down=("west",)))
        await asyncio.sleep(2)
        [row] = (await transaction).revisions
    with faults.stopped("east"):
        await operator.order(Failover("west", confirm_down=("east",)))
    await asyncio.sleep(3)
    await operator.order(Rejoin("east"))
    assert [bool(site.rows[0].head(row.key)) for site in world.storage.sites.values()] == [placed, placed]


@pytest.mark.parametrize("placed", [False, True])
def test_a_forced_failover_decides_an_open_transaction_for_the_site_that_had_passed_it_too(placed):
    assert (
        run_script(partial(commit_a_transaction_that_only_one_site_hears_of, placed), Layout(witness=False)).offences
        == []
    )


async def fail_back_to_a_site_that_had_lost_a_write(world, clients, faults, operator):
    with faults.lagging("rows", 600):
        await write(clients, OWN[3])
        await take_turns([("west",), ("east",)], world, clients, faults, operator)
        await operator.order(Failover("west"))
        world.storage.sites["east"].rows[0].outbox = []  # Or replication would bring it after all.
    assert (await operator.order(Rejoin("east"))).outcome == "done"
    assert {(await clients.read(OWN[3], site)).outcome for site in SITES} == {"found"}


def test_a_loss_from_a_voided_history_is_repaired_when_its_site_takes_over_again():
    assert run_script(fail_back_to_a_site_that_had_lost_a_write, Layout(witness=False)).offences == []


async def dispute_a_write_whose_predecessor_is_collected(world, clients, faults, operator):
    older = await write(clients, OWN[3])
    await asyncio.sleep(2)
    with faults.lagging("rows", 600):
        await write(clients, OWN[3])
        await take_turns([("west",), ("east",)], world, clients, faults, operator)
        [rows] = world.storage.sites["east"].rows
        await rows.retire(0, NEWER_THAN_ANY, 1, 10, [DELETED])  # As it would, had it given up on west.
        rows.outbox = []
    assert older not in rows.tables.revisions
    rejoin = asyncio.create_task(operator.order(Rejoin("west")))
    await until(lambda: older in rows.tables.revisions or not rows.head(OWN[3]) or rejoin.done())
    assert rows.head(OWN[3]), "the key reads as not found"
    assert not rejoin.done()
    await rejoin


def test_the_writer_gets_back_what_lay_beneath_a_disputed_write():
    assert run_script(dispute_a_write_whose_predecessor_is_collected, Layout(witness=False)).offences == []


async def return_after_two_places_have_deleted(lone, orders, restarts, world, clients, faults, operator):
    other = world.config.peer_of(lone)
    alone = Failover(lone, confirm_down=(other, "witness"), accept_missed_deletes=True)
    await write(clients, DELETED)
    await asyncio.sleep(1)
    with contextlib.ExitStack() as later:
        with faults.stopped(other, "witness"):
            for _ in range(orders):
                if restarts:
                    with faults.stopped(lone):
                        await asyncio.sleep(1)
                await asyncio.sleep(3)
                await operator.order(alone)
            edit = await write(clients, DELETED, lone)
            later.enter_context(faults.stopped(lone))
        await asyncio.sleep(4)
        assert (await operator.order(Failover(other, confirm_down=(lone,)))).writer == other
        await write(clients, DELETED, other, deleted=True)
    await asyncio.sleep(8)
    assert world.state().writer == other
    await operator.order(Rejoin(lone))
    assert {(await clients.read(DELETED, site)).outcome for site in SITES} == {"absent"}
    assert ("conflict", edit) in {(f.state, f.stranded) for f in world.storage.sites[other].findings()}


@pytest.mark.parametrize("lone", SITES)
@pytest.mark.parametrize(("orders", "restarts"), [(9, False), (3, True)], ids=["told often", "restarted"])
def test_a_site_that_wrote_alone_never_overrules_two_places(lone, orders, restarts):
    assert run_script(partial(return_after_two_places_have_deleted, lone, orders, restarts), Layout()).offences == []


async def edit_alone_a_key_that_the_others_had_deleted(lone, world, clients, faults, operator):
    other = world.config.peer_of(lone)
    if operator.writer != other:
        assert (await operator.order(Switch(other))).outcome == "done"
    await write(clients, DELETED, other)
    await asyncio.sleep(1)
    with faults.lagging("rows", 600), contextlib.ExitStack() as later:
        with contextlib.ExitStack() as away:
            with faults.stopped(lone):
                await write(clients, DELETED, other, deleted=True)
                away.enter_context(faults.stopped(other, "witness"))
            await asyncio.sleep(3)
            await operator.order(Failover(lone, confirm_down=(other, "witness"), accept_missed_deletes=True))
            edit = await write(clients, DELETED, lone)
            later.enter_context(faults.stopped(lone))
        await asyncio.sleep(4)
        assert (await operator.order(Failover(other, confirm_down=(lone,)))).writer == other
    await asyncio.sleep(8)
    await operator.order(Rejoin(lone))
    assert {(await clients.read(DELETED, site)).outcome for site in SITES} == {"absent"}
    assert ("conflict", edit) in {(f.state, f.stranded) for f in world.storage.sites[other].findings()}


@pytest.mark.parametrize("lone", SITES)
def test_a_put_from_a_history_that_missed_the_delete_is_a_conflict_though_its_version_is_higher(lone):
    assert run_script(partial(edit_alone_a_key_that_the_others_had_deleted, lone), Layout()).offences == []


async def leave_a_delete_open_and_go_on_in_turn(back, world, clients, faults, operator):
    await write(clients, DELETED)
    await asyncio.sleep(1)
    world.storage.sites["east"].rows[0].commit = refuse
    with contextlib.ExitStack() as later:
        with contextlib.ExitStack() as away:
            world.events.tripwires["rows.commit"] = lambda: away.enter_context(faults.stopped("east"))
            delete = await clients.write(replace(clients.new_put(DELETED), deleted=True), "east")
            assert delete.outcome == "unknown"
            del world.storage.sites["east"].rows[0].commit
            await operator.order(Failover("west", confirm_down=("east",)))
            await asyncio.sleep(1)
            later.enter_context(faults.stopped("west"))
        await asyncio.sleep(3)
        await operator.order(Failover("east", confirm_down=("west",)))
        await asyncio.sleep(1)
        assert (await clients.read(DELETED, "east")).outcome == "found"
    await asyncio.sleep(5)
    if back:
        await operator.order(Failover("west"))
    await operator.order(Rejoin(operator.standby))
    assert {(await clients.read(DELETED, site)).outcome for site in SITES} == {"absent"}


@pytest.mark.parametrize("back", [False, True], ids=["the loser rejoins", "the loser takes over"])
def test_an_open_delete_that_only_the_voided_history_applied_ends_at_both_sites(back):
    assert run_script(partial(leave_a_delete_open_and_go_on_in_turn, back), Layout(witness=False)).offences == []
