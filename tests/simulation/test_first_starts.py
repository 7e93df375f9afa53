"""Nodes with empty disks come up in any order, and none waits for ever."""

import asyncio

import pytest
from steps import write

from siteswitch.protocol.operations import Failover, Reconcile, Rejoin
from siteswitch.scribe import scribe
from siteswitch_lab.simulation import run
from siteswitch_lab.simulation.layout import Layout


async def start_the_auditors_late(world, clients, faults, operator):
    await asyncio.sleep(3)
    await clients.write(clients.new_put(("page", "Early")), "east")
    for name in world.named(role="auditor"):
        world.start(name)
    await asyncio.sleep(10)
    await write(clients)


@pytest.mark.parametrize("marked", [True, False], ids=["today's scribe", "the scribe of 0.6.0"])
def test_a_new_deployment_takes_writes_though_one_was_tried_before_its_auditors_started(monkeypatch, marked):
    if not marked:
        monkeypatch.setattr(scribe, "mark_first_rows", lambda *_: asyncio.sleep(0))

    def leave_empty(world):
        for site in world.storage.sites.values():
            for rows in site.rows:
                run.at_once(rows.install(world.config.slices))
        for name in world.named(role="auditor"):
            world.start(name)
            world.kill(name)
            world.kill(name)  # The run starts each node once.

    monkeypatch.setattr(run, "_install", leave_empty)
    offences = run.run_script(start_the_auditors_late, Layout(shards=2)).offences
    stuck = [] if marked else ["east's rows were distrusted, though they never went back"]
    assert [words.partition(": ")[2] for _, words in offences] == stuck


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
