"""A server that is slow to log a process in is not made to begin again."""

import asyncio

import pytest

from siteswitch.stores.base import NotSent
from siteswitch.stores.postgres import logins

pytestmark = pytest.mark.parametrize("shard", ["postgres"], indirect=True)


def hold_up(database, step, monkeypatch):
    """Returns a list with an event for each time that the step has begun, which lets that one go on."""
    usual, begun = getattr(database, step), []

    async def slowly(*arguments, **options):
        begun.append(asyncio.Event())
        await begun[-1].wait()
        return await usual(*arguments, **options)

    database._drop_idle()
    monkeypatch.setattr(database, step, slowly)
    return begun


async def give_up_during(begun, database):
    calling = asyncio.create_task(database.value("SELECT 1", timeout_s=60))
    while not begun:
        await asyncio.sleep(0.01)
    calling.cancel()
    await asyncio.wait([calling])


@pytest.mark.parametrize("step", ["_connect", "_vet"])
async def test_a_login_that_is_too_late_for_its_call_serves_the_next(shard, casebook, monkeypatch, step):
    monkeypatch.setattr(logins, "_OUTLASTS_S", 600)
    begun = hold_up(database := casebook._database, step, monkeypatch)
    await give_up_during(begun, database)
    for _ in range(3):
        with pytest.raises(NotSent):
            await database.value("SELECT 1", timeout_s=0.2)
    assert len(begun) == 1
    begun[0].set()
    monkeypatch.undo()
    while not database._idle:
        await asyncio.sleep(0.01)
    [kept] = database._idle
    assert await database.value("SELECT pg_backend_pid()") == kept.get_server_pid()


async def test_one_that_never_ends_is_given_up(shard, casebook, monkeypatch):
    monkeypatch.setattr(logins, "_OUTLASTS_S", 0.1)
    begun = hold_up(database := casebook._database, "_connect", monkeypatch)
    await give_up_during(begun, database)
    monkeypatch.undo()
    assert await database.value("SELECT 1") == 1
