"""A row may still name a file that was given up. Its tombstone says so at every site, and so keeps the name taken."""

import asyncio
from functools import partial

import pytest
from steps import FILE, PAGE, write

from siteswitch.protocol.operations import Failover, Reconcile, Rejoin
from siteswitch.protocol.requests import giving_up
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def give_up_a_file(by_full_copy, world, clients, faults, operator):
    """Replication never brings the tombstone to the site that was away."""
    [rows], [theirs] = world.storage.sites["east"].rows, world.storage.sites["west"].rows
    await asyncio.sleep(1)
    with faults.lagging("blobs", 60):
        version = await write(clients, FILE)
        await asyncio.sleep(1)
        with faults.stopped("east"):
            await operator.order(Failover("west"))
            assert (await operator.order(Reconcile(give_up_on="east"))).outcome == "done"
            while by_full_copy and world.journal_start() <= theirs.tables.versions[FILE][-1]:
                await write(clients, PAGE, "west")
            theirs.outbox.clear()
    await asyncio.sleep(1)
    await operator.order(Rejoin("east") if by_full_copy else Failover("east"))
    tombstone = rows.tables.revisions[rows.tables.versions[FILE][-1]]
    assert (tombstone.deleted, tombstone.data) == (True, giving_up(version))


@pytest.mark.parametrize("by_full_copy", [False, True], ids=["a failover", "a full copy"])
def test_a_give_up_is_not_taken_for_a_user_s_delete_after(by_full_copy):
    layout = Layout(journal_records=150) if by_full_copy else Layout()
    assert run_script(partial(give_up_a_file, by_full_copy), layout).offences == []
