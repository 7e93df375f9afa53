"""Auditors that divide their duties differently leave none to each other."""

import asyncio
from dataclasses import replace
from functools import partial
from unittest.mock import patch

import pytest
from steps import FILE, until, write

from siteswitch.auditor import declining
from siteswitch.auditor.auditor import Auditor
from siteswitch.site import introspection
from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.layout import MIXED, Layout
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


async def problems(world):
    found, _ = await world.ask("east-controller-0", world.services["east-controller-0"]._survey.check(), 60)
    return " ".join(f"{one.where}: {one.problem}" for one in found)


async def west_s_status(world):
    return (await world.ask("east-controller-0", world.services["east-controller-0"].status(), 10)).sites["west"]


async def fail_one_auditors_copies(world, clients, faults, operator):
    await asyncio.sleep(2)
    [sick] = (
        name
        for name in world.named("west", "auditor")
        if any("copying of blobs" in duty.name for duty in world.services[name]._mine())
    )

    async def refuse_blobs(label):
        if world.loop.current.name in failing and label.endswith(".put"):
            raise StoreError("its machine is sick")

    failing, world.storage.weather.hold = world.named("west", "auditor"), refuse_blobs
    version, west = await write(clients), world.storage.sites["west"]
    await asyncio.sleep(10)
    assert f"{sick}: The copying of blobs has made no progress" in await problems(world)
    assert not (standby := await west_s_status(world)).ready and "has made no progress" in standby.problems[0]
    failing = [sick]
    await asyncio.sleep(10)
    assert (await west_s_status(world)).ready
    assert (FILE, version) in west.bodies["blobs"].objects
    world.storage.weather.hold = None


def test_a_neighbour_takes_a_stuck_lane_and_check_and_status_name_it():
    assert run_script(fail_one_auditors_copies, Layout(auditors=2), 0).offences == []


async def fill_one_auditors_disk(world, clients, faults, operator):
    def trial():
        return "No space left on device" * (world.loop.current.name == "west-auditor-0")

    with (
        patch.object(declining, "why_no_temporary_file", trial),
        patch.object(introspection, "why_no_temporary_file", trial),
    ):
        await asyncio.sleep(8)
        assert not world.services["west-auditor-0"]._running
        assert (await clients.write(replace(clients.new_put(FILE), padding=MIXED), "east")).forwarded
        assert "no temporary file can be written" in await problems(world)
    await asyncio.sleep(8)
    assert world.services["west-auditor-0"]._running


def test_an_auditor_that_can_write_no_temporary_file_leaves_its_work_to_the_next_and_fails_check():
    assert run_script(fill_one_auditors_disk, Layout(auditors=2, carry_bytes=MIXED), 0).offences == []
