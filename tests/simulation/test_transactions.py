"""Transactions of adopted tables travel in the journal, whole and in order, whatever fails around them."""

import asyncio
import contextlib
import copy
from functools import partial
from unittest import mock

import pytest
from steps import holds, refuse, until

from siteswitch.adoption.connections import carrying
from siteswitch.adoption.following.transactions import share_keys
from siteswitch.auditor import auditor
from siteswitch.guard import Refused, WrongSite
from siteswitch.journal import chain
from siteswitch.journal.feed import Feed
from siteswitch.protocol.journal import Fate, Intent
from siteswitch.protocol.keys import Revision, Write
from siteswitch.protocol.ledger import Ledger
from siteswitch.protocol.messages.scribes import NoteTables
from siteswitch.protocol.operations import Failover, Reconcile, Rejoin, Switch
from siteswitch.protocol.transactions import DELETED_SINCE
from siteswitch.protocol.versions import NEWER_THAN_ANY
from siteswitch.recovery.repair import missed_rows
from siteswitch.replication import backlog, follower
from siteswitch.replication.applier import Applier
from siteswitch.replication.rows import settle_absent_rows
from siteswitch.scribe.approach import Approaching
from siteswitch.scribe.term import Term
from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.application import KIND, transact, watch_tables
from siteswitch_lab.simulation.layout import SITES, Layout
from siteswitch_lab.simulation.run import run_script

WEB = "east-web-0"


def shows(world, site, transaction):
    rows = world.storage.sites[site].rows[0]
    return [(head := rows.head(r.key)) is not None and head.version >= r.version for r in transaction.revisions]


def everywhere(world, *transactions):
    return all(all(shows(world, site, one)) and one.revisions for site in SITES for one in transactions)


def run(script, **layout):
    async def watched(world, *rest):
        watching = asyncio.create_task(watch_tables(world))
        await asyncio.sleep(2)
        await script(world, *rest)
        watching.cancel()

    global _script  # A forked process finds it by its name.
    _script = watched
    assert run_script(_run_it, Layout(**layout)).offences == []


async def _run_it(*arguments):
    await _script(*arguments)


@pytest.mark.parametrize("move", [Failover, Switch])
def test_a_move_brings_every_acknowledged_transaction_without_the_auditors(move, monkeypatch):
    async def script(world, clients, faults, operator):
        chained = [await transact(world, WEB, [f"row-{n}", f"row-{n + 1}"], deletes=n % 2) for n in range(6)]
        assert {one.outcome for one in chained} == {"acknowledged"} and not any(shows(world, "west", chained[0]))
        assert (await operator.order(move("west"))).outcome == "done"
        assert everywhere(world, *chained)
        assert [finding for finding in world.storage.sites["west"].findings() if finding.key[0] == KIND] == []
        moved.append(True)

    async def only_after_the_move(lane, batch):
        while lane._site.name == "west" and not moved:
            await asyncio.sleep(0.1)
        return await Applier._apply_transactions(lane, batch)

    moved = []
    monkeypatch.setattr(follower.LaneApplier, "_apply_transactions", only_after_the_move)
    monkeypatch.setattr(chain, "_PAGE_ENTRIES", 1)
    run(script)


async def two_undecided(world):
    """Both have committed, and neither's guard says so."""
    return await asyncio.gather(
        transact(world, WEB, ["row-0", "row-1"], tells=False),
        transact(world, WEB, ["row-2", "row-3"], deletes=1, tells=False),
    )


async def two_of_the_last_release(world):
    """As its scribes left them: open, with no place, and one built on the other. Nothing was promised of either."""
    with mock.patch.object(Term, "place", lambda term, *_: term.amend()):
        parent = await transact(world, WEB, ["row-0", "row-1"], tells=False, partial=True)
        return parent, await transact(world, WEB, ["row-1", "row-2"], deletes=1, tells=False, partial=True)


def restart_the_scribe(world):
    world.kill(scribe := world.state().scribe)
    world.start(scribe)


