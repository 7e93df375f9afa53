"""A repair replays a presumed write, does not get to end its finding, and comes back to it."""

import asyncio

import pytest
from steps import PAGE, write

from siteswitch.guard.errors import OutcomeUnknown
from siteswitch.protocol.journal import UNCONFIRMED
from siteswitch.protocol.keys import Condition, Write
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
