"""Auditors that divide their duties differently leave none to each other."""

import asyncio
from functools import partial
from unittest.mock import patch

import pytest
from steps import until, write

from siteswitch.auditor.auditor import Auditor
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def restart_one_with_other_turns(name, world, clients, faults, operator):
    """As another release does, whose list of duties is longer."""
    all_duties = Auditor._all_duties
    world.kill(name)
    with patch.object(Auditor, "_all_duties", lambda self: ((turn + 1, duty) for turn, duty in all_duties(self))):
        world.start(name)
        await until(lambda: name in world.services)
    await asyncio.sleep(3)
    newest = max([await write(clients, key) for key in (*FILES, *PAGES)])
    await asyncio.sleep(5)
    assert min(world.state().sites["west"].marks.values()) >= newest


@pytest.mark.parametrize("auditors", [2, 5])
def test_no_duty_is_left_undone_half_way_through_an_upgrade(auditors):
    script = partial(restart_one_with_other_turns, "west-auditor-1")
    assert run_script(script, Layout(auditors=auditors, shards=2), 0).offences == []