@pytest.mark.parametrize("scribe_dies", [False, True])
def test_a_commit_that_nobody_reports_holds_up_no_other_and_reaches_the_standby_before_it(scribe_dies):
    async def script(world, clients, faults, operator):
        parent = await transact(world, WEB, ["row-0", "row-1"], tells=False)
        await asyncio.sleep(1)
        assert not any(shows(world, "west", parent))
        if scribe_dies:
            restart_the_scribe(world)
        began = world.loop.now
        child = await transact(world, WEB, ["row-1", "row-2"])
        assert child.outcome == "acknowledged" and (scribe_dies or world.loop.now - began < 0.12)
        await asyncio.sleep(1)
        assert everywhere(world, parent, child)

    run(script, scribes=2)


@pytest.mark.parametrize(("options", "round_trips"), [({}, 1), ({"deletes": 1}, 2), ({"partial": True}, 2)])
def test_a_commit_takes_one_round_trip_and_a_second_only_if_it_must(options, round_trips):
    async def script(world, clients, faults, operator):
        await transact(world, WEB, ["row-0"])
        for _ in range(20):
            began = world.loop.now
            assert (await transact(world, WEB, ["row-0", "row-1"], **options)).outcome == "acknowledged"
            assert int((world.loop.now - began) / world.layout.round_trip_seconds) == round_trips

    run(script)


@pytest.mark.parametrize("then", ["nothing", "failover"])
def test_the_open_transactions_of_the_last_release_are_decided_by_its_rule(then):
    """Its own database's word commits them in order, and a failover leaves them out."""

    async def script(world, clients, faults, operator):
        both = await two_of_the_last_release(world)
        if then == "failover":
            with faults.stopped("east"):
                await operator.order(Failover("west"))
            assert not any(any(shows(world, "west", one)) for one in both)
            assert {finding.key[1] for finding in world.storage.sites["west"].findings()} == {"row-0", "row-1", "row-2"}
        else:
            restart_the_scribe(world)
            later = await transact(world, WEB, ["row-2", "row-3"])
            await asyncio.sleep(1)
            assert later.outcome == "acknowledged" and everywhere(world, *both, later)

    run(script)


async def match_no_row(world):
    """Whether such a transaction is acknowledged."""
    with contextlib.suppress(Refused):
        await world.ask(WEB, world.services[WEB].transactions.await_earlier(), 30)
        return True
    return False


@pytest.mark.parametrize("scribe_dies", [False, True])
def test_one_that_matches_no_row_waits_until_every_reader_knows_of_an_earlier_delete(scribe_dies):
    async def script(world, clients, faults, operator):
        await transact(world, WEB, ["row-0"])
        assert await match_no_row(world)
        first = await transact(world, WEB, ["row-0"], deletes=1, tells=False)
        if scribe_dies:
            faults.begin(faults.kill(world.state().scribe))
        assert await match_no_row(world)
        standby = world.services["west-web-0"].transactions._lease.holder
        assert standby.fates.get(first.revisions[0].version) == Fate.COMMITTED
        with faults.isolated("east"):
            assert (await operator.order(Failover("west"))).outcome == "done"
        assert everywhere(world, first)

    run(script, scribes=2)


def test_one_that_matches_no_row_is_refused_from_the_moment_that_its_site_is_cut_off():
    async def script(world, clients, faults, operator):
        await transact(world, WEB, ["row-0"])
        assert await match_no_row(world)
        with faults.isolated("east"):
            assert not await match_no_row(world)

    run(script)


@pytest.mark.parametrize("back", [False, True])
def test_a_promotion_that_starts_again_or_elsewhere_applies_the_same_ones(back, monkeypatch):
    async def script(world, clients, faults, operator):
        west, failed = world.storage.sites["west"], []
        record = west.casebook.record

        async def fail_after_the_first(findings):
            if any(all(shows(world, "west", one)) for one in undecided) and (back or not failed):
                failed.append(True)
                raise StoreError("the connection was lost")
            await record(findings)

        kept, undecided = await transact(world, WEB, ["row-1", "row-2", "row-4"]), await two_undecided(world)
        west.casebook.record = fail_after_the_first
        with faults.cut([("east", "west"), ("east", "witness"), ("witness", "east")]):
            failover = asyncio.create_task(operator.order(Failover("west")))
            await until(lambda: failed)
        if back:
            with faults.stopped("west"):
                await asyncio.sleep(5)
                assert (await operator.order(Failover("east"))).outcome == "done"
        else:
            assert (await failover).outcome == "done"
        del west.casebook.record
        site = "east" if back else "west"
        assert all(all(shows(world, site, one)) for one in (kept, *undecided))
        assert not world.storage.sites[site].rows[0].tables.losses

    monkeypatch.setattr(chain, "_PAGE_ENTRIES", 1)
    run(script)


