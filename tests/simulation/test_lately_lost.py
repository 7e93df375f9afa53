"""A crowd that reads a lost key seldom asks the database, and is served as soon as the key has been written again."""

import asyncio
from collections import Counter
from functools import partial

import pytest
from steps import write

from siteswitch.guard.read.lately_lost import LatelyLost
from siteswitch.protocol.operations import Failover, Reconcile
from siteswitch_lab.simulation.clients import PAGES, Change
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

PAGE = PAGES[1]


async def read_a_lost_key(then, expected, world, clients, faults, operator):
    calls = Counter()

    async def count(label):
        calls[label] += (world.loop.current.name == "west-web-0") / 2

    async def crowd():
        while True:
            assert (await clients.read(PAGE, "west")).outcome in ("unavailable", expected)
            calls["reads"] += 1
            await asyncio.sleep(0.005)

    await write(clients, PAGE, links=())
    await asyncio.sleep(1)
    with faults.lagging("rows", 600):
        await write(clients, PAGE, links=())
        with faults.stopped("east"):
            await operator.order(Failover("west", no_repair=True))
            world.storage.weather.hold, reading = count, asyncio.create_task(crowd())
            await asyncio.sleep(2.4)
            world.storage.weather.hold = None
            assert calls["rows.read"] < calls["reads"] / 4, calls
            if then == "give up":
                await operator.order(Reconcile(give_up_on="east"))
            else:
                change = clients.new_put(PAGE) if then == "put" else Change(1000, PAGE, deleted=True)
                assert (await clients.write(change, "west")).outcome == "acknowledged"
            outcome = (await clients.read(PAGE, "west")).outcome
            reading.cancel()
    world.events.reach(outcome)


@pytest.mark.parametrize(("then", "expected"), [("put", "found"), ("delete", "absent"), ("give up", "found")])
def test_what_is_remembered_of_a_lost_key_ends_with_its_loss(then, expected):
    outcome = run_script(partial(read_a_lost_key, then, expected), Layout(), 0)
    assert outcome.offences == [] and expected in outcome.reached


def test_without_the_ticket_an_acknowledged_put_would_be_refused_to_its_readers(monkeypatch):
    usual = LatelyLost.is_still_lost
    monkeypatch.setattr(
        LatelyLost, "is_still_lost", lambda lost, key, _: usual(lost, key, lost._found.get(key, [None])[0])
    )
    assert "unavailable" in run_script(partial(read_a_lost_key, "put", "found"), Layout(), 0).reached
