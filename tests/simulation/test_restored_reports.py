"""A failover's report is kept in the databases, and one of them is restored before the old site has rejoined."""

import asyncio
import copy
from functools import partial

import pytest
from steps import PAGE, until, write

from siteswitch.operations.verify import as_it_stands
from siteswitch.protocol.messages.scribes import Standing
from siteswitch.protocol.operations import Failover, Rejoin
from siteswitch_lab.simulation.clients import FILES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.sequences import Stage


async def lose_one_shards_lines(restored, world, clients, faults, operator):
    faults.loses_data, rows = True, world.storage.sites["west"].rows[1]

    async def report():
        asked = world.services["west-controller-0"].report(None)
        operation, counts = await world.ask("west-controller-0", asked, 30)
        return operation.complete, operation.stores_verified, sum(counts.values())

    await asyncio.sleep(2)
    with faults.lagging("blobs", 90):
        for key in FILES:
            await write(clients, key)
        await asyncio.sleep(2)
        backup, book = copy.deepcopy(rows.tables), world.storage.sites["west"].casebooks[1]
        lines = book.backup()
        with faults.stopped("east"):
            await operator.order(Failover("west"))
            await asyncio.sleep(3)
            assert await report() == (True, True, len(FILES))
            if restored:
                book.restore(lines)
            rows.restore(backup) if restored else rows.restart()
            for _ in range(100):
                complete, _, listed = await report()
                assert complete == (listed == len(FILES) and not restored)
                await asyncio.sleep(0.1)
            assert await report() == (not restored, True, len(FILES))
    await asyncio.sleep(3)
    assert (await operator.order(Rejoin("east"))).outcome == "done"


@pytest.mark.parametrize("restored", [False, True])
def test_a_report_that_a_restore_has_shortened_is_incomplete_and_gets_its_lines_back(restored):
    assert run_script(partial(lose_one_shards_lines, restored), Layout(shards=2)).offences == []


async def lose_the_failovers_record_during_a_rejoin(world, clients, faults, operator):
    """West lists the loss again before it has east's copy of the report."""
    stage, west = Stage(world, clients, faults, operator), world.storage.sites["west"]
    await asyncio.sleep(2)
    restore = stage.back_up("west")
    version = (await stage.strand(PAGE)).version
    await until(world.storage.sites["east"].findings)
    journal, failover = world.services["west-auditor-0"]._site.journal, world.state().operation
    with stage.without("east", "controller"):
        await world.ask("west-auditor-0", journal.amend(Standing("east", "rejoining", failover)), 5)
        await restore()
        assert not west.findings()
        await until(west.findings)
    await asyncio.sleep(3)
    assert (await operator.order(Rejoin("east"))).outcome == "done"
    assert [(line.operation, line.version) for line in west.findings(each=True)] == [(failover, version)]


def test_a_loss_is_listed_again_under_its_failover_though_a_restore_has_taken_that_record():
    assert run_script(lose_the_failovers_record_during_a_rejoin, Layout()).offences == []


async def hang_a_shard(world, clients, faults, operator):
    await asyncio.sleep(2)
    with faults.stopped("east"):
        await operator.order(Failover("west"))
        await asyncio.sleep(3)
        failover, _ = await world.ask(name := "west-controller-0", world.services[name].report(None), 30)
        with faults._down([world.storage.sites["west"].servers["rows"][1]]):
            found = await world.ask(name, as_it_stands(world.services[name]._site, failover), 60)
    assert (found.complete, "cannot be checked" in found.doubt, "backwards" in found.doubt) == (False, True, False)


def test_a_database_that_does_not_answer_is_not_said_to_have_gone_backwards():
    assert run_script(hang_a_shard, Layout(shards=2)).offences == []