@pytest.mark.parametrize("back", [False, True])
def test_a_promotion_that_starts_again_or_elsewhere_leaves_out_the_same_ones_of_the_last_release(back, monkeypatch):
    async def script(world, clients, faults, operator):
        west, failed = world.storage.sites["west"], []
        record = west.casebook.record

        async def fail_after_the_first_losses(findings):
            if west.rows[0].tables.losses and (back or not failed):
                failed.append(True)
                raise StoreError("the connection was lost")
            await record(findings)

        west.casebook.record = fail_after_the_first_losses
        kept = await transact(world, WEB, ["row-1", "row-2"])
        both = await two_of_the_last_release(world)
        with faults.cut([("east", "west"), ("east", "witness"), ("witness", "east")]):
            failover = asyncio.create_task(operator.order(Failover("west")))
            await until(lambda: failed)
        if back:
            with faults.stopped("west"):
                await asyncio.sleep(5)
                assert (await operator.order(Failover("east"))).outcome == "done"
        else:
            assert (await failover).outcome == "done"
        del west.casebook.record
        rows = world.storage.sites["east" if back else "west"].rows[0]
        assert set(rows.tables.losses) == {r.version for one in both for r in one.revisions}
        assert [rows.head(r.key).version for r in kept.revisions] == [r.version for r in kept.revisions]

    monkeypatch.setattr(chain, "_PAGE_ENTRIES", 1)
    run(script)


def test_a_large_transaction_holds_up_no_other_before_it_takes_its_place(monkeypatch):
    async def script(world, clients, faults, operator):
        large = asyncio.create_task(transact(world, WEB, [f"row-{n}" for n in range(8)]))
        await asyncio.sleep(0.3)
        small = await transact(world, WEB, ["row-9"])
        assert (small.outcome, large.done()) == ("acknowledged", False)
        assert (await large).revisions[-1].version < small.revisions[0].version
        with faults.stopped("east"):
            await operator.order(Failover("west"))
            assert everywhere(world, small, await large)

    monkeypatch.setattr(carrying, "SMALL_ROWS", 3)
    monkeypatch.setattr(carrying, "PIECE_BYTES", 48)
    run(script)


@pytest.mark.parametrize("erased", [False, True])
@pytest.mark.parametrize("site", SITES)
def test_a_restored_database_gets_back_an_acknowledged_transaction_before_a_later_one(site, erased):
    """The writer's case was first seen in seed 31337193."""

    async def script(world, clients, faults, operator):
        faults.loses_data = True
        rows = world.storage.sites[site].rows[0]
        backup = copy.deepcopy(rows.tables)
        with faults.lagging("rows", 0 if erased else 30):
            earlier = await transact(world, WEB, ["row-0", "row-1"])
            await asyncio.sleep(5 if erased else 0)
            assert erased != any(entry.pieces for entry in world.disks["witness-keeper-0"].entries(0))
            rows.restore(backup)
        await asyncio.sleep(10)
        later = await transact(world, WEB, ["row-2"], reads=["row-1"])
        await asyncio.sleep(3)
        assert later.outcome == "acknowledged" and everywhere(world, earlier, later)

    run(script)


