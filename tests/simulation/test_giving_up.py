"""The operator gives up on a site, and the site returns all the same."""

import asyncio
from dataclasses import replace
from functools import partial

import pytest
from msgspec import structs
from steps import FILE, PAGE, away, beneath_the_loss, write

from siteswitch.network.calls import Unreachable
from siteswitch.protocol.messages.keepers import Peek
from siteswitch.protocol.operations import Failover, Reconcile, Rejoin, Resolve
from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.clients import FILES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.operator import Command
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.sequences import Stage


async def freeze_a_failover_to_a_site_that_was_given_up_on(world, clients, faults, operator):
    with faults.stopped("west"):
        await operator.order(Reconcile(give_up_on="west"))
    controller = world.process("west-controller-0")
    with faults.lagging("blobs", 60):
        world.kill("west-auditor-0")
        await asyncio.sleep(1)
        world.events.tripwires["Inquire"] = lambda: world.loop.pause(controller)
        world.loop.after(25, world.loop.outside, world.loop.resume, controller)
        failover = asyncio.create_task(operator.order(Failover("west")))
        await write(clients, FILES[0])
        assert (await failover).outcome == "refused"
    world.start("west-auditor-0")


def test_a_failover_checks_again_that_the_journal_still_reaches_back_to_its_stores():
    assert run_script(freeze_a_failover_to_a_site_that_was_given_up_on, Layout(journal_records=150)).offences == []


async def fail_over_to_a_site_that_was_given_up_on(how, world, clients, faults, operator):
    kept = await write(clients, FILES[0])
    await asyncio.sleep(2)
    with away(faults, "west", how):
        await operator.order(Reconcile(give_up_on="west"))
        await write(clients, FILES[0])
        await asyncio.sleep(8)  # With nobody to keep it for, the first revision is collected.
    with faults.stopped("east"):
        await asyncio.sleep(1)
        assert (await Stage(world, clients, faults, operator).fail_over("west")).writer == "west"
    repairers = [world.process(name) for name in ("west-controller-0", "west-auditor-0")]
    world.events.tripwires["rows.stranded"] = lambda: [*map(world.loop.pause, repairers)]
    rejoin = asyncio.create_task(operator.order(Rejoin("east")))
    await asyncio.sleep(8)
    assert world.state().sites["east"].standing == "member" and beneath_the_loss(world, "east", FILES[0]) == kept
    assert (await clients.read(FILES[0], "east")).outcome == "unavailable"
    for process in repairers:
        world.loop.resume(process)
    await rejoin


@pytest.mark.parametrize("how", ["stopped", "cut off"])
def test_a_site_gets_back_the_revision_beneath_its_lost_write_before_it_serves(how):
    assert run_script(partial(fail_over_to_a_site_that_was_given_up_on, how), Layout(revisions=1)).offences == []


async def lose_the_scribe_and_the_content_of_a_site_that_was_given_up_on(world, clients, faults, operator):
    def strike():
        world.storage.sites["west"].content.wipe()
        world.kill("west-scribe-0")
        world.loop.after(1, world.loop.outside, world.start, "west-scribe-0")

    faults.loses_data = True
    with faults.stopped("west"):
        await operator.order(Reconcile(give_up_on="west"))
    await asyncio.sleep(2)
    with faults.stopped("east"):
        await asyncio.sleep(1)
        world.events.tripwires["Append"] = strike
        operation = await operator.order(Failover("west"))
        assert operation.complete is False
        await write(clients, FILES[0], "west")


def test_its_next_scribe_finishes_the_failover_and_calls_the_report_incomplete():
    assert run_script(lose_the_scribe_and_the_content_of_a_site_that_was_given_up_on, Layout()).offences == []


async def read_an_epoch_of_a_site_that_was_given_up_on(world, clients, faults, operator):
    """West's auditor gets no answer to `Peek`, so it reads east's writes while it still takes east for abandoned."""
    await operator.order(Failover("west"))
    await operator.order(Reconcile(give_up_on="east"))
    await asyncio.sleep(1)
    call, deaf = world.network.call, world.process("west-auditor-0")

    async def unless_deaf(node, message, timeout_s):
        if world.loop.current is deaf and isinstance(message, Peek):
            raise Unreachable(node)
        return await call(node, message, timeout_s)

    world.network.call = unless_deaf
    with faults.lagging("rows", 30):
        assert (await operator.order(Failover("east"))).outcome == "done"
        assert (await clients.write(clients.new_put(FILES[1]), "east")).outcome == "acknowledged"
        await asyncio.sleep(2)
    deaf = None


