"""A switch whose new site takes no files has them taken again within a minute, as the clients see it."""

import asyncio
from contextlib import ExitStack
from functools import partial

import pytest
from steps import FILE, until

from siteswitch.config import Hook
from siteswitch.controller import hooks
from siteswitch.operations import lost_target, way_back
from siteswitch.operations import switch as switching
from siteswitch.protocol.messages.controllers import Start
from siteswitch.protocol.messages.moves import Inherit
from siteswitch.protocol.moves import way_back_of
from siteswitch.protocol.operations import Switch
from siteswitch.runtime.tasks import Tasks
from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


def hook(world, when, seconds):
    """Returns the log of the events that it has finished with."""
    log = []

    async def execute(command, event, *_):
        await asyncio.sleep(command[1])
        command[2].append(event)
        return True, ""

    hooks._execute = execute  # The script has a process of its own.
    world.config.hooks[when] = Hook([when], ["switch"], ["true", seconds, log], timeout_s=600)
    return log


async def switch_to_a_full_bucket(world, clients, faults, operator, once_open=lambda: None):
    """Returns the switch's record at east. A client uploads a file each second, from when west opens."""

    async def upload():
        while True:
            uploads.spawn(clients.write(clients.new_put(FILE), operator.writer))
            await asyncio.sleep(1)

    async def put(*arguments, **options):
        if operator.writer == "west":
            raise StoreError("the bucket is full")
        return await usual(*arguments, **options)

    await asyncio.sleep(5)
    bucket, uploads = world.storage.sites["west"].bodies["blobs"], Tasks()
    usual, bucket.put = bucket.put, put
    with faults._in_force("a bucket is full", "west"):
        order = asyncio.create_task(operator.order(Switch("west"), 75))
        while operator.writer == "east":
            await asyncio.sleep(0.01)
        uploading = asyncio.create_task(upload())
        once_open()
        await order
        while operator.writer == "west" and world.loop.now < 75:
            await asyncio.sleep(0.1)
        await asyncio.sleep(3)
        uploading.cancel()
    bucket.put = usual
    world.config.hooks.clear()
    return await world.storage.sites["east"].casebook.operation("op1")


def offences(script):
    return [
        (promise, why.partition(": ")[2].partition(" for ")[0])
        for promise, why in run_script(script, Layout()).offences
    ]


async def release_slowly(world, clients, faults, operator):
    hook(world, "pause", 0)
    released = hook(world, "resume", 70)
    switch = await switch_to_a_full_bucket(world, clients, faults, operator)
    assert (switch.outcome, switch.writer, len(released)) == ("aborted", "east", 1), switch.reason
    assert switch.write_pause_seconds == pytest.approx(70, abs=2)  # Whatever the hook held waited for it.


def test_slow_resume_hooks_do_not_hold_up_the_way_back():
    assert offences(release_slowly) == []


async def lose_the_controller(after_s, how, world, clients, faults, operator):
    def lose():
        name = "west-controller-0"
        strike = partial(world.kill, name) if how == "killed" else partial(world.loop.pause, world.process(name))
        asyncio.get_running_loop().call_later(after_s, strike)

    after = hook(world, "after", 0)
    switch = await switch_to_a_full_bucket(world, clients, faults, operator, lose)
    world.start("west-controller-0") if how == "killed" else world.loop.resume(world.process("west-controller-0"))
    await asyncio.sleep(10)
    return switch, after


async def go_back_without_it(after_s, how, world, clients, faults, operator):
    switch, after = await lose_the_controller(after_s, how, world, clients, faults, operator)
    assert (switch.outcome, switch.writer, operator.writer) == ("aborted", "east", "east"), switch.reason
    assert "west took over" in switch.reason
    assert [b'"writer":"east"' in event for event in after] == [True]
    assert (await world.storage.sites["west"].casebook.operation("op1")).outcome == "aborted"


@pytest.mark.parametrize("how", ["killed", "frozen"])
@pytest.mark.parametrize("after_s", [0, 5, 10.5])
def test_the_old_site_goes_back_if_the_switch_s_controller_is_lost(after_s, how):
    assert offences(partial(go_back_without_it, after_s, how)) == []