@pytest.mark.parametrize("deletes", [0, 1])
def test_a_restored_standby_serves_no_row_that_it_copied_ahead_of_its_transaction(deletes, monkeypatch):
    """The writer has collected a row that the standby lacks, and has an undecided transaction's in its place."""

    async def script(world, clients, faults, operator):
        faults.loses_data = True
        east, west = (world.storage.sites[site].rows[0] for site in SITES)
        backup = copy.deepcopy(west.tables)
        first, _ = [await transact(world, WEB, ["row-0"]) for _ in range(2)]
        await until(lambda: first.revisions[0].version not in east.tables.revisions)
        await asyncio.sleep(5)
        world.kill("west-auditor-0")  # It still has the values in memory.
        west.restore(backup)
        world.start("west-auditor-0")
        await until(lacking.is_set)
        later = await transact(world, WEB, ["row-0", "row-1"], deletes=deletes, tells=False)
        committed.set()
        await until(lambda: any(shows(world, "west", later)))
        assert shows(world, "west", later) == [True, False]
        await until(west.serves)
        assert everywhere(world, later)

    async def settle_after_the_commit(*arguments, **options):
        lacking.set()
        await committed.wait()
        await settle_absent_rows(*arguments, **options)

    lacking, committed = asyncio.Event(), asyncio.Event()
    monkeypatch.setattr(backlog, "settle_absent_rows", settle_after_the_commit)
    run(script, revisions=1)


def test_a_follower_that_wakes_late_copies_no_row_ahead_of_its_transaction(monkeypatch):
    """It misses a row that both sites have replaced and collected meanwhile."""

    async def script(world, clients, faults, operator):
        west = world.storage.sites["west"].rows[0]
        [old], [new] = [(await transact(world, WEB, ["row-0"])).revisions for _ in range(2)]
        await until(lambda: new.version in west.tables.revisions and old.version not in west.tables.revisions)
        later = await transact(world, WEB, ["row-0", "row-1"], tells=False)
        site, missed = sites["west"], [Intent(old.key, old.version)]
        await world.ask("west-auditor-0", settle_absent_rows(site, site.stores.cells[0], missed, with_peer=True), 5)
        assert shows(world, "west", later) == [False, False]

    async def noting_the_site(lane, batch):
        sites[lane._site.name] = lane._site
        return await Applier._apply_transactions(lane, batch)

    sites = {}
    monkeypatch.setattr(follower.LaneApplier, "_apply_transactions", noting_the_site)
    run(script, revisions=1)


@pytest.mark.parametrize("marks_fall", [True, False])
def test_a_database_that_forgets_undecided_transactions_gets_them_back(marks_fall):
    async def script(world, clients, faults, operator):
        faults.loses_data = True
        east = world.storage.sites["east"]
        backup = copy.deepcopy(east.rows[0].tables)
        await asyncio.sleep(1)
        both = await two_undecided(world)
        backup.marks = backup.marks if marks_fall else east.rows[0].tables.marks
        east.rows[0].restore(backup)
        await asyncio.sleep(5)
        assert everywhere(world, *both) and not east.findings()
        assert bool(world.state().sites["east"].rolled_back) == marks_fall
        assert (await transact(world, WEB, ["row-1"])).outcome == "acknowledged"

    run(script)


def test_a_database_that_forgets_a_transaction_of_the_last_release_keeps_none_that_may_have_built_on_it():
    async def script(world, clients, faults, operator):
        faults.loses_data = True
        east = world.storage.sites["east"]
        backup = copy.deepcopy(east.rows[0].tables)
        await asyncio.sleep(1)
        both = await two_of_the_last_release(world)
        east.rows[0].restore(backup)
        restart_the_scribe(world)
        await asyncio.sleep(5)
        assert not any(any(shows(world, site, one)) for site in SITES for one in both)
        assert {finding.key[1] for finding in east.findings()} == {"row-0", "row-1", "row-2"}
        assert (await transact(world, WEB, ["row-1"])).outcome == "acknowledged"

    run(script)


def test_a_failover_to_a_database_that_has_lost_erased_transactions_is_not_complete():
    async def script(world, clients, faults, operator):
        faults.loses_data = True
        west = world.storage.sites["west"]
        backup = copy.deepcopy(west.rows[0].tables)
        await transact(world, WEB, ["row-0", "row-1"])
        await asyncio.sleep(5)
        with faults.stopped("east"):
            west.rows[0].restore(backup)
            assert (await operator.order(Failover("west"))).complete is False
            assert {f.key[1]: f.finding for f in west.findings()} == {"row-0": "lost", "row-1": "lost"}

    run(script)


