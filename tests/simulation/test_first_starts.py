"""Nodes with empty disks come up in any order, and none waits for ever."""

import asyncio

from steps import write

from siteswitch_lab.simulation import run
from siteswitch_lab.simulation.layout import Layout


async def start_the_auditors_late(world, clients, faults, operator):
    await asyncio.sleep(3)
    await clients.write(clients.new_put(("page", "Early")), "east")
    for name in world.named(role="auditor"):
        world.start(name)
    await asyncio.sleep(10)
    await write(clients)


def test_a_new_deployment_takes_writes_though_one_was_tried_before_its_auditors_started(monkeypatch):
    def leave_empty(world):
        for site in world.storage.sites.values():
            for rows in site.rows:
                run.at_once(rows.install(world.config.slices))
        for name in world.named(role="auditor"):
            world.start(name)
            world.kill(name)
            world.kill(name)  # The run starts each node once.

    monkeypatch.setattr(run, "_install", leave_empty)
    assert run.run_script(start_the_auditors_late, Layout(shards=2)).offences == []