async def lose_the_old_controller(moment, away_s, world, clients, faults, operator):
    async def watching(node, message, timeout_s):
        if isinstance(message, moment) and message.order.to == "east":
            world.network.call = call
            world.loop.call_soon(struck.set)
            await asyncio.sleep(0.001)
        return await call(node, message, timeout_s)

    async def strike():
        await struck.wait()
        world.kill("east-controller-0")
        await asyncio.sleep(away_s)
        world.start("east-controller-0")

    call, world.network.call, struck = world.network.call, watching, asyncio.Event()
    striking = asyncio.create_task(strike())
    await switch_to_a_full_bucket(world, clients, faults, operator)
    await striking
    await asyncio.sleep(10)


async def go_back_once_it_has_restarted(moment, world, clients, faults, operator):
    await lose_the_old_controller(moment, 8, world, clients, faults, operator)
    assert (operator.commands[0].operation.outcome, world.state().operation) == ("aborted", way_back_of("op1"))


@pytest.mark.parametrize("moment", [Start, Inherit])
def test_the_way_back_outlasts_a_restart_of_the_old_site_s_controller(moment):
    assert offences(partial(go_back_once_it_has_restarted, moment)) == []


async def stay_since_nobody_can_check_the_old_site(world, clients, faults, operator):
    await lose_the_old_controller(Inherit, 80, world, clients, faults, operator)
    assert (operator.commands[0].operation.outcome, world.state().operation) == ("needs_attention", "op1")


def test_a_way_back_does_not_start_after_its_switch_has_ended():
    assert offences(stay_since_nobody_can_check_the_old_site) == []


async def go_back_late(world, clients, faults, operator):
    await lose_the_old_controller(Start, 30, world, clients, faults, operator)
    assert (operator.commands[0].operation.outcome, operator.writer) == ("needs_attention", "east")
    assert "switches back by itself" in operator.commands[0].operation.reason


def test_a_switch_goes_back_when_a_controller_of_the_old_site_returns_late():
    assert offences(go_back_late) == []


async def lose_the_guards_with_the_controller(world, clients, faults, operator):
    await asyncio.sleep(5)
    order = asyncio.create_task(operator.order(Switch("west"), 100))
    await until(lambda: operator.writer == "west")
    world.kill("west-controller-0")
    world.kill("west-web-0")
    await asyncio.sleep(20)
    world.start("west-controller-0")
    switch = await order
    world.start("west-web-0")
    assert (switch.outcome, switch.writer) == ("aborted", "east"), switch.reason


def test_a_switch_goes_back_when_a_controller_returns_to_a_new_site_with_no_guards():
    assert offences(lose_the_guards_with_the_controller) == []


async def stay(how, world, clients, faults, operator):
    """West's controller is lost just as west opens, and west is well."""
    await asyncio.sleep(5)
    order = asyncio.create_task(operator.order(Switch("west"), 100))
    while operator.writer == "east":
        await asyncio.sleep(0.01)
    with ExitStack() as trouble:
        world.kill("west-controller-0")
        if how == "the sites are cut off":
            await asyncio.sleep(1)
            trouble.enter_context(faults.cut([("east", "west"), ("west", "east")]))
        elif how == "its auditor is lost too":
            world.kill("west-auditor-0")
            trouble.callback(world.start, "west-auditor-0")
        await asyncio.sleep(40)
    world.start("west-controller-0")
    switch = await order
    await until(lambda: operator.writer == "west")
    assert (switch.outcome, switch.writer, world.state().operation) == ("done", "west", "op1"), switch.reason


@pytest.mark.parametrize("how", ["nothing else", "the sites are cut off", "its auditor is lost too"])
def test_a_lost_controller_is_no_reason_to_go_back(how):
    assert offences(partial(stay, how)) == []


async def await_every_hook(world, clients, faults, operator):
    hook(world, "resume", 70)
    await switch_to_a_full_bucket(world, clients, faults, operator)


@pytest.mark.parametrize(
    ("safeguard", "without", "script"),
    [
        ((switching, "release_s"), lambda _: None, await_every_hook),
        ((lost_target, "try_writes"), lambda *_: asyncio.sleep(0, ""), partial(lose_the_controller, 0, "killed")),
        ((way_back, "_RESTART_S"), 3, partial(lose_the_old_controller, Start, 8)),
    ],
    ids=["hooks beside the trial", "the old site's trial", "waiting for a restart"],
)
def test_the_clients_show_a_longer_outage_without_each_safeguard(monkeypatch, safeguard, without, script):
    monkeypatch.setattr(*safeguard, without)
    monkeypatch.setattr(way_back, "_RETURNS", 0)  # It would stand in for the wait for a restart.
    assert ("planned_switch", "no put of a media was taken") in offences(script)