@pytest.mark.parametrize("give_up", [False, True])
def test_tables_that_lack_a_transaction_beneath_later_ones_serve_nothing_until_it_is_back_or_given_up(give_up):
    async def script(world, clients, faults, operator):
        faults.loses_data = True
        west = world.storage.sites["west"]
        backup = copy.deepcopy(west.rows[0].tables)
        earlier = await transact(world, WEB, ["row-0", "row-1"])
        await asyncio.sleep(5)
        west.rows[0].restore(backup)
        with faults.hung(west.servers["rows"]):
            later = await transact(world, WEB, ["row-2", "row-1"], deletes=1, reads=["row-0"])
            disaster = contextlib.ExitStack()
            disaster.enter_context(faults.stopped("east"))
        with disaster:
            await operator.order(Failover("west"))
            assert later.outcome == "acknowledged" and all(shows(world, "west", later))
            assert (await transact(world, "west-web-0", ["row-3"], reads=["row-0"])).outcome == "refused"
            if give_up:
                await operator.order(Reconcile(give_up_on="east"))
        await asyncio.sleep(5)
        assert (await operator.order(Rejoin("east"))).outcome == "done"
        assert {f.key[1]: f.state for f in west.findings()} == {"row-0": "given_up" if give_up else "restored"}
        assert (
            give_up
            or west.rows[0].tables.revisions[west.rows[0].head((KIND, "row-0")).version].data == earlier.rows[0][2]
        )
        assert (await transact(world, "west-web-0", ["row-3"], reads=["row-0"])).outcome == "acknowledged"

    run(script)


@pytest.mark.parametrize("fail_over", [False, True])
def test_a_database_that_cannot_unseal_a_transaction_serves_no_part_of_it(fail_over):
    """Its backup is from before the sealing key, but its marks have not fallen, so nothing else shows the restore."""

    async def script(world, clients, faults, operator):
        faults.loses_data = True
        west = world.storage.sites["west"]
        with faults.lagging("rows", 30), contextlib.ExitStack() as disaster:
            with faults.hung(west.servers["rows"]):
                backup = copy.deepcopy(west.rows[0].tables)
                backup.sealing_keys.clear()
                transaction = await transact(world, WEB, ["row-0", "row-1"], deletes=1)
                assert transaction.outcome == "acknowledged"
                west.rows[0].restore(backup)
                if fail_over:
                    disaster.enter_context(faults.stopped("east"))
            await (operator.order(Failover("west")) if fail_over else asyncio.sleep(10))

    run(script)


@pytest.mark.parametrize("move", [None, Switch, Failover])
def test_a_standby_that_was_just_restored_gets_no_transaction_without_an_earlier_one(move, monkeypatch):
    """Seen in seed 830355. The marks stand still, as behind an open upload, so none of them shows the restore."""

    async def script(world, clients, faults, operator):
        async def restoring_once(revisions, *rest):
            if [row.key[1] for row in revisions] == ["row-1"] and not west.restores:
                west.restore(backup)
            answer = await apply_whole(revisions, *rest)
            seen.append([bool(west.head((KIND, name))) for name in ("row-0", "row-1")])
            return answer

        faults.loses_data, [west], seen = True, world.storage.sites["west"].rows, []
        with monkeypatch.context() as held:
            held.setattr(follower.Follower, "_advance", lambda *_: asyncio.sleep(0, True))
            if move:  # It then applies both transactions itself, each in its own batch.
                held.setattr(chain, "_PAGE_ENTRIES", 1)
                held.setattr(Feed, "recall", lambda _, since, *__: asyncio.sleep(0, ([], Ledger(since))))
                held.setattr(follower.LaneApplier, "_apply_transactions", refuse)
            await asyncio.sleep(1)
            backup, apply_whole, west.apply_whole = copy.deepcopy(west.tables), west.apply_whole, restoring_once
            earlier = await transact(world, WEB, ["row-0"])
            await asyncio.sleep(1)
            later = await transact(world, WEB, ["row-1"], reads=["row-0"])
            moving = move and asyncio.create_task(operator.order(move("west")))
            await until(lambda: all(shows(world, "west", later)))
        assert west.restores and [False, True] not in seen
        assert not moving or (await moving).outcome == "done"
        assert everywhere(world, earlier, later)

    run(script)


