"""A primary that has dropped its replica acknowledges a bare put only once the standby has its row."""

import asyncio
import copy
from dataclasses import replace
from functools import partial
from unittest.mock import AsyncMock

import pytest
from steps import FILE, holds

from siteswitch_lab.simulation.layout import ALL, Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.stores.rows import MemoryRows


@pytest.fixture
def is_alone(monkeypatch, request):
    answer = getattr(request, "param", True)
    monkeypatch.setattr(MemoryRows, "has_dropped_its_replica", AsyncMock(return_value=answer), raising=False)
    return answer


def has_crossed(world, put):
    return put.version in world.storage.sites["west"].shard(FILE).tables.revisions


async def put_beside_a_short_lag(waits, world, clients, faults, operator):
    await asyncio.sleep(3)
    with faults.hung(world.storage.sites["west"].servers["rows"]):
        putting = asyncio.create_task(clients.write(clients.new_put(FILE), "east"))
        await asyncio.sleep(2)
        assert putting.done() != waits
    assert (put := await putting).outcome == "acknowledged" and (has_crossed(world, put) or not waits)


@pytest.mark.parametrize(("is_alone", "carry_bytes"), [(True, 0), (False, 0), (True, ALL)], indirect=["is_alone"])
def test_only_a_bare_put_at_a_lone_primary_waits_for_the_standby(is_alone, carry_bytes):
    script = partial(put_beside_a_short_lag, is_alone and not carry_bytes)
    assert run_script(script, Layout(carry_bytes=carry_bytes)).offences == []


async def lose_the_standby(world, clients, faults, operator):
    await asyncio.sleep(3)
    with faults.stopped("west"):
        change = replace(clients.new_put(FILE), idempotent=True)
        first = asyncio.create_task(clients.write(change, "east"))
        await asyncio.sleep(1)
        resend = await clients.write(change, "east", resend=True)
        assert [(await first).outcome, resend.outcome] == ["unknown"] * 2
        later = [await clients.write(change, "east", resend=True), await clients.write(clients.new_put(FILE), "east")]
        assert [(put.outcome, put.bare, put.end - put.start < 1) for put in later] == [("acknowledged", True, True)] * 2


def test_a_lone_primary_goes_on_once_the_standby_has_been_lost_for_five_seconds(is_alone):
    assert run_script(lose_the_standby, Layout()).offences == []


async def lose_the_disk_while_the_standby_is_out(world, clients, faults, operator):
    """Whether the put is served afterwards, if it was acknowledged."""
    faults.loses_data, faults.forgetful_site = True, "east"
    [server] = world.storage.sites["east"].servers["rows"]
    await asyncio.sleep(3)
    with faults.stopped("west"):
        await asyncio.sleep(7)
        replica = copy.deepcopy(server.store.tables)
        put = await clients.write(clients.new_put(FILE), "east")
        await faults.restore(server, replica)
    await asyncio.sleep(15)
    read = await clients.read(FILE, "east")
    return put.outcome != "acknowledged" or bool(read.found and read.found.version == put.version)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/lone-primary-loses-its-last-bare-puts.md")
def test_a_lone_primary_loses_no_acknowledged_put_with_its_disk_while_the_standby_trails_by_five_seconds(is_alone):
    assert holds(lose_the_disk_while_the_standby_is_out, Layout())
