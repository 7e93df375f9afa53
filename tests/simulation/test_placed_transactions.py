"""A safe place is a transaction's decision. Each safeguard of that is taken out in turn, and a promise must break."""

import asyncio
import contextlib
import copy
import re
from functools import partial
from unittest import mock

import pytest
from msgspec.structs import replace
from steps import await_erasure, erase_as_an_earlier_release, until

from siteswitch.adoption.connections import carrying
from siteswitch.operations import rejoin
from siteswitch.protocol import promotion, quorum
from siteswitch.protocol.journal import Fate
from siteswitch.protocol.operations import Failover, Rejoin, Switch
from siteswitch.protocol.transactions import Census
from siteswitch.recovery.rejoin import rivals, voided
from siteswitch.scribe import settling
from siteswitch.scribe import transactions as scribe
from siteswitch_lab.simulation.application import KIND, transact
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

WEB, PARTIAL = "east-web-0", {"partial": True}
SHORT_JOURNAL = Layout(witness=False, journal_records=50)


def is_anywhere(world, name):
    return any(site.rows[0].head((KIND, name)) for site in world.storage.sites.values())


async def warmed_up(script, world, *cast):
    await asyncio.sleep(2)
    await transact(world, WEB, ["row-9"])
    await asyncio.sleep(1)
    await script(world, *cast)


async def lose_the_writer(faults, operator):
    with faults.stopped("east"):
        await operator.order(Failover("west"))


async def fail_over_after_a_commit_that_nobody_reports(world, clients, faults, operator):
    await transact(world, WEB, ["row-0", "row-1"], tells=False)
    await lose_the_writer(faults, operator)


async def fail_over_after_a_broken_transaction_s_successor(world, clients, faults, operator):
    await transact(world, WEB, ["row-0", "row-1"], breaks_after=0.04, tells=False)
    await transact(world, WEB, ["row-1", "row-2"], tells=False)
    await lose_the_writer(faults, operator)


async def send_an_intent_after_its_transaction_has_ended(world, clients, faults, operator):
    """Its guard is frozen as it sends the intent. Meanwhile another transaction takes its row."""

    async def hold(label):
        if label == "rows.is_fit" and next(calls, None):
            await overtaken.wait()

    calls, overtaken, world.storage.weather.hold = iter([False, True]), asyncio.Event(), hold
    late = asyncio.create_task(transact(world, WEB, ["row-0", "row-1"], breaks_after=0.1, tells=False))
    await asyncio.sleep(0.2)
    await transact(world, WEB, ["row-1"])
    overtaken.set()
    await late
    await lose_the_writer(faults, operator)


async def break_a_connection_as_the_site_is_cut_off(world, clients, faults, operator):
    with contextlib.ExitStack() as later:
        world.events.tripwires["rows.may_commit"] = lambda: later.enter_context(faults.isolated("east"))
        await transact(world, WEB, ["row-0"], breaks_after=0.04)
        await operator.order(Failover("west"))


async def break_a_connection_as_the_standby_is_cut_off(world, clients, faults, operator):
    """The witness makes its refusal safe, and is then lost with the writer."""
    with contextlib.ExitStack() as later:
        world.events.tripwires["rows.may_commit"] = lambda: later.enter_context(faults.isolated("west"))
        await transact(world, WEB, ["row-0"], breaks_after=0.04)
        with faults.stopped("east", "witness"):
            await operator.order(Failover("west", confirm_down=("east", "witness"), accept_missed_deletes=True))
            assert is_anywhere(world, "row-0")
            later.close()
    await asyncio.sleep(5)
    await operator.order(Rejoin("east"))


async def restore_the_writer_to_just_before_a_commit(options, world, clients, faults, operator):
    """Only a transaction's own guard could have told that anything is missing."""
    faults.loses_data, [rows] = True, world.storage.sites["east"].rows
    backup = copy.deepcopy(rows.tables)
    name = world.state().scribe
    world.events.tripwires["rows.commit_whole"] = partial(world.kill, name)
    committing = asyncio.create_task(transact(world, WEB, ["row-0", "row-1"], **options))
    await until(lambda: is_anywhere(world, "row-0"))
    await asyncio.sleep(0.5)
    backup.marks = rows.tables.marks
    rows.restore(backup)
    world.start(name)
    await committing
    await asyncio.sleep(8)


async def refuse_at_one_site_what_its_rival_applies(world, clients, faults, operator):
    """Each site goes on alone, and the epoch of west outranks that of east."""
    await operator.order(Switch("west"))
    with contextlib.ExitStack() as later:
        world.events.tripwires["rows.may_commit"] = lambda: later.enter_context(faults.stopped("east"))
        assert (await transact(world, "west-web-0", ["row-0", "row-1"], breaks_after=0.04)).outcome == "unknown"
        await operator.order(Failover("west", confirm_down=("east",)))
        await asyncio.sleep(2)
    with faults.stopped("west"):
        await operator.order(Failover("east", confirm_down=("west",)))
        assert is_anywhere(world, "row-0")
    with faults.stopped("east"):
        await asyncio.sleep(3)
        await operator.order(Failover("west", confirm_down=("east",)))
    await asyncio.sleep(3)
    await operator.order(Rejoin("east"))


