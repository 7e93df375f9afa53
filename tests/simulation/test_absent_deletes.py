"""S3 acknowledges the delete of an absent file, so that must hold against writes which the site has not seen."""

import asyncio
from functools import partial

import pytest

from siteswitch.guard import GuardError
from siteswitch.guard.files import erase
from siteswitch.protocol.operations import Failover, Rejoin
from siteswitch_lab.simulation.clients import FILES
from siteswitch_lab.simulation.layout import ALL, SITES, Layout
from siteswitch_lab.simulation.run import run_script

KEY = FILES[1]


async def ask(world, site, call):
    """How it ended."""
    try:
        await world.ask(name := f"{site}-web-0", call(world.services[name]), 25)
    except GuardError as error:
        return type(error).__name__
    return "done"


async def delete_at_the_old_writer(idempotency_key, world, clients, faults, operator):
    await asyncio.sleep(3)
    with faults.isolated("east"):
        failover = asyncio.create_task(operator.order(Failover("west")))
        while (await clients.write(clients.new_put(KEY), "west")).outcome != "acknowledged":
            await asyncio.sleep(0.02)
        assert world.services["east-web-0"].writable()
        assert await ask(world, "east", lambda guard: erase(guard, KEY, None, idempotency_key)) != "done"
        await failover
    await operator.order(Rejoin("east"))


@pytest.mark.parametrize("idempotency_key", [None, "once"])
def test_an_old_writer_acknowledges_no_delete_of_what_only_the_new_one_has(idempotency_key):
    assert not run_script(partial(delete_at_the_old_writer, idempotency_key), Layout(carry_bytes=ALL), 0).offences


async def delete_what_was_never_seen(world, clients, faults, operator):
    await asyncio.sleep(3)
    with faults.isolated("west"), faults.lagging("rows", 60):
        assert (await clients.write(clients.new_put(KEY), "east")).outcome == "acknowledged"
        with faults.stopped("east", "witness"):
            world.links._held.clear()
            await operator.order(Failover("west", confirm_down=("east", "witness"), accept_missed_deletes=True))
            await asyncio.sleep(3)
            assert await ask(world, "west", lambda guard: guard.delete(*KEY)) == "NotFound"
            assert await ask(world, "west", lambda guard: erase(guard, KEY, None, None)) == "Unavailable"
    await asyncio.sleep(10)
    await operator.order(Rejoin("east"))
    assert [await ask(world, site, lambda guard: guard.get(*KEY)) for site in SITES] == ["done"] * 2


def test_a_site_that_writes_alone_acknowledges_no_delete_of_what_it_never_saw():
    assert not run_script(delete_what_was_never_seen, Layout(carry_bytes=ALL), 0).offences
