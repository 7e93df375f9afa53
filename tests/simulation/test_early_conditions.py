"""A conditional put that has no rival is acknowledged before its outcome has left the site."""

import asyncio
from dataclasses import replace
from functools import partial
from unittest import mock

import pytest
from steps import FILE
from test_carried import BARE, CARRYING, offences

from siteswitch.guard import Condition, ConditionFailed, Missing
from siteswitch.guard.write.waves import Waves
from siteswitch.protocol import early
from siteswitch.protocol.journal import Carriage
from siteswitch.protocol.messages.parcels import Ship
from siteswitch.protocol.operations import Reconcile
from siteswitch.scribe import office, term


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


async def resend_behind_a_rival(rival_is, scene):
    condition = await first_version(scene)
    scene.stall()
    held = scene.hold_next_put(5)
    change = replace(scene.clients.new_put(FILE), condition=condition, idempotent=True)
    first = asyncio.create_task(scene.clients.write(change, "east"))
    await asyncio.sleep(0.15)
    if rival_is == "unanswered":
        scene.lose_outcomes()
    scene.put(condition=condition, **(BARE if "bare" in rival_is else {}))
    await asyncio.sleep(0.3)
    resend = await scene.clients.write(change, "east", resend=True)
    async with scene.failed_over():
        if "bare" in rival_is:
            await scene.operator.order(Reconcile(give_up_on="east"))
        is_served = await scene.shown() == held[0]
        assert not (resend.outcome == "refused" and is_served), "it was refused, and has taken effect"
    await first


@pytest.mark.parametrize("rival_is", ["unanswered", "acknowledged", "bare and given up"])
@pytest.mark.parametrize("relays", [0, 1])
def test_no_resend_is_refused_while_its_first_try_may_be_applied(rival_is, relays):
    assert offences(partial(resend_behind_a_rival, rival_is), replace(CARRYING, relays=relays)) == []


def test_a_resend_must_be_shadowed(monkeypatch):
    monkeypatch.setattr(term.Term, "shadows", lambda *_: {})
    with pytest.raises(AssertionError, match="has taken effect"):
        offences(partial(resend_behind_a_rival, "unanswered"))


async def edit_an_old_version_with_a_key(scene):
    condition = await first_version(scene)
    await scene.put()
    edit = await scene.put(condition=condition, idempotent=True)
    assert edit.refusal is ConditionFailed and edit.end - edit.start < 0.17


@pytest.mark.parametrize("relays", [0, 1])
def test_a_doubted_try_casts_no_shadow(relays):
    assert offences(edit_an_old_version_with_a_key, replace(CARRYING, relays=relays)) == []


async def edit_a_lost_key(scene):
    condition = await first_version(scene)
    scene.stall()
    await scene.put(**BARE)
    async with scene.failed_over(no_repair=True):
        pass
    await asyncio.sleep(5)
    parcels = scene.hold_next_put(0)
    early_ones = []
    scene.intercept(Ship, lambda _node, _message, real: _note(real, early_ones))
    assert (await scene.put(site="west", condition=condition)).refusal is Missing
    assert parcels and Carriage.EARLY not in early_ones, "a recovery could have applied it"


async def _note(real, carriages):
    carriages += (reply := await real()) or ()
    return reply


def test_no_put_is_early_on_a_lost_key():
    assert offences(edit_a_lost_key) == []


def test_the_look_must_see_the_losses(monkeypatch):
    look = Waves._look

    async def blind_look(self, jobs, *, is_final=False):
        return [(head, () if is_final else lost) for head, lost in await look(self, jobs, is_final=is_final)]

    monkeypatch.setattr(Waves, "_look", blind_look)
    with pytest.raises(AssertionError):
        offences(edit_a_lost_key)


async def edit_after_a_takeover(scene):
    """The rival is open throughout, and the head still has the version that both expect."""
    condition, carriages = await first_version(scene), []
    scene.hold_next_put(8)
    scene.put(condition=condition)
    await asyncio.sleep(0.2)
    with mock.patch.object(office, "settle", lambda *_: asyncio.sleep(0)):
        for name in (killed := ("east-web-0", scene.world.state().scribe)):
            scene.world.kill(name)
        await asyncio.sleep(2)
        for name in killed:
            scene.world.start(name)
        await asyncio.sleep(2)
        scene.intercept(Ship, lambda _node, _message, real: _note(real, carriages))
        assert (await scene.put(condition=condition)).outcome == "acknowledged"
    assert carriages == [Carriage.CARRIED], "it was early beside a rival"


def test_a_rival_of_an_earlier_term_counts(monkeypatch):
    """It also holds the watermark of the losses below the term's opening, and either safeguard is enough."""
    layout, count = replace(CARRYING, scribes=2), term.Term._count
    assert offences(edit_after_a_takeover, layout) == []
    monkeypatch.setattr(term.Term, "_count", lambda it, one: one.version < it.state.opened or count(it, one))
    assert offences(edit_after_a_takeover, layout) == []
    monkeypatch.setattr(term, "may_be_early", lambda *known: early.may_be_early(*known[:-1], 0))
    with pytest.raises(AssertionError, match="beside a rival"):
        offences(edit_after_a_takeover, layout)
