"""`--give-up-on` meets the end of its controller, or another repair of the same key."""

import asyncio
import contextlib
from functools import partial
from unittest.mock import patch

import pytest
from steps import FILE, write

from siteswitch.operations import reconcile, run
from siteswitch.protocol.operations import Audit, Failover, Reconcile, Rejoin
from siteswitch.recovery.repair.means import Means
from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

CONTROLLER = "east-controller-0"


async def lose_a_file(world, clients, faults, operator):
    """Both buckets lose its second version."""
    await write(clients)
    version = await write(clients)
    await asyncio.sleep(3)
    faults.loses_data = True
    for site in world.storage.sites.values():
        site.bodies["blobs"].lose([(FILE, version)])
    await operator.order(Audit())
    return version


async def take_over(change, world, clients, faults, operator):
    """The order was about one file. Its controller returns when the standby is away, or after too long."""
    version = await lose_a_file(world, clients, faults, operator)

    async def die(_):
        await asyncio.sleep(2)
        world.loop.after(0, world.loop.outside, world.kill, CONTROLLER)
        await asyncio.sleep(1)

    with patch.object(reconcile, "verify_now", die):
        await operator.order(Reconcile(give_up_on="west"), 4)
    changes = {"away": faults.stopped("west"), "late": patch.object(run, "LAPSE_S", 1)}
    with changes.get(change, contextlib.nullcontext()):
        await asyncio.sleep(3)
        world.start(CONTROLLER)
        await asyncio.sleep(30)
        assert world.state().sites["west"].standing == "member"
        assert (world.storage.sites["east"].shard(FILE).head(FILE).version > version) == (change == "none")


@pytest.mark.parametrize("change", ["none", "away", "late"])
def test_an_order_that_is_taken_over_gives_up_only_what_the_operator_meant(change):
    assert run_script(partial(take_over, change), Layout()).offences == []


async def roll_back_unrecorded(world, clients, faults, operator):
    version, east = await lose_a_file(world, clients, faults, operator), world.storage.sites["east"]
    record = east.casebook.record

    async def die_first(findings):
        if any(finding.state == "given_up" for finding in findings):
            raise StoreError("the run that gave up is gone")
        await record(findings)

    with patch.object(east.casebook, "record", die_first):
        assert (await operator.order(Reconcile(give_up_on="west"), 120)).outcome == "needs_attention"
    assert east.shard(FILE).head(FILE).version > version
    await operator.order(Reconcile())
    assert {line.state for line in east.findings() if line.version == version} == {"given_up"}


def test_a_rollback_that_a_plain_reconcile_records_is_not_taken_for_a_user_s_write():
    assert run_script(roll_back_unrecorded, Layout()).offences == []


async def give_up_beneath_a_stranded_write(world, clients, faults, operator):
    """West takes over with a row whose body is gone from both sites. The file's next upload is stranded, and whole."""
    first = await write(clients)
    await asyncio.sleep(3)
    with faults.lagging("rows", 30):
        stranded = await write(clients)
        await asyncio.sleep(0.5)
        with faults.stopped("east"):
            faults.loses_data = True
            for site in world.storage.sites.values():
                site.bodies["blobs"].lose([(FILE, first)])
            await operator.order(Failover("west"))
            await operator.order(Audit())
    write_, slow = Means.write, False

    async def replay_late(means, write, *arguments):
        if write.origin and not slow:
            return None
        await asyncio.sleep(2 if write.origin else 0)
        return await write_(means, write, *arguments)

    with patch.object(Means, "write", replay_late):
        assert (await operator.order(Rejoin("east"))).outcome == "needs_attention"
        slow = True
        assert (await operator.order(Reconcile(give_up_on="east"))).outcome == "done"
    found = (await clients.read(FILE, "west")).found
    assert found and found.data == world.storage.committed[stranded].revision.data


def test_a_key_is_not_given_up_beneath_a_write_that_can_be_replayed():
    assert run_script(give_up_beneath_a_stranded_write, Layout()).offences == []
