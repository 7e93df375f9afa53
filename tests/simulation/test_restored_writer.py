"""A writer's database is restored while the other site is away, so the journal alone has what it lacks."""

import asyncio
import copy
from functools import partial

import pytest
from steps import FILE, PAGE, erase_as_an_earlier_release, until, write

from siteswitch.protocol.journal import SiteState, whole_through
from siteswitch.protocol.operations import Failover, Reconcile
from siteswitch_lab.simulation.application import KIND, transact
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

GONE = "the journal has not given back the delete and the transaction"


async def give_up_the_old_site_after_a_restore(world, clients, faults, operator):
    """Seen in seed 7100046. The writer's published marks are still those from before the restore."""

    async def slow_search(label):
        if label.startswith("rows.") and world.loop.current.name == "west-scribe-0":
            await asyncio.sleep(3)

    faults.loses_data, [rows] = True, world.storage.sites["west"].rows
    await write(clients, FILE)
    await asyncio.sleep(2)
    with faults.stopped("east"):
        await operator.order(Failover("west"))
        await asyncio.sleep(4)
        backup = copy.deepcopy(rows.tables)
        assert (await transact(world, "west-web-0", ["row-0"])).outcome == "acknowledged"
        deleted = await write(clients, FILE, "west", deleted=True)
        for _ in range(20):
            await write(clients, PAGE, "west")
        await asyncio.sleep(2)
        world.kill("west-auditor-0")  # It would remember the journal's last entries.
        rows.restore(backup)
        await until(lambda: world.state().sites["west"].incarnations)
        world.storage.weather.hold = slow_search
        giving_up = asyncio.create_task(operator.order(Reconcile(give_up_on="east"), 10))
        await asyncio.sleep(3)
        world.storage.weather.hold = None
        world.start("west-auditor-0")
        await giving_up
        await asyncio.sleep(5)
        assert rows.head(FILE).version == deleted and rows.head((KIND, "row-0")), GONE


def test_the_journal_is_not_collected_on_the_marks_of_a_database_s_earlier_life(monkeypatch):
    run = partial(run_script, give_up_the_old_site_after_a_restore, Layout(journal_records=20))
    assert run().offences == []
    erase_as_an_earlier_release(monkeypatch)  # The hold would hide the difference.
    assert run().offences == []
    monkeypatch.setattr(SiteState, "verified", property(lambda site: whole_through(site.marks)))
    with pytest.raises(AssertionError, match=GONE):
        run()
