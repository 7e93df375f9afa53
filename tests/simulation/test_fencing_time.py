"""A switch under a lag that stays or passes, on a link that is full, and beside a large upload."""

import asyncio
import itertools
from contextlib import ExitStack, contextmanager

from test_first_writes import once_open

from siteswitch.guard import Payload, WrongSite
from siteswitch.protocol.messages.moves import Inherit
from siteswitch.protocol.messages.transfers import Fetch
from siteswitch.protocol.operations import Switch
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def send(clients, change):
    """As a client that follows redirects. Returns how long the write took."""
    attempts = []
    for site in ("east", "west", "east"):
        attempts.append(await clients.write(change, site))
        if attempts[-1].outcome == "acknowledged":
            return attempts[-1].end - attempts[0].start
    raise AssertionError(f"{change} failed")


@contextmanager
def load(clients, *kinds):
    """Five writes of each kind a second, whether or not earlier ones have been answered."""
    writes = {kind: [] for kind in kinds}

    async def keep_writing():
        for number in itertools.count():
            for kind in kinds:
                writes[kind].append(asyncio.create_task(send(clients, clients.new_put((kind, f"n{number}")))))
            await asyncio.sleep(0.2)

    writing = asyncio.create_task(keep_writing())
    yield writes
    writing.cancel()


async def slowest(writes):
    return max(await asyncio.gather(*writes))


async def switch_through_a_passing_lag(world, clients, faults, operator):
    with load(clients, "page", "media") as writes:
        with faults.lagging("rows", 3):
            switch = asyncio.create_task(operator.order(Switch("west"), 100))
            await asyncio.sleep(25)
        assert ((await switch).outcome, (await switch).write_pause_seconds < 0.5) == ("done", True)
    assert await slowest(writes["page"] + writes["media"]) < 0.5


def test_a_switch_waits_out_a_lag_rather_than_pause_for_it():
    assert run_script(switch_through_a_passing_lag, Layout(), 0).offences == []


async def switch_through_a_lasting_lag(world, clients, faults, operator):
    with load(clients, "page") as writes, faults.lagging("rows", 3):
        switch = await operator.order(Switch("west", drain_timeout_s=40), 100)
    assert switch.outcome == "done"
    assert "accepted a longer pause" in switch.reason
    await slowest(writes["page"])


def test_it_accepts_a_longer_pause_before_its_time_is_up_and_says_so():
    assert run_script(switch_through_a_lasting_lag, Layout(), 0).offences == []


async def switch_while_files_lag(world, clients, faults, operator):
    with load(clients, "page", "media") as writes, faults.lagging("blobs", 3):
        await asyncio.sleep(8)
        switch = await operator.order(Switch("west"), 100)
    assert (switch.outcome, switch.seconds < 15) == ("done", True)
    assert "to blobs waited" in switch.reason
    assert await slowest(writes["page"]) < 0.5 < await slowest(writes["media"])


def test_while_only_files_lag_only_uploads_wait():
    assert run_script(switch_while_files_lag, Layout(), 0).offences == []


def narrow_the_link(world, files_per_second):
    call, free_at = world.network.call, 0

    async def in_turn(node, message, timeout_s):
        nonlocal free_at
        reply = await call(node, message, timeout_s)
        if isinstance(message, Fetch) and message.channel == "blobs":
            free_at = max(free_at, world.loop.now) + len(message.wanted) / files_per_second
            await asyncio.sleep(free_at - world.loop.now)
        return reply

    world.network.call = in_turn


async def switch_on_a_full_link(world, clients, faults, operator):
    narrow_the_link(world, 3.5)
    with load(clients, "page", "media") as writes:
        await asyncio.sleep(6)
        switch = await operator.order(Switch("west"), 100)
    assert (switch.outcome, switch.seconds < 20) == ("done", True)
    assert await slowest(writes["page"]) < 0.6
    await slowest(writes["media"])


def test_a_backlog_that_grows_is_made_to_shrink():
    assert run_script(switch_on_a_full_link, Layout(), 0).offences == []


async def allow_less_than_the_lag(world, clients, faults, operator):
    with load(clients, "page", "media") as writes, faults.lagging("blobs", 3):
        await asyncio.sleep(8)
        switch = await operator.order(Switch("west", max_pause_s=3, drain_timeout_s=30), 100)
    assert switch.outcome == "aborted"
    assert await slowest(writes["page"] + writes["media"]) < 3


def test_no_write_is_held_for_longer_than_the_allowed_pause():
    assert run_script(allow_less_than_the_lag, Layout(), 0).offences == []