def test_a_row_that_the_last_release_stranded_becomes_a_conflict_and_one_that_adopt_copied_is_put_back():
    async def script(world, clients, faults, operator):
        intents = [Intent((KIND, "old"), part=1, parts=1), Intent((KIND, "copied"))]
        with faults.lagging("rows", 30):
            first, floors = await world.ask(WEB, world.services[WEB].transactions.intend_copies(intents), 5)
            writes = [Write(Revision(intent.key, version, data=b"{}")) for version, intent in enumerate(intents, first)]
            await world.storage.sites["east"].rows[0].commit(writes, floors)
            await asyncio.sleep(4)
            with faults.stopped("east"):
                await operator.order(Failover("west"))
        await asyncio.sleep(5)
        assert (await operator.order(Rejoin("east"))).outcome == "done"
        states = {f.key[1]: f.state for f in world.storage.sites["west"].findings() if f.key[0] == KIND}
        assert states == {"old": "conflict", "copied": "restored"}

    run(script)


def test_a_switch_lets_a_commit_s_sequel_finish_and_refuses_to_begin_another():
    async def script(world, clients, faults, operator):
        journal = world.services[WEB].transactions
        await world.ask(WEB, journal.begin_sequel("under way"), 1)
        switch = asyncio.create_task(operator.order(Switch("west")))
        await asyncio.sleep(2.5)
        with pytest.raises(WrongSite):
            await world.ask(WEB, journal.begin_sequel("too late"), 1)
        assert (await transact(world, WEB, ["row-0"], deletes=1)).outcome == "acknowledged"
        await world.ask(WEB, journal.end_sequel("under way"), 1)
        await asyncio.sleep(1)
        assert switch.done() and switch.result().outcome == "done"

    run(script)


def test_a_switch_waits_for_a_slow_sequel_and_aborts_rather_than_cut_one_off():
    async def script(world, clients, faults, operator):
        journal = world.services[WEB].transactions
        await world.ask(WEB, journal.begin_sequel("slow"), 1)
        aborted = await operator.order(Switch("west", max_pause_s=20))
        assert aborted.outcome == "aborted" and "follows a commit" in aborted.reason
        assert aborted.write_pause_seconds < 20
        await asyncio.sleep(3)
        switch = asyncio.create_task(operator.order(Switch("west")))
        await asyncio.sleep(20)
        assert (await transact(world, WEB, ["row-0"])).outcome == "acknowledged"
        await world.ask(WEB, journal.end_sequel("slow"), 1)
        assert (await switch).outcome == "done"

    run(script)


def test_a_switch_does_not_wait_long_for_the_sequel_of_a_dead_process():
    async def script(world, clients, faults, operator):
        await world.ask(WEB, world.services[WEB].transactions.begin_sequel("dying"), 1)
        await asyncio.sleep(10)
        world.kill(WEB)
        switch = await operator.order(Switch("west"))
        world.start(WEB)
        assert switch.outcome == "done" and switch.write_pause_seconds < 6

    run(script)


def test_a_site_that_was_given_up_on_can_still_take_over_with_every_transaction():
    """Seen in seed 5."""

    async def script(world, clients, faults, operator):
        with faults.stopped("east"):
            await operator.order(Failover("west"))
            await operator.order(Reconcile(give_up_on="east"))
            earlier = await transact(world, "west-web-0", ["row-0", "row-1"])
            await asyncio.sleep(5)
        await asyncio.sleep(3)
        with faults.stopped("west"):
            assert (await operator.order(Failover("east"))).complete
            assert everywhere(world, earlier)

    run(script)


