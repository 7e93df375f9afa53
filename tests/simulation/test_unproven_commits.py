"""A write that only a recovery decided, and that then cannot be had, is `maybe_lost`. It may not have committed."""

import asyncio
import contextlib
from functools import partial

import pytest
from steps import FILE, until
from test_carried import offences

from siteswitch.protocol.operations import Failover
from siteswitch.recovery import promote
from siteswitch_lab.simulation.application import transact


def forget_the_keys(world):
    """As if the writer had made its key alone, after a restore."""
    world.storage.sites["west"].rows[0].tables.sealing_keys.clear()


def findings(world):
    return {line.finding for line in world.storage.sites["west"].findings()}


async def lose_a_placed_transaction(commits, scene):
    world, faults = scene.world, scene.faults

    def cut_the_power():
        later.enter_context(faults.stopped("east"))
        forget_the_keys(world)

    faults.loses_data = True
    with contextlib.ExitStack() as later:
        if commits:
            scene.stall()
            world.kill("west-auditor-0")
            await transact(world, "east-web-0", ["row-0", "row-1"])
            await asyncio.sleep(0.3)
            cut_the_power()
            world.start("west-auditor-0")
        else:
            world.events.tripwires["rows.may_commit"] = cut_the_power
            await transact(world, "east-web-0", ["row-0", "row-1"])
        assert (await scene.operator.order(Failover("west"))).outcome == "needs_attention"
        assert findings(world) == {"lost" if commits else "maybe_lost"}


@pytest.mark.parametrize("commits", [False, True])
def test_a_transaction_whose_values_cannot_be_read_is_lost_only_if_it_is_known_to_have_committed(commits):
    assert offences(partial(lose_a_placed_transaction, commits)) == []


async def lose_an_early_put(scene):
    held = scene.hold_next_put(60)
    scene.put(FILE)
    await until(lambda: held)
    await asyncio.sleep(0.5)
    rule_on_early = promote.rule_on_early

    async def rule_and_forget(*arguments):
        rulings = await rule_on_early(*arguments)
        forget_the_keys(scene.world)
        return rulings

    promote.rule_on_early, scene.faults.loses_data = rule_and_forget, True
    async with scene.failed_over():
        assert (findings(scene.world), await scene.shown()) == ({"maybe_lost"}, "unavailable")


def test_an_early_put_whose_parcel_goes_after_its_ruling_is_maybe_lost():
    assert offences(lose_an_early_put) == []