async def lose_the_heir_while_files_are_held(world, clients, faults, operator):
    with load(clients, "media") as writes, faults.lagging("blobs", 3):
        await asyncio.sleep(8)
        switch = asyncio.create_task(operator.order(Switch("west"), 100))
        while not world.state().hold:
            assert not switch.done()
            await asyncio.sleep(0.1)
        world.kill("west-scribe-0", silently=True)
        await asyncio.sleep(3)
    assert 1 < await slowest(writes["media"]) < 2.5
    world.start("west-scribe-0")
    assert (await switch).outcome == "aborted"


def test_a_hold_lapses_with_the_switch_that_asked_for_it():
    assert run_script(lose_the_heir_while_files_are_held, Layout(), 0).offences == []


async def finish_a_large_upload_at_the_fence(world, clients, faults, operator):
    """It would take the link 5 s."""
    narrow_the_link(world, 0.2)
    guard, stored = world.services["east-web-0"], world.loop.create_future()
    blobs = guard._site.stores.cells[0].bodies["blobs"]
    put = blobs.put

    async def put_at_the_fence(object_, payload, **options):
        if payload.size > 1 << 20:
            await stored
        await put(object_, payload, **options)

    blobs.put = put_at_the_fence
    await asyncio.sleep(3)
    world.events.tripwires["Yield"] = lambda: stored.set_result(None)
    upload = asyncio.create_task(world.ask("east-web-0", guard.put("media", "big", body=Payload(bytes(2 << 20))), 60))
    await asyncio.sleep(0.5)
    switch = await operator.order(Switch("west"))
    assert (switch.outcome, switch.write_pause_seconds < 0.2, switch.seconds < 2) == ("done", True, True)
    await asyncio.wait([upload])
    assert isinstance(upload.exception(), WrongSite)


def test_one_large_upload_holds_up_neither_the_switch_nor_the_other_writes():
    assert run_script(finish_a_large_upload_at_the_fence, Layout(), 0).offences == []


def slow_the_disk(world, seconds):
    blobs = world.services["east-web-0"]._site.stores.cells[0].bodies["blobs"]
    put = blobs.put

    async def slowly(*arguments, **options):
        await asyncio.sleep(seconds)
        await put(*arguments, **options)

    blobs.put = slowly


async def keep_writing(clients, kind, acknowledged):
    async def one(number):
        if (attempt := await clients.write(clients.new_put((kind, f"n{number}")), "east")).outcome == "acknowledged":
            acknowledged.append(attempt.end)

    async with asyncio.TaskGroup() as writes:
        for number in itertools.count():
            writes.create_task(one(number))
            await asyncio.sleep(0.2)


async def abort_after_a_long_hold(world, clients, faults, operator):
    """Uploads overfill the link, and holding them takes most of the pause. The new site hangs at any fence."""
    narrow_the_link(world, 3.5)
    slow_the_disk(world, 2)
    acknowledged = {"page": [], "media": []}
    writing = [asyncio.create_task(keep_writing(clients, *one)) for one in acknowledged.items()]
    with ExitStack() as trouble:
        trouble.enter_context(faults.lagging("rows", 3))
        world.events.tripwires["Yield"] = lambda: trouble.enter_context(faults.hung(faults._servers("west", "rows")))
        await asyncio.sleep(22)
        switch = await operator.order(Switch("west", max_pause_s=20, drain_timeout_s=60), 200)
    await asyncio.sleep(4)
    for task in writing:
        task.cancel()
    gaps = {
        kind: max(later - earlier for earlier, later in itertools.pairwise([*moments, world.loop.now]))
        for kind, moments in acknowledged.items()
    }
    assert switch.outcome == "aborted"
    assert gaps["page"] < 20 and 10 < gaps["media"] < 20, gaps


def test_a_hold_and_the_fence_that_follows_it_share_one_allowed_pause():
    assert run_script(abort_after_a_long_hold, Layout(), 0).offences == []


async def go_back_after_a_hold(world, clients, faults, operator):
    call, orders, acknowledged = world.network.call, {}, []

    async def noting(node, message, timeout_s):
        if isinstance(message, Inherit):
            orders.setdefault(message.order.to, (world.loop.now, message.order))
        return await call(node, message, timeout_s)

    world.network.call = noting
    narrow_the_link(world, 3.5)
    writing = asyncio.create_task(keep_writing(clients, "media", acknowledged))
    await asyncio.sleep(22)
    with once_open(world, faults.hung(faults._servers("west", "blobs"))):
        switch = asyncio.create_task(operator.order(Switch("west"), 200))
        while "east" not in orders:
            assert not switch.done()
            await asyncio.sleep(0.1)
        writing.cancel()
    (began, back), stopped = orders["east"], max(acknowledged)
    assert began - stopped > 20 and began - stopped + back.drain_timeout_s + back.max_pause_s < 61
    await switch


def test_so_do_a_hold_and_the_way_back():
    assert run_script(go_back_after_a_hold, Layout(), 0).offences == []
