"""Auditors copy a backlog that is late, and spare the stores what they can of it."""

import asyncio
from dataclasses import replace

from siteswitch.protocol.cases import Switch
from siteswitch.replication import ensure, follower
from siteswitch_lab.simulation.clients import PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def fall_behind(world, clients, faults, operator):
    follower.BACKLOG, follower._OVERDUE_S = 2, 0.3  # The script has a process of its own.
    [rows] = world.storage.sites["west"].rows
    follow, skips = rows.follow, []

    async def noting(peer, *, from_now=False):
        skips.append(from_now)
        await follow(peer, from_now=from_now)

    rows.follow = noting
    with faults.lagging("rows", 3):
        early = await asyncio.gather(*(clients.write(clients.new_put(page), "east") for page in PAGES[:6]))
        await asyncio.sleep(2)
        # These are in the backlog that is dropped, but not in the batch that is being copied.
        late = [await clients.write(clients.new_put(page), "east") for page in PAGES[6:]]
        await asyncio.sleep(8)
    assert any(skips)
    assert (await operator.order(Switch("west"))).outcome == "done"
    for attempt in early + late:
        assert (await clients.read(attempt.change.key, "west")).found.version == attempt.version


def test_no_row_is_lost_with_the_backlog():
    assert run_script(fall_behind, Layout()).offences == []


async def fall_behind_on_content(world, clients, faults, operator):
    ensure._CONTENT_PART = 4  # The script has a process of its own.
    east, west = (world.storage.sites[site].content for site in ("east", "west"))
    east.on_write, digests, looked_for = lambda *_: None, west.digests, set()

    async def noting(objects):
        looked_for.update(objects)
        return await digests(objects)

    world.kill("west-auditor-0")
    attempts = [await clients.write(clients.new_put(page), "east") for page in PAGES]
    deleted, *kept = [(attempt.change.key, attempt.version) for attempt in attempts]
    await clients.write(replace(clients.new_put(PAGES[0]), deleted=True), "east")
    await asyncio.sleep(follower._OVERDUE_S + 1)
    west.digests = noting
    world.start("west-auditor-0")
    await asyncio.sleep(3)
    assert set(west.objects) == set(kept)
    assert looked_for >= set(kept)
    assert deleted not in looked_for


def test_late_content_is_copied_in_parts_and_what_is_deleted_is_not_looked_for():
    assert run_script(fall_behind_on_content, Layout()).offences == []
