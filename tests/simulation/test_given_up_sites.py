"""A site that was given up on comes back, to take over or to rejoin."""

import asyncio
import copy
from functools import partial

import pytest
from steps import FILE, PAGE, holds, until, write

from siteswitch.protocol.operations import Failover, Reconcile, Rejoin
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.sequences import Stage


async def fail_back_after_giving_up(rejoins, world, clients, faults, operator):
    """East has collected what the given-up write replaced."""
    faults.loses_data = True
    [rows], [theirs] = world.storage.sites["east"].rows, world.storage.sites["west"].rows
    first = await write(clients, PAGE)
    await asyncio.sleep(3)
    backup = copy.deepcopy(theirs.tables)
    await write(clients, PAGE)
    await until(lambda: first not in rows.tables.revisions)
    with faults.stopped("east"):
        theirs.restore(backup)
        await operator.order(Failover("west"))
        assert (await operator.order(Reconcile(give_up_on="east"))).outcome == "done"
        assert (await clients.read(PAGE, "west")).found.version == first
    await asyncio.sleep(1)
    assert (await operator.order(Failover("east"))).outcome == "done"
    reads = [await clients.read(PAGE, "east")]
    if rejoins:
        assert (await operator.order(Rejoin("west"))).outcome == "done"
        reads = [await clients.read(PAGE, site) for site in ("east", "west")]
    return all(read.found and read.found.version == first for read in reads)


def test_a_rejoin_hands_the_writer_what_it_had_collected_beneath_a_given_up_write():
    assert holds(partial(fail_back_after_giving_up, True), Layout(revisions=1))


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="Only the fenced site has that revision.")
def test_a_site_that_was_given_up_on_denies_no_key_that_was_left_at_an_earlier_revision():
    assert holds(partial(fail_back_after_giving_up, False), Layout(revisions=1))


async def rejoin_by_a_full_copy_after_a_replay(world, clients, faults, operator):
    """West has let its own copy of the stranded write go. The rule of custody judges the moment when east does."""
    [rows], [theirs] = world.storage.sites["east"].rows, world.storage.sites["west"].rows
    await asyncio.sleep(1)
    version = (await Stage(world, clients, faults, operator).strand(PAGE)).version
    await until(lambda: version in theirs.tables.stranded)
    await asyncio.sleep(3)
    with faults.stopped("east"):
        assert (await operator.order(Reconcile(give_up_on="east"))).outcome == "done"
        await until(lambda: version in theirs.tables.released)
        while world.journal_start() <= min(rows.tables.marks["rows"]):
            await write(clients, FILE, "west")
        theirs.outbox.clear()  # Replication never brings the replay.
    await asyncio.sleep(2)
    assert (await operator.order(Rejoin("east"))).outcome == "done"
    await until(lambda: version in rows.tables.released)
    assert rows.tables.released[version].state == "restored"


def test_a_full_copy_drops_a_stranded_write_only_once_it_has_brought_the_replay():
    assert run_script(rejoin_by_a_full_copy_after_a_replay, Layout(journal_records=40)).offences == []