async def rejoin_once_collected(world, operator, site, transaction):
    """The rejoin's steps after the catching up wait until the journal may no longer have the transaction."""

    async def recall_once_collected(*arguments, recall=rejoin.recall_voided):
        await await_erasure(lambda: world.journal_start() > transaction.revisions[-1].version)
        await asyncio.sleep(2)
        await recall(*arguments)

    await asyncio.sleep(3)
    with mock.patch.object(rejoin, "recall_voided", recall_once_collected):
        assert (await operator.order(Rejoin(site))).outcome == "done"


async def apply_a_transaction_in_the_rival_s_void_range(world, clients, faults, operator):
    """Seen in seed 239. The rival's database takes no version of that range, and the journal is soon collected."""
    await operator.order(Switch("west"))
    with faults.stopped("east"):
        await operator.order(Failover("west", confirm_down=("east",)))
        transaction = await transact(world, "west-web-0", ["row-0", "row-1"], tells=False)
        disaster = contextlib.ExitStack()
        disaster.enter_context(faults.stopped("west"))
    with disaster:
        await operator.order(Failover("east", confirm_down=("west",)))
    with faults.stopped("east"):
        await asyncio.sleep(3)
        await operator.order(Failover("west", confirm_down=("east",)))
    await rejoin_once_collected(world, operator, "east", transaction)


async def delete_a_row_in_the_rival_s_void_range(world, clients, faults, operator):
    """Puts are later sent from the database too. A deleted row reaches the rival from the journal, or never."""
    with contextlib.ExitStack() as disaster:
        with faults.stopped("west"):
            await asyncio.sleep(3)
            transaction = await transact(world, WEB, ["row-9", "row-1"], deletes=1)
            disaster.enter_context(faults.stopped("east", "witness"))
            world.storage.sites["east"].rows[0].outbox = []
        await asyncio.sleep(3)
        await operator.order(Failover("west", confirm_down=("east", "witness"), accept_missed_deletes=True))
        lost_too = contextlib.ExitStack()
        lost_too.enter_context(faults.stopped("west"))
    with lost_too:
        await asyncio.sleep(3)
        await operator.order(Failover("east", confirm_down=("west", "witness"), accept_missed_deletes=True))
    await rejoin_once_collected(world, operator, "west", transaction)


async def restore_the_only_database_that_had_a_commit(world, clients, faults, operator):
    """The failover has missed it, and its outcome never reached the journal. It must still be listed."""
    faults.loses_data, [rows] = True, world.storage.sites["east"].rows
    with contextlib.ExitStack() as later:
        with faults.stopped("west"):
            await asyncio.sleep(5)
            backup = copy.deepcopy(rows.tables)
            await transact(world, WEB, ["row-0", "row-1"], tells=False)
            later.enter_context(faults.stopped("east", "witness"))
        await asyncio.sleep(5)
        await operator.order(Failover("west", confirm_down=("east", "witness"), accept_missed_deletes=True))
        rows.restore(backup)
    await asyncio.sleep(5)
    assert (await operator.order(Rejoin("east"))).outcome == "done"


def open_ones_left_out(patch):
    outcome = promotion._outcome
    patch(promotion, "_outcome", lambda intent, *rest: outcome(replace(intent, placement=None), *rest))


def open_ones_not_asked_about(patch):
    patch(Census, "outcomes", lambda *_: {})


def late_intent_placed(patch):
    patch(Census, "admits", lambda *_: True)


def refused_before_that_is_safe(patch):
    patch(carrying, "withdraw", lambda *_: asyncio.sleep(0, True))


def refused_before_the_standby_knows(patch):
    class AnyPlaces:
        holding = staticmethod(lambda places, _: list(places))

    assert scribe.quorum is quorum
    patch(scribe, "quorum", AnyPlaces)


def restarted_database_believed(patch):
    patch(settling, "fate_if_absent", lambda *_, **__: Fate.REFUSED)


def partial_one_acknowledged_as_it_commits(patch):
    conclude = carrying.Transactions.conclude
    patch(carrying.Transactions, "conclude", lambda *a, **options: conclude(*a, **options | {"is_partial": False}))


def rival_s_transactions_kept(patch):
    patch(rivals, "_lose_withdrawn", lambda *_: asyncio.sleep(0))


def transactions_handed_over_late(patch):
    async def hand_over_both(site, state, hand_over_transactions=rivals._hand_over_transactions):
        await hand_over_transactions(site, state)
        await rivals.hand_over_voided(site, state)

    patch(rejoin, "hand_over_voided", hand_over_both)
    patch(rivals, "_hand_over_transactions", lambda *_: asyncio.sleep(0))


