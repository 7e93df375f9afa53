"""A rejoin ends well whatever a forced failover has left in either database."""

import asyncio
import contextlib
import copy

from steps import FILE, PAGE, await_erasure, erase_as_an_earlier_release, write
from test_transactions import WEB, run

from siteswitch.operations import rejoin
from siteswitch.protocol.operations import Failover, Reconcile, Rejoin
from siteswitch.recovery.rejoin.rivals import hand_over_voided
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


async def take_over_again_after_a_rival(world, faults, operator, work):
    """Only east's keeper has the work's intent. West goes on alone and is lost, and east then decides that intent."""
    faults.reboots = True
    with contextlib.ExitStack() as disaster:
        with faults.cut([("east", "west")]):
            working = asyncio.create_task(work)
            await asyncio.sleep(0.5)
            disaster.enter_context(faults.stopped("east"))
            # The cut outlasts the seal, or an entry that is on its way might still reach west.
            await operator.order(Failover("west", confirm_down=("east",)))
        assert (await working).outcome == "unknown"
    with faults.stopped("west"):
        await asyncio.sleep(2)
        await operator.order(Failover("east", confirm_down=("west",)))
    await asyncio.sleep(5)
    assert (await operator.order(Rejoin("west"))).outcome == "done"


def test_a_rival_s_void_keeps_no_put_in_doubt_once_every_place_has_told_of_it():
    """Seen in seed 239. Both places' keepers have rebooted."""

    async def script(world, clients, faults, operator):
        await take_over_again_after_a_rival(world, faults, operator, clients.write(clients.new_put(PAGE), "east"))
        assert [line.state for line in world.storage.sites["east"].findings()] == ["removed"]

    run(script, witness=False)


def test_the_writes_in_a_rival_s_void_reach_it_though_the_journal_has_been_collected(monkeypatch):
    """Seen in seed 239. The rival's marks pass over them, and the keepers may then collect them at once."""

    async def script(world, clients, faults, operator):
        async def once_collected(site, state):
            if state.voids:  # Not in the rejoin with which every run ends.
                await await_erasure(lambda: site.journal.tip.start > last)
            await hand_over_voided(site, state)

        await transact(world, WEB, ["row-0", "row-1"])
        with contextlib.ExitStack() as disaster:
            with faults.stopped("west"):
                await asyncio.sleep(3)
                assert (await transact(world, WEB, ["row-0", "row-1"], deletes=1)).outcome == "acknowledged"
                last = await write(clients, PAGE)
                disaster.enter_context(faults.stopped("east", "witness"))
                world.storage.sites["east"].rows[0].outbox = []
            await asyncio.sleep(3)
            await operator.order(Failover("west", confirm_down=("east", "witness"), accept_missed_deletes=True))
            lost_too = contextlib.ExitStack()
            lost_too.enter_context(faults.stopped("west"))
        with lost_too:
            await asyncio.sleep(3)
            await operator.order(Failover("east", confirm_down=("west", "witness"), accept_missed_deletes=True))
            for _ in range(30):
                await write(clients, FILE)
        await asyncio.sleep(5)
        monkeypatch.setattr(rejoin, "hand_over_voided", once_collected)
        assert (await operator.order(Rejoin("west"))).outcome == "done"
        await asyncio.sleep(3)
        keys = PAGE, (KIND, "row-0"), (KIND, "row-1")
        east, west = ([site.rows[0].head(key) for key in keys] for site in world.storage.sites.values())
        assert east == west and [head.deleted for head in east] == [False, True, False]

    run(script, journal_records=20)
    erase_as_an_earlier_release(monkeypatch)
    run(script, journal_records=20)
