"""Promotions, reports and repairs, which the auditors do for their cells."""

import asyncio
from functools import partial

import pytest

from siteswitch.network.calls import Unreachable
from siteswitch.node.services import RecoveringAuditor
from siteswitch.protocol.messages.recovery import Promote, Repair, Report, Vouch, Work
from siteswitch.protocol.operations import Failover, Reconcile, Rejoin, Switch
from siteswitch.protocol.versions import epoch_of
from siteswitch.recovery.repair import cell as passes
from siteswitch.recovery.repair import means
from siteswitch.recovery.report import window
from siteswitch.runtime.retry import repeat
from siteswitch_lab.simulation.clients import FILES, PAGES, Change
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.stores.rows import MemoryRows

KEYS = [*PAGES, *FILES]


@pytest.fixture(autouse=True)
def pages_of_one_key(monkeypatch):
    monkeypatch.setattr(window, "PAGE", 1)
    monkeypatch.setattr(passes, "_PAGE", 1)
    monkeypatch.setattr(passes, "_FILES_PAGE", 1)


async def lose_and_repair_every_key(mishap, world, clients, faults, operator):
    asked, handle = [], RecoveringAuditor.handle

    async def die():
        name = world.loop.current.name
        world.loop.after(0, world.loop.outside, world.kill, name)
        world.loop.after(1, world.loop.outside, world.start, name)
        await asyncio.sleep(60)

    async def unreliably(self, call):
        if not isinstance(call, Work):
            return await handle(self, call)
        first = type(call.task) not in asked
        asked.append(type(call.task))
        if mishap == "refuses":  # As one of an earlier release does.
            raise Unreachable("unknown call")
        if first and mishap == "dies before":
            await die()
        answer = await handle(self, call)
        if first and mishap == "dies after":
            await die()
        if mishap == "its answer is lost":
            raise Unreachable("lost")
        return answer

    RecoveringAuditor.handle = unreliably  # A script has a process of its own.
    for name in world.named("west", "auditor"):
        world.kill(name)
        world.start(name)
    with faults.lagging("rows", 30):
        for key in KEYS:
            assert (await clients.write(clients.new_put(key), "east")).outcome == "acknowledged"
        await asyncio.sleep(1)
        with faults.stopped("east"):
            failover = await operator.order(Failover("west"))
    assert (failover.outcome, failover.counts) == ("done", {"lost": len(KEYS)})
    await asyncio.sleep(5)
    rejoin = await operator.order(Rejoin("east"))
    assert (rejoin.outcome, rejoin.counts) == ("done", {"restored": len(KEYS)})
    [rows] = world.storage.sites["west"].rows
    for key in KEYS:
        assert sum(epoch_of(revision.version) == failover.epoch for revision in await rows.history(key)) == 1
    assert set(asked) - {Vouch} == {Promote, Report, Repair}  # One that has just failed is not asked to vouch.
    assert Vouch in asked or mishap != "none"


@pytest.mark.parametrize("mishap", ["none", "refuses", "dies before", "dies after", "its answer is lost"])
def test_every_lost_write_is_reported_and_replayed_once_whatever_befalls_an_auditor(mishap):
    assert run_script(partial(lose_and_repair_every_key, mishap), Layout(auditors=2)).offences == []


async def finish_pages_after_later_moves(conflicting, world, clients, faults, operator):
    handle, write, held, woken = RecoveringAuditor.handle, means.Means.write, [], asyncio.Event()

    async def unheard(self, call):
        if not (isinstance(call, Work) and isinstance(call.task, Repair)):
            return await handle(self, call)
        self._site.tasks.spawn(repeat("keeping it at work", partial(handle, self, call), 1))
        raise Unreachable("it has gone silent")

    async def late(self, *arguments):
        if "auditor" in world.loop.current.name:
            held.append(arguments)
            await woken.wait()
        return await write(self, *arguments)

    RecoveringAuditor.handle, means.Means.write = unheard, late
    for name in world.named("west", "auditor"):
        world.kill(name)
        world.start(name)
    with faults.lagging("rows", 30):
        for key in KEYS:
            await clients.write(clients.new_put(key), "east")
        await asyncio.sleep(1)
        with faults.stopped("east"):
            await operator.order(Failover("west"))
            for key in KEYS if conflicting else ():
                await clients.write(clients.new_put(key), "west")
    await asyncio.sleep(5)
    assert (await operator.order(Rejoin("east"))).outcome == "done"
    for number, key in enumerate(KEYS, 1000):
        assert (await clients.write(Change(number, key, deleted=True), "west")).outcome == "acknowledged"
    for site in ("east", "west"):
        assert (await operator.order(Switch(site))).outcome == "done"
    assert held
    woken.set()
    await asyncio.sleep(5)
    assert {(await clients.read(key, site)).outcome for key in KEYS for site in ("east", "west")} == {"absent"}


