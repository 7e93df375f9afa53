"""A repair comes back to a write that it may have replayed, whose request is confirmed to nobody."""

import asyncio

import pytest
from steps import PAGE, write

from siteswitch.guard.errors import OutcomeUnknown
from siteswitch.protocol.journal import UNCONFIRMED, Intent
from siteswitch.protocol.keys import Condition, Write
from siteswitch.protocol.operations import Failover, Rejoin
from siteswitch.recovery.repair.means import Means, repair_writer
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

CONTROLLER = "east-controller-0"


async def replay_twice(world, clients, faults, operator):
    version = await write(clients, PAGE)
    await asyncio.sleep(1)
    site, revision = world.services[CONTROLLER]._site, world.storage.committed[version].revision
    replay = Write(revision, Condition(below=version + 1), b"sixteen bytes ok", UNCONFIRMED)

    async def repair():
        with repair_writer(site) as writer:
            means = Means(site, writer, None)
            body = await means.body_of(revision)
            first, second = [await means.write(replay, body) for _ in range(2)]
            assert second and second.version == first.version
            with pytest.raises(OutcomeUnknown):  # Its client is still told nothing.
                await writer.write(Write(revision, request=replay.request), body)

    await world.ask(CONTROLLER, repair(), 20)


def test_a_repair_learns_that_a_presumed_write_has_been_replayed_already():
    assert run_script(replay_twice, Layout()).offences == []


async def write_over_a_presumed_replay(world, clients, faults, operator):
    """The replay was open when its database went backwards. The auditors note its request, though it has no row."""
    with faults.lagging("rows", 20):
        lost = await write(clients, PAGE, idempotent=True)
        with faults.stopped("east"):
            await operator.order(Failover("west", no_repair=True))
    later = await write(clients, PAGE, "west")
    replay = Intent(PAGE, later - 1, request=world.storage.committed[lost].request, origin=UNCONFIRMED)
    await (west := world.storage.sites["west"]).shard(PAGE).apply([replay])
    await asyncio.sleep(3)
    await operator.order(Rejoin("east"))
    assert [line.state for line in west.findings() if line.version == lost] == ["conflict"]


def test_a_presumed_replay_that_left_no_row_is_not_taken_for_done():
    assert run_script(write_over_a_presumed_replay, Layout()).offences == []
