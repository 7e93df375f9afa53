"""What a report must and must not list when failovers follow each other, or meet resends and stalled caches."""

import asyncio
from dataclasses import replace
from functools import partial
from unittest.mock import patch

import pytest
from steps import acknowledge_early, until, write

from siteswitch.operations import failover as failing_over
from siteswitch.protocol.keys import Condition
from siteswitch.protocol.operations import Audit, Failover, Reconcile, Rejoin
from siteswitch.protocol.versions import show
from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

PAGE = PAGES[0]


def lines(world, site, operation):
    return [f.finding for f in world.storage.sites[site].findings() if f.key == PAGE and f.operation == operation.id]


async def lose_the_only_copy_of_a_report(world, clients, faults, operator):
    with faults.lagging("rows", 30):
        assert (await clients.write(clients.new_put(PAGE), "east")).outcome == "acknowledged"
        await asyncio.sleep(1)
        world.kill("east-controller-0")  # So east never copies the findings.
        with faults.isolated("east"):
            await operator.order(Failover("west"))
        await operator.order(Rejoin("east"), 15)
        with faults.stopped("west"):
            world.start("east-controller-0")
            await asyncio.sleep(2)
            assert lines(world, "east", await operator.order(Failover("east"))) == ["lost"]


def test_a_loss_whose_report_was_only_at_the_lost_site_is_reported_again():
    assert run_script(lose_the_only_copy_of_a_report, Layout()).offences == []


async def fail_over_with_the_cache_behind_collected_revisions(world, clients, faults, operator):
    [cache] = world.storage.sites["west"].servers["cache"]
    world.loop.pause(cache.process)
    for _ in range(4):
        await clients.write(clients.new_put(PAGE), "east")
    await asyncio.sleep(5)
    with faults.stopped("east"):
        await operator.order(Failover("west"))
        assert not any(rows.tables.losses for rows in world.storage.sites["west"].rows)
    world.loop.resume(cache.process)


def test_a_revision_that_was_collected_is_not_taken_for_lost():
    assert run_script(fail_over_with_the_cache_behind_collected_revisions, Layout(revisions=1)).offences == []


async def give_up_on_the_wrong_site(world, clients, faults, operator):
    with faults.lagging("rows", 30):
        await clients.write(clients.new_put(PAGE), "east")
        with faults.stopped("east"):
            await operator.order(Failover("west"))
            assert (await operator.order(Reconcile(give_up_on="west"))).outcome == "refused"
            assert [f.state for f in world.storage.sites["west"].findings() if f.key == PAGE] == ["open"]


def test_giving_up_on_the_writer_is_refused_and_loses_nothing():
    assert run_script(give_up_on_the_wrong_site, Layout()).offences == []


async def lose_the_record_of_a_rollback(world, clients, faults, operator):
    faults.loses_data = True
    older = await clients.write(clients.new_put(FILES[0]), "east")
    newer = await clients.write(clients.new_put(FILES[0]), "east")
    await asyncio.sleep(3)
    for site in world.storage.sites.values():
        del site.bodies["blobs"].objects[FILES[0], newer.version]
    await operator.order(Audit())
    casebook = world.storage.sites["east"].casebook

    record = casebook.record

    async def fail_once(findings):
        if not any(finding.state == "given_up" for finding in findings):
            return await record(findings)
        del casebook.record
        raise StoreError("the connection was lost")

    casebook.record = fail_once
    for _ in range(2):
        await operator.order(Reconcile(give_up_on="west"))
    [finding] = world.storage.sites["east"].findings()
    assert (finding.state, finding.note) == ("given_up", f"rolled back to {show(older.version)}")


def test_a_rollback_whose_first_record_was_lost_is_not_called_restored():
    assert run_script(lose_the_record_of_a_rollback, Layout()).offences == []


async def hold_a_copy_up_until_the_rejoin(world, clients, faults, operator):
    [east], asked = world.storage.sites["east"].rows, []
    auditor, controller = world.process("west-auditor-0"), world.process("west-controller-0")
    revisions = east.revisions

    async def noting(versions):
        asked.extend(version for version in versions if version in east.tables.losses)
        return await revisions(versions)

    with faults.lagging("rows", 8), patch.object(east, "revisions", noting):
        world.events.tripwires["Fetch"] = lambda: world.loop.pause(auditor)
        version = await write(clients, PAGE)
        await until(lambda: not auditor.running)
        failover = await operator.order(Failover("west"))
        rejoin = asyncio.create_task(operator.order(Rejoin("east")))
        await until(lambda: world.state().sites["east"].standing == "rejoining")
        world.loop.pause(controller)
        await until(lambda: version in asked)  # The frozen auditor is told that the row is gone.
    world.loop.resume(auditor)
    await asyncio.sleep(3)
    world.loop.resume(controller)
    await rejoin
    await operator.order(Reconcile())
    found = [(f.operation, f.state) for f in world.storage.sites["west"].findings() if f.finding == "lost"]
    assert found == [(failover.id, "restored")]


def test_a_copy_that_outlasts_the_failover_reports_no_loss_again():
    assert run_script(hold_a_copy_up_until_the_rejoin, Layout(shards=1)).offences == []


