"""A site takes over again after it was given up on, though it had collected what a given-up write replaced."""

import asyncio
import copy
from functools import partial

import pytest
from steps import PAGE, holds, until, write

from siteswitch.protocol.cases import Failover, Reconcile, Rejoin
from siteswitch_lab.simulation.layout import Layout


async def fail_back_after_giving_up(rejoins, world, clients, faults, operator):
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
