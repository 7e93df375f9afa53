"""The followers, the drain and the promotion apply the journal in one way."""

import asyncio
from functools import partial
from unittest import mock

import pytest
from steps import PAGE, holds, write

from siteswitch.protocol.operations import Switch
from siteswitch.stores.sharded import Stores
from siteswitch_lab.simulation.layout import Layout


async def restart_the_auditor_without_a_store(switches, world, clients, faults, operator):
    """As in a rolling restart that adds that store."""

    def without_content(self, stores, *arguments, **options):
        del stores.bodies["content"]
        usual(self, stores, *arguments, **options)

    def restart():
        world.kill("west-auditor-0")
        world.start("west-auditor-0")

    usual = Stores.__init__
    await asyncio.sleep(3)
    with mock.patch.object(Stores, "__init__", without_content):
        restart()
        await asyncio.sleep(3)
    with faults.lagging("content", 1000):
        version = await write(clients, PAGE)
        await asyncio.sleep(8)
        if switches:
            with mock.patch("siteswitch.operations.trial.before_switch", return_value=""):
                await operator.order(Switch("west", drain_timeout_s=10))
        state = world.state()
    restart()
    return state.sites["west"].marks["content"] < version and state.writer == "east"


@pytest.mark.parametrize("switches", [False, True])
def test_an_auditor_vouches_for_no_store_that_it_lacks(switches):
    assert holds(partial(restart_the_auditor_without_a_store, switches), Layout())