@pytest.mark.parametrize("conflicting", [False, True])
def test_a_page_that_an_auditor_finishes_long_after_crosses_no_delete(conflicting):
    assert run_script(partial(finish_pages_after_later_moves, conflicting), Layout(auditors=2)).offences == []


async def rejoin_with_a_hung_content_store(world, clients, faults, operator):
    with faults.lagging("rows", 30):
        assert (await clients.write(clients.new_put(PAGES[0]), "east")).outcome == "acknowledged"
        await asyncio.sleep(1)
        with faults.stopped("east"):
            await operator.order(Failover("west"))
    with faults.hung(world.storage.sites["east"].servers["content"]):
        await clients.write(clients.new_put(PAGES[1]), "west")
        rejoin = asyncio.create_task(operator.order(Rejoin("east")))
        await asyncio.sleep(10)
        assert world.state().sites["east"].standing == "rejoining"
        assert [f.state for f in world.storage.sites["west"].findings() if f.key == PAGES[0]] == ["restored"]
    assert (await rejoin).counts == {"restored": 1}
    assert world.state().sites["east"].standing == "member"


def test_a_repair_does_not_wait_for_the_old_site_to_catch_up():
    assert run_script(rejoin_with_a_hung_content_store, Layout()).offences == []


def test_a_page_of_wide_rows_is_read_in_parts(monkeypatch):
    stranded = MemoryRows.stranded

    def one_page_at_most(rows, keys):
        assert sum(key in PAGES for key in keys) <= 1
        return stranded(rows, keys)

    monkeypatch.setattr(MemoryRows, "stranded", one_page_at_most)
    monkeypatch.setattr(passes, "_PAGE", 600)
    monkeypatch.setattr(means, "_RUN_BYTES", 1)
    assert run_script(partial(lose_and_repair_every_key, "none"), Layout(auditors=2)).offences == []


async def repair_as_the_other_controller_restarts(world, clients, faults, operator):
    await asyncio.sleep(2)
    world.kill("west-controller-0")
    world.loop.after(4, world.loop.outside, world.start, "west-controller-0")
    assert (await operator.order(Reconcile(give_up_on="west"))).outcome == "done"
    assert world.state().sites["west"].standing == "member"


def test_a_site_whose_controller_is_only_restarting_is_not_given_up_on():
    assert run_script(repair_as_the_other_controller_restarts, Layout()).offences == []


async def report_without_three_neighbours(world, clients, faults, operator):
    async def noting(node, message, timeout_s):
        if isinstance(message, Work) and isinstance(message.task, Report):
            if (number := int(node.rpartition("-")[2])) < 3:
                await asyncio.sleep(0.5 + 0.1 * number)
                raise Unreachable("it gets hardly any time to run")
            reporters[message.share.cell] = node
            await asyncio.sleep(2 * (message.share.cell < 3))
        return await call(node, message, timeout_s)

    await asyncio.sleep(3)
    call, world.network.call, reporters = world.network.call, noting, {}
    assert (await operator.order(Failover("west"))).complete
    world.network.call = call
    assert len({reporters[cell] for cell in range(3)}) == 3


def test_the_cells_of_auditors_that_are_passed_over_together_go_to_different_ones():
    assert run_script(report_without_three_neighbours, Layout(shards=6, auditors=6)).offences == []
