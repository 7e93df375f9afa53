"""`explain` and `status`, when only a part of a site answers."""

import asyncio

from siteswitch.protocol.versions import show
from siteswitch_lab.simulation.clients import PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def explain_without_a_cache(world, clients, faults, operator):
    name = "east-controller-0"
    write = await clients.write(clients.new_put(PAGES[0]), "east")
    await asyncio.sleep(2)
    with faults.hung(world.storage.sites["west"].servers["cache"]):
        sites = (await world.ask(name, world.services[name].explain(PAGES[0]), 30))["sites"]
    assert [sites[site]["served_as"] for site in ("east", "west")] == [show(write.version)] * 2
    assert [sites[site]["cached"] for site in ("east", "west")] == [False, None]


def test_a_silent_cache_hides_nothing_else():
    assert run_script(explain_without_a_cache, Layout()).offences == []


async def status_without_a_scribe(world, clients, faults, operator):
    async def taking():
        sites = (await world.ask("west-controller-0", world.services["west-controller-0"].status(), 30)).sites
        assert sites["east"].state == "writer"
        return [name for name, site in sites.items() if site.takes_writes]

    scribes = list(world.config.places["east"].scribes)
    await asyncio.sleep(10)
    assert await taking() == ["east"]
    for name in scribes:
        world.kill(name)
    await asyncio.sleep(10)
    assert await taking() == []
    for name in scribes:
        world.start(name)
    await asyncio.sleep(10)
    assert await taking() == ["east"]


def test_a_writer_with_no_scribe_is_not_said_to_take_writes():
    assert run_script(status_without_a_scribe, Layout()).offences == []


async def status_just_after_writes(world, clients, faults, operator):
    async def counts(site):
        name = f"{site}-controller-0"
        status = await world.ask(name, world.services[name].status(), 30)
        return status.at_risk_keys, status.sites["west"].stores["rows"].behind_keys

    await asyncio.sleep(10)
    assert await counts("west") == (0, 0)
    with faults.hung(world.storage.sites["west"].servers["content"]):
        for written, site in enumerate(("east", "west", "east", "west"), 1):
            assert (await clients.write(clients.new_put(PAGES[written]), "east")).outcome == "acknowledged"
            assert (await counts(site))[0] == written
    await asyncio.sleep(10)
    with faults.cut([("east", "west")]):
        assert (await clients.write(clients.new_put(PAGES[0]), "east")).outcome == "acknowledged"
        assert await counts("west") == (1, 1)


def test_status_counts_every_write_that_was_acknowledged_before_it_was_asked():
    assert run_script(status_just_after_writes, Layout()).offences == []
