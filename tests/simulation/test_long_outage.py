"""What the writer keeps for a site that is away, and what ends that."""

import asyncio
from functools import partial

import pytest
from steps import PAGE, away, beneath_the_loss, write

from siteswitch.protocol.operations import Failover, Reconcile
from siteswitch_lab.simulation.clients import PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.sequences import Stage


async def give_up_on_the_standby(world, clients, faults, operator):
    [rows], disk = world.storage.sites["east"].rows, world.disks["east-keeper-0"]
    with faults.stopped("west"):
        first, *_ = [(await clients.write(clients.new_put(PAGES[1]), "east")).version for _ in range(3)]
        await asyncio.sleep(15)
        assert first in rows.tables.revisions
        assert next(disk.entries(0)).previous < first
        assert (await operator.order(Reconcile(give_up_on="west"))).outcome == "done"
        await asyncio.sleep(5)
        assert first not in rows.tables.revisions
        assert next(disk.entries(0)).previous > first


def test_giving_up_on_a_lost_standby_frees_what_was_kept_for_it():
    assert run_script(give_up_on_the_standby, Layout(revisions=1, journal_records=150)).offences == []


async def fill_a_keeper_that_is_needed(world, clients, faults, operator):
    async def put():
        return (await clients.write(clients.new_put(PAGES[1]), "east")).outcome

    witness = world.disks["witness-keeper-0"]
    witness.bytes_left = 0
    await asyncio.sleep(2)
    assert await put() == "acknowledged"
    with faults.stopped("west"):
        await asyncio.sleep(3)
        assert await put() == "refused"
        assert (await clients.read(PAGES[1], "east")).outcome == "found"
        status = await world.ask("east-controller-0", world.services["east-controller-0"].status(), 2)
        assert "witness-keeper-0" in status.sites["east"].note
        assert (await operator.order(Reconcile(give_up_on="west"))).outcome == "done"
        witness.bytes_left = 1
        await asyncio.sleep(2)
        assert await put() == "acknowledged"


def test_a_journal_that_is_nearly_full_refuses_writes_and_serves_reads_and_orders():
    assert run_script(fill_a_keeper_that_is_needed, Layout()).offences == []


async def fail_over_to_an_abandoned_site_and_back(how, world, clients, faults, operator):
    first = await write(clients, PAGE, links=())
    await asyncio.sleep(2)
    with away(faults, "west", how):
        assert (await operator.order(Reconcile(give_up_on="west"))).outcome == "done"
        await write(clients, PAGE, links=())
        await asyncio.sleep(5)
    with faults.stopped("east"):
        assert (await Stage(world, clients, faults, operator).fail_over("west")).writer == "west"
    if how == "cut off":
        await asyncio.sleep(2)  # East's keeper hears from the other two.
    with faults.stopped("west"):
        await asyncio.sleep(2)
        assert (await operator.order(Failover("east", confirm_down=("west",)))).writer == "east"
        await asyncio.sleep(2)
        assert (await clients.read(PAGE, "east")).outcome == "unavailable"
        assert beneath_the_loss(world, "east", PAGE) == first


@pytest.mark.parametrize("how", ["stopped", "cut off"])
def test_a_write_that_an_abandoned_sites_failover_undoes_uncovers_the_one_before(how):
    """Seen in seed 505492555."""
    assert run_script(partial(fail_over_to_an_abandoned_site_and_back, how), Layout(revisions=1)).offences == []
