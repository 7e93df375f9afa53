"""Each piece of evidence is taken from each operation that needs it. `protocol/needs.py` has the table."""

import asyncio
from functools import partial

import pytest
from steps import until
from test_armed import CARRIED, staged
from test_jobs import Jobs

from siteswitch.controller import roll
from siteswitch.operations import upgrade
from siteswitch.protocol.levels import LEVEL
from siteswitch.protocol.operations import Arm, Failover, Rehearse, Switch, Upgrade
from siteswitch.protocol.ways_in import WaysIn
from siteswitch.site import introspection
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

SHOP = frozenset({"shop"})
REASONS = {
    "a gateway": "No SQL gateway is running",
    "a job": "none would take over at west",
    "a login": "The role shop uses east's gateway",
    "the writer's controller": "It is not known which guards, jobs and roles east has",
    "every guard": "No guard",
}


def health(world, site):
    return world.services[f"{site}-web-0"].health


async def set_up(world):
    jobs = Jobs(world, stopping_s=0)
    for site in ("east", "west"):
        health(world, site).fronts.add("SQL gateway")
        health(world, site).logins.append(lambda: WaysIn(in_use=SHOP, proven=SHOP))
    await jobs.run_at("east")
    return jobs


def take(world, jobs, piece):
    """No controller has had time to hear of it."""
    if piece == "a gateway":
        health(world, "west").fronts.clear()
    elif piece == "a job":
        world.loop.after(0, world.process("west-web-0"), jobs.runners["west"]._tasks.cancel)
    elif piece == "a login":
        health(world, "west").logins.clear()
    else:
        world.kill("west-web-0" if piece == "every guard" else "east-controller-0")


async def restore(world):
    for name in ("east-web-0", "west-web-0", "east-controller-0"):
        if name in world.services:
            world.kill(name)
        world.start(name)
    await asyncio.sleep(12)


async def order_without(piece, world, clients, faults, operator):
    operator._choose_controller = lambda _: "west-controller-0"
    take(world, await set_up(world), piece)
    for order in (Switch("west"), Rehearse("west"), Arm("west")):
        refused = await operator.order(order)
        assert (refused.outcome, REASONS[piece] in refused.reason) == ("refused", True), refused.reason
    await asyncio.sleep(10)
    failover = await operator.order(Failover("west", dry_run=True))
    assert failover.outcome == "done"
    assert (REASONS[piece] in failover.reason) == (piece in ("a gateway", "a job", "every guard")), failover.reason
    if piece != "every guard":
        assert (await operator.order(Arm("west", accept_untried=True))).outcome == "done"
        assert (await operator.order(Switch("west", accept_untried=True))).outcome == "done"
    del operator._choose_controller
    await restore(world)


@pytest.mark.parametrize("piece", REASONS)
def test_missing_evidence_refuses_a_switch_and_an_arming_and_only_warns_a_failover(piece):
    assert run_script(partial(order_without, piece), Layout(web_processes=1)).offences == []


async def log_in_at_the_last_moment(world, clients, faults, operator):
    await asyncio.sleep(3)
    health(world, "east").logins.append(lambda: WaysIn(in_use=SHOP))
    assert REASONS["a login"] in (await operator.order(Switch("west"))).reason
    health(world, "east").logins.clear()


def test_a_switch_knows_of_a_role_that_has_only_just_logged_in():
    assert run_script(log_in_at_the_last_moment, Layout()).offences == []


async def fire_without(scene, piece):
    jobs = await set_up(scene.world)
    await scene.arm()
    take(scene.world, jobs, piece)
    with scene.faults.isolated("east"):
        fired = await scene.fired()
    if piece in ("a login", "the writer's controller"):
        assert fired.outcome == "done"
    else:
        assert (fired.outcome, REASONS[piece] in fired.reason) == ("refused", True), fired.reason
    await restore(scene.world)


@pytest.mark.parametrize("piece", REASONS)
def test_an_armed_failover_needs_what_was_recorded_and_nothing_of_the_lost_site(piece):
    layout = Layout(carry_bytes=CARRIED.carry_bytes, web_processes=1)
    assert run_script(partial(staged, fire_without, (piece,)), layout).offences == []


async def look_at_the_arming(scene):
    jobs = await set_up(scene.world)
    await scene.arm()
    assert (await scene.status()).armed.obstacle == ""
    take(scene.world, jobs, "a gateway")
    await asyncio.sleep(3)
    for controller in ("east-controller-0", "west-controller-0"):
        assert REASONS["a gateway"] in (await scene.status(controller)).armed.obstacle
    await restore(scene.world)


def test_status_says_why_an_arming_cannot_fire():
    assert run_script(partial(staged, look_at_the_arming, ()), CARRIED).offences == []


async def finish_beside_an_old_guard(how, world, clients, faults, operator):
    """Every other process has the next release."""
    upgrade.LEVEL = introspection.LEVEL = roll.LEVEL = LEVEL + 1
    old = health(world, "east")
    describe = old._describe

    async def describe_as_old(controllers):
        process = await describe(controllers)
        process.level = LEVEL
        return process

    old._describe = describe_as_old
    await asyncio.sleep(8)
    if how == "its controller restarts":
        world.kill("east-controller-0")
        world.start("east-controller-0")
        await until(lambda: "east-controller-0" in world.services)
    else:
        world.loop.pause(world.process("east-web-0"))
        await asyncio.sleep(8)
    refused = await operator.order(Upgrade(dry_run=True))
    assert (refused.outcome, "a release before" in refused.reason) == ("refused", True), refused.reason
    world.loop.resume(world.process("east-web-0"))


@pytest.mark.parametrize("how", ["its controller restarts", "it is frozen"])
def test_an_upgrade_is_not_finished_beside_an_old_guard_that_nobody_has_just_heard(how):
    assert run_script(partial(finish_beside_an_old_guard, how), Layout()).offences == []
