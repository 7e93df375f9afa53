"""A failover applies a delete whose outcome it cannot learn. That must not make two rival writes both succeed."""

import asyncio
import copy
from dataclasses import replace
from functools import partial

import pytest

from siteswitch.protocol.keys import Condition, Result
from siteswitch.protocol.messages.scribes import Settle
from siteswitch.protocol.operations import Failover, Rejoin
from siteswitch.scribe import office
from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.clients import FILES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

FILE = FILES[0]


def change(clients, version, kind):
    condition = Condition(one_of=(version,)) if "if" in kind else None
    return replace(clients.new_put(FILE), deleted="delete" in kind, condition=condition, idempotent=True)


async def fail_over_while_east_hears_nothing(kinds, answers, world, clients, faults, operator):
    """The intents reach two places, but east never learns that, so it commits none of them."""
    version = (await clients.write(clients.new_put(FILE), "east")).version
    await asyncio.sleep(2)
    changes, tries = [change(clients, version, kind) for kind in kinds], []
    with faults.cut([("west", "east"), ("witness", "east")]):
        for one in changes:
            tries.append(asyncio.create_task(clients.write(one, "east")))
            await asyncio.sleep(0.1)
        assert (await operator.order(Failover("west"))).outcome == "done"
        await asyncio.gather(*tries)
        assert (await clients.read(FILE, "west")).outcome == "absent"
        assert [(await clients.write(one, "west", resend=True)).outcome for one in changes] == answers


@pytest.mark.parametrize(
    ("kinds", "answers"),
    [
        (["delete if", "delete if"], ["unknown", "unknown"]),
        (["delete", "delete if"], ["unknown", "unknown"]),
        (["delete if"], ["acknowledged"]),
        (["delete if", "delete"], ["acknowledged", "acknowledged"]),
        (["put if", "delete if"], ["refused", "acknowledged"]),
    ],
)
def test_resent_deletes_succeed_only_if_all_of_them_could_have(kinds, answers, monkeypatch):
    if "put if" in kinds:  # Up to 0.5.0 a delete could pass an open put.
        monkeypatch.setattr(office, "follows_puts", lambda _: False)
    assert run_script(partial(fail_over_while_east_hears_nothing, kinds, answers), Layout()).offences == []


def leave_unanswered_writes_open(world):
    """As when the guard dies just then. Otherwise it has the scribe settle them at once."""
    call = world.network.call

    def without_them(node, message, timeout_s):
        return call(node, Settle(message.fates) if isinstance(message, Settle) else message, timeout_s)

    world.network.call = without_them


async def overtake_an_open_delete(world, clients, kind):
    """The database drops the delete without an answer, and then commits a write that expected the same version."""
    leave_unanswered_writes_open(world)
    [rows] = world.storage.sites["east"].rows
    version, commit = (await clients.write(clients.new_put(FILE), "east")).version, rows.commit
    await asyncio.sleep(2)

    async def drop(writes, floors, **_):
        rows.commit = commit
        raise StoreError("the connection was lost")

    rows.commit, delete = drop, change(clients, version, "delete if")
    assert (await clients.write(delete, "east")).outcome == "unknown"
    assert (await clients.write(change(clients, version, kind), "east")).outcome == "acknowledged"
    await asyncio.sleep(0.5)
    return delete


async def fail_over_with_an_overtaken_delete(kind, rows_lag_s, world, clients, faults, operator):
    with faults.lagging("rows", rows_lag_s):
        delete = await overtake_an_open_delete(world, clients, kind)
        with faults.stopped("east"):
            assert (await operator.order(Failover("west"))).outcome == "done"
            assert (await clients.write(delete, "west", resend=True)).outcome == "unknown"


@pytest.mark.parametrize("rows_lag_s", [0, 30])
@pytest.mark.parametrize("kind", ["put if", "delete if"])
def test_a_delete_is_not_confirmed_beneath_an_acknowledged_write_that_never_saw_it(kind, rows_lag_s):
    assert run_script(partial(fail_over_with_an_overtaken_delete, kind, rows_lag_s), Layout()).offences == []


async def commit_a_delete_after_the_rejoin(world, clients, faults, operator):
    leave_unanswered_writes_open(world)
    [rows] = world.storage.sites["east"].rows
    version, commit = (await clients.write(clients.new_put(FILE), "east")).version, rows.commit
    await asyncio.sleep(2)
    late = []

    async def hold(writes, floors, **_):
        late.append((writes, floors))
        raise StoreError("the call timed out, but is still on its way")

    rows.commit = hold
    await clients.write(change(clients, version, "delete"), "east")
    rows.commit = commit
    assert (await clients.write(change(clients, version, "put if"), "east")).outcome == "acknowledged"
    assert (await operator.order(Failover("west"))).outcome == "done"
    assert (await operator.order(Rejoin("east"))).outcome == "done"
    await asyncio.sleep(3)
    assert late[0][0][0].revision.version in rows.tables.revisions
    assert [verdict.result for verdict in await rows.commit(*late[0])] == [Result.FENCED]


def test_a_late_commit_is_not_confirmed_by_the_tombstone_that_a_failover_guessed():
    assert run_script(commit_a_delete_after_the_rejoin, Layout()).offences == []


async def restore_the_database_with_an_overtaken_delete(world, clients, faults, operator):
    faults.loses_data = True
    [rows] = world.storage.sites["east"].rows
    backup = copy.deepcopy(rows.tables)
    delete = await overtake_an_open_delete(world, clients, "put if")
    rows.restore(backup)
    await asyncio.sleep(10)
    assert (await clients.write(delete, "east", resend=True)).outcome == "unknown"


def test_a_restored_database_confirms_no_delete_that_it_cannot_vouch_for():
    assert run_script(restore_the_database_with_an_overtaken_delete, Layout()).offences == []
