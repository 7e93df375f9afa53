"""One shard or cache node that is down holds up none of the others."""

import asyncio
import copy

from siteswitch.protocol.operations import Switch
from siteswitch_lab.simulation.clients import PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def fence_beside_a_dead_shard(world, clients, faults, operator):
    east = world.storage.sites["east"]
    stores, (dead, slow) = world.services["east-scribe-0"]._site.stores, east.servers["rows"]
    fence = stores.rows[1].fence

    async def after_connecting(*arguments, **options):
        await asyncio.sleep(0.05)
        return await fence(*arguments, **options)

    stores.rows[1].fence = after_connecting
    backup = copy.deepcopy(slow.store.tables)
    for site in ("west", "east"):
        assert (await operator.order(Switch(site))).outcome == "done"
    world.kill("east-auditor-0")
    with faults._down([dead]):
        slow.store.restore(backup)
        await asyncio.sleep(3)
        assert (await slow.store.extent()).epoch == world.state().epoch
    world.start("east-auditor-0")


def test_a_dead_shard_does_not_cancel_the_fencing_of_the_others():
    assert run_script(fence_beside_a_dead_shard, Layout(shards=2), 0).offences == []


async def write_only_to_the_dead_cache_nodes_keys(world, clients, faults, operator):
    west = world.storage.sites["west"]
    homes = world.services["west-auditor-0"]._site.stores.cache_homes
    page = next(page for page in PAGES if homes(page) == (0,))
    with faults._down(west.servers["cache"][:1]):
        attempt = await clients.write(clients.new_put(page), "east")
        await asyncio.sleep(5)
        assert min(west.rows[0].tables.marks["cache"]) >= attempt.version


def test_one_dead_cache_node_of_two_does_not_stall_the_caches_watermark():
    assert run_script(write_only_to_the_dead_cache_nodes_keys, Layout(caches=2), 0).offences == []


async def write_beside_a_frozen_shard(world, clients, faults, operator):
    shard_of, writes = world.services["east-web-0"]._site.stores.shard_index, []
    with faults.hung(world.storage.sites["east"].servers["rows"][:1]):
        for page in PAGES * 40:
            writes.append(asyncio.create_task(clients.write(clients.new_put(page), "east")))
            await asyncio.sleep(0.01)
        attempts = await asyncio.gather(*writes)
    assert {attempt.outcome for attempt in attempts if shard_of(attempt.change.key)} == {"acknowledged"}
    frozen = [attempt for attempt in attempts if not shard_of(attempt.change.key)]
    assert any(attempt.outcome == "refused" and attempt.end - attempt.start < 0.1 for attempt in frozen)


def test_a_frozen_shard_gets_only_its_own_writes_refused():
    assert run_script(write_beside_a_frozen_shard, Layout(shards=4), 0).offences == []


async def restart_the_controller_over_dead_guards(world, clients, faults, operator):
    async def problems():
        await asyncio.sleep(10)
        status = await world.ask("west-controller-0", world.services["west-controller-0"].status(), 5)
        return " ".join(status.sites["west"].problems)

    assert await problems() == ""
    for name in ("west-web-0", "west-controller-0"):
        world.kill(name)
    world.start("west-controller-0")
    assert "No guard at west is running" in await problems()
    world.start("west-web-0")
    assert await problems() == ""


def test_a_controller_that_restarts_still_knows_that_the_guards_have_died():
    assert run_script(restart_the_controller_over_dead_guards, Layout(), 0).offences == []
