"""Rows of the old site count until the promotion, so nothing lists a loss before it."""

import asyncio
import contextlib

from steps import PAGE, lines, until, write

from siteswitch.protocol.operations import Failover
from siteswitch.recovery import worker
from siteswitch.replication.backlog import Backlog
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def deliver_a_later_row_just_before_the_promotion(world, clients, faults, operator):
    [rows], promote, look = world.storage.sites["west"].rows, worker.promote, Backlog._look_for_rows

    async def late(*work):
        await asyncio.sleep(4)
        await promote(*work)

    async def slow(self, intents):
        """The follower's look is under way as the epoch opens, so it has yet to give way to the promotion."""
        found, journal = await look(self, intents), self._site.journal
        await journal.changed.until(lambda: journal.state.writer == self._site.name, 30)
        return found

    worker.promote, Backlog._look_for_rows = late, slow  # The script has a process of its own.
    with faults.lagging("rows", 30), contextlib.ExitStack() as disaster:
        await write(clients, PAGE)
        await asyncio.sleep(10)
        world.events.tripwires["rows.commit"] = lambda: disaster.enter_context(faults.isolated("east"))
        known = len(world.storage.committed)
        writing = asyncio.create_task(clients.write(clients.new_put(PAGE), "east"))
        await until(lambda: len(world.storage.committed) > known)
        later = max(world.storage.committed)
        failover = asyncio.create_task(operator.order(Failover("west")))
        await asyncio.sleep(3.5)
        Backlog._look_for_rows = look
        await rows.copy_in([world.storage.committed[later].revision])  # It was on its way.
        assert lines(world, "west", await failover, PAGE) == []
        assert (await clients.read(PAGE, "west")).found.version == later
        assert (await writing).outcome == "unknown"


def test_a_write_is_not_reported_lost_if_a_later_one_arrives_just_before_the_promotion():
    assert run_script(deliver_a_later_row_just_before_the_promotion, Layout()).offences == []