def test_an_auditor_does_not_give_up_on_the_writes_of_a_site_that_was_abandoned_before_them():
    outcome = run_script(read_an_epoch_of_a_site_that_was_given_up_on, Layout())
    assert outcome.offences == []
    assert [path for path in outcome.reached if path.startswith("finding:")] == []


async def give_up_on_a_site_that_lacks_a_body(world, clients, faults, operator):
    with faults.lagging("blobs", 30):
        await write(clients)
        await asyncio.sleep(0.5)
        await operator.order(Failover("west"))
        await asyncio.sleep(2)  # East copies the findings.
        with faults.stopped("west"):
            await operator.order(Failover("east"))
            assert (await operator.order(Reconcile(give_up_on="west"))).outcome == "done"


def test_a_site_that_was_given_up_on_fetches_the_bodies_that_its_findings_stood_for():
    assert run_script(give_up_on_a_site_that_lacks_a_body, Layout()).offences == []


async def keep_a_stranded_page_whose_file_was_given_up(world, clients, faults, operator):
    with faults.lagging("rows", 30), faults.lagging("blobs", 30):
        file = await write(clients)
        await write(clients, PAGE, links=(FILE,))
        with faults.stopped("east"):
            await operator.order(Failover("west"))
            del world.storage.sites["east"].bodies["blobs"].objects[FILE, file]
    await write(clients, PAGE, "west")
    await operator.order(Rejoin("east"))
    await operator.order(Reconcile(give_up_on="east"))
    assert (await operator.order(Resolve(PAGE, "stranded"))).outcome == "done"


def test_a_stranded_page_that_is_kept_does_not_wait_for_a_file_that_was_given_up():
    assert run_script(keep_a_stranded_page_whose_file_was_given_up, Layout()).offences == []


async def give_up_on_a_file_but_not_yet_on_its_page(world, clients, faults, operator):
    [east], west = world.storage.sites["east"].rows, world.storage.sites["west"]
    with faults.lagging("rows", 30), faults.lagging("blobs", 30):
        await write(clients)
        await west.rows[0].copy_in(await east.revisions([await write(clients, PAGE, links=(FILE,))]))
        with faults.stopped("east"):
            await operator.order(Failover("west"))
    # As a `reconcile --give-up-on` leaves it, if it dies between its passes.
    operator.commands.append(Command("died", Reconcile(give_up_on="east"), world.loop.now, world.loop.now))
    [file] = (finding for finding in west.findings() if finding.key == FILE)
    await west.casebook.record([structs.replace(file, state="given_up")])


def test_any_reconcile_frees_a_page_from_a_file_that_was_given_up():
    assert run_script(give_up_on_a_file_but_not_yet_on_its_page, Layout()).offences == []


async def give_up_on_a_site_that_holds_an_older_finding(world, clients, faults, operator):
    world.kill("east-controller-0")
    with faults.lagging("rows", 30), faults.lagging("blobs", 30):
        await write(clients)
        with faults.isolated("east"):
            await operator.order(Failover("west"))
        await write(clients, site="west")
        with faults.stopped("west"):
            world.start("east-controller-0")
            await asyncio.sleep(2)
            await operator.order(Failover("east"))
            await operator.order(Reconcile(give_up_on="west"))
            await asyncio.sleep(6)


def test_a_finding_that_returns_with_a_site_that_was_given_up_on_does_not_stay_open():
    assert run_script(give_up_on_a_site_that_holds_an_older_finding, Layout()).offences == []


async def give_up_and_die_before_recording_it(hours_pass, world, clients, faults, operator):
    casebook = world.storage.sites["west"].casebook
    record = casebook.record

    async def die_first(findings):
        if any(finding.state == "given_up" for finding in findings):
            raise StoreError("the run that gave up is gone")
        await record(findings)

    await clients.write(replace(clients.new_put(FILE), deleted=True), "east")
    with faults.lagging("blobs", 30):
        assert (await clients.write(clients.new_put(FILE), "east")).outcome == "acknowledged"
        await asyncio.sleep(1)
        with faults.stopped("east"):
            await operator.order(Failover("west"))
            casebook.record = die_first
            await operator.order(Reconcile(give_up_on="east"), 60)
            casebook.record = record
            if hours_pass:
                world.storage.sites["west"].shard(FILE).tables.requests.clear()
            await operator.order(Reconcile(give_up_on="east"))
    found = [(f.state, f.note) for f in world.storage.sites["west"].findings() if f.finding == "dangling"]
    assert found == [("given_up", "removed")]


@pytest.mark.parametrize("hours_pass", [False, True])
def test_a_file_that_giving_up_removed_is_not_taken_for_one_that_a_user_deleted(hours_pass):
    assert run_script(partial(give_up_and_die_before_recording_it, hours_pass), Layout()).offences == []
