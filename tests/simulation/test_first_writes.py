"""A move has ended only when its new site has taken a write of each kind."""

import asyncio
from contextlib import ExitStack, contextmanager
from functools import partial
from unittest.mock import patch

import pytest
from steps import lines, refuse, until, write

from siteswitch.protocol.messages.moves import Inherit, Yield
from siteswitch.protocol.messages.readiness import Probe
from siteswitch.protocol.operations import Failover, Switch
from siteswitch.scribe import handoff
from siteswitch_lab.simulation.clients import PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.servers import Remote


@contextmanager
def once_open(world, fault):
    """The fault begins after the switch's own trial and its drain."""
    call = world.network.call

    async def watching(node, message, timeout_s):
        if isinstance(message, Probe) and message.depth == "write":
            world.network.call = call
            faults.enter_context(fault)
        return await call(node, message, timeout_s)

    with ExitStack() as faults:
        world.network.call = watching
        yield


@contextmanager
def frozen(world, name):
    world.loop.pause(world.process(name))
    yield
    world.loop.resume(world.process(name))


async def lose_the_bucket(world, clients, faults, operator):
    await asyncio.sleep(5)
    with once_open(world, faults.hung(world.storage.sites["west"].servers["blobs"])):
        switch = asyncio.create_task(operator.order(Switch("west")))
        await asyncio.sleep(4)
        written = await clients.write(clients.new_put(PAGES[0]), "west")
        assert written.outcome == "acknowledged"
        ended = await switch
    assert (ended.outcome, ended.writer) == ("aborted", "east"), ended.reason
    assert "west blobs" in ended.reason
    assert 10 < ended.write_pause_seconds < 60
    assert (await clients.read(PAGES[0], "east")).found.version == written.version


async def lose_a_database(world, clients, faults, operator):
    await asyncio.sleep(5)
    with once_open(world, faults.hung(world.storage.sites["west"].servers["rows"][1:])):
        ended = await operator.order(Switch("west"), 70)
        assert (ended.outcome, ended.writer) == ("needs_attention", "west"), ended.reason
        assert "west rows 1" in ended.reason and "failover --to east" in ended.reason
        assert ended.seconds < 60
        assert (await operator.order(Failover("east"))).writer == "east"
        assert world.storage.sites["east"].findings() == []


async def fill_the_databases_disk(world, clients, faults, operator):
    await asyncio.sleep(5)
    with once_open(world, patch.object(world.storage.sites["west"].rows[1], "try_write", refuse)):
        ended = await operator.order(Switch("west"), 70)
    assert (ended.outcome, ended.writer) == ("aborted", "east"), ended.reason
    assert "west rows 1" in ended.reason


async def switch_to_a_dead_store(world, clients, faults, operator):
    call, yields = world.network.call, []

    async def watching(node, message, timeout_s):
        yields.extend([message] if isinstance(message, Yield) else [])
        return await call(node, message, timeout_s)

    await asyncio.sleep(5)
    world.network.call = watching
    with faults.hung(world.storage.sites["west"].servers["content"]):
        ended = await operator.order(Switch("west"))
        assert (ended.outcome, yields) == ("refused", []), ended.reason
        assert "west content" in ended.reason
        ended = await operator.order(Failover("west"), 300)
        assert (ended.outcome, ended.writer) == ("needs_attention", "west"), ended.reason


@pytest.mark.parametrize("script", [lose_the_bucket, lose_a_database, fill_the_databases_disk, switch_to_a_dead_store])
def test_no_move_ends_well_on_a_site_that_cannot_write(script):
    assert run_script(script, Layout(shards=2)).offences == []


async def use_up_the_pause_on_trials(max_pause_s, world, clients, faults, operator):
    await asyncio.sleep(5)
    with once_open(world, patch.object(world.storage.sites["west"].rows[0], "try_write", refuse)):
        ended = await operator.order(Switch("west", max_pause_s), 70)
    assert "west took over, but cannot take every kind of write" in ended.reason
    assert (ended.outcome, ended.writer) == ("aborted", "east") and ended.write_pause_seconds < 10


@pytest.mark.parametrize("max_pause_s", [1, 4])
def test_a_switch_goes_back_though_its_trials_have_used_up_its_pause(max_pause_s):
    assert run_script(partial(use_up_the_pause_on_trials, max_pause_s), Layout()).offences == []


async def write_a_minute_after_a_database_was_lost(world, clients, faults, operator):
    await asyncio.sleep(5)
    with once_open(world, faults.hung(world.storage.sites["west"].servers["rows"])):
        ended, _ = await asyncio.gather(operator.order(Switch("west"), 70), asyncio.sleep(65))
        assert (ended.outcome, ended.writer, world.state().writer) == ("needs_attention", "west", "west")
        assert "failover --to east" in ended.reason
        assert (await clients.write(clients.new_put(PAGES[0]), "west")).outcome != "acknowledged"
        assert (await operator.order(Failover("east"))).complete
        assert (await clients.write(clients.new_put(PAGES[0]), "east")).outcome == "acknowledged"


