"""The list of what a site lacks, when the site has not even heard of the newest writes."""

import asyncio

from siteswitch.controller.controller import Controller
from siteswitch_lab.simulation.clients import PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def list_while_cut_off(world, clients, faults, operator):
    name = "west-controller-0"

    async def lagging():
        controller = world.services[name]
        assert isinstance(controller, Controller)
        return await world.ask(name, controller.lagging(), 30)

    await clients.write(clients.new_put(PAGES[0]), "east")
    await asyncio.sleep(2)
    with faults.cut([("east", "west"), ("west", "east")]):
        unheard = await clients.write(clients.new_put(PAGES[1]), "east")
        assert unheard.outcome == "acknowledged"
        with faults.stopped("east"):
            found = await lagging()
            assert [(write.version, write.stores) for write in found.writes] == [(unheard.version, ("rows", "content"))]
            assert not found.doubt
            with faults.isolated("west"):
                assert "fewer than two places" in (await lagging()).doubt


def test_it_names_a_write_that_only_the_witness_knows_of_or_says_that_it_cannot_know():
    assert run_script(list_while_cut_off, Layout()).offences == []
