"""What a past fault leaves behind does not hold up housekeeping for good."""

import asyncio
import copy
from functools import partial

import pytest

from siteswitch.protocol.cases import DAMAGE, Finding
from siteswitch.protocol.operations import Failover, Rejoin
from siteswitch_lab.simulation.clients import PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def put(clients, key, site="east"):
    attempt = await clients.write(clients.new_put(key), site)
    assert attempt.outcome == "acknowledged"
    return attempt.version


async def leave_a_finding_open(world, clients, faults, operator):
    east, (listed, other) = world.storage.sites["east"], PAGES[:2]
    first = await put(clients, listed)
    await world.storage.connect("east").casebook.record([Finding(DAMAGE, listed, first, "dangling", ("content",))])
    second, _, newest = await put(clients, listed), await put(clients, other), await put(clients, other)
    await asyncio.sleep(5)
    assert [f.state for f in east.findings()] == ["open"]
    assert (east.rows[0].tables.versions[listed], east.rows[0].tables.versions[other]) == ([first, second], [newest])


def test_an_open_finding_keeps_only_its_own_keys_revisions():
    assert run_script(leave_a_finding_open, Layout(revisions=1)).offences == []


async def void_a_write_and_restore_it(collected, world, clients, faults, operator):
    [rows] = world.storage.sites["east"].rows
    await put(clients, PAGES[0])
    with faults.stopped("west"):
        await operator.order(Failover("east", confirm_down=("west",)))
        voided = await put(clients, PAGES[0])
        await asyncio.sleep(1)
        backup = copy.deepcopy(rows.tables)
    with faults.stopped("east"):
        await operator.order(Failover("west", confirm_down=("east",), accept_missed_deletes=True))
        await asyncio.sleep(2)
        assert any(above < voided < below for above, below in world.state().voids)
    assert (await operator.order(Rejoin("east"))).outcome == "done"
    await asyncio.sleep(60 if collected else 5)
    assert world.state().voids == ()

    faults.loses_data = True
    rows.restore(backup)
    await asyncio.sleep(10)
    assert voided not in rows.tables.revisions
    assert rows.tables.voids


@pytest.mark.parametrize("collected", [False, True])
def test_a_void_range_leaves_the_state_once_undone_and_a_restored_database_undoes_it_again(collected):
    layout = Layout(witness=False, journal_records=400 if collected else 1_000_000)
    assert run_script(partial(void_a_write_and_restore_it, collected), layout).offences == []