def test_writes_wait_for_the_operator_when_a_switch_s_new_site_loses_its_database():
    """A silent database may hold an acknowledged write, so only a failover may go back without it."""
    assert run_script(write_a_minute_after_a_database_was_lost, Layout()).offences == []


async def lose_a_database_after_one_write(go_back, world, clients, faults, operator):
    await asyncio.sleep(5)
    call, opened, lost = world.network.call, asyncio.Event(), []

    async def hold_the_trial(node, message, timeout_s):
        if isinstance(message, Probe) and message.depth == "write":
            opened.set()
            await until(lambda: lost)
        return await call(node, message, timeout_s)

    world.network.call = hold_the_trial
    switch = asyncio.create_task(operator.order(Switch("west"), 70))
    await opened.wait()
    with faults.lagging("rows", 600):
        version = await write(clients, PAGES[0], "west", links=())
    with faults.hung(world.storage.sites["west"].servers["rows"]):
        lost.append(version)
        ended = await switch
        assert (ended.outcome, ended.writer) == ("needs_attention", "west"), ended.reason
        if go_back:
            assert lines(world, "east", await operator.order(Failover("east")), PAGES[0]) == [("lost", version)]
            return
    await asyncio.sleep(10)
    assert (await clients.read(PAGES[0], "west")).found.version == version


@pytest.mark.parametrize("go_back", [False, True], ids=["waiting keeps it", "going back loses it"])
def test_a_switch_does_not_go_back_without_a_write_that_only_its_new_site_has(go_back):
    assert run_script(partial(lose_a_database_after_one_write, go_back), Layout()).offences == []


async def freeze_the_auditor(world, clients, faults, operator):
    await asyncio.sleep(5)
    with once_open(world, frozen(world, "west-auditor-0")):
        ended = await operator.order(Switch("west"))
    assert (ended.outcome, ended.writer) == ("done", "west"), ended.reason


def test_a_frozen_auditor_is_no_reason_to_go_back():
    assert run_script(freeze_the_auditor, Layout()).offences == []


async def lose_the_controller_on_the_way_back(world, clients, faults, operator):
    await asyncio.sleep(5)
    with once_open(world, faults.hung(world.storage.sites["west"].servers["blobs"])):
        switch = asyncio.create_task(operator.order(Switch("west"), 70))
        while operator.writer == "east":
            await asyncio.sleep(0.01)
        while operator.writer == "west":
            await asyncio.sleep(0.01)
        world.kill("west-controller-0")
        world.start("west-controller-0")
        ended = await switch
    assert (ended.outcome, ended.writer) == ("aborted", "east"), ended.reason


def test_a_switch_that_went_back_is_aborted_whichever_controller_ends_it():
    assert run_script(lose_the_controller_on_the_way_back, Layout()).offences == []


async def fail_the_trial_after_a_long_fence(stall_s, world, clients, faults, operator):
    """The last step under the fence is slow at west, whose database then refuses the trial writes."""

    async def slowly(site, _):
        if site.name == "west" and not fenced_at:
            fenced_at.append(world.loop.now)
            await asyncio.sleep(stall_s)

    async def noting(node, message, timeout_s):
        if isinstance(message, Inherit) and message.order.to == "east" and not latest:
            latest.append(world.loop.now + message.order.drain_timeout_s + message.order.max_pause_s)
        return await call(node, message, timeout_s)

    await asyncio.sleep(5)
    west, call, fenced_at, latest = world.storage.sites["west"], world.network.call, [], []
    world.network.call, handoff.take_final_numbers = noting, slowly  # The script has its own process.
    with once_open(world, patch.object(west.rows[0], "try_write", refuse)):
        ended = await operator.order(Switch("west"), 200)
    world.network.call = call  # With no trial, `once_open` would still be waiting for one.
    assert (ended.outcome, ended.writer) == ("aborted", "east")
    assert max([world.loop.now, *latest]) - fenced_at[0] < 60
    assert bool(ended.trial_failure) == bool(latest) == (stall_s < 45)


@pytest.mark.parametrize("stall_s", [44, 56])
def test_a_fence_leaves_the_trial_and_the_way_back_their_share_of_the_minute(stall_s):
    assert run_script(partial(fail_the_trial_after_a_long_fence, stall_s), Layout()).offences == []


async def switch_to_a_slow_bucket(world, clients, faults, operator):
    [bucket], usual = world.storage.sites["west"].servers["blobs"], Remote._call

    async def call(remote, label, *arguments):
        await asyncio.sleep(1.5 * (remote._server is bucket and label == "blobs.put"))
        return await usual(remote, label, *arguments)

    await asyncio.sleep(5)
    with patch.object(Remote, "_call", call):
        ended = await operator.order(Switch("west"))
    assert ended.outcome == "done", ended.reason


def test_a_trial_write_does_not_fail_because_the_watermark_passes_it_while_its_body_is_stored():
    assert run_script(switch_to_a_slow_bucket, Layout()).offences == []
