"""After an incomplete report, a client resends a write that only the silent site has heard of."""

import asyncio
import contextlib
from dataclasses import replace
from functools import partial

import pytest
from steps import holds, until, write

from siteswitch.protocol.keys import Condition
from siteswitch.protocol.operations import Failover, Reconcile, Rejoin
from siteswitch.scribe import election
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.sequences import PAGE, Stage


@contextlib.asynccontextmanager
async def west_unaware_of(work, stage):
    """East does the work alone, and is stopped during the block."""
    await asyncio.sleep(2)
    with contextlib.ExitStack() as later:
        with stage.faults.stopped("west"):
            await asyncio.sleep(2)
            await stage.fail_over("east")
            done = await work()
            later.enter_context(stage.faults.stopped("east"))
        await asyncio.sleep(2)
        await stage.fail_over("west")
        yield done
    await stage.order(Rejoin("east"))


async def served(clients):
    return (await clients.read(PAGE, "west")).found


async def resend_over_an_edit(condition, world, clients, *cast):
    await write(clients, PAGE)
    change = replace(clients.new_put(PAGE), idempotent=True, condition=condition)
    async with west_unaware_of(partial(clients.write, change, "east"), Stage(world, clients, *cast)) as first:
        assert first.outcome == "acknowledged"
        edit = await write(clients, PAGE, "west")
        assert (await clients.write(change, "west", resend=True)).outcome == "unknown"
        assert (await served(clients)).version == edit
        edit = await write(clients, PAGE, "west", idempotent=True, condition=Condition(one_of=(edit,)))
    assert [(f.version, f.state) for f in world.storage.sites["west"].findings()] == [(first.version, "conflict")]
    await clients.write(change, "west", resend=True)
    assert (await served(clients)).version == edit
    await write(clients, PAGE, "west", idempotent=True)


@pytest.mark.parametrize("condition", [None, Condition(exists=True)])
def test_a_resend_after_an_incomplete_report_overwrites_no_later_edit(condition):
    assert run_script(partial(resend_over_an_edit, condition), Layout(witness=False)).offences == []


async def resend_to_an_unchanged_key(world, clients, *cast):
    change = replace(clients.new_put(PAGE), idempotent=True)
    async with west_unaware_of(partial(clients.write, change, "east"), Stage(world, clients, *cast)):
        second, third = [await clients.write(change, "west", resend=True) for _ in range(2)]
        assert (second.outcome, third.outcome, third.version) == ("acknowledged", "acknowledged", second.version)
    assert (await served(clients)).version == second.version


def test_it_commits_once_if_its_key_is_unchanged():
    assert run_script(resend_to_an_unchanged_key, Layout(witness=False)).offences == []


async def resend_an_edit_of_an_unseen_version(world, clients, *cast):
    async def edit_twice():
        condition = Condition(one_of=(await write(clients, PAGE),))
        return await clients.write(replace(clients.new_put(PAGE), idempotent=True, condition=condition), "east")

    async with west_unaware_of(edit_twice, Stage(world, clients, *cast)) as first:
        assert (await clients.write(first.change, "west", resend=True)).outcome == "unknown"
    assert (await served(clients)).data == first.change.data


def test_it_is_not_refused_if_the_rejoin_may_replay_it():
    assert run_script(resend_an_edit_of_an_unseen_version, Layout(witness=False)).offences == []


async def resend_an_edit_of_a_lost_version(world, clients, faults, operator):
    async def edit():
        lag.close()
        world.storage.sites["east"].rows[0].outbox.clear()  # The first row never crosses.
        return await clients.write(change, "east")

    with contextlib.ExitStack() as lag:
        lag.enter_context(faults.lagging("rows", 30))
        condition = Condition(one_of=(await write(clients, PAGE),))
        change = replace(clients.new_put(PAGE), idempotent=True, condition=condition)
        async with west_unaware_of(edit, Stage(world, clients, faults, operator)):
            assert (await clients.write(change, "west", resend=True)).outcome == "unknown"
    assert (await served(clients)).data == change.data


def test_nor_is_it_refused_for_naming_a_lost_version_from_before_the_fork():
    assert run_script(resend_an_edit_of_a_lost_version, Layout(witness=False)).offences == []


async def write_with_keys_while_a_given_up_site_rejoins(world, clients, faults, operator):
    async def write_during_the_rejoin():
        await until(lambda: world.state().sites["east"].standing == "rejoining")
        await write(clients, PAGE, "west", idempotent=True)
        world.start("east-auditor-0")

    async with west_unaware_of(partial(asyncio.sleep, 1), Stage(world, clients, faults, operator)):
        await write(clients, PAGE, "west")
        assert (await operator.order(Reconcile(give_up_on="east"))).outcome == "done"
        assert (await clients.write(replace(clients.new_put(PAGE), idempotent=True), "west")).outcome == "unknown"
        await asyncio.sleep(election.RESENDS_MS / 1000)
        await write(clients, PAGE, "west", idempotent=True)
        world.kill("east-auditor-0")  # So the rejoin cannot end.
        writing = asyncio.create_task(write_during_the_rejoin())
    await writing


def test_the_rule_ends_for_good_once_a_given_up_site_s_keys_have_run_out(monkeypatch):
    monkeypatch.setattr(election, "RESENDS_MS", 30_000)
    assert run_script(write_with_keys_while_a_given_up_site_rejoins, Layout(witness=False)).offences == []


async def delete_with_a_key_over_an_edit(world, clients, faults, operator):
    """Both places had stopped, so east may have gone on without them."""
    await write(clients, PAGE)
    await asyncio.sleep(2)
    with faults.stopped("east"):
        with faults.stopped("west", "witness"):
            await asyncio.sleep(1)
        await asyncio.sleep(5)
        assert not (await operator.order(Failover("west", confirm_down=("east",)))).complete
        edit = await write(clients, PAGE, "west")
        delete = replace(clients.new_put(PAGE), deleted=True, idempotent=True)
        assert (await clients.write(delete, "west")).outcome == "unknown"
        assert (await served(clients)).version == edit
        await write(clients, PAGE, "west", deleted=True, idempotent=True, condition=Condition(one_of=(edit,)))


def test_a_delete_with_an_idempotency_key_removes_no_later_edit():
    assert run_script(delete_with_a_key_over_an_edit, Layout()).offences == []


async def resend_a_delete_past_an_unseen_creation(world, clients, faults, operator):
    await write(clients, PAGE)
    delete = replace(clients.new_put(PAGE), deleted=True, idempotent=True)
    await asyncio.sleep(2)
    (rows := world.storage.sites["west"].shard(PAGE)).replicate = lambda *_: None  # East's rows do not cross.
    with contextlib.ExitStack() as later:
        with faults.stopped("west"):
            assert (await clients.write(delete, "east")).outcome == "acknowledged"
            await write(clients, PAGE)
            later.enter_context(faults.stopped("east", "witness"))
        await asyncio.sleep(2)
        await operator.order(Failover("west", confirm_down=("east", "witness"), accept_missed_deletes=True))
    await until(lambda: not world.state().alone)
    await asyncio.sleep(5)
    await clients.write(delete, "west", resend=True)
    del rows.replicate
    assert (await operator.order(Rejoin("east"))).outcome == "done"
    return bool(await served(clients))


def test_a_resent_delete_does_not_cover_a_creation_that_only_the_other_site_saw():
    assert holds(resend_a_delete_past_an_unseen_creation, Layout())
