"""An order that is sent more than once is carried out once."""

import asyncio
import itertools
from functools import partial

import pytest
from steps import refuse

from siteswitch.protocol.operations import Failover, Switch
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


def ask_in_turn(operator, first, then):
    names = itertools.chain([first], itertools.repeat(then))
    operator._choose_controller = lambda _: next(names)


async def give_one_order_to_two_controllers(world, clients, faults, operator):
    """The first is slow to check. The second cannot reach the blob store, so its own check would refuse."""
    first, second = (world.services[name]._site.stores.bodies["blobs"] for name in world.named("west", "controller"))
    beacons = first.beacon, second.beacon
    first.beacon, second.beacon = partial(slowly, first.beacon), refuse
    ask_in_turn(operator, "west-controller-0", "west-controller-1")
    failover = await operator.order(Failover("west"))
    first.beacon, second.beacon = beacons
    del operator._choose_controller
    assert (failover.outcome, failover.controller) == ("done", "west-controller-0")


async def slowly(call, *arguments):
    await asyncio.sleep(1)
    return await call(*arguments)


def test_an_order_that_reaches_two_controllers_is_run_by_one():
    assert run_script(give_one_order_to_two_controllers, Layout(controllers=2, round_trip_seconds=0.01)).offences == []


async def resend_past_a_frozen_controller(second, world, clients, faults, operator):
    """The second controller can reach neither the first nor its database."""
    first = world.process("west-controller-0")
    [casebook] = world.storage.sites["west"].servers["casebook"]
    world.loop.pause(first)
    ask_in_turn(operator, first.name, second)
    casebook.down += 1
    with faults.cut([("east", "west")]):
        failover = await operator.order(Failover("west"))
    casebook.down -= 1
    world.loop.resume(first)
    del operator._choose_controller
    await asyncio.sleep(5)
    assert failover.outcome == "unknown"


@pytest.mark.parametrize("second", ["east-controller-0", "west-controller-1"])
def test_a_resent_order_is_not_refused_by_a_controller_that_cannot_know_of_its_first_copy(second):
    assert run_script(partial(resend_past_a_frozen_controller, second), Layout(controllers=2)).offences == []


async def order_once_with_the_other_site_stopped(world, clients, faults, operator):
    ask_in_turn(operator, "east-controller-0", "east-controller-0")
    with faults.stopped("west"):
        await asyncio.sleep(3)
        assert (await operator.order(Switch("west"))).outcome == "refused"
    del operator._choose_controller
    history = await world.ask("east-controller-0", world.services["east-controller-0"].history(10), 5)
    assert [operation.outcome for operation in history] == ["refused"]


def test_the_only_copy_of_an_order_is_still_refused_and_recorded():
    assert run_script(order_once_with_the_other_site_stopped, Layout()).offences == []