async def report_with_the_blobs_failing(world, clients, faults, operator):
    west = world.storage.sites["west"]
    world.kill("west-auditor-0")  # So the write stays above the watermarks.
    put = await clients.write(clients.new_put(FILES[0]), "east")
    await asyncio.sleep(1)
    with (
        patch.object(failing_over, "_DEADLINE_S", 5),
        faults.isolated("east"),
        patch.object(west.bodies["blobs"], "digests", side_effect=StoreError("down")),
    ):
        assert (await operator.order(Failover("west"))).counts == {"maybe_lost": 1}
    world.start("west-auditor-0")
    await operator.order(Rejoin("east"))
    assert [(finding.version, finding.state) for finding in west.findings()] == [(put.version, "restored")]
    assert (await clients.read(FILES[0], "west")).found.version == put.version


def test_a_write_that_the_report_could_not_check_is_not_closed_as_never_committed():
    assert run_script(report_with_the_blobs_failing, Layout()).offences == []


async def repeat_a_failover(witness, world, clients, faults, operator):
    def told(operation):
        return operation.outcome, operation.complete, operation.counts

    async def report_of(operation):
        return (await world.ask(controller, world.services[controller].report(operation.id), 30))[0].id

    controller, order = "west-controller-0", Failover("west", confirm_down=() if witness else ("east",))
    with faults.lagging("rows", 30):
        await clients.write(clients.new_put(PAGE), "east")
        await asyncio.sleep(1)
        with faults.stopped("east"):
            first, again = await operator.order(order), await operator.order(order)
            assert told(first) == told(again) == ("done" if witness else "needs_attention", witness, {"lost": 1})
            assert ("too few places answered" in again.reason) != witness
            assert await report_of(again) == first.id
    assert (await operator.order(Rejoin("east"))).outcome == "done"
    late = await operator.order(Failover("west"))
    assert told(late) == ("done", True, {})
    assert await report_of(late) == late.id


@pytest.mark.parametrize("witness", [False, True])
def test_a_repeated_failover_ends_as_the_first_did_until_the_old_site_has_rejoined(witness):
    assert run_script(partial(repeat_a_failover, witness), Layout(witness=witness)).offences == []


async def repeat_a_failover_whose_record_is_gone(world, clients, faults, operator):
    with faults.stopped("east"):
        first = await operator.order(Failover("west"))
        await asyncio.sleep(2)
        casebook = world.storage.sites["west"].casebook
        stored = casebook.operation

        async def forgetful(id_):
            return None if id_ == first.id else await stored(id_)

        with patch.object(casebook, "operation", forgetful):
            again = await operator.order(Failover("west"))
    assert (again.outcome, again.complete) == ("needs_attention", False)


def test_a_repeated_failover_does_not_vouch_for_a_report_that_it_cannot_find():
    assert run_script(repeat_a_failover_whose_record_is_gone, Layout()).offences == []


async def rejoin_with_nothing_stranded(world, clients, faults, operator):
    with faults.stopped("east"):
        assert (await operator.order(Failover("west"))).counts == {}
        await asyncio.sleep(5)
    steps = {step.name: (step.done, step.total) for step in (await operator.order(Rejoin("east"))).steps}
    assert steps["save the stranded writes"] == (0, None)


def test_the_journals_records_are_not_counted_as_stranded_writes():
    assert run_script(rejoin_with_nothing_stranded, Layout()).offences == []


async def rehearse_on_the_operators_word(down, world, clients, faults, operator):
    await asyncio.sleep(2)
    with faults.stopped(*down):
        await asyncio.sleep(3)
        order = partial(Failover, "west", confirm_down=down, accept_missed_deletes=len(down) > 1)
        rehearsal = await operator.order(order(dry_run=True))
        assert (rehearsal.outcome, operator.writer) == ("done", "east")
        complete = (await operator.order(order())).complete
    assert complete == (len(down) == 1)
    assert ("would be incomplete" in rehearsal.reason) == (rehearsal.complete is False) == (not complete)


@pytest.mark.parametrize("down", [("east",), ("east", "witness")])
def test_a_dry_run_says_whether_the_report_would_be_incomplete(down):
    assert run_script(partial(rehearse_on_the_operators_word, down), Layout()).offences == []


async def fail_over_twice_past_a_conditional_delete(world, clients, faults, operator):
    east = world.storage.sites["east"]
    first = await clients.write(clients.new_put(PAGE), "east")
    await asyncio.sleep(2)
    with faults.lagging("rows", 30), pytest.MonkeyPatch.context() as earlier:
        acknowledge_early(earlier)
        with faults.hung(east.servers["content"]):
            writing = asyncio.create_task(clients.write(clients.new_put(PAGE), "east"))
            await asyncio.sleep(0.2)
            delete = replace(clients.new_put(PAGE), deleted=True, condition=Condition(one_of=(first.version,)))
            with patch.object(east.rows[0], "commit", side_effect=StoreError("no answer")):
                assert (await clients.write(delete, "east")).outcome == "unknown"
        put = await writing
        assert put.outcome == "acknowledged"
        with faults.isolated("east"):
            assert (await operator.order(Failover("west"))).counts == {"maybe_lost": 1}
            world.kill("west-controller-0")  # So east never hears of that report.
    assert (await clients.write(clients.new_put(PAGE), "west")).outcome == "acknowledged"
    await asyncio.sleep(2)
    await operator.order(Failover("east"))
    world.start("west-controller-0")
    await operator.order(Rejoin("west"))
    assert {f.state for f in east.findings() if f.version == put.version} == {"conflict"}


def test_a_delete_that_a_failover_applied_does_not_make_a_put_that_it_never_expected_moot():
    assert run_script(fail_over_twice_past_a_conditional_delete, Layout()).offences == []
