"""A call on a database can arrive after a move or a restore, and must then change nothing."""

import asyncio
import copy

import pytest
from steps import PAGE, until, write
from test_transactions import WEB, everywhere, run

from siteswitch.protocol.operations import Failover, Rejoin, Switch
from siteswitch_lab.simulation.application import KIND, transact
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.servers import Remote
from siteswitch_lab.simulation.transaction import Transaction


async def rewind_after_the_switch_back(world, clients, faults, operator):
    """Seen in seed 2027011225. The link holds one call up, and the rejoin goes on with its retry."""
    late, arrive, [east] = [], Remote._arrive, world.storage.sites["east"].rows

    def holding_the_first_rewind(remote, work, caller, answer):
        if remote._callers_epoch and remote._server.store is east and not late and is_rewind(work):
            late.append((remote, work, caller, answer))
        else:
            arrive(remote, work, caller, answer)

    def is_rewind(work):
        called = work.cr_frame and work.cr_frame.f_locals.get("method", work)
        return getattr(called, "__name__", "") == "rewind"

    Remote._arrive = holding_the_first_rewind  # The script has its own process.
    await asyncio.sleep(2)
    with faults.stopped("east"):
        await operator.order(Failover("west", confirm_down=("east",)))
        await write(clients, PAGE, "west")
    await asyncio.sleep(3)
    assert (await operator.order(Rejoin("east"))).outcome == "done"
    assert (await operator.order(Switch("east"))).outcome == "done"
    await write(clients, PAGE)
    await asyncio.sleep(3)
    before, [call] = copy.deepcopy(east.tables.marks), late
    arrive(*call)
    assert east.tables.marks == before
    await write(clients, PAGE)


def test_a_rejoin_s_rewind_does_not_reach_a_database_that_has_become_the_writer():
    outcome = run_script(rewind_after_the_switch_back, Layout(witness=False))
    assert outcome.offences == [] and "a change from the other site was refused for its epoch" in outcome.reached


@pytest.mark.parametrize("whole_journal", [True, False])
def test_rows_that_are_copied_one_by_one_reach_no_later_life_of_the_database(whole_journal):
    """Nothing has made that life owe their transactions yet, so it could serve them without the rest."""

    async def script(world, clients, faults, operator):
        async def restoring_under_the_first_copy(remote, label, method, arguments, options):
            copies = remote._server.store is west and label.startswith("rows.copy_in")
            if not (copies and west.restores == 1 and any(row.key[0] == KIND for row in arguments[0])):
                return await call(remote, label, method, arguments, options)
            west.restore(copy.deepcopy(backup))
            try:
                return await call(remote, label, method, arguments, options)
            finally:
                arrived.append([name for name in ("row-0", "row-1") if west.head((KIND, name))])

        faults.loses_data, [west], call, arrived = True, world.storage.sites["west"].rows, Remote._call, []
        backup = copy.deepcopy(west.tables)
        earlier = await transact(world, WEB, ["row-0"])
        later = await transact(world, WEB, ["row-1"], reads=["row-0"])
        while not whole_journal and world.journal_start() <= later.revisions[0].version:
            await write(clients, PAGE)
        await asyncio.sleep(5)  # Their values leave the journal.
        Remote._call = restoring_under_the_first_copy  # The script has its own process.
        world.kill("west-auditor-0")  # It remembers them.
        west.restore(copy.deepcopy(backup))
        world.start("west-auditor-0")
        await until(lambda: arrived and everywhere(world, earlier, later))
        assert arrived == [[]]

    run(script, **{} if whole_journal else {"journal_records": 20})


def test_no_simulated_transaction_outlives_its_server(monkeypatch):
    """Seen in seed 941106, in which one that had begun before a restore committed after it."""

    async def script(world, clients, faults, operator):
        async def restarting_first(transaction, *arguments, **options):
            if not east.restarted_at:
                east.restart()
                await until(east.serves)
            return await vet(transaction, *arguments, **options)

        [east], vet = world.storage.sites["east"].rows, Transaction.vet
        monkeypatch.setattr(Transaction, "vet", restarting_first)
        assert (await transact(world, WEB, ["row-0"])).outcome == "refused"
        assert not east.head((KIND, "row-0"))
        await asyncio.sleep(2)
        assert (await transact(world, WEB, ["row-0"])).outcome == "acknowledged"

    run(script)
