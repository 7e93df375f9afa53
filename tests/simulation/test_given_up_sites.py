"""A site that was given up on comes back, to take over or to rejoin."""

import asyncio
import copy

import pytest
from steps import FILE, PAGE, until, write

from siteswitch.guard import Condition, Unavailable
from siteswitch.protocol.operations import Failover, Reconcile, Rejoin
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.sequences import Stage


async def fail_back_after_giving_up(world, clients, faults, operator):
    """East has collected what the given-up write replaced."""
    faults.loses_data = True
    [rows], [theirs] = world.storage.sites["east"].rows, world.storage.sites["west"].rows
    assert (await clients.read(PAGE, "east")).outcome == "absent"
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
    assert not (await operator.order(Failover("east"))).complete
    guard = world.services["east-web-0"]
    assert [(await clients.read(key, "east")).outcome for key in (PAGE, FILE)] == ["unavailable", "absent"]
    for call in (
        guard.keys(PAGE[0]),
        guard.put(*PAGE, condition=Condition(exists=False)),
        guard.put(*PAGE, condition=Condition(one_of=(first,))),
        guard.delete(*PAGE, condition=Condition(one_of=(first,))),
    ):
        with pytest.raises(Unavailable, match="Only the other site"):
            await world.ask("east-web-0", call, 5)
    assert (await operator.order(Rejoin("west"))).outcome == "done"
    assert [(await clients.read(PAGE, site)).found.version for site in ("east", "west")] == [first, first]
    assert [key.version for key in (await world.ask("east-web-0", guard.keys(PAGE[0]), 5)).keys] == [first]


def test_a_site_that_was_given_up_on_denies_no_key_that_was_left_at_an_earlier_revision():
    assert run_script(fail_back_after_giving_up, Layout(revisions=1)).offences == []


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
