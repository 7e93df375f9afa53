"""No watermark passes a write that its store lacks."""

import asyncio
import copy

from steps import FILE, PAGE, until, write

from siteswitch.network.calls import Unreachable
from siteswitch.protocol.messages.keepers import Peek, Read
from siteswitch.protocol.operations import Failover
from siteswitch.protocol.versions import epoch_of
from siteswitch_lab.simulation.clients import FILES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def read_the_new_epoch_before_hearing_of_it(world, clients, faults, operator):
    """The old site's auditor gets no answer to `Peek`, so its lanes run ahead of what it knows of the writer."""
    call, deaf = world.network.call, world.process("east-auditor-0")

    async def unless_deaf(node, message, timeout_s):
        if world.loop.current is deaf and isinstance(message, Peek):
            raise Unreachable(node)
        return await call(node, message, timeout_s)

    world.network.call = unless_deaf
    await operator.order(Failover("west"))
    await clients.write(clients.new_put(FILES[1]), "west")
    await asyncio.sleep(1)
    deaf = None


def test_a_lane_checks_bodies_of_an_epoch_that_it_has_not_heard_of():
    assert run_script(read_the_new_epoch_before_hearing_of_it, Layout()).offences == []


async def wake_a_replaced_promotion(world, clients, faults, operator):
    west, call, scribe = world.storage.sites["west"], world.network.call, world.process("west-scribe-0")

    async def freeze_before_reading_back(node, message, timeout_s):
        if world.loop.current is scribe and isinstance(message, Read) and epoch_of(message.after) > 1:
            world.network.call = call
            world.loop.pause(scribe)
            await asyncio.sleep(0.001)
        return await call(node, message, timeout_s)

    world.network.call = freeze_before_reading_back
    world.kill("west-auditor-0")  # So the scribe promotes by itself.
    await operator.order(Failover("west"))
    world.start("west-auditor-0")
    await asyncio.sleep(6)
    await write(clients, PAGE, "west")
    assert not scribe.running
    blobs = west.servers["blobs"][0].process
    world.loop.pause(blobs)
    unfinished = asyncio.create_task(write(clients, FILE, "west"))
    await asyncio.sleep(0.5)
    world.loop.resume(scribe)
    await asyncio.sleep(0.5)
    [mark] = west.rows[0].tables.marks["tombstones"]
    world.loop.resume(blobs)
    assert mark < await unfinished


def test_a_promotion_that_wakes_after_its_successor_moves_no_mark_past_an_open_intent():
    assert run_script(wake_a_replaced_promotion, Layout(scribes=2)).offences == []


async def restore_the_rows_as_a_lane_advances(world, clients, faults, operator):
    faults.loses_data = True
    [rows] = world.storage.sites["west"].rows
    version = await write(clients)
    await asyncio.sleep(2)
    apply, restored = rows.apply, []

    async def apply_and_forget(committed):
        backup = copy.deepcopy(rows.tables)
        await apply(committed)
        if any(intent.deleted for intent in committed) and not restored:
            restored.append(rows.restore(backup))

    rows.apply = apply_and_forget
    world.kill("west-auditor-0")
    with faults.lagging("rows", 30):
        deleted = await write(clients, deleted=True)
        world.start("west-auditor-0")
        await until(lambda: rows.tables.marks["tombstones"][0] > deleted)
        assert restored
        assert rows.head(FILE).version > version


def test_a_lane_does_its_work_again_if_the_rows_were_restored_before_it_moved_its_mark():
    assert run_script(restore_the_rows_as_a_lane_advances, Layout()).offences == []


async def restore_a_cache_as_its_mark_advances(world, clients, faults, operator):
    faults.loses_data = True
    [cache] = world.storage.sites["west"].caches
    await write(clients)
    await asyncio.sleep(2)
    await clients.read(FILE, "west")
    await until(lambda: FILE in cache.entries)
    entries, advance = dict(cache.entries), cache.advance

    async def restore_and_advance(since, to):
        if FILE not in cache.entries and entries and to > deleted:
            mark = cache.mark
            cache.restart()
            cache.restore(mark, {FILE: entries.pop(FILE)})
        return await advance(since, to)

    world.kill("west-auditor-0")
    deleted = await write(clients, deleted=True)
    await asyncio.sleep(2)
    await cache.evict([(FILE, deleted)])
    lane = world.storage.sites["west"].rows[0].tables.marks["cache"]
    lane[0] = deleted  # The other lane that evicts has been there already.
    cache.advance = restore_and_advance
    world.start("west-auditor-0")
    await asyncio.sleep(5)
    assert not entries
    await clients.read(FILE, "west")


def test_a_cache_that_comes_back_from_a_snapshot_is_emptied():
    assert run_script(restore_a_cache_as_its_mark_advances, Layout()).offences == []
