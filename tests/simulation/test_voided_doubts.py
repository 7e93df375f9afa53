"""A rejoin ends well whatever a forced failover has left in either database."""

import asyncio
import contextlib
import copy

from test_transactions import WEB, run

from siteswitch.protocol.operations import Failover, Reconcile, Rejoin
from siteswitch_lab.simulation.application import KIND, transact
from siteswitch_lab.simulation.transaction import Transaction


def test_a_doubt_that_the_surviving_history_has_settled_does_not_come_back_as_damage(monkeypatch):
    """Seen in seed 2027011459. The transaction never commits, and west stops before it has listed it."""

    async def script(world, clients, faults, operator):
        async def holding_the_report(label):
            if label == "casebook.record" and west.rows[0].tables.losses:
                await asyncio.Event().wait()

        east, west = world.storage.sites.values()
        monkeypatch.setattr("siteswitch.adoption.connections.carrying.SMALL_ROWS", 0)  # So it has no place yet.
        monkeypatch.setattr(Transaction, "add", lambda *_, **__: asyncio.Event().wait())
        doubted = asyncio.create_task(transact(world, WEB, ["row-0"]))
        await asyncio.sleep(0.5)
        with faults.stopped("east"):
            world.storage.weather.hold = holding_the_report
            await operator.order(Failover("west", confirm_down=("east",)), 3)
            [loss] = west.rows[0].tables.losses.values()
            assert not loss.certain and not west.findings() and (await doubted).outcome == "unknown"
        with faults.stopped("west"):
            world.storage.weather.hold = None
            await asyncio.sleep(2)
            await operator.order(Failover("east", confirm_down=("west",)))
            await operator.order(Reconcile(give_up_on="west"))
        await asyncio.sleep(5)
        assert (await operator.order(Rejoin("west"))).outcome == "done"
        await asyncio.sleep(10)
        assert [line for line in east.findings(each=True) if line.state == "open"] == []

    run(script, witness=False, revisions=1)


def test_a_rejoin_fills_the_gaps_in_the_tables_before_it_applies_a_missed_delete():
    """Seen in seed 940625. Tables with a gap take no transaction, and so no such delete."""

    async def script(world, clients, faults, operator):
        faults.loses_data, west = True, world.storage.sites["west"]
        await transact(world, WEB, ["row-4"])
        await asyncio.sleep(2)
        backup = copy.deepcopy(west.rows[0].tables)
        await transact(world, WEB, ["row-0", "row-1"])
        await asyncio.sleep(5)
        west.rows[0].restore(backup)
        with contextlib.ExitStack() as disaster:
            with faults.hung(west.servers["rows"]):
                await transact(world, WEB, ["row-2", "row-1"], reads=["row-0"])
                await asyncio.sleep(1)
                with faults.stopped("west"):
                    assert (await transact(world, WEB, ["row-4"], deletes=1)).outcome == "acknowledged"
                    disaster.enter_context(faults.stopped("east", "witness"))
            await asyncio.sleep(3)
            await operator.order(Failover("west", confirm_down=("east", "witness"), accept_missed_deletes=True))
            assert west.rows[0].has_holes()
        await asyncio.sleep(8)
        assert (await operator.order(Rejoin("east"))).outcome == "done"
        assert west.rows[0].head((KIND, "row-4")).deleted and not west.rows[0].has_holes()

    run(script)
