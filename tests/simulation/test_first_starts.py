"""Nodes with empty disks come up in any order, and none waits for ever."""

import asyncio

from steps import write

from siteswitch.protocol.operations import Failover, Reconcile, Rejoin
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


async def empty_both_other_places(world, clients, faults, operator):
    with faults.stopped("east"):
        await operator.order(Failover("west"))
        await operator.order(Reconcile(give_up_on="east"))
        with faults.stopped("witness"):
            for name in (*world.named("east", "keeper"), *world.named("witness", "keeper")):
                world.disks[name] = world.new_disk()
            await operator.order(Failover("west", ("east", "witness"), accept_missed_deletes=True))
            await write(clients, site="west")
        await asyncio.sleep(10)
        assert world.state().alone
    await asyncio.sleep(10)
    assert not world.state().alone
    assert (await operator.order(Rejoin("east"))).outcome == "done"


def test_a_lone_site_vouches_for_empty_keepers_once_none_is_silent():
    assert run.run_script(empty_both_other_places, Layout()).offences == []
