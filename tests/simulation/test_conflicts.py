"""Conflicts out of the ordinary: two on one key, and one whose key has lost its current body."""

import asyncio
from functools import partial

import pytest
from steps import holds

from siteswitch.protocol.cases import DAMAGE, Finding
from siteswitch.protocol.journal import LANES
from siteswitch.protocol.operations import Failover, Reconcile, Rejoin, Resolve
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.stores.rows import Tables

PAGE = PAGES[0]


async def strand_a_write(clients, faults, operator, key=PAGE):
    old, new = operator.writer, operator.standby
    with faults.lagging("rows", 30):
        stranded = await clients.write(clients.new_put(key), old)
        with faults.stopped(old):
            await operator.order(Failover(new))
            assert (await clients.write(clients.new_put(key), new)).outcome == "acknowledged"
    assert (await operator.order(Rejoin(old))).outcome == "done"
    await asyncio.sleep(35)
    return stranded.version


async def settle_one_of_two(world, clients, faults, operator, keep, chosen):
    def conflicts():
        return sorted(f.version for f in world.storage.sites["east"].findings() if f.state == "conflict")

    versions = [await strand_a_write(clients, faults, operator) for _ in range(2)]
    assert (await operator.order(Resolve(PAGE, keep, versions[1] + 1))).outcome == "refused"
    assert conflicts() == versions
    for _ in range(2):
        assert (await operator.order(Resolve(PAGE, keep, versions[chosen]))).outcome == "done"
    await asyncio.sleep(20)
    other = versions[1 - chosen]
    assert conflicts() == [other]
    assert (await operator.order(Resolve(PAGE, "stranded", other))).outcome == "done"
    [attempt] = [attempt for attempt in clients.record.attempts if attempt.version == other]
    assert (await clients.read(PAGE, "east")).found.data == attempt.change.data


@pytest.mark.parametrize("chosen", [0, 1])
@pytest.mark.parametrize("keep", ["current", "stranded"])
def test_settling_one_version_leaves_the_other(keep, chosen):
    assert run_script(partial(settle_one_of_two, keep=keep, chosen=chosen), Layout()).offences == []


async def list_two_conflicts_of_one_line(world, clients, faults, operator):
    name, casebook = "east-controller-0", world.storage.sites["east"].casebook
    versions = [(await clients.write(clients.new_put(PAGE), "east")).version for _ in range(2)]
    conflicts = [Finding(DAMAGE, PAGE, version, "lost", ("rows",), "conflict") for version in versions]
    await casebook.record(conflicts)
    assert (await world.ask(name, world.services[name].status(), 30)).conflicts == 2
    assert await world.ask(name, world.services[name].findings(None, ["conflict"], limit=1), 30) == conflicts
    return (await operator.order(Reconcile())).counts == {"conflict": 2}


def test_two_conflicts_of_one_line_are_both_counted_and_are_not_split_by_a_pages_end():
    assert holds(list_two_conflicts_of_one_line, Layout())


async def lose_the_current_body(world, clients, faults, operator):
    faults.loses_data, file, controller = True, FILES[0], "west-controller-0"
    await strand_a_write(clients, faults, operator, file)
    west = world.storage.sites["west"]
    del west.bodies["blobs"].objects[file, west.shard(file).head(file).version]
    _, current, _ = await world.ask(controller, world.services[controller].conflict(file, None), 5)
    assert current.payload == "missing"


def test_a_key_that_lacks_its_body_is_not_shown_as_deleted():
    assert run_script(lose_the_current_body, Layout()).offences == []


async def wipe_the_old_sites_rows_and_the_writers_blobs(world, clients, faults, operator):
    faults.loses_data, file, controller = True, FILES[0], "west-controller-0"
    version = await strand_a_write(clients, faults, operator, file)
    world.storage.sites["east"].shard(file).restore(Tables(marks={lane: [0] for lane in LANES}))
    await asyncio.sleep(30)
    world.storage.sites["west"].bodies["blobs"].wipe()
    await asyncio.sleep(30)
    [attempt] = [attempt for attempt in clients.record.attempts if attempt.version == version]
    stranded, _, _ = await world.ask(controller, world.services[controller].conflict(file, None), 5)
    assert stranded.payload.read() == attempt.change.body
    assert (await operator.order(Resolve(file, "stranded"))).outcome == "done"
    assert (await clients.read(file, "west")).found.data == attempt.change.data


def test_a_conflict_whose_row_and_body_are_left_at_different_sites_can_be_kept():
    assert run_script(wipe_the_old_sites_rows_and_the_writers_blobs, Layout()).offences == []


async def lose_a_conflict_everywhere(part, world, clients, faults, operator):
    def conflicts():
        return sorted(f.version for f in world.storage.sites["east"].findings() if f.state == "conflict")

    faults.loses_data, file = True, FILES[0]
    older, newer = [await strand_a_write(clients, faults, operator, file) for _ in range(2)]
    for site in world.storage.sites.values():
        if part == "row":
            del site.shard(file).tables.stranded[newer]
        else:
            del site.bodies["blobs"].objects[file, newer]
    refusal = await operator.order(Resolve(file, "stranded", newer))
    assert (refusal.outcome, conflicts()) == ("refused", [older, newer])
    assert "--keep current" in refusal.reason
    assert (await operator.order(Resolve(file, "current", newer))).outcome == "done"
    assert conflicts() == [older]


@pytest.mark.parametrize("part", ["row", "body"])
def test_a_conflict_that_no_site_holds_is_not_taken_for_an_older_one_and_says_how_to_close_it(part):
    assert run_script(partial(lose_a_conflict_everywhere, part), Layout()).offences == []


async def edit_after_the_comparison(keep, world, clients, faults, operator):
    controller = "west-controller-0"
    await strand_a_write(clients, faults, operator)
    _, shown, _ = await world.ask(controller, world.services[controller].conflict(PAGE, None), 5)
    edit = await clients.write(clients.new_put(PAGE), "west")
    assert (await operator.order(Resolve(PAGE, keep, expect_version=shown.version))).outcome == "refused"
    assert (await clients.read(PAGE, "west")).found.data == edit.change.data
    for _ in range(2):
        assert (await operator.order(Resolve(PAGE, keep, expect_version=edit.version))).outcome == "done"
    [line] = [f for f in world.storage.sites["west"].findings() if f.stranded]
    assert line.state == {"current": "discarded", "stranded": "restored"}[keep]


@pytest.mark.parametrize("keep", ["current", "stranded"])
def test_a_choice_holds_only_for_the_version_that_was_shown(keep):
    assert run_script(partial(edit_after_the_comparison, keep), Layout()).offences == []
