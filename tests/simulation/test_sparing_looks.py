"""An auditor's looks for content cost a quorum read each, in a store that all cells share."""

import asyncio
from collections import Counter
from dataclasses import replace

from siteswitch.replication import backlog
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
