"""A rejoin takes a rival site's watermarks back, which must not make its database look restored."""

import asyncio
import contextlib

from steps import PAGE, await_erasure, erase_as_an_earlier_release, until, write

from siteswitch.protocol.operations import Failover, Rejoin
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


@contextlib.contextmanager
def without_auditors(world):
    for auditor in world.named("east", "auditor"):
        world.kill(auditor)
    yield
    for auditor in world.named("east", "auditor"):
        world.start(auditor)


async def collect_a_row_while_alone(world, clients, faults, operator):
    await asyncio.sleep(2)
    with without_auditors(world):  # So that no published watermark passes the put.
        collected, newest = sorted(await asyncio.gather(write(clients, PAGE), write(clients, PAGE)))
        await until(lambda: newest in world.storage.sites["west"].rows[0].tables.revisions)
        with faults.stopped("east"):
            await operator.order(Failover("west"))
            await asyncio.sleep(3)
    await asyncio.sleep(3)
    with faults.stopped("west", "witness"):
        await operator.order(Failover("east", confirm_down=("west", "witness"), accept_missed_deletes=True))
        await await_erasure(lambda: collected not in world.storage.sites["east"].rows[0].tables.revisions)
    with without_auditors(world):  # So that the restarted database is first checked during the rejoin.
        with faults.stopped("east"):
            await asyncio.sleep(3)
            assert (await operator.order(Failover("west", confirm_down=("east",)))).writer == "west"
        await asyncio.sleep(5)
    assert (await operator.order(Rejoin("east"))).outcome == "done"


def test_a_row_that_the_rival_collected_is_no_sign_of_a_restore(monkeypatch):
    assert run_script(collect_a_row_while_alone, Layout(revisions=1)).offences == []
    erase_as_an_earlier_release(monkeypatch)
    assert run_script(collect_a_row_while_alone, Layout(revisions=1)).offences == []
