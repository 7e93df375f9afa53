"""A cell that is slow in an emergency makes no other cell begin again, and needs no second order."""

import asyncio
import itertools
from collections import Counter
from functools import partial

import pytest
from steps import until, write

from siteswitch.operations.report import Reporting
from siteswitch.protocol.keys import key_hash
from siteswitch.protocol.operations import Failover, Rejoin
from siteswitch.recovery import promote
from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

CELLS = 4
LAYOUT = Layout(shards=CELLS, auditors=CELLS)


def key_in(kind, cell):
    return next(key for number in itertools.count() if key_hash(key := (kind, f"slow-{number}")) % CELLS == cell)


PAGES = [key_in("page", cell) for cell in range(CELLS)]
LATE_FILE = key_in("media", CELLS - 1)


def count_reports():
    """The script has a process of its own, so nothing is put back."""
    reports, usual = Counter(), Reporting._share

    async def counted(reporting, share, state):
        reports[share.cell] += 1
        return await usual(reporting, share, state)

    Reporting._share = counted
    return reports


def findings(world, failover):
    return {f.key: f.finding for f in world.storage.sites["west"].findings() if f.operation == failover.id}


async def fail_over_with_slow_looks(world, clients, faults, operator):
    reports = count_reports()

    async def hold(label):
        name = world.loop.current.name
        if (name, label) == ("west-controller-0", "blobs.beacon"):
            await asyncio.sleep(0.7)
        elif (name, label) == ("west-auditor-0", "casebook.record"):
            await asyncio.sleep(1)

    await asyncio.sleep(2)
    with faults.lagging("rows", 600):
        await asyncio.gather(*(write(clients, page, links=()) for page in PAGES))
        with faults.stopped("east"):
            world.storage.weather.hold = hold
            failover = await operator.order(Failover("west", no_repair=True), 60)
            world.storage.weather.hold = None
    assert failover.complete and findings(world, failover) == dict.fromkeys(PAGES, "lost")
    assert reports == dict.fromkeys(range(CELLS), 1)


def test_a_store_that_is_slow_to_give_its_watermark_costs_no_second_report():
    assert run_script(fail_over_with_slow_looks, LAYOUT, 0).offences == []


async def promote_one_cell_late(begins_below, world, clients, faults, operator):
    reports, usual, west = count_reports(), promote.Promotion.promote, world.storage.sites["west"]

    async def late(promotion):
        if promotion._cell.index == CELLS - 1:
            await asyncio.sleep(5)
            promotion._since = min(promotion._since, world.journal_start() + 1 if begins_below else promotion._since)
        await usual(promotion)

    promote.Promotion.promote = late
    await asyncio.sleep(2)
    with faults.lagging("blobs", 600):
        await write(clients, LATE_FILE, links=())
        await asyncio.gather(*(write(clients, page, links=(LATE_FILE,)) for page in PAGES[:2]))
        await write(clients, PAGES[2], links=())
        await asyncio.sleep(1)
        with faults.stopped("east"):
            failover = await operator.order(Failover("west", no_repair=True), 60)
            assert all(key != LATE_FILE for key, _ in west.bodies["blobs"].objects)
    assert failover.complete and findings(world, failover) == dict.fromkeys([LATE_FILE, *PAGES[:2]], "dangling")
    assert [reports[cell] for cell in range(CELLS - 1)] == [2 if begins_below else 1] * (CELLS - 1)


@pytest.mark.parametrize("begins_below", [False, True])
def test_only_a_late_cell_that_widens_the_window_makes_the_others_report_again(begins_below):
    assert run_script(partial(promote_one_cell_late, begins_below), LAYOUT, 0).offences == []


async def rejoin_beside_a_database_that_times_out(world, clients, faults, operator):
    with faults.lagging("rows", 600):
        await write(clients, LATE_FILE, links=())
        await asyncio.gather(*(write(clients, page, links=(LATE_FILE,)) for page in PAGES))
        with faults.stopped("east"):
            await operator.order(Failover("west", no_repair=True))
    await asyncio.sleep(3)
    book, failed = world.storage.sites["west"].servers["casebook"][CELLS - 1].store, set()
    usual = book.counts

    async def every_other(caller, *arguments):
        failed.symmetric_difference_update({caller})
        if caller in failed:
            raise StoreError("it did not answer")
        return await usual(*arguments)

    book.counts = lambda *arguments: every_other(asyncio.current_task(), *arguments)
    done = await operator.order(Rejoin("east"), 200)
    book.counts = usual
    assert (done.outcome, done.counts) == ("done", {"restored": CELLS + 1}), done.reason


def test_a_rejoin_needs_no_second_order_for_a_database_that_fails_every_first_try():
    assert run_script(rejoin_beside_a_database_that_times_out, LAYOUT, 0).offences == []


async def rejoin_with_one_cell_late_and_another_behind(world, clients, faults, operator):
    east, west = world.storage.sites.values()
    with faults.lagging("rows", 600):
        await write(clients, PAGES[0], links=())
        with faults.stopped("east"):
            await operator.order(Failover("west", no_repair=True))
    with faults.hung([east.servers["rows"][1]]):
        with faults.hung([east.servers["rows"][0]]):
            await asyncio.sleep(3)
            rejoin = asyncio.create_task(operator.order(Rejoin("east"), 200))
            await asyncio.sleep(40)
        await until(lambda: all(line.state != "open" for line in west.findings()))
    assert (await rejoin).counts == {"restored": 1}


def test_a_cell_that_comes_up_late_is_repaired_while_another_is_still_catching_up():
    assert run_script(rejoin_with_one_cell_late_and_another_behind, LAYOUT, 0).offences == []
