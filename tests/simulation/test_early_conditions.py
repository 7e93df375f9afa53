"""A conditional put that has no rival is acknowledged before its outcome has left the site."""

import asyncio

import pytest
from test_carried import offences

from siteswitch.guard import Condition, ConditionFailed
from siteswitch.guard.write.waves import Waves
from siteswitch.protocol import early
from siteswitch.scribe import term


async def first_version(scene):
    first = await scene.put()
    await asyncio.sleep(2)
    return Condition(one_of=(first.version,))


async def lose_its_outcome(scene):
    condition = await first_version(scene)
    scene.stall()
    scene.lose_outcomes()
    edit = await scene.put(condition=condition)
    assert edit.outcome == "acknowledged" and edit.end - edit.start < 0.13
    async with scene.failed_over():
        assert await scene.shown() == edit.version
        assert (await scene.put(site="west", condition=condition)).refusal == ConditionFailed


async def race_two_edits(scene):
    condition = await first_version(scene)
    scene.stall()
    scene.lose_outcomes()
    edits = [scene.put(condition=condition)]
    await asyncio.sleep(0.02)
    edits.append(scene.put(condition=condition))
    await asyncio.sleep(1)
    async with scene.failed_over():
        assert sum(edit.done() and edit.result().outcome == "acknowledged" for edit in edits) <= 1
        await scene.shown()


async def edit_an_old_version(scene):
    condition = await first_version(scene)
    await scene.put()
    await asyncio.sleep(2)
    scene.stall()
    scene.lose_outcomes()
    scene.put(condition=condition)
    await asyncio.sleep(0.5)
    async with scene.failed_over():
        await scene.shown()


async def be_refused_as_soon_as_before(scene):
    condition = await first_version(scene)
    await scene.put()
    edit = await scene.put(condition=condition)
    assert edit.refusal is ConditionFailed and edit.end - edit.start < 0.14


@pytest.mark.parametrize(
    "script", [lose_its_outcome, race_two_edits, edit_an_old_version, be_refused_as_soon_as_before]
)
def test_one_round_trip_is_enough(script):
    assert offences(script) == []


def test_no_parcel_may_leave_before_the_look(monkeypatch):
    monkeypatch.setattr(Waves, "_foresee", lambda _, jobs: asyncio.sleep(0, [True] * len(jobs)))
    assert "writes_once" in dict(offences(edit_an_old_version))


def test_a_put_with_a_rival_may_not_be_early(monkeypatch):
    monkeypatch.setattr(
        term, "may_be_early", lambda put, state, tries, _, loss: early.may_be_early(put, state, tries, (), loss)
    )
    assert "writes_once" in dict(offences(race_two_edits))
