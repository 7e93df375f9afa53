"""A switch's drain applies all that the auditors would have, since it does not wait for them."""

import asyncio

import pytest
from steps import PAGE, holds, refuse, write

from siteswitch.protocol.journal import Intent
from siteswitch.protocol.operations import Switch
from siteswitch.recovery.rejoin.standing import uphold
from siteswitch.replication import follower
from siteswitch_lab.simulation.layout import Layout


async def switch_past_an_upheld_delete(world, clients, faults, operator):
    """As a rejoin upholds it, for a standby whose database has since lost what the rejoin gave it directly."""
    deleted = await write(clients, PAGE) + 1
    await asyncio.sleep(3)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(follower.LaneApplier, "_apply_tombstones", refuse)
        site = world.services["east-controller-0"]._site
        await world.ask("east-controller-0", uphold(site, [Intent(PAGE, deleted, deleted=True)]), 5)
        assert (await operator.order(Switch("west"))).writer == "west"
        return world.storage.sites["west"].shard(PAGE).head(PAGE).deleted


def test_a_switch_brings_the_deletes_that_a_rejoin_has_upheld():
    assert holds(switch_past_an_upheld_delete, Layout())
