"""An open intent holds the site's watermarks still, so readers must remember every delete that comes after it."""

import asyncio
from dataclasses import replace
from functools import partial

import pytest

from siteswitch.guard import Payload
from siteswitch.protocol.leases import PAGE_DELETES
from siteswitch_lab.simulation.clients import PAGES
from siteswitch_lab.simulation.layout import SITES, Layout
from siteswitch_lab.simulation.run import run_script


def begin_upload(world, name):
    """Of 1 GiB, which the blob store takes until the returned event is set."""
    guard, stored, body = world.services[name], asyncio.Event(), Payload(b"large")
    body.size = 1 << 30
    blobs = guard._site.stores.cell(("media", "large")).bodies["blobs"]
    put = blobs.put

    async def slowly(*args):
        await stored.wait()
        await put(*args)

    blobs.put = slowly
    return stored, asyncio.create_task(world.ask(name, guard.put("media", "large", body=body), 600))


async def delete_many(world, count):
    guard = world.services["east-web-1"]

    async def put_and_delete(name):
        await guard.put("page", name)
        await guard.delete("page", name)

    async def hundred(first):
        await asyncio.gather(*(put_and_delete(f"gone-{number}") for number in range(first, first + 100)))

    for first in range(0, count, 100):
        await world.ask("east-web-1", hundred(first), 30)


async def restart_guards_behind_an_upload(world, clients, faults, operator):
    for key in PAGES[:2]:
        await clients.write(clients.new_put(key), "east")
    stored, upload = begin_upload(world, "east-web-0")
    await asyncio.sleep(1)
    await clients.write(replace(clients.new_put(PAGES[1]), deleted=True), "east")
    await delete_many(world, PAGE_DELETES + 200)
    for name in ("east-web-1", *world.named("west", "web"), *world.named("west", "relay")):
        world.kill(name)
        world.start(name)
    await asyncio.sleep(3)
    for site in SITES * 4:
        assert [(await clients.read(key, site)).outcome for key in PAGES[:2]] == ["found", "absent"]
    world.loop.start(world.process("east-web-0"), finish(stored))
    assert (await upload).created
    await world.ask("east-web-1", world.services["east-web-1"].delete("media", "large"), 5)


async def finish(stored):
    stored.set()


@pytest.mark.parametrize("relays", [0, 1])
def test_a_new_guard_serves_however_many_deletes_wait_behind_a_slow_upload(relays):
    assert run_script(restart_guards_behind_an_upload, Layout(web_processes=2, relays=relays), 0).offences == []


async def kill_an_uploader(silently, world, clients, faults, operator):
    _, upload = begin_upload(world, "east-web-0")
    await asyncio.sleep(2)
    world.kill("east-web-0", silently=silently)
    world.start("east-web-0")
    await asyncio.gather(upload, return_exceptions=True)
    written = await clients.write(clients.new_put(PAGES[0]), "east")
    await asyncio.sleep(6)
    assert all(site.floor >= written.version for site in world.state().sites.values())


@pytest.mark.parametrize("silently", [False, True])
def test_a_dead_writers_upload_holds_the_watermarks_for_seconds(silently):
    assert run_script(partial(kill_an_uploader, silently), Layout(web_processes=2)).offences == []
