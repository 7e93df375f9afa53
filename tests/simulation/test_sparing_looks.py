"""An auditor's looks for content cost a quorum read each, in a store that all cells share."""

import asyncio
from collections import Counter
from dataclasses import replace
from functools import partial

import pytest
from steps import until, write

from siteswitch.replication import backlog
from siteswitch.runtime.tasks import each
from siteswitch.stores.base import Busy
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def edit(clients, count):
    edits = []
    for number in range(count):
        change = replace(clients.new_put(("page", f"Page-{number}")), links=())
        edits.append(asyncio.create_task(clients.write(change, "east")))
        await asyncio.sleep(0.02)
    assert {attempt.outcome for attempt in await asyncio.gather(*edits)} == {"acknowledged"}


def count_looks(store, fails=lambda _: False):
    digests, looks = store.digests, Counter()

    async def counting(objects):
        looks.update(key for key, _ in objects)
        if any(fails(key) for key, _ in objects):
            raise Busy("a replica timed out")
        return await digests(objects)

    store.digests = counting
    return looks


async def edit_under_a_lag(world, clients, faults, operator):
    looks = count_looks(west := world.storage.sites["west"].content)
    with faults.lagging("content", 1.5):
        await edit(clients, 300)
        await asyncio.sleep(2)
    assert len(west.objects) == len(looks) == 300
    assert looks.total() < 4 * 300, looks.total()


def test_content_that_is_on_its_way_is_looked_for_only_a_few_times():
    assert run_script(edit_under_a_lag, Layout()).offences == []


async def catch_up_beside_a_sick_replica(world, clients, faults, operator):
    backlog.share_of = lambda *_: 0.1  # As among 40 cells. The script has a process of its own.
    world.kill("west-auditor-0")
    await edit(clients, 200)
    sick = {("page", f"Page-{number}") for number in range(0, 200, 40)}
    looks = count_looks(world.storage.sites["west"].content, sick.__contains__)
    world.start("west-auditor-0")
    await asyncio.sleep(8)
    others = [count for key, count in looks.items() if key not in sick]
    assert len(others) == 195
    assert others.count(1) >= 150, Counter(others)
    sick.clear()


def test_a_look_that_fails_is_repeated_only_for_a_few_of_the_writes():
    assert run_script(catch_up_beside_a_sick_replica, Layout()).offences == []


async def catch_up_in_a_slow_store(arrived, world, clients, faults, operator):
    """Each look takes half a second, as in a ring of forty busy machines."""
    backlog.share_of = lambda *_: 0.1
    west, pages = world.storage.sites["west"].content, [("page", f"Page-{number}") for number in range(800)]
    world.kill("west-auditor-0")
    if not arrived:
        world.storage.sites["east"].content.on_write = lambda *_: None
    await each(pages, lambda key: write(clients, key, links=()), 50)
    await asyncio.sleep(3)
    assert len(west.objects) == arrived * len(pages)
    looked_for, began = count_looks(west), world.loop.now
    weather, through = world.storage.weather, world.state().settled

    async def slowly(label):
        await asyncio.sleep(0.25 if label == "content.digests" else 0)  # It is awaited before and after each.

    usual, weather.hold = weather.hold, slowly
    world.start("west-auditor-0")
    await until(lambda: min(world.storage.sites["west"].rows[0].tables.marks["content"]) >= through)
    weather.hold = usual
    assert len(west.objects) == len(pages)
    assert world.loop.now - began < 8  # Forty at a time would take ten.
    assert len(looked_for) == len(pages)


@pytest.mark.parametrize("arrived", [True, False])
def test_a_long_backlog_is_looked_for_in_wide_pages_while_the_store_is_prompt(arrived):
    assert run_script(partial(catch_up_in_a_slow_store, arrived), Layout(), 0).offences == []
