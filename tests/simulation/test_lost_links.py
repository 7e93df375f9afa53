"""A row that is written after a failover, and lists a key whose creation that failover lost."""

import asyncio
import contextlib
from functools import partial

import pytest
from steps import FILE, PAGE, write

from siteswitch.protocol.cases import Audit, Failover, Reconcile, Rejoin
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def outcomes(clients, site="west"):
    return [(await clients.read(key, site)).outcome for key in (PAGE, FILE)]


async def list_a_lost_file(ending, deleted_before, world, clients, faults, operator):
    if deleted_before:
        await write(clients)
        await write(clients, deleted=True)
        await asyncio.sleep(2)
    with faults.lagging("rows", 30), contextlib.ExitStack() as disaster:
        if ending == "never committed":
            disaster.enter_context(faults.hung(world.storage.sites["east"].servers["blobs"]))
            put = asyncio.create_task(clients.write(clients.new_put(FILE), "east"))
            await asyncio.sleep(0.4)
        else:
            await write(clients)
        disaster.enter_context(faults.stopped("east"))
        await operator.order(Failover("west"))
        await write(clients, PAGE, "west", links=(FILE,))
        assert await outcomes(clients) == ["unavailable", "absent"]
        if ending == "given up":
            assert (await operator.order(Reconcile(give_up_on="east"))).outcome == "done"
            assert await outcomes(clients) == ["found", "absent"]
    if ending == "never committed":
        await put
    assert (await operator.order(Rejoin("east"))).outcome == "done"
    await asyncio.sleep(3)
    for site in ("west", "east"):
        assert await outcomes(clients, site) == ["found", "found" if ending == "replayed" else "absent"]
    assert (await operator.order(Audit())).counts.get("dangling", 0) == 0


@pytest.mark.parametrize("deleted_before", [False, True])
@pytest.mark.parametrize("ending", ["replayed", "given up", "never committed"])
def test_a_page_that_lists_a_lost_file_is_unavailable_until_the_loss_has_ended(ending, deleted_before):
    assert run_script(partial(list_a_lost_file, ending, deleted_before), Layout()).offences == []
