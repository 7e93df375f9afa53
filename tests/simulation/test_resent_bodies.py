"""A put's row reaches the new site and its body does not, and the client resends it."""

import asyncio
import contextlib
from dataclasses import replace
from functools import partial
from unittest.mock import patch

import pytest
from steps import FILE, holds, write

from siteswitch.protocol.keys import Condition
from siteswitch.protocol.operations import Audit, Failover, Reconcile, Rejoin
from siteswitch.recovery.repair.means import Means
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def served(clients, site):
    found = (await clients.read(FILE, site)).found
    return found and found.body.read()


async def resend(when, edit, world, clients, faults, operator):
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
                assert await served(clients, "west") == change.body
            assert (await operator.order(Reconcile(give_up_on="east"))).outcome == "done"
            if when == "after another write":
                await write(clients, FILE, "west")
            tries = [await clients.write(change, "west", resend=True) for _ in range(2)]
            if when == "after another write":
                assert [one.outcome for one in tries] == ["refused"] * 2
                assert await served(clients, "west") != change.body
            else:
                assert tries[0].version == tries[1].version
                assert await served(clients, "west") == change.body


@pytest.mark.parametrize("edit", [False, True])
@pytest.mark.parametrize("when", ["at once", "after the giving up", "after another write"])
def test_a_resend_is_acknowledged_only_if_its_body_is_there(when, edit):
    assert run_script(partial(resend, when, edit), Layout()).offences == []


async def resend_on_condition(world, clients, faults, operator):
    expected = await write(clients)
    await asyncio.sleep(2)
    change = replace(clients.new_put(FILE), idempotent=True, condition=Condition(one_of=(expected,)))
    with faults.lagging("blobs", 30):
        first = await clients.write(change, "east")
        await asyncio.sleep(1)
        with faults.stopped("east"):
            await operator.order(Failover("west"))
            assert (await operator.order(Reconcile(give_up_on="east"))).counts == {"given_up": 1}
            assert (await clients.write(change, "west", resend=True)).version > first.version > expected
            assert await served(clients, "west") == change.body


def test_a_conditional_upload_that_was_given_up_may_be_sent_again():
    assert run_script(resend_on_condition, Layout()).offences == []


@contextlib.asynccontextmanager
async def bodies_lost(uploads, edit, clients, faults, operator):
    """Yields the uploads of one name, whose rows alone have reached west. East is stopped."""
    if edit:
        await write(clients)
    await asyncio.sleep(2)
    changes = [replace(clients.new_put(FILE), idempotent=True) for _ in range(uploads)]
    with faults.lagging("blobs", 30):
        for change in changes:
            assert (await clients.write(change, "east")).outcome == "acknowledged"
        await asyncio.sleep(1)
        with faults.stopped("east"):
            assert (await operator.order(Failover("west"))).counts == {"dangling": 1}
            yield changes


async def resend_the_earlier_of_two(before, edit, world, clients, faults, operator):
    async with bodies_lost(2, edit, clients, faults, operator) as (earlier, later):
        if before:
            assert (await clients.write(earlier, "west", resend=True)).outcome == "acknowledged"
        assert (await operator.order(Reconcile(give_up_on="east"))).outcome == "done"
        assert (await served(clients, "west") == earlier.body) == before
        assert (await clients.write(earlier, "west", resend=True)).outcome == ("acknowledged" if before else "refused")
        assert (await clients.write(later, "west", resend=True)).outcome == "acknowledged"
        assert await served(clients, "west") == later.body


@pytest.mark.parametrize("edit", [False, True])
@pytest.mark.parametrize("before", [False, True])
def test_no_key_is_left_older_than_an_acknowledged_resend_of_an_earlier_upload(before, edit):
    assert run_script(partial(resend_the_earlier_of_two, before, edit), Layout()).offences == []


async def resend_amid_the_giving_up(edit, world, clients, faults, operator):
    async with bodies_lost(1, edit, clients, faults, operator) as [change]:
        tries, write_ = [], Means.write

        async def write_after_a_resend(*arguments):
            tries.append(await clients.write(change, "west", resend=True))
            return await write_(*arguments)

        with patch.object(Means, "write", write_after_a_resend):
            assert (await operator.order(Reconcile(give_up_on="east"))).outcome == "done"
        assert tries
        if tries[-1].outcome != "acknowledged":
            assert (await clients.write(change, "west", resend=True)).outcome == "acknowledged"
        assert await served(clients, "west") == change.body


@pytest.mark.parametrize("edit", [False, True])
def test_a_resend_is_not_acknowledged_and_then_given_up(edit):
    assert run_script(partial(resend_amid_the_giving_up, edit), Layout()).offences == []


async def lose_the_giving_up(when, world, clients, faults, operator):
    """Both buckets lose the file. East rolls it back, and is lost before west has that row."""
    earlier, change = clients.new_put(FILE), replace(clients.new_put(FILE), idempotent=True)
    await clients.write(earlier, "east")
    version = (await clients.write(change, "east")).version
    await asyncio.sleep(3)
    faults.loses_data = True
    for site in world.storage.sites.values():
        site.bodies["blobs"].lose([(FILE, version)])
    await operator.order(Audit())
    east = world.storage.sites["east"].shard(FILE)
    tries, write_ = [], Means.write

    async def resend_():
        tries.append(await clients.write(change, "west", resend=True))

    async def write_as_rows_lag(*arguments):
        lag.enter_context(faults.lagging("rows", 30))
        return await write_(*arguments)

    with contextlib.ExitStack() as lag:
        with patch.object(Means, "write", write_as_rows_lag):
            await operator.order(Reconcile(give_up_on="west"), 5)
        assert east.head(FILE).version > version
        with faults.stopped("east"):
            assert "lost" in (await operator.order(Failover("west"))).counts
            if when == "before the rejoin":
                await resend_()

    async def replay_after_a_resend(*arguments):
        await resend_()
        return await write_(*arguments)

    with patch.object(Means, "write", replay_after_a_resend if when == "amid the replay" else write_):
        rejoin = await operator.order(Rejoin("east"))
    assert (rejoin.outcome, "conflict" in rejoin.counts) == ("done", when == "before the rejoin")
    assert bool(tries) == (when != "never")
    if tries and tries[-1].outcome != "acknowledged":
        await resend_()
    assert await served(clients, "west") == (change if tries else earlier).body


