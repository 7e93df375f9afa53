"""A delete's intent is in the journal, and its outcome is not."""

import asyncio
from dataclasses import replace
from unittest import mock

from steps import FILE, PAGE, write

from siteswitch.guard.write.checks import Checks
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.sequences import Stage


async def begin_to_delete_a_lost_file(world, clients, *cast):
    await asyncio.sleep(2)
    await Stage(world, clients, *cast).strand(FILE)
    await write(clients, PAGE, "west", links=(FILE,))
    await asyncio.sleep(5)
    with mock.patch.object(Checks, "commit", lambda *_, **__: asyncio.sleep(60)):
        deleting = asyncio.create_task(clients.write(replace(clients.new_put(FILE), deleted=True), "west"))
        await asyncio.sleep(0.5)
        assert not deleting.done()
        assert (await clients.read(PAGE, "west")).outcome == "unavailable"
        world.kill("west-web-0")
    world.start("west-web-0")


def test_it_does_not_let_a_page_be_served_without_a_lost_file():
    assert run_script(begin_to_delete_a_lost_file, Layout()).offences == []
