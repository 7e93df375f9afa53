"""The simulator's own rules stay in force under faults that do not excuse them."""

import asyncio
from contextlib import ExitStack

from siteswitch.protocol.cases import Failover, Switch
from siteswitch.scribe import handoff
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.stores.casebook import MemoryCasebook


def broken(script):
    return set(dict(run_script(script, Layout(), verbosity=0).offences))


async def hang_the_targets_bucket_as_it_fences(world, clients, faults, operator):
    async def upload():
        while True:
            await clients.write(clients.new_put(FILES[0]), "east")

    uploading = asyncio.create_task(upload())
    with ExitStack() as later, faults.hung(world.storage.sites["east"].servers["cache"]):
        await asyncio.sleep(3)
        world.events.tripwires["Yield"] = lambda: later.enter_context(
            faults.hung(world.storage.sites["west"].servers["blobs"])
        )
        assert (await operator.order(Switch("west", max_pause_s=5))).outcome == "aborted"
    uploading.cancel()


def test_the_pause_is_checked_though_a_cache_node_and_the_target_are_broken(monkeypatch):
    assert broken(hang_the_targets_bucket_as_it_fences) == set()
    monkeypatch.setattr(handoff, "_budget_s", lambda *_: 20)
    assert broken(hang_the_targets_bucket_as_it_fences) == {"planned_switch"}


async def lose_a_body_and_then_the_writer(world, clients, faults, operator):
    faults.loses_data = True
    put = await clients.write(clients.new_put(FILES[0]), "east")
    await asyncio.sleep(3)
    with faults.lagging("rows", 30), faults.hung(world.storage.sites["west"].servers["content"]):
        world.kill("west-auditor-0")
        await clients.write(clients.new_put(PAGES[0]), "east")
    with faults.stopped("east"):
        world.storage.sites["west"].bodies["blobs"].lose([(FILES[0], put.version)])
        await asyncio.sleep(0.1)
        world.start("west-auditor-0")
        await operator.order(Failover("west"))
        await asyncio.sleep(10)


def test_a_report_is_checked_though_stores_lose_data(monkeypatch):
    assert broken(lose_a_body_and_then_the_writer) == set()
    record = MemoryCasebook.record
    for key in (FILES[0], PAGES[0]):
        omitting = lambda self, lines, *rest, key=key: record(self, [f for f in lines if f.key != key], *rest)  # noqa: E731
        monkeypatch.setattr(MemoryCasebook, "record", omitting)
        assert "complete_report" in broken(lose_a_body_and_then_the_writer)