def test_a_transaction_does_not_commit_on_what_it_read_before_a_failover_undid_it():
    """Seen in seed 1096."""

    async def script(world, clients, faults, operator):
        await two_of_the_last_release(world)
        reader = asyncio.create_task(transact(world, WEB, ["row-3"], reads=["row-0"]))
        world.loop.pause(web := world.process(WEB))
        for order in (Failover("west"), Rejoin("east"), Failover("east")):
            await operator.order(order)
        world.loop.resume(web)
        assert (await reader).outcome == "refused"

    run(script)


async def lose_the_writer_as_it_leaves_a_transaction_out(world, clients, faults, operator):
    faults.loses_data = True
    east = world.storage.sites["east"]
    await asyncio.sleep(1)
    backup = copy.deepcopy(east.rows[0].tables)
    await transact(world, "east-web-0", ["row-9"])
    await asyncio.sleep(2)
    await two_of_the_last_release(world)
    east.rows[0].restore(backup)
    restart_the_scribe(world)
    async with asyncio.timeout(60):
        while not east.findings():
            await asyncio.sleep(0.0001)
    with faults.isolated("east"):
        await operator.order(Failover("west"))
    await operator.order(Rejoin("east"))


def test_a_transaction_that_a_restore_took_back_is_listed_once():
    """Seen in seed 54."""
    assert run_script(lose_the_writer_as_it_leaves_a_transaction_out, Layout()).offences == []


def test_the_first_key_reaches_a_fenced_site_before_it_is_used(monkeypatch):
    async def script(world, clients, faults, operator):
        assert (await operator.order(Failover("west"))).outcome == "done"
        moved.append(True)
        await asyncio.sleep(5)
        transaction = await transact(world, "west-web-0", ["row-0", "row-1"])
        assert transaction.outcome == "acknowledged"
        await operator.order(Failover("east"))
        assert all(shows(world, "east", transaction))

    async def only_after_the_move(site):
        if moved:
            await share_keys(site)

    moved = []
    monkeypatch.setattr(auditor, "share_keys", only_after_the_move)
    run(script)


def test_a_site_that_dies_as_it_shares_the_first_key_can_open_what_the_other_seals_with_it(monkeypatch):
    """Seen in seed 10000092."""

    async def script(world, clients, faults, operator):
        [east], [west] = (world.storage.sites[site].rows for site in SITES)
        begun.append(True)
        while not west.tables.sealing_keys:
            await asyncio.sleep(0.001)
        with faults.stopped("east"):
            assert (await operator.order(Failover("west"))).outcome == "done"
            transaction = await transact(world, "west-web-0", ["row-0", "row-1"])
        assert transaction.outcome == "acknowledged"
        await asyncio.sleep(1)
        assert (await operator.order(Failover("east"))).complete
        assert all(east.head(row.key).version == row.version for row in transaction.revisions)

    async def only_once_begun(site):
        if begun:
            await share_keys(site)

    begun = []
    monkeypatch.setattr(auditor, "share_keys", only_once_begun)
    run(script)


def test_a_failover_from_before_the_first_key_does_not_stop_transactions_until_the_old_site_returns(monkeypatch):
    async def script(world, clients, faults, operator):
        [east] = world.storage.sites["east"].rows
        with faults.stopped("east"):
            assert (await operator.order(Failover("west"))).outcome == "done"
            upgraded.append(True)
            await asyncio.sleep(15)
            transaction = await transact(world, "west-web-0", ["row-0", "row-1"])
            assert transaction.outcome == "acknowledged"
        await asyncio.sleep(10)
        assert (await operator.order(Failover("east"))).complete
        assert all(east.head(row.key).version == row.version for row in transaction.revisions)

    async def only_once_upgraded(site):
        if upgraded:
            await share_keys(site)

    upgraded = []
    monkeypatch.setattr(auditor, "share_keys", only_once_upgraded)
    run(script)


