"""A row that is written after a failover, and lists a key which that failover lost."""

from dataclasses import replace

import pytest
from steps import FILE, PAGE

from siteswitch.protocol.cases import Failover
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def list_a_lost_file(world, clients, faults, operator):
    async def save(key, site, **fields):
        if (await clients.write(replace(clients.new_put(key), **fields), site)).outcome != "acknowledged":
            raise RuntimeError(f"{key} was not saved")

    with faults.lagging("rows", 30):
        await save(FILE, "east")
        with faults.stopped("east"):
            await operator.order(Failover("west"))
            await save(PAGE, "west", links=(FILE,))
            if (await clients.read(FILE, "west")).outcome == "found":
                raise RuntimeError("the file was not lost")
            assert (await clients.read(PAGE, "west")).outcome != "found"


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="A link to a key that has no head is never checked.")
def test_a_page_that_lists_a_lost_file_is_unavailable():
    run_script(list_a_lost_file, Layout())