@pytest.mark.parametrize("when", ["never", "before the rejoin", "amid the replay"])
def test_a_lost_rollback_is_not_replayed_over_a_body_that_has_come_back(when):
    assert run_script(partial(lose_the_giving_up, when), Layout()).offences == []


async def resend_beneath_a_lost_giving_up(edit, world, clients, faults, operator):
    """East gives up two uploads while it is cut off from west, which takes over without its findings."""
    if edit:
        await write(clients)
    await asyncio.sleep(2)
    earlier, later = (replace(clients.new_put(FILE), idempotent=True) for _ in range(2))
    with contextlib.ExitStack() as disaster:
        disaster.enter_context(faults.lagging("blobs", 60))
        versions = [(await clients.write(change, "east")).version for change in (earlier, later)]
        await asyncio.sleep(1)
        disaster.enter_context(faults.lagging("rows", 60))
        disaster.enter_context(faults.cut([("east", "west"), ("west", "east")]))
        faults.loses_data = True
        world.storage.sites["east"].bodies["blobs"].lose([(FILE, version) for version in versions])
        await asyncio.sleep(5)
        assert (await operator.order(Reconcile(give_up_on="west"))).counts == {"given_up": 1}
        disaster.enter_context(faults.stopped("east"))
        world.links._held.clear()
        assert (await operator.order(Failover("west"))).writer == "west"
        resend = await clients.write(earlier, "west", resend=True)
    await operator.order(Rejoin("east"))
    await operator.order(Reconcile(give_up_on="east"))
    return resend.outcome != "acknowledged" or await served(clients, "west") == earlier.body


def test_a_lost_rollback_is_not_replayed_over_an_earlier_upload_that_was_resent():
    assert holds(partial(resend_beneath_a_lost_giving_up, True), Layout())


def test_a_resend_is_not_acknowledged_beneath_a_removal_that_a_failover_applied():
    assert holds(partial(resend_beneath_a_lost_giving_up, False), Layout())


async def resend_beneath_a_lost_edit(resent, world, clients, faults, operator):
    async with bodies_lost(1, True, clients, faults, operator) as [change]:
        await operator.order(Reconcile(give_up_on="east"))
        if resent:
            again = await clients.write(change, "west", resend=True)
    await operator.order(Rejoin("east"))
    with faults.lagging("rows", 30):
        edit = clients.new_put(FILE)
        assert (await clients.write(edit, "west")).outcome == "acknowledged"
        await asyncio.sleep(0.5)
        with faults.stopped("west"):
            assert "lost" in (await operator.order(Failover("east"))).counts
            resend = await clients.write(change, "east", resend=True)
            assert resend.version == again.version if resent else resend.outcome == "refused"
    await operator.order(Rejoin("west"))
    assert await served(clients, "east") == edit.body


@pytest.mark.parametrize("resent", [False, True])
def test_an_upload_that_was_given_up_is_not_written_again_over_a_lost_edit(resent):
    assert run_script(partial(resend_beneath_a_lost_edit, resent), Layout()).offences == []


async def reuse_a_key_for_other_bytes(world, clients, faults, operator):
    first = replace(clients.new_put(FILE), idempotent=True)
    await clients.write(first, "east")
    async with bodies_lost(1, False, clients, faults, operator):
        with patch.object(type(first), "body", b"other bytes"):
            await clients.write(first, "west", resend=True)
        await operator.order(Reconcile(give_up_on="east"))
        assert await served(clients, "west") == first.body


def test_an_idempotency_key_that_is_used_again_spoils_no_older_revision():
    assert run_script(reuse_a_key_for_other_bytes, Layout()).offences == []


async def resend_what_both_sites_lost(world, clients, faults, operator):
    def status_of():
        return world.ask("east-controller-0", world.services["east-controller-0"].status(), 10)

    faults.loses_data, change = True, replace(clients.new_put(FILE), idempotent=True)
    first = await clients.write(change, "east")
    await asyncio.sleep(3)
    for site in world.storage.sites.values():
        del site.bodies["blobs"].objects[FILE, first.version]
    await operator.order(Audit())
    assert ((status := await status_of()).open_findings, status.at_risk_keys) == (1, 0)
    assert (await clients.write(change, "east", resend=True)).version == first.version
    await asyncio.sleep(3)
    assert (FILE, first.version) not in world.storage.sites["west"].bodies["blobs"].objects
    assert (await status_of()).at_risk_keys == 1
    assert (await operator.order(Reconcile())).outcome == "done"
    assert (await status_of()).at_risk_keys == 0


def test_status_counts_a_body_that_a_resend_has_put_back_at_the_writer_alone():
    assert run_script(resend_what_both_sites_lost, Layout()).offences == []