def test_status_counts_the_rows_that_the_standby_has_yet_to_apply_but_none_as_at_risk(monkeypatch):
    async def script(world, clients, faults, operator):
        async def figures():
            status = await world.ask("east-controller-0", world.services["east-controller-0"].status(), 5)
            return status.sites["west"].stores["rows"].behind_keys, status.at_risk_keys

        await transact(world, WEB, ["row-0", "row-1", "row-2"])
        assert await figures() == (3, 0)
        await asyncio.sleep(1)
        assert await figures() == (3, 0)
        released.append(True)
        await asyncio.sleep(1)
        assert await figures() == (0, 0)

    async def only_once_released(lane, batch):
        while lane._site.name == "west" and not released:
            await asyncio.sleep(0.1)
        return await Applier._apply_transactions(lane, batch)

    released = []
    monkeypatch.setattr(follower.LaneApplier, "_apply_transactions", only_once_released)
    run(script)


async def miss_a_transaction_that_deletes(is_right, world, clients, faults, operator):
    await transact(world, WEB, ["row-0"])
    await asyncio.sleep(2)
    with contextlib.ExitStack() as later:
        with faults.stopped("west"):
            await asyncio.sleep(5)
            assert (await transact(world, WEB, ["row-0", "row-1"], deletes=1)).outcome == "acknowledged"
            await asyncio.sleep(5)  # East removes what lay beneath the tombstone.
            later.enter_context(faults.stopped("east", "witness"))
        await asyncio.sleep(5)
        await operator.order(Failover("west", confirm_down=("east", "witness"), accept_missed_deletes=True))
    await asyncio.sleep(5)
    await operator.order(Rejoin("east"))
    heads = ([site.rows[0].head((KIND, name)) for name in ("row-0", "row-1")] for site in world.storage.sites.values())
    return all(is_right(*of_site) for of_site in heads)


def is_whole_or_absent(deleted, inserted):
    return deleted.deleted == bool(inserted)


def test_the_delete_of_a_transaction_that_a_forced_failover_missed_stands():
    async def script(world, *cast):
        assert await miss_a_transaction_that_deletes(lambda deleted, _: deleted.deleted, world, *cast)
        west = world.storage.sites["west"]
        of_the_insert = "restored" if west.rows[0].head((KIND, "row-1")) else "conflict"
        assert {line.key[1]: line.state for line in west.findings()} == {"row-0": "restored", "row-1": of_the_insert}

    run(script)


def test_a_transaction_that_a_forced_failover_missed_is_applied_whole_or_not_at_all():
    assert holds(partial(miss_a_transaction_that_deletes, is_whole_or_absent), Layout())


def test_a_missed_delete_stands_though_the_tables_took_no_transaction_until_the_repair(monkeypatch):
    async def lacks_rows(site):
        return site.journal.state.sites["east"].standing != "member"

    async def script(world, *cast):
        assert await miss_a_transaction_that_deletes(lambda deleted, added: deleted.deleted and not added, world, *cast)
        assert [line.state for line in world.storage.sites["west"].findings()] == ["conflict", "conflict"]

    monkeypatch.setattr("siteswitch.recovery.rejoin.deleted_rows._lacks_rows", lacks_rows)
    run(script)


def test_no_row_is_tried_that_a_later_delete_rules_out(monkeypatch):
    """Each try takes the tables' locks, and the missed deletes wait behind them all."""
    write, tried = missed_rows.write, []

    async def note(site, writer, rows, since):
        tried.append(since)
        return await write(site, writer, rows, since)

    async def script(world, *cast):
        await world.storage.sites["west"].rows[0].set_bookmark(DELETED_SINCE.format(NEWER_THAN_ANY), "yes")
        assert await miss_a_transaction_that_deletes(lambda deleted, added: deleted.deleted and not added, world, *cast)
        assert tried == [None]

    monkeypatch.setattr(missed_rows, "write", note)
    run(script)


def test_a_switch_is_aborted_if_a_table_changes_while_it_drains(monkeypatch):
    drain = Approaching.run

    async def migrate_meanwhile(approach):
        await drain(approach)
        await approach._site.journal.amend(NoteTables("east", changed={KIND: False}))

    async def script(world, clients, faults, operator):
        ended = await operator.order(Switch("west"))
        assert (ended.outcome, world.state().writer) == ("aborted", "east") and "Run `adopt`" in ended.reason
        monkeypatch.setattr(Approaching, "run", drain)

    monkeypatch.setattr(Approaching, "run", migrate_meanwhile)
    run(script)
