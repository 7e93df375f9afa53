"""A put's row reaches the new site and its body does not, and the client resends it."""

import asyncio
from dataclasses import replace
from functools import partial

import pytest
from steps import FILE, write

from siteswitch.protocol.cases import Failover, Reconcile
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def resend(when, edit, world, clients, faults, operator):
    async def served():
        found = (await clients.read(FILE, "west")).found
        return found and found.body.read()

    if edit:
        await write(clients)
    await asyncio.sleep(2)
    change = replace(clients.new_put(FILE), idempotent=True)
    with faults.lagging("blobs", 30):
        first = await clients.write(change, "east")
        await asyncio.sleep(1)
        with faults.stopped("east"):
            assert (await operator.order(Failover("west"))).counts == {"dangling": 1}
            if when == "at once":
                assert (await clients.write(change, "west", resend=True)).version == first.version
                assert await served() == change.body
            assert (await operator.order(Reconcile(give_up_on="east"))).outcome == "done"
            if when == "after another write":
                await write(clients, FILE, "west")
            tries = [await clients.write(change, "west", resend=True) for _ in range(2)]
            if when == "after another write":
                assert [one.outcome for one in tries] == ["refused"] * 2
                assert await served() != change.body
            else:
                assert tries[0].version == tries[1].version
                assert await served() == change.body


@pytest.mark.parametrize("edit", [False, True])
@pytest.mark.parametrize("when", ["at once", "after the giving up", "after another write"])
def test_a_resend_is_acknowledged_only_if_its_body_is_there(when, edit):
    assert run_script(partial(resend, when, edit), Layout()).offences == []