def rows_not_sent_from_the_database_either(patch):
    """Either safeguard is enough for a transaction that deletes nothing."""
    transactions_handed_over_late(patch)
    patch(rivals, "hand_over_voided", lambda *_: asyncio.sleep(0))


def voided_places_not_recalled(patch):
    patch(voided, "_placed_rows", lambda _: [])


@pytest.mark.parametrize(
    ("remove", "script", "layout"),
    [
        (open_ones_left_out, fail_over_after_a_commit_that_nobody_reports, Layout()),
        (open_ones_not_asked_about, fail_over_after_a_broken_transaction_s_successor, Layout()),
        (late_intent_placed, send_an_intent_after_its_transaction_has_ended, Layout()),
        (refused_before_that_is_safe, break_a_connection_as_the_site_is_cut_off, Layout()),
        (refused_before_the_standby_knows, break_a_connection_as_the_standby_is_cut_off, Layout()),
        (restarted_database_believed, partial(restore_the_writer_to_just_before_a_commit, {}), Layout()),
        (
            partial_one_acknowledged_as_it_commits,
            partial(restore_the_writer_to_just_before_a_commit, PARTIAL),
            Layout(),
        ),
        (rival_s_transactions_kept, refuse_at_one_site_what_its_rival_applies, Layout(witness=False)),
        (transactions_handed_over_late, delete_a_row_in_the_rival_s_void_range, Layout(journal_records=20)),
        (rows_not_sent_from_the_database_either, apply_a_transaction_in_the_rival_s_void_range, SHORT_JOURNAL),
        (voided_places_not_recalled, restore_the_only_database_that_had_a_commit, Layout()),
    ],
    ids=lambda value: getattr(value, "__name__", ""),
)
def test_transactions_stay_whole_with_each_safeguard_and_do_not_without(monkeypatch, remove, script, layout):
    if script in (apply_a_transaction_in_the_rival_s_void_range, delete_a_row_in_the_rival_s_void_range):
        assert run_script(partial(warmed_up, script), layout).offences == []
        erase_as_an_earlier_release(monkeypatch)
    assert run_script(partial(warmed_up, script), layout).offences == []
    remove(monkeypatch.setattr)
    assert "whole_transactions" in dict(run_script(partial(warmed_up, script), layout).offences)


async def apply_rows_that_only_lie_near_a_place(world, clients, faults, operator):
    first, last = (await transact(world, WEB, ["row-0", "row-1"])).revisions
    beyond = replace(last, key=(KIND, "row-2"), version=last.version + 1)
    strangers = [replace(last, key=(KIND, "row-3")), replace(first, deleted=True), beyond]
    world.storage.on_applied_rows("east", [last, *strangers])


def test_the_judge_takes_only_a_placed_transaction_s_own_rows_for_placed():
    offences = run_script(partial(warmed_up, apply_rows_that_only_lie_near_a_place), Layout()).offences
    assert [re.search(r"row-\d", why)[0] for _, why in offences if "no place" in why] == ["row-3", "row-0", "row-2"]


async def break_a_connection(world, clients, faults, operator):
    assert (await transact(world, WEB, ["row-0"], breaks_after=0.04)).outcome == "refused"
    await lose_the_writer(faults, operator)
    assert not is_anywhere(world, "row-0")


async def restart_the_database_before_a_commit(is_partial, world, clients, faults, operator):
    """Its guard says nothing, so nobody can tell that from a restore just after the commit."""
    world.events.tripwires["rows.may_commit"] = world.storage.sites["east"].rows[0].restart
    await transact(world, WEB, ["row-0"], tells=False, partial=is_partial)
    await asyncio.sleep(6)
    assert is_anywhere(world, "row-0") != is_partial and not world.state().sites["east"].rolled_back


async def switch_beneath_commits(world, clients, faults, operator):
    async def commit_until_refused(name):
        while (outcome := (await transact(world, WEB, [name])).outcome) == "acknowledged":
            pass
        return outcome

    writers = [asyncio.create_task(commit_until_refused(f"row-{number}")) for number in range(8)]
    assert (await operator.order(Switch("west"))).outcome == "done"
    assert set(await asyncio.gather(*writers)) == {"refused"}


@pytest.mark.parametrize(
    "script",
    [
        break_a_connection,
        partial(restart_the_database_before_a_commit, False),
        partial(restart_the_database_before_a_commit, True),
        switch_beneath_commits,
    ],
    ids=["a broken connection is refused", "a restart applies it", "but not a partial one", "a switch leaves no doubt"],
)
def test_the_outcome_of_one_that_is_placed_and_does_not_commit(script):
    assert run_script(partial(warmed_up, script), Layout()).offences == []
