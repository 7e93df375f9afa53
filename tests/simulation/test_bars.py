"""A write whose resend has been refused for good takes no effect, wherever its first try had got to."""

import asyncio
import copy
from dataclasses import replace
from functools import partial

import pytest
from steps import FILE, until
from test_carried import CARRYING, offences

from siteswitch.guard import ConditionFailed, GuardError, NotFound, OutcomeUnknown
from siteswitch.guard.write.bars import Bars
from siteswitch.protocol.messages.parcels import Ship
from siteswitch.protocol.operations import Rejoin, Switch

LAYOUT = replace(CARRYING, web_processes=2)


async def ask(scene, process, call):
    """Its result, or the class of its error."""
    try:
        return await scene.world.ask(process, call(scene.world.services[process]), 60)
    except GuardError as error:
        return type(error)


def first_try(scene, site="east"):
    put = ask(scene, f"{site}-web-0", lambda guard: guard.put(*FILE, data=b"late", idempotency_key="once"))
    return asyncio.create_task(put)


def bar(scene, idempotency_key="once"):
    return ask(scene, "east-web-1", lambda guard: guard.bar("put", *FILE, idempotency_key))


async def expect_no_effect(scene, site):
    if await ask(scene, f"{site}-web-0", lambda guard: guard.get(*FILE)) is not NotFound:
        scene.world.events.offend("no_wrong_data", "a write that was refused for good has left a trace")


def hold_after_its_parcel(scene, seconds):
    safe = []

    async def hold(node, message, real):
        safe.append(await real())
        await asyncio.sleep(seconds)
        return safe[-1]

    scene.intercept(Ship, hold)
    return until(lambda: safe)


async def commit_late(scene):
    held, late = hold_after_its_parcel(scene, 1), first_try(scene)
    await held
    assert await bar(scene) is None
    assert await late is ConditionFailed
    await expect_no_effect(scene, "east")


async def fail_over_beneath_an_early_put(scene):
    held, late = hold_after_its_parcel(scene, 2), first_try(scene)
    await held
    assert await bar(scene) is None
    late.cancel()
    async with scene.failed_over():
        await expect_no_effect(scene, "west")
    await scene.operator.order(Rejoin("east"))
    await expect_no_effect(scene, "west")


async def begin_after_a_switch(scene):
    assert await bar(scene) is None
    assert (await scene.operator.order(Switch("west"))).outcome == "done"
    await first_try(scene, "west")
    await expect_no_effect(scene, "west")


async def begin_after_a_restore(scene):
    [server] = scene.world.storage.sites["east"].servers["rows"]
    scene.faults.loses_data, backup = True, copy.deepcopy(server.store.tables)
    assert await bar(scene) is None
    await scene.faults.restore(server, backup)
    await asyncio.sleep(10)
    await first_try(scene)
    await expect_no_effect(scene, "east")


async def restore_beneath_an_early_put(scene):
    [server] = scene.world.storage.sites["east"].servers["rows"]
    scene.faults.loses_data, backup = True, copy.deepcopy(server.store.tables)
    held, late = hold_after_its_parcel(scene, 2), first_try(scene)
    await held
    assert await bar(scene) is None
    late.cancel()
    await scene.faults.restore(server, backup)
    await asyncio.sleep(15)
    await expect_no_effect(scene, "east")


def test_a_first_try_that_has_its_intent_cannot_commit():
    assert offences(commit_late, LAYOUT) == []


@pytest.mark.parametrize(
    "script",
    [fail_over_beneath_an_early_put, begin_after_a_switch, begin_after_a_restore, restore_beneath_an_early_put],
)
def test_a_bar_outlasts_its_database_because_the_journal_upholds_it(monkeypatch, script):
    assert offences(script, LAYOUT) == []

    async def uphold_nothing(self, bars):
        return [self._holder.state.opened] * len(bars)

    monkeypatch.setattr(Bars, "_uphold", uphold_nothing)
    assert "no_wrong_data" in dict(offences(script, LAYOUT))


async def bar_too_late(how, scene):
    if how == "committed":
        first = await scene.put(idempotent=True)
        assert await bar(scene, str(first.change.number)) is OutcomeUnknown
        assert (await scene.resend(first, "east")).version == first.version
    else:
        assert (await scene.operator.order(Switch("west"))).outcome == "done"
        assert await bar(scene) is OutcomeUnknown


@pytest.mark.parametrize("how", ["committed", "moved"])
def test_nothing_is_promised_once_a_try_has_committed_or_the_writes_have_moved(how):
    assert offences(partial(bar_too_late, how), LAYOUT) == []
