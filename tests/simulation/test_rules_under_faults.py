"""The simulator's own rules stay in force under faults that do not excuse them."""

import asyncio
from contextlib import ExitStack

from siteswitch.protocol.operations import Failover, Switch
from siteswitch.scribe import handoff
from siteswitch_lab.simulation import sequences
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.stores.casebook import MemoryCasebook

RECORD = MemoryCasebook.record


def broken(script, **layout):
    return set(dict(run_script(script, Layout(**layout), verbosity=0).offences))


def omit_findings(monkeypatch, key):
    monkeypatch.setattr(MemoryCasebook, "record", lambda self, lines: RECORD(self, [f for f in lines if f.key != key]))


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


async def switch_without_the_spare_scribe(world, *cast):
    [spare] = set(world.named("east", "scribe")) - {world.state().scribe}
    world.kill(spare)
    await hang_the_targets_bucket_as_it_fences(world, *cast)
    world.start(spare)


def test_the_pause_is_checked_though_a_spare_scribe_is_down(monkeypatch):
    assert broken(switch_without_the_spare_scribe, scribes=2) == set()
    monkeypatch.setattr(handoff, "_budget_s", lambda *_: 20)
    assert broken(switch_without_the_spare_scribe, scribes=2) == {"planned_switch"}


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
    for key in (FILES[0], PAGES[0]):
        with monkeypatch.context() as patch:
            omit_findings(patch, key)
            assert "complete_report" in broken(lose_a_body_and_then_the_writer)


async def restore_the_only_rows(world, *cast):
    write = await sequences.restore_the_only_rows(sequences.Stage(world, *cast))
    assert write.outcome == "acknowledged"
    assert world.events.reached["the only whole rows were restored"]


def test_omissions_are_checked_though_the_only_whole_rows_were_restored(monkeypatch):
    assert broken(restore_the_only_rows) == set()
    omit_findings(monkeypatch, sequences.PAGE)
    assert "complete_report" in broken(restore_the_only_rows)


async def fail_over_with_too_few_places(world, *cast):
    """The line is left out only while the failover runs."""
    stage = sequences.Stage(world, *cast)
    await stage.strand(sequences.PAGE)
    assert stage.operator.commands[-1].operation.complete is False
    MemoryCasebook.record = RECORD


def test_an_incomplete_report_is_checked_for_what_the_journal_names(monkeypatch):
    assert broken(fail_over_with_too_few_places, witness=False) == set()
    omit_findings(monkeypatch, sequences.PAGE)
    assert broken(fail_over_with_too_few_places, witness=False) == {"complete_report"}
